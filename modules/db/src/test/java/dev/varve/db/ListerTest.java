package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A relay lists for peers that have adopted different roots, from sieves that they all share. */
class ListerTest {
  private static final long PARTY = Ids.of(1, 0);
  private static final long CLOSED_CLAIM = Ids.of(7, 0);
  private static final long PART = Ids.of(9, 1);
  private static final Keyword OPEN = new Keyword("open");
  private static final Keyword CLOSED = new Keyword("closed");

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("relay", Role.RELAY);
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);

  @Test
  void aReopenedClaimIsSparedForAPeerWithAnOlderRoot() {
    for (int family = 2; family < 1200; family++) {
      ledger
          .set(Ids.of(family, 0), Ledger.PARTY, PARTY)
          .set(Ids.of(family, 0), Ledger.STATUS, OPEN);
    }
    // Bitmaps leave a part in doubt, which repays the scan for spans.
    ledger.set(PART, Ledger.PARTY, PARTY).set(PART, Ledger.STATUS, OPEN).commit();
    ledger.set(CLOSED_CLAIM, Ledger.STATUS, CLOSED).commit();
    Runs older = storage.index(ledger.commit().t());
    Lister lister =
        new Lister(
            host,
            older,
            () -> CompletableFuture.completedFuture(older),
            DbConfig.defaults(),
            new KnownValues(1 << 16));
    for (int i = 0; i < 100; i++) {
      list(lister, older, PARTY, List.of());
      world.runFor(Duration.ofMillis(1));
    }
    assertThat(host.metrics().counts()).containsEntry("db_spans", 1L);

    long reopenedT = ledger.set(CLOSED_CLAIM, Ledger.STATUS, OPEN).commit().t();
    list(lister, storage.index(reopenedT), Ids.of(2, 0), List.of());

    assertThat(list(lister, older, PARTY, List.of(CLOSED_CLAIM)).doubtful())
        .map(Datom::e)
        .containsExactlyInAnyOrder(PART, CLOSED_CLAIM);
  }

  private Listing.Found list(Lister lister, Runs runs, long party, List<Long> spared) {
    Listing.Wish wish =
        new Listing.Wish(
            List.of(new Listing.Value(Ledger.STATUS, OPEN)), List.of(), 0, Scan.ANY, false);
    Listing listing =
        new Listing(new Listing.Value(Ledger.PARTY, party), runs.indexedT(), wish, spared);
    return world.run(() -> lister.list(runs, listing));
  }
}
