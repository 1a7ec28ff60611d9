package dev.varve.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The idle {@link BlockingConnection}s to one address. A caller that finds none goes another way,
 * and one more is opened in the background, so no call waits for a handshake. Thread-safe.
 */
final class BlockingPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingPool.class);
  private static final int MOST_CONNECTIONS = 8;
  private static final long PAUSE_NS = Duration.ofMillis(200).toNanos();

  private final Host host;
  private final Callable<BlockingConnection> opener;

  /**
   * The last one to be given back is taken first, since its buffers are in the processor's cache.
   */
  private final Deque<BlockingConnection> idle = new ArrayDeque<>();

  private int open;
  private boolean opening;
  private long nextOpeningNs;
  private boolean closed;

  BlockingPool(Host host, Callable<BlockingConnection> opener) {
    this.host = host;
    this.opener = opener;
    this.nextOpeningNs = host.nowNs();
  }

  /**
   * Returns an idle connection, to be {@link #giveBack given back} or {@link #discard discarded}.
   */
  synchronized @Nullable BlockingConnection take() {
    BlockingConnection connection = idle.pollLast();
    if (connection == null
        && !closed
        && !opening
        && open < MOST_CONNECTIONS
        && host.nowNs() - nextOpeningNs >= 0) {
      opening = true;
      host.spawn(opener).whenComplete(this::opened);
    }
    return connection;
  }

  synchronized void giveBack(BlockingConnection connection) {
    if (closed || connection.isWornOut()) {
      open--;
      connection.close();
    } else {
      idle.addLast(connection);
    }
  }

  /** Closes a connection that failed, and the idle ones, which most likely share its fate. */
  synchronized void discard(BlockingConnection connection) {
    idle.add(connection);
    closeIdle();
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeIdle();
  }

  private void closeIdle() {
    open -= idle.size();
    idle.forEach(BlockingConnection::close);
    idle.clear();
  }

  private synchronized void opened(BlockingConnection connection, @Nullable Throwable failure) {
    opening = false;
    nextOpeningNs = host.nowNs() + PAUSE_NS;
    if (failure == null) {
      open++;
      giveBack(connection);
    } else {
      LOG.debug("Cannot open a connection for reads: {}", Wire.reason(failure));
    }
  }
}
