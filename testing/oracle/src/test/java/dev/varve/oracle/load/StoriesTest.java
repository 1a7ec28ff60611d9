package dev.varve.oracle.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.oracle.JsonShape;
import dev.varve.oracle.reference.Outcome;
import dev.varve.oracle.reference.ReferenceDb;
import dev.varve.oracle.reference.Snapshot;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Holds the generator's own account of a claim against what its transactions really do. */
class StoriesTest {
  private static final StandardLoad LOAD = StandardLoad.of(new Scale(5, 6, 90));
  private static final ReferenceDb DB = new ReferenceDb();

  static {
    for (long t = 1; t <= LOAD.past().lastT(); t++) {
      List<?> data = (List<?>) JsonShape.of(LOAD.past().transaction(t).data());
      assertThat(DB.transact(data.subList(0, data.size() - 1)))
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  @Test
  void eachWriteLeavesTheViewAndHasTheFactsThatItsStoryGives() {
    for (long tick = 0; tick < LOAD.scale().pastTicks(); tick++) {
      Write write = LOAD.schedule().at(tick);
      long t = LOAD.past().tOf(tick);
      assertThat(withoutIds(DB.pull(t, ClaimsSchema.WHOLE_CLAIM, write.claim().lookupRef())))
          .isEqualTo(withoutIds(JsonShape.of(LOAD.stories().view(write.claim(), write.version()))));
      assertThat(
              DB.now().history().stream()
                  .filter(datom -> datom.t() == t)
                  .map(datom -> datom.a() + datom.added()))
          .containsExactlyInAnyOrderElementsOf(
              LOAD.stories().history(write.claim(), write.version()).getLast().stream()
                  .map(row -> row.attribute() + row.added())
                  .toList());
    }
  }

  @Test
  void reportsMatchASearchOfEveryClaim() {
    for (long ticks = 1; ticks <= LOAD.scale().pastTicks(); ticks += 11) {
      Snapshot db = DB.asOf(LOAD.past().tOf(ticks - 1));
      List<Map<String, Object>> claims =
          db.facts().stream()
              .filter(fact -> fact.a().equals(ClaimsSchema.NUMBER))
              .sorted(Comparator.comparing(fact -> (String) fact.v()))
              .map(fact -> DB.pull(db.t(), List.of("*"), fact.e()))
              .toList();
      Reports.Versions versions = LOAD.reports().after(ticks);
      assertThat(LOAD.reports().worklist(0, versions))
          .isEqualTo(numbers(claims, claim -> claim.containsValue(ClaimsSchema.OPEN)));
      for (int party = 0; party < LOAD.people().parties(); party++) {
        Object ref = Map.of("db/id", db.resolve(LOAD.people().party(party).lookupRef()));
        assertThat(LOAD.reports().claimsOf(party, versions))
            .isEqualTo(
                numbers(
                    claims, claim -> ((List<?>) claim.get(ClaimsSchema.PARTIES)).contains(ref)));
      }
      for (Map<String, Object> pulled : claims) {
        Claim claim = Claim.parse((String) pulled.get(ClaimsSchema.NUMBER));
        assertThat(
                LOAD.reports()
                    .totals(claim, versions.of().applyAsInt(claim))
                    .getOrDefault("payment", BigDecimal.ZERO))
            .isEqualTo(
                ((List<?>) pulled.getOrDefault("claim/payments", List.of()))
                    .stream()
                        .map(payment ->
                            new BigDecimal((String) ((Map<?, ?>) payment).get("payment/amount")))
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
      }
    }
  }

  private static List<Object> numbers(
      List<Map<String, Object>> claims, Predicate<Map<String, Object>> wanted) {
    return claims.stream().filter(wanted).map(claim -> claim.get(ClaimsSchema.NUMBER)).toList();
  }

  private static Object withoutIds(Object tree) {
    if (tree instanceof Map<?, ?> map) {
      Map<Object, Object> kept = new HashMap<>();
      map.forEach((key, value) -> kept.put(key, withoutIds(value)));
      kept.remove("db/id");
      return kept;
    }
    return tree instanceof List<?> list
        ? list.stream().map(StoriesTest::withoutIds).collect(Collectors.toSet())
        : tree;
  }
}
