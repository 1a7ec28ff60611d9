package dev.varve.cli;

import dev.varve.api.Import.Mark;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.quorum.LogConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * How far each import of a file has got. It is a ref of the database, so every machine sees it and
 * none can lose it.
 */
final class ImportMarks {
  /**
   * One import.
   *
   * @param head a digest of its first so many transactions, which does not depend on its name
   */
  record Entry(String name, Mark saved, int headLength, long head) {}

  private record Stored(int format, List<Entry> entries) {}

  private static final String REF = "varve/imports";
  private static final int FORMAT = 1;
  private static final int MOST = 10_000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final Host host;
  private final Refs refs;

  ImportMarks(Host host, Cluster cluster) {
    this.host = host;
    this.refs = new QuorumClient(host, cluster, LogConfig.defaults()).refs();
  }

  /** Returns the imports, oldest first. Blocks. */
  List<Entry> all() {
    return decode(patiently(() -> host.await(refs.read(REF))));
  }

  /**
   * Replaces the entry of the same name. One with no head and nothing saved is left out. Blocks.
   */
  void put(Entry entry) {
    boolean done = false;
    while (!done) {
      done = patiently(() -> tryPut(entry));
    }
  }

  private boolean tryPut(Entry entry) {
    RefReader.Ref ref = host.await(refs.read(REF));
    List<Entry> entries = new ArrayList<>(decode(ref));
    entries.removeIf(other -> other.name.equals(entry.name));
    if (entry.headLength > 0 || entry.saved.transactions() > 0) {
      entries.add(entry);
    }
    Stored next =
        new Stored(FORMAT, entries.subList(Math.max(0, entries.size() - MOST), entries.size()));
    return host.await(refs.compareAndSet(REF, ref.version(), CODEC.encode(next)));
  }

  private static List<Entry> decode(RefReader.Ref ref) {
    if (ref.version() == 0) {
      return List.of();
    }
    Stored stored = CODEC.decode(ref.bytes());
    if (stored.format != FORMAT) {
      throw VarveException.corrupt(
          "the list of imports has format " + stored.format + ", and this release reads " + FORMAT);
    }
    return stored.entries;
  }

  private <T> T patiently(Supplier<T> step) {
    for (long startNs = host.nowNs(); ; host.await(host.delay(PAUSE))) {
      try {
        return step.get();
      } catch (VarveException e) {
        boolean passing =
            e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.UNKNOWN_OUTCOME;
        if (!passing || host.nowNs() - startNs > PATIENCE.toNanos()) {
          throw e;
        }
      }
    }
  }
}
