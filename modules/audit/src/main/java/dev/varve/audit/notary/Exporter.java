package dev.varve.audit.notary;

import dev.varve.api.Export;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.changes.Changes;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.Runs;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.SigningKey;
import dev.varve.peer.NotaryProtocol.Wanted;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes and signs exports for a {@link Notary}, one at a time. Its methods block.
 *
 * <p>The indexes say which facts belong to an entity's history. Nothing is signed on their word
 * alone: the {@link Ledger} names every transaction that changed the entities which were read, and
 * those, as the checkpoint's tree holds them, must have just the facts that the indexes gave.
 */
final class Exporter {
  private static final int MAX_TRANSACTIONS = 10_000;
  private static final long MAX_BYTES = 34 << 20;
  private static final int MAX_FACTS = 1_000_000;
  private static final int MAX_READ_TRANSACTIONS = 1_000_000;
  private static final int PAGE_ROWS = 100_000;
  private static final long CACHE_BYTES = 16 << 20;

  /**
   * What an export shows of one transaction.
   *
   * @param stamped whether its stamps are rows
   */
  private record Part(Frame frame, boolean whole, boolean stamped) {}

  private record Proven<T>(T value, List<Hash> proof) {}

  private record Read<T>(T value, Hash leaf) {}

  private final Host host;
  private final StoredReader stored;
  private final TreeReader tree;
  private final Ledger ledger;
  private @Nullable LiveDb live;

  Exporter(Host host, StoredReader stored, Ledger ledger) {
    this.ledger = ledger;
    this.host = host;
    this.stored = stored;
    this.tree = new TreeReader(host, stored);
  }

  Export export(Wanted wanted, Checkpoint checkpoint, SigningKey key) {
    Witness db = new Witness(host, reach(checkpoint.size()));
    Long entity = wanted.entity();
    Map<Long, Proven<Part>> parts =
        entity == null ? whole(wanted.transactions(), checkpoint) : history(db, entity, checkpoint);
    List<Export.Inclusion> transactions = new ArrayList<>();
    List<Frame> excerpts = new ArrayList<>();
    Map<Integer, String> names = new TreeMap<>();
    for (Proven<Part> proven : parts.values()) {
      Frame frame = proven.value().frame();
      if (proven.value().whole()) {
        transactions.add(new Export.Inclusion(frame, proven.proof()));
        if (proven.value().stamped() && !Objects.equals(entity, Ids.transaction(frame.t()))) {
          excerpts.add(excerpt(frame, frame.datoms().stream().filter(Export::isStamp).toList()));
        }
      } else {
        excerpts.add(frame);
      }
      for (Frame.Cursor datom = frame.cursor(); datom.next(); ) {
        names.computeIfAbsent(datom.a(), db::name);
      }
    }
    requireLogged(db.close(), checkpoint);
    Function<String, Export> signed =
        signature ->
            new Export(
                checkpoint,
                entity,
                transactions,
                null,
                new Export.Attestation(names, excerpts, signature));
    return signed.apply(key.signNote(signed.apply("").statement()));
  }

  /** Catches up only when asked, so a notary that makes no exports reads no index. */
  private Db reach(long t) {
    Runs runs = host.await(stored.newest()).runs();
    if (live == null) {
      live =
          new TieredDb(
              host,
              runs,
              () -> stored.newest().thenApply(StoredDatabase.Opened::runs),
              DbConfig.defaults().withCacheBytes(CACHE_BYTES));
    } else if (runs.indexedT() > live.indexedT()) {
      live.adopt(runs);
    }
    if (live.latest().t() < t) {
      stored.replay(live.latest().t(), t, live::append);
    }
    return live.latest().asOf(t);
  }

  private Map<Long, Proven<Part>> whole(List<Long> ts, Checkpoint checkpoint) {
    require(Set.copyOf(ts).size(), MAX_TRANSACTIONS, "transactions");
    Map<Long, Frame> seen = new ConcurrentHashMap<>();
    AtomicLong bytes = new AtomicLong();
    return read(
        ts,
        checkpoint,
        frame -> {
          if (seen.put(frame.t(), frame) == null) {
            require(bytes.addAndGet(frame.bytes().length), MAX_BYTES, "bytes");
          }
          return new Part(frame, true, false);
        });
  }

  private Map<Long, Proven<Part>> history(Db db, long e, Checkpoint checkpoint) {
    Map<Long, List<Datom>> rows = rows(db, e);
    return read(
        rows.keySet(),
        checkpoint,
        frame -> part(frame, Objects.requireNonNull(rows.get(frame.t()))));
  }

