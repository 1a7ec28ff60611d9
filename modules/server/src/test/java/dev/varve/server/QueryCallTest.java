package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
