package dev.varve.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.postgresql.ds.PGPooledConnection;
import org.postgresql.ds.PGSimpleDataSource;

/** A PostgreSQL of a test's own, with a role that has only the rights that the manual gives. */
final class Postgres implements AutoCloseable {
  static final String LISTERS = "pg_ls_waldir(), pg_ls_dir(text), pg_stat_file(text, boolean)";

  private static final String PROGRAMS = "/usr/lib/postgresql/15/bin/";
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  /** It will not run as root, so it needs a folder that others can reach. */
  private final Path home = Files.createTempDirectory(Path.of("/tmp"), "varve-postgres-");

  private final int port = new Ports(0, List.of()).take().port();
  private Process server;
  private Process standby;
  private Process pooledBy;
  private PGPooledConnection pooled;

  final Path data = home.resolve("data");

  Postgres() throws Exception {
    if (ROOT) {
      assertThat(new ProcessBuilder("chown", "nobody", home.toString()).start().waitFor()).isZero();
    }
    run(
        PROGRAMS + "initdb",
        "data",
        "--auth=trust",
        "--username=postgres",
        "--no-sync",
        "--wal-segsize=1",
        "-E",
        "UTF8");
    // A kill then loses every commit that did not itself ask to be durable.
    Files.writeString(
        data.resolve("postgresql.conf"),
        """
        port = %d
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        wal_recycle = off
        log_parameter_max_length = 0
        synchronous_commit = off
        wal_writer_delay = 10s
        default_transaction_isolation = 'repeatable read'
        """
            .formatted(port),
        StandardOpenOption.APPEND);
    start();
    admin("CREATE ROLE varve LOGIN IN ROLE pg_checkpoint");
    admin("GRANT CREATE ON DATABASE postgres TO varve");
    admin("GRANT EXECUTE ON FUNCTION pg_switch_wal, " + LISTERS + " TO varve");
    admin("CHECKPOINT");
  }

  PGSimpleDataSource source(String user) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://127.0.0.1:%d/postgres?user=%s".formatted(port, user));
    return source;
  }

  /** Returns a pool of one connection, which is replaced when the server has restarted. */
  DataSource pool() {
    return new PGSimpleDataSource() {
      @Override
      public Connection getConnection() throws SQLException {
        if (!server.equals(pooledBy)) {
          pooled = new PGPooledConnection(source("varve").getConnection(), true);
          pooledBy = server;
        }
        return pooled.getConnection();
      }
    };
  }

  /** Returns the first column of the rows, if there are any. */
  List<Object> admin(String sql) throws SQLException {
    List<Object> values = new ArrayList<>();
    try (Connection connection = source("postgres").getConnection();
        Statement statement = connection.createStatement()) {
      for (ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
          rows != null && rows.next(); ) {
        values.add(rows.getObject(1));
      }
    }
    return values;
  }

  void start() throws Exception {
    server = launch(PROGRAMS + "postgres", "-D", "data");
    while (true) {
      try {
        admin("SELECT 1");
        return;
      } catch (SQLException _) {
        assertThat(server.isAlive()).as(Files.readString(home.resolve("log"))).isTrue();
        Thread.sleep(10);
      }
    }
  }

  /** Ends every process at once, with nothing written out. */
  void kill() throws Exception {
    kill(server);
  }

  private void kill(Process process) throws Exception {
    if (process != null && process.isAlive()) {
      run(PROGRAMS + "pg_ctl", "-D", "data", "kill", "QUIT", Long.toString(process.pid()));
      process.waitFor();
    }
  }

  /** Changes a setting, and waits until new sessions have it. */
  void set(String name, String value) throws Exception {
    admin("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    admin("SELECT pg_reload_conf()");
    await("SELECT 1 WHERE current_setting('%s') = '%s'".formatted(name, value));
  }

  /** Waits until a query has a row. */
  void await(String query) throws Exception {
    while (admin(query).isEmpty()) {
      Thread.sleep(10);
    }
  }

  /** Gives it a new synchronous standby, which listens nowhere but on a socket in its folder. */
  void addStandby(String... settings) throws Exception {
    killStandby();
    run("rm", "-rf", "standby");
    String from = "--dbname=postgresql://postgres@127.0.0.1:" + port;
    run(PROGRAMS + "pg_basebackup", from, "-D", "standby", "-R", "-N", "--checkpoint=fast");
    List<String> line = new ArrayList<>(List.of(PROGRAMS + "postgres", "-D", "standby", "-h", ""));
    line.addAll(List.of("-k", home.toString(), "--wal-retrieve-retry-interval=20"));
    line.addAll(List.of(settings));
    standby = launch(line.toArray(String[]::new));
    set("synchronous_standby_names", "*");
    await("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync' AND state = 'streaming'");
  }

  void killStandby() throws Exception {
    kill(standby);
  }

  /** Loses the primary for good, and puts the standby in its place. */
  void failOver() throws Exception {
    kill();
    killStandby();
    run("sh", "-c", "rm -rf data && mv standby data && : > data/postgresql.auto.conf");
    start();
    // A query that waits for this may be cancelled by the log that is still to be replayed.
    run(PROGRAMS + "pg_ctl", "-D", "data", "promote");
  }

  /** Looks in each file of the primary. */
  List<Path> filesWith(byte[] bytes) throws Exception {
    return SealedStores.filesWith(data, new String(bytes, ISO_8859_1));
  }

  /** Returns a subject's key as it is stored. */
  byte[] keyOf(UUID subject) throws SQLException {
    return (byte[])
        admin("SELECT wrapped FROM varve_seal.keys WHERE subject = '" + subject + "'").getFirst();
  }

  void backUp() throws Exception {
    kill();
    run("sh", "-c", "rm -rf backup && cp -a data backup");
    start();
  }

  void restore() throws Exception {
    kill();
    run("sh", "-c", "rm -rf data && cp -a backup data");
    start();
  }

  void dump(Path file) throws Exception {
    run(PROGRAMS + "pg_dump", client(), "--format=custom", "--schema=varve_seal", "--file=dump");
    Files.move(home.resolve("dump"), file, StandardCopyOption.REPLACE_EXISTING);
  }

  void load(Path dump) throws Exception {
    Files.write(home.resolve("load"), Files.readAllBytes(dump));
    admin("DROP SCHEMA IF EXISTS varve_seal CASCADE");
    run(PROGRAMS + "pg_restore", client(), "--single-transaction", "load");
  }

  private String client() {
    return "--dbname=postgresql://varve@127.0.0.1:%d/postgres".formatted(port);
  }

  @Override
  public void close() throws IOException {
    try {
      kill();
      killStandby();
      run("rm", "-rf", home.toString());
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  private void run(String... command) throws Exception {
    assertThat(launch(command).waitFor()).as("%s", List.of(command)).isZero();
  }

  private Process launch(String... command) throws IOException {
    Stream<String> user =
        ROOT
            ? Stream.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups")
            : Stream.of();
    return new ProcessBuilder(Stream.concat(user, Stream.of(command)).toList())
        .directory(home.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(home.resolve("log").toFile()))
        .start();
  }
}
