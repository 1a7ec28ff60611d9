package dev.varve.runtime.net;

import dev.varve.runtime.Credentials;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.CertificateVerifier;
import io.netty.internal.tcnative.Library;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * BoringSSL, through its bindings alone. An {@code SSLEngine} around it is much more Java for each
 * record, which every peer would have to compile: see journal/thin-peer.md.
 */
final class BoringSslSession implements TlsSession {
  private static final int LONGEST_CHAIN = 10;

  /**
   * Loads the library, which then belongs to the loader of this class: the {@link BoringSslLoader}.
   */
  public static final class Maker implements TlsSession.Maker {
    @SuppressWarnings("restricted")
    public Maker() throws Exception {
      String os = System.getProperty("os.name").split(" ", 2)[0].toLowerCase(Locale.ROOT);
      String name =
          System.mapLibraryName("netty_tcnative_" + os + "_" + System.getProperty("os.arch"))
              .replace("_mac_", "_osx_")
              .replace("amd64", "x86_64")
              .replace("aarch64", "aarch_64")
              .replace(".dylib", ".jnilib");
      int dot = name.lastIndexOf('.');
      // The library reads the package of its bindings from the start of its file's name.
      Path copy = Files.createTempFile(name.substring(0, dot), name.substring(dot));
      try (InputStream in = Library.class.getResourceAsStream("/META-INF/native/" + name)) {
        try (OutputStream out = Files.newOutputStream(copy)) {
          Objects.requireNonNull(in, name).transferTo(out);
        }
        System.load(copy.toAbsolutePath().toString());
      } finally {
        if (!copy.toFile().delete()) {
          copy.toFile().deleteOnExit();
        }
      }
      Library.initialize();
    }

    @Override
    public TlsSession start(Credentials own, X509TrustManager trust, Buffers buffers)
        throws SSLException {
      return new BoringSslSession(own, trust, buffers);
    }
  }

  private final Buffers buffers;
  private final long receivedAt;
  private final long decryptedAt;
  private final long toEncryptAt;
  private final long toSendAt;
  private long context;
  private long ssl;
  private long bio;
  private @Nullable X509Certificate trusted;
  private @Nullable CertificateException distrust;

  private BoringSslSession(Credentials own, X509TrustManager trust, Buffers buffers)
      throws SSLException {
    this.buffers = buffers;
    receivedAt = Buffer.address(buffers.received());
    decryptedAt = Buffer.address(buffers.decrypted());
    toEncryptAt = Buffer.address(buffers.toEncrypt());
    toSendAt = Buffer.address(buffers.toSend());
    try {
      context = SSLContext.make(SSL.SSL_PROTOCOL_ALL, SSL.SSL_MODE_CLIENT);
      SSLContext.setOptions(
          context, SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1 | SSL.SSL_OP_NO_TLSv1_2);
      SSLContext.setVerify(context, SSL.SSL_CVERIFY_REQUIRED, LONGEST_CHAIN);
      SSLContext.setCertVerifyCallback(context, new Verifier(trust));
      ssl = SSL.newSSL(context, false);
      identify(own.toPem().getBytes(StandardCharsets.US_ASCII));
      bio = SSL.bioNewByteBuffer(ssl, RECORD_BYTES);
    } catch (Exception e) {
      close();
      throw new SSLException("cannot use " + own, e);
    }
  }

  @Override
  public @Nullable X509Certificate handshake() throws IOException {
    offerReceived();
    int result = SSL.doHandshake(ssl);
    passReceived();
    offerRoom();
    SSL.bioFlushByteBuffer(bio);
    passRoom();
    if (!succeeded(result)) {
      return null;
    } else if (trusted == null) {
      throw new SSLException("it showed no certificate");
    }
    return trusted;
  }

  @Override
  public void encrypt() throws IOException {
    int length = buffers.toEncrypt().position();
    offerRoom();
    if (!succeeded(SSL.writeToSSL(ssl, toEncryptAt, length))) {
      throw new SSLException("a record was not written");
    }
    passRoom();
    buffers.toEncrypt().clear();
  }

  @Override
  public boolean decrypt() throws IOException {
    offerReceived();
    int length = SSL.readFromSSL(ssl, decryptedAt, RECORD_BYTES);
    passReceived();
    buffers.decrypted().clear().limit(Math.max(0, length));
    return succeeded(length);
  }

  @Override
  public void close() {
    if (ssl != 0) {
      SSL.freeSSL(ssl);
    }
    if (context != 0) {
      SSLContext.free(context);
    }
    // The bindings throw when they are given a zero.
    ssl = 0;
    bio = 0;
    context = 0;
  }

  private void offerReceived() {
    SSL.bioSetByteBuffer(
        bio, receivedAt + buffers.received().position(), buffers.received().remaining(), false);
  }

  private void passReceived() {
    buffers.received().position(buffers.received().limit() - SSL.bioLengthByteBuffer(bio));
  }

  private void offerRoom() {
    SSL.bioSetByteBuffer(
        bio, toSendAt + buffers.toSend().position(), buffers.toSend().remaining(), true);
  }

  private void passRoom() {
    buffers.toSend().position(buffers.toSend().limit() - SSL.bioLengthByteBuffer(bio));
  }

  /** Returns false if more must be received first. */
  private boolean succeeded(int result) throws IOException {
    if (result > 0) {
      return true;
    }
    int error = SSL.getError(ssl, result);
    if (error == SSL.SSL_ERROR_WANT_READ) {
      return false;
    } else if (error == SSL.SSL_ERROR_ZERO_RETURN) {
      throw new EOFException("the connection closed");
    }
    String reason = SSL.getErrorString(SSL.getLastErrorNumber());
    SSL.clearError();
    throw new SSLException(reason, distrust);
  }

  private void identify(byte[] pem) throws Exception {
    long text = SSL.newMemBIO();
    long chain = 0;
    long key = 0;
    try {
      buffers.toEncrypt().put(0, pem);
      // Each parser passes over the blocks that are not its own.
      SSL.bioWrite(text, toEncryptAt, pem.length);
      key = SSL.parsePrivateKey(text, null);
      SSL.bioWrite(text, toEncryptAt, pem.length);
      chain = SSL.parseX509Chain(text);
      SSL.setKeyMaterial(ssl, chain, key);
    } finally {
      buffers.toEncrypt().put(0, new byte[pem.length]);
      SSL.freeBIO(text);
      if (chain != 0) {
        SSL.freeX509Chain(chain);
      }
      if (key != 0) {
        SSL.freePrivateKey(key);
      }
    }
  }

  /** Leaves the judging of certificates to the JDK, as the serving end does. */
  private final class Verifier extends CertificateVerifier {
    private final X509TrustManager trust;

    Verifier(X509TrustManager trust) {
      this.trust = trust;
    }

    @Override
    public int verify(long unused, byte[][] encoded, String authentication) {
      try {
        CertificateFactory parser = CertificateFactory.getInstance("X.509");
        X509Certificate[] chain = new X509Certificate[encoded.length];
        for (int i = 0; i < chain.length; i++) {
          chain[i] =
              (X509Certificate) parser.generateCertificate(new ByteArrayInputStream(encoded[i]));
        }
        trust.checkServerTrusted(chain, authentication);
        trusted = chain[0];
        return X509_V_OK;
      } catch (CertificateException e) {
        distrust = e;
        return X509_V_ERR_CERT_UNTRUSTED;
      }
    }
  }
}
