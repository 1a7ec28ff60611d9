package dev.varve.cli.imports;

import dev.varve.api.Basis;
import dev.varve.api.ImportItem;
import dev.varve.cli.output.Console;
import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.WholeDb;
import dev.varve.peer.imports.Importer;
import dev.varve.peer.imports.RevisedItem;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.tx.Author;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.KeyIsSaved;
import dev.varve.tx.rules.TxRules;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.stream.StreamSupport;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.type.LongDataType;
import org.jspecify.annotations.Nullable;

/**
 * Tries each new transaction of an input by the writer's own rules. One with a fault is left out,
 * and the rest go on.
 */
public final class DryRun {
  public static final String DESCRIPTION =
      "Try the whole input on the database, list its first faults, and save nothing.";

  private static final int MOST_FAULTS = 100;
  private static final long NOTE_EVERY_NS = Duration.ofSeconds(2).toNanos();

  /** Shows each transaction that is new, in order, and returns how many were saved before. */
  @FunctionalInterface
  public interface Sifter {
    long sift(Iterable<ImportItem> items, BiConsumer<ImportItem, EncodedRequest> onNew);
  }

  private record Fault(long number, String text) {}

  /** An item that has been made. It keeps its number, whatever has been left out before it. */
  private record Made(ImportItem item, long number, TxRequest request) implements RevisedItem {
    @Override
    public @Nullable TxRequest formerRequest() {
      return RevisedItem.formerOf(item);
    }

    @Override
    public String place(long unused) {
      return item.place(number);
    }

    @Override
    public int bytes() {
      return item.bytes();
    }
  }

  private final Host host;
  private final Cluster cluster;
  private final ScratchStore store;
  private final String label;
  private final Author author;
  private final TxRules rules;
  private final long realT;
  private final boolean isLive;

  /** The digest of each request that was accepted, by its t. */
  private final MVMap<Long, Long> digests;

  /** The first ones, in order. Items are made well ahead of being tried. */
  private final List<Fault> faults = new ArrayList<>();

  private TriedDb db;
  private long read;
  private long facts;
  private long notedNs = System.nanoTime();

  private DryRun(
      Host host, Cluster cluster, Peer peer, ScratchStore store, String label, Author author) {
    Db real = WholeDb.of(peer, Basis.NEWEST.synced().within(Duration.ofSeconds(30)));
    this.host = host;
    this.cluster = cluster;
    this.store = store;
    this.label = label;
    this.author = author;
    rules = new TxRules(null, IdRanges.ALL, host, unused -> {});
    realT = real.t();
    isLive = peer.status().position().live();
    digests = store.map("digests", LongDataType.INSTANCE, LongDataType.INSTANCE);
    db = TriedDb.after(real, new TriedFacts(store));
  }

  /** It reads storage itself, where each look-up through a relay would be a round trip. */
  public static void run(
      Host host,
      Cluster cluster,
      @Nullable UUID database,
      Iterable<ImportItem> input,
      String label,
      Author author,
      Sifter sifter)
      throws IOException {
    Cluster direct =
        new Cluster(
            cluster.database(),
            cluster.nodes().stream().filter(node -> node.role() != Role.RELAY).toList());
    try (Peer peer = Peer.start(host, direct, PeerConfig.defaults().withDatabase(database));
        ScratchStore store = new ScratchStore()) {
      new DryRun(host, cluster, peer, store, label, author).run(input, sifter);
    }
  }

  private void run(Iterable<ImportItem> files, Sifter sifter) {
    long savedBefore = 0;
    try {
      savedBefore =
          sifter.sift(
              () -> made(files), (item, request) -> store.reading(() -> attempt(item, request)));
    } catch (CancellationException e) {
      // All that could be listed have been found.
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e)) {
        throw e;
      }
      add(Long.MAX_VALUE, e.getMessage() + ". The dry run stopped here");
    }
    faults.forEach(fault -> Console.print(fault.text()));
    if (!faults.isEmpty()) {
      throw new VarveException(
          ErrorCode.INVALID,
          "the dry run %s %s. Nothing was saved"
              .formatted(
                  faults.size() < MOST_FAULTS ? "found" : "stopped at",
                  Console.count(faults.size(), "fault")));
    }
    Console.print(
        "%s: no faults. It would save %s and %s%s"
            .formatted(
                label,
                Console.count(db.t() - realT, "transaction"),
                Console.count(facts, "fact"),
                savedBefore == 0 ? "" : "; %,d were saved before".formatted(savedBefore)));
  }

  private Iterator<ImportItem> made(Iterable<ImportItem> files) {
    return StreamSupport.stream(files.spliterator(), false)
        .takeWhile(unused -> faults.size() < MOST_FAULTS)
        .map(this::make)
        .filter(Objects::nonNull)
        .iterator();
  }

  private @Nullable ImportItem make(ImportItem item) {
    read++;
    if (System.nanoTime() - notedNs > NOTE_EVERY_NS) {
      notedNs = System.nanoTime();
      Console.note(
          "%s: %,d transactions read, %s"
              .formatted(label, read, Console.count(faults.size(), "fault")));
    }
    try {
      return new Made(item, read, item.request());
    } catch (VarveException e) {
      add(item, read, e);
      for (Throwable other : e.getSuppressed()) {
        add(item, read, (VarveException) other);
      }
      return null;
    }
  }

  private void attempt(ImportItem item, EncodedRequest request) {
    Made made = (Made) item;
    if (faults.size() == MOST_FAULTS && faults.getLast().number() < made.number()) {
      throw new CancellationException();
    }
    try {
      Frame frame =
          rules.foretell(
              db,
              made.request().withKey(request.key()),
              author,
              host.wallMicros(),
              isLive,
              () -> Importer.mostUnindexed(host, cluster));
      db = db.accept(frame);
      digests.put(frame.t(), frame.requestDigest());
      facts += frame.datomCount();
    } catch (KeyIsSaved e) {
      // The sifter has compared those that are really saved.
      if (e.t() > realT && !Objects.equals(digests.get(e.t()), request.digest())) {
        add(
            made.number(),
            "%s: an earlier transaction has the key %s, with other data, user or reason"
                .formatted(made.place(0), Coercion.describe(request.key())));
      }
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e)) {
        throw e;
      }
      add(made.item(), made.number(), e);
    }
  }

  private void add(ImportItem item, long number, VarveException fault) {
    add(number, item.place(number, fault) + ": " + fault.getMessage());
  }

  private void add(long number, String text) {
    faults.add(new Fault(number, text));
    faults.sort(Comparator.comparingLong(Fault::number));
    if (faults.size() > MOST_FAULTS) {
      faults.removeLast();
    }
  }
}
