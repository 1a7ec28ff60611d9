package dev.varve.query.typing;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one body for a {@link Marking}. Where clauses share a variable with marks, each has one
 * of its own, which must equal that. The shared one holds the caller's value, or else the form that
 * plain patterns would give it. Links go both ways, so a plan may still start anywhere.
 */
final class BodyMarking {
  private final Marking marking;
  private final Body body;
  private final List<Symbol> variables;
  private final List<NameFlow> flows;
  private final BitSet decimals = new BitSet();
  private final BitSet given = new BitSet();
  private final List<Clause> clauses = new ArrayList<>();
  private final Map<Integer, Term.Variable> plain = new HashMap<>();
  private final Map<Term, Term> stored = new HashMap<>();

  /** For each slot that several clauses give: its variable, and then those of the clauses. */
  private final Map<Integer, List<Term>> finders = new TreeMap<>();

  /** The slots to which some clause gives only entities, and only keywords. */
  private final BitSet entities = new BitSet();

  private final BitSet keywords = new BitSet();
  private boolean findsItsOwn;

  /** The clause that a link names in a plan. */
  private String rewriting = "the answer";

  BodyMarking(Marking marking, Body body) {
    this.marking = marking;
    this.body = body;
    this.variables = new ArrayList<>(body.variables());
    this.flows = new ArrayList<>(marking.mixture.variables().getOrDefault(body, List.of()));
    decimals.or(marking.mixture.decimals().getOrDefault(body, decimals));
  }

  Body ofQuery(BitSet arguments) {
    addClauses(arguments);
    return finished(body.head().stream().map(one -> (Term.Variable) plain(one)).toList());
  }

  Body ofRule(BitSet known) {
    addClauses(Rule.slots(body, known));
    // A head may have one variable twice.
    given.clear();
    List<Term.Variable> head = new ArrayList<>(body.head());
    known.stream().forEach(i -> head.set(i, (Term.Variable) matched(head.get(i))));
    return finished(head);
  }

  private Body finished(List<Term.Variable> head) {
    clauses.sort(Comparator.comparing(Clause::text));
    Body marked = new Body(head, List.copyOf(clauses), List.copyOf(variables));
    marking.decimals.put(marked, decimals);
    return marked;
  }

  /** Goes through the clauses in an order in which they could run. */
  private void addClauses(BitSet known) {
    given.or(known);
    List<Clause> ready = marking.context.bodies().of(body);
    List<Integer> left = new ArrayList<>(IntStream.range(0, ready.size()).boxed().toList());
    left.sort(Comparator.comparing(i -> ready.get(i) instanceof Clause.Use));
    BitSet seen = new BitSet();
    for (Clause clause : ready) {
      for (Term term : foundBy(clause)) {
        if (term instanceof Term.Variable one && hasMarks(one) && !known.get(one.slot())) {
          if (seen.get(one.slot())) {
            finders.putIfAbsent(one.slot(), new ArrayList<>(List.of(one)));
          }
          seen.set(one.slot());
        }
      }
      noteTypes(clause);
    }
    while (!left.isEmpty()) {
      marking.context.budget().work(left.size());
      Integer next =
          Stream.concat(left.stream().filter(i -> !makesUpNames(ready.get(i))), left.stream())
              .filter(i -> ready.get(i).canRun(given))
              .findFirst()
              .orElseThrow();
      left.remove(/* element */ next);
      rewriting = ready.get(next).text();
      findsItsOwn = findsItsOwn(ready.get(next));
      Clause marked =
          switch (ready.get(next)) {
            case Clause.Pattern pattern -> marked(pattern);
            case Clause.Call call -> marked(call, body.clauses().get(next));
            case Clause.Use use -> marked(use);
          };
      clauses.add(marked);
      given.or(ready.get(next).slots());
    }
    rewriting = "the answer";
    for (List<Term> forms : finders.values()) {
      call(
          args -> Marks.isAmong(args.value(0), args.values().subList(1, args.size())), forms, null);
    }
  }

  private List<Term> foundBy(Clause clause) {
    if (!(clause instanceof Clause.Use use)) {
      return clause.matched();
    }
    List<Holding> parameters = Objects.requireNonNull(marking.mixture.parameters().get(use.rule()));
    return IntStream.range(0, parameters.size())
        .filter(i -> !use.negated() && !parameters.get(i).comesFromCaller())
        .mapToObj(use.args()::get)
        .toList();
  }