  /** Returns the history of an entity and its components, by transaction. */
  private static Map<Long, List<Datom>> rows(Db db, long e) {
    Map<Long, List<Datom>> rows = new TreeMap<>();
    ByteWriter value = new ByteWriter();
    long facts = 0;
    long bytes = 0;
    for (Changes.Start start = Changes.Start.at(1); start != null; ) {
      Changes.Page page = Changes.history(db, e, Scan.ANY, true, start, PAGE_ROWS);
      for (Datom row : page.datoms()) {
        rows.computeIfAbsent(row.t(), _ -> new ArrayList<>()).add(row);
        value.truncate(0);
        ValueCodec.write(value, row.v());
        bytes += value.size();
      }
      facts += page.datoms().size();
      require(rows.size(), MAX_TRANSACTIONS, "transactions");
      require(facts, MAX_FACTS, "facts");
      require(bytes, MAX_BYTES, "bytes");
      start = page.next();
    }
    return rows;
  }

  /** A transaction goes whole only if its facts are just these rows and its tempids name theirs. */
  private static Part part(Frame frame, List<Datom> rows) {
    Set<Datom> unlogged = new LinkedHashSet<>(rows);
    Set<Datom> shown = new LinkedHashSet<>(rows);
    boolean whole = true;
    for (Frame.Cursor cursor = frame.cursor(); cursor.next(); ) {
      Datom datom = cursor.datom();
      if (unlogged.remove(datom)) {
        continue;
      }
      if (!Export.isStamp(datom)) {
        whole = false;
      } else if (datom.a() != BuiltIns.TX_KEY) {
        shown.add(datom);
      }
    }
    Set<Long> entities = shown.stream().map(Datom::e).collect(Collectors.toSet());
    boolean stamped = rows.stream().anyMatch(Export::isKey);
    if (whole && unlogged.isEmpty() && entities.containsAll(frame.tempids().values())) {
      return new Part(frame, true, stamped);
    }
    return new Part(excerpt(frame, List.copyOf(shown)), false, stamped);
  }

  private static Frame excerpt(Frame frame, List<Datom> shown) {
    return Frame.of(frame.t(), frame.instantMicros(), shown, Map.of(), 0);
  }

  /** Proves that the indexes gave every fact that the log has of the entities, and no other. */
  private void requireLogged(Witness.Testimony read, Checkpoint checkpoint) {
    if (read.entities().length == 0) {
      return;
    }
    NavigableSet<Long> ts = ledger.changing(read.entities(), checkpoint);
    ts.addAll(read.digests().keySet());
    while (!ts.isEmpty()) {
      NavigableSet<Long> some = new TreeSet<>();
      while (!ts.isEmpty() && some.size() < MAX_TRANSACTIONS) {
        some.add(ts.pollFirst());
      }
      read(some, checkpoint, read::agreesWith)
          .forEach((t, agrees) -> {
            if (!agrees.value()) {
              throw unsound(
                  "an index has a fact that transaction "
                      + t
                      + " does not, or lacks one that it has");
            }
          });
    }
  }

  /** Makes something of each transaction, and checks that the checkpoint's tree holds them all. */
  private <T> Map<Long, Proven<T>> read(
      Collection<Long> ts, Checkpoint checkpoint, Function<Frame, T> make) {
    Map<Long, Read<T>> made = new ConcurrentHashMap<>();
    Map<Long, Proven<T>> proven = new TreeMap<>();
    tree.inclusions(
            new TreeSet<>(ts),
            checkpoint.size(),
            frame -> made.put(frame.t(), new Read<>(make.apply(frame), Hash.leaf(frame.bytes()))))
        .forEach((t, proof) -> {
          Read<T> read = Objects.requireNonNull(made.get(t));
          if (!Proofs.includes(checkpoint.root(), checkpoint.size(), t - 1, read.leaf(), proof)) {
            throw unsound("transaction " + t + " is not the one in the log's tree");
          }
          proven.put(t, new Proven<>(read.value(), proof));
        });
    return proven;
  }

  static void requireFewToRead(int transactions) {
    if (transactions > MAX_READ_TRANSACTIONS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the entity and all that were ever its components have changed in more than "
              + MAX_READ_TRANSACTIONS
              + " transactions, which an export would have to read");
    }
  }

  static VarveException unsound(String problem) {
    return VarveException.corrupt(problem + ": run varve verify");
  }

  private static void require(long count, long limit, String unit) {
    if (count > limit) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "an export holds at most " + limit + " " + unit);
    }
  }
}
