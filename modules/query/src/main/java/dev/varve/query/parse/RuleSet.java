package dev.varve.query.parse;

import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules given for {@code %}. Each is parsed when it is first used, once for each source.
 *
 * <pre>
 * rules = [ [ (name parameters) clause+ ]* ]
 * </pre>
 */
public final class RuleSet {
  private record Definition(List<?> parameters, List<?> clauses) {}

  private final Map<Symbol, List<Definition>> definitions = new LinkedHashMap<>();
  private final Map<List<Symbol>, Rule> parsed = new HashMap<>();
  private final Obstacles obstacles = new Obstacles();

  public RuleSet(@Nullable Object textOrData) {
    if (!((textOrData == null ? List.of() : Syntax.read(textOrData)) instanceof List<?> rules)) {
      throw VarveException.invalid(
          "the argument for % is a vector of rules, such as [[(open ?c) [?c :claim/status :open]]]");
    }
    for (Object rule : rules) {
      if (!(rule instanceof List<?> parts
          && parts.size() > 1
          && parts.getFirst() instanceof List<?> head
          && head.size() > 1
          && head.getFirst() instanceof Symbol name)) {
        throw Syntax.bad(rule, "a rule is a head, such as (open ?c), and at least one clause");
      }
      definitions
          .computeIfAbsent(name, unused -> new ArrayList<>())
          .add(new Definition(head.subList(1, head.size()), parts.subList(1, parts.size())));
    }
  }

  public Rule rule(Symbol name, Symbol source, int arguments) {
    List<Definition> alternatives = definitions.get(name);
    if (alternatives == null) {
      throw VarveException.invalid(
          "there is no rule named "
              + name
              + (definitions.isEmpty()
                  ? ". Rules are passed as the argument for % in :in, and a function is called as [("
                      + name
                      + " ...)]"
                  : ", only " + definitions.keySet()));
    }
    for (Definition definition : alternatives) {
      int parameters = ClauseParser.flat(definition.parameters()).size();
      if (parameters != arguments) {
        throw VarveException.invalid(
            "the rule " + name + " takes " + parameters + " arguments, not " + arguments);
      }
    }
    Rule known = parsed.get(List.of(name, source));
    if (known != null) {
      return known;
    }
    Rule rule = newRule(name.text());
    parsed.put(List.of(name, source), rule);
    alternatives.forEach(definition ->
        ClauseParser.addBody(rule, this, source, definition.parameters(), definition.clauses()));
    return rule;
  }

  /** Starts a rule of the same program, with no bodies. */
  Rule newRule(String name) {
    return new Rule(name, obstacles);
  }

  /** Refuses a rule that depends on its own negation, which has no single meaning. */
  static void checkStratified(Set<Rule> rules) {
    for (Rule rule : rules) {
      for (Body body : rule.bodies) {
        for (Clause clause : body.clauses()) {
          if (clause instanceof Clause.Use use
              && use.negated()
              && Rule.reachableFrom(List.of(use)).contains(rule)) {
            throw VarveException.invalid(
                use.text() + ": the rule " + rule.name + " depends on its own negation");
          }
        }
      }
    }
  }
}
