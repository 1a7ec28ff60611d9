package dev.varve.query.reference;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Writes a sum of amounts that are often equal, and that reach it by some route. */
final class Totals {
  private final Draft draft;
  private final Inputs inputs;
  private final boolean isCareless;

  /** What tells equal amounts apart. */
  private final Set<String> needed = new LinkedHashSet<>();

  private boolean isMixed;

  private Totals(Draft draft, Inputs inputs, boolean isCareless) {
    this.draft = draft;
    this.inputs = inputs;
    this.isCareless = isCareless;
  }

  /** Returns the query's {@code :find} and {@code :with}. */
  static String find(Draft draft, Inputs inputs, boolean isCareless, String claim) {
    return new Totals(draft, inputs, isCareless).find(claim);
  }

  private String find(String claim) {
    String amount = isCareless && draft.percent(60) ? eitherAmount(claim) : amount(claim);
    while (draft.percent(35)) {
      String next = draft.variable();
      // A list that has the amount twice has two amounts.
      draft.add(inputs.passedOn(amount, next, "F"));
      amount = next;
    }
    if (!isMixed && draft.percent(35)) {
      String next = draft.variable();
      String other = read(draft.percent(50) ? claim : anyClaim(), ":claim/paid");
      draft.add("[(%s %s %s) %s]".formatted(draft.oneOf("+", "*"), amount, other, next));
      amount = next;
    }
    String group = draft.percent(50) ? draft.variable() : "";
    draft.add(group.isEmpty() ? "" : "[%s :claim/urgent %s]".formatted(claim, group));
    return "%s (sum %s) %s".formatted(group, amount, with(amount));
  }

  private String with(String amount) {
    String dropped = draft.pick(List.copyOf(needed));
    List<String> rest = needed.stream().filter(one -> !one.equals(dropped)).toList();
    String right = ":with " + String.join(" ", needed);
    String wrong = rest.isEmpty() ? "" : ":with " + String.join(" ", rest);
    if (draft.percent(10)) {
      return ":with " + amount;
    }
    return isCareless && draft.percent(30)
        ? wrong
        : draft.remedied("a total that lacks an entity", wrong, ":with", right);
  }

  private String amount(String claim) {
    String v = draft.variable();
    String own = draft.variable();
    switch (draft.oneOf(0, 1, 2, 3, 4)) {
      case 0 -> {
        String test = "[(number? " + v + ")]";
        draft.add("[%s %s %s]".formatted(claim, own, v));
        draft.add(draft.remedied("a total of a mixed variable", "", "number\\?", test));
        needed.addAll(List.of(claim, own));
        isMixed = true;
      }
      case 1 -> {
        String head = "(owed ?c ?p ?r)";
        draft.rule(head, "[?c :claim/reserve ?r] [(identity ?c) ?p]");
        draft.rule(head, "[?c :claim/parts ?m] (owed ?m ?p ?r)");
        draft.add("(owed %s %s %s)".formatted(claim, own, v));
        needed.add(own);
      }
      case 2 -> {
        draft.add(
            "[(get-else $ %s :claim/reserve %s) %s]".formatted(claim, draft.gap("2M", "2"), v));
        needed.add(claim);
      }
      case 3 -> {
        draft.add(draft.anyOf(claim + " " + v, List.of("[%s :claim/days %s]".formatted(claim, v))));
        needed.add(claim);
      }
      default -> {
        return read(claim, draft.oneOf(":claim/reserve", ":claim/days"));
      }
    }
    return v;
  }

  /** Binds one variable to the amounts of two entities, which the engine may have to refuse. */
  private String eitherAmount(String claim) {
    String other = anyClaim();
    String v = draft.variable();
    needed.addAll(List.of(claim, other));
    if (draft.percent(30)) {
      String first = read(claim, ":claim/reserve");
      String second = read(draft.oneOf(claim, other), ":claim/paid");
      draft.add("[(vector %s %s) [%s ...]]".formatted(first, second, v));
      draft.clash = "[(== %s %s)]".formatted(first, second);
      return v;
    }
    List<String> branches = new ArrayList<>();
    while (branches.size() < 2) {
      Object fixed = inputs.value(Claims.ENTITY);
      String owner =
          draft.oneOf(
              "[" + claim,
              "[" + claim,
              "[" + other,
              "[" + draft.gap(fixed.toString(), inputs.spelled(fixed)),
              "[%s :claim/parts %s] [%2$s".formatted(claim, draft.variable()));
      branches.add("%s %s %s]".formatted(owner, draft.pick(Claims.attributes("bigdec")), v));
    }
    draft.add(draft.anyOf(String.join(" ", claim, other, v), branches));
    draft.clash = String.join(" ", branches);
    return v;
  }

  private String anyClaim() {
    String claim = draft.variable();
    draft.add("[" + claim + " :claim/number]");
    return claim;
  }

  private String read(String claim, String attribute) {
    String v = draft.variable();
    draft.add("[%s %s %s]".formatted(claim, attribute, v));
    needed.add(claim);
    return v;
  }
}
