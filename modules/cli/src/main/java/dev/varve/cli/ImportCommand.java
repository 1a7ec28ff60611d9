package dev.varve.cli;

import dev.varve.api.Basis;
import dev.varve.audit.ImportMarks;
import dev.varve.audit.ImportTurn;
import dev.varve.audit.ImportedRequests;
import dev.varve.audit.RunningSource;
import dev.varve.audit.Source;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.TxProtocol;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description =
        "Commit the transactions in files of any size, in order. Run it again to go on after a crash.")
final class ImportCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final String WAITING = "Waiting for another import that has no --key";

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(
      paramLabel = "FILE",
      description = "JSON, JSON lines or EDN, gzipped or not, or - for standard input.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--key",
      description =
          "Names this import, and keys transactions without a key as KEY/1, KEY/2 and so on. Default: the file's name.")
  private @Nullable String key;

  /** Off for the reasons given at {@link dev.varve.api.Import#inAnyOrder}. */
  @Option(
      names = "--any-order",
      description = "Save a new transaction even if a later one of its file is already saved.")
  private boolean anyOrder;

  @Mixin private final DatabaseOption database = new DatabaseOption();

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--finish",
      description = "Go live: from now on instants follow the clock. This cannot be undone.")
  private boolean finish;

  @Override
  public Integer call() throws IOException {
    Map<String, DataFile> imports = imports();
    if (!imports.isEmpty()) {
      try (Host host = dirOption.get().adminUntilRecovery();
          Closeable _ = localTurn();
          ImportTurn turn = key == null ? turn(host) : null) {
        Cluster cluster = dirOption.get().cluster();
        ImportMarks marks = new ImportMarks(host, cluster);
        Source source = RunningSource.of(host, cluster, new RateOption().bytesPerSecond());
        marks.numbering().requireOwn(database.get());
        FileImport.Target target =
            new FileImport.Target(
                host,
                cluster,
                marks,
                new ImportedRequests(source, Console::note),
                turn == null ? () -> {} : turn::check);
        for (Map.Entry<String, DataFile> one : imports.entrySet()) {
          FileImport.Options options = new FileImport.Options(one.getKey(), key != null, anyOrder);
          new FileImport(target, one.getValue(), options).run();
        }
      }
    }
    if (finish) {
      Console.print("The database is live, at t = " + goLive(dirOption.get()).t());
    }
    return 0;
  }

  /**
   * Without a key, a file is compared with what is saved, so no other may be saving a copy of it.
   */
  private Closeable localTurn() throws IOException {
    if (key != null) {
      return () -> {};
    }
    FileChannel lock =
        FileChannel.open(lockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      Console.note(WAITING);
      lock.lock();
    }
    return lock;
  }

  /** The lock does not reach other copies of the directory. */
  private ImportTurn turn(Host host) throws IOException {
    return ImportTurn.take(
        host, dirOption.get().cluster(), Copies.madeAs(lockFile()), () -> Console.note(WAITING));
  }

  private Path lockFile() throws IOException {
    return Files.createDirectories(dirOption.get().root().resolve("run")).resolve("import.lock");
  }

  /** Finds what is wrong with any argument before anything is saved. */
  private Map<String, DataFile> imports() throws IOException {
    if (files.isEmpty() && !finish) {
      throw usage("Give a FILE to import, or --finish");
    }
    if (key != null && files.size() != 1) {
      throw usage("--key names the import of one FILE");
    }
    Map<String, DataFile> imports = new LinkedHashMap<>();
    for (String name : files) {
      DataFile file = new DataFile(name);
      if (!name.equals("-")
          && (!Files.isReadable(Path.of(name)) || Files.isDirectory(Path.of(name)))) {
        file.open().close();
      }
      if (key == null && !file.isRegular()) {
        throw usage(
            (name.equals("-") ? "Standard input" : "The pipe " + name)
                + " has no name to resume by: give --key");
      }
      String own = key != null ? key : String.valueOf(Path.of(file.plainName()).getFileName());
      if (imports.put(own, file) != null) {
        throw usage("Two files are named " + own + ": import each alone, with a --key of its own");
      }
    }
    return imports;
  }

  private ParameterException usage(String problem) {
    return new ParameterException(Objects.requireNonNull(spec).commandLine(), problem);
  }

  /** Asks each transactor in turn, since only the writer agrees. Asking twice does no harm. */
  static Position goLive(ClusterDir dir) {
    List<Cluster.Node> transactors = dir.nodes(Role.TRANSACTOR);
    String problem = "none is listed";
    String backlog = "";
    try (Host host = dir.admin()) {
      for (long startNs = host.nowNs(); host.nowNs() - startNs < PATIENCE.toNanos(); ) {
        for (Cluster.Node node : transactors) {
          try {
            return host.await(
                host.network()
                    .call(node.address(), TxProtocol.GO_LIVE, Unit.UNIT, Basis.DEFAULT_TIMEOUT));
          } catch (VarveException e) {
            problem = e.getMessage();
            if (e.code() == ErrorCode.OVERLOADED && !problem.equals(backlog)) {
              Console.note("Waiting: " + problem);
              backlog = problem;
              startNs = host.nowNs();
            }
          }
        }
        host.await(host.delay(PAUSE));
      }
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        backlog.isEmpty()
            ? "no transactor is writing: " + problem
            : backlog + ": check that an indexer is running");
  }
}
