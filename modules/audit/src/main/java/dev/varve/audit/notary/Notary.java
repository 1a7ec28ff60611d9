package dev.varve.audit.notary;

import dev.varve.api.Export;
import dev.varve.audit.Turns;
import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.RunConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.SigningKey;
import dev.varve.model.merkle.Subtree;
import dev.varve.peer.NotaryProtocol;
import dev.varve.peer.NotaryProtocol.Wanted;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs checkpoints and exports, on a node that holds the key. It reads both from storage itself,
 * and signs no tree that disagrees with one that it knows that key to have signed.
 */
public final class Notary {
  private static final Logger LOG = LoggerFactory.getLogger(Notary.class);

  private static final Duration LEDGER_REST = Duration.ofSeconds(5);

  /** Keeps a ledger that is far behind to 40 MiB of log a second, to spare live reads. */
  private static final Duration LEDGER_PACE = Duration.ofMillis(50);

  /** Its caller has left by {@code dueNs}. */
  private record Asked(long t, long dueNs, CompletableFuture<Checkpoint> reply) {}

  /** Those who wait for the next turn, which the first of them has taken. */
  private final List<Asked> asked = new ArrayList<>();

  private final Host host;
  private final Supplier<SigningKey> key;
  private final StoredReader stored;
  private final TreeReader tree;
  private final LogEnd end;
  private final SignedSoFar signed;
  private final Continuity continuity;
  private final Turns checkpoints;
  private final Turns exports;

  /** The checkpoint that the log was last found to contradict, which stops all signing. */
  private volatile @Nullable Checkpoint contradicted;

  private Notary(
      Host host,
      Supplier<SigningKey> key,
      StoredReader stored,
      LogEnd end,
      SignedSoFar signed,
      Continuity continuity) {
    this.host = host;
    this.key = key;
    this.stored = stored;
    this.tree = new TreeReader(host, stored);
    this.end = end;
    this.signed = signed;
    this.continuity = continuity;
    this.checkpoints = new Turns(host, "checkpoints");
    this.exports = new Turns(host, "exports");
  }

  /**
   * Answers for as long as the host runs.
   *
   * @param key is asked for each signature, so that the key can be replaced. It may block
   * @param disk where what has been signed, and the {@link Ledger}, outlast a restart
   */
  public static void start(Host host, Cluster cluster, Supplier<SigningKey> key, Disk disk) {
    start(host, cluster, key, disk, Ledger.pieceEntries(host));
  }

  public static void start(
      Host host, Cluster cluster, Supplier<SigningKey> key, Disk disk, int pieceEntries) {
    StoredReader stored =
        StoredReader.of(host, cluster, new TailClient(host, cluster), RunConfig.defaults());
    SignedSoFar signed = SignedSoFar.start(host, cluster, disk, () -> key.get().publicKey());
    Notary notary =
        new Notary(
            host,
            () -> checked(key.get(), cluster),
            stored,
            new LogEnd(host, cluster, stored),
            signed,
            Continuity.start(
                host, new QuorumClient(host, cluster, LogConfig.defaults()), disk, signed));
    host.network()
        .serve(
            NotaryProtocol.SIGN,
            (_, t) -> notary.checkpoint(t, host.nowNs() + NotaryProtocol.SIGN_TIMEOUT.toNanos()));
    Ledger ledger = new Ledger(host, stored, new LedgerFiles(disk), pieceEntries);
    host.metrics().watch(ledger::trouble);
    host.metrics().watch(notary::trouble);
    host.spawn(() -> notary.keepUp(ledger));
    host.network().serve(SignerCheck.READY, (_, _) -> notary.exports.take(ledger::catchUp));
    Exporter exporter = new Exporter(host, stored, ledger);
    host.network().serve(NotaryProtocol.EXPORT, (_, wanted) -> notary.export(exporter, wanted));
  }

  /** Refuses to sign, on an indexer that would forget what it had signed. */
  public static void abstain(Host host) {
    VarveException refusal =
        new VarveException(
            ErrorCode.UNAVAILABLE, host.name() + " has no --data, so it signs nothing");
    host.network().serve(NotaryProtocol.SIGN, (_, _) -> CompletableFuture.failedFuture(refusal));
    host.network().serve(NotaryProtocol.EXPORT, (_, _) -> CompletableFuture.failedFuture(refusal));
    SignedSoFar.abstain(host);
  }

