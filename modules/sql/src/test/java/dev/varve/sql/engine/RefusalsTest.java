package dev.varve.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.runtime.HeapBudget;
import dev.varve.sql.engine.Engine.Context;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is refused, and that a refusal leaves the engine as it was. */
class RefusalsTest {
  private static final String MANY = " FROM generate_series(1, 2000000000) g";

  @AutoClose private final Connection varve;
  private final Engine engine = new Engine(new Memory(HeapBudget.PROCESS, 16 << 20));
  private Duration limit = Duration.ofMinutes(1);

  RefusalsTest(@TempDir Path dir) {
    varve = Embedded.open(dir);
  }

  @Test
  void aWriteIsRefused() {
    refuses(
        "25006",
        "DELETE FROM db",
        "CREATE ALIAS f FOR 'java.lang.Math.abs(int)'",
        "WITH gone AS (DELETE FROM db) SELECT 1",
        "WITH one AS (SELECT 1) UPDATE db SET doc = ''",
        "SELECT * INTO other FROM db",
        "SELECT * FROM db FOR UPDATE");
  }

  @Test
  void whatOnlyH2OrOnlyPostgresHasIsRefused() {
    refuses(
        "42883",
        "SELECT file_read('pom.xml')",
        "SELECT get_bigint(0)",
        "SELECT pg_sleep(1)",
        "SELECT 'a' ~ 'a'",
        "SELECT substring('a1' FROM '1')",
        "SELECT sqrt(2.0)",
        "SELECT 2.5 ^ 2",
        "SELECT interval '1 day' * 0.5");
    refuses(
        "0A000",
        "SELECT * FROM csvread('pom.xml')",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT * FROM r",
        "SELECT 1 FROM db GROUP BY ROLLUP (doc)",
        "SELECT (SELECT x FROM (SELECT db._id x) d) FROM db",
        "SELECT (SELECT max(a._id)) FROM db a",
        "SELECT 0.1::real IN ((SELECT 0.1), 0.2)",
        "SELECT 1::real IN (1.0000000001, count(*) OVER (PARTITION BY _id)) FROM db",
        "SELECT 9007199254740993 IN (9007199254740992, (SELECT 1::float8))",
        "SELECT '01' IN ('1', (SELECT 2))",
        "SELECT current_date IN ('2024-01-01 12:00', (SELECT now()))",
        "SELECT 'abc'::varchar(2)",
        "SELECT '1 day 2 hours'::interval day",
        "SELECT to_char(now(), 'Month')",
        "SELECT to_date('2024-01-02', 'YYYY-DD-MM')",
        "SELECT to_timestamp('2024-01-02 03:04:05.6-04', 'YYYY-MM-DD HH24:MI:SS.US')",
        "SELECT interval '1 hour 2' day",
        "SELECT DISTINCT now() - now()");
    refuses("22023", "SELECT now() AT TIME ZONE 'EST'", "SELECT now() AT TIME ZONE '+05'");
  }

  /** PostgreSQL 15 accepts each of these, so none may be refused as the caller's mistake. */
  @Test
  void aValidStatementIsAnsweredOrSaidNotToBeServed() throws Exception {
    List<String> blamed = new ArrayList<>();
    for (String sql : Files.readAllLines(Path.of("src/test/resources/valid-in-postgres.txt"))) {
      SqlException refusal = refusal(sql);
      if (refusal != null
          && !refusal.state().matches("0A000|42883")
          && !(refusal.state().equals("42601") && refusal.getMessage().contains("unsupported"))) {
        blamed.add(sql + ": " + refusal.state() + " " + refusal.getMessage());
      }
    }
    assertThat(blamed).isEmpty();
  }

  @Test
  void deepOrLongStatementsAreRefused() {
    refuses(
        "54001",
        "SELECT " + "(".repeat(5000) + 1 + ")".repeat(5000),
        "SELECT "
            + "CASE ".repeat(35)
            + "true"
            + " WHEN true THEN true WHEN false THEN false END".repeat(35),
        "SELECT " + "(".repeat(35) + "true" + " NOT BETWEEN false AND true)".repeat(35),
        "SELECT 1" + " + 1".repeat(5000),
        "SELECT " + "NOT ".repeat(5000) + "true",
        "SELECT 1" + " UNION SELECT 1".repeat(5000),
        "SELECT 1 IN (1" + ", 1".repeat(60_000) + ")");
    refuses("53200", "SELECT " + "nullif(".repeat(40) + 1 + ", 2)".repeat(40));
    refuses("54000", "SELECT repeat('ab', 2000000000)", "SELECT lpad('', 2000000000, 'x')");
    refuses("22003", "SELECT 1e9999 * 1e9999", "SELECT right('abc', -2147483648)");
    assertThat(ask("SELECT 1" + " + 1".repeat(150))).containsExactly("151");
    assertThat(ask("SELECT 7 IN (1" + ", 2".repeat(5000) + ")")).containsExactly("f");
  }

