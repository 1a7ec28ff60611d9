package dev.varve.cli.imports;

import static dev.varve.audit.PassingFaults.patiently;

import dev.varve.api.Basis;
import dev.varve.api.Import;
import dev.varve.audit.PassingFaults;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.index.root.Catalog;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.peer.Numbering;
import dev.varve.peer.imports.Importer;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.server.format.Format;
import dev.varve.storage.Refs;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.TxProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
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
public final class ImportCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(
      paramLabel = "FILE",
      description = "JSON, JSON lines, EDN or CSV, gzipped or not, or - for standard input.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--key",
      description =
          "Names this import. Transactions without keys need it, and are saved as KEY/1, KEY/2 and so on.")
  private @Nullable String key;

  /** Off for the reasons given at {@link dev.varve.api.Import#inAnyOrder}. */
  @Option(
      names = "--any-order",
      description = "Save transactions as they arrive, even if a later one is already saved.")
  private boolean anyOrder;

  @Option(
      names = "--format",
      paramLabel = "json|edn",
      description =
          "The format of the input. Default: edn if its name ends with .edn, or else json.")
  private @Nullable Format format;

  @Mixin private final CsvOptions csv = new CsvOptions();

  @Mixin private final DatabaseOption database = new DatabaseOption();

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--finish",
      description = "Go live: from now on instants follow the clock. This cannot be undone.")
  private boolean finish;

  @Option(names = "--dry-run", description = DryRun.DESCRIPTION)
  private boolean dryRun;

  private boolean hasWaited;

  @Override
  public Integer call() throws IOException {
    long beganNs = System.nanoTime();
    List<DataFile> inputs = inputs();
    try (Host host = dirOption.get().adminUntilRecovery()) {
      Cluster cluster = dirOption.get().cluster();
      numbering(host, cluster).requireOwn(database.get());
      if (!inputs.isEmpty()) {
        // With no --key the name makes no key, and only tells the writer's sessions apart.
        String name = key == null ? UUID.randomUUID().toString() : key;
        String label = DataFile.label(inputs);
        try (ImportSource input = open(host, inputs)) {
          if (dryRun) {
            DryRun.Sifter asImport =
                (items, onNew) -> {
                  long saved = Importer.check(host, cluster, Import.of(name, items), onNew);
                  input.reportChanges();
                  return saved;
                };
            DryRun.run(
                host,
                cluster,
                database.get(),
                input,
                label,
                new Author(host.name(), true),
                asImport);
          } else {
            new FileImport(host, cluster, input, label, name, beganNs).run(anyOrder);
          }
        }
      }
      if (finish) {
        Console.print("The database is live, at t = " + goLive(host, dirOption.get()).t());
      }
    }
    return 0;
  }

  private ImportSource open(Host host, List<DataFile> inputs) throws IOException {
    if (!csv.takes(inputs)) {
      return new ImportFiles(inputs, key == null);
    }
    if (key == null || anyOrder) {
      throw usage(
          anyOrder
              ? "CSV is checked whole and saved in order, so leave out --any-order"
              : "CSV needs --key NAME. Give the same NAME to go on with it, and a new one for other data");
    }
    Client client = new Client(dirOption.get());
    return csv.open(
        inputs,
        fields -> {
          database.putIn(fields);
          return patiently(host, () -> pull(client, fields));
        });
  }

  private Client.Answer pull(Client client, Map<String, ?> fields) {
    try {
      return client.call("/v1/pull", fields, Format.EDN, PATIENCE);
    } catch (VarveException e) {
      if (PassingFaults.isPassing(e) && !hasWaited) {
        hasWaited = true;
        Console.note("Waiting to read the schema: " + e.getMessage());
      }
      throw e;
    }
  }

  /** Returns the judge of which database an import must name. */
  private static Numbering numbering(Host host, Cluster cluster) {
    Refs refs = new QuorumClient(host, cluster, LogConfig.defaults()).refs();
    Catalog catalog = Catalog.decode(patiently(host, () -> host.await(refs.read(Catalog.REF))));
    DatabaseInfo info = catalog.root().database();
    host.network().era().require(info.era(), "the catalog");
    return new Numbering(info, null);
  }

  /** Finds what is wrong with any argument before anything is saved. */
  private List<DataFile> inputs() throws IOException {
    if (files.isEmpty() && (!finish || key != null)) {
      throw usage(finish ? "--key needs a FILE to import" : "Give a FILE to import, or --finish");
    }
    if (dryRun && (finish || anyOrder)) {
      throw usage("--dry-run does not go with --finish or --any-order");
    }
    if (key != null && key.isBlank()) {
      throw usage("--key is empty");
    }
    for (String name : files) {
      Path path = Path.of(name);
      if (!name.equals("-") && (!Files.isReadable(path) || Files.isDirectory(path))) {
        new DataFile(name).open().close();
      }
    }
    List<DataFile> inputs = files.stream().map(name -> new DataFile(name, format)).toList();
    String repeated = DataFile.repeated(inputs);
    if (repeated != null) {
      throw usage(repeated);
    }
    return inputs;
  }

  private ParameterException usage(String problem) {
    return new ParameterException(Objects.requireNonNull(spec).commandLine(), problem);
  }

  /** Ends the import of a cluster that has just been made, and so has no former log group. */
  public static void goLive(ClusterDir dir) {
    try (Host host = dir.admin()) {
      goLive(host, dir);
    }
  }

  /** Asks each transactor in turn, since only the writer agrees. Asking twice does no harm. */
  private static Position goLive(Host host, ClusterDir dir) {
    List<Cluster.Node> transactors = dir.nodes(Role.TRANSACTOR);
    String problem = "none is listed";
    String backlog = "";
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
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        backlog.isEmpty()
            ? "no transactor is writing: " + problem
            : backlog + ": check that an indexer is running");
  }
}
