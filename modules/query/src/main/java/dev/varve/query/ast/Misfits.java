package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ValueType;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Inputs;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the types that given texts, names and numbers do not fit in one database, since finding
 * one out takes an exception. For one thread.
 */
public final class Misfits {
  private static final int MOST_VALUES = 1 << 14;
  private static final int ENTRY_BYTES = 80;

  private final Db db;
  private final Budget budget;
  private final Map<Object, Set<ValueType>> known = new HashMap<>();

  public Misfits(Db db, Budget budget) {
    this.db = db;
    this.budget = budget;
  }

  /** As {@link Inputs#valueIfItFits}. */
  @Nullable Object valueIfItFits(Attribute attribute, Object held) {
    if (!(held instanceof Comparable)) {
      return Inputs.valueIfItFits(db, attribute, held);
    }
    Set<ValueType> misfits = known.get(held);
    if (misfits != null && misfits.contains(attribute.type())) {
      return null;
    }
    Object value = Inputs.valueIfItFits(db, attribute, held);
    if (value == null && misfits != null) {
      misfits.add(attribute.type());
    } else if (value == null && known.size() < MOST_VALUES) {
      budget.hold(ENTRY_BYTES);
      known.put(held, EnumSet.of(attribute.type()));
    }
    return value;
  }
}
