package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Sender;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.node.Embedded;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Past a restore's fork, a number may be the parent's, so it is taken only with an identity. */
class RestoredNumbersTest {
  private static final Path BACKUP = Path.of("../node/src/test/fixtures/01/backup");
  private static final List<Object> CLAIM = List.of("claim/number", "C-1");
  private static final String NUMBERS = "'query': '[:find ?n :where [_ :claim/number ?n]]'";

  @TempDir static Path dir;
  private static Connection varve;
  private static TestServer http;
  private static DatabaseInfo.Fork fork;

  /** The second of three transactions after the fork, which is the parent's last number too. */
  private static long t;

  @BeforeAll
  static void restoreAndWrite() throws IOException {
    fork = Embedded.restore(BACKUP, dir.resolve("trial")).forks().getLast();
    t = fork.t() + 2;
    Embedded.restore(BACKUP, dir.resolve("db"), t);
    varve = Embedded.open(dir.resolve("db"));
    for (int i = 0; i < 3; i++) {
      varve.transact(
          "[{:claim/number \"new-" + i + "\"} {:claim/number \"C-1\" :is/long " + i + "}]");
    }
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pull 'entity': E, 'pattern': ['*']",
        "pull 'entity': E.0, 'pattern': ['*']",
        "query 'query': '[:find ?a :where [E :db/txAuthor ?a]]'",
        "query 'query': '[:find ?a :in $ [?t ...] :where [?t :db/txAuthor ?a]]', 'args': [[E]]",
        "query 'query': '[:find ?a :where [(ground {E 1}) [[?t _]]] [?t :db/txAuthor ?a]]'",
        "datoms 'index': 'eavt', 'components': [E]",
        "history 'entity': E",
        "diff 'entity': E, 'from': 1",
        "export 'entity': E",
        "transact 'data': [{'db/id': E, 'db/doc': 'reviewed'}]"
      })
  void soDoesATransactionsEntity(String call) {
    String path = call.substring(0, call.indexOf(' '));
    String body = "{" + call.substring(path.length()).replace("E", "" + Ids.transaction(t));
    assertThat(http.post(path, body + "}").outcome()).isEqualTo("410 lost-history");
    http.ok(path, body + ", 'db': '" + varve.info().id() + "'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":where [(t->tx T) ?tx] [?tx :db/txAuthor ?a]]'",
        ":in $ ?t :where [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]', 'args': [T]",
        ":in $ [[_ ?t]] :where [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t]]', 'args': [[[1, T]]]",
        ":where [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t] (not [(< ?t T)])]'",
        ":in $ % ?t :where (by ?t ?a)]', 'args': ['[[(by ?n ?a) [(t->tx ?n) ?x] [?x :db/txAuthor ?a]]]', T]",
        ":where [(get-else $ :db/doc :is/long T) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where [(ground [[0 T]]) [[_ ?t]]] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t] [(tuple ?t 0) ?p] [(tuple T 0) ?q] [(= ?p ?q)]]'",
        ":where [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t] [(- ?t T) ?d] [(zero? ?d)]]'",
        ":in $ % :where (by ?a)]', 'args': ['[[(by ?a) [E :db/txAuthor ?a]]]']",
        ":in $ $l :where [$l ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]', 'args': [[[T]]]"
      })
  void soDoesANumberThatAQueryTakesForATransaction(String rest) {
    String body = "{'query': '[:find ?a " + rest;
    String lost = body.replace("T", "" + t).replace("E", "" + Ids.transaction(t));
    assertThat(http.post("query", lost + "}").outcome()).isEqualTo("410 lost-history");
    http.ok("query", lost + ", 'db': '" + varve.info().id() + "'}");
    http.ok("query", body.replace("T", "1").replace("E", "" + Ids.transaction(1)) + "}");
  }

  /** F is the first fork's own number, which is safe, and G the entity of that transaction. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        ":where [(inc F) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":in $ ?f :where [(+ ?f 2) ?t] [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t]]', 'args': [F]",
        ":where [(inc F) ?n] [?tx :db/txAuthor ?a] [(tx->t ?tx) ?t] [(> ?t ?n)]]'",
        ":where [(inc G) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where [(t->tx F) ?x] [(inc ?x) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where [(range 2) [?i ...]] [(+ F ?i) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":in $ ?s :where [(subs ?s 2) ?d] [(Long/parseLong ?d) ?n] [(inc ?n) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]', 'args': ['t=F']",
        ":where [(get-else $ :db/doc :is/long F) ?n] [(inc ?n) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where (or-join [?n] [_ :is/long ?n] [(dec F) ?n]) [(+ ?n 2) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":where [(tuple F 0) ?p] [(first ?p) ?n] [(inc ?n) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]'",
        ":in $ $l :where [$l ?n] [(inc ?n) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]', 'args': [[[F]]]",
        ":in $ % :where (after F ?t) [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]', 'args': ['[[(after ?n ?m) [(inc ?n) ?m]] [(after ?n ?m) [(dec ?n) ?m]]]']"
      })
  void soDoesOneThatItComputesFromTheCallers(String rest) {
    String body = "{'query': '[:find ?a " + rest;
    LongFunction<String> from =
        number -> body.replace("F", "" + number).replace("G", "" + Ids.transaction(number));

    assertThat(http.post("query", from.apply(lastSafe()) + "}").outcome())
        .isEqualTo("410 lost-history");
    http.ok("query", from.apply(lastSafe()) + ", 'db': '" + varve.info().id() + "'}");
    http.ok("query", from.apply(lastSafe() - 2) + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[_ :is/long _ ?tx] [(tx->t ?tx) ?t] [(dec ?t) ?k] [(t->tx ?k) ?x] [?x :db/txAuthor]",
        "[_ :is/long ?n ?tx] [(tx->t ?tx) ?k] [(inc F) ?most] [(< ?n ?most)]",
        "[(range 2) [?i ...]] [(< ?i 1)] [(+ F ?i) ?k] [(t->tx ?k) ?x] [?x :db/txAuthor]"
      })
  void aQueryMayComputeFromThisHistoryAndComputeOtherNumbers(String clauses) {
    http.ok(
        "query", "{'query': '[:find ?k :where " + clauses.replace("F", "" + lastSafe()) + "]'}");
  }

  /** Each has a variable that may hold the caller's 0, and holds a stored number past the fork. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?e :is/long 2] [(get-else $ ?e :is/long 0) ?n] [(+ ?n F) ?k] [(t->tx ?k) ?x]",
        "(entity 0 ?first) [_ :is/long 2 ?y] [(tx->t ?y) ?n] [(dec ?n) ?k] (entity ?k ?x)",
        "(or-join [?n] (and [_ :is/long 2 ?y] [(tx->t ?y) ?n]) [(ground 0) ?n]) [(> ?n 0)] [(dec ?n) ?k] [(t->tx ?k) ?x]"
      })
  void aStoredNumberMayShareItsVariableWithTheCallers(String clauses) {
    String body =
        "{'args': ['[[(entity ?t ?tx) [(t->tx ?t) ?tx]]]'], 'query': '[:find ?k . :in $ % :where "
            + clauses.replace("F", "" + lastSafe())
            + "]'";
    Object known = http.ok("query", body + ", 'db': '" + varve.info().id() + "'}").at("result");

    assertThat((Long) known).isGreaterThan(lastSafe());
    assertThat(http.ok("query", body + "}").at("result")).isEqualTo(known);
  }

  @Test
  @ExpectedToFail(
      value = "W127: a lost number that is given as a distance from a stored one means the new one",
      withExceptions = AssertionError.class)
  void aQueryNeedsItForADistanceThatEndsPastTheFork() {
    String query =
        """
        [:find ?a :in $ ?later :where [:claim/number :db/ident _ ?from] [(tx->t ?from) ?start]
         [(+ ?start ?later) ?t] [(t->tx ?t) ?tx] [?tx :db/txAuthor ?a]]
        """;
    assertThatThrownBy(() -> varve.db().query(query, lastSafe())).hasMessageContaining("lost");
  }

  @Test
  void aQueryMayGiveNumbersAndCompareOtherValuesWithoutIt() {
    String query =
        "[:find (max ?t) . :in $ ?most :where [_ :is/long ?n ?tx] [(< ?n ?most)] [(tx->t ?tx) ?t]]";
    assertThat(http.ok("query", "{'query': '" + query + "', 'args': [" + t + "]}").at("result"))
        .isEqualTo(t + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(< ?n T)] [(tuple ?t ?n) ?k]",
        "[(< ?n T)] [(tuple ?t ?n) ?k] [(some? ?k)]",
        "[(< ?n T)] [(str ?t ?n) ?k]",
        "[(quot ?t T) ?k]",
        "[(ground [[1 T]]) [[?t ?k]]]"
      })
  void aNumberThatOnlyStandsBesideATransactionsIsNone(String clauses) {
    String query = "[:find ?k :where [_ :is/long ?n ?tx] [(tx->t ?tx) ?t] " + clauses + "]";
    http.ok("query", "{'query': '" + query.replace("T", "" + t) + "'}");
  }

  @Test
  void aRangeNeedsItIfAnEndIsSuchATransaction() {
    long firstLost = Ids.transaction(varve.info().forks().getFirst().t() + 1);
    String attribute = "is/long";
    varve.db().indexRange(attribute, null, firstLost);
    assertThatThrownBy(() -> varve.db().indexRange(attribute, firstLost, null))
        .hasMessageContaining("lost");
    assertThatThrownBy(() -> varve.db().indexRange(attribute, null, firstLost + 1))
        .hasMessageContaining("lost");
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
  void theLogNeedsItToGoOnAfterSuchANumber() {
    assertThat(http.get("/v1/log?from=" + t).outcome()).isEqualTo("410 lost-history");
    assertThat(http.get("/v1/log?from=" + t + "&db=" + varve.info().id()).at("result", 0, "t"))
        .isEqualTo(t);
    assertThat(http.get("/v1/log?from=1").outcome()).isEqualTo("200");
  }

  @Test
  void aDateOrACursorOfThisDatabaseNeedsNothingAndTheParentsCursorIsRefused() {
    String date =
        varve.log(varve.info().id(), t, t).iterator().next().provenance().instant().toString();
    String claim = "{'entity': ['claim/number', 'C-1'], 'from': '" + date + "'}";
    String page = "{" + NUMBERS + ", 'limit': 1, ";
    Object cursor = http.ok("query", page + "'asOf': '" + date + "'}").at("next");

    assertThat(http.ok("history", claim).at("result", 0, "t")).isEqualTo(t);
    assertThat(http.get("/v1/log?from=" + date).at("result", 0, "t")).isEqualTo(t);
    assertThat(http.ok("query", "{" + NUMBERS + ", 'since': '" + date + "'}").at("result"))
        .isEqualTo(List.of(List.of("new-2")));
    assertThat(http.ok("query", page + "'cursor': '" + cursor + "'}").at("t")).isEqualTo(t);
    assertThat(http.post("query", page + "'cursor': '" + t + "-1'}").outcome())
        .isEqualTo("410 lost-history");
  }

  private static Import guarded(String name, Object since) {
    List<Object> guard = List.of("db/unchangedSince", List.of("claim/number", "new-0"), since);
    return Import.of(name, List.<ImportItem>of(() -> TxRequest.of(List.of(guard))).iterator());
  }

  @Test
  void inJavaABookmarkCarriesTheIdentity() {
    Bookmark own = Bookmark.parse(varve.bookmark(t).toString());
    Bookmark lost = new Bookmark(fork.parent(), t);

    assertThat(varve.db().asOf(own).bookmark()).isEqualTo(own);
    assertThat(varve.db(Basis.NEWEST.atLeast(own).asOf(own)).t()).isEqualTo(t);
    assertThat(firstAfter(own)).isEqualTo(varve.bookmark(t + 1));
    assertThat(firstAfter(new Bookmark(fork.parent(), fork.t())).t()).isEqualTo(fork.t() + 1);
    varve.transact(List.of(List.of("db/unchangedSince", List.of("claim/number", "new-0"), own)));
    varve.importAll(guarded("own", own));
    Sender parent = new Sender(null, null, fork.parent(), Duration.ZERO);
    for (Runnable call :
        List.<Runnable>of(
            () -> varve.importAll(guarded("bare", t)),
            () -> varve.importAll(guarded("lost", lost)),
            () -> varve.transactFor(parent, TxRequest.of(List.of()), Duration.ofMinutes(1)).join(),
            () -> varve.subscribe(t, _ -> {}),
            () -> varve.subscribe(lost, _ -> {}),
            () -> varve.db().asOf(t),
            () -> varve.db().asOf(lost),
            () -> varve.db().since(t),
            () -> varve.db().history(HistoryRequest.of(CLAIM).from(t)),
            () -> varve.log(t, Long.MAX_VALUE),
            () -> varve.log(1, t),
            () -> varve.export(Basis.NEWEST, new ExportRequest(null, List.of(t), null)),
            () -> varve.transact(List.of(List.of("db/unchangedSince", CLAIM, t))))) {
      assertThatThrownBy(call::run)
          .isInstanceOfSatisfying(
              VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
    }
  }

  @Test
  void aCheckpointsHashTellsWhoseItIs() {
    Checkpoint own = varve.checkpoint(Basis.NEWEST.asOf(varve.bookmark(t)));
    // A recovery keeps the origin.
    Checkpoint lost = new Checkpoint(own.origin(), t, Hash.EMPTY, own.signatures());

    varve.export(Basis.NEWEST, ExportRequest.consistency(own)).checkExtends(own);
    assertThatThrownBy(() -> varve.export(Basis.NEWEST, ExportRequest.consistency(lost)))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
    Basis named = Basis.NEWEST.of(varve.bookmark(t).database());
    varve.export(named, ExportRequest.consistency(own)).checkExtends(own);
    assertThatThrownBy(() -> varve.export(named, ExportRequest.consistency(lost)))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
    http.ok("export", since(own));
    assertThat(http.post("export", since(lost)).outcome()).isEqualTo("410 lost-history");
    assertThat(http.post("export", "{'since': 1, 'sinceRoot': '?'}").outcome())
        .isEqualTo("400 invalid");
  }

  private static String since(Checkpoint kept) {
    return "{'since': %d, 'sinceRoot': '%s'}"
        .formatted(kept.size(), Base64.getEncoder().encodeToString(kept.root().bytes()));
  }

  @Test
  void aNumberAboveTheParentsLastNeedsNoIdentityIfThatWasGiven() {
    assertThat(varve.db().asOf(t + 1).t()).isEqualTo(t + 1);
    try (Connection untold = Embedded.open(dir.resolve("trial"))) {
      assertThatThrownBy(() -> untold.db(Basis.NEWEST.atLeast(t + 1)))
          .hasMessageContaining("may be one that was lost");
    }
    assertThatThrownBy(() -> Embedded.restore(BACKUP, dir.resolve("early"), fork.t() - 1))
        .hasMessageContaining("its backup has " + fork.t());
  }

  private static Bookmark firstAfter(Bookmark after) {
    CompletableFuture<Transaction> first = new CompletableFuture<>();
    try (Subscription _ = varve.subscribe(after, first::complete)) {
      return first.join().bookmark();
    }
  }

  private static long lastSafe() {
    return varve.info().forks().getFirst().t();
  }
}
