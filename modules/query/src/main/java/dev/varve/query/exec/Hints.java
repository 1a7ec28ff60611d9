package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.db.history.Sieve;
import dev.varve.model.Attribute;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.builtin.FullText;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the clauses that are still to run say about a pattern's matches. They run all the same, so a
 * hint saves work and decides nothing, except where a sieve vouches for the pattern itself.
 */
final class Hints {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=", "=");
  private static final String STARTS_WITH = "clojure.string/starts-with?";

  /** A comparison of the pattern's value, or of its start, with something that is already bound. */
  private record Limit(Term term, boolean lower, boolean included, boolean isPrefix) {}

  /** A value that a test asks of an attribute. */
  private record Held(int a, Object v) {}

  private final Db db;
  private final Clause.Pattern pattern;
  private final List<Limit> limits = new ArrayList<>(0);

  /** The patterns that ask the same entity for a known value of a known attribute. */
  private final List<Clause.Pattern> tests = new ArrayList<>(0);

  private @Nullable Term search;

  Hints(Db db, Clause.Pattern pattern, List<Clause> left, BitSet bound) {
    this.db = db;
    this.pattern = pattern;
    for (Clause clause : left) {
      if (clause instanceof Clause.Call call
          && call.binding() == null
          && Math.min(call.args().size(), call.function().maxArgs()) == 2
          && COMPARISONS.contains(call.function().name())) {
        addLimits(pattern.at(Probe.V), call, bound);
      } else if (clause instanceof Clause.Call call
          && call.binding() == null
          && call.function().name().equals(STARTS_WITH)) {
        addPrefix(pattern.at(Probe.V), call, bound);
      } else if (clause instanceof Clause.Call call
          && call.function().name().equals(FullText.NAME)
          && call.args().getFirst().equals(pattern.at(Probe.V))
          && call.args().getLast().isBound(bound)) {
        search = call.args().getLast();
      } else if (clause instanceof Clause.Pattern other
          && other.at(Probe.E) instanceof Term.Variable entity
          && pattern.at(Probe.E) instanceof Term.Variable own
          && entity.slot() == own.slot()
          && other.at(Probe.A).isBound(bound)
          && other.at(Probe.V).isBound(bound)
          && other.source().equals(pattern.source())
          && (entity.isBound(bound) || !other.text().equals(pattern.text()))) {
        tests.add(other);
      }
    }
  }

  boolean limitsValue() {
    return !limits.isEmpty();
  }

  /** Returns a full-text search that is known already, and that the value must match. */
  @Nullable Term search() {
    return search;
  }

  /**
   * Returns the range of an indexed attribute that a row's comparisons leave, or null if that is
   * all of it.
   */
  @Nullable Scan range(Attribute attribute, @Nullable Object[] row) {
    Scan.Bound from = null;
    Scan.Bound to = null;
    for (Limit limit : limits) {
      Object held = Objects.requireNonNull(limit.term().in(row));
      Object value =
          Probe.value(attribute, held instanceof Number number ? limit(attribute, number) : held);
      if (limit.isPrefix()) {
        value = value instanceof String prefix ? prefixBound(prefix, limit.lower()) : null;
      }
      if (value != null
          && limit.lower()
          && (from == null || Values.compare(value, from.value()) > 0)) {
        from = new Scan.Bound(value, limit.included());
      } else if (value != null
          && !limit.lower()
          && (to == null || Values.compare(value, to.value()) < 0)) {
        to = new Scan.Bound(value, limit.included());
      }
    }
    return from == null && to == null ? null : Scan.range(attribute.id(), from, to);
  }

  /**
   * Returns a text at or below all that have a prefix, or else one above them. Half a surrogate
   * pair can be no key, so the prefix is cut before any character that could give one.
   */
  private static @Nullable String prefixBound(String prefix, boolean lower) {
    int length = (int) prefix.chars().takeWhile(c -> c + 1 < Character.MIN_SURROGATE).count();
    if (length == 0) {
      return null;
    }
    return prefix.substring(0, length - 1) + (char) (prefix.charAt(length - 1) + (lower ? 0 : 1));
  }

  private static Number limit(Attribute attribute, Number number) {
    Number typed = Numbers.exactly(attribute.type(), number);
    return Numbers.compare(typed, number) == 0 ? typed : number;
  }

  /**
   * Returns a sieve for the entities that can pass the tests on which all these rows agree. It
   * vouches only for those that match the pattern itself.
   *
   * @param candidates how many entities are about to be read for those tests
   */
  @SuppressWarnings("ReferenceEquality")
  Sieve sieve(List<Probe> probes, int candidates) {
    Sieve all = Sieve.OPEN;
    for (Clause.Pattern test : tests) {
      Held value = valueOf(test, probes);
      Sieve one = value == null ? Sieve.OPEN : db.sieve(value.a(), value.v(), candidates);
      if (!one.equals(Sieve.OPEN)) {
        all = test == pattern ? one.and(all) : all.and(one);
      }
    }
    return all;
  }

  private @Nullable Held valueOf(Clause.Pattern test, List<Probe> probes) {
    Object name = common(test.at(Probe.A), probes);
    Object held = common(test.at(Probe.V), probes);
    Attribute attribute = name == null ? null : Probe.attribute(db, name);
    Object value =
        attribute == null
                || held == null
                || attribute.isUnique()
                || !(attribute.indexed() || attribute.isRef())
            ? null
            : Probe.value(attribute, held);
    return attribute == null || value == null ? null : new Held(attribute.id(), value);
  }

  private static @Nullable Object common(Term term, List<Probe> probes) {
    Object first = term.in(probes.getFirst().row());
    for (int i = 1; term instanceof Term.Variable && i < probes.size(); i++) {
      if (!Objects.equals(Values.spelling(first), Values.spelling(term.in(probes.get(i).row())))) {
        return null;
      }
    }
    return first;
  }

  private void addPrefix(Term value, Clause.Call startsWith, BitSet bound) {
    Term prefix = startsWith.args().get(1);
    if (startsWith.args().get(0).equals(value) && !value.isBound(bound) && prefix.isBound(bound)) {
      limits.add(new Limit(prefix, true, true, true));
      limits.add(new Limit(prefix, false, false, true));
    }
  }

  private void addLimits(Term value, Clause.Call comparison, BitSet bound) {
    String name = comparison.function().name();
    for (int side = 0; side < 2; side++) {
      Term other = comparison.args().get(1 - side);
      if (comparison.args().get(side) instanceof Term.Variable variable
          && variable.equals(value)
          && !variable.isBound(bound)
          && other.isBound(bound)) {
        for (boolean lower : new boolean[] {true, false}) {
          if (name.equals("=") || lower == (name.startsWith(">") == (side == 0))) {
            limits.add(new Limit(other, lower, name.endsWith("="), false));
          }
        }
      }
    }
  }
}
