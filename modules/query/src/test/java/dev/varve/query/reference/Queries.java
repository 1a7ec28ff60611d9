package dev.varve.query.reference;

import static dev.varve.query.reference.Claims.ENTITY;

import dev.varve.model.Keyword;
import dev.varve.query.reference.Variable.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws a query that docs/guide/queries.md accepts, and with it mistakes that the manual refuses.
 */
public final class Queries {
  /** How closely a query keeps to the rules. */
  public enum Manner {
    SOUND,
    /** It may use any variable anywhere. It has no inputs, so its rows are clear if it has any. */
    BARE,
    /** The same with inputs, which may then be read in another type than was meant. */
    CARELESS
  }

  private static final List<String> LOOKALIKES =
      List.of(ENTITY, ENTITY, "long", "long", "keyword", "bigdec", "string", "ref long");

  private final Draft draft;
  private final Manner manner;
  private final Inputs inputs;
  private final Filters filters;
  private final List<Variable> claims = new ArrayList<>();
  private final List<Variable> usable = new ArrayList<>();
  private final List<Variable> bound = new ArrayList<>();

  private Queries(Random random, Facts facts, Manner manner) {
    this.draft = new Draft(random);
    this.manner = manner;
    this.inputs = new Inputs(draft, facts);
    this.filters = new Filters(draft, inputs, this::operand, manner == Manner.BARE);
  }

  public static Draft draw(Random random, Facts facts, Manner manner) {
    return new Queries(random, facts, manner).draw();
  }

  private Draft draw() {
    addClaim();
    for (int steps = draft.oneOf(1, 2, 3); steps > 0; steps--) {
      step();
    }
    draft.find =
        draft.percent(20)
            ? Totals.find(draft, inputs, manner == Manner.BARE, draft.pick(claims).name())
            : find();
    return draft;
  }

  private void addClaim() {
    Variable claim = Variable.stored(draft.variable(), ENTITY);
    draft.add("[" + claim + " :claim/number]");
    List.of(claims, usable, bound).forEach(list -> list.add(claim));
  }

  private void step() {
    if (claims.size() == 1 && draft.percent(15)) {
      addClaim();
    }
    if (manner != Manner.BARE && draft.percent(12)) {
      Variable claim = draft.pick(claims);
      draft.add(draft.percent(70) ? filters.optional(claim) : filters.twice(claim));
      return;
    }
    Variable v =
        draft.percent(25) ? draft.pick(usable) : draft.percent(45) ? mixed() : single(anyType());
    while (draft.percent(30)) {
      v = derived(v);
    }
    if (v.isMixed() && draft.percent(40)) {
      v = narrowed(v);
    }
    if (draft.percent(80)) {
      String test = v.isMixed() ? filters.mixed(v) : filters.nested(v, 0, false);
      draft.add(v.isMixed() && draft.percent(25) ? filters.negated(test) : test);
    }
    bound.add(v);
    // The manual does not say whether a comparison narrows, so a second use has no sure verdict.
    if (!v.isMixed() || manner != Manner.SOUND) {
      usable.add(v);
    }
  }

  private String anyType() {
    return draft.pick(draft.percent(60) ? LOOKALIKES : Claims.types());
  }

  private Variable operand(String type) {
    if (manner == Manner.SOUND || draft.percent(50)) {
      return stored(type);
    }
    return draft.percent(50)
        ? draft.pick(usable)
        : draft.percent(50) ? mixed() : derived(single(type));
  }

  private Variable stored(String type) {
    Variable v = Variable.stored(draft.variable(), type);
    draft.add("[%s %s %s]".formatted(draft.pick(claims), draft.pick(Claims.attributes(type)), v));
    return v;
  }

  /** Binds a variable of one type. */
  private Variable single(String type) {
    Variable claim = draft.pick(claims);
    Variable v = Variable.stored(draft.variable(), type);
    String attribute = Claims.attributes(type).getFirst();
    Object value = inputs.value(type);
    if (type.equals(ENTITY) && draft.percent(35)) {
      draft.add("[%s :claim/number _ %s]".formatted(claim, v));
      return new Variable(v.name(), v.types(), Origin.TRANSACTION);
    }
    if (manner != Manner.BARE && !value.equals(Facts.NOBODY) && draft.percent(15)) {
      String fallback = draft.gap(Inputs.meant(value), inputs.spelled(value));
      draft.add("[(get-else $ %s %s %s) %s]".formatted(claim, attribute, fallback, v));
      return v;
    }
    if (draft.percent(15)) {
      String clause = "[%s %s %s]".formatted(claim, attribute, v);
      draft.add(draft.anyOf(claim + " " + v, List.of(clause)));
      return v;
    }
    return stored(type);
  }

