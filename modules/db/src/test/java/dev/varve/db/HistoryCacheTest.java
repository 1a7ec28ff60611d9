package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys that are not held whole. */
class HistoryCacheTest {
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);

  /** A peer's schema comes from relays, and may be newer or older than that of its own runs. */
  @Test
  void aValueThatIsAskedForBeforeItsIndexIsHeardOfLeavesNoWrongEntry() {
    storage.index(ledger.set(Ids.of(1, 0), Ledger.NAME, "Ada").commit().t());
    TieredDb db = open();
    ledger.set(Ids.of(2, 0), Ledger.NAME, "Ada").commit();
    ledger.feed(db);
    Key key = Key.value(Ledger.NAME, "Ada");
    History early = db.load(List.of(key), ledger.t()).join().get(key);
    ledger.set(Ledger.NAME, BuiltIns.INDEX, true).commit();

    assertThat(Ledger.list(ledger.feed(db).scan(Scan.value(Ledger.NAME, "Ada"))))
        .map(Datom::e)
        .containsExactly(Ids.of(1, 0), Ids.of(2, 0));
    assertThat(early).isSameAs(History.GIANT);
  }

  @ParameterizedTest(name = "read after each {0}")
  @ValueSource(ints = {1, 24})
  void aFamilyOfAFewHugeValuesInNoveltyIsReadByEntity(int readEvery) {
    storage.index(ledger.t());
    TieredDb db = open();
    long claim = Ids.of(1, 0);
    String body = "x".repeat(900_000);
    ledger.set(claim, Ledger.NUMBER, "C-1").commit();
    for (int member = 1; member <= 24; member++) {
      ledger.set(claim + member, Ledger.BODY, body).commit();
      if (member % readEvery == 0) {
        assertThat(ledger.feed(db).facts(claim)).map(Datom::v).containsExactly("C-1");
      }
    }

    assertThat(db.peek(Key.holding(claim), ledger.t())).isSameAs(History.GIANT);
    assertThat(db.latest().facts(claim + 24).getFirst().v().equals(body)).isTrue();
  }

  private TieredDb open() {
    return storage.open(new SimWorld(1).host("peer", Role.PEER), DbConfig.defaults());
  }
}
