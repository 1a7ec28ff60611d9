package dev.varve.datomic;

import dev.varve.api.Fact;
import dev.varve.datomic.Draft.Variable;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Adds one clause to a draft. It is shown one row of the draft's answer so far, and picks facts
 * that fit that row, so the answer tends to stay non-empty.
 */
final class ClauseGenerator extends TermGenerator {
  private final RuleGenerator nested;

  ClauseGenerator(
      Dice dice,
      View view,
      View other,
      Draft draft,
      Map<Variable, Object> row,
      AtomicInteger names) {
    super(dice, view, other, draft, row, names);
    nested = new RuleGenerator(dice, view, other, draft, row, names);
  }

  /** Returns false if the kind of clause that was drawn does not suit the draft. */
  boolean extend() {
    Variable entity = variable("ref");
    int roll = draft.clauses.isEmpty() || entity == null ? dice.below(3) * 20 : dice.below(100);
    String clause =
        draft.clauses.isEmpty()
            ? pattern(main, null)
            : roll < 20
                ? pattern(source(), dice.pick(draft.variables, one -> !one.type().equals("mixed")))
                : roll < 40
                    ? call(dice.pick(draft.variables), true)
                    : roll < 50
                        ? input(dice.pick(draft.variables, one -> !one.type().equals("mixed")))
                        : roll < 60
                            ? nested.negation(entity)
                            : roll < 70
                                ? nested.disjunction(entity)
                                : roll < 83
                                    ? nested.rule(entity)
                                    : roll < 93 ? lookup(entity) : entityInput(entity);
    return clause != null && (clause.isEmpty() || draft.clauses.add(clause));
  }

  /** Writes a data pattern around a fact that has the variable's value, or around any fact. */
  private String pattern(Source source, Variable joined) {
    View view = source.view();
    Object known = row.get(joined);
    int position =
        joined == null
            ? -1
            : joined.type().equals("tx")
                ? 3
                : joined.type().equals("ref") && dice.percent(70) ? 0 : 2;
    if (position == 3 && dice.percent(50)) {
      return note(
          "fact about a transaction",
          "[%s%s :audit/note %s]".formatted(source.prefix(), joined.name(), bind("string")));
    }
    Fact fact =
        dice.pick(
            view.facts(),
            one ->
                switch (position) {
                  case 0 -> Objects.equals(known, one.e());
                  case 2 -> one.v().equals(known) && type(view, one).equals(joined.type());
                  case 3 -> Objects.equals(known, Ids.transaction(one.t()));
                  default -> true;
                });
    if (fact == null) {
      return null;
    }
    String e =
        position == 0
            ? joined.name()
            : dice.percent(85)
                ? bind("ref")
                : dice.percent(40) ? note("blank", "_") : subject(view, fact.e());
    String prefix = source.prefix();
    if (!e.equals("_") && position <= 0 && dice.percent(8)) {
      String a = "?a" + names.incrementAndGet();
      // The entity may be an enumeration, whose built-in attributes have no partner.
      return note(
          "attribute variable",
          "[%s%s %s %s] [%s%s :db/ident %s]"
              .formatted(
                  prefix,
                  position == 0 ? e : constrained(source, e, fact),
                  a,
                  dice.percent(70) ? bind("mixed") : "_",
                  source.prefix(),
                  a,
                  bind("keyword")));
    }
    Variable twin =
        dice.pick(
            draft.variables,
            one -> one.type().equals(type(view, fact)) && fact.v().equals(row.get(one)));
    String v =
        position == 2
            ? joined.name()
            : fact.v().equals(fact.e()) && e.startsWith("?")
                ? note("repeated variable", e)
                : twin != null && dice.percent(60)
                    ? twin.name()
                    : dice.percent(70)
                        ? bind(type(view, fact))
                        : dice.percent(25) ? note("blank", "_") : constant(view, fact);
    if (view.isHistory() || view.attribute(fact).many()) {
      draft.manyValued.add(v);
    }
    String rest =
        position == 3
            ? " " + joined.name()
            : dice.percent(view.isHistory() ? 60 : 12)
                ? " "
                    + note(
                        "tx position",
                        dice.percent(70)
                            ? bind("tx")
                            : dice.oneOf("_", "" + Ids.transaction(fact.t())))
                : "";
    if (!rest.isEmpty() && dice.percent(view.isHistory() ? 75 : 25)) {
      rest += " " + note("added position", dice.percent(60) ? bind("boolean") : "" + fact.added());
    }
    return "[%s%s %s%s]"
        .formatted(
            prefix,
            e,
            fact.a(),
            v.equals("_") && rest.isEmpty() && dice.percent(50) ? "" : " " + v + rest);
  }

  /** Binds a new entity by a pattern of its own first, since Datomic refuses to scan everything. */
  private String constrained(Source source, String e, Fact fact) {
    if (e.startsWith("?")) {
      draft.clauses.add("[%s%s %s]".formatted(source.prefix(), e, fact.a()));
    }
    return e;
  }

