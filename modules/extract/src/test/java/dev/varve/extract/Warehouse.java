package dev.varve.extract;

import dev.varve.api.Connection;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.source.StoredSnapshot;
import dev.varve.linux.DirectoryDisk;
import dev.varve.node.Embedded;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An embedded database, a folder of its extracts, and a DuckDB that reads them as the manual says.
 */
final class Warehouse implements AutoCloseable {
  final Path books;
  Path database;
  private final java.sql.Connection duck = DriverManager.getConnection("jdbc:duckdb:");

  Warehouse(Path dir) throws IOException, SQLException {
    books = dir.resolve("books");
    database = dir.resolve("db");
    String manual = Files.readString(Path.of("../../docs/guide/extract.md"));
    String macro = manual.substring(manual.indexOf("CREATE MACRO")).split("```", -1)[0];
    sql("SET autoinstall_known_extensions = false");
    sql(macro.replace("'books/", "'" + books + "/"));
  }

  /**
   * Opens the database for some work. Whether that gets indexed before it closes is left to chance.
   */
  <T> T open(Function<Connection, T> work) {
    try (Connection connection =
        Embedded.open(database, NodeConfig.embedded().withIndexAfter(50), PeerConfig.defaults())) {
      return work.apply(connection);
    }
  }

  long transact(String... transactions) {
    return open(
        connection -> Stream.of(transactions).map(connection::transact).toList().getLast().t());
  }

  <T> T read(Reader<T> reader) throws IOException {
    Cluster cluster = ClusterFile.read(database.resolve(Embedded.CLUSTER_FILE));
    try (Host host = new LocalNetwork().host("admin", Role.ADMIN, new Address("admin", 0), null);
        DirectoryDisk disk = DirectoryDisk.forReading(database)) {
      String name = cluster.nodes(Role.STORAGE).getFirst().name();
      return reader.read(StoppedSource.of(host, cluster, Map.of(name, disk)));
    }
  }

  interface Reader<T> {
    T read(DatabaseSource source) throws IOException;
  }

  Extract.Result extract(Extract.Request request) throws IOException {
    return read(source -> Extract.run(StoredSnapshot.of(source), request, _ -> {}));
  }

  Extract.Result extract(Object asOf, Object since) throws IOException {
    return extract(new Extract.Request(books, asOf, since, null, Map.of()));
  }

  /** Returns each row as its cells with bars between. */
  List<String> sql(String text) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = duck.createStatement()) {
      ResultSet result = statement.execute(text) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        List<String> cells = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          cells.add(result.getString(i));
        }
        rows.add(String.join("|", cells));
      }
    }
    return rows;
  }

  static String attribute(String name, String type, String more) {
    return "{:db/ident :%s :db/valueType :db.type/%s %s %s}"
        .formatted(
            name,
            type,
            more,
            more.contains("cardinality") ? "" : ":db/cardinality :db.cardinality/one");
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
