package dev.varve.rivals;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/**
 * History tables: a typed row for each version of an entity, valid over [tx, tx_to). A read is one
 * prepared statement. One writer commits whatever is waiting as one statement and one sync.
 */
final class PostgresStore implements Store {
  private static final int LIVE = Integer.MAX_VALUE;
  private static final int GROUP = 500;
  private static final String SETTINGS =
      """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      shared_buffers = 8GB
      max_wal_size = 16GB
      checkpoint_timeout = 30min
      random_page_cost = 1.1
      jit = off
      max_parallel_workers_per_gather = 0
      plan_cache_mode = force_generic_plan
      """;
  private static final String SCHEMA =
      """
      create table txn (tx int primary key, at timestamptz not null default now());
      create table claim (tx int not null, tx_to int not null, number text not null, status text,
        adjuster bigint, reserve bigint, paid bigint, lossdate bigint, severity bigint, touched bigint,
        policy text, losstype text, region text, insured text, summary text, primary key (number, tx));
      create index on claim (adjuster, tx) include (tx_to, number, reserve) where status = 'open';
      create table child (tx int not null, tx_to int not null, id bigint not null, amount bigint,
        dated bigint, party text, category text, remark text, kind int, claim text not null);
      create index on child (claim, tx, tx_to);
      create index on child (claim) where tx_to = %1$d;
      create index on child (id) where tx_to = %1$d\
      """
          .formatted(LIVE);
  private static final String WRITE =
      """
      with a as (insert into txn (tx) select generate_series(?::int, ?::int)),
      b as (update claim set tx_to = n.tx from unnest(?::int[], ?::text[]) n(tx, number)
            where claim.number = n.number
              and claim.tx = (select max(tx) from claim m where m.number = n.number)),
      c as (update child set tx_to = n.tx from unnest(?, ?) n(tx, id) where child.id = n.id and tx_to = %d),
      d as (insert into claim select * from unnest(?%s))
      insert into child select * from unnest(?%s)\
      """
          .formatted(LIVE, ",?".repeat(14), ",?".repeat(9));
  private static final String READ =
      """
      (select %s from claim where number = ? %s order by tx desc limit 1) union all
      select party, category, id, amount, dated, null, null, null, remark, null, null, null, null
      from child where claim = ? and %s\
      """;

  private record Pending(Workload.Tx tx, CompletableFuture<Boolean> saved) {}

  private final BlockingQueue<Pending> queue = new LinkedBlockingQueue<>();
  private final Path directory;
  private final int port;
  private final Connection admin;
  private final ProcessHandle server;

  PostgresStore(Path directory) throws IOException, SQLException {
    this.directory = directory;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    if (isRoot()) {
      Commands.run(List.of("chown", "postgres", directory.toString()));
    }
    program("initdb", "-U", "rivals", "-A", "trust", "-E", "UTF8", "--locale=C");
    Files.writeString(
        directory.resolve("postgresql.conf"),
        SETTINGS + "port = " + port,
        StandardOpenOption.APPEND);
    program("pg_ctl", "-w", "-l", directory.resolve("server.log").toString(), "start");
    long pid = Long.parseLong(Files.readAllLines(directory.resolve("postmaster.pid")).getFirst());
    server = ProcessHandle.of(pid).orElseThrow();
    admin = connect();
    admin.createStatement().execute(SCHEMA);
    Connection writer = connect();
    // The statement is planned while the tables are empty.
    writer
        .createStatement()
        .execute("set enable_seqscan = off; set enable_hashjoin = off; set enable_mergejoin = off");
    PreparedStatement write = writer.prepareStatement(WRITE);
    Executors.newSingleThreadExecutor().submit(() -> writeForever(write));
  }

  @Override
  public CompletableFuture<?> submit(Workload.Tx tx) {
    Pending pending = new Pending(tx, new CompletableFuture<>());
    queue.add(pending);
    return pending.saved();
  }

  @Override
  public long tidy() throws SQLException {
    // Statistics that say the tables are empty would ruin the plan for loading them.
    if (!rows(admin.prepareStatement("select tx from txn limit 1")).isEmpty()) {
      admin.createStatement().execute("vacuum analyze claim, child, txn");
    }
    return (Long)
        rows(admin.prepareStatement("select pg_database_size('postgres')")).getFirst().getFirst();
  }

  @Override
  public List<String> ways() {
    return List.of("sql");
  }

