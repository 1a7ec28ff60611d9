package dev.varve.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.node.Embedded;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the engine to answers that PostgreSQL 15 gave, with the locale C.UTF-8. Each query of the
 * file is followed by its answer: names, types and rows, or the SQLSTATE.
 *
 * <p>To add a query, add its line and run this with {@code -Dpostgres=JDBC_URL}, which asks them
 * all again. It makes only temporary tables.
 */
class LikePostgresTest {
  private static final Path FILE = Path.of("src/test/resources/like-postgres.txt");

  @Test
  void answersAsPostgresDid(@TempDir Path dir) throws Exception {
    try (Connection varve = Embedded.open(dir)) {
      Books.fill(varve);
      Database db = varve.db();
      if (System.getProperty("postgres") != null) {
        record(db, System.getProperty("postgres"));
      }
      List<String> lines = Files.readAllLines(FILE);
      List<String> differences = new ArrayList<>();
      for (int i = 0; i < lines.size(); i += 2) {
        String answer = "  " + ofVarve(db, lines.get(i));
        if (!answer.equals(lines.get(i + 1))) {
          differences.add(String.join("\n", lines.get(i), lines.get(i + 1), answer));
        }
      }
      assertThat(lines).hasSizeGreaterThan(300);
      assertThat(differences).isEmpty();
    }
  }

  private static void record(Database db, String url) throws Exception {
    List<String> lines = new ArrayList<>();
    try (var postgres = DriverManager.getConnection(url);
        Statement statement = postgres.createStatement()) {
      load(db, statement);
      for (String line : Files.readAllLines(FILE)) {
        if (!line.startsWith(" ")) {
          lines.addAll(List.of(line, "  " + ofPostgres(statement, line)));
        }
      }
    }
    Files.write(FILE, lines);
  }

  static void load(Database db, Statement postgres) throws SQLException {
    postgres.setEscapeProcessing(false);
    postgres.execute("SET TIME ZONE '" + Books.ZONE + "'");
    for (String table : List.of("claim", "claim_payments", "payment")) {
      var all = Engine.SHARED.prepare(Books.context(db), "SELECT * FROM " + table, List.of());
      String columns =
          all.columns().stream().map(c -> c.name() + " " + c.type().label()).collect(joining(", "));
      postgres.execute("CREATE TEMPORARY TABLE %s (%s)".formatted(table, columns));
      for (String row : Books.rows(all, Books.context(db))) {
        String cells =
            Arrays.stream(row.split("\\|", -1))
                .map(cell -> cell.equals("NULL") ? cell : "'" + cell.replace("'", "''") + "'")
                .collect(joining(", "));
        postgres.execute("INSERT INTO %s VALUES (%s)".formatted(table, cells));
      }
    }
  }

  static String ofVarve(Database db, String sql) {
    try {
      var prepared = Engine.SHARED.prepare(Books.context(db), sql, List.of());
      String heading =
          prepared.columns().stream()
              .map(c -> c.name() + ":" + c.type().label())
              .collect(joining("|"));
      return answer(sql, heading, Books.rows(prepared, Books.context(db)));
    } catch (SqlException e) {
      if (e.state().equals("XX000")) {
        throw e;
      }
      return e.state();
    }
  }

  static String ofPostgres(Statement postgres, String sql) {
    try (ResultSet result = postgres.executeQuery(sql)) {
      ResultSetMetaData columns = result.getMetaData();
      StringJoiner heading = new StringJoiner("|");
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        heading.add(columns.getColumnLabel(i) + ":" + columns.getColumnTypeName(i));
      }
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner cells = new StringJoiner("|");
        for (int i = 1; i <= columns.getColumnCount(); i++) {
          cells.add(Objects.requireNonNullElse(result.getString(i), "NULL"));
        }
        rows.add(cells.toString());
      }
      return answer(sql, heading.toString(), rows);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Order counts only after ORDER BY in capitals. A long answer is kept as a hash. */
  private static String answer(String sql, String heading, List<String> rows) {
    String all =
        (sql.contains("ORDER BY") ? rows.stream() : rows.stream().sorted()).collect(joining("; "));
    boolean isLong = all.length() > Integer.getInteger("longest", 300);
    return "%s: %s;"
        .formatted(
            heading,
            isLong ? rows.size() + " rows " + UUID.nameUUIDFromBytes(all.getBytes(UTF_8)) : all);
  }
}
