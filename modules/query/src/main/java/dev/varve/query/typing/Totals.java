package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a total in which two equal stored values would count once, since nothing in {@code :find}
 * or {@code :with} keeps their rows apart. It follows the total's variable back to each fact.
 */
final class Totals {
  /** A body, as one use reaches it. The query's own has no use and no caller. */
  private record Frame(Body body, Clause.@Nullable Use use, @Nullable Frame caller) {}

  /** A term, in the outermost body that knows it. */
  private record Found(Frame frame, Term term) {
    boolean isInQuery() {
      return frame.caller() == null;
    }
  }

  private final Assumptions assumptions;
  private final Find find;
  private final BitSet apart;
  private final Map<List<Object>, Set<Term>> seen = new HashMap<>();
  private final Set<String> missing = new LinkedHashSet<>();
  private final Set<String> steps = new LinkedHashSet<>();

  /** A clause that gives the values of different entities in turn, if there is one. */
  private @Nullable Clause merging;

  private Totals(Program query, Arguments run, Assumptions assumptions) {
    this.assumptions = assumptions;
    this.find = query.find();
    this.apart = Term.slots(find.variables());
    apart.or(run.singles());
  }

  static void check(Program query, Arguments run, Assumptions assumptions) {
    Totals totals = new Totals(query, run, assumptions);
    String first = null;
    for (Find.Column column : query.find().columns()) {
      if (column instanceof Find.Aggregated total && total.function().isTotal()) {
        totals.follow(new Frame(query.body(), null, null), total.variable(), false);
        first = first == null && totals.remedy() != null ? total.text() : first;
      }
    }
    if (first != null) {
      throw VarveException.invalid(first + " would count equal values once: " + totals.remedy());
    }
  }

  private @Nullable String remedy() {
    if (missing.isEmpty()) {
      return merging == null
          ? null
          : "have "
              + merging.text()
              + " bind one variable to each entity, read the value from that, and put it in :with";
    }
    return steps.stream().map(step -> step + ", and ").collect(Collectors.joining())
        + Stream.concat(find.with().stream().map(one -> one.name().text()), missing.stream())
            .collect(Collectors.joining(" ", "write :with ", ""));
  }

  /**
   * Returns the entities of the facts behind a value, wherever its variable is bound.
   *
   * @param inCall whether a function takes it, and so may make one number of two values
   */
  private Set<Term> follow(Frame frame, Term value, boolean inCall) {
    Found found = outermost(frame, value);
    return found.term() instanceof Term.Variable variable
            && !(found.isInQuery() && find.with().contains(variable))
        ? followWithin(found.frame(), variable, inCall)
        : Set.of();
  }

  private Set<Term> followWithin(Frame frame, Term.Variable value, boolean inCall) {
    // A recursion ends once its parameters stand for nothing new.
    List<Object> visit = new ArrayList<>(Arrays.asList(frame.body(), frame.use(), value, inCall));
    for (Term parameter : frame.body().head()) {
      Found found = outermost(frame, parameter);
      visit.add(
          found.isInQuery() || found.term() instanceof Term.Constant
              ? found.term()
              : Term.Blank.BLANK);
    }
    assumptions.context().budget().work(frame.body().clauses().size());
    Set<Term> entities = new HashSet<>();
    Set<Term> known = seen.putIfAbsent(visit, entities);
    if (known != null) {
      return Set.copyOf(known);
    }
    List<Clause.Pattern> facts = new ArrayList<>();
    for (Clause clause : frame.body().clauses()) {
      if (clause instanceof Clause.Pattern pattern) {
        if (pattern.at(Probe.V).equals(value) && source(pattern) instanceof Source.Facts) {
          facts.add(pattern);
        }
      } else if (clause instanceof Clause.Call call && call.binds().get(value.slot())) {
        entities.addAll(follow(frame, call, inCall));
      } else if (clause instanceof Clause.Use use && !use.negated()) {
        for (int i = 0; i < use.args().size(); i++) {
          List<Set<Term>> branches = new ArrayList<>();
          for (Body body : use.args().get(i).equals(value) ? use.rule().bodies : List.<Body>of()) {
            branches.add(followWithin(new Frame(body, use, frame), body.head().get(i), inCall));
          }
          entities.addAll(inTurn(use, branches));
        }
      }
    }
    // Of several patterns that share the value, one says whose it is, and the others only test it.
    for (Clause.Pattern fact :
        facts.stream()
            .sorted(Comparator.comparingInt(one -> doubt(frame, one)))
            .limit(1)
            .toList()) {
      entities.add(require(frame, fact, fact.at(Probe.E), "entity"));
      Term attribute = require(frame, fact, fact.at(Probe.A), "attribute");
      if (source(fact) instanceof Source.Facts source && source.history()) {
        require(frame, fact, fact.at(Probe.TX), "transaction");
      }
      if (inCall
          && attribute instanceof Term.Constant(Object name)
          && assumptions.attributes(fact.source(), Input.constant(name).type()).stream()
              .anyMatch(Attribute::many)) {
        require(frame, fact, value, "value");
      }
    }
    return entities;
  }

