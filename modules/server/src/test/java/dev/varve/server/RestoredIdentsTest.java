package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.db.Db;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import dev.varve.tx.TxFunction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity that was given an ident after a fork may have an id that the parent gave too. */
public class RestoredIdentsTest {
  /** Passes its arguments on. */
  public static final class SetRate implements TxFunction {
    @Override
    public String name() {
      return "x/setRate";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return List.of(List.of("db/add", arguments.get(0), "x/rate", arguments.get(1)));
    }
  }

  /** Uses its second argument as its first says. */
  public static final class Use implements TxFunction {
    @Override
    public String name() {
      return "x/use";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      long given = (Long) arguments.get(1);
      long own = before.resolve(Keyword.of("code/a"));
      return switch ((String) arguments.getFirst()) {
        case "guard" -> List.of(List.of("db/unchangedSince", own, given));
        case "asOf" -> List.of(Map.of("x/rate", before.asOf(given).facts(own).size()));
        case "facts" -> List.of(Map.of("x/rate", before.facts(given).size()));
        case "scan" ->
            List.of(Map.of("x/rate", before.scan(Scan.refsTo(given, Scan.ANY)).next().t()));
        case "call" -> List.of(List.of("x/setRate", given, 4));
        default ->
            before.facts(own, before.attribute("db/doc").id()).stream()
                .filter(fact -> fact.t() == given)
                .map(fact -> List.of("db/retract", own, "db/doc", fact.v()))
                .toList();
      };
    }
  }

  private static final Path BACKUP = Path.of("../node/src/test/fixtures/01/backup");

  @TempDir static Path dir;
  private static Connection varve;
  private static TestServer http;
  private static long code;
  private static long attribute;
  private static long documented;

  @BeforeAll
  static void restoreAndName() throws IOException {
    varve = Embedded.open(dir.resolve("db"), Embedded.restore(BACKUP, dir.resolve("db")).id());
    varve.transact(
        """
        [{:db/ident :x/key :db/valueType :long :db/cardinality :one :db/unique :identity}
         {:db/ident :x/rate :db/valueType :long :db/cardinality :one}
         {:db/ident :x/sums :db/valueType :long :db/cardinality :many}
         {:db/ident :x/code :db/valueType :ref :db/cardinality :one}
         {:db/ident :x/sole :db/valueType :ref :db/cardinality :one :db/unique :identity}
         {:db/ident :x/codes :db/valueType :ref :db/cardinality :many}
         {:db/ident :x/part :db/valueType :ref :db/cardinality :one :db/isComponent true}
         {:db/ident :x/pairs :db/valueType :tuple :db/cardinality :many
          :db/tupleTypes [:long :ref]}
         {:db/ident :code/a}]
        """);
    code = varve.db().schema().entity(Keyword.of("code/a"));
    attribute = varve.db().schema().entity(Keyword.of("x/rate"));
    varve.transact("[{:x/key %d :x/code :code/a :x/sole :code/a}]".formatted(code));
    documented = varve.transact("[[:db/add :code/a :db/doc \"after the fork\"]]").t();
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
        "pull 'entity': #E, 'pattern': ['*']",
        "pull 'entity': ['x/sole', #E], 'pattern': ['*']",
        "pull 'entity': 1, 'pattern': ['*'], 'with': [{'x/code': #E}]",
        "history 'entity': #E",
        "diff 'entity': #E, 'from': 1",
        "export 'entity': #E",
        "datoms 'index': 'eavt', 'components': [#E]",
        "datoms 'index': 'aevt', 'components': [#A]",
        "datoms 'index': 'vaet', 'components': [#E]",
        "datoms 'index': 'avet', 'components': ['x/sole', #E]",
        "query 'query': '[:find ?i :where [#E :db/ident ?i]]'",
        "query 'query': '[:find ?e :where [?e #A]]'",
        "query 'query': '[:find ?e :where [(entid $ #E) ?x] [?e _ ?x]]'",
        "query 'query': '[:find ?e :in $ [?c ...] :where [?e :x/code ?c]]', 'args': [[#E]]",
        "query 'query': '[:find ?e :where [?e :x/code ?c] [(= ?c #E)]]'",
        "query 'query': '[:find (pull ?c [*]) :in $ ?c]', 'args': [#E]",
        "query 'query': '[:find ?i :where [(ident $ #E) ?i]]'",
        "query 'query': '[:find ?e :in $ % :where (of ?e #E)]', 'args': ['[[(of ?e ?c) [?e :x/code ?c]]]']",
        "transact 'data': [['db/add', #E, 'x/rate', 2]]",
        "transact 'data': [['db/add', 'new', #A, 2]]",
        "transact 'data': [['db/add', 'new', 'x/code', #E]]",
        "transact 'data': [['db/retract', #E, 'x/rate']]",
        "transact 'data': [['db/cas', ['x/key', #E], 'x/code', #E, ':code/a']]",
        "transact 'data': [{'db/id': #E, 'x/rate': 3}]",
        "transact 'data': [{'x/codes': [':code/a', #E]}]",
        "transact 'data': [{'x/part': {'x/code': #E}}]",
        "transact 'data': [{'x/rate': 1, 'x/_codes': #E}]",
        "transact 'data': [['x/setRate', ['x/sole', #E], 5]]",
        "transact 'data': [['x/use', 'facts', #E]]",
        "transact 'data': [['x/use', 'scan', #E]]",
        "transact 'data': [['x/use', 'call', #E]]",
        "pull 'entity': 1, 'pattern': ['*'], 'with': [['x/setRate', #E, 6]]",
        "transact 'data': [{'x/pairs': [1, #E]}]",
        "transact 'data': [{'x/pairs': [[1, #E]]}]"
      })
  void itsIdNeedsThisDatabasesIdentity(String call) {
    assertThat(http.post(path(call), body(call) + "}").outcome()).isEqualTo("410 lost-history");
    http.ok(path(call), body(call) + ", 'db': '" + varve.info().id() + "'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"guard", "asOf", "undo"})
  void soDoesANumberThatAFunctionUsesOrOnlyCompares(String use) {
    long t = use.equals("undo") ? documented : own().t();
    String call = "{'key': '%s', 'data': [['x/use', '%1$s', %2$d]]".formatted(use, t);
    assertThat(http.post("transact", call + "}").outcome()).isEqualTo("410 lost-history");
    http.ok("transact", call + ", 'db': '" + varve.info().id() + "'}");
  }

  /** The fixture's own restore skipped no ids, and its notes were made after that. */
  @Test
  void soDoesAnOrdinaryIdThatAnOldRestoreGaveAgain() {
    Object note = own().query("[:find (min ?n) . :where [_ :claim/notes ?n]]");
    assertThat(http.post("pull", "{'entity': " + note + ", 'pattern': ['*']}").outcome())
        .isEqualTo("410 lost-history");
  }

  private static Database own() {
    return varve.db(Basis.NEWEST.of(varve.info().id()));
  }

  private static String path(String call) {
    return call.substring(0, call.indexOf(' '));
  }

  private static String body(String call) {
    return "{"
        + call.substring(call.indexOf(' ')).replace("#E", "" + code).replace("#A", "" + attribute);
  }
}
