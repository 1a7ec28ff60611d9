package dev.varve.runtime.net;

import dev.varve.runtime.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The calling end's TLS 1.3, between four {@link Buffers}. For one thread at a time. It is public
 * only for the classes of the {@link BoringSslLoader}.
 */
public interface TlsSession {
  /** This much fits one record. The JDK puts a little under 16 KiB in each. */
  int PLAIN_BYTES = 16_000;

  /** Room for any record. */
  int RECORD_BYTES = 17 << 10;

  interface Maker {
    TlsSession start(Credentials own, X509TrustManager trust, Buffers buffers) throws SSLException;
  }

  /**
   * Direct buffers. The first two are kept ready to be read, and the others to be written.
   *
   * <p>They are used again, since only a collection would free them.
   */
  record Buffers(
      ByteBuffer received, ByteBuffer decrypted, ByteBuffer toEncrypt, ByteBuffer toSend) {
    private static final Queue<Buffers> SPARE = new ConcurrentLinkedQueue<>();

    static Buffers take() {
      Buffers spare = SPARE.poll();
      return spare != null
          ? spare
          : new Buffers(
              ByteBuffer.allocateDirect(4 * RECORD_BYTES).limit(0),
              ByteBuffer.allocateDirect(RECORD_BYTES).limit(0),
              ByteBuffer.allocateDirect(PLAIN_BYTES),
              ByteBuffer.allocateDirect(4 * RECORD_BYTES));
    }

    void giveBack() {
      received.limit(0);
      decrypted.limit(0);
      toEncrypt.clear();
      toSend.clear();
      SPARE.add(this);
    }
  }

  /**
   * Takes the handshake as far as what was received allows.
   *
   * @return the other end's certificate, once it has proved to be from the cluster's authority
   */
  @Nullable X509Certificate handshake() throws IOException;

  /** Moves all of {@code toEncrypt} to {@code toSend}, which must have room for a record. */
  void encrypt() throws IOException;

  /** Refills {@code decrypted} with the next record, or returns false if that has yet to come. */
  boolean decrypt() throws IOException;

  void close();
}
