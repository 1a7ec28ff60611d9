package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.runtime.Workroom;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connections on which the calling thread itself writes a request and reads the reply, so that a
 * call is two system calls and wakes no other thread. A caller that finds none idle gets a shared
 * line, and one more is opened in the background, so no call waits for a handshake. Thread-safe.
 */
final class LinePool implements Line.Pool {
  private static final Logger LOG = LoggerFactory.getLogger(LinePool.class);
  private static final int MOST_CONNECTIONS = 8;
  private static final long PAUSE_NS = Duration.ofMillis(200).toNanos();
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

  /** A connection is replaced after this much, long before its keys would need renewing. */
  private static final long MOST_BYTES = 16L << 30;

  private static final long MOST_CALLS = 1 << 22;
  private static final int MOST_SCRATCH_BYTES = 16 << 10;

  private final Host host;
  private final Connector connector;
  private final Dispatcher dispatcher;
  private final Address address;
  private final Line.Kind kind;
  private final Line.Pool shared;

  /** Every connection that is opening, idle or in use. */
  private final List<Connection> all = new ArrayList<>();

  /** The last to be given back is taken first, since its buffers are in the processor's cache. */
  private @Nullable Connection idle;

  private boolean opening;
  private long nextOpeningNs;
  private boolean closed;

  LinePool(
      Host host,
      Connector connector,
      Dispatcher dispatcher,
      Address address,
      Line.Kind kind,
      Line.Pool shared) {
    this.host = host;
    this.connector = connector;
    this.dispatcher = dispatcher;
    this.address = address;
    this.kind = kind;
    this.shared = shared;
    nextOpeningNs = host.nowNs();
  }

  @Override
  public synchronized Line take() {
    Connection taken = idle;
    if (taken == null) {
      openIfDue();
      return shared.take();
    }
    idle = taken.nextIdle;
    return taken;
  }

  synchronized void close() {
    closed = true;
    dropIdle();
    all.forEach(Connection::cut);
  }

  private synchronized void giveBack(Connection connection) {
    if (closed || connection.isCut || !connection.isSound) {
      drop(connection);
    } else {
      connection.nextIdle = idle;
      idle = connection;
    }
  }

  /** The idle connections most likely share the fate of one that broke. */
  private synchronized void dropIdle() {
    for (; idle != null; idle = idle.nextIdle) {
      drop(idle);
    }
  }

  private void drop(Connection connection) {
    all.remove(connection);
    connection.channel.close();
  }

  private void openIfDue() {
    if (!closed && !opening && all.size() < MOST_CONNECTIONS && host.nowNs() - nextOpeningNs >= 0) {
      opening = true;
      // A socket that a virtual thread has used never blocks again: each read would fail, and poll.
      host.spawnHeavy("connect", this::open).whenComplete((unused, failure) -> opened(failure));
    }
  }

  private Connection open() throws IOException {
    try (Connection fresh = add(new TlsChannel(connector, address, kind, CONNECT_TIMEOUT))) {
      fresh.channel.openBlocking();
      fresh.isSound = true;
      return fresh;
    }
  }

  private synchronized Connection add(TlsChannel channel) {
    Connection connection = new Connection(channel);
    all.add(connection);
    if (closed) {
      connection.cut();
    }
    return connection;
  }

  private void opened(@Nullable Throwable failure) {
    synchronized (this) {
      opening = false;
      nextOpeningNs = host.nowNs() + PAUSE_NS;
    }
    if (failure != null) {
      LOG.debug("Cannot open a connection for reads: {}", Wire.reason(failure));
    }
  }

  private final class Connection implements Line, TlsChannel.Room {
    private final TlsChannel channel;
    private ByteWriter scratch = new ByteWriter();
    private long calls;
    private @Nullable Connection nextIdle;

    /** Whether it may carry another call. */
    private boolean isSound;

    private volatile boolean isCut;

    /** The room of a large reply, until that has been decoded. */
    private Workroom.@Nullable Place place;

    private volatile CompletableFuture<Unit> awaited = Unit.done();

    Connection(TlsChannel channel) {
      this.channel = channel;
    }

    @Override
    public <Q, R> @Nullable R call(Rpc<Q, R> rpc, Q request) {
      long id = calls++;
      scratch.truncate(0);
      rpc.request().write(TlsChannel.startRequest(scratch, id, rpc.name()), request);
      TlsNetwork.requireSendable(scratch.size());
      isSound = false;
      ByteReader reply;
      try {
        reply = new ByteReader(channel.exchange(scratch, this));
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new VarveException(ErrorCode.TIMEOUT, "the wait was interrupted", e);
        } else if (!isCut) {
          dropIdle();
        }
        return null;
      }
      if (reply.readVarLong() != id) {
        return null;
      }
      if (scratch.size() > MOST_SCRATCH_BYTES) {
        scratch = new ByteWriter();
      }
      isSound = calls < MOST_CALLS && channel.carriedBytes() < MOST_BYTES;
      return dispatcher.reply(rpc, reply);
    }

    @Override
    public void await(int bytes) throws IOException {
      place = host.heap().workroom().place();
      // Decoding copies it.
      awaited = place.enter(2L * bytes);
      if (!isCut) {
        host.await(awaited);
      }
      if (isCut) {
        throw new ClosedChannelException();
      }
    }

    @Override
    public void cut() {
      isCut = true;
      awaited.complete(Unit.UNIT);
      channel.hangUp();
    }

    @Override
    public void close() {
      if (place != null) {
        place.close();
        place = null;
      }
      giveBack(this);
    }
  }
}
