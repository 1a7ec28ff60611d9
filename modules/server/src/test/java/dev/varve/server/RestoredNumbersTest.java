package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.node.Embedded;
import dev.varve.server.api.ApiRoutes;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Past a fork, any number may be an ancestor's, so an HTTP call must name the database. */
class RestoredNumbersTest {
  private static final Path BACKUP = Path.of("../node/src/test/fixtures/01/backup");
  private static final String NUMBERS = "'query': '[:find ?n :where [_ :claim/number ?n]]'";

  @TempDir static Path dir;
  private static Connection varve;
  private static TestServer http;
  private static DatabaseInfo.Fork fork;

  /** The second of three transactions after the fork. */
  private static long t;

  @BeforeAll
  static void restoreAndWrite() throws IOException {
    DatabaseInfo restored = Embedded.restore(BACKUP, dir.resolve("db"));
    fork = restored.forks().getLast();
    t = fork.t() + 2;
    varve = Embedded.open(dir.resolve("db"), restored.id());
    for (int i = 0; i < 3; i++) {
      varve.transact(
          "[{:claim/number \"new-" + i + "\"} {:claim/number \"C-1\" :is/long " + i + "}]");
    }
    varve.close();
    varve = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, varve, ServerConfig.defaults());
  }

  @AfterAll
  static void close() {
    http.close();
    varve.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pull 'entity': 1, 'pattern': ['*'], 'asOf': T",
        "pull 'entity': 1, 'pattern': ['*'], 'minT': T",
        "query " + NUMBERS + ", 'since': T",
        "query 'query': '[:find ?n :in $ $b :where [$b _ :claim/number ?n]]', 'args': [{'since': T}]",
        "datoms 'index': 'aevt', 'components': ['claim/number'], 'since': T",
        "history 'entity': ['claim/number', 'C-1'], 'from': T",
        "diff 'entity': ['claim/number', 'C-1'], 'from': T",
        "diff 'entity': ['claim/number', 'C-1'], 'from': 1, 'to': T",
        "export 'transactions': [T]",
        "export 'since': T",
        "transact 'data': [['db/unchangedSince', ['claim/number', 'new-0'], T]]"
      })
  void aCallNeedsThisDatabasesIdentity(String call) {
    String path = call.substring(0, call.indexOf(' '));
    String fields = call.substring(path.length());
    for (long given : path.equals("export") ? List.of(t) : List.of(t, Ids.transaction(t))) {
      String body = "{" + fields.replaceAll("\\bT\\b", Long.toString(given));

      assertThat(http.post(path, body + "}").outcome()).isEqualTo("410 lost-history");
      assertThat(http.post(path, body + ", 'db': '" + fork.parent() + "'}").outcome())
          .isEqualTo("410 lost-history");
      http.ok(path, body + ", 'db': '" + varve.info().id() + "'}");
    }
  }

  @Test
  void everyRouteIsTested() {
    assertThat(new ApiRoutes(() -> varve).routes())
        .map(route -> route.path().substring("/v1/".length()))
        .filteredOn(path -> !path.equals("transact"))
        .hasSameElementsAs(reads().map(call -> call.split("[ ?]", 2)[0]).toList());
  }

  /** Each holds no number of a transaction or an entity. */
  static Stream<String> reads() {
    return Stream.of(
        "pull 'entity': ['claim/number', 'C-1'], 'pattern': ['*']",
        "query " + NUMBERS,
        "query 'query': '[:find ?x :in ?x]', 'args': ['x']",
        "query " + NUMBERS + ", 'stream': true",
        "query " + NUMBERS + ", 'csv': true",
        "query " + NUMBERS + ", 'history': true, 'sync': true",
        "query " + NUMBERS + ", 'with': [{'claim/number': 'imagined'}]",
        "datoms 'index': 'aevt', 'components': ['claim/number']",
        "history 'entity': ['claim/number', 'C-1']",
        "diff 'entity': ['claim/number', 'C-1'], 'from': '1970-01-01T00:00:00Z'",
        "export 'entity': ['claim/number', 'C-1']",
        "schema?sync=false",
        "checkpoint?sync=false",
        "log?limit=1");
  }

  @ParameterizedTest
  @MethodSource("reads")
  void aReadEndsWhereThisHistoryLeftTheOneThatItNames(String call) {
    DatabaseInfo.Fork first = varve.info().forks().getFirst();
    for (UUID named : Arrays.asList(null, first.parent(), fork.parent())) {
      DatabaseInfo.Fork end = fork.parent().equals(named) ? fork : first;
      assertThat(read(call, end.t(), named)).isEqualTo("200");
      assertThat(read(call, Instants.ofMicros(end.settledMicros()), named)).isEqualTo("200");
      for (Object later : Arrays.asList(null, end.t() + 1, t + 1000, Long.MAX_VALUE, date(t))) {
        assertThat(read(call, later, named))
            .as("as of %s in %s", later, named)
            .isEqualTo("410 lost-history");
      }
    }
    for (Object later : Arrays.asList(null, t, date(t))) {
      assertThat(read(call, later, varve.info().id())).isEqualTo("200");
    }
    assertThat(read(call, first.t(), new UUID(1, 1))).isEqualTo("400 invalid");
  }

  private static String read(String call, @Nullable Object end, @Nullable UUID named) {
    boolean isGet = !call.contains(" ");
    String field = isGet ? "&%s=%s" : end instanceof Long ? ", '%s': %s" : ", '%s': '%s'";
    String ended =
        call
            + (end == null
                ? ""
                : field.formatted(call.matches("(log|diff).*") ? "to" : "asOf", end));
    if (isGet) {
      return http.get("/v1/" + ended + (named == null ? "" : "&db=" + named)).outcome();
    }
    String[] parts = ended.split(" ", 2);
    return http.post(parts[0], "{" + parts[1] + (named == null ? "}" : ", 'db': '" + named + "'}"))
        .outcome();
  }

  private static Instant date(long number) {
    return varve.log(varve.info().id(), number, number).iterator().next().provenance().instant();
  }

  @Test
  void aWriteNeedsItThoughItHoldsNoNumberAndTheRefusalSaysHow() {
    String call = "{'key': 'plain', 'data': [{'db/doc': 'plain'}]";
    assertThat(http.post("transact", call + "}").at("error", "message"))
        .asString()
        .contains(varve.info().id().toString(), "\"db\"", "VARVE_DB", "Varve.connect");
    http.ok("transact", call + ", 'db': '" + varve.info().id() + "'}");
    assertThat(http.post("transact", call + "}").outcome()).isEqualTo("410 lost-history");
  }

  @Test
  void aQueryNeedsItForADistanceThatEndsPastTheFork() {
    String query =
        """
        [:find ?a :in $ ?later :where [:claim/number :db/ident _ ?from] [(tx->t ?from) ?start]
         [(+ ?start ?later) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]
        """;
    assertThatThrownBy(() -> varve.db().query(query, lastSafe()))
        .hasMessageContaining("must name it");
    assertThat(varve.db().asOf(lastSafe()).query(query, lastSafe())).isEqualTo(List.of());
  }

  @Test
  void theParentsIdentityAllowsASpeculationOnTheSharedPast() {
    String query = "'query': '[:find ?n . :where [?e :claim/number ?n] [?e :is/long 77]]'";
    String with = "'with': [{'claim/number': 'imagined', 'is/long': 77}]";
    String body =
        "{%s, %s, 'asOf': %d, 'db': '%s'}".formatted(query, with, fork.t(), fork.parent());
    assertThat(http.ok("query", body).at("result")).isEqualTo("imagined");
  }

  @Test
  void aCursorOfAnAncestorIsRefusedThoughTheCallNamesThisDatabase() {
    String page = "{" + NUMBERS + ", 'limit': 1, 'db': '" + varve.info().id() + "', ";
    Object cursor = http.ok("query", page + "'asOf': " + t + "}").at("next");

    assertThat(http.ok("query", page + "'cursor': '" + cursor + "'}").at("t")).isEqualTo(t);
    for (String old : List.of(t + "-1", t + "-1@" + fork.parent())) {
      assertThat(http.post("query", page + "'cursor': '" + old + "'}").outcome())
          .isEqualTo("410 lost-history");
    }
  }

  @Test
  void aDateComesToANumberOfTheNamedDatabase() {
    String from = "'" + date(t) + "', 'db': '" + varve.info().id() + "'}";
    assertThat(
            http.ok("history", "{'entity': ['claim/number', 'C-1'], 'from': " + from)
                .at("result", 0, "t"))
        .isEqualTo(t);
    assertThat(
            http.get("/v1/log?from=" + date(t) + "&db=" + varve.info().id()).at("result", 0, "t"))
        .isEqualTo(t);
    assertThat(http.ok("query", "{" + NUMBERS + ", 'since': " + from).at("result"))
        .isEqualTo(List.of(List.of("new-2")));
  }

  @Test
  void aCheckpointsHashTellsWhoseItIs() {
    Checkpoint own = varve.checkpoint(Basis.NEWEST.of(varve.info().id()).asOf(t));
    // A recovery keeps the origin.
    Checkpoint lost = new Checkpoint(own.origin(), t, Hash.EMPTY, own.signatures());

    http.ok("export", since(own));
    assertThat(http.post("export", since(lost)).outcome()).isEqualTo("410 lost-history");
    assertThat(http.post("export", "{'since': 1, 'sinceRoot': '?'}").outcome())
        .isEqualTo("400 invalid");
  }

  private static String since(Checkpoint kept) {
    return "{'since': %d, 'sinceRoot': '%s', 'db': '%s'}"
        .formatted(
            kept.size(),
            Base64.getEncoder().encodeToString(kept.root().bytes()),
            varve.info().id());
  }

  private static long lastSafe() {
    return varve.info().forks().getFirst().t();
  }
}
