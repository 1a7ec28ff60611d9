package dev.varve.peer.relayed;

import dev.varve.runtime.Line;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Rpc;
import org.jspecify.annotations.Nullable;

/** A thread's wait for a relay, which the {@link Watchdog} looks after and may end. */
abstract class Exchange implements Watchdog.Watched {
  final Relays relays;
  private @Nullable Line line;
  private boolean isCut;

  Exchange(Relays relays) {
    this.relays = relays;
  }

  /** Sends a request and blocks for its reply. Returns null once this has been cut. */
  final <Q, R> @Nullable R exchange(Line.Pool lines, Rpc<Q, R> rpc, Q request) {
    R reply = null;
    while (reply == null) {
      Line taken = lines.take();
      try {
        if (!use(taken)) {
          return null;
        }
        reply = Outlined.call(taken, rpc, request);
      } finally {
        use(null);
        taken.close();
      }
    }
    return reply;
  }

  /** Ends the present exchange, and any later one. */
  final synchronized void cut() {
    isCut = true;
    if (line != null) {
      line.cut();
    }
  }

  final synchronized boolean isCut() {
    return isCut;
  }

  private synchronized boolean use(@Nullable Line taken) {
    line = taken;
    return !isCut;
  }
}
