package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a data pattern asks of a database for one row, with every name resolved.
 *
 * @param e the entity, or {@link Ids#NONE} for any
 * @param v the value, or null for any
 */
record Probe(@Nullable Object[] row, long e, @Nullable Attribute attribute, @Nullable Object v) {
  static final int E = 0;
  static final int A = 1;
  static final int V = 2;
  static final int TX = 3;
  static final int ADDED = 4;

  /**
   * Returns the rows' probes: none for a row that cannot match, and one for each attribute if only
   * a value is known.
   */
  static List<Probe> of(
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
      long e = entity == null ? Ids.NONE : entity(db, entity);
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
      // Another plan would have tried the value on every attribute, unless this one is given.
      Object v =
          attribute == null || value == null
              ? null
              : name instanceof Given given && !given.isPassed() && !isPassed(value)
                  ? value(db, attribute, value)
                  : misfits.valueIfItFits(attribute, value);
      if (attribute != null && (value == null || v != null)) {
        out.add(new Probe(row, e, attribute, v));
      }
    } else if (value == null) {
      out.add(new Probe(row, e, null, null));
    } else {
      for (Attribute attribute : db.schema().attributes()) {
        Object v = misfits.valueIfItFits(attribute, value);
        if (v != null) {
          out.add(new Probe(row, e, attribute, v));
        }
      }
    }
  }

  private static boolean isPassed(Object held) {
    return held instanceof Given given && given.isPassed();
  }

  /** A name that is passed on stays the entity that it has found. */
  private static boolean isFound(Given given) {
    return given.kind() == Given.Kind.PASSED && given.isNameOfEntity();
  }

  /** Returns the entity that something in a row stands for, or {@link Ids#NONE}. */
  static long entity(Db db, Object held) {
    if (held instanceof Given given && (isFound(given) || given.kind() == Given.Kind.TUPLE)) {
      return entity(db, given.value());
    }
    if (held instanceof Given given && given.isPassed() && !given.isNameOfEntity()) {
      try {
        return Names.knownThen(db).resolve(given.raw());
      } catch (VarveException e) {
        if (isMisfit(e, ValueType.REF)) {
          return Ids.NONE;
        }
        throw e;
      }
    }
    if (held instanceof Given given) {
      return Names.known(db).resolve(given.raw());
    }
    return held instanceof Long id && id >= 0 && id < Ids.LIMIT ? id : Ids.NONE;
  }

  static @Nullable Attribute attribute(Db db, Object held) {
    if (held instanceof Given given && given.isPassed()) {
      return given.value() instanceof Long id ? db.schema().attribute(id) : named(db, given.raw());
    }
    if (held instanceof Given given) {
      return db.attribute(given.raw());
    }
    return held instanceof Long id ? db.schema().attribute(id) : null;
  }

  private static @Nullable Attribute named(Db db, Object name) {
    try {
      return Names.knownThen(db).attribute(name);
    } catch (VarveException e) {
      if (isMisfit(e, ValueType.KEYWORD)) {
        return null;
      }
      throw e;
    }
  }

  /** Returns something in a row as a value of an attribute, or null if no datom can have it. */
  static @Nullable Object value(Db db, Attribute attribute, Object held) {
    if (held instanceof Given given) {
      return given.isPassed()
          ? valueIfItFits(db, attribute, held)
          : Names.known(db).coerce(attribute, given.raw());
    }
    return Given.typeOf(held) == (attribute.isRef() ? ValueType.LONG : attribute.type())
        ? held
        : null;
  }

  /** As {@link #value}, with null for a mistake too. Only the names of the basis count. */
  static @Nullable Object valueIfItFits(Db db, Attribute attribute, Object held) {
    if (!(held instanceof Given given)) {
      return value(db, attribute, held);
    }
    if (attribute.isRef() && (isFound(given) || given.kind() == Given.Kind.TUPLE)) {
      return value(db, attribute, given.value());
    }
    try {
      Object value = Names.knownThen(db).coerce(attribute, given.raw());
      return given.kind() != Given.Kind.TUPLE || keepsPlainParts(given, value) ? value : null;
    } catch (VarveException e) {
      if (isMisfit(e, attribute.type())) {
        // Typing has taken a later name if the cell was an error without it.
        return attribute.isRef() && given.isPassed() && given.isNameOfEntity()
            ? given.value()
            : null;
      }
      throw e;
    }
  }

  /** Only the given parts of a tuple that a function has made take other types. */
  private static boolean keepsPlainParts(Given tuple, @Nullable Object typed) {
    return typed instanceof List<?> slots
        && tuple.parts() instanceof List<?> parts
        && IntStream.range(0, slots.size())
            .allMatch(i ->
                parts.get(i) instanceof Given || Ordering.compare(parts.get(i), slots.get(i)) == 0);
  }

  /**
   * A text may be too long for a number. Only a name, which takes a read, is too large otherwise.
   */
  static boolean isMisfit(VarveException e, ValueType type) {
    return e.code() == ErrorCode.INVALID
        || (e.code() == ErrorCode.TOO_LARGE && type != ValueType.REF && type != ValueType.TUPLE);
  }

  /** Tells whether one short stretch of an index answers this. */
  boolean isNarrow() {
    return e != Ids.NONE
        || (attribute != null && v != null && (attribute.indexed() || attribute.isRef()));
  }

  /** Returns the narrowest stretch of an index that holds every match. */
  Scan scan() {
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