  /** Ranks a pattern by its entity: kept apart, any other variable, a blank, or a single one. */
  private int doubt(Frame frame, Clause.Pattern fact) {
    Found entity = outermost(frame, fact.at(Probe.E));
    if (entity.isInQuery() && find.variables().contains(entity.term())) {
      return 0;
    }
    return isApart(entity) || entity.term() instanceof Term.Constant
        ? 3
        : entity.term() instanceof Term.Blank ? 2 : 1;
  }

  private Set<Term> follow(Frame frame, Clause.Call call, boolean inCall) {
    String name = call.function().name();
    List<Set<Term>> parts = new ArrayList<>();
    if (name.equals("get-else") || name.equals("get-some")) {
      parts.add(Set.of(require(frame, call, call.args().get(1), "entity")));
      call.attributes().forEach(attribute -> require(frame, call, attribute, "attribute"));
      parts.add(name.equals("get-else") ? follow(frame, call.args().getLast(), true) : Set.of());
    } else {
      call.args().forEach(arg -> parts.add(follow(frame, arg, inCall || !name.equals("ground"))));
    }
    Set<Term> all = parts.stream().flatMap(Set::stream).collect(Collectors.toSet());
    if (all.size() > 1 && !Objects.requireNonNull(call.binding()).isSingle()) {
      merging = call;
    }
    return all;
  }

  /** Two branches that read different entities give one row if the two values are equal. */
  private Set<Term> inTurn(Clause use, List<Set<Term>> branches) {
    Set<Term> all = new HashSet<>();
    for (Set<Term> branch : branches) {
      merging = all.containsAll(branch) || branch.containsAll(all) ? merging : use;
      all.addAll(branch);
    }
    return all;
  }

  /**
   * Notes what it takes to keep a part of a fact apart, and returns the term that stands for it.
   */
  private Term require(Frame frame, Clause fact, Term term, String part) {
    Found found = outermost(frame, term);
    for (Clause clause : frame.body().clauses()) {
      if (clause instanceof Clause.Call call
          && call.function().name().equals("ground")
          && call.args().contains(term)
          && call.binding() instanceof Binding.Scalar(Term copy)
          && (isApart(outermost(frame, copy))
              || (outermost(frame, copy).isInQuery() && !isApart(found)))) {
        found = outermost(frame, copy);
      }
    }
    Clause.Use inside = found.frame().use();
    if (found.term() instanceof Term.Variable variable && !isApart(found)) {
      missing.add(variable.name().text());
      if (inside != null) {
        steps.add(
            "have "
                + inside.text()
                + " give the "
                + part
                + " of "
                + fact.text()
                + " as "
                + variable.name());
      }
    } else if (found.term() instanceof Term.Blank) {
      missing.add("?" + part);
      steps.add("bind ?" + part + " to the " + part + " of " + fact.text());
    }
    return found.term();
  }

  private boolean isApart(Found found) {
    return found.isInQuery()
        && found.term() instanceof Term.Variable variable
        && apart.get(variable.slot());
  }

  private Source source(Clause.Pattern pattern) {
    return assumptions.context().source(pattern.source());
  }

  private static Found outermost(Frame frame, Term term) {
    int place = frame.body().head().indexOf(term);
    if (place < 0 || frame.caller() == null || frame.use() == null) {
      return new Found(frame, term);
    }
    Term arg = frame.use().args().get(place);
    return arg instanceof Term.Blank ? new Found(frame, term) : outermost(frame.caller(), arg);
  }
}
