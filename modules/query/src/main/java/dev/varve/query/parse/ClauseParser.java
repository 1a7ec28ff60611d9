package dev.varve.query.parse;

import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.model.text.EdnList;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Syntax;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.builtin.FullText;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the clauses of one body, giving each variable a slot.
 *
 * <pre>
 * clause  = [ source? term+ ] | [ (function arg*) binding? ] | ( source? rule-name term+ )
 *         | ( source? not clause+ ) | ( source? not-join [ variable+ ] clause+ )
 *         | ( source? or branch+ )  | ( source? or-join parameters branch+ )
 * branch  = clause | ( and clause+ )
 * binding = variable | _ | [ binding+ ] | [ binding ... ] | [ [ binding+ ] ]
 * </pre>
 */
final class ClauseParser {
  private static final int MAX_CLAUSES = 500;
  private static final Keyword INSTALLED = Keyword.of("db.install/attribute");
  private static final Keyword SCHEMA_PARTITION = Keyword.of("db.part/db");

  private final RuleSet rules;
  private final Symbol defaultSource;
  private final Map<Symbol, Term.Variable> variables = new LinkedHashMap<>();

  ClauseParser(RuleSet rules, Symbol defaultSource) {
    this.rules = rules;
    this.defaultSource = defaultSource;
  }

  Term.Variable variable(@Nullable Object form) {
    if (!(form instanceof Symbol name) || !Syntax.isVariable(name)) {
      throw Syntax.bad(form, "a variable, such as ?x, belongs here");
    }
    return variables.computeIfAbsent(name, unused -> new Term.Variable(name, variables.size()));
  }

  Binding binding(@Nullable Object form) {
    if (!(form instanceof List<?> parts)) {
      return new Binding.Scalar(Syntax.is(form, "_") ? Term.Blank.BLANK : variable(form));
    }
    if (parts.size() == 2 && Syntax.is(parts.getLast(), "...")) {
      return new Binding.Each(binding(parts.getFirst()));
    }
    if (parts.isEmpty()) {
      throw Syntax.bad(form, "a binding needs a variable");
    }
    if (parts.size() == 1 && parts.getFirst() instanceof List) {
      return new Binding.Each(binding(parts.getFirst()));
    }
    return new Binding.Tuple(parts.stream().map(this::binding).toList());
  }

