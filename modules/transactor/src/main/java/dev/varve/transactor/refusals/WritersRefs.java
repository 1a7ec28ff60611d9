package dev.varve.transactor.refusals;

import dev.varve.index.refusal.RefusalRefs.Slot;
import dev.varve.index.refusal.RefusalRefs.Start;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One writer's use of the refs that hold refusals. It never replaces a later writer's value. Each
 * ref is for one task at a time, and the methods that return no future block.
 */
public final class WritersRefs {
  final long epoch;
  private final Host host;
  private final Refs refs;
  private final Map<String, Long> versions = new ConcurrentHashMap<>();

  public WritersRefs(Host host, Refs refs, long epoch) {
    this.host = host;
    this.refs = refs;
    this.epoch = epoch;
  }

  long recoveries() {
    return refs.recoveries();
  }

  CompletableFuture<RefReader.Ref> read(String name) {
    return refs.read(name)
        .thenApply(ref -> {
          long writer = Start.of(ref).epoch();
          if (writer > epoch) {
            throw new VarveException(ErrorCode.FENCED, "epoch " + writer + " has begun");
          }
          versions.put(name, ref.version());
          return ref;
        });
  }

  /** Returns a ref's value, which no earlier writer can change from now on. */
  <T> T takeOver(Slot<T> slot) {
    while (true) {
      T value = slot.decode(host.await(read(slot.name())));
      if (swap(slot.name(), slot.encode(epoch, value))) {
        return value;
      }
    }
  }

  /** Sets a ref, unless it has changed since this writer last read or set it. */
  boolean swap(String name, byte[] bytes) {
    long version = versions.getOrDefault(name, 0L);
    boolean swapped = host.await(refs.compareAndSet(name, version, bytes));
    if (swapped) {
      versions.put(name, version + 1);
    }
    return swapped;
  }

  /** Returns how many bytes that took. */
  <T> int replace(Slot<T> slot, T value) {
    byte[] bytes = slot.encode(epoch, value);
    replace(slot.name(), bytes);
    return bytes.length;
  }

  void replace(String name, byte[] bytes) {
    while (!swap(name, bytes)) {
      host.await(read(name));
    }
  }
}
