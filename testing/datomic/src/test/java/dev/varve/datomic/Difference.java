package dev.varve.datomic;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The deliberate differences that generated requests run into. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
enum Difference {
  ROUNDING(node ->
      node instanceof Double number
          ? Math.abs(number) < 1e-7
              ? 0.0
              : Double.longBitsToDouble((Double.doubleToLongBits(number) + (1 << 19)) >> 20 << 20)
          : node),
  NOTHING_SELECTED(node -> node instanceof Map<?, ?> map && map.isEmpty() ? null : node),
  NIL_UNDER_A_WILDCARD(node ->
      node instanceof Map<?, ?> map
          ? map.entrySet().stream()
              .filter(entry -> entry.getValue() != null)
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))
          : node),
  NO_FACTS(node -> node),
  ANY_ROW(node -> node),
  EQUALS_LOSES_ROWS(node -> node),
  MISSED_UPSERT(node -> node),
  TUPLE_OUTSIDE_A_LIST(node -> node),
  IDLE_RETRACTION(node -> node),
  COMPOSITE_OF_AN_IDLE_RETRACTION(node -> node),
  NAME_IN_A_REPEATED_VARIABLE(node -> node),
  TWO_IDENTITIES(node -> node),
  REF_IN_A_TUPLE(node -> node),
  CAS_ON_A_NAMED_ENTITY("Compare failed: (:kind/|\\[)"),
  TOTAL_WITHOUT_AN_ENTITY("would count equal values once"),
  TOTAL_BESIDE_ANOTHER_AGGREGATE(
      "would count one value several times, for the rows of another aggregate"),
  TUPLES_OF_TWO_TYPES("a (tuple of|list, each) .*(never meets|here, and) a (tuple of|list, each)"),
  TWO_SWAPS("by a second call or swap"),
  LEFT_OF_A_RETRACTED_ENTITY("which this transaction retracts"),
  UNIQUE_WITHOUT_AN_INDEX("unique-without-index"),
  REVERSE_KEY_IN_A_NESTED_MAP("Unable to resolve entity: :item/_"),
  NESTED_MAP_WITH_A_UNIQUE_VALUE("invalid-nested-entity"),
  RENAMED_SOURCE_OF_A_COMPOSITE("r cannot become many-valued: it is part of"),
  UNIQUE_COMPOSITE_OF_OLDER_ENTITIES("cannot be unique while older entities lack it"),
  SEVERAL_HOLDERS_IN_A_HISTORY("has had several holders"),
  XFORM_OF_NOTHING("clojure.lang.Named.*is null|no conversion to symbol");

  private final UnaryOperator<Object> hide;
  private final Pattern refusal;

  Difference(UnaryOperator<Object> hide) {
    this.hide = hide;
    this.refusal = null;
  }

  /** One system refuses, with a message that has this in it, what the other answers. */
  Difference(String refusal) {
    this.hide = UnaryOperator.identity();
    this.refusal = Pattern.compile(refusal);
  }

  /** Returns the differences that account for two outcomes in full, or none. */
  static List<Difference> explain(Outcome datomic, Outcome varve) {
    if (datomic.refused() || varve.refused()) {
      String message = datomic.refused() ? datomic.refusal() : varve.refusal();
      return Stream.of(values())
          .filter(one -> one.refusal != null && one.refusal.matcher(message).find())
          .limit(1)
          .toList();
    }
    List<Difference> needed = new ArrayList<>(List.of(values()));
    if (!agree(needed, datomic, varve)) {
      return List.of();
    }
    for (Difference one : values()) {
      needed.remove(one);
      if (!agree(needed, datomic, varve)) {
        needed.add(one);
      }
    }
    return needed;
  }

  private static boolean agree(List<Difference> hidden, Outcome datomic, Outcome varve) {
    Object left = datomic.answer();
    Object right = varve.answer();
    for (Difference one : hidden) {
      left = Answers.rewrite(left, one.hide);
      right = Answers.rewrite(right, one.hide);
    }
    return Answers.text(left).equals(Answers.text(right));
  }
}