  @Override
  public Reader reader(String way) throws SQLException {
    Connection connection = connect();
    String columns = String.join(",", Workload.CLAIM_FIELDS);
    PreparedStatement now =
        connection.prepareStatement(READ.formatted(columns, "", "tx_to = " + LIVE));
    PreparedStatement past =
        connection.prepareStatement(
            READ.formatted(columns, "and tx <= ?", "tx <= ? and tx_to > ?"));
    PreparedStatement open =
        connection.prepareStatement(
            "select number, reserve from claim where adjuster = ? and status = 'open' and tx <= ? and tx_to > ?");
    return new Reader() {
      @Override
      public Object claim(String number, int basis) throws SQLException {
        return rows(
            basis == NOW
                ? bind(now, number, number)
                : bind(past, number, basis, number, basis, basis));
      }

      @Override
      @SuppressWarnings("unchecked")
      public List<List<?>> entities(Object claim) {
        return (List<List<?>>) claim;
      }

      @Override
      public List<List<Object>> worklist(long adjuster, int basis) throws SQLException {
        return rows(bind(open, adjuster, basis, basis));
      }
    };
  }

  @Override
  public List<ProcessHandle> servers(String way) {
    return server.children().toList();
  }

  @Override
  public void close() throws IOException {
    program("pg_ctl", "-m", "immediate", "stop");
  }

  private boolean writeForever(PreparedStatement write) throws InterruptedException {
    while (true) {
      List<Pending> group = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(group, GROUP - 1);
      try {
        bind(write, arguments(group.stream().map(Pending::tx).toList())).execute();
        group.forEach(pending -> pending.saved().complete(true));
      } catch (SQLException e) {
        group.forEach(pending -> pending.saved().completeExceptionally(e));
      }
    }
  }

  /** A version that is replaced within its own group is inserted already closed. */
  private static Object[] arguments(List<Workload.Tx> group) {
    List<Object[]> closedClaims = new ArrayList<>();
    List<Object[]> closedChildren = new ArrayList<>();
    List<Object[]> claims = new ArrayList<>();
    List<Object[]> children = new ArrayList<>();
    Map<Object, Object[]> newest = new HashMap<>();
    for (Workload.Tx tx : group) {
      for (Workload.Row row : tx.rows()) {
        List<Object> columns = new ArrayList<>(List.of(tx.index(), LIVE));
        Collections.addAll(columns, row.values());
        if (!row.isClaim()) {
          Collections.addAll(columns, row.kind(), tx.rows().getFirst().values()[0]);
        }
        Object[] version = columns.toArray();
        (row.isClaim() ? claims : children).add(version);
        Object[] earlier = newest.put(row.values()[0], version);
        if (earlier != null) {
          earlier[1] = tx.index();
        } else if (!row.isNew()) {
          (row.isClaim() ? closedClaims : closedChildren)
              .add(new Object[] {tx.index(), row.values()[0]});
        }
      }
    }
    List<Object> arguments =
        new ArrayList<>(List.of(group.getFirst().index(), group.getLast().index()));
    addColumns(arguments, "is", closedClaims);
    addColumns(arguments, "il", closedChildren);
    addColumns(arguments, "iissllllllsssss", claims);
    addColumns(arguments, "iilllsssis", children);
    return arguments.toArray();
  }

  /** Adds an array for each column, whose type is a letter: int, long or string. */
  private static void addColumns(List<Object> arguments, String types, List<Object[]> rows) {
    for (int i = 0; i < types.length(); i++) {
      int column = i;
      Stream<Object> values = rows.stream().map(row -> row[column]);
      arguments.add(
          switch (types.charAt(i)) {
            case 'i' -> values.mapToInt(Integer.class::cast).toArray();
            case 'l' -> values.mapToLong(Long.class::cast).toArray();
            default -> values.map(String.class::cast).toArray(String[]::new);
          });
    }
  }

  private static PreparedStatement bind(PreparedStatement statement, Object... arguments)
      throws SQLException {
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(i + 1, arguments[i]);
    }
    return statement;
  }

  private static List<List<Object>> rows(PreparedStatement statement) throws SQLException {
    try (ResultSet results = statement.executeQuery()) {
      List<List<Object>> rows = new ArrayList<>();
      int columns = results.getMetaData().getColumnCount();
      while (results.next()) {
        List<Object> row = new ArrayList<>(columns);
        for (int i = 1; i <= columns; i++) {
          Object value = results.getObject(i);
          if (value != null) {
            row.add(value);
          }
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + port
            + "/postgres?user=rivals&prepareThreshold=1&sslmode=disable&gssEncMode=disable");
  }

  private void program(String name, String... flags) throws IOException {
    String folder =
        Objects.requireNonNull(
            System.getenv("PG_BIN"), "set PG_BIN to the folder that holds initdb");
    List<String> words =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
    Collections.addAll(words, Path.of(folder, name).toString(), "-D", directory.toString());
    Collections.addAll(words, flags);
    Commands.run(words);
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }
}
