package dev.varve.sql.wire;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.varve.api.Connection;
import dev.varve.node.CertificateAuthority;
import dev.varve.node.Embedded;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Role;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Token;
import dev.varve.server.auth.TokenSource;
import dev.varve.server.readlog.ReadLog;
import dev.varve.storage.access.AccessList;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Three claims under a policy, behind a SQL port. Each token's secret is its name. */
final class TestPort implements AutoCloseable {
  final Connection varve;
  final ReadLog log;
  final SqlServer server;

  /** The transaction after which C-1's reserve was raised from 10.50 to 99.00. */
  final long past;

  private final Path dir;
  private final Map<String, String> lines = new ConcurrentHashMap<>();
  private volatile TokenSource tokens = TokenSource.of(AccessList.EMPTY);

  TestPort(Path dir) throws IOException {
    this(dir, "127.0.0.1");
  }

  TestPort(Path dir, String host) throws IOException {
    this.dir = dir;
    varve = Embedded.open(dir.resolve("db"));
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one
          :db/unique :db.unique/identity}
         {:db/ident :claim/region :db/valueType :db.type/string :db/cardinality :db.cardinality/one
          :db/index true}
         {:db/ident :claim/reserve :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one}]
        """);
    past =
        varve
            .transact(
                """
                [{:claim/number "C-1" :claim/region "north" :claim/reserve 10.50M}
                 {:claim/number "C-2" :claim/region "north" :claim/reserve 20.25M}
                 {:claim/number "C-3" :claim/region "south" :claim/reserve 30.00M}]
                """)
            .t();
    set("C-1", ":claim/reserve 99.00M");
    varve.transact("[[:db/enableRights]]");
    varve.transact(
        """
        [[:db/setPolicy [{:group "adjusters" :read ["claim/*"] :whereGroup ["claim/region"]}
                         {:group "auditors" :read ["*"]}]]]
        """);
    addToken("ann", "adjusters", "north");
    addToken("abe", "auditors");
    Metrics metrics = new Metrics();
    log = new ReadLog(dir.resolve("reads"), "peer-1", 1 << 26, metrics);
    Credentials own = CertificateAuthority.create().issue("peer-1", Role.PEER, List.of());
    server =
        new SqlServer(
            new Address(host, 0),
            SslContextBuilder.forServer(own.key(), own.certificate()).build(),
            new Authenticator(
                new TokenSource() {
                  @Override
                  public List<Token> get() {
                    return tokens.get();
                  }

                  @Override
                  public boolean isRevoked(String hash) {
                    return false;
                  }
                },
                InstantSource.system()),
            log,
            varve,
            metrics);
  }

  long set(String claim, String facts) {
    return varve.transact("[{:claim/number \"" + claim + "\" " + facts + "}]").t();
  }

  void addToken(String name, String... groups) {
    lines.put(name, Token.of(name, Access.READ, name, null, List.of(groups)).line());
    publish();
  }

  void revoke(String name) {
    lines.remove(name);
    publish();
  }

  private void publish() {
    tokens = TokenSource.of(new AccessList(List.copyOf(lines.values()), List.of(), List.of()));
  }

  /** Takes the driver's properties as names and values in turn. */
  java.sql.Connection connect(String token, String... more) throws SQLException {
    Properties properties = new Properties();
    properties.put("user", "anybody");
    properties.put("password", token);
    for (int i = 0; i < more.length; i += 2) {
      properties.put(more[i], more[i + 1]);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.port() + "/varve", properties);
  }

  List<String> logged() throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path file : logFiles()) {
      rows.addAll(Files.readAllLines(file));
    }
    return rows;
  }

  List<Path> logFiles() throws IOException {
    try (Stream<Path> files = Files.walk(dir.resolve("reads"))) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Runs a statement, and returns any rows as {@link #text}. */
  static String run(java.sql.Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) ? text(statement.getResultSet()) : "";
    }
  }

  /** Puts a space between rows, and a bar between values. */
  static String text(ResultSet rows) throws SQLException {
    StringJoiner text = new StringJoiner(" ");
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        row.add(rows.getString(i));
      }
      text.add(row.toString());
    }
    return text.toString();
  }

  /** Returns the SQLSTATE of a call that must fail. */
  static String refusal(ThrowingCallable call) {
    return assertThatExceptionOfType(SQLException.class).isThrownBy(call).actual().getSQLState();
  }

  @Override
  public void close() {
    server.close();
    log.close();
    varve.close();
  }
}
