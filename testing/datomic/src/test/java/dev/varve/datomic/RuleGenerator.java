package dev.varve.datomic;

import dev.varve.api.Fact;
import dev.varve.datomic.Draft.Variable;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.text.Edn;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Writes the clauses that hold other clauses: not, or and rules. */
final class RuleGenerator extends TermGenerator {
  RuleGenerator(
      Dice dice,
      View view,
      View other,
      Draft draft,
      Map<Variable, Object> row,
      AtomicInteger names) {
    super(dice, view, other, draft, row, names);
  }

  String negation(Variable entity) {
    Source source = source();
    String e = entity.name();
    return switch (dice.below(4)) {
      case 0 ->
          note(
              "not",
              "(%snot %s)"
                  .formatted(
                      source.prefix(),
                      String.join(" ", dice.several(2, () -> test(source.view(), e, null, 1)))));
      case 1 -> {
        String call = call(dice.pick(draft.variables), false);
        yield call == null ? null : note("not", "(not " + call + ")");
      }
      default ->
          note(
              "not-join",
              "(%snot-join [%s] %s)"
                  .formatted(source.prefix(), e, body(source.view(), e, null, 1)));
    };
  }

  String disjunction(Variable entity) {
    Source source = source();
    View view = source.view();
    String e = entity.name();
    Object known = row.get(entity);
    return switch (dice.below(4)) {
      case 0 ->
          note(
              "or",
              "(%sor %s)"
                  .formatted(
                      source.prefix(),
                      branches(() ->
                          dice.percent(25)
                              ? "(and %s %s)"
                                  .formatted(test(view, e, known, 1), test(view, e, known, 1))
                              : test(view, e, known, 1))));
      case 1 -> {
        String v = bind("ref");
        yield note("or", "(%sor %s)".formatted(source.prefix(), branches(() -> link(view, e, v))));
      }
      case 2 ->
          note(
              "or-join",
              "(%sor-join [%s] %s)"
                  .formatted(
                      source.prefix(),
                      dice.percent(30) ? "[" + e + "]" : e,
                      branches(() -> "(and " + body(view, e, known, 1) + ")")));
      default -> {
        String v = bind("ref");
        yield note(
            "or-join",
            "(%sor-join [%s %s] %s)"
                .formatted(
                    source.prefix(),
                    e,
                    v,
                    branches(() ->
                        dice.percent(50)
                            ? link(view, e, v)
                            : "(and %s %s)"
                                .formatted(link(view, e, "?via"), link(view, "?via", v)))));
      }
    };
  }

  String rule(Variable entity) {
    Source source = source();
    View view = source.view();
    String name = "r" + names.incrementAndGet();
    String step = link(view, "?from", "?to");
    int form = dice.below(8);
    if (form < 2) {
      dice.several(
          3,
          () ->
              draft.rules.add(
                  "[(%s %s) %s]"
                      .formatted(
                          name,
                          form == 0 ? "?it" : "[?it]",
                          body(view, "?it", row.get(entity), 0))));
      return note("rule", "(%s%s %s)".formatted(source.prefix(), name, entity.name()));
    }
    boolean required = form == 2;
    String head = (required ? "[(%s [?from] ?to) " : "[(%s ?from ?to) ").formatted(name);
    draft.rules.add(head + step + "]");
    draft.rules.add(
        head
            + link(view, "?from", "?to")
            + (dice.percent(25) ? " " + test(view, "?to", null, 0) : "")
            + "]");
    switch (form) {
      case 2, 3 ->
          draft.rules.add(head + "%s (%s ?via ?to)]".formatted(step.replace("?to", "?via"), name));
      case 4 ->
          draft.rules.add(
              head + "(%s ?from ?via) %s]".formatted(name, step.replace("?from", "?via")));
      case 5 -> draft.rules.add(head + "(%s ?from ?via) (%s ?via ?to)]".formatted(name, name));
      case 6 -> {
        draft.rules.add(
            head + "%s (%s-back ?via ?to)]".formatted(step.replace("?to", "?via"), name));
        draft.rules.add(
            note(
                "rule, mutually recursive",
                "[(%s-back ?from ?to) %s (%s ?via ?to)]"
                    .formatted(name, link(view, "?from", "?via"), name)));
      }
      default -> {}
    }
    String e = entity.name();
    String use = "(" + source.prefix() + name + " %s %s)";
    return note(
        form < 7 ? "rule, recursive" : "rule",
        switch (dice.below(8)) {
          case 0 -> required ? use.formatted(e, bind("ref")) : use.formatted(bind("ref"), e);
          case 1 -> note("repeated variable", use.formatted(e, e));
          case 2 ->
              note("rule under not", "(not-join [%s] %s)".formatted(e, use.formatted(e, "?far")));
          case 3 -> use.formatted(e, variable("ref").name());
          // Given a constant, Datomic runs the rule on the default source whichever is named.
          case 4 ->
              use.formatted(
                  e, source.isMain() ? entity(view, dice.pick(view.facts()).e()) : bind("ref"));
          default -> use.formatted(e, bind("ref"));
        });
  }

  /** Writes clauses about an entity, with variables of their own. */
  private String body(View view, String e, Object known, int depth) {
    Fact fact = about(view, known);
    String local = "?l" + names.incrementAndGet();
    if (view.attribute(fact).isRef()) {
      return "[%s %s %s] %s"
          .formatted(
              e,
              fact.a(),
              local,
              depth < 2 && dice.percent(40)
                  ? body(view, local, fact.v(), depth + 1)
                  : test(view, local, fact.v(), depth + 1));
    }
    String comparison =
        Calls.fits(type(view, fact), "ordered") && View.isLiteral(fact.v())
            ? " [(%s %s %s)]"
                .formatted(dice.oneOf("<", "<=", ">=", "!="), local, Edn.print(fact.v()))
            : "";
    return "[%s %s %s]%s%s"
        .formatted(
            e,
            fact.a(),
            local,
            comparison,
            dice.percent(30) ? " " + test(view, e, known, depth) : "");
  }

  /** Writes one clause whose only variable is the entity, which is bound already. */
  private String test(View view, String e, Object known, int depth) {
    Fact fact = about(view, known);
    if (depth < 2 && dice.percent(20)) {
      return note(
          "nested not or or",
          dice.percent(50)
              ? "(not %s)".formatted(test(view, e, null, depth + 1))
              : "(or %s %s)"
                  .formatted(test(view, e, known, depth + 1), test(view, e, null, depth + 1)));
    }
    String value = dice.percent(35) || !View.isLiteral(fact.v()) ? "_" : constant(view, fact);
    return "[%s %s %s]".formatted(e, fact.a(), value);
  }

  private Fact about(View view, Object entity) {
    Fact fact =
        dice.percent(70) ? dice.pick(view.facts(), one -> Objects.equals(entity, one.e())) : null;
    return fact != null ? fact : dice.pick(view.facts());
  }

  private String link(View view, String from, String to) {
    Keyword attribute = dice.pick(view.attributes(), Attribute::isRef).ident();
    return dice.percent(80)
        ? "[%s %s %s]".formatted(from, attribute, to)
        : "[%s %s %s]".formatted(to, attribute, from);
  }

  private String branches(Supplier<String> branch) {
    return branch.get() + " " + String.join(" ", dice.several(2, branch));
  }
}
