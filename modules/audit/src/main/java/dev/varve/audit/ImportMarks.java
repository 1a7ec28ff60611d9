package dev.varve.audit;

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
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far each import of a file has got. It is a ref of the database, so every machine sees it and
 * none can lose it. Those that no longer fit become {@link OlderImports}.
 */
public final class ImportMarks {
  /**
   * One import.
   *
   * @param head a digest of its first so many transactions, which does not depend on its name. A
   *     restore reads it from the log, and so counts only those without keys of their own
   */
  public record Entry(String name, Mark saved, int headLength, long head) {}

  private record Stored(int format, List<Entry> entries) {}

  /** The most transactions that a head covers. */
  public static final int HEAD_LENGTH = 256;

  private static final String REF = "varve/imports";
  private static final int FORMAT = 1;
  static final int MOST = 10_000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final Host host;
  private final Refs refs;

  public ImportMarks(Host host, Cluster cluster) {
    this.host = host;
    this.refs = new QuorumClient(host, cluster, LogConfig.defaults()).refs();
  }

  /** Returns a head with one more transaction, given its own key and its request's digest. */
  public static long extended(long head, @Nullable String key, long digest) {
    return 31 * (31 * head + Objects.hashCode(key)) + digest;
  }

  /** Returns the imports, oldest first. Blocks. */
  public List<Entry> all() {
    return decode(patiently(() -> host.await(refs.read(REF))));
  }

  /** Blocks. */
  public OlderImports older() {
    return OlderImports.decode(patiently(() -> host.await(refs.read(OlderImports.REF))).bytes());
  }

  /**
   * Replaces the entry of the same name. One with no head and nothing saved is left out. Blocks.
   */
  public void put(Entry entry) {
    putAll(List.of(entry));
  }

  void putAll(List<Entry> given) {
    boolean done = given.isEmpty();
    while (!done) {
      done = patiently(() -> tryPut(given));
    }
  }

  void addOlder(OlderImports given) {
    boolean done = given.isEmpty();
    while (!done) {
      done = patiently(() -> tryAddOlder(given));
    }
  }

  private boolean tryAddOlder(OlderImports given) {
    RefReader.Ref ref = host.await(refs.read(OlderImports.REF));
    OlderImports older = OlderImports.decode(ref.bytes());
    older.addAll(given);
    return host.await(refs.compareAndSet(OlderImports.REF, ref.version(), older.encode()));
  }

  private boolean tryPut(List<Entry> given) {
    RefReader.Ref ref = host.await(refs.read(REF));
    List<Entry> entries = new ArrayList<>(decode(ref));
    for (Entry entry : given) {
      entries.removeIf(other -> other.name.equals(entry.name));
      if (entry.headLength > 0 || entry.saved.transactions() > 0) {
        entries.add(entry);
      }
    }
    int excess = Math.max(0, entries.size() - MOST);
    OlderImports dropped = new OlderImports();
    entries.subList(0, excess).forEach(dropped::add);
    addOlder(dropped);
    Stored next = new Stored(FORMAT, entries.subList(excess, entries.size()));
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
