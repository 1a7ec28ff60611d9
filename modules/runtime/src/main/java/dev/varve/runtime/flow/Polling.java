package dev.varve.runtime.flow;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Asks something again and again, one question at a time. It keeps its pace by timers and not by
 * the answers, since a full heap can lose any callback.
 */
public final class Polling {
  /** A question that has been open for so long no longer holds up the next. */
  private static final long LOST_NS = Duration.ofSeconds(30).toNanos();

  private final Host host;
  private final Supplier<Duration> pause;
  private final BooleanSupplier wanted;
  private final Supplier<CompletableFuture<?>> question;

  // These belong to the timer.
  private CompletableFuture<?> asked = Unit.done();
  private long askedNs;

  private Polling(
      Host host,
      Supplier<Duration> pause,
      BooleanSupplier wanted,
      Supplier<CompletableFuture<?>> question) {
    this.host = host;
    this.pause = pause;
    this.wanted = wanted;
    this.question = question;
  }

  /** Asks after each pause, until that is no longer wanted. The question must not block. */
  public static void start(
      Host host,
      Supplier<Duration> pause,
      BooleanSupplier wanted,
      Supplier<CompletableFuture<?>> question) {
    new Polling(host, pause, wanted, question).later();
  }

  private void later() {
    host.scheduleSurely(pause.get(), this::tick);
  }

  private void tick() {
    if (wanted.getAsBoolean()) {
      if (asked.isDone() || host.nowNs() - askedNs > LOST_NS) {
        asked = question.get();
        askedNs = host.nowNs();
      }
      later();
    }
  }
}
