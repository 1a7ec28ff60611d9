package dev.varve.runtime.net;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Revocations;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** What all the connections that one node makes have in common. Thread-safe. */
final class Connector {
  final Greeting greeting;
  final Revocations revoked;
  final NameResolver resolver;
  final LongAdder sentBytes;
  final LongAdder receivedBytes;
  private final Credentials credentials;
  private final X509TrustManager trust;
  private final TlsSession.@Nullable Maker boringSsl;

  Connector(
      TransportHost host,
      Greeting greeting,
      Credentials credentials,
      Revocations revoked,
      TlsSession.@Nullable Maker boringSsl) {
    this.boringSsl = boringSsl;
    this.greeting = greeting;
    this.revoked = revoked;
    this.credentials = credentials;
    trust = trustIn(credentials);
    resolver = new NameResolver(InetAddress::getByName, host.threads("resolver"));
    sentBytes = Wire.sentBytes(host.metrics());
    receivedBytes = Wire.receivedBytes(host.metrics());
  }

  TlsSession startTls(TlsSession.Buffers buffers) throws SSLException {
    if (boringSsl != null) {
      return boringSsl.start(credentials, trust, buffers);
    }
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(credentials.key(), credentials.certificate())
            .endpointIdentificationAlgorithm(null);
    return new JdkTlsSession(
        Listener.tls(client, credentials).newEngine(ByteBufAllocator.DEFAULT), buffers);
  }

  private static X509TrustManager trustIn(Credentials credentials) {
    try {
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setCertificateEntry("authority", credentials.authority());
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot use " + credentials + ": " + e, e);
    }
  }
}
