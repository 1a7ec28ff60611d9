package dev.varve.audit;

import static dev.varve.audit.ImportMarks.patiently;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.LogConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * The turn of an import that compares its files with what is saved, so that no other may be saving
 * a copy of them. It is a ref that names its holder, who keeps rewriting it. One that has stopped
 * is passed over, and no clocks are compared.
 */
public final class ImportTurn implements AutoCloseable {
  private static final String REF = "varve/import-turn";
  private static final Duration PACE = Duration.ofSeconds(1);

  /** It counts answers and not time, since the holder cannot write during an outage either. */
  private static final int LOOKS = 30;

  private static final Duration SURE_FOR = PACE.multipliedBy(LOOKS / 2);

  private final Host host;
  private final Refs refs;
  private final String directory;
  private final String self;
  private final CompletableFuture<Unit> closed = new CompletableFuture<>();
  private CompletableFuture<Unit> renewing = Unit.done();
  private volatile long renewedNs;

  private ImportTurn(Host admin, Cluster cluster, String directory) {
    this.host = admin;
    this.refs = new QuorumClient(admin, cluster, LogConfig.defaults()).refs();
    this.directory = directory + "\n";
    this.self = this.directory + admin.random().nextLong();
  }

  /**
   * Blocks until it has the turn.
   *
   * @param directory tells one copy of the cluster's directory from any other. The caller must be
   *     the only one there, so a turn that is held from there is over
   * @param waiting is run once, if another has the turn
   */
  public static ImportTurn take(Host admin, Cluster cluster, String directory, Runnable waiting) {
    ImportTurn turn = new ImportTurn(admin, cluster, directory);
    turn.acquire(waiting);
    turn.renewing = admin.spawn(turn::keep);
    return turn;
  }

  /** Fails if another import has taken the turn, as after a long pause of this one. May block. */
  public void check() {
    while (host.nowNs() - renewedNs > SURE_FOR.toNanos()) {
      try {
        patiently(host, () -> replaceOwn(self));
      } catch (VarveException e) {
        throw new VarveException(ErrorCode.UNKNOWN_OUTCOME, e.getMessage(), e);
      }
    }
  }

  @Override
  public void close() {
    closed.complete(Unit.UNIT);
    try {
      host.await(renewing);
      replaceOwn("");
    } catch (VarveException e) {
      LoggerFactory.getLogger(ImportTurn.class).debug("Not given back: {}", e.getMessage());
    }
  }

  private void acquire(Runnable waiting) {
    long seen = 0;
    for (int unchanged = 0; ; host.await(host.delay(PACE))) {
      RefReader.Ref ref = patiently(host, () -> host.await(refs.read(REF)));
      String holder = new String(ref.bytes(), UTF_8);
      unchanged = ref.version() == seen ? unchanged + 1 : 0;
      boolean free = holder.isEmpty() || holder.startsWith(directory) || unchanged >= LOOKS;
      if (free && patiently(host, () -> replace(ref, self))) {
        return;
      }
      if (!free && seen == 0) {
        waiting.run();
      }
      seen = ref.version();
    }
  }

  private Unit keep() {
    for (host.awaitAtMost(PACE, closed); !closed.isDone(); host.awaitAtMost(PACE, closed)) {
      try {
        replaceOwn(self);
      } catch (VarveException e) {
        LoggerFactory.getLogger(ImportTurn.class).debug("Not renewed: {}", e.getMessage());
      }
    }
    return Unit.UNIT;
  }

  private boolean replaceOwn(String holder) {
    RefReader.Ref ref = host.await(refs.read(REF));
    if (!new String(ref.bytes(), UTF_8).equals(self)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "this import stood still, and another without a --key has taken its turn. Run it again");
    }
    return replace(ref, holder);
  }

  private boolean replace(RefReader.Ref ref, String holder) {
    long askedNs = host.nowNs();
    boolean done = host.await(refs.compareAndSet(REF, ref.version(), holder.getBytes(UTF_8)));
    if (done) {
      renewedNs = askedNs;
    }
    return done;
  }
}
