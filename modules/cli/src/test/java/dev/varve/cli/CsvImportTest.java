package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CsvImportTest {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/id :db/valueType "long" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :claim/status :db/valueType "keyword" :db/cardinality "one"}
       {:db/ident :claim/exposures :db/valueType "ref" :db/cardinality "many" :db/isComponent true}
       {:db/ident :exposure/id :db/valueType "long" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :exposure/reserve :db/valueType "bigdec" :db/cardinality "one"}]
      """;

  private static final String CLAIMS =
      """
      txid,at,who,op,id,status,legacy_code
      7,2022-01-01 02:00:00+00,batch,I,1,open,x
      8,2022-01-01 02:00:00+00,batch,I,2,open,y
      11,2022-03-01 09:00:00+00,ann,U,1,,x
      12,2022-04-01 09:00:00+00,bo,D,2,open,y
      """;

  private static final String EXPOSURES =
      """
      txid,at,who,op,id,claim_id,reserve,was
      7,2022-01-01 02:00:00+00,batch,I,10,1,100.00,
      8,2022-01-01 02:00:00+00,batch,I,20,2,20.00,
      11,2022-03-01 09:00:00+00,ann,U,10,1,150.50,1
      """;

  private static final String RESERVES =
      "[:find (sum ?r) . :with ?e :where [_ :claim/exposures ?e] [?e :exposure/reserve ?r]]";

  @TempDir Path home;

  @Test
  void aHistoryLoadsFromOneFileForEachTable() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok(
          "up",
          "--importing",
          "--port",
          "0",
          "--storage",
          "1",
          "--transactors",
          "1",
          "--peers",
          "1");
      varve.ok("transact", file("schema.edn", SCHEMA));
      String[] load = {
        "--key",
        "h",
        "--mapping",
        file("m.json", manual("## The mapping")[1]),
        file("claim.csv", CLAIMS),
        "exposure.csv"
      };
      file("exposure.csv", EXPOSURES.replace("150.50", "$150"));
      assertThat(varve.run("import", load).err())
          .contains("exposure.csv, line 4", "$150", "saved nothing");
      file("exposure.csv", EXPOSURES.replace("U,10,1", "U,10,3"));
      assertThat(varve.run("import", load).err())
          .contains("exposure.csv, line 4", ":claim/id 3", "1 to 2 are saved");
      file("exposure.csv", EXPOSURES.replace("U,10,1", "I,10,1"));
      assertThat(varve.run("import", load).err())
          .contains("exposure.csv, line 4", "is 10, not absent");
      file("exposure.csv", EXPOSURES.replace("10,1,150.50,1", "10,2,150.50,"));
      assertThat(varve.run("import", load).err())
          .contains("exposure.csv, line 4", "second parent", "retract claim/_exposures by");
      file("exposure.csv", EXPOSURES);
      Shell.Result done = varve.ok("import", load);
      assertThat(done.out()).contains("imported 2 ", "2 were saved before");
      assertThat(done.err()).contains("1 of the transactions had to move");
      varve.ok("import", "--finish");

      assertThat(varve.ok("query", RESERVES, "--as-of", "2022-01-01T02:00:00Z").out())
          .contains("100.00");
      assertThat(varve.ok("query", RESERVES, "--as-of", "2022-03-31T00:00:00Z").out())
          .contains("170.50");
      assertThat(varve.ok("query", RESERVES, "--sync").out()).contains("150.50");
      assertThat(varve.ok("pull", "claim/id=1").out()).doesNotContain("claim/status");
      assertThat(varve.ok("history", "claim/id=1").out()).contains("\"batch\"", "\"ann\"");
      loadALaterWave(varve);
    } finally {
      varve.run("down");
    }
  }

  /** Runs the manual's recipe. */
  private void loadALaterWave(Shell varve) throws Exception {
    String[] recipe = manual("### A later wave");
    varve.ok("import", "--finish");
    String attribute = "[{:db/ident :claim/source-at :db/valueType :instant :db/cardinality :one}]";
    varve.ok("transact", file("wave.edn", attribute));
    String rows =
        """
        txid,at,id,status
        1,2021-05-01 09:00:00+00,3,open
        2,2021-07-01 09:00:00+00,3,closed
        """;
    varve.ok(
        "import",
        "--key",
        "wave",
        "--mapping",
        file("wave.json", recipe[1]),
        file("wave.csv", rows));
    for (String[] known : new String[][] {{"2021-06-01", "open"}, {"2021-08-01", "closed"}}) {
      String moment = "\"" + known[0] + "T00:00:00Z\"";
      String t =
          varve
              .ok("query", recipe[3].strip(), "3", moment, "--history", "--sync")
              .out()
              .replaceAll("(?s).*\"result\": ?(\\d+).*", "$1");
      assertThat(varve.ok("pull", "claim/id=3", "--as-of", t).out()).contains(known[1]);
    }
  }

  @Test
  void bothCommandsMakeTheSameTransactionsOfEveryType() throws Exception {
    String types =
        "string keyword symbol boolean long bigint bigdec double float instant date uuid uri bytes";
    String row =
        "Zoë,a/b,c,t,1,99999999999999999999,1.50,0.1,0.1,2024-03-01 09:30:00.123456+01,2024-03-01,"
            + "00000000-0000-0000-0000-00000000000A,https://example.com/a,\\x00ff\n";
    file("all.csv", "x/" + types.replace(" ", ",x/") + "\n" + row + row);
    file(
        "schema.edn",
        Stream.of(types.split(" "))
            .map(t ->
                "{:db/ident :x/%s :db/valueType \"%s\" :db/cardinality \"one\"}".formatted(t, t))
            .collect(Collectors.joining(" ", "[", "]")));
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      assertThat(varve.run("import", "--key", "k", "schema.edn", "all.csv").err())
          .contains("after its schema");
      assertThat(varve.run("transact", "all.csv").err()).contains("line 1", "x/string");
      varve.ok("transact", "schema.edn");
      varve.ok("transact", "--key", "k", "all.csv");
      assertThat(varve.ok("import", "--key", "k", "all.csv").out())
          .contains("imported 0 ", "2 were saved before");
      assertThat(varve.ok("query", "[:find (pull ?e [*]) :where [?e :x/long]]", "--sync").out())
          .contains(
              "Zoë", "1.50", "99999999999999999999", "08:30:00.123456Z", "AP8=", "\"x/float\":0.1");
      goOnWithWhatTheLastReleaseSaved(varve);
      refuseAFileThatIsGivenTwice(varve);
    } finally {
      varve.run("down");
    }
  }

  /** Release 0.7.0 marked no row's key, and under this null it saved an empty cell as a text. */
  private void goOnWithWhatTheLastReleaseSaved(Shell varve) throws Exception {
    String identity =
        "{:db/ident :p/%s :db/valueType :string :db/cardinality :one :db/unique :identity}";
    varve.ok(
        "transact",
        file("p.edn", "[" + identity.formatted("id") + identity.formatted("mail") + "]"));
    file("m.json", "{\"key\": \"p/id\", \"null\": \"#N/A\"}");
    for (String command : List.of("import", "transact")) {
      String saved =
          """
          [{"db/id": "0", "p/id": "A1", "p/mail": "A@1", "x/string": "x"}]
          [{"db/id": "0", "p/id": "A2", "p/mail": "A@2", "x/string": ""}]
          """;
      varve.ok(command, "--key", command, file("saved.json", saved.replace("A", command)));
      String rows = "p/id,p/mail,x/string\nA1,A@1,x\nA2,A@2,\nA3,,\nA4,,\n";
      String[] load = {
        "--key", command, "--mapping", "m.json", file("p.csv", rows.replace("A", command))
      };
      assertThat(varve.ok(command + " --dry-run", load).out()).contains("2 were saved before");
      varve.ok(command, load);
      file("p.csv", (rows + "A5,A@1,y\n").replace("A", command));
      assertThat(varve.run(command, load).err()).contains("p.csv, line 6", "is unique");
    }
    assertThat(varve.ok("query", "[:find (count ?e) . :where [?e :p/id]]", "--sync").at("result"))
        .isEqualTo(8L);
  }

  private void refuseAFileThatIsGivenTwice(Shell varve) throws Exception {
    Files.createSymbolicLink(home.resolve("latest.csv"), Path.of("all.csv"));
    try (OutputStream packed =
        new GZIPOutputStream(Files.newOutputStream(home.resolve("all.csv.gz")))) {
      Files.copy(home.resolve("all.csv"), packed);
    }
    assertThat(varve.run("transact", "all.csv", "./all.csv").err()).contains("given twice");
    for (String other : List.of("latest.csv", "all.csv.gz")) {
      assertThat(varve.run("import", "--key", "twice", "all.csv", other).err())
          .contains(other + " is given twice");
    }
  }

  /** Returns what follows a heading, cut where code starts and ends. */
  private static String[] manual(String heading) throws IOException {
    return Files.readString(Path.of("../../docs/guide/csv.md"))
        .split(heading, -1)[1]
        .split("```\\w*", -1);
  }

  private String file(String name, String text) throws IOException {
    Files.writeString(home.resolve(name), text);
    return name;
  }
}
