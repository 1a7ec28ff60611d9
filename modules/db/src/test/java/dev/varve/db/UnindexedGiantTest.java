package dev.varve.db;

import static dev.varve.db.Ledger.BODY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.changes.Changes;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import org.junit.jupiter.api.Test;

/** Whether a read is too large does not depend on how far the indexer has got. */
class UnindexedGiantTest {
  private static final long NOTE = Ids.of(1, 0);

  @Test
  void aPageOfItsHistoryAndADiffFitAsTheyWouldOnceIndexed() {
    Host host = new SimWorld(1).host("peer", Role.PEER);
    Ledger ledger = new Ledger();
    long firstT = ledger.t() + 1;
    for (int revision = 0; revision < 1000; revision++) {
      ledger.set(NOTE, BODY, revision + "x".repeat(2000)).commit();
    }
    Db db =
        ledger.feed(
            TieredDb.empty(
                host, new DbConfig(1 << 20, 1 << 20, 1 << 10, 1 << 10, 1 << 14, 4 << 20)));

    assertThat(Changes.history(db, NOTE, Scan.ANY, true, Changes.Start.at(0), 3).datoms())
        .extracting(Datom::t)
        .containsExactly(firstT, firstT + 1, firstT + 1);
    assertThat(Changes.diff(db.asOf(firstT), db, NOTE)).hasSize(2);
    assertThat(host.metrics().values().get("db_read_bytes")).isZero();
  }
}
