package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.PeerStatus;
import dev.varve.api.Provenance;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Tx;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A peer process, reached over HTTP. A wait ends once its JSON is parsed. */
final class HttpTarget implements Target {
  private static final Duration TIMEOUT = Basis.DEFAULT_TIMEOUT.plusSeconds(1);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .executor(Executors.newVirtualThreadPerTaskExecutor())
          .build();
  private final AtomicLong knownT = new AtomicLong();
  private final URI url;
  private final String token;

  HttpTarget(URI url, String token) {
    this.url = url;
    this.token = token;
  }

  @Override
  public TxResult transact(Tx tx) {
    Map<?, ?> reply =
        post("transact", Map.of("data", tx.data(), "key", tx.key(), "user", tx.user()));
    return new TxResult(number(reply, "t"), Instants.toMicros(instant(reply)), Map.of());
  }

  @Override
  public Pulled pull(Claim claim, Basis basis) {
    Map<String, Object> body = about(claim, basis);
    body.put("pattern", ClaimsSchema.WHOLE_CLAIM);
    Map<?, ?> reply = post("pull", body);
    return new Pulled(number(reply, "t"), (Map<?, ?>) reply.get("result"));
  }

  @Override
  public HistoryRequest.Page history(Claim claim, Basis basis) {
    Map<String, Object> body = about(claim, basis);
    body.put("components", true);
    List<Change> changes = new ArrayList<>();
    while (true) {
      Map<?, ?> reply = post("history", body);
      ((List<?>) field(reply, "result")).forEach(row -> changes.add(change((Map<?, ?>) row)));
      Object next = reply.get("next");
      if (next == null) {
        return new HistoryRequest.Page(number(reply, "t"), changes, null, List.of());
      }
      body.put("cursor", next);
    }
  }

  @Override
  public Found query(String edn, Object argument, Basis basis) {
    Map<String, Object> body = at(basis);
    body.put("query", edn);
    body.put("args", List.of(argument));
    Map<?, ?> reply = post("query", body);
    return new Found(number(reply, "t"), (List<?>) field(reply, "result"));
  }

  @Override
  public long knownT() {
    return knownT.get();
  }

  @Override
  public Optional<PeerStatus> status() {
    return Optional.empty();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private Map<?, ?> post(String call, Map<String, Object> body) {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/v1/" + call))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .timeout(TIMEOUT)
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    Json.MAPPER.writeValueAsBytes(JsonShape.of(body))))
            .build();
    Map<?, ?> reply;
    try {
      reply =
          Json.MAPPER.readValue(
              client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), Map.class);
    } catch (IOException | InterruptedException e) {
      throw new VarveException(ErrorCode.UNKNOWN_OUTCOME, url + " did not answer: " + e, e);
    }
    if (reply.get("error") instanceof Map<?, ?> error) {
      String code = field(error, "code").toString().toUpperCase(Locale.ROOT).replace('-', '_');
      throw new VarveException(ErrorCode.valueOf(code), field(error, "message").toString());
    }
    knownT.accumulateAndGet(number(reply, "t"), Math::max);
    return reply;
  }

  private static Map<String, Object> about(Claim claim, Basis basis) {
    Map<String, Object> body = at(basis);
    body.put("entity", claim.lookupRef());
    return body;
  }

  private static Map<String, Object> at(Basis basis) {
    Map<String, Object> body = new HashMap<>();
    body.put("minT", basis.minT());
    Object asOf = basis.asOfT() != null ? basis.asOfT() : basis.asOfInstant();
    if (asOf != null) {
      body.put("asOf", asOf);
    }
    return body;
  }

  private static Change change(Map<?, ?> row) {
    return new Change(
        new Fact(
            number(row, "e"),
            new Keyword((String) field(row, "a")),
            field(row, "v"),
            number(row, "t"),
            (Boolean) field(row, "added")),
        new Provenance(
            instant(row),
            (String) field(row, "author"),
            (String) row.get("user"),
            (String) row.get("reason")));
  }

  private static Instant instant(Map<?, ?> object) {
    return Instant.parse((String) field(object, "instant"));
  }

  private static long number(Map<?, ?> object, String name) {
    return ((Number) field(object, name)).longValue();
  }

  private static Object field(Map<?, ?> object, String name) {
    return Objects.requireNonNull(object.get(name), name);
  }
}
