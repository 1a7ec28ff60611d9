package dev.varve.relay.load;

import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.relay.store.FamilyStore;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the store of a relay that does not answer yet: from its own file or else from another
 * relay, and then from the log. A source is used whole or not at all. For one thread, which it
 * blocks.
 */
public final class CacheRestore {
  private static final Logger LOG = LoggerFactory.getLogger(CacheRestore.class);

  /** Replaying more would take longer than a copy from another relay. */
  private static final long MOST_REPLAYED_DATOMS = 100_000_000;

  private static final int LOG_READ_BYTES = 2 << 20;
  private static final Duration PROBE = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(20);

  /** A slower copy is given up, since the relay answers nobody meanwhile. */
  private static final int LEAST_BYTES_PER_MICRO = 8;

  /** Gives the chunks of one cache, from {@link CacheChunk#TOP} down. */
  public interface Source {
    CacheChunk below(long family) throws IOException;
  }

  /**
   * What a restore came to.
   *
   * @param root every family in the store is complete up to its t
   * @param isWarm whether the store has all that a warm relay had
   * @param savedT how far the relay's own file goes, or 0 if it was of no use
   */
  public record Outcome(StoredDatabase.Opened root, boolean isWarm, long savedT) {}

  private final Host host;
  private final StoredDatabase stored;
  private final FamilyStore store;
  private final UUID database;
  private StoredDatabase.Opened root;

  public CacheRestore(
      Host host, StoredDatabase stored, StoredDatabase.Opened root, FamilyStore store) {
    this.host = host;
    this.stored = stored;
    this.root = root;
    this.store = store;
    this.database = identity(host, root);
  }

  /** Returns what chunks of this database and history are marked with. */
  public static UUID identity(Host host, StoredDatabase.Opened root) {
    return host.network().era().variantOf(root.root().database().id());
  }

  public Outcome run(boolean hasDisk, List<Address> siblings) {
    LongAdder fromFile =
        host.metrics().counter("relay_restores_from_file", "Starts from this relay's own file");
    LongAdder fromRelay =
        host.metrics().counter("relay_restores_from_relay", "Starts from another relay's cache");
    // During an import a relay jumps from root to root, and keeps nothing.
    if (!root.root().indexed().live()) {
      return new Outcome(root, false, 0);
    }
    long savedT = hasDisk ? fromFile() : 0;
    if (savedT > 0) {
      fromFile.increment();
      return new Outcome(root, true, savedT);
    }
    List<Address> left = new ArrayList<>(siblings);
    for (Address sibling; (sibling = firstWarm(left)) != null; left.remove(sibling)) {
      if (restore(sibling.toString(), copyOf(sibling)) > 0) {
        fromRelay.increment();
        return new Outcome(root, true, 0);
      }
    }
    return new Outcome(root, false, 0);
  }

  private long fromFile() {
    try (Disk.OpenFile file = host.disk().open(SavedCache.PATH)) {
      return restore("its file", SavedCache.read(file));
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException e) {
      LOG.info("Cannot start from its file: {}", e.toString());
      return 0;
    }
  }

  /** Returns the relay that is quickest to offer its cache, or null if none does. */
  private @Nullable Address firstWarm(List<Address> relays) {
    CompletableFuture<Optional<Address>> first = new CompletableFuture<>();
    List<CompletableFuture<Unit>> answers = new ArrayList<>();
    for (Address relay : relays) {
      answers.add(
          host.network()
              .call(relay, CacheChunk.COPY, 0L, PROBE)
              .handle((_, failure) -> {
                if (failure == null) {
                  first.complete(Optional.of(relay));
                }
                return Unit.UNIT;
              }));
    }
    Unit.all(answers).thenRun(() -> first.complete(Optional.empty()));
    return host.await(first).orElse(null);
  }

  private Source copyOf(Address relay) {
    return new Source() {
      private long dueNs = host.nowNs() + PATIENCE.toNanos();

      @Override
      public CacheChunk below(long family) throws IOException {
        if (host.nowNs() - dueNs > 0) {
          throw new IOException("it is too slow");
        }
        CacheChunk chunk =
            host.await(host.network().callApart(relay, CacheChunk.COPY, family, PATIENCE));
        dueNs += TimeUnit.MICROSECONDS.toNanos(chunk.records().remaining() / LEAST_BYTES_PER_MICRO);
        return chunk;
      }
    };
  }

