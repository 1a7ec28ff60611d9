package dev.varve.bench;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Write;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has other drivers read what this one just wrote. Clocks on two machines cannot be compared, so
 * the wait runs from the acknowledgment until the neighbour's word comes back: a whole round trip
 * more than the read.
 *
 * <p>The reader is told that wait with its next request, and tallies it, so that a machine's report
 * has all of its reads. The writer tallies only what it cannot pass on.
 *
 * <pre>
 * request = ASK id askedNs rank generation version t | WAITED askedNs doneNs
 * reply   = id answered
 * </pre>
 */
final class Neighbours implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

  private static final long PATIENCE_NS = 20 * Plan.SECOND_NS;
  private static final Measure[] MEASURES = {Measure.CLAIM, Measure.OWN_WRITE};

  /** How many of one neighbour's reads are made at once. */
  private static final int READERS = 4;

  private static final byte ASK = 1;
  private static final byte WAITED = 2;
  private static final int ASK_BYTES = 37;
  private static final int WAITED_BYTES = 17;

  private final Seat seat;
  private final Reads reads;
  private final ServerSocket server;
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> linked = new CompletableFuture<>();
  private volatile boolean closing;
  private final AtomicInteger clients = new AtomicInteger();
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, Long> askedNs = new ConcurrentHashMap<>();

  private interface Conversation {
    /** Reads one message, and returns what to do about it. */
    Runnable hear(DataInputStream in) throws IOException;
  }

  private record Wait(long askedNs, long doneNs) {}

  /** The way to one neighbour, and the waits that it has yet to be told. */
  private final class Link {
    final Socket socket;
    final Queue<Wait> untold = new ConcurrentLinkedQueue<>();

    Link(Socket socket) {
      this.socket = socket;
    }

    Runnable reply(DataInputStream in) throws IOException {
      long id = in.readLong();
      boolean ok = in.readBoolean();
      return () -> answered(id, ok);
    }

    void answered(long id, boolean ok) {
      long doneNs = seat.clock().nowNs();
      Long sinceNs = askedNs.get(id);
      // A read that failed has been tallied by its reader.
      if (sinceNs != null && ok) {
        untold.add(new Wait(sinceNs, doneNs));
      }
      if (closing) {
        tell();
      }
      askedNs.remove(id);
    }

    void tell() {
      tell(ByteBuffer.allocate(0));
    }

    /** Sends a request, with the untold waits after it. */
    boolean tell(ByteBuffer request) {
      List<Wait> waits = new ArrayList<>();
      for (Wait wait = untold.poll(); wait != null; wait = untold.poll()) {
        waits.add(wait);
      }
      ByteBuffer message =
          ByteBuffer.allocate(request.remaining() + waits.size() * WAITED_BYTES).put(request);
      waits.forEach(wait -> message.put(WAITED).putLong(wait.askedNs).putLong(wait.doneNs));
      boolean sent = send(socket, message);
      if (!sent) {
        waits.forEach(wait -> seat.tally().waited(wait.askedNs, wait.doneNs, MEASURES));
      }
      return sent;
    }
  }

  /** Listens, and calls this driver's neighbours as each begins to. */
  Neighbours(Seat seat, Reads reads) throws IOException {
    this.seat = seat;
    this.reads = reads;
    server = new ServerSocket();
    server.bind(address(seat.index()));
    DriverThreads.start(this::accept);
    for (int neighbour : seat.plan().neighboursOf(seat.index()).toArray()) {
      InetSocketAddress address = address(neighbour);
      DriverThreads.start(() -> link(address));
    }
  }

  /** Asks neighbours that are up. If none has been so far, it waits a while for one. */
  void ask(int times, Write write, long t, Dice dice) {
    long nowNs = seat.clock().nowNs();
    if (times > 0 && !linked.isDone()) {
      linked.completeOnTimeout(null, PATIENCE_NS, TimeUnit.NANOSECONDS).join();
    }
    List<Link> up = List.copyOf(links);
    int first = dice.index(up.size());
    for (int i = 0; i < times; i++) {
      long id = ids.incrementAndGet();
      askedNs.put(id, nowNs);
      ByteBuffer request = ByteBuffer.allocate(ASK_BYTES).put(ASK).putLong(id).putLong(nowNs);
      request
          .putInt(write.claim().rank())
          .putInt(write.claim().generation())
          .putInt(write.version())
          .putLong(t);
      if (up.isEmpty() || !up.get((first + i) % up.size()).tell(request.flip())) {
        unanswered(id);
      }
    }
  }

  /** Waits for the answers to this driver's questions, and then for its neighbours to hang up. */
  @Override
  public void close() throws IOException {
    closing = true;
    links.forEach(Link::tell);
    await(askedNs::isEmpty);
    List.copyOf(askedNs.keySet()).forEach(this::unanswered);
    for (Link link : links) {
      link.tell();
      link.socket.close();
    }
    await(() -> clients.get() == 0);
    server.close();
  }

  private void await(BooleanSupplier done) {
    long limitNs = seat.clock().nowNs() + PATIENCE_NS;
    while (!done.getAsBoolean() && seat.clock().nowNs() < limitNs) {
      pause();
    }
  }

  private void pause() {
    seat.clock().sleepUntil(seat.clock().nowNs() + Plan.SECOND_NS / 20);
  }

  private void unanswered(long id) {
    Long sinceNs = askedNs.remove(id);
    if (sinceNs != null) {
      seat.tally()
          .failed(
              sinceNs,
              new VarveException(ErrorCode.UNAVAILABLE, "a neighbour had no answer"),
              MEASURES);
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        clients.incrementAndGet();
        listen(client, READERS, in -> serve(client, in)).thenRun(clients::decrementAndGet);
      }
    } catch (IOException e) {
      LOG.debug("stopped listening", e);
    }
  }

  private Runnable serve(Socket client, DataInputStream in) throws IOException {
    while (in.readByte() == WAITED) {
      seat.tally().waited(in.readLong(), in.readLong(), MEASURES);
    }
    long id = in.readLong();
    long sinceNs = in.readLong();
    Write write = new Write(new Claim(in.readInt(), in.readInt()), in.readInt());
    long t = in.readLong();
    return () ->
        reads.ownWrite(
            write,
            t,
            sinceNs,
            ok -> send(client, ByteBuffer.allocate(9).putLong(id).put((byte) (ok ? 1 : 0))));
  }

  /**
   * Has threads take turns at a socket. The one that reads a message acts on it, so no message
   * waits for a second thread to wake. The future ends when all of them have.
   */
  private static CompletableFuture<Void> listen(
      Socket socket, int threads, Conversation conversation) throws IOException {
    socket.setTcpNoDelay(true);
    DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    Lock turn = new ReentrantLock();
    Runnable listener =
        () -> {
          try (socket) {
            while (true) {
              hear(turn, in, conversation).run();
            }
          } catch (IOException e) {
            LOG.debug("{} hung up", socket, e);
          }
        };
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(listener, DriverThreads::start))
            .limit(threads)
            .toArray(CompletableFuture[]::new));
  }

  private static Runnable hear(Lock turn, DataInputStream in, Conversation conversation)
      throws IOException {
    turn.lock();
    try {
      return conversation.hear(in);
    } finally {
      turn.unlock();
    }
  }

  private static boolean send(Socket socket, ByteBuffer message) {
    try {
      synchronized (socket) {
        socket.getOutputStream().write(message.array(), message.arrayOffset(), message.position());
      }
      return true;
    } catch (IOException e) {
      LOG.debug("could not reach {}", socket, e);
      return false;
    }
  }

  private void link(InetSocketAddress address) {
    while (!closing) {
      try {
        Link link = new Link(new Socket(address.getAddress(), address.getPort()));
        links.add(link);
        listen(link.socket, 1, link::reply)
            .thenRun(() -> {
              links.remove(link);
              link.tell();
            });
        linked.complete(null);
        return;
      } catch (IOException e) {
        LOG.debug("no driver is listening at {} yet", address, e);
        seat.clock().sleepUntil(seat.clock().nowNs() + Plan.SECOND_NS / 2);
      }
    }
    LOG.warn("no driver ever listened at {}", address);
  }

  private InetSocketAddress address(int driver) {
    return Node.resolve(seat.plan().drivers().get(driver));
  }
}
