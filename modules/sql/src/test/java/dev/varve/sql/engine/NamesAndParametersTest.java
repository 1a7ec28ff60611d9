package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.DATE;
import static dev.varve.sql.engine.SqlType.INT8;
import static dev.varve.sql.engine.SqlType.NUMERIC;
import static dev.varve.sql.engine.SqlType.TIMESTAMPTZ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names find their columns, and parameters their types, as in PostgreSQL. */
class NamesAndParametersTest {
  @AutoClose private final Connection varve;

  NamesAndParametersTest(@TempDir Path dir) {
    varve = Embedded.open(dir);
    varve.transact(
        List.of(
                Books.attribute("pay/paidAt", "instant", ""),
                Books.attribute("pay/due", "date", ":db/index true"),
                Books.attribute("pay/amount", "bigdec", ""),
                Books.attribute("pay/n", "long", ""),
                Books.attribute("pay/*from-t", "long", ""))
            .toString());
    varve.transact(
        """
        [{:pay/paidAt #inst "2024-05-20T12:00:00Z" :pay/amount 900M :pay/*from-t 777}
         {:pay/paidAt #inst "2024-05-20T15:00:00Z" :pay/amount 20M}]
        """);
  }

  private List<String> ask(String sql) {
    return Books.ask(varve.db(), sql);
  }

  @Test
  void aResultWithCapitalsNeedsNoQuotesAsAKey() {
    for (String sql :
        List.of(
            "SELECT DISTINCT ON (paidAt) paidAt::date, amount FROM pay ORDER BY paidAt, amount DESC",
            "SELECT paidAt::date, amount FROM pay ORDER BY paidAt DESC, amount DESC LIMIT 1",
            "SELECT DISTINCT ON (paidAt) paidAt::date AS \"paidAt\", amount FROM pay ORDER BY paidAt, amount DESC",
            "SELECT paidAt::date, max(amount) FROM pay GROUP BY 1 ORDER BY paidAt",
            "SELECT DISTINCT y.paidAt::date, 900 FROM pay y, pay z ORDER BY paidAt")) {
      assertThat(ask(sql)).as(sql).containsExactly("2024-05-20|900");
    }
  }

  @Test
  void aSubqueryPassesOnAStoredColumnsCapitals() {
    String sql =
        """
        SELECT (SELECT z.paidAt FROM pay z WHERE z.amount = y.amount),
          (SELECT (SELECT x.paidAt FROM pay x WHERE x.amount = z.amount) FROM pay z WHERE z.amount = y.amount)::date,
          (SELECT z.due AS paidAt FROM pay z WHERE z.amount = y.amount)
        FROM pay y GROUP BY y.amount
        """;
    assertThat(Engine.SHARED.prepare(Books.context(varve.db()), sql, List.of()).columns())
        .map(Engine.Column::name)
        .containsExactly("paidAt", "paidAt", "paidat");
    assertThat(ask(sql)).hasSize(2);
  }

  @Test
  void aHistorysOwnColumnsKeepTheirNames() {
    assertThat(ask("SELECT DISTINCT _from_t FROM pay FOR SYSTEM_TIME ALL")).containsExactly("2");
    assertThat(ask("SELECT max(_from_t) FROM pay")).containsExactly("777");
  }

  @Test
  void aDayThatCannotBeStoredFindsNoRow() {
    assertThat(ask("SELECT 1 FROM pay WHERE due = date '9999-12-31' + 9")).isEmpty();
  }

  @Test
  void aParameterTakesItsTypeFromTheClauseThatPostgresReadsFirst() {
    Map.of(
            "SELECT count(*) FILTER (WHERE paidAt <= $1) FROM pay WHERE due <= $1", TIMESTAMPTZ,
            "SELECT $1::timestamptz FROM pay WHERE due < $1", TIMESTAMPTZ,
            "SELECT paidAt < $1, (SELECT * FROM (SELECT max(due) FROM pay WHERE due < $1) x) FROM pay",
                TIMESTAMPTZ,
            "SELECT n / $1 FROM pay WHERE amount > $1", INT8,
            "SELECT n * $1 FROM pay GROUP BY n HAVING sum(amount) > $1", INT8,
            "SELECT 1 FROM pay GROUP BY n, due < $1 HAVING max(paidAt) < $1", TIMESTAMPTZ,
            "SELECT 1 FROM pay GROUP BY amount, n + $1 ORDER BY amount + $1", NUMERIC,
            "SELECT paidAt < $1 FROM pay JOIN (SELECT 1) one ON due < $1", DATE,
            "SELECT rank() OVER (ORDER BY n + $1) FROM pay WHERE amount > $1", NUMERIC,
            "SELECT 1 FROM pay WHERE n + $1 IN (SELECT amount + $1 FROM pay)", NUMERIC)
        .forEach((sql, type) ->
            assertThat(
                    Engine.SHARED.prepare(Books.context(varve.db()), sql, List.of()).parameters())
                .as(sql)
                .containsExactly(type));
  }
}
