package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueType;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a data pattern asks of a database for one row, with every name resolved.
 *
 * @param e the entity, or {@link Ids#NONE} for any
 * @param v the value, or null for any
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
      Db db,
      Clause.Pattern pattern,
      List<@Nullable Object[]> rows,
      Misfits misfits,
      Budget budget) {
    List<Probe> probes = new ArrayList<>(rows.size());
    Term entityTerm = pattern.at(E);
    Term nameTerm = pattern.at(A);
    Term valueTerm = pattern.at(V);
    Probe last = null;
    for (@Nullable Object[] row : rows) {
      budget.tick();
      Object entity = entityTerm.in(row);
      long e = entity == null ? Ids.NONE : entity(entity);
      if (entity != null && e == Ids.NONE) {
        continue;
      }
      if (last != null && last.resolves(nameTerm, valueTerm, row)) {
        probes.add(new Probe(row, e, last.attribute, last.v));
      } else {
        collect(db, pattern, row, e, misfits, probes);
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
      Db db,
      Clause.Pattern pattern,
      @Nullable Object[] row,
      long e,
      Misfits misfits,
      List<Probe> out) {
    Object name = pattern.at(A).in(row);
    Object value = pattern.at(V).in(row);
    if (name != null) {
      Attribute attribute = attribute(db, name);
      Object v =
          attribute == null || value == null
              ? null
              : read(db, pattern.reading(), attribute, value, misfits);
      if (attribute != null && (value == null || v != null)) {
        out.add(new Probe(row, e, attribute, v));
      }
    } else if (value == null) {
      out.add(new Probe(row, e, null, null));
    } else {
      // The planner may ask before the attribute that the value has to fit is known.
      Clause.Reading reading =
          pattern.reading() == Clause.Reading.MUST_FIT
              ? Clause.Reading.IF_IT_FITS
              : pattern.reading();
      for (Attribute attribute : db.schema().attributes()) {
        Object v = read(db, reading, attribute, value, misfits);
        if (v != null) {
          out.add(new Probe(row, e, attribute, v));
        }
      }
    }
  }

  private static @Nullable Object read(
      Db db, Clause.Reading reading, Attribute attribute, Object held, Misfits misfits) {
    Object value =
        switch (reading) {
          case TYPED -> held;
          case NAMING ->
              attribute.isRef() && Inputs.isName(held)
                  ? misfits.valueIfItFits(attribute, held)
                  : held;
          case IF_IT_FITS -> misfits.valueIfItFits(attribute, held);
          case MUST_FIT -> Names.known(db).coerce(attribute, held);
        };
    return value == null ? null : value(attribute, value);
  }

  /** Returns something in a row as an entity, or {@link Ids#NONE}. */
  public static long entity(Object held) {
    return held instanceof Long id && id >= 0 && id < Ids.LIMIT ? id : Ids.NONE;
  }

  public static @Nullable Attribute attribute(Db db, Object held) {
    return held instanceof Long id ? db.schema().attribute(id) : null;
  }

  /** Returns something in a row as a value of an attribute, or null if no datom can have it. */
  public static @Nullable Object value(Attribute attribute, Object held) {
    return Inputs.typeOf(held) == (attribute.isRef() ? ValueType.LONG : attribute.type())
            && ValueCodec.canBeStored(held)
        ? held
        : null;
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
