package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;

/** A PostgreSQL of a test's own, with a role that has only the rights that the manual gives. */
final class Postgres implements AutoCloseable {
  private static final String PROGRAMS = "/usr/lib/postgresql/15/bin/";
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  /** It will not run as root, so it needs a folder that others can reach. */
  private final Path home = Files.createTempDirectory(Path.of("/tmp"), "varve-postgres-");

  private final int port = new Ports(0, List.of()).take().port();
  private Process server;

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
    admin("GRANT EXECUTE ON FUNCTION pg_switch_wal TO varve");
    admin("CHECKPOINT");
  }

  PGSimpleDataSource source(String user) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://127.0.0.1:%d/postgres?user=%s".formatted(port, user));
    return source;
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
    if (server.isAlive()) {
      run(PROGRAMS + "pg_ctl", "-D", "data", "kill", "QUIT", Long.toString(server.pid()));
      server.waitFor();
    }
  }

  void backUp() throws Exception {
    kill();
    run("sh", "-c", "rm -rf backup && cp -a data backup");
    start();
  }

  void restore() throws Exception {
    kill();
    run("sh", "-c", "rm -rf data && mv backup data");
    start();
  }

  void dump(Path file) throws Exception {
    run(PROGRAMS + "pg_dump", client(), "--format=custom", "--schema=varve_seal", "--file=dump");
    Files.copy(home.resolve("dump"), file);
  }

  void load(Path dump) throws Exception {
    Files.copy(dump, home.resolve("dump"));
    run(PROGRAMS + "pg_restore", client(), "--exit-on-error", "dump");
  }

  private String client() {
    return "--dbname=postgresql://varve@127.0.0.1:%d/postgres".formatted(port);
  }

  @Override
  public void close() throws IOException {
    try {
      kill();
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
