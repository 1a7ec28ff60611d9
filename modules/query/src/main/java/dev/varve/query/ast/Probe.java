package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a data pattern asks of a database for one row, with every name resolved.
 *
 * @param e the entity, or {@link Ids#NONE} for any
 * @param v the value as a datom has it, or null for any
 */
public record Probe(
    @Nullable Object[] row, long e, @Nullable Attribute attribute, @Nullable Object v) {
  public static final int E = 0;
  public static final int A = 1;
  public static final int V = 2;
  public static final int TX = 3;
  public static final int ADDED = 4;

  /**
   * Returns the rows' probes: none for a row that cannot match, and one for each attribute if only
   * a value is known.
   */
  public static List<Probe> of(
      Db db, Clause.Pattern pattern, List<@Nullable Object[]> rows, Budget budget) {
    List<Probe> probes = new ArrayList<>(rows.size());
    Term entityTerm = pattern.at(E);
    Term nameTerm = pattern.at(A);
    Term valueTerm = pattern.at(V);
    Probe last = null;
    for (@Nullable Object[] row : rows) {
      budget.tick();
      Object entity = entityTerm.in(row);
      long e = entity == null ? Ids.NONE : Entity.idOf(entity);
      if (entity != null && e == Ids.NONE) {
        continue;
      }
      if (last != null && last.resolves(nameTerm, valueTerm, row)) {
        probes.add(new Probe(row, e, last.attribute, last.v));
      } else {
        collect(db, pattern, row, e, probes);
        last = probes.isEmpty() ? null : probes.getLast();
      }
    }
    return probes;
  }

  /** Tells whether another row names the very same attribute and value. */
  @SuppressWarnings("ReferenceEquality")
  private boolean resolves(Term nameTerm, Term valueTerm, @Nullable Object[] other) {
    Object name = nameTerm.in(other);
    return name != null && name == nameTerm.in(row) && valueTerm.in(other) == valueTerm.in(row);
  }

  private static void collect(
      Db db, Clause.Pattern pattern, @Nullable Object[] row, long e, List<Probe> out) {
    Object name = pattern.at(A).in(row);
    Object value = pattern.at(V).in(row);
    if (name != null) {
      Attribute attribute = attribute(db, name);
      Object v = attribute == null || value == null ? null : value(attribute, value);
      if (attribute != null && (value == null || v != null)) {
        out.add(new Probe(row, e, attribute, v));
      }
    } else if (value == null) {
      out.add(new Probe(row, e, null, null));
    } else {
      for (Attribute attribute : db.schema().attributes()) {
        Object v = value(attribute, value);
        if (v != null) {
          out.add(new Probe(row, e, attribute, v));
        }
      }
    }
  }

  public static @Nullable Attribute attribute(Db db, @Nullable Object held) {
    return held instanceof Entity entity && entity.exists()
        ? db.schema().attribute(entity.id())
        : null;
  }

  /** Returns something in a row as a value of an attribute, or null if no datom can have it. */
  public static @Nullable Object value(Attribute attribute, Object held) {
    Object value = Entity.stored(attribute, held);
    return value != null && ValueCodec.canBeStored(value) ? value : null;
  }

  /** Tells whether one short stretch of an index answers this. */
  public boolean isNarrow() {
    return e != Ids.NONE
        || (attribute != null && v != null && (attribute.indexed() || attribute.isRef()));
  }

  /** Returns the narrowest stretch of an index that holds every match. */
  public Scan scan() {
    if (e != Ids.NONE) {
      return Scan.entity(e, attribute == null ? Scan.ANY : attribute.id());
    }
    if (attribute == null) {
      return Scan.all(Index.AEVT);
    }
    if (v == null || !isNarrow()) {
      return Scan.attribute(attribute.id());
    }
    return attribute.isRef()
        ? Scan.refsTo((Long) v, attribute.id())
        : Scan.value(attribute.id(), v);
  }
}
