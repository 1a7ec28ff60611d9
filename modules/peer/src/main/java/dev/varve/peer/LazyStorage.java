package dev.varve.peer;

import dev.varve.index.root.StoredDatabase;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Batch;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Backoff;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.TailClient;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A peer's reader of storage, which is made when it is first needed. A peer that only reads through
 * relays never loads its code or its caches. Thread-safe.
 */
final class LazyStorage implements StoredDatabase {
  private final Host host;
  private final Cluster cluster;
  private final TailClient tail;
  private final RunConfig config;
  private @Nullable StoredReader reader;

  LazyStorage(Host host, Cluster cluster, TailClient tail, RunConfig config) {
    this.host = host;
    this.cluster = cluster;
    this.tail = tail;
    this.config = config;
  }

  synchronized StoredReader reader() {
    if (reader == null) {
      SegmentClient segments = new SegmentClient(host, cluster, tail);
      reader = new StoredReader(host, tail, tail, Backoff.around(host, segments), config);
    }
    return reader;
  }

  @Override
  public CompletableFuture<Opened> newest() {
    return reader().newest();
  }

  @Override
  public CompletableFuture<Batch> log(long afterT, int maxBytes) {
    return reader().log(afterT, maxBytes);
  }

  @Override
  public CompletableFuture<Unit> probeLog(long afterT) {
    return reader().probeLog(afterT);
  }
}