  @Test
  void whateverHoldsRowsIsCounted() {
    refuses(
        "53200",
        "SELECT 1" + MANY,
        "SELECT 1" + MANY + " ORDER BY g LIMIT 1000000",
        "SELECT DISTINCT g" + MANY,
        "SELECT count(*)" + MANY + " GROUP BY g HAVING false OR count(*) > 1",
        "SELECT count(DISTINCT g)" + MANY,
        "SELECT string_agg('x', '')" + MANY,
        "SELECT count(*) OVER ()" + MANY + " LIMIT 1",
        "SELECT sum(CASE g WHEN 1 THEN 1e9999 + 1e-9999 ELSE 1 END) OVER (ORDER BY g) > 0 FROM generate_series(1, 2000) g",
        "SELECT 1 FROM db WHERE -_id - 1 IN (SELECT g" + MANY + ")",
        "SELECT count(*) FROM (SELECT 1" + MANY + ") d",
        "SELECT 1 INTERSECT SELECT g FROM generate_series(1, 60000) g",
        "SELECT max(repeat('x', g * 1000)) FROM generate_series(1, 1000) g GROUP BY g % 500 HAVING min(g) < 0",
        "SELECT concat(" + "repeat('x', 1000000), ".repeat(50) + "'')");
  }

  @Test
  void whatHoldsFewRowsRunsOverMany() {
    String rows = " FROM generate_series(1, 200000) g";
    assertThat(ask("SELECT DISTINCT g % 2" + rows)).hasSize(2);
    assertThat(ask("SELECT count(DISTINCT g % 3), sum(g)" + rows + " GROUP BY g % 2")).hasSize(2);
    assertThat(ask("SELECT sum((SELECT g))" + rows)).containsExactly("20000100000");
    String few = " FROM generate_series(1, 2000) s";
    assertThat(
            ask(
                "SELECT count(*)"
                    + rows
                    + " WHERE g IN (SELECT rank() OVER (ORDER BY s)"
                    + few
                    + ")"))
        .containsExactly("2000");
    assertThat(ask("SELECT count(*)" + rows + " WHERE (SELECT g IN (SELECT s" + few + "))"))
        .containsExactly("2000");
    assertThat(ask("SELECT -g" + rows + " ORDER BY g DESC LIMIT 2 OFFSET 1"))
        .containsExactly("-199999", "-199998");
    assertThat(ask("SELECT (SELECT g" + rows + " ORDER BY g DESC LIMIT 1)"))
        .containsExactly("200000");
    assertThat(ask("SELECT DISTINCT g / 2" + MANY + " LIMIT 2")).containsExactly("0", "1");
    assertThat(ask("SELECT EXISTS (SELECT g" + MANY + ")")).containsExactly("t");
    assertThat(ask("SELECT g" + MANY + " LIMIT 2")).containsExactly("1", "2");
  }

  @Test
  void whatScansHoldIsCounted() {
    for (int i = 0; i < 12; i++) {
      varve.transact("[" + Books.attribute("form/part" + i, "string", "") + "]");
      varve.transact(List.of(Map.of("form/part" + i, "x".repeat(300_000))));
    }
    varve.transact(
        "["
            + Books.attribute("note/body", "string", "")
            + Books.attribute("k/n", "long", "many")
            + "]");
    varve.transact(List.of(Map.of("note/body", "x".repeat(300_000))));
    varve.transact(List.of(Map.of("k/n", IntStream.range(0, 60_000).boxed().toList())));
    String joins =
        IntStream.range(1, 12)
            .mapToObj(i -> " JOIN note n" + i + " ON n" + i + "._id = n0._id")
            .collect(Collectors.joining());
    refuses(
        "53200",
        "SELECT count(*) FROM form",
        "SELECT count(*) FROM note n0" + joins,
        "SELECT count(*) FROM k_n FOR SYSTEM_TIME ALL");
    assertThat(ask("SELECT length(body) FROM note")).containsExactly("300000");
  }

