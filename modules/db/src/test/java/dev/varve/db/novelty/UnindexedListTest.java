package dev.varve.db.novelty;

import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.Ledger;
import dev.varve.db.TieredDb;
import dev.varve.db.changes.Changes;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import org.junit.jupiter.api.Test;

class UnindexedListTest {
  private static final long CLAIM = Ids.of(1, 0);
  private static final int BATCHES = 40;
  private static final int VALUES = 5000;

  @Test
  void aListThatNoReadCouldHoldIsReadBeforeItIsIndexed() {
    Ledger ledger = new Ledger();
    for (int batch = 0; batch < BATCHES; batch++) {
      for (long i = 0; i < VALUES; i++) {
        ledger.set(CLAIM, TAGS, i * BATCHES + batch);
      }
      ledger.commit();
      ledger.retract(CLAIM, TAGS, (long) batch).commit();
    }
    DbConfig config = new DbConfig(1 << 20, 1 << 20, 1 << 10, 1 << 10, 1 << 14, 8 << 20);
    Db db = ledger.feed(TieredDb.empty(new SimWorld(1).host("peer", Role.PEER), config));
    Scan all = Scan.entity(CLAIM, TAGS);

    assertThat(Changes.diff(db.asOf(db.t() - 2), db, CLAIM)).hasSize(VALUES - 1);
    assertThat(Ledger.list(db.history(all, 0))).isEqualTo(ledger.history(all, 0, db.t()));
  }
}
