package dev.varve.audit;

import dev.varve.api.Import.Mark;
import dev.varve.index.root.Catalog;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.peer.Numbering;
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
import org.jspecify.annotations.Nullable;

/**
 * How far each import of a file has got. It is a ref of the database, so every machine sees it and
 * none can lose it. The oldest are dropped, which costs only time and a {@code --key}.
 */
public final class ImportMarks {
  /**
   * One import.
   *
   * @param origin a digest that tells the file that it was read from
   */
  public record Entry(String name, Mark saved, long origin) {}

  /** Releases up to 0.4.0 have a count there, and as the origin a digest that no file has. */
  private record Row(String name, Mark saved, int unused, long origin) {}

  private record Stored(int format, List<Row> rows) {}

  private static final String REF = "varve/imports";
  private static final int FORMAT = 1;
  private static final int MOST = 10_000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final Host host;
  private final Refs refs;

  public ImportMarks(Host host, Cluster cluster) {
    this.host = host;
    this.refs = new QuorumClient(host, cluster, LogConfig.defaults()).refs();
  }

  /** Blocks. */
  public @Nullable Entry find(String name) {
    return decode(patiently(host, () -> host.await(refs.read(REF)))).stream()
        .filter(row -> row.name.equals(name))
        .map(row -> new Entry(name, row.saved, row.origin))
        .findAny()
        .orElse(null);
  }

  /** Returns the judge of which database an import must name. Blocks. */
  public Numbering numbering() {
    Catalog catalog = Catalog.decode(patiently(host, () -> host.await(refs.read(Catalog.REF))));
    host.network().era().require(catalog.root().database().era(), "the catalog");
    return new Numbering(catalog.root().database(), null);
  }

  /** Replaces the entry of the same name. Blocks. */
  public void put(Entry entry) {
    replace(entry.name, List.of(new Row(entry.name, entry.saved, 0, entry.origin)));
  }

  /** Blocks. */
  public void remove(String name) {
    replace(name, List.of());
  }

  private void replace(String name, List<Row> with) {
    boolean done = false;
    while (!done) {
      done = patiently(host, () -> tryReplace(name, with));
    }
  }

  private boolean tryReplace(String name, List<Row> with) {
    RefReader.Ref ref = host.await(refs.read(REF));
    List<Row> rows = new ArrayList<>(decode(ref));
    rows.removeIf(row -> row.name.equals(name));
    rows.addAll(with);
    Stored next = new Stored(FORMAT, rows.subList(Math.max(0, rows.size() - MOST), rows.size()));
    return host.await(refs.compareAndSet(REF, ref.version(), CODEC.encode(next)));
  }

  private static List<Row> decode(RefReader.Ref ref) {
    if (ref.version() == 0) {
      return List.of();
    }
    Stored stored = CODEC.decode(ref.bytes());
    if (stored.format != FORMAT) {
      throw VarveException.corrupt(
          "the list of imports has format " + stored.format + ", and this release reads " + FORMAT);
    }
    return stored.rows;
  }

  /** Repeats a step through passing faults, for as long as an import waits without progress. */
  static <T> T patiently(Host host, Supplier<T> step) {
    for (long startNs = host.nowNs(); ; host.await(host.delay(PAUSE))) {
      try {
        return step.get();
      } catch (VarveException e) {
        boolean passing =
            switch (e.code()) {
              case UNAVAILABLE, UNKNOWN_OUTCOME, NOT_READY, OVERLOADED, TIMEOUT -> true;
              default -> false;
            };
        if (!passing || host.nowNs() - startNs > PATIENCE.toNanos()) {
          throw e;
        }
      }
    }
  }
}
