package dev.varve.audit;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a notary's tasks one at a time, and refuses more once too many wait. */
public final class Turns {
  public static final int MAX_WAITING = 64;

  private final Host host;
  private final String what;
  private final AtomicInteger waiting = new AtomicInteger();
  private CompletableFuture<?> last = Unit.done();

  public Turns(Host host, String what) {
    this.host = host;
    this.what = what;
  }

  public synchronized <T> CompletableFuture<T> take(Callable<T> task) {
    if (waiting.get() >= MAX_WAITING) {
      throw tooMany();
    }
    waiting.incrementAndGet();
    CompletableFuture<T> done = last.thenCompose(_ -> host.spawnHeavy(what, task));
    last = done.handle((_, _) -> waiting.decrementAndGet());
    return done;
  }

  public VarveException tooMany() {
    return new VarveException(
        ErrorCode.OVERLOADED, host.name() + " has too many " + what + " to sign");
  }
}
