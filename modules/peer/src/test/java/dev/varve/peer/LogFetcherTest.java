package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogFetcherTest {
  @Test
  void aSmallHeapHasOneFetchAndOneMoreBesideASlowOne() {
    SimWorld world = new SimWorld(1);
    SimHost host = world.host("peer", Role.PEER);
    host.limitHeap(416 << 20);
    assertThat(host.heapBytes()).isLessThan(768 << 20);
    List<CompletableFuture<Batch>> begun = new ArrayList<>();
    Object stored =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StoredDatabase.class},
            (_, method, _) -> {
              if (method.getName().equals("probeLog")) {
                return Unit.done();
              }
              begun.add(new CompletableFuture<>());
              return begun.getLast();
            });
    LogFetcher fetcher = new LogFetcher(host, (StoredDatabase) stored);
    for (int i = 0; i < 10; i++) {
      host.spawn(() -> host.await(fetcher.start(0, 1, false)));
    }

    world.runFor(Duration.ofMillis(500));
    assertThat(begun).hasSize(1);
    world.runFor(Duration.ofSeconds(10));
    assertThat(begun).hasSize(2);
    for (int size = 3; size <= 10; size++) {
      begun.getLast().complete(Batch.watermark(Position.start(true)));
      world.runFor(Duration.ofMillis(1));
      assertThat(begun).hasSize(size);
    }
  }
}
