package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Outcome;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.oracle.JsonShape;
import dev.varve.runtime.Cluster;
import dev.varve.server.Server;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A peer process, reached over HTTP or HTTPS. */
final class HttpTarget implements Target {
  private static final Logger LOG = LoggerFactory.getLogger(HttpTarget.class);
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration SLACK = Duration.ofSeconds(2);
  private static final int BUSY_CALLS = 200;

  private final String name;
  private final URI url;
  private final String token;
  private final HttpClient client;
  private final AtomicInteger calls = new AtomicInteger();

  HttpTarget(Cluster.Node peer, Path clusterDir) throws IOException {
    this(peer, clusterDir, Files.readString(clusterDir.resolve("token")).strip());
  }

  HttpTarget(Cluster.Node peer, Path clusterDir, String token) throws IOException {
    name = peer.name();
    url = URI.create(Server.url(peer.http()));
    this.token = token;
    // It keeps its own platform threads. Virtual ones would queue behind the load's errands, and on
    // a starved machine a call would time out before it had been sent.
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(trusting(clusterDir.resolve("credentials/authority.crt")))
            .build();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Outcome transact(TxRequest request, Duration timeout) {
    Map<String, @Nullable Object> body = new HashMap<>();
    body.put("data", request.data());
    body.put("key", request.key());
    body.put("user", request.user());
    JsonNode reply = post("transact", body, timeout);
    if (reply.at("/error/reason").asString("").equals("cas")) {
      return new Outcome.Conflict(reply.at("/error/actual").asLong(0));
    }
    if (reply.at("/error/reason").asString("").equals("refused-before")) {
      return new Outcome.RefusedBefore();
    }
    return new Outcome.Saved(
        basisOf(reply), Instants.toMicros(Instant.parse(reply.required("instant").asString())));
  }

  @Override
  public Reply pull(Object pattern, Object entity, Basis basis) {
    return plain(read("pull", Map.of("entity", entity, "pattern", pattern), basis));
  }

  @Override
  public Reply query(String edn, Object argument, Basis basis) {
    return plain(read("query", Map.of("query", edn, "args", List.of(argument)), basis));
  }

  @Override
  public Reply history(Object entity, String attribute, Basis basis) {
    JsonNode reply = read("history", Map.of("entity", entity, "attribute", attribute), basis);
    return new Reply(
        basisOf(reply),
        reply.required("result").values().stream()
            .map(row ->
                List.of(
                    row.required("v").asLong(),
                    row.required("t").asLong(),
                    row.required("added").asBoolean()))
            .toList());
  }

  @Override
  public boolean isBusy() {
    return calls.get() >= BUSY_CALLS;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private JsonNode read(String call, Map<String, Object> question, Basis basis) {
    Map<String, @Nullable Object> body = new HashMap<>(question);
    body.put("minT", basis.minT());
    body.put("sync", basis.sync());
    body.put("asOf", basis.asOfT() != null ? basis.asOfT() : basis.asOfInstant());
    return post(call, body, basis.timeout());
  }

  private JsonNode post(String call, Map<String, @Nullable Object> body, Duration timeout) {
    body.values().removeIf(Objects::isNull);
    body.put("timeoutMs", timeout.toMillis());
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/v1/" + call))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .timeout(timeout.plus(SLACK))
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(JsonShape.of(body))))
            .build();
    calls.incrementAndGet();
    try {
      // The request's own timeout ends with the headers, and a peer can die in mid-body.
      return JSON.readTree(
          client
              .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
              .orTimeout(timeout.plus(SLACK).plus(SLACK).toMillis(), TimeUnit.MILLISECONDS)
              .join()
              .body());
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        LOG.warn("{} stopped in the middle of a reply. Only a fault on it excuses that", name);
      }
      boolean unsent = e.getCause() instanceof ConnectException;
      throw new VarveException(
          unsent ? ErrorCode.UNAVAILABLE : ErrorCode.UNKNOWN_OUTCOME,
          name + " did not answer: " + e.getCause(),
          e);
    } finally {
      calls.decrementAndGet();
    }
  }

  private static Reply plain(JsonNode reply) {
    return new Reply(basisOf(reply), JSON.treeToValue(reply.required("result"), Object.class));
  }

  /** Returns a reply's t, or throws its error. */
  private static long basisOf(JsonNode reply) {
    if (reply.has("error")) {
      String code = reply.at("/error/code").asString().toUpperCase(Locale.ROOT).replace('-', '_');
      throw new VarveException(ErrorCode.valueOf(code), reply.at("/error/message").asString());
    }
    return reply.required("t").asLong();
  }

  private static SSLContext trusting(Path certificate) throws IOException {
    try (InputStream in = Files.newInputStream(certificate)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(in));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust " + certificate, e);
    }
  }
}