  /** Returns the t that the source covered, or else 0 and leaves the store empty. */
  private long restore(String name, Source source) {
    long startNs = host.nowNs();
    try (ChunkPrefetcher chunks = new ChunkPrefetcher(host, source, store)) {
      NavigableMap<Long, Long> instants = new TreeMap<>();
      long coversT = Long.MAX_VALUE;
      long nextFamily = 0;
      for (ChunkPrefetcher.Ready ready; (ready = chunks.next()) != null; ) {
        CacheChunk chunk = ready.chunk();
        Long micros = instants.put(chunk.lastT(), chunk.lastMicros());
        if (!chunk.database().equals(database)
            || (micros != null && micros != chunk.lastMicros())) {
          throw new IOException("it is of another database, or from before a recovery");
        }
        if (root.root().datomsAfter(chunk.coversT()) > MOST_REPLAYED_DATOMS) {
          throw new IOException("it is too old");
        }
        if (chunk.coversT() < coversT) {
          coversT = chunk.coversT();
          nextFamily = chunk.nextFamily();
        }
        ready.puts().forEach(Runnable::run);
      }
      long copiedNs = host.nowNs();
      root = host.await(stored.newest().thenCompose(AccessVersion.of(host)::release));
      long lastT = Math.max(root.runs().indexedT(), instants.lastKey());
      replay(Math.max(0, coversT - 1), lastT, nextFamily, instants);
      LOG.info(
          "Took {} families in {} MiB from {} in {} ms, and {} transactions from the log in {} ms",
          store.size(),
          store.usedBytes() >> 20,
          name,
          (copiedNs - startNs) / 1_000_000,
          lastT - coversT,
          (host.nowNs() - copiedNs) / 1_000_000);
      return Math.max(1, coversT);
    } catch (IOException | RuntimeException e) {
      LOG.info("Cannot start from {}: {}", name, Objects.requireNonNullElse(e.getMessage(), e));
      store.clear();
      return 0;
    }
  }

  /** Adds a stretch of the log, which must have these instants, on all cores. */
  private void replay(long afterT, long lastT, long nextFamily, Map<Long, Long> instants)
      throws IOException {
    long firstUnborn = nextFamily;
    long heardNs = host.nowNs();
    CompletableFuture<Batch> next = stored.log(afterT, LOG_READ_BYTES);
    for (long t = afterT; t < lastT; ) {
      List<Frame> read = host.await(next).frames();
      List<Frame> frames = read.subList(0, (int) Math.min(read.size(), lastT - t));
      if (!frames.isEmpty()) {
        heardNs = host.nowNs();
      } else if (host.nowNs() - heardNs > PATIENCE.toNanos()) {
        throw new IOException("the log ends at transaction " + t + ", and not at " + lastT);
      } else {
        host.await(host.delay(POLL));
      }
      next = t + frames.size() < lastT ? stored.log(t + frames.size(), LOG_READ_BYTES) : next;

      List<List<Runnable>> shares =
          Stream.<List<Runnable>>generate(ArrayList::new).limit(host.cores()).toList();
      for (Frame frame : frames) {
        Long micros = instants.get(++t);
        if (frame.t() != t || (micros != null && micros != frame.instantMicros())) {
          throw new IOException("the log has another transaction " + t);
        }
        firstUnborn = divide(frame, firstUnborn, shares);
      }
      runAll(shares);
    }
  }

  /** Gives each family's change to the share of that family, and returns the first not yet born. */
  private long divide(Frame frame, long firstUnborn, List<List<Runnable>> shares) {
    Schema schema = root.runs().schema();
    PackedDatoms datoms = PackedDatoms.of(frame);
    long next = firstUnborn;
    for (int first = 0; first < datoms.size(); ) {
      int from = first;
      int to = datoms.endOfFamily(from);
      long family = Ids.family(datoms.e(from));
      if (Ids.isOrdinary(datoms.e(from))) {
        shares
            .get((int) (family % shares.size()))
            .add(() -> store.append(datoms, from, to, schema, family >= firstUnborn));
        next = Math.max(next, family + 1);
      }
      first = to;
    }
    return next;
  }

  /** Returns or throws only once all have ended. */
  private void runAll(List<List<Runnable>> shares) {
    CompletableFuture<?>[] running = new CompletableFuture<?>[shares.size()];
    Arrays.setAll(
        running,
        i ->
            host.spawnHeavy(
                "relay-replay",
                () -> {
                  shares.get(i).forEach(Runnable::run);
                  return Unit.UNIT;
                }));
    host.await(CompletableFuture.allOf(running).thenApply(_ -> Unit.UNIT));
  }
}