  private void noteTypes(Clause clause) {
    if (clause instanceof Clause.Pattern pattern
        && marking.context.source(pattern.source()) instanceof Source.Facts facts) {
      entities.or(
          Term.slots(List.of(pattern.at(Probe.E), pattern.at(Probe.A), pattern.at(Probe.TX))));
      Attribute attribute =
          pattern.at(Probe.A) instanceof Term.Constant(Object id)
              ? Probe.attribute(facts.db(), id)
              : null;
      if (attribute != null && (attribute.isRef() || attribute.type() == ValueType.KEYWORD)) {
        (attribute.isRef() ? entities : keywords).or(Term.slots(List.of(pattern.at(Probe.V))));
      }
    } else if (clause instanceof Clause.Call call) {
      switch (call.function().name()) {
        case "entid" -> entities.or(call.binds());
        case "ident", "keyword" -> keywords.or(call.binds());
        default -> {}
      }
    }
  }

  /** Tells whether a clause finds values, and does not only test them or pass marked ones on. */
  private boolean findsItsOwn(Clause clause) {
    return switch (clause) {
      case Clause.Pattern pattern -> pattern.reading() == Clause.Reading.TYPED;
      case Clause.Call call ->
          !makesUpNames(call) && call.passed().stream().noneMatch(this::hasMarks);
      case Clause.Use use -> !use.negated();
    };
  }

  /** Tells whether a clause would now give a variable the names of an entity, stored or not. */
  private boolean makesUpNames(Clause clause) {
    if (clause instanceof Clause.Use use) {
      List<Holding> parameters =
          Objects.requireNonNull(marking.mixture.parameters().get(use.rule()));
      return IntStream.range(0, parameters.size())
          .anyMatch(i ->
              parameters.get(i) == Holding.Plain.ANY_FACT && !use.args().get(i).isBound(given));
    }
    return clause instanceof Clause.Call call && call.function().name().equals(StoredNames.NAMES);
  }

  private Clause marked(Clause.Use use) {
    BitSet known = knownTo(use);
    List<Term> args = new ArrayList<>();
    use.args().forEach(arg -> args.add(known.get(args.size()) ? arg : matched(arg, true)));
    return new Clause.Use(use.text(), marking.rule(use.rule(), known), args, use.negated());
  }

  /** A rule is asked for its own form of a shared variable, if it can find that with no other. */
  private BitSet knownTo(Clause.Use use) {
    List<Holding> parameters = Objects.requireNonNull(marking.mixture.parameters().get(use.rule()));
    BitSet fewer = use.known(given);
    for (int i = 0; i < parameters.size(); i++) {
      if (use.args().get(i) instanceof Term.Variable one
          && finders.containsKey(one.slot())
          && !entities.get(one.slot())
          && parameters.get(i) == Holding.Plain.VALUE) {
        fewer.clear(i);
      }
    }
    return use.negated()
            || fewer.stream().anyMatch(i -> hasMarks(use.args().get(i)))
            || use.rule().obstacle(fewer) != null
        ? use.known(given)
        : fewer;
  }

  private Clause marked(Clause.Pattern pattern) {
    Symbol source = pattern.source();
    if (marking.context.source(source) instanceof Source.Tuples) {
      return pattern.renamed(this::matched);
    }
    List<Term> terms = new ArrayList<>();
    for (Term term : pattern.terms()) {
      if (!hasMarks(term)) {
        terms.add(term);
      } else if (terms.size() != Probe.V) {
        terms.add(
            found(term, List.of(), args -> Marks.ofEntity(args.context(), source, args.value(0))));
      } else {
        if (terms.get(Probe.A) instanceof Term.Blank) {
          terms.set(Probe.A, fresh(new Symbol("?attribute"), new NameFlow()));
        }
        terms.add(valueOf(source, terms.get(Probe.A), term));
      }
    }
    return new Clause.Pattern(pattern.text(), source, terms, pattern.reading());
  }

