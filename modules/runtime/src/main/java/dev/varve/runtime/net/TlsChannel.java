package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Line;
import dev.varve.runtime.Network;
import dev.varve.runtime.Workroom;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of a connection: the messages of {@link Wire}, over TLS, over a socket.
 *
 * <p>One thread at a time owns it, and opens it, receives, waits and closes it. Any thread may send
 * once it is open, and may wake or abort it. Few of its methods block, and those say so.
 */
final class TlsChannel implements AutoCloseable {
  private static final Duration LOOK_UP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);
  private static final byte[] NO_BODY = new byte[0];
  private static final long STALLED_NS = Duration.ofSeconds(2).toNanos();

  /**
   * A caller that awaits a handshake has nothing to send, so only a probe finds that the other end
   * has lost the connection. The system answers probes for a node that is merely slow.
   */
  private static final int OPENING_PROBE_S = 1;

  /** Firewalls silently drop a connection that is idle for a few minutes. */
  private static final int IDLE_PROBE_S = 60;

  private enum Stage {
    LOOK_UP("its name was not found in time"),
    CONNECT("connection timed out"),
    HANDSHAKE("handshake timed out"),
    GREETING("it sent no greeting"),
    OPEN("");

    final String late;

    Stage(String late) {
      this.late = late;
    }
  }

  /** A message in the queue. Its head starts with its length. */
  private static final class Unsent {
    final byte[] head;
    final int headLength;
    final byte[] body;
    int taken;
    @Nullable Unsent next;

    Unsent(ByteWriter head, byte[] body) {
      this.head = head.buffer();
      this.headLength = head.size();
      this.body = body;
    }
  }

  private final Connector connector;
  private final Address to;
  private final Line.Kind kind;
  private final Duration connectTimeout;
  private final CompletableFuture<InetAddress> ip;
  private final Selector selector;
  private final SocketChannel socket;
  private final TlsSession.Buffers buffers;
  private volatile boolean aborted;
  private volatile long largeArrivedNs = System.nanoTime() - STALLED_NS;

  // These belong to the owner.
  private Stage stage = Stage.LOOK_UP;
  private long stageEndsNs = System.nanoTime() + LOOK_UP_TIMEOUT.toNanos();
  private int interest;
  private Network.@Nullable Caller holder;
  private BigInteger serial = BigInteger.ZERO;
  private int length;
  private byte @Nullable [] arriving;
  private int arrived;
  private Room room = unused -> {};

  // These are guarded by this, as are the session and the buffers for sending.
  private @Nullable TlsSession tls;
  private @Nullable Unsent first;
  private @Nullable Unsent last;
  private long unsentBytes;
  private long carriedBytes;
  private boolean closed;
  private volatile boolean hasUnsent;

  TlsChannel(Connector connector, Address to, Line.Kind kind, Duration connectTimeout)
      throws IOException {
    this.connector = connector;
    this.to = to;
    this.kind = kind;
    this.connectTimeout = connectTimeout;
    ip = connector.resolver.resolve(to.host());
    buffers = TlsSession.Buffers.take();
    selector = Selector.open();
    try {
      ip.whenComplete((unused, unused2) -> selector.wakeup());
      socket = SocketChannel.open();
    } catch (IOException | Error e) {
      selector.close();
      throw e;
    }
  }

  /**
   * Goes on with connecting, and tells whether that is done: the node meant has answered, and
   * belongs to the database. If not, {@link #await} and ask again.
   */
  boolean open() throws IOException {
    if (stage == Stage.LOOK_UP && ip.isDone()) {
      socket.configureBlocking(false);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      probeEvery(OPENING_PROBE_S);
      socket.connect(new InetSocketAddress(ip.join(), to.port()));
      begin(Stage.CONNECT, connectTimeout);
    }
    if (stage == Stage.CONNECT && socket.finishConnect()) {
      synchronized (this) {
        tls = connector.startTls(buffers);
      }
      begin(Stage.HANDSHAKE, HANDSHAKE_TIMEOUT);
    }
    if (stage == Stage.HANDSHAKE || stage == Stage.GREETING) {
      fill();
      greet();
    }
    if (stage != Stage.OPEN && System.nanoTime() - stageEndsNs >= 0) {
      throw new SocketTimeoutException(stage.late);
    }
    return stage == Stage.OPEN;
  }

  /** Tells whether a failure shows that no process is at the address. */
  boolean isRefusal(Throwable failure) {
    return switch (stage) {
      case LOOK_UP, CONNECT -> failure instanceof ConnectException;
      case HANDSHAKE, GREETING ->
          failure instanceof EOFException || failure instanceof SocketException;
      case OPEN -> false;
    };
  }

  boolean isRevoked() {
    return connector.revoked.contains(serial);
  }

  /** Tells whether a large message is coming in, or has just done so. Others wait behind it. */
  boolean isReceivingLargeMessage() {
    return System.nanoTime() - largeArrivedNs < STALLED_NS;
  }

  /** Returns how much has passed under this connection's keys, both ways. */
  synchronized long carriedBytes() {
    return carriedBytes;
  }

  synchronized long unsentBytes() {
    return unsentBytes;
  }

  /** Sends a request. What the socket does not take at once is left to {@link #await}. */
  void request(long id, String rpc, byte[] arguments) throws IOException {
    send(startRequest(new ByteWriter(48), id, rpc), arguments);
  }

  /** Writes what comes before a request's arguments. */
  static ByteWriter startRequest(ByteWriter out, long id, String rpc) {
    return out.writeInt(0).writeVarLong(id).writeString(rpc);
  }

  /** Blocks until it is open, and makes it a channel for {@link #exchange} alone. */
  void openBlocking() throws IOException {
    while (!open()) {
      await(Long.MAX_VALUE);
    }
    selector.close();
    socket.configureBlocking(true);
  }

  /** Blocks until there is heap for a large message. */
  interface Room {
    void await(int bytes) throws IOException;
  }

  /** Sends a whole request, and blocks until the next message has come. */
  byte[] exchange(ByteWriter request, Room room) throws IOException {
    this.room = room;
    requireNotRevoked();
    send(request, NO_BODY);
    while (hasUnsent) {
      flush();
    }
    byte[] reply;
    do {
      fill();
      reply = next();
    } while (reply == null);
    return reply;
  }

  /** Sends more of what is queued, and waits until there may be something to do. */
  void await(long mostNs) throws IOException {
    if (hasUnsent) {
      flush();
    }
    int wanted =
        stage == Stage.LOOK_UP
            ? 0
            : stage == Stage.CONNECT
                ? SelectionKey.OP_CONNECT
                : SelectionKey.OP_READ | (hasUnsent ? SelectionKey.OP_WRITE : 0);
    if (wanted != interest) {
      socket.register(selector, wanted);
      interest = wanted;
    }
    long waitNs = stage == Stage.OPEN ? mostNs : Math.min(mostNs, stageEndsNs - System.nanoTime());
    selector.select(unused -> {}, TimeUnit.NANOSECONDS.toMillis(Math.max(0, waitNs)) + 1);
    if (aborted) {
      throw new ClosedChannelException();
    }
  }

  /** Takes in what the socket has, for {@link #next}, and tells whether it may have more. */
  boolean fill() throws IOException {
    ByteBuffer received = buffers.received();
    int count = socket.read(received.hasRemaining() ? received.compact() : received.clear());
    if (count < 0) {
      throw new EOFException("the connection closed");
    }
    return received.flip().limit() == received.capacity();
  }

  /** Returns the next whole message that has been taken in, or null. */
  byte @Nullable [] next() throws IOException {
    ByteBuffer plain = buffers.decrypted();
    while (arriving == null || arrived < arriving.length) {
      if (!plain.hasRemaining() && !decrypt()) {
        return null;
      } else if (arriving != null) {
        int part = Math.min(plain.remaining(), arriving.length - arrived);
        plain.get(arriving, arrived, part);
        arrived += part;
        if (arriving.length > Network.LARGE_MESSAGE) {
          largeArrivedNs = System.nanoTime();
        }
      } else {
        length = length << Byte.SIZE | (plain.get() & 0xFF);
        if (++arrived == Integer.BYTES) {
          if (length < 0 || length > Wire.MAX_FRAME) {
            throw new IOException("a message claims " + length + " bytes");
          }
          if (length >= Workroom.LARGE_BYTES) {
            room.await(length);
          }
          arriving = new byte[length];
          arrived = 0;
        }
      }
    }
    requireNotRevoked();
    connector.greeting.require(Objects.requireNonNull(holder).origin());
    byte[] message = arriving;
    arriving = null;
    arrived = 0;
    connector.receivedBytes.add(message.length);
    return message;
  }

  /** Ends the owner's present or next wait. */
  void wake() {
    selector.wakeup();
  }

  /** Makes the owner's present or next wait fail. Nothing more is sent. */
  void abort() {
    aborted = true;
    wake();
  }

  /** As {@link #abort}, but it ends an {@link #exchange} too, which nothing else can wake. */
  void hangUp() {
    abort();
    try {
      socket.close();
    } catch (IOException ignored) {
      // It counts as closed all the same.
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    aborted = true;
    try (socket;
        selector) {
      if (tls != null) {
        tls.close();
      }
    } catch (IOException ignored) {
      // Nothing is left to send or to receive.
    }
    buffers.giveBack();
  }

  private void probeEvery(int seconds) throws IOException {
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, seconds);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, seconds);
  }

  private void begin(Stage next, Duration limit) {
    stage = next;
    stageEndsNs = System.nanoTime() + limit.toNanos();
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the wire's format.
  private void greet() throws IOException {
    X509Certificate certificate = stage == Stage.HANDSHAKE ? handshake() : null;
    if (certificate != null) {
      stage = Stage.GREETING;
      holder = Credentials.holder(certificate);
      serial = certificate.getSerialNumber();
      ByteWriter head = new ByteWriter().writeInt(0);
      send(
          isRevoked()
              ? head.writeInt(Greeting.REVOKED)
              : connector.greeting.write(head).writeByte(kind.ordinal()),
          NO_BODY);
      requireNotRevoked();
    }
    byte[] theirs = stage == Stage.GREETING ? next() : null;
    if (theirs != null) {
      holder = connector.greeting.check(new ByteReader(theirs), Objects.requireNonNull(holder));
      Credentials.checkServer(to, holder);
      probeEvery(IDLE_PROBE_S);
      stage = Stage.OPEN;
    }
  }

  private synchronized @Nullable X509Certificate handshake() throws IOException {
    try {
      return Objects.requireNonNull(tls).handshake();
    } finally {
      // After a failure this is the alert, from which the other end can log the cause.
      flush();
    }
  }

  private void requireNotRevoked() throws IOException {
    if (isRevoked()) {
      throw new IOException(
          "the credentials of " + Objects.requireNonNull(holder).name() + " have been revoked");
    }
  }

  private boolean decrypt() throws IOException {
    if (!buffers.received().hasRemaining()) {
      return false;
    }
    synchronized (this) {
      boolean found = Objects.requireNonNull(tls).decrypt();
      carriedBytes += buffers.decrypted().limit();
      return found;
    }
  }

  /** Takes a head whose first four bytes are left for the length. */
  private synchronized void send(ByteWriter head, byte[] body) throws IOException {
    Unsent message = new Unsent(head, body);
    int bytes = message.headLength - Integer.BYTES + body.length;
    for (int i = 0; i < Integer.BYTES; i++) {
      message.head[i] = (byte) (bytes >>> (Integer.SIZE - Byte.SIZE * (i + 1)));
    }
    if (last == null) {
      first = message;
    } else {
      last.next = message;
    }
    last = message;
    unsentBytes += body.length;
    carriedBytes += bytes;
    if (!hasUnsent) {
      flush();
      if (hasUnsent) {
        wake();
      }
    }
    connector.sentBytes.add(bytes);
  }

  /** Encrypts and writes a few records, so that no thread is kept from its own work for long. */
  private synchronized void flush() throws IOException {
    if (aborted) {
      throw new ClosedChannelException();
    }
    ByteBuffer toSend = buffers.toSend();
    try {
      while (first != null && toSend.remaining() >= TlsSession.RECORD_BYTES) {
        gather(buffers.toEncrypt());
        Objects.requireNonNull(tls).encrypt();
      }
      socket.write(toSend.flip());
      hasUnsent = first != null || toSend.hasRemaining();
      var unused = toSend.hasRemaining() ? toSend.compact() : toSend.clear();
    } catch (IOException | RuntimeException | Error e) {
      // Part of a message may be missing, so no other may follow.
      aborted = true;
      wake();
      throw e;
    }
  }

  /** Moves a record's worth out of the queue. */
  private void gather(ByteBuffer record) {
    for (Unsent message; (message = first) != null && record.hasRemaining(); ) {
      boolean inHead = message.taken < message.headLength;
      int from = inHead ? message.taken : message.taken - message.headLength;
      int left = (inHead ? message.headLength : message.body.length) - from;
      int part = Math.min(left, record.remaining());
      record.put(inHead ? message.head : message.body, from, part);
      message.taken += part;
      if (message.taken == message.headLength + message.body.length) {
        unsentBytes -= message.body.length;
        first = message.next;
        last = first == null ? null : last;
      }
    }
  }
}
