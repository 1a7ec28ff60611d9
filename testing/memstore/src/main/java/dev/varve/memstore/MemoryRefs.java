package dev.varve.memstore;

import dev.varve.storage.Refs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Refs in a map. */
public final class MemoryRefs implements Refs {
  private volatile long generation;
  private final Map<String, Ref> refs = new HashMap<>();

  @Override
  public CompletableFuture<Ref> peek(String name) {
    return read(name);
  }

  @Override
  public synchronized CompletableFuture<Ref> read(String name) {
    return CompletableFuture.completedFuture(refs.getOrDefault(name, Ref.ABSENT));
  }

  /** Gives a ref an earlier value again, as a recovery may. */
  public synchronized void putBack(String name, Ref earlier) {
    refs.put(name, earlier);
  }

  @Override
  public synchronized CompletableFuture<Boolean> compareAndSet(
      String name, long expectedVersion, byte[] bytes) {
    boolean current = refs.getOrDefault(name, Ref.ABSENT).version() == expectedVersion;
    if (current) {
      refs.put(name, new Ref(expectedVersion + 1, bytes.clone()));
    }
    return CompletableFuture.completedFuture(current);
  }

  @Override
  public synchronized CompletableFuture<Boolean> replace(String name, Ref expected, byte[] bytes) {
    return Arrays.equals(refs.getOrDefault(name, Ref.ABSENT).bytes(), expected.bytes())
        ? compareAndSet(name, expected.version(), bytes)
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public long generation() {
    return generation;
  }

  public void changeGroup() {
    generation = 2;
  }
}
