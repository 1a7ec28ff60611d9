package dev.varve.runtime.net;

import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link BlockingConnection}s to one address. A caller that finds none goes another way, and
 * one more is opened in the background, so no call waits for a handshake. Thread-safe.
 */
final class BlockingPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingPool.class);
  private static final int MOST_CONNECTIONS = 8;
  private static final long PAUSE_NS = Duration.ofMillis(200).toNanos();

  final Address address;
  private final Host host;
  private final Connector connector;

  /** Every connection that is opening, idle or in use. */
  private final List<BlockingConnection> all = new CopyOnWriteArrayList<>();

  /**
   * The last one to be given back is taken first, since its buffers are in the processor's cache.
   */
  private final Deque<BlockingConnection> idle = new ArrayDeque<>();

  private boolean opening;
  private long nextOpeningNs;
  private boolean closed;

  BlockingPool(Host host, Connector connector, Address address) {
    this.host = host;
    this.connector = connector;
    this.address = address;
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
        && all.size() < MOST_CONNECTIONS
        && host.nowNs() - nextOpeningNs >= 0) {
      opening = true;
      host.spawn(this::open).whenComplete(this::opened);
    }
    return connection;
  }

  synchronized void giveBack(BlockingConnection connection) {
    if (closed || connection.isWornOut()) {
      all.remove(connection);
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
    all.forEach(BlockingConnection::abort);
  }

  private void closeIdle() {
    all.removeAll(idle);
    idle.forEach(BlockingConnection::close);
    idle.clear();
  }

  private BlockingConnection open() throws IOException {
    BlockingConnection connection = new BlockingConnection(connector, address);
    try {
      add(connection);
      connection.open();
      return connection;
    } catch (IOException | RuntimeException | Error e) {
      all.remove(connection);
      connection.close();
      throw e;
    }
  }

  private synchronized void add(BlockingConnection connection) {
    all.add(connection);
    if (closed) {
      connection.abort();
    }
  }

  private void opened(BlockingConnection connection, @Nullable Throwable failure) {
    synchronized (this) {
      opening = false;
      nextOpeningNs = host.nowNs() + PAUSE_NS;
      if (failure == null) {
        giveBack(connection);
      }
    }
    if (failure != null) {
      LOG.debug("Cannot open a connection for reads: {}", Wire.reason(failure));
    }
  }
}
