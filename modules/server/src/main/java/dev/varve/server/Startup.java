package dev.varve.server;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The time in which a peer listens but cannot yet read. Thread-safe. */
final class Startup {
  private final String name;
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile @Nullable Connection connection;

  Startup(String name) {
    this.name = name;
  }

  void finish(Connection peer) {
    connection = peer;
    finished.countDown();
  }

  /** Throws not-ready while the peer is starting. */
  Connection connection() {
    Connection peer = connection;
    if (peer == null) {
      throw new VarveException(
          ErrorCode.NOT_READY, name + " is starting, and has not yet read from storage");
    }
    return peer;
  }

  /** Makes a call wait for the peer to start, for as long as its own time limit allows. */
  Route delay(Route route) {
    return route.withHandler(request -> {
      if (connection == null) {
        await(request);
        request.client().standing().run();
      }
      return route.handler().apply(request);
    });
  }

  private void await(Request request) {
    NonBlockingAttempt.beforeSlowWork();
    try {
      var _ = finished.await(request.timeLeft().toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