  @Test
  void statementsTakeTheirMemoryFromTheProcesssBudget() {
    HeapBudget budget = new HeapBudget(16 << 20);
    var query =
        new Engine(new Memory(budget, 16 << 20))
            .prepare(context(), "SELECT g FROM generate_series(1, 50000) g", List.of());
    try (HeapBudget.Account others = budget.open()) {
      others.hold("reads", 10 << 20);
      assertThat(catchThrowableOfType(SqlException.class, () -> query.run(context(), List.of())))
          .hasMessageContaining("try again");
    }
    assertThat(Books.rows(query, context())).hasSize(50_000);
  }

  @Test
  void aSlidingFrameCostsTheSameHoweverWideItIs() {
    String sums = "SELECT sum(g / 2::float8) OVER (ORDER BY g ROWS 9999 PRECEDING) s";
    assertThat(ask("SELECT max(s) FROM (" + sums + " FROM generate_series(1, 12000) g) t"))
        .containsExactly("35002500");
  }

  @Test
  void answersThatAreLeftOpenShareTheMemory() {
    var large = engine.prepare(context(), "SELECT g FROM generate_series(1, 70000) g", List.of());
    try (var _ = large.run(context(), List.of());
        var _ = large.run(context(), List.of())) {
      assertThat(catchThrowableOfType(SqlException.class, () -> large.run(context(), List.of())))
          .hasMessageContaining("other statements");
    }
    assertThat(Books.rows(large, context())).hasSize(70_000);
  }

  @Test
  void aLongStatementEndsAtItsLimit() {
    limit = Duration.ofMillis(300);
    for (String sql :
        List.of(
            "SELECT count(*)" + MANY + ", db a, db b",
            "SELECT repeat('a', 500000) LIKE '%' || repeat('a', 200000) || 'b'",
            "SELECT strpos(repeat('a', 900000), repeat('a', 400000) || 'b')")) {
      assertThat(refusal(sql)).hasMessageContaining("statement timeout");
    }
  }

  /** Each is refused at its limit, and not some multiple of it later. */
  @Test
  void aLongListOfConstantsEndsAtTheLimitToo() {
    Engine roomy = new Engine(new Memory(HeapBudget.PROCESS, 1L << 30));
    String list = IntStream.range(1, 45_000).mapToObj(i -> ", " + i).collect(Collectors.joining());
    for (String sql :
        List.of(
            "SELECT count(*)" + MANY + " WHERE g IN (0" + list + ")",
            "SELECT count(*)" + MANY + ", db WHERE db._id IN (0" + list + ")")) {
      limit = Duration.ofMinutes(1);
      var query = roomy.prepare(context(), sql, List.of());
      limit = Duration.ofSeconds(2);
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      assertThat(catchThrowableOfType(SqlException.class, () -> query.run(context(), List.of())))
          .hasMessageContaining("statement timeout");
      long usedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
      assertThat(Duration.ofNanos(usedNs)).isLessThan(limit.multipliedBy(3).dividedBy(2));
    }
  }

  /** Left to itself, H2 would weigh 5,040 orders of these tables, and then overflow its stack. */
  @Test
  void planningEndsAtTheLimitToo() {
    String sql =
        "SELECT 1 FROM db a, db b, db c, db d, db e, db f, db g WHERE a._id = b._id"
            + " AND a._id <> 1".repeat(15_000);
    var query =
        new Engine(new Memory(HeapBudget.PROCESS, 1L << 30)).prepare(context(), sql, List.of());
    limit = Duration.ofSeconds(1);
    assertThat(catchThrowableOfType(SqlException.class, () -> query.run(context(), List.of())))
        .hasMessageContaining("statement timeout");
  }

  @Test
  void anotherThreadCanCancelIt() throws Exception {
    var outcome = new FutureTask<>(() -> refusal("SELECT count(*)" + MANY + ", db"));
    Thread thread = Thread.ofPlatform().start(outcome);
    assertThat(thread.join(Duration.ofMillis(500))).isFalse();
    thread.interrupt();
    assertThat(outcome.get()).hasMessageContaining("user request");
    assertThat(ask("SELECT 1")).containsExactly("1");
  }

  private Context context() {
    return new Context(varve.db(), "abe", Books.ZONE, Instant.now(), limit, name -> name);
  }

  private List<String> ask(String sql) {
    return Books.rows(engine.prepare(context(), sql, List.of()), context());
  }

  private SqlException refusal(String sql) {
    return catchThrowableOfType(SqlException.class, () -> ask(sql));
  }

  private void refuses(String state, String... statements) {
    for (String sql : statements) {
      assertThat(refusal(sql)).as("%.200s", sql).extracting(SqlException::state).isEqualTo(state);
      assertThat(ask("SELECT 1")).containsExactly("1");
    }
  }
}
