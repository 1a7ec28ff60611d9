package dev.varve.query;

import dev.varve.model.Attribute;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The clauses that may bind variables to open {@link Given} values: lists of tuples, calls and
 * rules. Every other clause with such a variable runs after them, and so meets the value as it
 * would an argument, by any plan. It is filled before the run, and any thread may read it then.
 */
final class Givers {
  private static final BitSet NONE = new BitSet();

  private final IdentityHashMap<Clause, BitSet> slots = new IdentityHashMap<>();

  void add(Clause clause, BitSet variables) {
    if (!variables.isEmpty()) {
      slots.put(clause, variables);
    }
  }

  /** Returns the variables that a clause gives, which the caller must not change. */
  BitSet of(Clause clause) {
    return slots.isEmpty() ? NONE : slots.getOrDefault(clause, NONE);
  }

  boolean gives(Clause clause, Term term) {
    return term instanceof Term.Variable variable && of(clause).get(variable.slot());
  }

  boolean anyIn(List<Clause> clauses) {
    return !slots.isEmpty() && clauses.stream().anyMatch(slots::containsKey);
  }

  /** Returns what a call or a rule has for a term, as the row is to hold it. */
  Object held(Clause clause, Term term, Object value) {
    return value instanceof Given given && !gives(clause, term) ? given.value() : value;
  }

  /** Returns the clauses that share no variable with a giver that has yet to run. */
  List<Clause> settled(List<Clause> left) {
    if (slots.isEmpty()) {
      return left;
    }
    BitSet pending = new BitSet();
    left.forEach(clause -> pending.or(of(clause)));
    return left.stream().filter(clause -> !clause.slots().intersects(pending)).toList();
  }

  boolean holdsBack(Clause clause, List<Clause> left, BitSet bound) {
    return !slots.isEmpty() && !awaited(clause, left, bound).isEmpty();
  }

  /**
   * Tells whether a data pattern that waits only for its value may bind that first, so that its
   * givers are joined with it and not multiplied. It runs again once they have. That loses no row,
   * since a given value equals each stored one that it matches, but for a ref or a tuple.
   */
  boolean mayPropose(Context context, Clause clause, List<Clause> left, BitSet bound) {
    if (!(clause instanceof Clause.Pattern pattern
        && context.source(pattern.source()) instanceof Source.Facts facts
        && !(pattern.at(Probe.E) instanceof Term.Blank)
        && pattern.at(Probe.A) instanceof Term.Constant name
        && pattern.at(Probe.V) instanceof Term.Variable value
        && !value.isBound(bound)
        && Collections.frequency(pattern.terms(), value) == 1
        && awaited(clause, left, bound).equals(Term.slots(List.of(value))))) {
      return false;
    }
    BitSet known = pattern.slots();
    known.or(bound);
    known.clear(value.slot());
    Attribute attribute = Probe.attribute(facts.db(), name.value());
    return attribute != null
        && !attribute.isRef()
        && attribute.type() != ValueType.TUPLE
        && left.stream()
            .filter(other -> gives(other, value))
            .allMatch(giver ->
                giver.canRun(known)
                    && !(attribute.type() == ValueType.BIGDEC
                        && context.bodies().waits(giver, List.of(clause))));
  }

  /**
   * Tells whether a clause has nothing left to bind but what some others wait for it to give. No
   * step can narrow it then, so it would only multiply the rows of any that went before it.
   */
  boolean isDue(Clause giver, List<Clause> waiting, BitSet bound) {
    BitSet unbound = giver.slots();
    unbound.andNot(bound);
    boolean awaited = waiting.stream().anyMatch(other -> other.binds().intersects(unbound));
    unbound.andNot(of(giver));
    return awaited && unbound.isEmpty();
  }

  /**
   * Where a giver needs a variable of a clause that waits for it, that clause first runs without
   * the variables that it waits for, and later again as it stands. Returns it without them, or null
   * if that would help no other clause to run.
   */
  @Nullable Clause ahead(Clause clause, List<Clause> left, BitSet bound) {
    BitSet awaited = awaited(clause, left, bound);
    Clause loose =
        clause.renamed(term ->
            term instanceof Term.Variable variable && awaited.get(variable.slot())
                ? Term.Blank.BLANK
                : term);
    BitSet found = loose.slots();
    found.andNot(bound);
    return loose.canRun(bound)
            && left.stream()
                .anyMatch(other -> !other.canRun(bound) && other.slots().intersects(found))
        ? loose
        : null;
  }

  /**
   * Tells whether a rule cannot run ahead, since one of its bodies has a variable that it waits for
   * in two clauses. Those might agree on the given value, and on no stored one.
   */
  boolean needsItsValues(Clause clause, List<Clause> left, BitSet bound) {
    return clause instanceof Clause.Use use
        && readsTwice(use, awaited(clause, left, bound), new HashSet<>());
  }

