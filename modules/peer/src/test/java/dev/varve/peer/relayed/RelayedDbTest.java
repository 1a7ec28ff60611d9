package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.CacheFile;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RelayedDbTest {
  private final CompletableFuture<Unit> reading = new CompletableFuture<>();
  private final CompletableFuture<Boolean> read = new CompletableFuture<>();

  @Test
  void nobodyWaitsForAnothersLookAtTheFile() {
    SimHost host = new SimWorld(1).host("peer", Role.PEER);
    Address at = new Address("relay", 1);
    Cluster cluster =
        new Cluster(
            new UUID(0, 0), List.of(new Cluster.Node("relay", Role.RELAY, at, at, false, false)));
    RelayedDb db = new RelayedDb(host, new Relays(host, cluster, () -> null), null, 1 << 20, null);
    db.file.replace(
        new LocalFile.Opened(0, new FileReader(slow(), new CacheFile(64 << 20), host.metrics())));
    db.file.permit(true);
    try {
      Thread.startVirtualThread(db::hearFromFile);
      assertThat(reading).succeedsWithin(Duration.ofSeconds(20));

      assertThat(CompletableFuture.supplyAsync(db::hearFromFile, Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(10))
          .isEqualTo(false);
    } finally {
      read.complete(false);
    }
  }

  private SharedMemory.Reader slow() {
    return new SharedMemory.Reader() {
      @Override
      public boolean read(long offset, byte[] into, int start, int length) {
        reading.complete(Unit.UNIT);
        return read.join();
      }

      @Override
      public void close() {}
    };
  }
}
