package dev.varve.node;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.Attribute;
import dev.varve.model.Index;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** What the maker of fixtures and their test share. */
final class Fixture {
  static final Path ALL = Path.of("src/test/fixtures");
  static final List<Object> CLAIM = List.of("claim/number", "C-1");

  private Fixture() {}

  static List<Path> all() throws IOException {
    try (Stream<Path> fixtures = Files.list(ALL)) {
      return fixtures.filter(Files::isDirectory).sorted().toList();
    }
  }

  /** Reads everything: the log, every index, a claim at each t and each date, and its history. */
  static List<String> answers(Connection varve, long lastT) {
    List<String> lines = new ArrayList<>();
    Database last = varve.db(Basis.NEWEST.asOf(varve.bookmark(lastT)));
    for (Transaction transaction : varve.log(varve.info().id(), 1, lastT)) {
      Instant instant = transaction.provenance().instant();
      transaction.facts().forEach(fact -> lines.add(line("log", fact)));
      Database then = varve.db(Basis.NEWEST.asOf(instant));
      lines.add(Edn.print(Arrays.asList("pull", instant, then.t(), then.pull("[*]", CLAIM))));
    }
    for (Attribute attribute : last.schema().attributes()) {
      last.history()
          .datoms(Index.AEVT, attribute.ident())
          .forEach(fact -> lines.add(line("aevt", fact)));
      if (attribute.indexed()) {
        last.history()
            .datoms(Index.AVET, attribute.ident())
            .forEach(fact -> lines.add(line("avet", fact)));
      }
    }
    last.history().datoms(Index.EAVT).forEach(fact -> lines.add(line("eavt", fact)));
    last.history().datoms(Index.VAET).forEach(fact -> lines.add(line("vaet", fact)));
    return lines;
  }

  /** Returns the identity of an embedded database, as its operator would note it. */
  static UUID identity(Path database) {
    return ClusterFile.read(database.resolve(Embedded.CLUSTER_FILE)).database();
  }

  static Connection openByName(Path database) {
    return Embedded.open(database, identity(database));
  }

  /** Does something with a closed database's files. */
  static <T> T stopped(Path database, Work<DatabaseSource, T> work) throws IOException {
    try (Host host = host();
        DirectoryDisk disk = DirectoryDisk.forReading(database)) {
      Cluster cluster = ClusterFile.read(database.resolve(Embedded.CLUSTER_FILE));
      return work.on(StoppedSource.of(host, cluster, Map.of("storage", disk)));
    }
  }

  interface Work<S, T> {
    T on(S subject) throws IOException;
  }

  static void backUp(Path database, Path to) throws IOException {
    try (DirectoryDisk target = DirectoryDisk.forWriting(to)) {
      stopped(database, source -> Backup.run(source, new FolderStore(target), _ -> {}));
    }
  }

  static Host host() {
    return new LocalNetwork().host("admin", Role.ADMIN, new Address("admin", 0), null);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        if (!path.endsWith("lock") && !path.endsWith(KeyFiles.SECRET)) {
          Files.copy(path, to.resolve(from.relativize(path)));
        }
      }
    }
  }

  private static String line(String index, Fact fact) {
    return Edn.print(List.of(index, fact.e(), fact.a(), fact.v(), fact.t(), fact.added()));
  }
}