  private static boolean readsTwice(Clause.Use use, BitSet variables, Set<List<Object>> seen) {
    for (int i = 0; i < use.args().size(); i++) {
      if (use.args().get(i) instanceof Term.Variable arg
          && variables.get(arg.slot())
          && seen.add(List.of(use.rule(), i))) {
        for (Body body : use.rule().bodies) {
          BitSet parameter = Term.slots(List.of(body.head().get(i)));
          List<Clause> readers =
              body.clauses().stream().filter(inner -> inner.slots().intersects(parameter)).toList();
          if (readers.size() > 1
              || readers.stream()
                  .anyMatch(inner ->
                      inner instanceof Clause.Use next && readsTwice(next, parameter, seen))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Of two rules that give one variable, either may give the value that the other has to be asked
   * about. Returns the clauses once for each such rule, with that one first, and with the rules
   * asked again at the end. A body that has no such rules has no orders.
   */
  @SuppressWarnings("ReferenceEquality")
  List<List<Clause>> orders(List<Clause> clauses) {
    List<Clause> rules =
        clauses.stream()
            .filter(clause -> clause instanceof Clause.Use && slots.containsKey(clause))
            .toList();
    List<Clause> rivals =
        rules.stream()
            .filter(rule ->
                rules.stream().anyMatch(other -> other != rule && of(other).intersects(of(rule))))
            .toList();
    List<List<Clause>> orders = new ArrayList<>();
    for (Clause first : rivals) {
      List<Clause> order = new ArrayList<>(List.of(first));
      clauses.stream().filter(other -> other != first).forEach(order::add);
      for (Clause rival : rivals) {
        order.add(rival.renamed(term -> term));
        add(order.getLast(), of(rival));
      }
      orders.add(order);
    }
    return orders;
  }

  /**
   * Returns the variables of a clause that others have to give first. The givers of one variable go
   * in their order, but rules last, since only they may give a stored value too.
   */
  @SuppressWarnings("ReferenceEquality")
  private BitSet awaited(Clause clause, List<Clause> left, BitSet bound) {
    BitSet awaited = new BitSet();
    boolean isRule = clause instanceof Clause.Use;
    boolean earlier = true;
    for (Clause other : left) {
      earlier &= other != clause;
      if (other != clause && slots.containsKey(other)) {
        BitSet shared = clause.slots();
        shared.and(of(other));
        if (!(isRule == (other instanceof Clause.Use) ? earlier : isRule)) {
          shared.andNot(of(clause));
        }
        if (shared.intersects(bound) || !onlyBinds(clause, other, shared, left)) {
          awaited.or(shared);
        }
      }
    }
    return awaited;
  }

  /**
   * Tells whether a clause may compute a variable before its one giver binds it, whose value then
   * takes the result's place. Nothing else sees that result, since the others that compute it wait
   * once it is bound, and a list of tuples is joined by hash.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean onlyBinds(Clause clause, Clause giver, BitSet shared, List<Clause> left) {
    BitSet others = giver.slots();
    others.andNot(shared);
    return giver.canRun(others)
        && left.stream()
            .filter(
                other -> other == clause || (other != giver && other.binds().intersects(shared)))
            .allMatch(other ->
                !slots.containsKey(other)
                    && shared.stream()
                        .filter(other.slots()::get)
                        .allMatch(slot -> computes(other, slot, new HashSet<>())));
  }

  /**
   * Tells whether a clause has a variable only in one place of a call's binding, or is a rule of
   * which each body has.
   */
  private static boolean computes(Clause clause, int slot, Set<List<Object>> seen) {
    Predicate<Term> isIt = term -> term instanceof Term.Variable one && one.slot() == slot;
    return switch (clause) {
      case Clause.Pattern _ -> false;
      case Clause.Call call ->
          call.binding() != null
              && call.args().stream().noneMatch(isIt)
              && call.binding().terms().stream().filter(isIt).count() == 1;
      case Clause.Use use -> {
        List<Term> args = use.args().stream().filter(isIt).toList();
        yield !use.negated()
            && args.size() == 1
            && computes(use.rule(), use.args().indexOf(args.getFirst()), seen);
      }
    };
  }

  private static boolean computes(Rule rule, int place, Set<List<Object>> seen) {
    return !rule.isRecursive()
        && (!seen.add(List.of(rule, place))
            || rule.bodies.stream()
                .allMatch(body -> {
                  Term.Variable parameter = body.head().get(place);
                  List<Clause> readers =
                      body.clauses().stream()
                          .filter(inner -> inner.slots().get(parameter.slot()))
                          .toList();
                  return Collections.frequency(body.head(), parameter) == 1
                      && readers.size() == 1
                      && computes(readers.getFirst(), parameter.slot(), seen);
                }));
  }
}
