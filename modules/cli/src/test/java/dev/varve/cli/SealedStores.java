package dev.varve.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.PeerStatus;
import dev.varve.peer.Varve;
import dev.varve.seal.Opened;
import dev.varve.seal.Seal;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import javax.sql.DataSource;

/** A cluster of processes and a key store, set up by the commands. */
final class SealedStores {
  static final String SCHEMA =
      """
      [{:db/ident :party/person :db/valueType "uuid" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :party/name :db/valueType "bytes" :db/cardinality "one" :db/index true}
       {:db/ident :party/address :db/valueType "bytes" :db/cardinality "one"}
       {:db/ident :claim/number :db/valueType "string" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :claim/parties :db/valueType "ref" :db/cardinality "many"}]\
      """;

  /** Stands around a call to a store. */
  interface Watcher {
    Object around(String method, Callable<Object> call) throws Exception;
  }

  final byte[] master = new byte[64];
  final Postgres postgres = new Postgres();
  final DataSource keys = postgres.source("varve");
  final Path home;
  final Shell shell;
  final Connection varve;

  SealedStores(Path home) throws Exception {
    this.home = home;
    new SecureRandom().nextBytes(master);
    shell = shellIn(home);
    shell.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
    shell.ok("seal init", "--grace-days", "0");
    varve = Varve.connect(home.resolve("db"));
    varve.transact(SCHEMA);
  }

  Shell shellIn(Path folder) throws Exception {
    Shell made = new Shell(Files.createDirectories(folder));
    Path file = Files.write(folder.resolve("master.key"), master);
    made.export(
        Map.of(
            "VARVE_KEYS",
            postgres.source("varve").getUrl() + "&user=varve",
            "VARVE_MASTER_KEY",
            file.toString()));
    return made;
  }

  /** Returns an application that has cached no key. */
  Seal seal() {
    return new Seal(varve, keys, master);
  }

  UUID addParty(String name) {
    UUID person = UUID.randomUUID();
    varve.transact(party(seal(), person, name));
    return person;
  }

  static List<Object> party(Seal seal, UUID person, String name) {
    return List.of(
        Map.of("party/person", person, "party/name", seal.seal(person, "party/name", name)));
  }

  Opened name(UUID person) {
    return name(seal(), varve.db(), person);
  }

  static Opened name(Seal seal, Database db, UUID person) {
    Map<?, ?> party = db.pull("[*]", List.of("party/person", person));
    return party == null
        ? null
        : seal.opener(db, party).open(person, "party/name", party.get("party/name"));
  }

  /**
   * Shows a watcher every call on an object, and on the connections and statements that it gives.
   * Running the statement COMMIT is shown as a call of {@code commit}.
   */
  static <T> T watched(Class<T> type, Object target, Watcher watcher) {
    boolean commits = target instanceof PreparedStatement && target.toString().equals("COMMIT");
    return type.cast(
        Proxy.newProxyInstance(
            SealedStores.class.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result =
                  watcher.around(
                      commits && method.getName().equals("execute") ? "commit" : method.getName(),
                      () -> {
                        try {
                          return method.invoke(target, arguments);
                        } catch (InvocationTargetException e) {
                          throw (Exception) e.getCause();
                        }
                      });
              return result instanceof java.sql.Connection || result instanceof PreparedStatement
                  ? watched(method.getReturnType(), result, watcher)
                  : result;
            }));
  }

  /** Returns a peer that says that it was last current so long ago. */
  static Connection aged(Connection varve, Supplier<Duration> age) {
    return watched(
        Connection.class,
        varve,
        (_, call) -> {
          Object result = call.call();
          return result instanceof PeerStatus it
              ? new PeerStatus(it.position(), 0, 0, null, age.get(), null)
              : result;
        });
  }

  /** Looks in every file under a folder, with each character standing for a byte. */
  static List<Path> filesWith(Path folder, String bytes) {
    List<Path> found = new ArrayList<>();
    try {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              try {
                if (attributes.isRegularFile()
                    && Files.readString(file, ISO_8859_1).contains(bytes)) {
                  found.add(file);
                }
              } catch (IOException e) {
                return visitFileFailed(file, e);
              }
              return FileVisitResult.CONTINUE;
            }

            // A running store may delete a file at any time.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, e);
            }
          });
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    return found;
  }

  void stop() throws Exception {
    try (postgres) {
      varve.close();
      shell.ok("down");
    }
  }
}
