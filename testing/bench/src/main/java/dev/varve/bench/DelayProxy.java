package dev.varve.bench;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes TCP connections on, and holds their bytes for a fixed time in each direction. It needs no
 * privileges and nothing of the kernel. TCP's own acknowledgments are not delayed, so it shows what
 * round trips cost and not what a congestion window does.
 */
final class DelayProxy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DelayProxy.class);

  /** Past this a sender is not read, so that it feels a receiver that has stopped. */
  private static final int MOST_HELD_BYTES = 1 << 20;

  /**
   * A selector cannot wait for less than a millisecond, so a lane that holds bytes naps instead.
   */
  private static final long NAP_NS = 20_000;

  private final long oneWayNs;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<ServerSocketChannel> listeners = new ArrayList<>();
  private volatile boolean closed;

  /** Takes where to listen, with where to pass each on to. */
  DelayProxy(
      Map<InetSocketAddress, InetSocketAddress> routes, Duration roundTrip, List<Integer> cores)
      throws IOException {
    oneWayNs = roundTrip.toNanos() / 2;
    for (int core : cores) {
      Lane lane = new Lane();
      lanes.add(lane);
      Thread.ofPlatform().daemon().start(() -> lane.run(core));
    }
    for (var route : routes.entrySet()) {
      ServerSocketChannel listener = ServerSocketChannel.open().bind(route.getKey(), 1024);
      listeners.add(listener);
      Thread.ofPlatform().daemon().start(() -> accept(listener, route.getValue()));
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    lanes.forEach(lane -> lane.selector.wakeup());
    for (ServerSocketChannel listener : listeners) {
      listener.close();
    }
  }

  private void accept(ServerSocketChannel listener, InetSocketAddress target) {
    for (int turn = 0; !closed; turn = (turn + 1) % lanes.size()) {
      try {
        SocketChannel caller = listener.accept();
        try {
          lanes.get(turn).join(caller, SocketChannel.open(target));
        } catch (IOException e) {
          caller.close();
          throw e;
        }
      } catch (IOException e) {
        LOG.debug("no connection to {}", target, e);
      }
    }
  }

  /** Bytes on their way. None at all stand for the end of the stream. */
  private record Parcel(Pipe pipe, ByteBuffer bytes, long dueNs) {}

  /** One direction of a connection. */
  private static final class Pipe {
    final SocketChannel from;
    final SocketChannel to;
    final SelectionKey key;
    final Deque<ByteBuffer> due = new ArrayDeque<>();
    int heldBytes;
    boolean ended;

    Pipe(SocketChannel from, SocketChannel to, Selector selector) throws IOException {
      this.from = from;
      this.to = to;
      from.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = from.register(selector, 0);
    }

    ByteBuffer read(ByteBuffer scratch) {
      try {
        ended = from.read(scratch.clear()) < 0;
      } catch (IOException _) {
        ended = true;
      }
      hold(scratch.position());
      return ByteBuffer.allocate(scratch.position()).put(scratch.flip()).flip();
    }

    /** Returns false if the receiver has no room for all that is due. */
    boolean deliver() {
      try {
        for (ByteBuffer bytes = due.peek(); bytes != null; bytes = due.peek()) {
          if (bytes.capacity() == 0) {
            throw new EOFException();
          }
          hold(-to.write(bytes));
          if (bytes.hasRemaining()) {
            return false;
          }
          due.remove();
        }
      } catch (IOException _) {
        hangUp();
      }
      return true;
    }

    void hangUp() {
      try (from;
          to) {
        due.clear();
      } catch (IOException e) {
        LOG.debug("a connection did not close cleanly", e);
      }
    }

    private void hold(int bytes) {
      heldBytes += bytes;
      if (key.isValid()) {
        key.interestOps(ended || heldBytes > MOST_HELD_BYTES ? 0 : SelectionKey.OP_READ);
      }
    }
  }

  /** One thread's connections. The delay is fixed, so parcels fall due in the order they came. */
  private final class Lane {
    final Selector selector;
    final ByteBuffer scratch = ByteBuffer.allocateDirect(1 << 16);
    final Deque<Parcel> held = new ArrayDeque<>();
    final Set<Pipe> owing = new LinkedHashSet<>();

    Lane() throws IOException {
      selector = Selector.open();
    }

    void join(SocketChannel one, SocketChannel other) throws IOException {
      for (Pipe pipe : List.of(new Pipe(one, other, selector), new Pipe(other, one, selector))) {
        pipe.from.register(selector, SelectionKey.OP_READ, pipe);
      }
      selector.wakeup();
    }

    void run(int core) {
      try (selector) {
        String thread = String.valueOf(Path.of("/proc/thread-self").toRealPath().getFileName());
        new ProcessBuilder("taskset", "-cp", String.valueOf(core), thread).start().onExit().join();
        while (!closed) {
          step();
        }
        List.copyOf(selector.keys()).stream()
            .map(SelectionKey::attachment)
            .filter(Objects::nonNull)
            .forEach(pipe -> ((Pipe) pipe).hangUp());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void step() throws IOException {
      if (held.isEmpty() && owing.isEmpty()) {
        selector.select(this::take);
      } else if (selector.selectNow(this::take) == 0) {
        LockSupport.parkNanos(NAP_NS);
      }
      long nowNs = System.nanoTime();
      while (!held.isEmpty() && held.getFirst().dueNs - nowNs <= 0) {
        Parcel parcel = held.remove();
        parcel.pipe.due.add(parcel.bytes);
        owing.add(parcel.pipe);
      }
      owing.removeIf(Pipe::deliver);
    }

    private void take(SelectionKey key) {
      Pipe pipe = (Pipe) key.attachment();
      ByteBuffer bytes = pipe.read(scratch);
      if (bytes.hasRemaining() || pipe.ended) {
        held.add(new Parcel(pipe, bytes, System.nanoTime() + oneWayNs));
      }
    }
  }
}
