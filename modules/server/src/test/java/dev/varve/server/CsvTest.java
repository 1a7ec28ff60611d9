package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CsvTest {
  private static Connection connection;
  private static TestServer http;

  @BeforeAll
  static void start(@TempDir Path dir) {
    connection = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, connection, ServerConfig.defaults());
    http.ok("transact", TestServer.SCHEMA);
    http.ok(
        "transact",
        """
        {'data': [{'claim/number': 'Zoë, \\'Z\\'\\n', 'claim/status': 'status/open', 'claim/count': -3,
                   'claim/reserve': '1200.50', 'claim/lost': '2024-03-31T23:59:59-04:00', 'claim/risk': 0.5}]}
        """);
  }

  @AfterAll
  static void stop() {
    http.close();
    connection.close();
  }

  @Test
  void numbersAreBareAndTextIsQuoted() {
    assertThat(
            csv(
                "[:find ?n ?s ?k ?r ?lost ?risk ?yes ?none (pull ?c [:claim/count]) :where"
                    + " [?c :claim/number ?n] [?c :claim/status ?s] [?c :claim/count ?k]"
                    + " [?c :claim/reserve ?r] [?c :claim/lost ?lost] [?c :claim/risk ?risk]"
                    + " [(ground [true nil]) [?yes ?none]]]",
                ""))
        .containsExactly(
            "\"n\",\"s\",\"k\",\"r\",\"lost\",\"risk\",\"yes\",\"none\",\"c\"",
            "\"Zoë, \"\"Z\"\"\n\",\"status/open\",-3,1200.50,2024-04-01T03:59:59.000Z,0.5,true,,"
                + "\"{\"\"claim/count\"\":-3}\"");
  }

  @Test
  void aRowOfOneNilIsNoBlankLine() {
    assertThat(csv("[:find ?none :where [(ground [true nil]) [_ ?none]]]", ""))
        .containsExactly("\"none\"", "\"\"");
  }

  @Test
  void aDateIsBareAndTextThatLooksLikeOneIsNot() {
    assertThat(
            csv(
                "[:find ?day ?text :in $ ?zone :where [_ :claim/lost ?at] [(date ?at ?zone) ?day]"
                    + " [(str ?day) ?text]]",
                "'America/New_York'"))
        .containsExactly("\"day\",\"text\"", "2024-03-31,\"'2024-03-31\"");
  }

  @Test
  void aDayIsBareAndItsTextIsQuoted() {
    String rules =
        "'[[(day ?z ?d) [_ :claim/lost ?at] [(date ?at ?z) ?d]] [(day ?z ?d) (day ?z ?d)]"
            + " [(either ?z ?d) (day ?z ?d)] [(either ?z ?t) (day ?z ?d) [(str ?d) ?t]]]'";
    assertThat(
            csv(
                "[:find ?day ?text :in $ % ?zone :where (day ?zone ?day) (either ?zone ?text)]",
                rules + ", 'UTC'"))
        .containsExactly("\"day\",\"text\"", "2024-04-01,\"'2024-04-01\"", "2024-04-01,2024-04-01");
  }

  @Test
  void aValueOfTypeDateIsBareAndInJsonIsItsText() {
    assertThat(
            csv(
                "[:find ?day ?list :in $ ?text :where [(date ?text) ?day] [(tuple ?day) ?list]]",
                "'0987-03-01'"))
        .containsExactly("\"day\",\"list\"", "0987-03-01,\"[\"\"0987-03-01\"\"]\"");
  }

  @Test
  void everyFormOfFindHasAHeader() {
    assertThat(csv("[:find (sum ?r) . :with ?c :where [?c :claim/reserve ?r]]", ""))
        .containsExactly("\"sum_r\"", "1200.50");
    assertThat(csv("[:find ?k ?k :keys one two :where [_ :claim/count ?k]]", ""))
        .containsExactly("\"one\",\"two\"", "-3,-3");
    assertThat(csv("[:find [?c ...] :where [?c :claim/count 9]]", "")).containsExactly("\"c\"");
  }

  @Test
  void aSpreadsheetRunsNoText() {
    assertThat(csv("[:find ?t :in [?t ...]]", "['=1+1', ' @x', '-2', '\\u0027a', '', 'a=b']"))
        .containsExactly("\"t\"", "\"\"", "\"' @x\"", "\"''a\"", "\"'-2\"", "\"'=1+1\"", "\"a=b\"");
  }

  @Test
  void aSpreadsheetAltersNothing() {
    String query = "[:find ?t . :in ?t]";
    for (String text :
        "0012345|1.50|12E3|1-2|3/4|(5)|50%|$5|1,000|9:30 pm|MAR1|2 June|true|#N/A"
            .split("\\|", -1)) {
      assertThat(csv(query, "'" + text + "'")).endsWith("\"'" + text + "\"");
    }
    for (String text : List.of("C-1001", "2 Main Street", "May", "trues", "2024-05-28T15:30:00Z")) {
      assertThat(csv(query, "'" + text + "'")).endsWith("\"" + text + "\"");
    }
    assertThat(csv("[:find ?n :in [?n ...]]", "[123456789012345, 1234567890123456]"))
        .endsWith("123456789012345", "\"'1234567890123456\"");
  }

  @Test
  void anAnswerOfManyPartsIsWholeAndNamesItsBasis() throws IOException {
    String query = "[:find ?a ?b :where [(range 300) [?a ...]] [(range 300) [?b ...]]]";
    assertThat(csv(query, "")).hasSize(90_001).endsWith("299,299");
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      String request = http.request("query", "{'csv': true, 'query': '" + query + "'}");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(1000), StandardCharsets.UTF_8))
          .contains("text/csv", "Varve-T: 2", "Varve-Db: " + connection.info().id());
    }
  }

  @Test
  void whatCsvCannotShowIsRefused() {
    for (String field : List.of("'explain': true", "'cursor': '2-1'")) {
      String body = "{'csv': true, 'query': '[:find ?c :where [?c :claim/count]]', " + field + "}";
      assertThat(http.post("query", body).outcome()).isEqualTo("400 invalid");
    }
  }

  @Test
  void halfASurrogatePairIsRefusedAndNotChanged() {
    String query = "[:find ?part :in ?text ?end :where [(subs ?text 0 ?end) ?part]]";
    String half = "{'csv': true, 'query': '" + query + "', 'args': ['a😀', 2]}";

    assertThat(csv(query, "'a😀', 3")).endsWith("\"a😀\"");
    assertThat(http.post("query", half).outcome()).isEqualTo("400 invalid");
    assertThat(http.post("query", half).text()).contains("half a surrogate pair");
  }

  private static String[] csv(String query, String args) {
    String text =
        http.ok("query", "{'csv': true, 'query': '" + query + "', 'args': [" + args + "]}").text();
    assertThat(text).startsWith("\uFEFF").endsWith("\r\n");
    return text.substring(1, text.length() - 2).split("\r\n", -1);
  }
}
