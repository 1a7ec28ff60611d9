package dev.varve.query.totals;

import dev.varve.model.Attribute;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.value.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the variables that a fee or a rate may count for. No fact says whose such a number is, so
 * it may be for anything that leads to its choice: the tag that picks it, the type that has that
 * tag, or each claim of that type. The search ends where the query has said what it counts.
 */
final class Pickers {
  /** The parameters that lead to one of a rule's, and whether something that it hides does. */
  private static final class Inside {
    final Set<Integer> places = new TreeSet<>();
    boolean hidesSome;
  }

  private final Totals.Query query;
  private final Trace trace;
  private final Map<List<Object>, Inside> rules = new HashMap<>();

  Pickers(Totals.Query query, Trace trace) {
    this.query = query;
    this.trace = trace;
  }

  /** Returns the body's own {@link Frame#pickers}, and all that lead to them. */
  Set<Term.Variable> of(Frame frame) {
    if (frame.pickers.isEmpty()) {
      return Set.of();
    }
    Set<Term> fixed = fixed(frame);
    Set<Term.Variable> all =
        leadingTo(frame, frame.pickers, one -> fixed.contains(one) || isSettled(frame, one));
    all.addAll(joining(frame, frame.pickers));
    all.removeIf(one -> fixed.contains(one) && !trace.isCounted(frame, one));
    return all;
  }

  /**
   * Returns what is counted, and what has one value for that. Any other way to them is a filter.
   */
  private Set<Term> fixed(Frame frame) {
    Set<Term> all = decidedBy(frame, one -> trace.isCounted(frame, one));
    all.removeAll(decidedBy(frame, unused -> false));
    return all;
  }

  private Set<Term> decidedBy(Frame frame, Predicate<Term> isFirst) {
    Set<Term> all = new LinkedHashSet<>();
    Predicate<Term> isKnown = one -> all.contains(one) || isSingle(frame, one);
    for (int known = -1; known < all.size(); ) {
      known = all.size();
      for (Clause clause : frame.written.clauses()) {
        query.context().budget().work(frame.clauses.size());
        for (Term term : Frame.termsOf(clause)) {
          if (term instanceof Term.Variable one
              && !all.contains(one)
              && (isFirst.test(one) || isDecided(frame, one, isKnown))) {
            all.add(one);
          }
        }
      }
    }
    return all;
  }

  /**
   * Returns the variables on any way from some to those that are counted, since a join by value has
   * no direction. If there is none, the ways go to each entity or given row that could be meant.
   */
  private List<Term.Variable> joining(Frame frame, Collection<Term> some) {
    List<List<Term>> rows = new ArrayList<>(frame.caller == null ? query.arguments() : List.of());
    List<List<Term>> links = new ArrayList<>(rows);
    for (Clause clause : frame.written.clauses()) {
      links.add(Frame.termsOf(clause));
      if (clause instanceof Clause.Pattern pattern && !trace.isFact(pattern)) {
        rows.add(pattern.terms());
      }
    }
    links.replaceAll(link -> link.stream().filter(one -> mayJoin(frame, one)).toList());
    Set<Term> fixed = fixed(frame);
    Predicate<Term> isEnd =
        one ->
            fixed.contains(one)
                || trace.isCounted(frame, one)
                || (frame.caller != null
                    && !some.contains(one)
                    && frame.written.head().contains(one));
    List<Term> starts =
        some.stream().filter(one -> mayJoin(frame, one) && !isEnd.test(one)).toList();
    Set<Term> joined = reached(links, starts, isEnd);
    Predicate<Term> isGoal =
        joined.stream().anyMatch(isEnd)
            ? isEnd
            : one -> isRoot(frame, one) || rows.stream().anyMatch(row -> row.contains(one));
    List<Term> tips = joined.stream().filter(isGoal.or(starts::contains)).toList();
    // What hangs on a single variable or clause only narrows the matches down.
    joined.removeIf(one ->
        !tips.contains(one) && links.stream().filter(link -> link.contains(one)).count() < 2);
    for (Term cut : List.copyOf(joined)) {
      joined.retainAll(reached(links, tips, cut::equals));
    }
    return joined.stream().map(Term.Variable.class::cast).toList();
  }

  private Set<Term> reached(List<List<Term>> links, List<Term> starts, Predicate<Term> isEnd) {
    Set<Term> all = new LinkedHashSet<>();
    for (Deque<Term> left = new ArrayDeque<>(starts); !left.isEmpty(); ) {
      Term one = left.remove();
      if (all.add(one) && !isEnd.test(one)) {
        query.context().budget().work(links.size());
        links.stream().filter(link -> link.contains(one)).forEach(left::addAll);
      }
    }
    return all;
  }

  private boolean mayJoin(Frame frame, Term term) {
    return term instanceof Term.Variable && !isSingle(frame, term) && !Trace.isTaken(frame, term);
  }

  private boolean isSingle(Frame frame, Term term) {
    return frame.caller == null
        && term instanceof Term.Variable variable
        && query.singles().get(variable.slot());
  }

  private boolean isRoot(Frame frame, Term one) {
    return isEntity(frame, one)
        && trace.facts(frame).noneMatch(fact -> fact.terms().lastIndexOf(one) > Probe.E);
  }