  /** Work for callers who have left would keep those behind them waiting until they left too. */
  private CompletableFuture<Export> export(Exporter exporter, Wanted wanted) {
    long dueNs = host.nowNs() + NotaryProtocol.EXPORT_TIMEOUT.toNanos();
    return checkpoint(wanted.t(), dueNs)
        .thenCompose(checkpoint ->
            exports.take(() -> {
              if (host.nowNs() - dueNs > 0) {
                throw exports.tooMany();
              }
              SigningKey signer = key.get();
              if (!signer.publicKey().signed(checkpoint)) {
                throw new VarveException(
                    ErrorCode.UNAVAILABLE, "the signing key has just been replaced: try again");
              }
              return exporter.export(wanted, checkpoint, signer);
            }));
  }

  /** Follows the log in turn with the exports, so that they find little of it left to read. */
  private Unit keepUp(Ledger ledger) {
    AtomicLong readT = new AtomicLong();
    host.metrics()
        .gauge("notary_ledger_t", "The last transaction in the signer's ledger", readT::get);
    Callable<Boolean> step =
        () -> {
          boolean behind = ledger.follow();
          readT.set(ledger.t());
          return behind;
        };
    ErrorCode lastProblem = null;
    while (true) {
      Duration rest = LEDGER_REST;
      try {
        noticeRekey();
        rest = host.await(exports.take(step)) ? LEDGER_PACE : LEDGER_REST;
        lastProblem = null;
      } catch (VarveException e) {
        if (e.code() != lastProblem) {
          LOG.info("{} cannot add to its ledger now: {}", host.name(), e.getMessage());
        }
        lastProblem = e.code();
      }
      host.await(host.delay(rest));
    }
  }

  private static SigningKey checked(SigningKey key, Cluster cluster) {
    if (!key.publicKey().name().equals(Checkpoint.origin(cluster.database()))) {
      throw VarveException.invalid(
          "the signing key is for "
              + key.publicKey().name()
              + ", not database "
              + cluster.database());
    }
    return key;
  }

  private synchronized CompletableFuture<Checkpoint> checkpoint(long t, long dueNs) {
    if (asked.size() >= Turns.MAX_WAITING) {
      throw checkpoints.tooMany();
    }
    Asked ask = new Asked(t, dueNs, new CompletableFuture<>());
    asked.add(ask);
    if (asked.size() == 1) {
      checkpoints.take(this::signAsked);
    }
    return ask.reply();
  }

  private synchronized List<Asked> takeAsked() {
    List<Asked> batch = List.copyOf(asked);
    asked.clear();
    return batch;
  }

  /** All who wait share one turn, since its two words with the other notaries may be slow. */
  private Unit signAsked() {
    List<Asked> batch = takeAsked();
    try {
      List<String> silent = signed.swap();
      if (!silent.isEmpty() && !continuity.isUnbroken()) {
        silent = signed.swapPatiently();
      }
      Map<Long, Checkpoint> made = new HashMap<>();
      signAwaited(batch, silent, made);
      signed.swap();
      batch.forEach(ask -> ask.reply().complete(made.get(ask.t())));
    } catch (RuntimeException | Error e) {
      batch.forEach(ask -> ask.reply().completeExceptionally(e));
      throw e;
    }
    return Unit.UNIT;
  }

  /**
   * A size that cannot be signed must not fail the others, so after a failure each half is tried
   * apart. Failures are slow, and nothing is tried for callers who have left.
   */
  private void signAwaited(List<Asked> some, List<String> silent, Map<Long, Checkpoint> made) {
    List<Asked> awaited = new ArrayList<>();
    for (Asked ask : some) {
      if (host.nowNs() - ask.dueNs() > 0) {
        ask.reply().completeExceptionally(checkpoints.tooMany());
      } else {
        awaited.add(ask);
      }
    }
    if (awaited.isEmpty()) {
      return;
    }
    try {
      made.putAll(sign(new TreeSet<>(awaited.stream().map(Asked::t).toList()), silent));
    } catch (VarveException e) {
      if (awaited.size() == 1) {
        awaited.getFirst().reply().completeExceptionally(e);
      } else {
        signAwaited(awaited.subList(0, awaited.size() / 2), silent, made);
        signAwaited(awaited.subList(awaited.size() / 2, awaited.size()), silent, made);
      }
    }
  }

