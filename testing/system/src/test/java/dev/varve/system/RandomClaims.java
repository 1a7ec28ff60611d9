package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Values;
import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A small schema of claims, with random changes to them and random lists of them. */
final class RandomClaims {
  static final int CLAIMS = 400;
  static final List<String> ATTRIBUTES =
      List.of("status", "queue", "tags", "desk", "days", "amount");
  static final String SCHEMA =
      """
      [{:db/ident :c/number :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :c/status :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/queue :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/tags :db/valueType :db.type/long :db/cardinality :db.cardinality/many :db/index true}
       {:db/ident :c/desk :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
       {:db/ident :c/days :db/valueType :db.type/long :db/cardinality :db.cardinality/one}
       {:db/ident :c/amount :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/parts :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}]
      """;

  private RandomClaims() {}

  /** Asks for a random list, and checks the rows that come back. */
  static void checkList(
      long t, Replayed facts, Random random, Function<String, Iterable<@Nullable Object>> ask) {
    List<String> names = new ArrayList<>(ATTRIBUTES);
    Collections.shuffle(names, random);
    Object first = value(random, names.get(0));
    Object second = value(random, names.get(1));
    String key = random.nextBoolean() ? "number" : names.get(2);
    List<String> shown = names.subList(3, 5);
    int limit = random.nextBoolean() ? 3 : 1000;
    String query =
        "[:find ?k ?c (pull ?c [:c/%s :c/%s]) :where [?c :c/%s ?k] [?c :c/%s %s] [?c :c/%s %s] :limit %d]"
            .formatted(
                shown.getFirst(),
                shown.getLast(),
                key,
                names.get(0),
                Edn.print(first),
                names.get(1),
                Edn.print(second),
                limit);
    List<List<Object>> expected = new ArrayList<>();
    for (long e : facts.holders(names.get(0), first)) {
      if (facts.of(e, names.get(1)).contains(second)) {
        List<?> values = shown.stream().map(name -> List.copyOf(facts.of(e, name))).toList();
        facts.of(e, key).forEach(k -> expected.add(List.of(k, e, values)));
      }
    }
    expected.sort(Values::compare);
    List<Object> found = new ArrayList<>();
    for (Object item : ask.apply(query)) {
      List<?> row = (List<?>) Objects.requireNonNull(item);
      found.add(
          List.of(
              row.get(0),
              row.get(1),
              shown.stream().map(name -> values(row.get(2), name)).toList()));
    }
    assertThat(Values.key(found))
        .as("%s at %d", query, t)
        .isEqualTo(Values.key(expected.subList(0, Math.min(limit, expected.size()))));
  }

  static List<?> values(@Nullable Object pulled, String name) {
    return switch (pulled instanceof Map<?, ?> map ? map.get(Keyword.of("c/" + name)) : null) {
      case null -> List.of();
      case List<?> many -> many;
      case Map<?, ?> ref -> List.copyOf(ref.values());
      case Object one -> List.of(one);
    };
  }

  static String change(Random random, Replayed now) {
    StringBuilder data = new StringBuilder("[");
    for (long number :
        random.longs(3, random.nextInt(4) == 0 ? 20 : CLAIMS).distinct().limit(6).toArray()) {
      List<Long> holders = now.holders("number", number);
      boolean hasPart = number % 4 == 0;
      if (holders.isEmpty()) {
        data.append(
            "{:c/number %d %s :c/parts [%s]}"
                .formatted(number, all(random), hasPart ? "{" + all(random) + "}" : ""));
        continue;
      }
      String name = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
      long e = holders.getFirst() + (hasPart && random.nextBoolean() ? 1 : 0);
      data.append(
          random.nextInt(5) == 0
              ? "[:db/retract %d :c/%s]".formatted(e, name)
              : "[:db/add %d :c/%s %s]".formatted(e, name, Edn.print(value(random, name))));
    }
    return data.append("]").toString();
  }

  /** Passes a status on to other claims, so that a run has far more holders than any moment. */
  static String turnOver(Random random, Replayed now) {
    StringBuilder data = new StringBuilder("[");
    for (long status = 0; status < 3; status++) {
      for (long e : now.holders("status", status)) {
        if (random.nextInt(status == 0 ? 2 : 20) == 0) {
          data.append("[:db/add %d :c/status %d]".formatted(e, status == 0 ? 1 : 0));
        }
      }
    }
    return data.append("]").toString();
  }

  static String oneQueueEach(Replayed now) {
    StringBuilder data = new StringBuilder("[");
    for (long queue = 0; queue < 3; queue++) {
      for (long e : now.holders("queue", queue)) {
        if (!now.of(e, "queue").iterator().next().equals(queue)) {
          data.append("[:db/retract %d :c/queue %d]".formatted(e, queue));
        }
      }
    }
    return data.append("]").toString();
  }

  private static String all(Random random) {
    return ATTRIBUTES.stream()
        .map(name -> ":c/" + name + " " + Edn.print(value(random, name)))
        .collect(Collectors.joining(" "));
  }

  static Object value(Random random, String name) {
    long value = random.nextInt(3);
    return switch (name) {
      case "desk" -> Ids.of(1 + value, 0);
      case "amount" -> BigDecimal.valueOf(value).setScale(random.nextInt(3));
      default -> value;
    };
  }
}
