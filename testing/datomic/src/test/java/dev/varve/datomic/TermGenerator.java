package dev.varve.datomic;

import dev.varve.api.Fact;
import dev.varve.datomic.Draft.Variable;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Writes the variables, constants and calls that clauses are made of, noting them in a draft. */
abstract class TermGenerator {
  /** A source, with the prefix that names it in a clause. */
  record Source(String prefix, View view) {
    boolean isMain() {
      return prefix.isEmpty();
    }
  }

  final Dice dice;
  final Source main;
  final Source other;
  final Draft draft;
  final Map<Variable, Object> row;
  final AtomicInteger names;

  TermGenerator(
      Dice dice,
      View view,
      View other,
      Draft draft,
      Map<Variable, Object> row,
      AtomicInteger names) {
    this.dice = dice;
    this.main = new Source("", view);
    this.other = new Source("$other ", other);
    this.draft = draft;
    this.row = row;
    this.names = names;
  }

  /** Writes a call on a variable. Only one that {@code binds} may bring new variables. */
  String call(Variable first, boolean binds) {
    Calls.Call call =
        first == null
            ? null
            : dice.pick(
                Calls.ALL,
                one ->
                    Calls.fits(first.type(), one.arguments().getFirst())
                        && (binds || one.results().isEmpty()));
    if (call == null) {
      return null;
    }
    UnaryOperator<String> type =
        wanted -> wanted.equals(call.arguments().getFirst()) ? first.type() : wanted;
    String text = call.text();
    if (call.arguments().size() > 1) {
      String wanted = type.apply(call.arguments().get(1));
      Variable second =
          binds && dice.percent(50)
              ? dice.pick(draft.variables, one -> one.type().equals(wanted) && !one.equals(first))
              : null;
      Object value =
          Set.of("ref", "tx", "tuple").contains(wanted)
                  || (wanted.equals(first.type()) && dice.percent(30))
              ? row.get(first)
              : dice.value(ValueType.valueOf(wanted.toUpperCase(Locale.ROOT)));
      if (second == null && (value == null || hasSmallId(value))) {
        return null;
      }
      text = text.replace("?1", second != null ? second.name() : literal(value));
    }
    text = text.replace("?0", first.name());
    for (int i = 0; i < call.results().size(); i++) {
      text =
          text.replace(
              i == 0 ? "?x" : "?y",
              bind(type.apply(call.results().get(i)).replace("bigint", "mixed")));
    }
    return note(
        "call " + call.name(), note(call.results().isEmpty() ? "predicate" : "function", text));
  }

  String constant(View view, Fact fact) {
    return view.attribute(fact).isRef()
        ? entity(view, (Long) fact.v())
        : hasSmallId(fact.v()) ? "_" : note("constant " + type(view, fact), literal(fact.v()));
  }

  String entity(View view, long e) {
    Object name = view.name(e, dice);
    if (name instanceof List && !view.label().equals(main.view().label())) {
      return Long.toString(e);
    }
    return note(
        name instanceof Keyword
            ? "constant ident"
            : name instanceof List ? "constant lookup ref" : "constant id",
        Edn.print(name));
  }

  /** Datomic takes a lookup ref at the start of a pattern for a call. */
  String subject(View view, long e) {
    String name = entity(view, e);
    return name.startsWith("[") ? argument(Edn.parse(name)) : name;
  }

  String literal(Object value) {
    return View.isLiteral(value) ? Edn.print(value) : argument(value);
  }

  String argument(Object value) {
    String name = "?k" + names.incrementAndGet();
    draft.inputs.put(name, value);
    return name;
  }

  /** The id of an enumeration cannot be told from a number, so it cannot be translated. */
  boolean hasSmallId(Object value) {
    return value instanceof List<?> slots
        ? slots.stream().anyMatch(this::hasSmallId)
        : value instanceof Long id
            && id >= Ids.FIRST_USER_MEMBER
            && main.view().varve().schema().ident(id) != null;
  }

  Source source() {
    if (dice.percent(85)) {
      return main;
    }
    draft.inputs.put("$other", other.view());
    draft.features.add("second database");
    return other;
  }

  Variable variable(String type) {
    return dice.pick(draft.variables, one -> one.type().equals(type) && row.containsKey(one));
  }

  static String type(View view, Fact fact) {
    return view.attribute(fact).type().label();
  }

  String bind(String type) {
    draft.variables.add(new Variable("?v" + names.incrementAndGet(), type));
    return draft.variables.getLast().name();
  }

  String note(String feature, String text) {
    draft.features.add(feature);
    return text;
  }
}
