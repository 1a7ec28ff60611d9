package dev.varve.datomic;

import dev.varve.api.Fact;
import dev.varve.model.Bytes;
import dev.varve.model.Ids;
import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes answers so that equal ones have equal text, types and scales included. */
final class Answers {
  private Answers() {}

  /** Sorts maps, sets and lists of entities, whose order follows ids that the two do not share. */
  static String text(Object answer) {
    return switch (answer) {
      case null -> "nil";
      case Float number -> number + "f";
      case Fact fact -> text(row(fact));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> text(entry.getKey()) + " " + text(entry.getValue()))
              .sorted()
              .collect(Collectors.joining(", ", "{", "}"));
      case Set<?> items ->
          items.stream().map(Answers::text).sorted().collect(Collectors.joining(" ", "#{", "}"));
      case Bag(Collection<?> items) ->
          items.stream().map(Answers::text).sorted().collect(Collectors.joining(" ", "[", "]"));
      case List<?> items ->
          items.stream().map(Answers::text).collect(Collectors.joining(" ", "[", "]"));
      case String _, BigDecimal _, BigInteger _, Instant _, UUID _, URI _, Bytes _ ->
          Edn.print(answer);
      default -> answer.toString();
    };
  }

  /** Items in no order, which may repeat. */
  record Bag(Collection<?> items) {}

  static List<Object> row(Fact fact) {
    return List.of(fact.e(), fact.a(), fact.v(), fact.t(), fact.added());
  }

  /** Makes a bag of each list of entities, or of tuples with entities, in a pulled tree. */
  static Object unordered(Object answer) {
    return rewrite(
        answer,
        node -> {
          if (!(node instanceof Map<?, ?> map)) {
            return node;
          }
          Map<Object, Object> copy = new HashMap<>();
          map.forEach((key, value) ->
              copy.put(
                  key,
                  value instanceof List<?> items && followsIds(items) ? new Bag(items) : value));
          return copy;
        });
  }

  private static boolean followsIds(List<?> items) {
    return items.stream().allMatch(Map.class::isInstance)
        || items.stream()
            .flatMap(item -> item instanceof List<?> slots ? slots.stream() : Stream.empty())
            .anyMatch(slot -> slot instanceof Long id && id >= Ids.FIRST_USER_MEMBER);
  }

  /** Applies a change to every node, leaves first. */
  static Object rewrite(Object answer, UnaryOperator<Object> change) {
    UnaryOperator<Object> deeper = item -> rewrite(item, change);
    return change.apply(
        switch (answer) {
          case Bag(Collection<?> items) -> new Bag(Translator.each(items, deeper));
          case Set<?> items -> new LinkedHashSet<>(Translator.each(items, deeper));
          case List<?> items -> Translator.each(items, deeper);
          case Map<?, ?> map -> {
            Map<Object, Object> copy = new LinkedHashMap<>();
            map.forEach((key, value) -> copy.put(key, deeper.apply(value)));
            yield copy;
          }
          case null, default -> answer;
        });
  }
}
