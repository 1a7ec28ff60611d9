package dev.varve.sql.wire;

import static dev.varve.sql.wire.TestPort.refusal;
import static dev.varve.sql.wire.TestPort.run;
import static dev.varve.sql.wire.TestPort.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataTest {
  private static TestPort port;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    port = new TestPort(dir);
    port.varve.transact(
        """
        [{:db/ident :claim/lossDate :db/valueType :db.type/date :db/cardinality :db.cardinality/one
          :db/doc "When it happened"}
         {:db/ident :claim/tags :db/valueType :db.type/string :db/cardinality :db.cardinality/many}
         {:db/ident :claims/total :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]
        """);
  }

  @AfterAll
  static void stop() {
    port.close();
  }

  private static List<String> values(ResultSet rows, String... columns) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      List<String> row = new ArrayList<>();
      for (String column : columns) {
        row.add(rows.getString(column));
      }
      values.add(String.join("|", row));
    }
    return values;
  }

  @Test
  void jdbcFindsTablesAndColumns() throws SQLException {
    try (Connection ann = port.connect("ann")) {
      DatabaseMetaData all = ann.getMetaData();
      assertThat(text(all.getCatalogs())).isEqualTo("varve");
      assertThat(values(all.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(
              values(
                  all.getTables(null, "public", "claim%", new String[] {"TABLE", "VIEW"}),
                  "TABLE_NAME",
                  "TABLE_TYPE"))
          .containsExactly("claim|TABLE", "claim_tags|TABLE", "claims|TABLE");
      assertThat(
              values(
                  all.getColumns("varve", null, "claim", null),
                  "ORDINAL_POSITION",
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "IS_NULLABLE",
                  "REMARKS"))
          .containsExactly(
              "1|_id|int8|NO|null",
              "2|number|text|YES|null",
              "3|region|text|YES|null",
              "4|reserve|numeric|YES|null",
              "5|lossDate|date|YES|When it happened");
      assertThat(values(all.getTypeInfo(), "TYPE_NAME")).contains("numeric", "timestamptz");
      assertThat(text(all.getPrimaryKeys(null, "public", "claim"))).isEmpty();
      assertThat(text(all.getImportedKeys(null, "public", "claim"))).isEmpty();
      assertThat(text(all.getExportedKeys(null, "public", "claim"))).isEmpty();
      assertThat(text(all.getIndexInfo(null, "public", "claim", false, true))).isEmpty();
      assertThat(all.getSQLKeywords()).contains("ilike");
      assertThat(all.getMaxColumnNameLength()).isEqualTo(63);
      assertThat(all.getDefaultTransactionIsolation()).isEqualTo(ann.getTransactionIsolation());
      assertThat(ann.getSchema()).isEqualTo("public");
      assertThat(ann.isValid(60)).isTrue();
      try (Statement statement = ann.createStatement()) {
        ResultSetMetaData answer =
            statement.executeQuery("SELECT reserve FROM claim").getMetaData();
        assertThat(answer.getColumnTypeName(1)).isEqualTo("numeric");
      }
    }
  }

  @Test
  void theCatalogFollowsTheBasis() throws SQLException {
    try (Connection ann = port.connect("ann")) {
      String query =
          """
          SELECT table_name, count(*) FROM information_schema.columns
          WHERE table_name LIKE 'claim%' GROUP BY 1 ORDER BY 1
          """;
      assertThat(run(ann, query)).isEqualTo("claim|5 claim_tags|2 claims|2");
      run(ann, "SET varve.as_of = " + port.past);
      assertThat(run(ann, query)).isEqualTo("claim|4");
    }
  }

  @Test
  void onlyASimpleRegularExpressionIsTakenAndOnlyTheKnownTables() throws SQLException {
    try (Connection ann = port.connect("ann")) {
      String query = "SELECT relname FROM pg_catalog.pg_class WHERE relname ~ '%s' ORDER BY 1";
      assertThat(run(ann, query.formatted("^claim_"))).isEqualTo("claim_tags");
      assertThat(run(ann, query.formatted("^(clai..)$"))).isEqualTo("claims");
      assertThat(refusal(() -> run(ann, query.formatted("^(claim|db)$")))).isEqualTo("42883");
      assertThat(refusal(() -> run(ann, "SELECT * FROM pg_catalog.claim"))).isEqualTo("0A000");
      assertThat(run(ann, "WITH pg_class AS (SELECT 7) SELECT * FROM pg_class")).isEqualTo("7");
    }
  }
}
