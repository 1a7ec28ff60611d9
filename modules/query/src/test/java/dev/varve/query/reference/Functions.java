package dev.varve.query.reference;

import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.query.reference.Facts.Amount;
import dev.varve.query.reference.Facts.Entity;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The reference's functions and aggregates. Each passes over the values that it cannot take. */
record Functions(Facts facts) {

  Optional<?> call(String name, List<Object> operands) {
    try {
      return apply(name, operands);
    } catch (ClassCastException otherType) {
      return Optional.empty();
    }
  }

  private Optional<?> apply(String name, List<Object> all) {
    Object a = all.getFirst();
    Object b = all.get(Math.min(1, all.size() - 1));
    return Optional.ofNullable(
        switch (name) {
          case "ground", "identity" -> a;
          case "tuple", "vector", "list" -> all;
          case "untuple" -> (List<?>) a;
          case "first" -> ((List<?>) a).getFirst();
          case "second" -> ((List<?>) a).get(1);
          case "contains?" -> ((Collection<?>) a).stream().anyMatch(one -> equal(one, b));
          case "get" ->
              ((Map<?, ?>) a)
                  .entrySet().stream()
                      .filter(entry -> equal(entry.getKey(), b))
                      .<Object>map(Map.Entry::getValue)
                      .findFirst()
                      .orElse(null);
          case "=" -> all.stream().allMatch(one -> equal(a, one));
          case "!=", "not=" -> !equal(a, b);
          case "==" -> decimal(a).compareTo(decimal(b)) == 0;
          case "<" -> ordered(a, b, sign -> sign < 0);
          case "<=" -> ordered(a, b, sign -> sign <= 0);
          case ">" -> ordered(a, b, sign -> sign > 0);
          case ">=" -> ordered(a, b, sign -> sign >= 0);
          case "min" -> compare(a, b) < 0 ? a : b;
          case "max" -> compare(a, b) > 0 ? a : b;
          case "+" -> computed(a, b, BigDecimal::add);
          case "*" -> computed(a, b, BigDecimal::multiply);
          case "dec" -> computed(a, 1L, BigDecimal::subtract);
          case "long" -> new Amount(decimal(a).longValue(), true, from(a));
          case "pos?" -> decimal(a).signum() > 0;
          case "entity?" -> a instanceof Entity;
          case "number?" -> plain(a) instanceof Number;
          case "keyword?" -> a instanceof Keyword;
          case "string?" -> a instanceof String;
          case "clojure.string/starts-with?" -> ((String) a).startsWith((String) b);
          case "keyword" -> new Keyword((String) a);
          case "entid" -> entity(plain(b));
          case "ident" -> facts.value((Entity) b, new Keyword("db/ident")).orElse(null);
          case "t->tx" -> new Entity(Ids.transaction((Long) plain(a)));
          case "tx->t" ->
              new Amount(Ids.number(decimal(shown(a)).longValueExact()), true, Set.of());
          case "missing?" -> facts.value((Entity) b, all.get(2)).isEmpty();
          case "get-else" -> facts.value((Entity) b, all.get(2)).orElse(all.get(3));
          case "get-some" ->
              all.stream()
                  .skip(2)
                  .flatMap(attribute ->
                      facts.value((Entity) b, attribute).stream()
                          .map(value -> List.of(entity(attribute), value)))
                  .findFirst()
                  .orElse(null);
          default -> throw new IllegalArgumentException(name);
        });
  }

  /** Returns what an element of {@code :find} shows for the values of one group. */
  Object column(Object element, List<Object> values) {
    Object first = values.getFirst();
    return shown(
        switch (element instanceof List<?> call ? call.getFirst().toString() : "") {
          case "count" -> (long) values.size();
          case "count-distinct" -> (long) Set.copyOf(values).size();
          case "distinct" -> Set.copyOf(values);
          case "min" -> Collections.min(values, Functions::compare);
          case "max" -> Collections.max(values, Functions::compare);
          case "sum" -> values.stream().reduce(0L, (a, b) -> computed(a, b, BigDecimal::add));
          case "pull" ->
              facts.all().stream().anyMatch(fact -> fact.getFirst().equals(first))
                  ? Map.of(new Keyword("db/id"), shown(first))
                  : null;
          default -> first;
        });
  }

