package dev.varve.bench.floor;

import dev.varve.runtime.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.TrustManagerFactory;

/** The floor's nodes, as one of its processes reaches them. */
public record Servers(
    SSLContext tls, List<Pool> storage, Pool writer, Commits commits, List<Pool> relays) {
  /** Takes a real cluster's credentials. */
  public static Servers of(
      Path pem,
      List<InetSocketAddress> storage,
      InetSocketAddress writer,
      List<InetSocketAddress> relays) {
    SSLContext tls = tls(Credentials.load(pem));
    Pool writing = new Pool(tls, writer);
    return new Servers(
        tls,
        storage.stream().map(address -> new Pool(tls, address)).toList(),
        writing,
        new Commits(writing),
        relays.stream().map(address -> new Pool(tls, address)).toList());
  }

  /** Answers calls for ever, with a thread for each connection. */
  public void serve(InetSocketAddress address, FloorNode node) throws IOException {
    try (var listener =
        (SSLServerSocket)
            tls.getServerSocketFactory()
                .createServerSocket(address.getPort(), 1024, address.getAddress())) {
      listener.setNeedClientAuth(true);
      while (true) {
        Link link = new Link(listener.accept());
        Thread.ofPlatform()
            .start(() -> {
              try (link) {
                while (true) {
                  link.answerNext(node);
                }
              } catch (IOException | InterruptedException _) {
                // The caller has gone.
              }
            });
      }
    }
  }

  private static SSLContext tls(Credentials credentials) {
    try {
      char[] password = {};
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(null, password);
      keys.setKeyEntry(
          "own", credentials.key(), password, new Certificate[] {credentials.certificate()});
      keys.setCertificateEntry("authority", credentials.authority());
      KeyManagerFactory own = KeyManagerFactory.getInstance("SunX509");
      TrustManagerFactory trusted = TrustManagerFactory.getInstance("PKIX");
      own.init(keys, password);
      trusted.init(keys);
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(own.getKeyManagers(), trusted.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
