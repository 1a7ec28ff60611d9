package dev.varve.query.reference;

import static dev.varve.query.reference.Claims.ENTITY;

import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.query.reference.Facts.Entity;
import dev.varve.query.reference.Inputs.Given;
import dev.varve.query.reference.Variable.Origin;
import java.util.List;
import java.util.function.Function;

/**
 * Writes clauses that test a variable, each by a rule of docs/guide/queries.md.
 *
 * @param stored binds a new variable to stored values of a type
 * @param isBare whether such variables take the place of inputs
 */
record Filters(Draft draft, Inputs inputs, Function<String, Variable> stored, boolean isBare) {
  /** Returns a test of a variable of one type, perhaps under {@code not}, {@code or} or a rule. */
  String nested(Variable v, int depth, boolean isBranch) {
    if (depth == 2 || draft.percent(55)) {
      return draft.percent(25) ? betweenTypes(v, isBranch) : withinType(v);
    }
    if (draft.percent(35)) {
      return negated(nested(v, depth + 1, isBranch));
    }
    List<String> bodies = List.of(nested(v, depth + 1, true), nested(v, depth + 1, true));
    return draft.anyOf(draft.shared(bodies.toString()), bodies);
  }

  String negated(String clauses) {
    return "(not-join [%s] %s)".formatted(draft.shared(clauses), clauses);
  }

  private Given given(String type) {
    return isBare
        ? new Given(stored.apply(type).name(), "")
        : inputs.routed(() -> inputs.gap(type));
  }

