package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Token;
import dev.varve.server.format.Format;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.http.WebConsole;
import dev.varve.server.route.Route;
import java.io.ByteArrayOutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds docs/openapi.yaml against the server: the same calls, fields and replies. */
class OpenApiTest {
  private static final JsonNode SPEC =
      new YAMLMapper().readTree(Path.of("../../docs/openapi.yaml"));
  private static final JsonMapper JSON = new JsonMapper();
  private static final String EDN = "application/edn";

  @Test
  void everyCallIsDescribedAndItsExampleWorks(@TempDir Path dir) {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      http.token = Token.newSecret();
      http.add(
          Token.of(
              "chief",
              Access.ADMIN,
              http.token,
              Instant.now().plusSeconds(3600),
              List.of("operators")));
      http.ok("transact", TestServer.SCHEMA);
      List<Route> routes =
          http.server.routes().stream()
              .filter(route -> WebConsole.isNotPart(route.path()))
              .toList();
      assertThat(SPEC.get("paths").propertyNames())
          .containsExactlyInAnyOrderElementsOf(routes.stream().map(Route::path).toList());
      for (Route route : routes) {
        if (route.path().equals("/v1/export")) {
          // A transaction that two claims share gives the export an excerpt.
          http.ok(
              "transact",
              "{'data': [{'claim/number': 'C-1', 'claim/count': 5}, {'claim/number': 'C-2'}]}");
        }
        JsonNode call =
            SPEC.get("paths").get(route.path()).required(route.method().toLowerCase(Locale.ROOT));
        Answer answer =
            route.method().equals("POST") ? post(http, route, call) : get(http, route, call);
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        checkOtherFormats(http, route, call);
        if (route.path().equals("/v1/datoms")) {
          JsonNode line = call.requiredAt("/responses/200/content/application~1x-ndjson/schema");
          assertThat(answer.text().lines())
              .hasSize(3)
              .allSatisfy(text -> check(route.path(), JSON.readTree(text), line));
        } else if (!List.of("/metrics", "/authority.crl").contains(route.path())) {
          check(
              route.path(),
              JSON.readTree(answer.text()),
              json(call.at("/responses/200")).required("schema"));
        }
      }
      Answer conflict =
          http.post(
              "transact", "{'data': [['db/cas', ['claim/number', 'C-1'], 'claim/count', 1, 2]]}");
      check("error", JSON.readTree(conflict.text()), SPEC.requiredAt("/components/schemas/Error"));
    }
  }

  /** EDN is listed just where the server speaks it, and stands for typed JSON too. */
  private static void checkOtherFormats(TestServer http, Route route, JsonNode call) {
    boolean posts = route.method().equals("POST");
    assertThat(call.at("/requestBody/content").has(EDN)).as(route.path()).isEqualTo(posts);
    Object example =
        posts
            ? Format.JSON
                .read(JSON.writeValueAsBytes(json(call.get("requestBody")).get("example")))
                .getFirst()
            : null;
    for (String type : List.of(EDN, "application/vnd.varve.typed+json")) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      if (example != null) {
        Format.named(type).write(example, body);
      }
      Answer answer =
          http.send(
              route.method(),
              route.path(),
              body.toByteArray(),
              "Content-Type",
              type,
              "Accept",
              type);
      assertThat(answer.status()).as(answer.text()).isEqualTo(200);
      assertThat(answer.text().startsWith("{:"))
          .as("%s in %s", route.path(), type)
          .isEqualTo(type.equals(EDN) && call.at("/responses/200/content").has(EDN));
    }
  }

  private static Answer post(TestServer http, Route route, JsonNode call) {
    JsonNode body = json(call.get("requestBody"));
    assertThat(resolve(body.get("schema")).get("properties").propertyNames())
        .as(route.path())
        .containsExactlyInAnyOrderElementsOf(route.fields());
    check(route.path(), body.required("example"), body.get("schema"));
    for (JsonNode field : resolve(body.get("schema")).path("required")) {
      byte[] without =
          JSON.writeValueAsBytes(
              body.get("example").deepCopy().asObject().without(field.asString()));
      assertThat(http.send("POST", route.path(), without).text())
          .contains(field.asString() + " is missing");
    }
    return http.send("POST", route.path(), JSON.writeValueAsBytes(body.get("example")));
  }

  private static Answer get(TestServer http, Route route, JsonNode call) {
    List<JsonNode> parameters = call.path("parameters").valueStream().toList();
    assertThat(parameters.stream().map(parameter -> parameter.get("name").asString()))
        .containsExactlyInAnyOrderElementsOf(route.fields());
    return http.get(
        parameters.stream()
            .filter(parameter -> parameter.has("example"))
            .map(p ->
                p.get("name").asString()
                    + "="
                    + URLEncoder.encode(p.get("example").asString(), StandardCharsets.UTF_8))
            .collect(Collectors.joining("&", route.path() + "?", "")));
  }

  /** Checks types, required fields and undescribed ones. */
  private static void check(String place, JsonNode value, JsonNode reference) {
    JsonNode schema = resolve(reference);
    if (schema.has("type")) {
      String type =
          value.isIntegralNumber()
              ? "integer"
              : value.getNodeType().name().toLowerCase(Locale.ROOT);
      assertThat(schema.get("type").toString()).as(place).contains('"' + type + '"');
    }
    if (schema.has("enum")) {
      assertThat(schema.get("enum").values()).as(place).contains(value);
    }
    schema
        .path("required")
        .forEach(name -> assertThat(value.propertyNames()).as(place).contains(name.asString()));
    if (schema.has("properties")) {
      value.forEachEntry(
          (name, item) -> check(place + "." + name, item, schema.get("properties").required(name)));
    }
    if (schema.has("items")) {
      assertThat(value.values()).as(place).isNotEmpty();
      value.forEach(item -> check(place + "[]", item, schema.get("items")));
    }
  }

  private static JsonNode json(JsonNode message) {
    return resolve(message).get("content").required("application/json");
  }

  private static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? SPEC.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }
}
