package dev.varve.db.pull;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.NAME;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.PARTY;
import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.Ledger;
import dev.varve.db.RealStorage;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shortcuts that a pull takes through lists of thousands. */
class LongListsTest {
  private static final long CLAIM = Ids.of(1, 0);

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();

  /** Takes how many values each transaction adds or removes among the lowest. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 40, 300})
  void aPageOfAGrowingListIsRightAtEveryT(int disturbed) {
    Random random = new Random(disturbed);
    TieredDb tiered = TieredDb.empty(host, DbConfig.defaults());
    TreeSet<Long> holding = new TreeSet<>();
    Map<Long, List<Long>> expected = new HashMap<>();
    long next = 0;
    for (int added : new int[] {3000, 3000, 3000, 3000, 20, 1200, 300, 5, 5}) {
      Set<Long> touched = new HashSet<>();
      for (int i = 0; i < disturbed && next > 0; i++) {
        long value = random.nextLong(-3, 3L * disturbed);
        if (!touched.add(value)) {
          continue;
        }
        if (holding.add(value)) {
          ledger.set(CLAIM, TAGS, value);
        } else {
          holding.remove(value);
          ledger.retract(CLAIM, TAGS, value);
        }
      }
      for (int i = 0; i < added; i++, next += 2) {
        ledger.set(CLAIM, TAGS, next);
        holding.add(next);
      }
      expected.put(ledger.commit().t(), List.copyOf(holding));
      // Reading after each transaction leaves the history in several layers.
      Db db = ledger.feed(tiered);
      expected.forEach((t, values) -> {
        int offset = random.nextInt(2) * random.nextInt(2000);
        int limit = 1 + random.nextInt(30);
        String pattern = "[[:claim/tags :offset %d :limit %d]]".formatted(offset, limit);
        assertThat(Pull.pull(db.asOf(t), PullPattern.parse(pattern), CLAIM))
            .containsValue(values.subList(offset, offset + limit));
      });
    }
  }

  /** Takes how many parties 100 payments name between them, and how many are read by value. */
  @ParameterizedTest
  @CsvSource({"5, 0", "100, 100"})
  void onlyEntitiesThatAreNotSharedAreReadByValue(int parties, double searched) {
    for (int i = 0; i < 100; i++) {
      long payment = Ids.of(1, 1 + i);
      long party = Ids.of(2 + i % parties, 0);
      ledger.set(CLAIM, NOTES, payment).set(payment, PARTY, party);
      if (i < parties) {
        ledger.set(party, NAME, "party " + i);
      }
    }
    long t = ledger.commit().t();
    RealStorage storage = new RealStorage(host, RunConfig.defaults());
    storage.flush(ledger.frames, ledger.schema(t));
    Db db = ledger.feed(storage.open(DbConfig.defaults()));
    PullPattern pattern = PullPattern.parse("[{:claim/notes [{:claim/party [:party/name]}]}]");

    assertThat(Pull.pull(db, pattern, CLAIM).toString()).contains("party " + (parties - 1));
    assertThat(host.metrics().values().get("db_searched_entities")).isEqualTo(searched);
  }

  @Test
  void aGreatManyReferrersAreReadByAttribute() {
    List<Object> expected = new ArrayList<>();
    for (int i = 0; i < 45_000; i++) {
      long e = Ids.of(2 + i, 0);
      Map<Keyword, Object> row = new HashMap<>();
      if (i % 3 > 0) {
        ledger.set(e, NAME, "name " + i);
        row.put(new Keyword("party/name"), "name " + i);
      }
      if (i % 2 > 0) {
        ledger.set(e, BODY, "body " + i);
        row.put(new Keyword("text"), "body " + i);
      }
      if (i % 7 > 0) {
        ledger.set(e, PARTY, CLAIM);
        expected.addAll(row.isEmpty() ? List.of() : List.of(row));
      }
    }
    long t = ledger.set(CLAIM, NAME, "carrier").commit().t();
    ledger.set(Ids.of(3, 0), NAME, "later").commit();
    RealStorage storage = new RealStorage(host, RunConfig.defaults());
    storage.flush(ledger.frames.subList(0, (int) t), ledger.schema(t));
    Db db = ledger.feed(storage.open(DbConfig.defaults()));
    PullPattern pattern =
        PullPattern.parse("[{:claim/_party [:party/name [:note/body :as :text]]}]");

    assertThat(Pull.pull(db.asOf(t), pattern, CLAIM)).containsValue(expected);
    assertThat(host.metrics().values().get("db_searched_entities")).isZero();
    expected.set(0, Map.of(new Keyword("party/name"), "later", new Keyword("text"), "body 1"));
    assertThat(Pull.pull(db, pattern, CLAIM)).containsValue(expected);
  }
}