  /** Tells whether a clause is a rule that finds a value by something that it does not give. */
  boolean picksInside(Frame frame, Clause clause, Term.Variable one) {
    return clause instanceof Clause.Use use
        && gives(use, one)
        && !isEntity(frame, one)
        && inside(frame, use, one).hidesSome;
  }

  /** Tells whether a variable has one value once the others have. */
  boolean isDecided(Frame frame, Term.Variable one, Predicate<Term> isOther) {
    Predicate<Term> isKnown =
        term -> term instanceof Term.Constant || (!term.equals(one) && isOther.test(term));
    return frame.written.clauses().stream()
            .anyMatch(clause ->
                clause instanceof Clause.Call call
                    && call.binding() != null
                    && call.binding().isSingle()
                    && call.binds().get(one.slot())
                    && call.args().stream().allMatch(isKnown))
        || trace
            .facts(frame)
            .anyMatch(fact -> {
              Attribute attribute = trace.attribute(frame, fact);
              // Of entities that refer to each other, each would decide the next.
              return fact.at(Probe.V).equals(one)
                  && isKnown.test(fact.at(Probe.E))
                  && attribute != null
                  && !attribute.many()
                  && !trace.isHistory(fact)
                  && (trace.isCounted(frame, fact.at(Probe.E))
                      || !attribute.isRef()
                      || !leadingTo(frame, List.of(fact.at(Probe.E)), unused -> false)
                          .contains(one));
            });
  }

  private Set<Term.Variable> leadingTo(Frame frame, Collection<Term> some, Predicate<Term> isEnd) {
    Set<Term.Variable> all = new LinkedHashSet<>();
    for (Deque<Term> left = new ArrayDeque<>(some); !left.isEmpty(); ) {
      if (left.remove() instanceof Term.Variable one && all.add(one) && !isEnd.test(one)) {
        query.context().budget().work(frame.clauses.size());
        left.addAll(before(frame, one));
      }
    }
    return all;
  }

  /** Rows and tests have no direction, so they lead only to what no fact gives. */
  private List<Term> before(Frame frame, Term.Variable one) {
    boolean isGiven = !isOfFact(frame, one);
    List<Term> all = new ArrayList<>();
    for (Clause clause : frame.written.clauses()) {
      switch (clause) {
        case Clause.Pattern pattern when pattern.terms().contains(one) -> {
          if (trace.isFact(pattern) ? !pattern.at(Probe.E).equals(one) : isGiven) {
            all.addAll(pattern.terms());
          }
        }
        case Clause.Call call when call.binding() != null && call.binds().get(one.slot()) ->
            all.addAll(Frame.termsOf(call));
        case Clause.Call test when test.binding() == null && isGiven && test.args().contains(one) ->
            all.addAll(test.args());
        case Clause.Use use when gives(use, one) ->
            inside(frame, use, one).places.forEach(place -> all.add(use.args().get(place)));
        default -> {}
      }
    }
    if (isGiven && frame.caller == null) {
      query.arguments().stream().filter(row -> row.contains(one)).forEach(all::addAll);
    }
    return all;
  }

  private Inside inside(Frame frame, Clause.Use use, Term.Variable one) {
    int place = use.args().indexOf(one);
    Inside found = new Inside();
    Inside known =
        rules.putIfAbsent(
            List.of(use.rule(), place, isOfFact(frame, one), isEntity(frame, one)), found);
    for (Body body : known == null ? use.rule().bodies : List.<Body>of()) {
      Frame inner = new Frame(body, use, frame);
      Term parameter = body.head().get(place);
      Set<Term.Variable> all = leadingTo(inner, List.of(parameter), unused -> false);
      if (!isEntity(frame, one)) {
        all.addAll(joining(inner, List.of(parameter)));
      }
      for (Term.Variable each : all) {
        if (body.head().contains(each)) {
          found.places.add(body.head().indexOf(each));
        } else {
          found.hidesSome |= !isDecided(inner, each, all::contains);
        }
        found.hidesSome |=
            body.clauses().stream().anyMatch(clause -> picksInside(inner, clause, each));
      }
    }
    return known == null ? found : known;
  }

  private static boolean gives(Clause.Use use, Term one) {
    return !use.negated() && use.args().contains(one);
  }

  private boolean isOfFact(Frame frame, Term one) {
    Frame.Found outer = frame.outermost(one);
    return trace.facts(frame).anyMatch(fact -> fact.terms().contains(one))
        || trace.facts(outer.frame()).anyMatch(fact -> fact.terms().contains(outer.term()));
  }

  /** Tells whether it is counted, or is the one value or the parent of what is. */
  boolean isSettled(Frame frame, Term one) {
    return trace.isCounted(frame, one)
        || trace
            .facts(frame)
            .anyMatch(fact -> {
              Attribute attribute = trace.attribute(frame, fact);
              return attribute != null
                  && (fact.at(Probe.E).equals(one)
                      ? attribute.isRef()
                          && (attribute.many() || attribute.component())
                          && trace.isCounted(frame, fact.at(Probe.V))
                      : fact.terms().contains(one)
                          && !attribute.many()
                          && trace.isCounted(frame, fact.at(Probe.E)));
            });
  }

  private boolean isEntity(Frame frame, Term one) {
    Frame.Found outer = frame.outermost(one);
    return trace.facts(frame).anyMatch(fact -> fact.at(Probe.E).equals(one))
        || trace.facts(outer.frame()).anyMatch(fact -> fact.at(Probe.E).equals(outer.term()));
  }
}