  /** Narrows a variable to values from an argument, a ground constant or a source of tuples. */
  private String input(Variable variable) {
    Object known = row.get(variable);
    if (known == null || hasSmallId(known)) {
      return null;
    }
    List<Object> values =
        dice
            .several(
                4,
                () ->
                    dice.pick(
                        main.view().facts(),
                        one ->
                            type(main.view(), one).equals(variable.type())
                                && !(known instanceof List)
                                && !hasSmallId(one.v())))
            .stream()
            .map(fact -> fact == null ? known : fact.v())
            .collect(Collectors.toList());
    values.add(dice.below(values.size()), known);
    List<Object> pairs =
        Translator.each(values, value -> List.of(value, dice.value(ValueType.LONG)));
    String name = variable.name();
    int form = dice.below(5);
    if (form == 4) {
      String source = "$t" + names.incrementAndGet();
      draft.inputs.put(source, pairs);
      return note("source of tuples", "[%s %s %s]".formatted(source, name, bind("long")));
    }
    Object argument = List.of(known, List.of(known, 3L), values, pairs).get(form);
    boolean ground = View.isLiteral(argument) && dice.percent(35);
    String extra = form % 2 == 0 ? "" : ground && dice.percent(30) ? "_" : bind("long");
    String binding =
        switch (form) {
          case 0 -> note("binding scalar", name);
          case 1 -> note("binding tuple", "[%s %s]".formatted(name, extra));
          case 2 -> note("binding collection", "[%s ...]".formatted(name));
          default -> note("binding relation", "[[%s %s]]".formatted(name, extra));
        };
    if (ground) {
      return note("ground", "[(ground %s) %s]".formatted(Edn.print(argument), binding));
    }
    // Datomic refuses a variable that appears twice in :in.
    if (draft.inputs.keySet().stream().anyMatch(bound -> bound.matches(".*\\" + name + "\\b.*"))) {
      return null;
    }
    draft.inputs.put(binding, argument);
    return "";
  }

  /** Passes entities as idents or lookup refs, in the entity or the value position. */
  private String entityInput(Variable entity) {
    View view = main.view();
    boolean forwards = dice.percent(50);
    Fact link =
        dice.pick(
            view.facts(),
            one ->
                view.attribute(one).isRef()
                    && Objects.equals(row.get(entity), forwards ? one.e() : one.v()));
    if (link == null) {
      return null;
    }
    String name = dice.percent(30) ? bind("mixed") : "?n" + names.incrementAndGet();
    long id = forwards ? (Long) link.v() : link.e();
    Object named = view.name(id, dice);
    boolean several = dice.percent(50);
    draft.inputs.put(
        several ? "[" + name + " ...]" : name,
        several ? List.of(named, nameBeside(id, named)) : named);
    return note(
        "entity as an argument",
        "[%s %s %s]"
            .formatted(forwards ? entity.name() : name, link.a(), forwards ? name : entity.name()));
  }

  /** Names any entity, but gives no second name to one, which Datomic would count twice. */
  private Object nameBeside(long first, Object firstName) {
    long id = dice.pick(main.view().facts()).e();
    Object name = main.view().name(id, dice);
    return id == first ? firstName : name;
  }

  private String lookup(Variable entity) {
    Source source = source();
    View view = source.view();
    String name = source.isMain() ? "$" : "$other";
    Attribute one = dice.pick(view.attributes(), attribute -> !attribute.many());
    Attribute two = dice.pick(view.attributes(), attribute -> !attribute.many());
    if (view.isHistory()) {
      return null;
    }
    boolean typed = SchemaGenerator.SCALARS.contains(one.type());
    if (dice.percent(10)) {
      return note(
          "call ident and entid",
          dice.percent(50)
              ? "[(datomic.api/ident %s %s) %s]".formatted(name, entity.name(), bind("keyword"))
              : "[(datomic.api/entid %s %s) %s]"
                  .formatted(name, entity(view, dice.pick(view.facts()).e()), bind("ref")));
    }
    return switch (dice.below(3)) {
      case 0 ->
          note(
              "missing?",
              "[(missing? %s %s %s)]"
                  .formatted(name, entity.name(), dice.pick(view.attributes()).ident()));
      case 1 ->
          note(
              "get-else",
              "[(get-else %s %s %s %s) %s]"
                  .formatted(
                      name,
                      entity.name(),
                      one.ident(),
                      typed ? literal(dice.value(one.type())) : ":none",
                      bind(typed ? one.type().label() : "mixed")));
      default -> {
        String a = "?a" + names.incrementAndGet();
        yield note(
            "get-some",
            "[(get-some %s %s %s %s) [%s %s]]"
                    .formatted(name, entity.name(), one.ident(), two.ident(), a, bind("mixed"))
                + (view.isSince()
                    ? ""
                    : " [%s%s :db/ident %s]".formatted(source.prefix(), a, bind("keyword"))));
      }
    };
  }
}