  private Variable mixed() {
    Variable claim = draft.pick(claims);
    String v = draft.variable();
    String a = draft.variable();
    List<String> types = Stream.generate(this::anyType).limit(3).distinct().toList();
    List<String> attributes =
        types.stream().map(type -> Claims.attributes(type).getFirst()).toList();
    switch (draft.oneOf(0, 0, 1, 2, 3, 3, 3, 4, 5)) {
      case 0 -> {
        draft.add("[%s %s %s]".formatted(claim, a, v));
        List<String> all =
            Stream.concat(types.stream(), Claims.types().stream()).distinct().toList();
        return new Variable(v, all, Origin.STORED);
      }
      case 1 -> {
        draft.argument(
            "[" + a + " ...]",
            attributes.stream().map(this::attribute).collect(Collectors.joining(" ", "[", "]")));
        draft.add("[%s %s %s]".formatted(claim, a, v));
        return new Variable(v, types, Origin.STORED);
      }
      case 2 ->
          draft.add(
              "[(get-some $ %s %s) [%s %s]]".formatted(claim, String.join(" ", attributes), a, v));
      case 3 ->
          draft.add(
              draft.anyOf(
                  claim + " " + v,
                  attributes.stream().map(one -> "[%s %s %s]".formatted(claim, one, v)).toList()));
      case 4 -> {
        String members =
            types.stream().map(type -> stored(type).name()).collect(Collectors.joining(" "));
        draft.add("[(vector %s) %s] [(identity %2$s) [%s ...]]".formatted(members, a, v));
      }
      default -> {
        String type = draft.oneOf("long", "bigdec", ENTITY, "date");
        String attribute = Claims.attributes(type).getFirst();
        draft.add("[(get-else $ %s %s \"n/a\") %s]".formatted(claim, attribute, v));
        return new Variable(v, List.of(type, "default"), Origin.DEFAULT);
      }
    }
    return new Variable(v, types, types.size() > 1 ? Origin.BRANCHES : Origin.STORED);
  }

  private String attribute(String name) {
    return draft.gap(
        inputs.facts().idents().get(Keyword.of(name)).toString(),
        draft.oneOf(name, Inputs.quoted(name), Inputs.quoted(name.substring(1))),
        draft.oneOf(":no/such", "true", "[" + name + "]", "nil"),
        Inputs.WRONG_INPUT,
        "");
  }

  /** Binds a variable to what a function makes of another. */
  private Variable derived(Variable v) {
    String next = draft.variable();
    Variable as =
        manner == Manner.SOUND || draft.percent(60) ? v : Variable.stored(v.name(), anyType());
    if (as.isMixed() || draft.percent(40)) {
      draft.add(inputs.passedOn(v.name(), next));
      return new Variable(next, v.types(), v.origin());
    }
    if (as.origin() == Origin.TRANSACTION) {
      return called("tx->t " + v, "long", Origin.COMPUTED);
    }
    if (as.is(ENTITY)) {
      return draft.percent(50)
          ? called("ident $ " + v, "keyword", Origin.STORED)
          : called("tuple " + v + " " + operand("long"), "ref long", Origin.STORED);
    }
    if (as.is("keyword")) {
      return called("entid $ " + v, ENTITY, Origin.STORED);
    }
    if (as.is("long") && draft.percent(25)) {
      draft.add("[%s :claim/tags %s]".formatted(draft.pick(claims), next));
      return called("t->tx " + next, ENTITY, Origin.TRANSACTION);
    }
    if (as.isNumber()) {
      String operands = " " + v + " " + operand(as.type());
      return draft.percent(50)
          ? called("+" + operands, as.type(), Origin.COMPUTED)
          : called(draft.oneOf("min", "max") + operands, as.type(), v.origin());
    }
    return Claims.isTuple(as.type())
        ? called("first " + v, Claims.slots(as.type()).getFirst(), Origin.STORED)
        : v;
  }

  private Variable called(String call, String type, Origin origin) {
    Variable result = new Variable(draft.variable(), List.of(type), origin);
    draft.add("[(%s) %s]".formatted(call, result));
    return result;
  }

  private Variable narrowed(Variable v) {
    String type = v.type();
    String test =
        switch (type) {
          case ENTITY -> "[(entity? " + v + ")]";
          case "long", "bigdec" -> "[(number? " + v + ")]";
          case "keyword", "string" -> "[(" + type + "? " + v + ")]";
          default -> "";
        };
    if (draft.percent(50) && !test.isEmpty()) {
      draft.add(test);
      return v.narrowed(test.contains("number") ? List.of("long", "bigdec") : List.of(type));
    }
    boolean hasNames = v.types().stream().anyMatch(one -> one.matches("keyword|long|bigdec|.* .*"));
    boolean needsTest = v.types().contains(ENTITY) && hasNames && v.origin() == Origin.BRANCHES;
    if (needsTest && test.isEmpty()) {
      return v;
    }
    draft.add(
        "%s [_ %s %s]".formatted(needsTest ? test : "", draft.pick(Claims.attributes(type)), v));
    return v.narrowed(List.of(type));
  }

  private String find() {
    Variable first = draft.pick(bound);
    Variable last = draft.percent(70) ? bound.getLast() : draft.pick(bound);
    if (first.name().equals(last.name())) {
      return first.name();
    }
    if ((last.is(ENTITY) || last.is("keyword")) && draft.percent(25)) {
      String own = called("entid $ " + last, ENTITY, Origin.STORED).name();
      String pulled =
          last.is(ENTITY) ? own : draft.remedied("a pull of no entity", last.name(), "entid", own);
      return "%s (pull %s [:db/id])".formatted(first, pulled);
    }
    String aggregate =
        last.isMixed() || manner == Manner.BARE || draft.percent(50)
            ? draft.oneOf("count", "count-distinct", "distinct")
            : draft.oneOf("min", "max");
    return draft.percent(70) ? first + " " + last : "%s (%s %s)".formatted(first, aggregate, last);
  }
}