  /**
   * Reads storage once. The largest tree must agree with the others, and with all signed before.
   */
  private Map<Long, Checkpoint> sign(NavigableSet<Long> sizes, List<String> silent) {
    SigningKey signer = key.get();
    long top = sizes.last();
    Map<String, Checkpoint> earlier = signed.largest();
    earlier.entrySet().stream()
        .max(Comparator.comparingLong(one -> one.getValue().size()))
        .filter(one -> one.getValue().size() > top && end.hasLost(one.getValue().size()))
        .ifPresent(one -> {
          throw contradiction(one.getKey(), one.getValue());
        });
    List<Subtree> wanted = new ArrayList<>();
    for (long size : sizes) {
      if (size != 0) {
        wanted.add(new Subtree(0, size));
      }
      wanted.addAll(path(size, top));
    }
    earlier.values().forEach(checkpoint -> wanted.addAll(path(checkpoint.size(), top)));
    Map<Subtree, Hash> hashes = new HashMap<>();
    Iterator<Hash> read = tree.hashes(wanted).iterator();
    wanted.forEach(subtree -> hashes.put(subtree, read.next()));
    // A host reads only one era of the cluster, so those hashes are this identity's.
    String origin = Checkpoint.origin(host.await(stored.catalog()).root().database());

    Map<Long, Checkpoint> made = new HashMap<>();
    for (long size : sizes) {
      Hash root = size == 0 ? Hash.EMPTY : Objects.requireNonNull(hashes.get(new Subtree(0, size)));
      made.put(size, signer.sign(origin, size, root));
    }
    Checkpoint largest = Objects.requireNonNull(made.get(top));
    earlier.forEach((name, checkpoint) -> {
      if (!agree(checkpoint, largest, hashes)) {
        throw contradiction(name, checkpoint);
      }
    });
    if (!made.values().stream().allMatch(checkpoint -> agree(checkpoint, largest, hashes))) {
      throw VarveException.corrupt("the log's tree contradicts itself: run varve verify");
    }
    if (!silent.isEmpty() && !continuity.isUnbroken()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, host.name() + " " + Continuity.mustHear(silent));
    }
    signed.add(largest);
    contradicted = null;
    return made;
  }

  private @Nullable String trouble() {
    Checkpoint checkpoint = contradicted;
    return checkpoint == null
        ? null
        : "it signs nothing, since the log no longer agrees with the checkpoint at t = %d: run varve verify, and see varve rekey"
            .formatted(checkpoint.size());
  }

  private void noticeRekey() {
    Checkpoint checkpoint = contradicted;
    if (checkpoint != null && !key.get().publicKey().signed(checkpoint)) {
      contradicted = null;
    }
  }

  private VarveException contradiction(String name, Checkpoint checkpoint) {
    contradicted = checkpoint;
    LOG.error("The log no longer agrees with this checkpoint:\n{}", checkpoint);
    return VarveException.corrupt(
        "the log no longer agrees with the checkpoint that %s signed at t = %d: run varve verify. If this is known and accepted, varve rekey lets signing go on"
            .formatted(name, checkpoint.size()));
  }

  private static List<Subtree> path(long size, long otherSize) {
    return Proofs.consistencyPath(Math.min(size, otherSize), Math.max(size, otherSize));
  }

  private static boolean agree(Checkpoint one, Checkpoint other, Map<Subtree, Hash> hashes) {
    Checkpoint older = one.size() < other.size() ? one : other;
    Checkpoint newer = one.size() < other.size() ? other : one;
    List<Hash> proof = path(one.size(), other.size()).stream().map(hashes::get).toList();
    return Proofs.consistent(older.root(), older.size(), newer.root(), newer.size(), proof);
  }
}