  private Term valueOf(Symbol source, Term name, Term value) {
    NameFlow flow = flow(value);
    return found(
        value,
        List.of(name),
        args -> {
          Attribute attribute =
              Probe.attribute(args.context().facts(source), Nil.wrap(args.value(1)));
          if (attribute == null) {
            return null;
          }
          return attribute.id() == BuiltIns.IDENT
                  && name instanceof Term.Variable
                  && flow.isMixed()
                  && args.value(0) instanceof Keyword own
              ? Marks.ofOwnName(own)
              : Marks.ofValue(args.context(), source, attribute, flow, args.value(0));
        });
  }

  private Clause marked(Clause.Call call, Clause typed) {
    NameFlow result = Objects.requireNonNull(marking.mixture.results().get(typed));
    List<Term> args = new ArrayList<>();
    List<Term> sides = new ArrayList<>();
    for (Term arg : call.args()) {
      if (NameFlows.equates(call, args.size())) {
        sides.add(arg);
      }
      // A test of the pattern's own variable may narrow its scan.
      Term found = call.binding() == null ? stored.get(arg) : null;
      args.add(call.passes(args.size()) ? arg : found != null ? found : plain(arg));
    }
    Builtin function = call.function();
    if (sides.stream().anyMatch(this::hasMarks)) {
      NameFlow flow = flow(sides.stream().filter(this::hasMarks).findFirst().orElseThrow());
      boolean isOfMembers = function.name().equals("contains?") && hasMarks(sides.getFirst());
      function = equating(function, sides.size(), isOfMembers ? flow.at(0) : flow);
      args.addAll(sides);
    } else if (function.readsDatabase() && result.hasMarks()) {
      function = reading(function, call.read(), result);
    }
    GivenNames names = marking.mixture.givenNames().get(typed);
    if (names != null && hasMarks(call.args().get(names.call().key()))) {
      Term value = call.args().get(names.call().key());
      function = names.guarding(call, function, args.size(), flow(value));
      args.add(value);
    }
    Binding binding = call.binding() == null ? null : call.binding().renamed(this::matched);
    return new Clause.Call(call.text(), call.source(), function, args, binding);
  }

  /** Returns a comparison that takes its sides once more, with their marks. */
  private static Builtin equating(Builtin function, int sides, NameFlow flow) {
    boolean looksUp = function.name().equals("contains?");
    Builtin.Implementation implementation =
        args -> {
          int first = args.size() - sides;
          List<@Nullable Object> plain = new ArrayList<>(args.held().subList(0, first));
          List<@Nullable Object> marked = args.values().subList(first, args.size());
          if (looksUp
              && marked.getFirst() instanceof List<?> all
              && all.stream().anyMatch(one -> Marks.areEqual(args, flow, one, marked.getLast()))) {
            return true;
          }
          for (int i = 1; i < sides && !looksUp; i++) {
            if (Marks.areEqual(args, flow, marked.get(i - 1), marked.get(i))) {
              plain.set(i, plain.get(i - 1));
            }
          }
          boolean hasNumber =
              marked.stream().anyMatch(one -> Marks.isNumber(args.context(), flow, one));
          return function
              .implementation()
              .apply((hasNumber ? args.withoutNames() : args).with(plain));
        };
    return new Builtin(function.name(), sides, sides, false, implementation);
  }

  /** Under another name, the function is not replaced by a read of many rows' values at once. */
  private static Builtin reading(Builtin function, Symbol source, NameFlow flow) {
    return new Builtin(
        "marked",
        function.minArgs(),
        function.maxArgs(),
        true,
        args -> {
          Object found = function.implementation().apply(args);
          Context context = args.context();
          Db db = context.facts(source);
          if (function.name().equals("get-some") && found instanceof List<?> fact) {
            Object a = Objects.requireNonNull(fact.getFirst());
            Attribute attribute = Objects.requireNonNull(Probe.attribute(db, a));
            return Arrays.asList(
                flow.at(0).isMixed() ? Marks.ofEntity(context, source, a) : a,
                Marks.ofValue(context, source, attribute, flow.at(1), fact.getLast()));
          }
          if (function.name().equals("get-else") && found != null) {
            Attribute attribute = db.attributeEver(Nil.wrap(args.value(2)));
            return attribute == null
                ? found
                : Marks.ofValue(context, source, attribute, flow, found);
          }
          return flow.isMixed() ? Marks.ofEntity(context, source, found) : found;
        });
  }

