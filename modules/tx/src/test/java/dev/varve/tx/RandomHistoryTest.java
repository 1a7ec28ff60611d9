package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Random transactions over a few entities and values, so that they collide. Each is planned and
 * warmed some transactions before its turn, as a writer does it.
 */
class RandomHistoryTest {
  private static final List<String> ATTRIBUTES =
      List.of(
          "claim/number",
          "claim/alias",
          "claim/code",
          "claim/amount",
          "claim/tags",
          "claim/related",
          "claim/notes",
          "review/of");

  private record Early(TxRequest request, Plan plan) {}

  @Test
  void aPlanMadeEarlyGivesWhatAFreshOneDoesAndTheFactsStaySound() {
    int committed = 0;
    int drafted = 0;
    int moved = 0;
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      // The smaller summary holds a few families, and the fresh ledger has none.
      Ledger early = new Ledger(true, seed % 2 == 0 ? 1 << 20 : 1500);
      Ledger fresh = new Ledger(true, 0);
      early.tx(Ledger.CLAIMS);
      fresh.tx(Ledger.CLAIMS);
      Set<List<Object>> holding = new HashSet<>();
      Deque<Early> inFlight = new ArrayDeque<>();
      for (int step = 0; step < 300; step++) {
        TxRequest request = request(random);
        Plan plan = early.rules.plan(early.db(), EncodedRequest.of(request));
        outcome(() -> warm(early, plan));
        inFlight.add(new Early(request, plan));
        while (inFlight.size() > random.nextInt(12)) {
          Early next = inFlight.remove();
          long nextFamily = early.db().nextFamily();
          Object outcome = outcome(() -> early.commit(next.plan()));
          assertThat(outcome)
              .as("seed %d", seed)
              .isEqualTo(outcome(() -> fresh.commit(next.request())));
          if (outcome instanceof Frame frame) {
            committed++;
            drafted += early.asRehearsed ? 1 : 0;
            moved += early.asRehearsed && early.db().nextFamily() > nextFamily ? 1 : 0;
            checkSound(frame, holding, early.db().schema());
          }
        }
      }
    }
    assertThat(committed).isBetween(3000, 9000);
    assertThat(drafted).isGreaterThan(100);
    assertThat(moved).as("drafts that start families").isGreaterThan(100);
  }

  private static Plan warm(Ledger ledger, Plan plan) {
    ledger.keep(ledger.rules.firstReads(ledger.db(), plan));
    ledger.keep(ledger.rules.secondReads(ledger.db(), plan));
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    return plan;
  }

  private static Object outcome(Supplier<Object> attempt) {
    try {
      return attempt.get();
    } catch (VarveException e) {
      return e.getMessage();
    }
  }

  /** Nothing is redundant or contradictory, and cardinality and uniqueness hold afterwards. */
  private static void checkSound(Frame frame, Set<List<Object>> holding, Schema schema) {
    Set<List<Object>> touched = new HashSet<>();
    for (Datom datom : frame.datoms()) {
      if (!Ids.isTransaction(datom.e())) {
        List<Object> fact = List.of(datom.e(), datom.a(), Values.key(datom.v()));
        assertThat(touched.add(fact)).isTrue();
        assertThat(datom.added() ? holding.add(fact) : holding.remove(fact)).isTrue();
      }
    }
    Set<List<Object>> fields = new HashSet<>();
    Set<List<Object>> values = new HashSet<>();
    for (List<Object> fact : holding) {
      Attribute attribute = schema.attributeOf((Integer) fact.get(1));
      assertThat(attribute.many() || fields.add(fact.subList(0, 2))).isTrue();
      assertThat(!attribute.isUnique() || values.add(fact.subList(1, 3))).isTrue();
    }
  }

  private static TxRequest request(Random random) {
    List<Object> data = new ArrayList<>();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      String a = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
      Object e = entity(random);
      data.add(
          switch (random.nextInt(12)) {
            case 0 -> List.of("db/retractEntity", e);
            case 1 -> List.of("db/retract", e, a);
            case 2 -> List.of("db/retract", e, a, value(random, a));
            case 3 -> Arrays.asList("db/cas", e, "claim/code", null, random.nextLong(6));
            case 4, 5 ->
                Map.of(
                    "db/id",
                    "t" + random.nextInt(3),
                    "claim/number",
                    value(random, "claim/number"));
            default -> List.of("db/add", e, a, value(random, a));
          });
    }
    return TxRequest.of(data);
  }

  private static Object entity(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> List.of("claim/number", value(random, "claim/number"));
      case 1 -> Ids.of(random.nextInt(1, 8), 0);
      default -> "t" + random.nextInt(3);
    };
  }

  private static Object value(Random random, String attribute) {
    return switch (attribute) {
      case "claim/code" -> random.nextLong(6);
      case "claim/amount" -> BigDecimal.valueOf(random.nextInt(3)).setScale(random.nextInt(3));
      case "claim/related", "review/of" -> random.nextInt(8) == 0 ? "db/tx" : entity(random);
      case "claim/notes" -> entity(random);
      default -> "v" + random.nextInt(6);
    };
  }
}