  /**
   * Parses the clauses. Those with {@code not} come last, since they join on what the rest name.
   */
  Body body(List<Term.Variable> head, List<?> forms) {
    if (forms.size() > MAX_CLAUSES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "a query or rule has " + forms.size() + " clauses, and the limit is " + MAX_CLAUSES);
    }
    List<Clause> clauses = new ArrayList<>();
    for (boolean negations : new boolean[] {false, true}) {
      for (Object form : forms) {
        if (!(form instanceof List<?> list) || list.isEmpty()) {
          throw Syntax.bad(form, "a clause is a vector or a list with something in it");
        }
        boolean named = Syntax.isSource(list.getFirst()) && list.size() > 1;
        List<?> rest = named ? list.subList(1, list.size()) : list;
        if (Syntax.is(rest.getFirst(), "not") == negations) {
          Symbol source = named ? source(list.getFirst(), defaultSource) : defaultSource;
          if (rest.getFirst() instanceof List<?> call
              && !call.isEmpty()
              && Syntax.is(call.getFirst(), "fulltext")) {
            String text = Edn.print(list);
            clauses.addAll(
                Syntax.at(text, () -> fullText(text, source, call, rest.subList(1, rest.size()))));
          } else {
            clauses.add(clause(list, source, rest));
          }
        }
      }
    }
    // The planner breaks ties by position, which must not depend on how the query was written.
    clauses.sort(Comparator.comparing(Clause::text));
    return new Body(head, List.copyOf(clauses), List.copyOf(variables.keySet()));
  }

  /**
   * Adds a body to a rule. The parameters are {@code ?a ?b}, or {@code [?a] ?b} if ?a is required.
   */
  static void addBody(
      Rule rule, RuleSet rules, Symbol source, List<?> parameters, List<?> clauses) {
    ClauseParser parser = new ClauseParser(rules, source);
    if (!parameters.isEmpty() && parameters.getFirst() instanceof List<?> required) {
      rule.required.set(0, required.size());
    }
    rule.bodies.add(parser.body(flat(parameters).stream().map(parser::variable).toList(), clauses));
  }

  static List<?> flat(List<?> parameters) {
    List<@Nullable Object> flat = new ArrayList<>(parameters);
    if (!flat.isEmpty() && flat.getFirst() instanceof List<?> required) {
      flat.removeFirst();
      flat.addAll(0, required);
    }
    return flat;
  }

  private Clause clause(List<?> form, Symbol source, List<?> parts) {
    String text = Edn.print(form);
    Object first = parts.getFirst();
    List<?> rest = parts.subList(1, parts.size());
    if (first instanceof List<?> call
        && !call.isEmpty()
        && call.getFirst() instanceof Symbol name) {
      return Syntax.at(text, () -> call(text, source, name, call.subList(1, call.size()), rest));
    }
    if (!(first instanceof Symbol name) || Syntax.isVariable(name) || Syntax.is(name, "_")) {
      return new Clause.Pattern(text, source, Syntax.at(text, () -> terms(ofAttributes(parts))));
    }
    return switch (name.text()) {
      case "not" -> nameless(form, source, sharedWithOthers(form, rest), List.of(rest), true);
      case "not-join" ->
          nameless(
              form, source, flat(joined(form, rest)), List.of(rest.subList(1, rest.size())), true);
      case "or" -> nameless(form, source, sharedByAll(form, rest), branches(rest), false);
      case "or-join" ->
          nameless(form, source, joined(form, rest), branches(rest.subList(1, rest.size())), false);
      case "and" ->
          throw Syntax.bad(form, "and belongs inside or; other clauses must all hold already");
      default ->
          new Clause.Use(
              text,
              Syntax.at(text, () -> rules.rule(name, source, rest.size())),
              Syntax.at(text, () -> terms(rest)),
              false);
    };
  }

  /** Datomic lists the attributes under its schema partition. Here they are what has a type. */
  private static List<?> ofAttributes(List<?> pattern) {
    return pattern.size() == 3
            && INSTALLED.equals(pattern.get(1))
            && (Syntax.is(pattern.getFirst(), "_") || SCHEMA_PARTITION.equals(pattern.getFirst()))
        ? Arrays.asList(pattern.getLast(), Keyword.of("db/valueType"))
        : pattern;
  }

  private Clause call(String text, Symbol source, Symbol name, List<?> args, List<?> binding) {
    if (binding.size() > 1) {
      throw VarveException.invalid("a call is followed by one binding, such as ?x or [?x ?y]");
    }
    Builtin function = Builtins.find(name, args.size());
    List<Term> terms = new ArrayList<>();
    for (Object arg : args) {
      if (arg instanceof EdnList inner && !inner.isEmpty() && inner.getFirst() instanceof Symbol) {
        throw VarveException.invalid(
            "calls do not nest: bind " + Edn.print(arg) + " to a variable in a clause of its own");
      }
      boolean isSource = function.readsDatabase() && terms.isEmpty();
      if (Syntax.is(arg, "_") || isSource != Syntax.isSource(arg)) {
        throw VarveException.invalid(
            isSource
                ? name + " takes a source, such as $, first"
                : arg + " cannot be an argument of " + name);
      }
      terms.add(
          isSource
              ? new Term.SourceName(source(arg, source))
              : arg == null ? new Term.Constant(Inputs.of(null)) : term(arg));
    }
    return new Clause.Call(
        text,
        source,
        function,
        List.copyOf(terms),
        binding.isEmpty() ? null : binding(binding.getFirst()));
  }

  /** Makes a data pattern of {@code (fulltext $ attribute search)}, and a test of its value. */
  private List<Clause> fullText(String text, Symbol source, List<?> call, List<?> binding) {
    if (call.size() != 4
        || !Syntax.isSource(call.get(1))
        || call.stream().skip(2).anyMatch(arg -> Syntax.is(arg, "_") || arg instanceof EdnList)
        || binding.size() != 1
        || !(binding(binding.getFirst()) instanceof Binding.Each(Binding.Tuple found))
        || !found.parts().stream().allMatch(Binding.Scalar.class::isInstance)) {
      throw VarveException.invalid(
          "fulltext takes a source, an attribute and a search, and binds a relation, as in"
              + " [(fulltext $ :note/body \"hail\") [[?note ?text]]]");
    }
    List<Term> columns = found.terms();
    if (columns.stream().skip(3).anyMatch(Term.Variable.class::isInstance)) {
      throw VarveException.invalid(
          "fulltext gives an entity, a text and a transaction, and no score: use :order-by");
    }
    Term value =
        columns.size() > 1 && columns.get(1) instanceof Term.Variable own
            ? own
            : variable(new Symbol("?text " + variables.size()));
    List<Term> terms = new ArrayList<>(List.of(columns.getFirst(), term(call.get(2)), value));
    columns.stream().skip(2).filter(Term.Variable.class::isInstance).forEach(terms::add);
    Symbol read = source(call.get(1), source);
    return List.of(
        new Clause.Pattern(text, read, List.copyOf(terms)),
        new Clause.Call(text, read, FullText.MATCHES, List.of(value, term(call.get(3))), null));
  }

  /** Inside a clause that is run on another source, {@code $} is that source. */
  private static Symbol source(@Nullable Object name, Symbol around) {
    return Syntax.DEFAULT_SOURCE.equals(name) ? around : (Symbol) Objects.requireNonNull(name);
  }

  private Clause nameless(
      List<?> form, Symbol source, List<?> parameters, List<List<?>> bodies, boolean negated) {
    if (bodies.isEmpty() || bodies.stream().anyMatch(List::isEmpty)) {
      throw Syntax.bad(form, "it needs at least one clause");
    }
    Rule rule = rules.newRule(Edn.print(form));
    bodies.forEach(clauses -> addBody(rule, rules, source, parameters, clauses));
    return new Clause.Use(
        rule.name, rule, flat(parameters).stream().<Term>map(this::variable).toList(), negated);
  }

  private List<Term> terms(List<?> forms) {
    return forms.stream().map(this::term).toList();
  }

  private Term term(@Nullable Object form) {
    if (form == null) {
      throw VarveException.invalid("nil matches nothing: write _ for any value, or use missing?");
    }
    if (form instanceof Collection<?> items && items.stream().anyMatch(Syntax::isVariable)) {
      throw VarveException.invalid(
          Edn.print(form)
              + " is a constant and cannot hold a variable: build it with tuple in a clause of its own");
    }
    return Syntax.isVariable(form)
        ? variable(form)
        : Syntax.is(form, "_") ? Term.Blank.BLANK : new Term.Constant(Inputs.of(form));
  }

  private List<Symbol> sharedWithOthers(List<?> form, List<?> clauses) {
    List<Symbol> named = List.copyOf(visibleVariables(clauses));
    List<Symbol> shared = named.stream().filter(variables::containsKey).toList();
    if (shared.isEmpty() && !named.isEmpty()) {
      throw Syntax.bad(form, "no other clause binds any of its variables");
    }
    return shared;
  }

  private static List<Symbol> sharedByAll(List<?> form, List<?> branches) {
    Set<Symbol> all = visibleVariables(branches);
    for (Object branch : branches) {
      if (!visibleVariables(branch).equals(all)) {
        throw Syntax.bad(
            form,
            "every branch of or must use the same variables, "
                + all
                + ", and "
                + Edn.print(branch)
                + " does not: use or-join to name those that are shared");
      }
    }
    return List.copyOf(all);
  }

  private static List<?> joined(List<?> form, List<?> rest) {
    if (rest.isEmpty()
        || !(rest.getFirst() instanceof List<?> parameters)
        || !flat(parameters).stream().allMatch(Syntax::isVariable)) {
      throw Syntax.bad(form, "it starts with a vector of the variables to join on");
    }
    return parameters;
  }

  private static List<List<?>> branches(List<?> forms) {
    List<List<?>> branches = new ArrayList<>();
    for (Object form : forms) {
      branches.add(
          form instanceof List<?> and && !and.isEmpty() && Syntax.is(and.getFirst(), "and")
              ? and.subList(1, and.size())
              : Collections.singletonList(form));
    }
    return branches;
  }

  /** Returns the variables of a form, less those that a not-join or an or-join keeps to itself. */
  private static Set<Symbol> visibleVariables(@Nullable Object form) {
    Set<Symbol> found = new LinkedHashSet<>();
    if (form instanceof Symbol name && Syntax.isVariable(name)) {
      found.add(name);
    } else if (form instanceof List<?> items) {
      for (int i = 0; i < items.size(); i++) {
        if (i + 1 < items.size()
            && (Syntax.is(items.get(i), "not-join") || Syntax.is(items.get(i), "or-join"))) {
          return visibleVariables(items.get(i + 1));
        }
        found.addAll(visibleVariables(items.get(i)));
      }
    }
    return found;
  }
}