  /** Returns a variable for a place in a data pattern, which finds a term's value without marks. */
  private Term found(Term term, List<Term> more, Builtin.Implementation marks) {
    Term.Variable marked = (Term.Variable) matched(term);
    Term.Variable found = copyOf(marked, new NameFlow());
    call(
        marks, Stream.concat(Stream.of(found), more.stream()).toList(), new Binding.Scalar(marked));
    lead(marked, args -> Marks.plain(args.held().getFirst()), new Binding.Scalar(found));
    stored.put(marked, found);
    return found;
  }

  /** Returns a term itself for the only clause that gives it, and else one that equals it. */
  private Term matched(Term term) {
    return matched(term, false);
  }

  private Term matched(Term term, boolean isRule) {
    if (!(term instanceof Term.Variable variable) || !hasMarks(term)) {
      return term;
    }
    int slot = variable.slot();
    boolean isFirst = !given.get(slot);
    given.set(slot);
    List<Term> found = finders.get(slot);
    if (isFirst && found == null) {
      return term;
    }
    NameFlow flow = flow(term);
    Term.Variable equal = copyOf(variable, flow);
    Builtin.Implementation forms = args -> Marks.equalTo(args, flow, args.value(0));
    Builtin.Implementation held = forms;
    if (found != null && (isFirst || findsItsOwn)) {
      found.add(equal);
      boolean entityFirst = entities.get(slot) && !keywords.get(slot);
      held =
          args -> {
            List<@Nullable Object> all = Marks.equalTo(args, flow, args.value(0));
            all.removeIf(form -> !Marks.prevails(form, args.value(0), entityFirst));
            return all;
          };
    }
    if (isRule && !isFirst && decimals.get(slot)) {
      // A rule has no say in the spelling of a decimal that it is given, so it waits for that.
      Builtin.Implementation allowed = held;
      call(forms, List.of(term), new Binding.Each(new Binding.Scalar(equal)));
      call(
          args ->
              Builtin.Arguments.itemsOf(allowed.apply(args)).stream()
                  .anyMatch(form -> Ordering.same(form, args.value(1))),
          List.of(equal, term),
          null);
    } else {
      call(held, List.of(equal), new Binding.Each(new Binding.Scalar(term)));
      if (!(isRule && decimals.get(slot))) {
        lead(variable, forms, new Binding.Each(new Binding.Scalar(equal)));
      }
    }
    return equal;
  }

  private Term plain(Term term) {
    if (!(term instanceof Term.Variable variable) || !hasMarks(term)) {
      return term;
    }
    return plain.computeIfAbsent(
        variable.slot(),
        unused -> {
          Term.Variable copy = copyOf(variable, new NameFlow());
          call(
              args -> Collections.singletonList(Marks.plain(args.value(0))),
              List.of(term),
              new Binding.Tuple(List.of(new Binding.Scalar(copy))));
          return copy;
        });
  }

  /** Adds a call that only tells a clause what to look for, and so has no say in a spelling. */
  private void lead(Term.Variable from, Builtin.Implementation function, Binding to) {
    call(function, List.of(new Term.Variable(from.name(), from.slot(), true)), to);
    marking.spellings.ignore(clauses.getLast());
  }

  private void call(Builtin.Implementation function, List<Term> args, @Nullable Binding binding) {
    clauses.add(
        new Clause.Call(
            "%s in %s".formatted(((Term.Variable) args.getFirst()).name(), rewriting),
            Syntax.DEFAULT_SOURCE,
            new Builtin("link", args.size(), args.size(), false, function),
            args,
            binding));
  }

  private Term.Variable copyOf(Term.Variable variable, NameFlow flow) {
    decimals.set(variables.size(), decimals.get(variable.slot()));
    return fresh(variable.name(), flow);
  }

  private Term.Variable fresh(Symbol name, NameFlow flow) {
    variables.add(name);
    flows.add(flow);
    return new Term.Variable(name, variables.size() - 1);
  }

  private boolean hasMarks(Term term) {
    return term instanceof Term.Variable && flow(term).hasMarks();
  }

  private NameFlow flow(Term term) {
    return flows.get(((Term.Variable) term).slot());
  }
}
