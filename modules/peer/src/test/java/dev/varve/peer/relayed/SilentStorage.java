package dev.varve.peer.relayed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import java.util.concurrent.CompletableFuture;

/** Storage that never answers. */
final class SilentStorage implements StoredDatabase {
  int opens;

  @Override
  public CompletableFuture<Opened> newest() {
    opens++;
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Batch> log(long afterT, int maxBytes) {
    return new CompletableFuture<>();
  }
}
