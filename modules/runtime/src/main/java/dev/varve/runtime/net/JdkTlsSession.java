package dev.varve.runtime.net;

import java.io.EOFException;
import java.io.IOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The JDK's TLS, for the systems that BoringSSL is not built for. It is slow until compiled. */
final class JdkTlsSession implements TlsSession {
  private final SSLEngine engine;
  private final Buffers buffers;

  JdkTlsSession(SSLEngine engine, Buffers buffers) throws SSLException {
    this.engine = engine;
    this.buffers = buffers;
    engine.beginHandshake();
  }

  @Override
  public @Nullable X509Certificate handshake() throws IOException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> encrypt();
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          if (unwrap().bytesConsumed() == 0) {
            return null;
          }
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return (X509Certificate) engine.getSession().getPeerCertificates()[0];
        }
      }
    }
  }

  @Override
  public void encrypt() throws IOException {
    buffers.toEncrypt().flip();
    do {
      checked(engine.wrap(buffers.toEncrypt(), buffers.toSend()));
    } while (buffers.toEncrypt().hasRemaining());
    buffers.toEncrypt().clear();
  }

  @Override
  public boolean decrypt() throws IOException {
    SSLEngineResult result;
    do {
      result = unwrap();
    } while (result.bytesConsumed() > 0 && result.bytesProduced() == 0);
    return result.bytesProduced() > 0;
  }

  @Override
  public void close() {}

  private SSLEngineResult unwrap() throws IOException {
    SSLEngineResult result = engine.unwrap(buffers.received(), buffers.decrypted().clear());
    buffers.decrypted().flip();
    return checked(result);
  }

  private static SSLEngineResult checked(SSLEngineResult result) throws IOException {
    return switch (result.getStatus()) {
      case OK, BUFFER_UNDERFLOW -> result;
      case CLOSED -> throw new EOFException("the connection closed");
      case BUFFER_OVERFLOW -> throw new SSLException("a record is larger than TLS allows");
    };
  }
}
