package dev.varve.transactor;

import dev.varve.memstore.MemoryLog;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The shared log as one transactor reaches it: each call takes a millisecond each way, calls and
 * answers can be held up, and an instant far ahead of the true clock is refused.
 */
public final class DistantLog implements LogStore {
  /** One direction of the link, which keeps order. */
  public final class Wire {
    private final Queue<Runnable> inTransit = new ArrayDeque<>();
    private boolean held;

    public void hold() {
      held = true;
    }

    void release() {
      held = false;
      inTransit.forEach(_ -> deliverSoon());
    }

    private void send(Runnable message) {
      inTransit.add(message);
      deliverSoon();
    }

    private void deliverSoon() {
      host.schedule(
          Duration.ofMillis(1),
          () -> {
            if (!held && !inTransit.isEmpty()) {
              inTransit.remove().run();
            }
          });
    }
  }

  public final Wire calls = new Wire();
  final Wire answers = new Wire();
  final List<Integer> groupSizes = new ArrayList<>();
  private final Host host;
  private final Host trueClock;
  private final MemoryLog log;

  /** The last one that was won through this link. */
  long epoch;

  DistantLog(Host host, Host trueClock, MemoryLog log) {
    this.host = host;
    this.trueClock = trueClock;
    this.log = log;
  }

  @Override
  public CompletableFuture<LogWriter> acquire(String writer, boolean force) {
    return call(() -> log.acquire(writer, force))
        .thenApply(won -> {
          epoch = won.epoch();
          return new Writer(won);
        });
  }

  @Override
  public CompletableFuture<Unit> trim(long t) {
    return log.trim(t);
  }

  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return log.read(afterT, maxBytes);
  }

  private <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> action) {
    CompletableFuture<CompletableFuture<T>> answer = new CompletableFuture<>();
    calls.send(() -> {
      CompletableFuture<T> outcome = action.get();
      answers.send(() -> answer.complete(outcome));
    });
    return answer.thenCompose(outcome -> outcome);
  }

  private final class Writer implements LogWriter {
    private final LogWriter near;
    private final CompletableFuture<VarveException> ended = new CompletableFuture<>();

    Writer(LogWriter near) {
      this.near = near;
    }

    @Override
    public long epoch() {
      return near.epoch();
    }

    @Override
    public Position start() {
      return near.start();
    }

    @Override
    public CompletableFuture<Unit> append(Batch batch) {
      groupSizes.add(batch.frames().size());
      return watched(() ->
          batch.end().settledMicros() > trueClock.wallMicros() + 60_000_000
              ? CompletableFuture.failedFuture(VarveException.invalid("the clock is ahead"))
              : near.append(batch));
    }

    @Override
    public void renew() {
      near.renew();
    }

    @Override
    public CompletableFuture<Unit> confirm() {
      return watched(near::confirm);
    }

    private CompletableFuture<Unit> watched(Supplier<CompletableFuture<Unit>> action) {
      return call(action)
          .whenComplete((_, failure) -> {
            if (failure != null) {
              ended.complete(VarveException.from(failure));
            }
          });
    }

    @Override
    public CompletableFuture<VarveException> ended() {
      return ended;
    }

    @Override
    public void close() {
      near.close();
    }
  }
}
