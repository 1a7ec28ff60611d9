package dev.varve.audit;

import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.RunConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.SigningKey;
import dev.varve.peer.NotaryProtocol;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailClient;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs checkpoints and exports, on a node that holds the key. It reads both from storage itself,
 * and for as long as it runs it signs no tree that disagrees with the largest that it has signed.
 */
public final class Notary {
  private static final Logger LOG = LoggerFactory.getLogger(Notary.class);
  private static final int MAX_WAITING = 64;

  private final Host host;
  private final Supplier<SigningKey> key;
  private final TreeReader tree;
  private final Turns checkpoints = new Turns("checkpoints");
  private final Turns exports = new Turns("exports");

  /** Only the request whose turn it is uses this. */
  private Checkpoint largest;

  private Notary(Host host, Supplier<SigningKey> key, TreeReader tree) {
    this.host = host;
    this.key = key;
    this.tree = tree;
    this.largest = key.get().sign(0, Hash.EMPTY);
  }

  /**
   * Answers for as long as the host runs.
   *
   * @param key is asked for each signature, so that the key can be replaced. It may block
   */
  public static void start(Host host, Cluster cluster, Supplier<SigningKey> key) {
    StoredReader stored =
        StoredReader.of(host, cluster, new TailClient(host, cluster), RunConfig.defaults());
    Notary notary =
        new Notary(host, () -> checked(key.get(), cluster), new TreeReader(host, stored));
    host.network().serve(NotaryProtocol.SIGN, (_, t) -> notary.checkpoint(t));
    Exporter exporter = new Exporter(host, stored);
    host.network()
        .serve(
            NotaryProtocol.EXPORT,
            (_, wanted) ->
                notary
                    .checkpoint(wanted.t())
                    .thenCompose(checkpoint ->
                        notary.exports.take(
                            () -> exporter.export(wanted, checkpoint, notary.key.get()))));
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

  private CompletableFuture<Checkpoint> checkpoint(long t) {
    return checkpoints.take(() -> sign(t));
  }

  private Checkpoint sign(long t) {
    Checkpoint next = key.get().sign(t, tree.root(t));
    Checkpoint older = t < largest.size() ? next : largest;
    Checkpoint newer = t < largest.size() ? largest : next;
    List<Hash> proof = tree.consistency(older.size(), newer.size());
    if (!Proofs.consistent(older.root(), older.size(), newer.root(), newer.size(), proof)) {
      LOG.error("The log no longer agrees with this checkpoint:\n{}", largest);
      throw VarveException.corrupt(
          "the log no longer agrees with the checkpoint that %s signed at t = %d: run varve verify"
              .formatted(host.name(), largest.size()));
    }
    largest = newer;
    return next;
  }

  /** Runs tasks one at a time, and refuses more once too many wait. */
  private final class Turns {
    private final String what;
    private final AtomicInteger waiting = new AtomicInteger();
    private CompletableFuture<?> last = Unit.done();

    Turns(String what) {
      this.what = what;
    }

    synchronized <T> CompletableFuture<T> take(Callable<T> task) {
      if (waiting.get() >= MAX_WAITING) {
        throw new VarveException(
            ErrorCode.OVERLOADED, host.name() + " has too many " + what + " to sign");
      }
      waiting.incrementAndGet();
      CompletableFuture<T> done = last.thenCompose(_ -> host.spawnHeavy(what, task));
      last = done.handle((_, _) -> waiting.decrementAndGet());
      return done;
    }
  }
}
