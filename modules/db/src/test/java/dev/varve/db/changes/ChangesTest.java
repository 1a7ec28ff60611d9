package dev.varve.db.changes;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.NAME;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.NUMBER;
import static dev.varve.db.Ledger.PARTY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangesTest {
  private static final long CLAIM = Ids.of(1, 0);
  private static final long NOTE = Ids.of(1, 1);
  private static final long MOVED_IN = Ids.of(2, 5);
  private static final long ANN = Ids.of(3, 0);

  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);
  private Db db;

  @BeforeEach
  void writeAStory() {
    ledger
        .set(CLAIM, NUMBER, "C-1")
        .set(CLAIM, NOTES, NOTE)
        .set(NOTE, BODY, "hail")
        .set(CLAIM, PARTY, ANN)
        .commit();
    ledger.set(NOTE, BODY, "wind").set(Ids.transaction(3), BuiltIns.TX_USER, "ann").commit();
    ledger
        .retract(CLAIM, NOTES, NOTE)
        .retract(NOTE, BODY, "wind")
        .set(CLAIM, NOTES, MOVED_IN)
        .commit();
    ledger.set(MOVED_IN, BODY, "roof").commit();
    ledger.set(ANN, NAME, "Ann").set(Ids.transaction(3), BuiltIns.TX_USER, "forged").commit();
    storage.index(6);
    db = storage.open(new SimWorld(1).host("peer", Role.PEER), DbConfig.defaults()).latest();
  }

  @Test
  void aHistoryHasItsComponentsChangesOldestFirst() {
    assertThat(Changes.history(db, CLAIM, BODY, true, Changes.Start.at(3), 100))
        .isEqualTo(
            new Changes.Page(
                List.of(
                    new Datom(NOTE, BODY, "hail", 3, false),
                    new Datom(NOTE, BODY, "wind", 3, true),
                    new Datom(NOTE, BODY, "wind", 4, false),
                    new Datom(MOVED_IN, BODY, "roof", 5, true)),
                null));
  }

  @Test
  void aPageCanEndInsideATransaction() {
    Changes.Page first = Changes.history(db, CLAIM, Scan.ANY, false, Changes.Start.at(0), 2);
    Changes.Page second = Changes.history(db, CLAIM, Scan.ANY, false, first.next(), 2);

    assertThat(first.next()).isEqualTo(new Changes.Start(2, 2));
    assertThat(second.datoms())
        .containsExactly(
            new Datom(CLAIM, PARTY, ANN, 2, true), new Datom(CLAIM, NOTES, NOTE, 4, false));
    assertThat(second.next()).isEqualTo(new Changes.Start(4, 1));
  }

  @Test
  void aDiffLeavesOutWhatCameAndWent() {
    assertThat(Changes.diff(db.asOf(2), db, CLAIM))
        .containsExactly(
            new Datom(NOTE, BODY, "hail", 3, false),
            new Datom(CLAIM, NOTES, NOTE, 4, false),
            new Datom(CLAIM, NOTES, MOVED_IN, 4, true),
            new Datom(MOVED_IN, BODY, "roof", 5, true));
    assertThatThrownBy(() -> Changes.diff(db, db.asOf(2), CLAIM))
        .hasMessageContaining("forward in time");
  }

  @Test
  void theStampsOfAThousandTransactionsAreOneFetch() {
    List<Long> transactions = new ArrayList<>();
    while (transactions.size() < 1000) {
      ledger.set(NOTE, BODY, "draft " + ledger.t()).commit();
      transactions.add(ledger.t());
    }
    storage.index(ledger.t());
    db = storage.open(new SimWorld(1).host("peer", Role.PEER), DbConfig.defaults()).latest();

    assertThat(Changes.stamps(db, rowsOf(transactions), (t, _) -> t))
        .containsOnlyKeys(transactions);
    assertThat(storage.fetches).hasValue(1);
  }

  @Test
  void stampsAreOneFetchAndShowWhatEachTransactionItselfWrote() {
    assertThat(
            Changes.stamps(
                db, rowsOf(List.of(3L, 2L, 3L)), (_, own) -> own.stream().map(Datom::v).toList()))
        .containsOnly(
            Map.entry(2L, List.of(Instants.ofMicros(20), "app-2")),
            Map.entry(3L, List.of(Instants.ofMicros(30), "app-0", "ann")));
    assertThat(storage.fetches).hasValue(1);
  }

  private static List<Datom> rowsOf(List<Long> transactions) {
    return transactions.stream().map(t -> new Datom(NOTE, BODY, "a row", t, true)).toList();
  }
}
