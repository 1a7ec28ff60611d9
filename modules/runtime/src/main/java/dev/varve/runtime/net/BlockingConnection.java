package dev.varve.runtime.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import jdk.net.ExtendedSocketOptions;

/**
 * The calling end of a connection on which the calling thread itself sends a request and waits for
 * the reply. It speaks the protocol of {@link Wire}, one call at a time. For one thread at a time,
 * but for {@link #abort}.
 *
 * <p>The waiting thread also looks after its own wait, so a call wakes no other.
 */
final class BlockingConnection implements AutoCloseable {
  /** A request of up to this size fits the socket's buffer, so that sending it cannot block. */
  static final int MAX_REQUEST_BYTES = 12 << 10;

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);
  private static final int RECEIVE_BYTES = 64 << 10;

  /** A wait asks whether it is still wanted this often, and less often as it grows long. */
  private static final int ASK_EVERY_MS = 8;

  private static final int WAIT_PER_ASKING = 16;

  /**
   * Firewalls silently drop a connection that is idle for a few minutes. The next call on it would
   * wait out its whole time, and the system's own first probe comes only after two hours.
   */
  private static final int KEEP_ALIVE_SECONDS = 60;

  /** The connection is replaced after this much, long before its keys would need renewing. */
  private static final long MOST_BYTES = 16L << 30;

  private static final long MOST_CALLS = 1 << 22;

  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final byte[] passing = new byte[RECEIVE_BYTES];
  private final SSLEngine tls;
  private final ByteBuffer received = ByteBuffer.allocateDirect(RECEIVE_BYTES).flip();
  private final ByteBuffer plain;
  private final ByteBuffer unsent;
  private final ByteBuffer sending;
  private final ByteWriter message = new ByteWriter(256);
  private BigInteger serial = BigInteger.ZERO;
  private BooleanSupplier wanted = () -> true;
  private long startNs;
  private long askedNs;
  private volatile boolean aborted;
  private long calls;
  private long bytes;

  BlockingConnection(SslContext context) {
    tls = context.newEngine(ByteBufAllocator.DEFAULT);
    plain = ByteBuffer.allocateDirect(tls.getSession().getApplicationBufferSize() * 2).flip();
    unsent = ByteBuffer.allocateDirect(tls.getSession().getApplicationBufferSize());
    sending = ByteBuffer.allocateDirect(tls.getSession().getPacketBufferSize() * 2);
  }

  /** Connects, and checks that the node meant has answered and belongs to the database. Blocks. */
  void open(Address to, InetAddress ip, Greeting greeting) throws IOException {
    long deadlineNs = System.nanoTime() + HANDSHAKE_TIMEOUT.toNanos();
    startWaiting(() -> System.nanoTime() - deadlineNs < 0);
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    socket.connect(new InetSocketAddress(ip, to.port()), (int) HANDSHAKE_TIMEOUT.toMillis());
    greet(to, greeting);
  }

  /** Closes the socket, which ends any wait. Any thread may call this. */
  void abort() {
    aborted = true;
    try {
      socket.close();
    } catch (IOException ignored) {
      // Nothing is left to send or to receive.
    }
  }

  boolean wasAborted() {
    return aborted;
  }

  /** Returns the serial number of the other end's certificate. */
  BigInteger serial() {
    return serial;
  }

  boolean isWornOut() {
    return aborted || bytes > MOST_BYTES || calls > MOST_CALLS;
  }

  /**
   * Makes a call, and returns its encoded outcome. After a failure the connection must be closed.
   */
  ByteReader call(String rpc, byte[] request, BooleanSupplier stillWanted) throws IOException {
    startWaiting(stillWanted);
    long id = calls++;
    message.truncate(0);
    send(message.writeInt(0).writeVarLong(id).writeString(rpc).writeRaw(request));
    ByteReader reply = receive();
    if (reply.readVarLong() != id) {
      throw new IOException("the reply is to another call");
    }
    return reply;
  }

  @Override
  public void close() {
    abort();
    ReferenceCountUtil.release(tls);
  }

  private void greet(Address to, Greeting greeting) throws IOException {
    tls.beginHandshake();
    for (boolean done = false; !done; ) {
      switch (tls.getHandshakeStatus()) {
        case NEED_WRAP -> encrypt(unsent.limit(0));
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> decrypt();
        case NEED_TASK -> tls.getDelegatedTask().run();
        case FINISHED, NOT_HANDSHAKING -> done = true;
      }
    }
    X509Certificate certificate = (X509Certificate) tls.getSession().getPeerCertificates()[0];
    Credentials.checkServer(to, Credentials.holder(certificate));
    serial = certificate.getSerialNumber();
    send(greeting.write(new ByteWriter().writeInt(0)));
    greeting.check(receive(), Credentials.holder(certificate));
  }

  /** Takes a message whose first four bytes are left for its length. */
  private void send(ByteWriter framed) throws IOException {
    unsent
        .clear()
        .put(framed.buffer(), 0, framed.size())
        .putInt(0, framed.size() - Integer.BYTES)
        .flip();
    while (unsent.hasRemaining()) {
      encrypt(unsent);
    }
  }

  private ByteReader receive() throws IOException {
    int length = new ByteReader(read(Integer.BYTES)).readInt();
    if (length < 0 || length > Wire.MAX_FRAME) {
      throw new IOException("a message claims " + length + " bytes");
    }
    bytes += length;
    return new ByteReader(read(length));
  }

  private byte[] read(int length) throws IOException {
    byte[] whole = new byte[length];
    for (int done = 0; done < length; ) {
      if (plain.hasRemaining()) {
        int part = Math.min(plain.remaining(), length - done);
        plain.get(whole, done, part);
        done += part;
      } else {
        decrypt();
      }
    }
    return whole;
  }

  private void encrypt(ByteBuffer source) throws IOException {
    requireOpen(tls.wrap(source, sending.clear()));
    int length = sending.flip().remaining();
    sending.get(passing, 0, length);
    socket.getOutputStream().write(passing, 0, length);
  }

  /** Decrypts one record, or else reads more of it. */
  private void decrypt() throws IOException {
    SSLEngineResult result = tls.unwrap(received, plain.compact());
    plain.flip();
    requireOpen(result);
    if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
      fill();
    } else if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      throw new IOException("a record is larger than TLS allows");
    }
  }

  private void startWaiting(BooleanSupplier stillWanted) {
    wanted = stillWanted;
    startNs = System.nanoTime();
    askedNs = startNs;
  }

  private void fill() throws IOException {
    int count = 0;
    while (count == 0) {
      long nowNs = System.nanoTime();
      if (NANOSECONDS.toMillis(nowNs - askedNs) >= ASK_EVERY_MS) {
        askedNs = nowNs;
        if (Thread.currentThread().isInterrupted() || !wanted.getAsBoolean()) {
          abort();
        }
      }
      socket.setSoTimeout(
          ASK_EVERY_MS + (int) (NANOSECONDS.toMillis(nowNs - startNs) / WAIT_PER_ASKING));
      try {
        count = socket.getInputStream().read(passing, 0, RECEIVE_BYTES - received.remaining());
      } catch (SocketTimeoutException ignored) {
        // It is time to ask again.
      }
    }
    if (count < 0) {
      throw new EOFException("the connection closed");
    }
    received.compact().put(passing, 0, count).flip();
  }

  private static void requireOpen(SSLEngineResult result) throws EOFException {
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      throw new EOFException("the connection closed");
    }
  }
}
