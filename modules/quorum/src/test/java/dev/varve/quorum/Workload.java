package dev.varve.quorum;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The clients of a simulation. Each runs until its host dies, and reports to the history. */
final class Workload {
  static final String REF = "root";

  private final Rig rig;
  private final History history;
  private long serial;
  private long trimmedT;
  private boolean duelling = true;

  Workload(Rig rig, History history) {
    this.rig = rig;
    this.history = history;
  }

  long trimmedT() {
    return trimmedT;
  }

  void stopDuelling() {
    duelling = false;
  }

  /** Starts or restarts a client: a transactor, an indexer or a peer, by its first letter. */
  void start(String name) {
    Role role =
        name.startsWith("t") ? Role.TRANSACTOR : name.startsWith("i") ? Role.INDEXER : Role.PEER;
    QuorumClient client = rig.client(name, role);
    Host host = rig.host(name);
    host.spawn(() -> {
      while (host.name().equals(name)) {
        try {
          switch (role) {
            case TRANSACTOR -> write(host, client.log());
            case INDEXER -> index(host, client);
            default -> read(host, client);
          }
        } catch (VarveException e) {
          History.check("OnlyForeseenErrors", isForeseen(e.code()), e);
        }
        sleep(host, 200);
      }
      return Unit.UNIT;
    });
  }

  private boolean isForeseen(ErrorCode code) {
    return switch (code) {
      case UNAVAILABLE, UNKNOWN_OUTCOME, FENCED -> true;
      case GONE -> trimmedT > 0;
      default -> false;
    };
  }

  private void write(Host host, LogStore log) {
    Position known = history.furthest();
    long epoch = history.newestEpoch();
    LogWriter writer = host.await(log.acquire(host.name(), duelling && oneIn(host, 12)));
    history.acquired(writer, known, epoch);
    Position end = writer.start();
    while (!writer.ended().isDone()) {
      long newest = history.newestEpoch();
      Batch batch = next(host, end);
      end = batch.end();
      writer
          .append(batch)
          .thenRun(() ->
              report(() -> {
                history.served(writer, newest);
                history.committed(batch);
              }));
      if (oneIn(host, 5)) {
        writer.confirm().thenRun(() -> report(() -> history.served(writer, newest)));
      }
      if (duelling && oneIn(host, 300)) {
        writer.close();
      }
      sleep(host, oneIn(host, 2) ? 2 : 80);
    }
  }

  /** Runs a check where its failure stops the world, and is not swallowed by a future. */
  private void report(Runnable check) {
    rig.world.schedule(Duration.ZERO, check);
  }

  private Batch next(Host host, Position after) {
    long t = after.t();
    long micros = Math.max(0, after.settledMicros());
    List<Frame> frames = new ArrayList<>();
    for (int left = host.random().nextInt(3); left > 0; left--) {
      frames.add(Rig.frame(++t, ++micros, host.name() + "-" + serial++));
    }
    return new Batch(
        frames, new Position(t, micros + (oneIn(host, 3) ? 0 : host.random().nextInt(50)), true));
  }

  private void index(Host host, QuorumClient client) {
    long known = history.newestVersion();
    RefReader.Ref ref = host.await(client.refs().read(REF));
    History.check("RefReadIsNewest", ref.version() >= known, ref.version());
    history.chosen(ref);
    String name = "v" + serial++;
    byte[] bytes = Rig.bytes(name + " " + History.name(ref));
    if (host.await(client.refs().compareAndSet(REF, ref.version(), bytes))) {
      history.chosen(new RefReader.Ref(ref.version() + 1, bytes));
    } else {
      history.refused(name);
    }
    if (oneIn(host, 20)) {
      trimmedT = Math.max(trimmedT, history.furthest().t() - host.random().nextInt(200));
      host.await(client.log().trim(trimmedT));
    }
  }

  private void read(Host host, QuorumClient client) {
    history.chosen(host.await(client.refs().peek(REF)));
    long afterT = Math.max(trimmedT, history.furthest().t() - host.random().nextInt(40));
    Batch batch = host.await(client.log().read(afterT, host.random().nextInt(2000)));
    History.check("GapFreeRead", batch.frames().isEmpty() || batch.afterT() == afterT, batch);
    history.committed(batch);
  }

  private static boolean oneIn(Host host, int n) {
    return host.random().nextInt(n) == 0;
  }

  private static void sleep(Host host, int maxMillis) {
    host.await(host.delay(Duration.ofMillis(host.random().nextInt(maxMillis))));
  }
}