  private String withinType(Variable v) {
    String type = v.type();
    boolean isOrdered = !type.equals(ENTITY) && !Claims.isTuple(type);
    if (v.origin() == Origin.TRANSACTION && !isBare) {
      return inputs.routed(this::transaction).in(compared(v, draft.oneOf("=", "!=", "<", ">=")));
    }
    String own = draft.variable();
    return switch (draft.pick(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8))) {
      case 0 -> given(type).in(compared(v, draft.oneOf("=", "!=", "not=")));
      case 1 -> given(type).in(draft.oneOf("[(= V @ V)]", "[(= V V @)]").replace("V", v.name()));
      case 2 -> given(type).in(compared(v, isOrdered ? draft.oneOf("<", "<=", ">", ">=") : "="));
      case 3 ->
          isBare
              ? given(type).in("[(list @ @) %s] [(contains? %1$s %s)]".formatted(own, v))
              : collection("[%s %s]".formatted(inputs.gap(type), inputs.gap(type)))
                  .in("[(contains? @ " + v + ")]");
      case 4 -> "[(%s %s %s)]".formatted(draft.oneOf("=", "!=", "<="), v, stored.apply(type));
      case 5 -> "[_ %s %s]".formatted(draft.pick(Claims.attributes(type)), v);
      case 6 ->
          isOrdered
              ? given(type)
                  .in("[(%s %s @) %s] [(= %3$s %2$s)]".formatted(draft.oneOf("min", "max"), v, own))
              : given(type).in(compared(v, "="));
      case 7 ->
          isBare
              ? withinType(v)
              : collection("{%s true}".formatted(inputs.gap(type)))
                  .in("[(get @ %s) %s]".formatted(v, own));
      default -> type.equals(ENTITY) ? pattern(v) : inTuple(v);
    };
  }

  private Given collection(String members) {
    return inputs.routed(() -> members);
  }

  private String compared(Variable v, String test) {
    return draft.oneOf("[(%s %s @)]", "[(%s @ %s)]").formatted(test, v);
  }

  private String pattern(Variable entity) {
    if (draft.percent(20)) {
      return given(ENTITY).in("[@ :claim/parts " + entity + "]");
    }
    String type = draft.pick(Claims.types());
    return given(type).in("[%s %s @]".formatted(entity, draft.pick(Claims.attributes(type))));
  }

  private String inTuple(Variable v) {
    if (!v.is("long")) {
      return withinType(v);
    }
    String type = draft.oneOf(ENTITY, "keyword", "long");
    String attribute = Claims.attributes(type + " long").getFirst();
    return (isBare ? given(type) : inputs.routed(() -> inputs.slot(type)))
        .in("[(tuple @ %s) %s] [_ %s %2$s]".formatted(v, draft.variable(), attribute));
  }

  private String transaction() {
    long t = draft.oneOf(3L, 4L, 6L);
    return draft.gap(
        new Entity(Ids.transaction(t)).toString(),
        "" + draft.oneOf(t, t, Ids.transaction(t)),
        draft.oneOf("3.5", "true", "[3]", "nil", "\"abc\""),
        Inputs.WRONG_INPUT,
        "");
  }

  /** Brings two types together, in the way that the manual gives as the remedy. */
  private String betweenTypes(Variable v, boolean isBranch) {
    String own = draft.variable();
    if (isBranch && v.origin() == Origin.NARROWED) {
      // The branch passes over what it cannot take.
      return withinType(v);
    }
    if (v.origin() == Origin.TRANSACTION) {
      String test = draft.oneOf("==", "<", ">=");
      Variable n = stored.apply("long");
      return draft.remedied(
          "a transaction against a stored number",
          "[(%s %s %s)]".formatted(draft.oneOf("=", "<"), v, n),
          "tx->t",
          "[(tx->t %s) %s] [(%s %2$s %s)]".formatted(v, own, test, n));
    }
    if (v.is(ENTITY)) {
      if (!isBare && draft.percent(30)) {
        long id = ((Entity) inputs.value(ENTITY)).id();
        return draft.remedied(
            "an entity ordered against a number",
            "[(> %s 7)]".formatted(v),
            "entid",
            "[(entid $ %d) %s] [(> %s %2$s)]".formatted(Math.max(id, 1), own, v));
      }
      return !isBranch && v.origin() == Origin.STORED && draft.percent(20)
          ? draft.remedied(
              "number? of an entity", "[(number? " + v + ")]", "entity\\?", "[(entity? " + v + ")]")
          : draft.remedied(
              "arithmetic on an entity",
              "[(dec %s) %s]".formatted(v, own),
              "tx->t",
              "[(tx->t %s) %s] [(dec %2$s) %s]".formatted(v, draft.variable(), own));
    }
    if (v.is("keyword") || (v.is("long") && draft.percent(50))) {
      String use =
          draft.oneOf(
              "[_ :claim/adjuster @]",
              "[@ :db/ident]",
              "[(= @ " + stored.apply(ENTITY) + ")]",
              "[(missing? $ @ :db/ident)]",
              v.origin() == Origin.NARROWED
                  ? "[@ :db/doc]"
                  : "[(tuple @ 2) %s] [_ :claim/share %1$s]".formatted(draft.variable()));
      return draft.remedied(
          "a stored or computed value for an entity",
          use.replace("@", v.name()),
          "entid",
          "[(entid $ %s) %s] %s".formatted(v, own, use.replace("@", own)));
    }
    if (isBranch) {
      // There any other clash of stored types just gives no rows.
      return withinType(v);
    }
    if (v.isNumber() && v.origin() == Origin.STORED) {
      String attribute = draft.pick(Claims.attributes(v.is("long") ? "bigdec" : "long"));
      return draft.remedied(
          "stored numbers of two types",
          draft.oneOf("[_ %s %s]", "[_ %s %3$s] [(= %2$s %3$s)]").formatted(attribute, v, own),
          "==",
          "[_ %s %s] [(== %2$s %s)]".formatted(attribute, own, v));
    }
    String other = v.is("date") ? ":claim/uuid" : ":claim/loss";
    String wrong =
        draft.oneOf(
            "[_ %s %s]".formatted(other, v),
            "[_ %s %s] [(%s %2$s %s)]".formatted(other, own, draft.oneOf("=", "!=", "<"), v),
            "[(%s %s) %s]".formatted(v.isNumber() ? "first" : "dec", v, own));
    return draft.remedied("values that can never meet", wrong, "", "[(= %s %1$s)]".formatted(v));
  }

  /** A filter that the argument {@code "all"} switches off. */
  String optional(Variable entity) {
    String type = draft.pick(Claims.types());
    String given = draft.variable();
    draft.argument(
        given,
        draft.percent(50) ? draft.gap(":all", draft.oneOf(":all", "\"all\"")) : inputs.gap(type));
    String attribute = draft.pick(Claims.attributes(type));
    String filter =
        draft
            .oneOf("[%s %s %s]", "[%s %s %4$s] [(= %4$s %3$s)]", "(not [%s %s %s])")
            .formatted(entity, attribute, given, draft.variable());
    return draft.anyOf(entity + " " + given, List.of("[(= " + given + " :all)]", filter));
  }

  /** Gives one spelling twice, for two types. */
  String twice(Variable entity) {
    Entity stage = inputs.facts().idents().get(new Keyword("stage/new"));
    String[] both =
        draft
            .oneOf(
                "\"3\" :claim/days 3 :claim/note \"3\"",
                "3 :claim/days 3 :claim/reserve 3M",
                "\":stage/new\" :claim/stage " + stage + " :claim/status :stage/new",
                "\":stage/new\" :claim/stage " + stage + " :claim/note \":stage/new\"",
                stage.id() + " :claim/stage " + stage + " :claim/days " + stage.id())
            .split(" ", -1);
    String first = draft.variable();
    String second = draft.variable();
    draft.argument(first, draft.gap(both[2], both[0]));
    draft.argument(second, draft.gap(both[4], both[0]));
    String again = draft.remedied("one input in two types", first, "twice", second);
    return "[%s %s %s] [_ %s %s]".formatted(entity, both[1], first, both[3], again);
  }

  /** An order refuses a default that does not fit, unless a test keeps it away. */
  private static String onlyNumbers(Variable v) {
    return v.origin() == Origin.DEFAULT ? " [(number? " + v + ")]" : "";
  }

  /** Returns a test of a mixed variable, which looks at the values of one of its types. */
  String mixed(Variable v) {
    String type = draft.pick(v.types());
    String own = draft.variable();
    String test = draft.oneOf("=", "=", "!=");
    if (isBare || draft.percent(25) || !Claims.types().contains(type)) {
      return "[(%s %s %s)]".formatted(test, v, stored.apply(v.type()));
    }
    Object value = inputs.value(type);
    String edn = Inputs.meant(value);
    boolean isAmongEntities = v.types().contains(ENTITY);
    String kind = "a whole number or an ident beside a mixed variable's entities";
    if (value instanceof Entity entity) {
      String name = draft.pick(inputs.names(entity));
      return name.startsWith("[")
          ? inputs.routed(() -> draft.gap(edn, name)).in(compared(v, test))
          : draft.remedied(
              kind,
              name.startsWith("\"") || v.origin() == Origin.DEFAULT
                  ? null
                  : compared(v, test).replace("@", name),
              "entid",
              "[(entid $ %s) %s] [(%s %s %2$s)]".formatted(draft.gap(edn, name), own, test, v));
    }
    if (type.equals("long")) {
      return draft.percent(50)
          ? inputs.routed(() -> edn).in(compared(v, draft.oneOf("<", ">=", "=="))) + onlyNumbers(v)
          : draft.remedied(
              kind,
              isAmongEntities ? compared(v, test).replace("@", edn) : null,
              "long",
              "[(long %s) %s] [(%s %s %2$s)]".formatted(edn, own, test, v));
    }
    if (value instanceof Keyword name && inputs.facts().idents().containsKey(name)) {
      return draft.remedied(
          kind,
          isAmongEntities ? compared(v, test).replace("@", edn) : null,
          "keyword",
          "[(keyword \"%s\") %s] [(%s %s %2$s)]".formatted(name.text(), own, test, v));
    }
    return switch (type) {
      case "string" -> "[(clojure.string/starts-with? " + v + " \"n\")]";
      case "bigdec" -> draft.oneOf("[(pos? " + v + ")]", "[(< " + v + " 2.5M)]" + onlyNumbers(v));
      default ->
          Claims.isTuple(type)
              ? "[(%s %s %s)]".formatted(test, v, stored.apply(type))
              : inputs.routed(() -> edn).in(compared(v, test));
    };
  }
}
