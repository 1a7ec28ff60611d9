package dev.varve.runtime;

import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import jdk.net.ExtendedSocketOptions;

/**
 * The calling end of a connection on which the calling thread itself sends a request and waits for
 * the reply. It speaks the protocol of {@link Wire}, one call at a time. For one thread at a time.
 */
final class BlockingConnection implements AutoCloseable {
  /** A request of up to this size fits the socket's buffer, so that sending it cannot block. */
  static final int MAX_REQUEST_BYTES = 12 << 10;

  /** How often a wait checks whether it is still wanted. */
  static final Duration SLICE = Duration.ofMillis(25);

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);
  private static final int RECEIVE_BYTES = 64 << 10;

  /**
   * Firewalls silently drop a connection that is idle for a few minutes. The next call on it would
   * wait out its whole time, and the system's own first probe comes only after two hours.
   */
  private static final int KEEP_ALIVE_SECONDS = 60;

  /** The connection is replaced after this much, long before its keys would need renewing. */
  private static final long MOST_BYTES = 16L << 30;

  private static final long MOST_CALLS = 1 << 22;

  private final Socket socket;
  private final SSLEngine tls;
  private final InputStream in;
  private final OutputStream out;
  private final ByteBuffer received = ByteBuffer.allocate(RECEIVE_BYTES).flip();
  private final ByteBuffer plain;
  private final ByteBuffer sending;
  private final ByteWriter message = new ByteWriter(256);
  private BigInteger serial = BigInteger.ZERO;
  private BooleanSupplier wanted = () -> true;
  private long calls;
  private long bytes;

  private BlockingConnection(Socket socket, SSLEngine tls) throws IOException {
    this.socket = socket;
    this.tls = tls;
    this.in = socket.getInputStream();
    this.out = socket.getOutputStream();
    this.plain = ByteBuffer.allocate(tls.getSession().getApplicationBufferSize() * 2).flip();
    this.sending = ByteBuffer.allocate(tls.getSession().getPacketBufferSize() * 2);
  }

  /** Connects, and checks that the node meant has answered and belongs to the database. Blocks. */
  static BlockingConnection open(
      Address to, InetAddress ip, int timeoutMs, SslContext context, UUID database)
      throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    SSLEngine tls = context.newEngine(ByteBufAllocator.DEFAULT);
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
      socket.setSoTimeout((int) SLICE.toMillis());
      socket.connect(new InetSocketAddress(ip, to.port()), timeoutMs);
      BlockingConnection connection = new BlockingConnection(socket, tls);
      connection.greet(to, database);
      return connection;
    } catch (IOException | RuntimeException e) {
      ReferenceCountUtil.release(tls);
      socket.close();
      throw e;
    }
  }

  /** Returns the serial number of the other end's certificate. */
  BigInteger serial() {
    return serial;
  }

  boolean isWornOut() {
    return bytes > MOST_BYTES || calls > MOST_CALLS;
  }

  /**
   * Makes a call, and returns its encoded outcome. After a failure the connection must be closed.
   *
   * @throws SocketTimeoutException once the call is no longer wanted
   */
  ByteReader call(String rpc, byte[] request, BooleanSupplier stillWanted) throws IOException {
    wanted = stillWanted;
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
    ReferenceCountUtil.release(tls);
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing is left to send or to receive.
    }
  }

  private void greet(Address to, UUID database) throws IOException {
    long deadlineNs = System.nanoTime() + HANDSHAKE_TIMEOUT.toNanos();
    wanted = () -> System.nanoTime() - deadlineNs < 0;
    tls.beginHandshake();
    for (boolean done = false; !done; ) {
      switch (tls.getHandshakeStatus()) {
        case NEED_WRAP -> encrypt(ByteBuffer.allocate(0));
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> decrypt();
        case NEED_TASK -> tls.getDelegatedTask().run();
        case FINISHED, NOT_HANDSHAKING -> done = true;
      }
    }
    X509Certificate certificate = (X509Certificate) tls.getSession().getPeerCertificates()[0];
    Credentials.checkServer(to, Credentials.holder(certificate));
    serial = certificate.getSerialNumber();
    send(Wire.writeGreeting(new ByteWriter().writeInt(0), database));
    Wire.checkGreeting(receive(), database);
  }

  /** Takes a message whose first four bytes are left for its length. */
  private void send(ByteWriter framed) throws IOException {
    ByteBuffer source = ByteBuffer.wrap(framed.buffer(), 0, framed.size());
    source.putInt(0, framed.size() - Integer.BYTES);
    while (source.hasRemaining()) {
      encrypt(source);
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
    out.write(sending.array(), 0, sending.position());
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

  private void fill() throws IOException {
    received.compact();
    while (true) {
      try {
        int count = in.read(received.array(), received.position(), received.remaining());
        if (count < 0) {
          throw new EOFException("the connection closed");
        }
        received.position(received.position() + count).flip();
        return;
      } catch (SocketTimeoutException e) {
        if (!wanted.getAsBoolean()) {
          throw e;
        }
      }
    }
  }

  private static void requireOpen(SSLEngineResult result) throws EOFException {
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      throw new EOFException("the connection closed");
    }
  }
}
