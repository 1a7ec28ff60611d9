package dev.varve.relay.serve;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.relay.store.Changes;
import dev.varve.relay.store.FamilyStore;
import dev.varve.relay.store.Pages;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryBackendTest {
  private static final int FAMILIES = 20_000;

  private final Host host = new SimWorld(1).host("relay", Role.RELAY);
  private final TieredDb tiered = TieredDb.empty(host, DbConfig.defaults());
  private final FamilyStore store =
      new FamilyStore(new Pages(256L * Pages.PAGE_BYTES), 1 << 20, 1 << 18);
  private final RelayDb db = new RelayDb(tiered, store, host);

  private volatile long loading = 1;

  @Test
  void aValueThatWasReadWhileItsFamilyWasLoadedIsNotGivenOnceItIsReplaced() {
    List<Datom> old = setAll(1, "old");
    CompletableFuture<?> loader =
        CompletableFuture.runAsync(() -> {
          for (Datom datom : old) {
            loading = Ids.family(datom.e());
            Changes.append(store, datom);
          }
        });
    while (!loader.isDone()) {
      Db list = valueAt(1);
      for (int i = 0; i < 500; i++) {
        long family = loading;
        assertThat(list.facts(Ids.of(family, 0), Changes.A).getFirst().v()).isEqualTo("old");
      }
    }

    // The store is small, so nearly all have been pushed out by now.
    List<Datom> changes = setAll(2, "new");

    assertThat(changes)
        .filteredOn(change -> !valueAt(2).facts(change.e(), Changes.A).equals(List.of(change)))
        .isEmpty();
  }

  private List<Datom> setAll(long t, String value) {
    List<Datom> datoms =
        LongStream.rangeClosed(1, FAMILIES)
            .filter(family -> !store.holds(family))
            .mapToObj(family -> new Datom(Ids.of(family, 0), Changes.A, value, t, true))
            .toList();
    tiered.append(Frame.of(t, t, datoms, Map.of(), 0));
    return datoms;
  }

  private Db valueAt(long t) {
    return new QueryBackend(db, true).value(t, Schema.BUILT_IN, FAMILIES);
  }
}
