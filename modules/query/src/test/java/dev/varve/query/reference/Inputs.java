package dev.varve.query.reference;

import dev.varve.model.Keyword;
import dev.varve.model.text.Edn;
import dev.varve.query.reference.Facts.Entity;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Writes a draft's inputs: in any spelling, by any route, and with a mistake ready for each. */
record Inputs(Draft draft, Facts facts) {
  /** A term, and the clauses that have to come before its use. */
  record Given(String term, String before) {
    String in(String clause) {
      return before + " " + clause.replace("@", term);
    }
  }

  static final String WRONG_INPUT = "an input of the wrong type or shape";

  private static final List<String> NEVER = List.of("nil", "{:a 1}", "#{1}", "[]", "[1 2 3]");

  /** Returns a value that some fact has. */
  Object value(String type) {
    if (type.equals(Claims.ENTITY) && draft.percent(25)) {
      return draft.percent(20)
          ? Facts.NOBODY
          : draft.pick(facts.of(new Keyword("claim/number"))).getFirst();
    }
    return Functions.plain(
        draft.pick(facts.of(Keyword.of(draft.pick(Claims.attributes(type))))).get(2));
  }

  /** Returns a gap for a value that meets only this type. */
  String gap(String type) {
    return gap(type, wrong(type));
  }

  /** Returns one for a slot of a tuple, where nil is no mistake. */
  String slot(String type) {
    return gap(type, wrong(type).replace("nil", "#{}"));
  }

  private String gap(String type, String wrong) {
    Object value = value(type);
    return draft.gap(meant(value), spelled(value), wrong, WRONG_INPUT, "");
  }

  static String meant(Object value) {
    return switch (value) {
      case Entity entity -> entity.toString();
      case List<?> slots ->
          slots.stream().map(Inputs::meant).collect(Collectors.joining(" ", "[", "]"));
      default -> Edn.print(value);
    };
  }

  String spelled(Object value) {
    String edn = meant(value);
    return switch (value) {
      case Entity entity -> draft.pick(names(entity));
      case List<?> slots ->
          slots.stream().map(this::spelled).collect(Collectors.joining(" ", "[", "]"));
      case Keyword name -> draft.oneOf(edn, quoted(name), quoted(name.text()));
      case BigDecimal amount ->
          draft.oneOf(edn, quoted(amount), amount.scale() == 0 ? amount.toString() : edn);
      case String unused -> edn;
      case Boolean unused -> edn;
      default -> draft.oneOf(edn, quoted(value));
    };
  }

  List<String> names(Entity entity) {
    if (entity.equals(Facts.NOBODY)) {
      return List.of("[:claim/number 99]", "[\"claim/number\" 99]");
    }
    List<String> names = new ArrayList<>(List.of("" + entity.id()));
    facts
        .value(entity, new Keyword("db/ident"))
        .ifPresent(
            name -> names.addAll(List.of("" + name, quoted(name), "[:db/ident " + name + "]")));
    facts
        .value(entity, new Keyword("claim/number"))
        .map(Functions::plain)
        .ifPresent(n ->
            names.addAll(
                List.of("[:claim/number " + n + "]", "[\"claim/number\" " + quoted(n) + "]")));
    return names;
  }

  private String wrong(String type) {
    if (draft.percent(40)) {
      return draft.pick(NEVER);
    }
    if (Claims.isTuple(type)) {
      List<String> slots = Claims.slots(type);
      String first = spelled(value(slots.getFirst()));
      return draft.oneOf("7", "\"a\"", "[" + first + "]", "[" + first + " #{1}]", "[{:a 1} 1]");
    }
    return switch (type) {
      case Claims.ENTITY ->
          draft.oneOf(
              "true",
              "1.5",
              "\"abc\"",
              "\"stage/new\"",
              ":no/such",
              "[:claim/days 1]",
              "[:claim/number \"abc\"]",
              "[:claim/number [1]]",
              "[:claim/number]",
              "[:claim/number 1 2]",
              "[[:claim/number 1]]",
              "[1 2]",
              "#{:claim/number 1}");
      case "long", "bigdec" -> draft.oneOf("\"abc\"", "\"\"", ":open", "true", "[1]", "[\"1\"]");
      case "keyword" -> draft.oneOf("1", "true", "[:open]", "[:claim/number 1]");
      case "string" -> draft.oneOf("1", "true", ":open", "[\"a\"]", "[:claim/number 1]");
      case "boolean" -> draft.oneOf("0", "\"true\"", ":true", "[true]");
      default -> draft.oneOf("1", "\"abc\"", ":open", "false", "[\"2024-03-01\"]");
    };
  }

  /** Gives values from a supplier, in any form of binding, and then passes them on. */
  Given routed(Supplier<String> values) {
    String one = values.get();
    if (draft.percent(30)) {
      return new Given(one, "");
    }
    String v = draft.variable();
    String before = "";
    if (draft.percent(8)) {
      String source = "$" + v.substring(1);
      String rest = draft.remedied("a list of tuples that lacks a column", "", "", " 2");
      draft.argument(source, "[[%s 1] [%s%s]]".formatted(one, values.get(), rest));
      draft.add("[%s %s %s]".formatted(source, v, draft.variable()));
    } else {
      String[] form =
          draft
              .<Supplier<String[]>>oneOf(
                  () -> new String[] {v, one},
                  () -> new String[] {v, one},
                  () -> new String[] {"[" + v + " ...]", shaped("[%s %s]", one, values.get(), "7")},
                  () -> new String[] {"[_ " + v + "]", pair(one)},
                  () ->
                      new String[] {
                        "[[_ " + v + "]]", shaped("[%s %s]", pair(one), pair(values.get()), "[7]")
                      })
              .get();
      if (draft.percent(70)) {
        draft.argument(form[0], form[1]);
      } else {
        before = "[(ground %s) %s]".formatted(form[1], form[0]);
      }
    }
    Given given = new Given(v, before);
    while (draft.percent(25)) {
      String next = draft.variable();
      given = new Given(next, given.in(passedOn(given.term, next)));
    }
    return given;
  }

  /** Returns clauses that give a second variable the values of the first. */
  String passedOn(String from, String to) {
    return passedOn(from, to, "F F");
  }

  String passedOn(String from, String to, String members) {
    String between = draft.variable();
    String clauses =
        draft
            .oneOf(
                "[(identity F) T]",
                "[(identity F) T]",
                "[(tuple F true) B] [(first B) T]",
                "[(tuple true F) B] [(untuple B) [_ T]]",
                "[(vector " + members + ") [T ...]]",
                "[(list true F) B] [(second B) T]")
            .replace("F", from)
            .replace("T", to)
            .replace("B", between);
    return draft.percent(30) ? draft.anyOf(from + " " + to, List.of(clauses)) : clauses;
  }

  private String pair(String second) {
    return shaped(
        "[%s %s]", "0", second, draft.oneOf("[0]", "[0 " + second + " 0]", "7", "#{0 1}"));
  }

  private String shaped(String form, String first, String second, String wrong) {
    return draft.remedied(
        "an input that does not fit its binding", wrong, "", form.formatted(first, second));
  }

  static String quoted(Object value) {
    return "\"" + value + "\"";
  }
}
