package dev.varve.query.reference;

import static dev.varve.query.reference.Claims.ENTITY;

import dev.varve.model.Keyword;
import dev.varve.query.reference.Variable.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Draws a query that docs/queries.md accepts, and with it mistakes that the manual refuses. */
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
  private final List<Variable> bound = new ArrayList<>();
  private final List<Variable> shown = new ArrayList<>();

  private Queries(Random random, Facts facts, Manner manner) {
    this.draft = new Draft(random);
    this.manner = manner;
    this.inputs = new Inputs(draft, facts);
    this.filters = new Filters(draft, inputs, this::operand, manner == Manner.BARE);
  }

  public static Draft draw(Random random, Facts facts, Manner manner) {
    Queries queries = new Queries(random, facts, manner);
    queries.addClaim();
    for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
      queries.step();
    }
    queries.draft.find = random.nextInt(5) == 0 ? queries.total() : queries.find();
    return queries.draft;
  }

  private void addClaim() {
    Variable claim = Variable.stored(draft.variable(), ENTITY);
    draft.add("[" + claim + " :claim/number]");
    claims.add(claim);
    bound.add(claim);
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
        draft.percent(25) ? draft.pick(bound) : draft.percent(45) ? mixed() : single(anyType());
    while (draft.percent(30)) {
      v = derived(v);
    }
    if (v.isMixed() && draft.percent(40)) {
      v = narrowed(v);
    }
    if (draft.percent(80)) {
      String test = v.isMixed() ? filters.mixed(v) : filters.nested(v, 0);
      draft.add(v.isMixed() && draft.percent(25) ? filters.negated(test) : test);
    }
    if (!bound.contains(v)) {
      bound.add(v);
    }
    if (v.isMixed() && manner == Manner.SOUND) {
      // The manual does not say whether a comparison narrows, so a second use has no sure verdict.
      bound.remove(v);
      shown.add(v);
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
        ? draft.pick(bound)
        : draft.percent(50) ? mixed() : derived(single(type));
  }

  private Variable stored(String type) {
    Variable claim = draft.pick(claims);
    Variable v = Variable.stored(draft.variable(), type, claim.name());
    draft.add("[%s %s %s]".formatted(claim, draft.pick(Claims.attributes(type)), v));
    return v;
  }

  /** Binds a variable of one type. */
  private Variable single(String type) {
    Variable claim = draft.pick(claims);
    Variable v = Variable.stored(draft.variable(), type, claim.name());
    String attribute = Claims.attributes(type).getFirst();
    if (type.equals(ENTITY) && draft.percent(35)) {
      draft.add("[%s :claim/number _ %s]".formatted(claim, v));
      return new Variable(v.name(), v.types(), Origin.TRANSACTION, v.sources());
    }
    if (manner != Manner.BARE && draft.percent(15)) {
      Object value = inputs.value(type);
      String fallback = draft.gap(Inputs.meant(value), inputs.spelled(value));
      if (!Inputs.meant(value).equals("E-1")) {
        draft.add("[(get-else $ %s %s %s) %s]".formatted(claim, attribute, fallback, v));
        return v;
      }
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
    List<String> types = Variable.union(List.of(anyType()), List.of(anyType(), anyType()));
    List<String> attributes =
        types.stream().map(type -> Claims.attributes(type).getFirst()).toList();
    List<String> sources = List.of(claim.name(), a);
    switch (draft.oneOf(0, 0, 1, 2, 3, 3, 3, 4, 5)) {
      case 0 -> {
        draft.add("[%s %s %s]".formatted(claim, a, v));
        return new Variable(
            v, Variable.union(types, Claims.types()), Origin.ANY_ATTRIBUTE, sources);
      }
      case 1 -> {
        draft.argument(
            "[" + a + " ...]",
            attributes.stream().map(this::attribute).collect(Collectors.joining(" ", "[", "]")));
        draft.add("[%s %s %s]".formatted(claim, a, v));
        return new Variable(
            v, types, types.size() > 1 ? Origin.ANY_ATTRIBUTE : Origin.STORED, sources);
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
        return new Variable(v, List.of(type, "default"), Origin.DEFAULT, List.of(claim.name()));
      }
    }
    return new Variable(v, types, types.size() > 1 ? Origin.BRANCHES : Origin.STORED, sources);
  }

  private String attribute(String name) {
    return draft.gap(
        inputs.facts().idents().get(Keyword.of(name)).toString(),
        draft.oneOf(name, Inputs.quoted(name), Inputs.quoted(name.substring(1))),
        draft.oneOf(":no/such", "true", "[" + name + "]", "nil"),
        "an input of the wrong type or shape",
        "");
  }

  /** Binds a variable to what a function makes of another. */
  private Variable derived(Variable v) {
    String next = draft.variable();
    Variable as =
        manner == Manner.SOUND || draft.percent(60) ? v : Variable.stored(v.name(), anyType());
    if (as.isMixed() || draft.percent(40)) {
      draft.add(inputs.passedOn(v.name(), next));
      return v.renamed(next);
    }
    String type = as.type();
    Origin origin = Origin.STORED;
    List<String> sources = v.sources();
    String call;
    if (as.origin() == Origin.TRANSACTION) {
      call = "tx->t " + v;
      type = "long";
      origin = Origin.COMPUTED;
    } else if (as.is(ENTITY) && draft.percent(50)) {
      call = "ident $ " + v;
      type = "keyword";
    } else if (as.is("keyword")) {
      call = "entid $ " + v;
      type = ENTITY;
    } else if (as.is("long") && draft.percent(25)) {
      call = "t->tx " + stored("long").name();
      draft.add("[(< %s 100)]".formatted(call.substring(6)));
      type = ENTITY;
      origin = Origin.TRANSACTION;
    } else if (as.isNumber()) {
      Variable other = operand(type);
      call = draft.oneOf("+", "+", "min", "max") + " " + v + " " + other;
      origin = call.startsWith("+") ? Origin.COMPUTED : v.origin();
      sources = Variable.union(sources, other.sources());
    } else if (Claims.isTuple(type)) {
      call = "first " + v;
      type = Claims.slots(type).getFirst();
    } else if (as.is(ENTITY)) {
      call = "tuple " + v + " " + operand("long");
      type = "ref long";
    } else {
      call = "identity " + v;
    }
    draft.add("[(%s) %s]".formatted(call, next));
    return new Variable(next, List.of(type), origin, sources);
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
    boolean mayMislead = v.types().contains(ENTITY) && hasNames && v.origin() == Origin.BRANCHES;
    if (mayMislead && test.isEmpty()) {
      return v;
    }
    draft.add(
        "%s [_ %s %s]".formatted(mayMislead ? test : "", draft.pick(Claims.attributes(type)), v));
    return new Variable(v.name(), List.of(type), Origin.STORED, v.sources());
  }

  private String find() {
    shown.addAll(bound);
    Variable first = draft.pick(shown);
    Variable last = draft.percent(70) ? shown.getLast() : draft.pick(shown);
    if (first.equals(last)) {
      return first.name();
    }
    if (last.is(ENTITY) || last.is("keyword")) {
      if (draft.percent(25)) {
        String own = draft.variable();
        draft.add("[(entid $ %s) %s]".formatted(last, own));
        String pulled =
            last.is(ENTITY)
                ? own
                : draft.remedied("a pull of no entity", last.name(), "entid", own);
        return "%s (pull %s [:db/id])".formatted(first, pulled);
      }
    }
    return draft.percent(70)
        ? first + " " + last
        : "%s (%s %s)"
            .formatted(
                first,
                last.isMixed() || draft.percent(50)
                    ? draft.oneOf("count", "count-distinct", "distinct")
                    : draft.oneOf("min", "max"),
                last);
  }

  /** Sums an amount that has come by some route, with all that tells equal amounts apart. */
  private String total() {
    Variable amount = single(draft.oneOf("long", "bigdec", "bigdec"));
    if (draft.percent(20)) {
      String a = draft.variable();
      String v = draft.variable();
      Variable claim = draft.pick(claims);
      draft.add("[%s %s %s]".formatted(claim, a, v));
      draft.add(
          draft.remedied("a total of a mixed variable", "", "number\\?", "[(number? " + v + ")]"));
      amount = new Variable(v, List.of("long", "bigdec"), Origin.STORED, List.of(claim.name(), a));
    } else if (draft.percent(25)) {
      amount = amountOfParts();
    }
    while (draft.percent(45)) {
      Variable next = amount.renamed(draft.variable());
      if (amount.isMixed() || draft.percent(50)) {
        draft.add(inputs.passedOn(amount.name(), next.name()));
      } else {
        Variable other = stored(amount.type());
        draft.add("[(%s %s %s) %s]".formatted(draft.oneOf("+", "min"), amount, other, next));
        next =
            new Variable(
                next.name(),
                next.types(),
                Origin.COMPUTED,
                Variable.union(next.sources(), other.sources()));
      }
      amount = next;
    }
    List<String> needed = amount.sources();
    String dropped = draft.pick(needed);
    String rest = String.join(" ", needed.stream().filter(one -> !one.equals(dropped)).toList());
    String with =
        draft.percent(10)
            ? ":with " + amount
            : draft.remedied(
                "a total that lacks an entity",
                rest.isEmpty() ? "" : ":with " + rest,
                ":with[^\\]]*\\" + dropped + "\\b",
                ":with " + String.join(" ", needed));
    return "%s (sum %s) %s".formatted(draft.percent(50) ? stored("boolean") : "", amount, with);
  }

  /** Binds the reserves of a claim and of its parts at any depth, by a recursive rule. */
  private Variable amountOfParts() {
    String head = "(owed ?c ?p ?r)";
    draft.rule(head, "[?c :claim/reserve ?r] [(identity ?c) ?p]");
    draft.rule(head, "[?c :claim/parts ?m] (owed ?m ?p ?r)");
    String part = draft.variable();
    Variable amount = Variable.stored(draft.variable(), "bigdec", part);
    String local = draft.remedied("a total that lacks an entity", "_", "", part);
    draft.add(
        "(owed %s %s %s) [%s :claim/number]".formatted(draft.pick(claims), local, amount, part));
    return amount;
  }
}