  private Entity entity(Object name) {
    return switch (name) {
      case Entity entity -> entity;
      case Long id when id < Ids.LIMIT -> new Entity(id);
      case BigDecimal id when id.scale() <= 0 -> entity(id.longValue());
      case Keyword ident -> facts.idents().get(ident);
      case String text when text.startsWith(":") -> entity(Keyword.of(text));
      case List<?> ref ->
          facts.of(ref.getFirst()).stream()
              .filter(fact -> plain(fact.get(2)).equals(ref.get(1)))
              .map(fact -> (Entity) fact.getFirst())
              .findFirst()
              .orElse(null);
      default -> null;
    };
  }

  /** Returns what a variable holds that two clauses give these values, or null if they differ. */
  static Object joined(Object a, Object b) {
    if (a instanceof List<?> left && b instanceof List<?> right && left.size() == right.size()) {
      List<Object> slots =
          IntStream.range(0, left.size()).mapToObj(i -> joined(left.get(i), right.get(i))).toList();
      return slots.contains(null) ? null : slots;
    }
    boolean byValue = isComputed(a) || isComputed(b);
    return !(byValue ? equal(a, b) : plain(a).equals(plain(b))) ? null : isComputed(a) ? b : a;
  }

  private static boolean isComputed(Object value) {
    return value instanceof Amount amount && amount.isComputed();
  }

  static Set<Long> from(Object value) {
    return value instanceof Amount amount ? amount.from() : Set.of();
  }

  /** Returns a value without its origin, and a decimal without its scale. */
  static Object plain(Object value) {
    return switch (value) {
      case Amount amount -> plain(amount.number());
      case BigDecimal decimal -> decimal.stripTrailingZeros();
      case List<?> slots -> slots.stream().map(Functions::plain).toList();
      default -> value;
    };
  }

  static Object shown(Object value) {
    return switch (value) {
      case null -> null;
      case Entity(long id) -> id;
      case List<?> slots -> slots.stream().map(Functions::shown).toList();
      case Set<?> members -> members.stream().map(Functions::shown).collect(Collectors.toSet());
      default -> plain(value);
    };
  }

  private static boolean equal(Object a, Object b) {
    if (a instanceof List<?> left && b instanceof List<?> right) {
      return left.size() == right.size()
          && IntStream.range(0, left.size()).allMatch(i -> equal(left.get(i), right.get(i)));
    }
    return (plain(a) instanceof Number && plain(b) instanceof Number)
        ? compare(a, b) == 0
        : a.equals(b);
  }

  private static boolean ordered(Object a, Object b, IntPredicate holds) {
    return holds.test(compare(a, b)) && !a.equals(Facts.NOBODY) && !b.equals(Facts.NOBODY);
  }

  @SuppressWarnings("unchecked")
  private static int compare(Object a, Object b) {
    return switch (plain(a)) {
      case Entity(long id) -> Long.compare(id, ((Entity) b).id());
      case Number number -> decimal(number).compareTo(decimal(b));
      case UUID uuid -> uuid.toString().compareTo(((UUID) b).toString());
      case List<?> unused -> {
        List<?> left = (List<?>) a;
        List<?> right = (List<?>) b;
        yield IntStream.range(0, Math.min(left.size(), right.size()))
            .map(i -> compare(left.get(i), right.get(i)))
            .filter(sign -> sign != 0)
            .findFirst()
            .orElse(left.size() - right.size());
      }
      default -> ((Comparable<Object>) a).compareTo(b);
    };
  }

  private static Amount computed(Object a, Object b, BinaryOperator<BigDecimal> operation) {
    BigDecimal exact = operation.apply(decimal(a), decimal(b));
    boolean isWhole = plain(a) instanceof Long && plain(b) instanceof Long;
    Set<Long> from = new HashSet<>(from(a));
    from.addAll(from(b));
    return new Amount(isWhole ? (Number) exact.longValueExact() : exact, true, from);
  }

  private static BigDecimal decimal(Object number) {
    return new BigDecimal(((Number) plain(number)).toString());
  }
}
