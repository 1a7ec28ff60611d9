package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryCallTest {
  private Connection connection;
  private TestServer http;

  @BeforeEach
  void start(@TempDir Path dir) {
    connection = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, connection, ServerConfig.defaults());
    http.ok("transact", TestServer.SCHEMA);
    http.ok("transact", "{'data': [{'claim/number': 'C-1', 'claim/count': '9007199254740993'}]}");
    http.ok(
        "transact",
        "{'data': [{'claim/number': 'C-1', 'claim/count': 2}, {'claim/number': 'C-2', 'claim/count': 3}]}");
  }

  @AfterEach
  void stop() {
    http.close();
    connection.close();
  }

  @Test
  void takesArgumentsAndABasis() {
    String query =
        "'query': '[:find ?k . :in $ ?n :where [?c :claim/number ?n] [?c :claim/count ?k]]', 'args': ['C-1']";
    assertThat(ask(query)).contains("'t':3", "'result':2}");
    assertThat(ask(query + ", 'asOf': 1")).contains("'t':1", "'result':null");
    assertThat(ask(query + ", 'with': [{'claim/number': 'C-1', 'claim/count': 7}]"))
        .contains("'t':3", "'result':7}");
  }

  @Test
  void aSourceIsTheDatabaseAtAnotherTime() {
    assertThat(
            ask(
                "'query': '[:find ?was ?is :in $ $then :where [$then ?c :claim/count ?was] [?c :claim/count ?is]]', 'args': [{'asOf': 2}]"))
        .contains("[[9007199254740993,2]]");
    assertThat(
            ask(
                "'query': '[:find ?k ?added :where [_ :claim/count ?k _ ?added]]', 'history': true, 'since': 2"))
        .contains("[[2,true],[3,true],[9007199254740993,false]]");
  }

  @Test
  void longsBecomeStringsAndIdsStayNumbers() {
    assertThat(
            ask(
                "'query': '[:find ?c ?k (pull ?c [:claim/count]) :where [?c :claim/count ?k]]', 'asOf': 2, 'longsAsStrings': true"))
        .contains("[[1048576,'9007199254740993',{'claim/count':'9007199254740993'}]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          (pull ?c [[:db/id :as :id] [:claim/count :as :n]]) . :where            | {'id':1048576,'n':'2'}
          (pull ?c [[:claim/share :as :s]]) . :where                             | {'s':[1048576,'5']}
          ?x . :where [(get-else $ ?c :claim/twin 0) ?x]                         | 1048576
          ?x . :where [?c ?a ?x] [?a :db/ident :claim/twin]                      | 1048576
          ?x . :where [?c :claim/share ?x]                                       | [1048576,'5']
          [?x ?n] :where [?c :claim/share ?s] [(untuple ?s) [?x ?n]]             | [1048576,'5']
          [?x (count ?c)] :where [(entid $ ?c) ?x]                               | [1048576,'1']
          [(distinct ?c) (distinct ?n)] :where [?c :claim/count ?n]              | [[1048576],['2']]
          ?n . :where [?c :claim/count ?n] [?f ?a ?n]                            | '2'
          ?x . :where [(tx->t ?c) ?i] [(entid $ ?i) ?x]                          | 1048576
          ?i . :where [(tx->t ?c) ?i]                                            | '1048576'
          ?t . :where [?c :claim/count ?n] [(tuple ?n ?c) ?t]                    | ['2',1048576]
          [?x ?n] :where [?c :claim/share ?s] [(nth ?s 0) ?x] [(nth ?s 1) ?n]    | [1048576,'5']
          ?x . :where [(ground 1048576) ?x] [(= ?x ?c)]                          | 1048576
          ?x . :where [?c ?a ?x] [?a :db/ident :claim/twin] (or-join [?x] [(entity? ?x)] [_ :claim/twin ?x]) | 1048576
          """)
  void anIdStaysANumberHoweverItIsRead(String query, String result) {
    http.ok(
        "transact",
        """
        {'data': [{'db/ident': 'claim/twin', 'db/valueType': 'ref', 'db/cardinality': 'one'},
         {'db/ident': 'claim/share', 'db/valueType': 'tuple', 'db/tupleTypes': ['ref', 'long'], 'db/cardinality': 'one'}]}
        """);
    http.ok(
        "transact",
        "{'data': [{'db/id': 1048576, 'claim/twin': 1048576, 'claim/share': [1048576, 5]}]}");

    assertThat(ask("'query': '[:find " + query + " [?c :claim/twin]]', 'longsAsStrings': true"))
        .endsWith("'result':" + result + "}");
  }

  @Test
  void aLongThatADoubleWouldRoundIsAlwaysAString() {
    String past = "', 'asOf': 2, 'longsAsStrings': true";
    http.ok(
        "transact",
        "{'data': [{'db/ident': 'claim/pair', 'db/valueType': 'tuple', 'db/tupleTypes': ['long', 'long'], 'db/cardinality': 'one'}]}");
    http.ok("transact", "{'data': [{'db/id': 1048576, 'claim/pair': ['9007199254740993', 1]}]}");
    String swap =
        "{'data': [['db/cas', 1048576, 'claim/pair', [1, 1], [2, 2]]], 'longsAsStrings': true}";

    assertThat(ask("'query': '[:find (distinct ?k) . :where [_ :claim/count ?k]]" + past))
        .endsWith("'result':['9007199254740993']}");
    assertThat(
            ask(
                "'query': '[:find [?k ...] :where (or [_ :claim/count ?k] [?k :claim/count])]"
                    + past))
        .endsWith("'result':[1048576,'9007199254740993']}");
    assertThat(http.post("transact", swap).text()).contains("[\"9007199254740993\",1]");
  }

  @Test
  void layeredRulesAreNotWalkedOnceForEachPath() {
    StringBuilder rules = new StringBuilder("[[(r40 ?n) [_ :claim/count ?n]]");
    for (int i = 0; i < 80; i++) {
      rules.append("[(r%d ?n) (r%d ?n) [(> ?n %d)]]".formatted(i / 2, i / 2 + 1, i % 2));
    }

    assertThat(
            ask(
                "'query': '[:find ?n :in $ % :where (r0 ?n)]', 'longsAsStrings': true, 'timeoutMs': 60000, 'args': ['"
                    + rules
                    + "]']"))
        .endsWith("'result':[['2'],['3']]}");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manySlowSearchesOfShortTextsEndWithTheQuerysTime() {
    Query query =
        Query.of(
            "[:find ?i :in ?pattern :where [(range 4000) [?i ...]] [(str ?i) ?t] [(re-find ?pattern ?t)]]",
            "(?:(?:){3000}){3000}b");

    assertThatThrownBy(() -> connection.db().query(query.within(Duration.ofMillis(500))))
        .hasMessageContaining("the query was stopped");
  }

  @Test
  void aMapIsADatabaseOnlyWhereASourceBelongs() {
    String pairs = "'query': '[:find ?k ?v :in $ [[?k ?v] ...]]', 'args': ";

    assertThat(ask(pairs + "[{}]")).endsWith("'result':[]}");
    assertThat(ask(pairs + "[{'since': 1}]")).endsWith("'result':[['since',1]]}");
    assertThat(
            ask(
                "'query': '[:find (count ?c) . :in $all :where [$all ?c :claim/count]]', 'args': [{}]"))
        .endsWith("'result':2}");
  }

  @Test
  void pagesStayOnTheFirstBasis() {
    String query = "'query': '[:find [?n ...] :where [_ :claim/number ?n]]', 'limit': 1";
    assertThat(ask(query + ", 'explain': true"))
        .contains("'result':['C-1'],'next':'3-1'", "scan AEVT");
    http.ok("transact", "{'data': [{'claim/number': 'A-0'}]}");
    assertThat(ask(query + ", 'cursor': '3-1'")).contains("'t':3").endsWith("'result':['C-2']}");
  }

  private String ask(String fields) {
    return http.post("query", "{" + fields + "}").text().strip().replace('"', '\'');
  }
}
