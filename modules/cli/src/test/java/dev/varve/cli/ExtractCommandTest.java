package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual on a running cluster, with real DuckDB as the warehouse. */
class ExtractCommandTest {
  private static final String LOSS_RUN =
      """
      [:find ?number (sum ?amount) :with ?payment
       :where [?claim :claim/number ?number] [?claim :claim/payments ?payment] [?payment :payment/amount ?amount]]
      """;

  private final Path dir;
  private final Shell shell;
  private final Random random = new Random(1);

  ExtractCommandTest(@TempDir Path dir) {
    this.dir = dir;
    shell = new Shell(dir);
  }

  @AfterEach
  void stop() throws Exception {
    shell.run("down");
  }

  @Test
  void aLossRunInDuckDbIsDatalogsToTheCentThroughKills() throws Exception {
    shell.ok(
        "up",
        "--port",
        "0",
        "--storage",
        "1",
        "--transactors",
        "1",
        "--peers",
        "1",
        "--index-after",
        "20000");
    transact(
        """
        {:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
        {:db/ident :claim/payments :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
        {:db/ident :payment/amount :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one}
        """);
    transact(payments(0, 3000));
    List<String> manual =
        Pattern.compile("(?s)```sql\n(.*?)```")
            .matcher(Files.readString(Path.of("../../docs/guide/extract.md")))
            .results()
            .map(block -> block.group(1).replace("'books/", "'" + dir + "/books/"))
            .toList();
    try (java.sql.Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      killOnceItHasWrittenAFile();
      String whole = extract();
      assertThat(rows(sql, manual.get(0))).hasSize(3000).isEqualTo(datalog());
      sql.execute("CREATE TABLE claim AS FROM '%s/%s/claim/*.parquet'".formatted(dir, whole));

      transact(payments(2000, 4000) + "[:db/retractEntity [:claim/number \"C-7\"]]");
      killOnceItHasWrittenAFile();
      String changes = extract();
      assertThat(extract()).isEqualTo(changes).isEqualTo("books/000000000003-since-2");
      sql.execute(manual.get(1));
      String newest = manual.get(0).replaceAll("'\\S+-whole/(\\w+)/\\*.parquet'", "books('$1')");
      assertThat(rows(sql, newest)).hasSize(3999).isEqualTo(datalog());

      sql.execute(manual.get(2).replace("books/000000000009-since-5", changes));
      assertThat(rows(sql, "SELECT number, _id FROM claim ORDER BY 1"))
          .isEqualTo(rows(sql, "SELECT number, _id FROM books('claim') ORDER BY 1"));
    }
    assertThat(dir.resolve("books").toFile().list())
        .containsExactlyInAnyOrder("lock", "000000000002-whole", "000000000003-since-2");
    assertThat(shell.run("extract", "--to", "other", "--as-of", "yesterday").err())
        .contains("--as-of", "yesterday");
  }

  private String extract() throws Exception {
    return shell.ok("extract", "--to", "books", "--since", "last").out().strip();
  }

  /** Whatever a reader's pattern finds afterwards must be of a finished extract. */
  private void killOnceItHasWrittenAFile() throws Exception {
    Process process = shell.builder("extract", "--to", "books", "--since", "last").start();
    while (process.isAlive() && !Files.exists(dir.resolve("books/.unfinished/extract"))) {
      Thread.sleep(1);
    }
    assertThat(process.destroyForcibly().waitFor()).isEqualTo(137);
    try (Stream<Path> files = Files.walk(dir.resolve("books"), 3)) {
      assertThat(files.filter(file -> file.toString().endsWith(".parquet")))
          .allSatisfy(
              file -> assertThat(file.getParent().resolveSibling("manifest.json")).exists());
    }
  }

  private String payments(int firstClaim, int endClaim) {
    StringBuilder edn = new StringBuilder();
    for (int claim = firstClaim; claim < endClaim; claim++) {
      edn.append("{:claim/number \"C-" + claim + "\" :claim/payments [");
      // Most have more digits than a double holds.
      random
          .longs(5)
          .forEach(cents -> edn.append("{:payment/amount " + BigDecimal.valueOf(cents, 2) + "M}"));
      edn.append("]}");
    }
    return edn.toString();
  }

  private void transact(String operations) throws Exception {
    Files.writeString(dir.resolve("data.edn"), "[" + operations + "]");
    shell.ok("transact", "data.edn");
  }

  private List<String> datalog() throws Exception {
    return ((List<?>) shell.ok("query", LOSS_RUN).at("result"))
        .stream()
            .map(row -> (List<?>) row)
            .map(row -> line(row.get(0), new BigDecimal((String) row.get(1))))
            .toList();
  }

  private static List<String> rows(Statement sql, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        rows.add(line(result.getString(1), result.getBigDecimal(2)));
      }
    }
    return rows;
  }

  private static String line(Object claim, BigDecimal number) {
    return claim + " " + number.stripTrailingZeros().toPlainString();
  }
}
