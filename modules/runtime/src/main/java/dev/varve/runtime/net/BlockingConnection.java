package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.runtime.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A connection on which the calling thread itself sends a request and waits for the reply, so a
 * call wakes no other. For one thread at a time, but for {@link #abort}.
 */
final class BlockingConnection implements AutoCloseable {
  /** A larger request may take long to send, and gains little here. */
  static final int MAX_REQUEST_BYTES = 12 << 10;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

  /** A wait asks whether it is still wanted this often, and less often as it grows long. */
  private static final long ASK_EVERY_NS = Duration.ofMillis(7).toNanos();

  private static final int WAIT_PER_ASKING = 16;

  /** The connection is replaced after this much, long before its keys would need renewing. */
  private static final long MOST_BYTES = 16L << 30;

  private static final long MOST_CALLS = 1 << 22;

  private final TlsChannel channel;
  private long calls;

  BlockingConnection(Connector connector, Address to) throws IOException {
    channel = new TlsChannel(connector, to, CONNECT_TIMEOUT);
  }

  /** Connects, and checks that the node meant has answered and belongs to the database. Blocks. */
  void open() throws IOException {
    while (!channel.open()) {
      channel.await(Long.MAX_VALUE);
    }
  }

  /** Ends any wait. Any thread may call this. */
  void abort() {
    channel.abort();
  }

  /** Tells whether the other end's certificate has been revoked. */
  boolean isRevoked() {
    return channel.isRevoked();
  }

  boolean isWornOut() {
    return calls > MOST_CALLS || channel.carriedBytes() > MOST_BYTES;
  }

  /**
   * Makes a call, and returns its encoded outcome. After a failure the connection must be closed.
   *
   * @throws InterruptedIOException if the reply is no longer wanted, or the thread is interrupted
   */
  ByteReader call(String rpc, byte[] request, BooleanSupplier stillWanted) throws IOException {
    long id = calls++;
    long startNs = System.nanoTime();
    long askAtNs = startNs + ASK_EVERY_NS;
    channel.request(id, rpc, request);
    for (long nowNs = startNs; ; nowNs = System.nanoTime()) {
      if (nowNs - askAtNs >= 0) {
        if (!stillWanted.getAsBoolean()) {
          throw new InterruptedIOException();
        }
        askAtNs = nowNs + ASK_EVERY_NS + (nowNs - startNs) / WAIT_PER_ASKING;
      }
      channel.await(askAtNs - nowNs);
      channel.fill();
      byte[] message = channel.next();
      if (message != null) {
        ByteReader reply = new ByteReader(message);
        if (reply.readVarLong() != id) {
          throw new IOException("the reply is to another call");
        }
        return reply;
      } else if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException();
      }
    }
  }

  @Override
  public void close() {
    channel.close();
  }
}
