package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.bench.query.DatalogBench;
import dev.varve.bench.replay.StormBench;
import dev.varve.bench.wide.WideBench;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description =
        "Runs the standard load. `run` does everything on one machine; the others are its parts.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {Sweep.class, FloorCommand.class})
public final class Bench {
  /** The folder that the parts of a run share. */
  static final class Out {
    @Option(names = "--out", description = "The folder of the plan and the results.")
    Path path = Path.of("results");

    RunFolder folder() {
      return new RunFolder(path);
    }
  }

  /** How finely tallies are merged. */
  static final class Windows {
    @Option(
        names = "--window",
        paramLabel = "SECONDS",
        description = "The length of the windows that tallies are merged into.")
    int seconds = Summary.WINDOW_SECONDS;
  }

  private Bench() {}

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new Bench());
    // The parts of a run use only the public API, so that they can drive any release. The other
    // commands may not even load beside another release's jar.
    if (arguments.length > 0 && arguments[0].equals("run")) {
      command
          .addSubcommand(LocalRun.class)
          .setOverwrittenOptionsAllowed(true)
          .setCaseInsensitiveEnumValuesAllowed(true);
      System.exit(command.execute(Scenarios.expand(arguments)));
    }
    if (arguments.length == 0 || !command.getSubcommands().containsKey(arguments[0])) {
      List.of(
              LocalRun.class,
              StormBench.class,
              DatalogBench.class,
              QuestionBench.class,
              WideBench.class)
          .forEach(command::addSubcommand);
    }
    System.exit(command.execute(arguments));
  }

  @Command(
      description =
          "Import the ten years into a database created with --importing, or go on doing so.")
  void preload(@Mixin Access access, @Mixin StoreSize size) {
    try (Connection connection = access.connect()) {
      Preload.run(connection, size);
    }
  }

  @Command(description = "Write plan.json, which every driver needs a copy of.")
  void plan(
      @Mixin Access access,
      @Mixin StoreSize size,
      @Mixin Pace pace,
      @Mixin Out out,
      @Option(
              names = "--drivers",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT",
              description = "Where each driver will listen, in the order of --index.")
          List<String> drivers,
      @Option(
              names = "--start-in",
              defaultValue = "60",
              paramLabel = "SECONDS",
              description = "Time to start the drivers in.")
          int startIn,
      @Option(
              names = "--start-at",
              paramLabel = "INSTANT",
              description = "In place of --start-in, so that each machine can make the same plan.")
          @Nullable Instant startAt)
      throws IOException {
    Supplier<Instant> start = () -> startAt != null ? startAt : Instant.now().plusSeconds(startIn);
    if (pace.floor) {
      out.folder().save(Plan.first(size.scale(), pace, pace.stages(), drivers, start.get()));
      return;
    }
    try (Connection connection = access.connect()) {
      out.folder()
          .save(Plan.next(connection, size.scale(), pace, pace.stages(), drivers, start.get(), 0));
    }
  }

  @Command(description = "Be one driver of the plan.")
  void drive(
      @Mixin Access access,
      @Mixin Out out,
      @Option(
              names = "--index",
              required = true,
              paramLabel = "N",
              description = "Which driver, from 0.")
          int index,
      @Option(
              names = "--url",
              paramLabel = "URL",
              description = "Call this peer over HTTP, and embed none.")
          @Nullable URI url,
      @Option(
              names = "--token",
              defaultValue = "token",
              paramLabel = "FILE",
              description = "Holds the token for --url.")
          Path token,
      @Option(
              names = "--runaways",
              defaultValue = "0",
              paramLabel = "N",
              description =
                  "Keep so many runaway queries running on the peer while the run is timed.")
          int runaways)
      throws IOException, InterruptedException, ExecutionException {
    Plan plan = out.folder().plan();
    try (Target target =
            plan.floor()
                ? new FloorTarget(
                    FloorCommand.servers(access.cluster, access.credentials), index, plan.scale())
                : url == null
                    ? new EmbeddedTarget(access.connect())
                    : new HttpTarget(url, Files.readString(token).strip());
        Runaways _ = new Runaways(plan, target, runaways)) {
      Driver.run(plan, index, target, out.path);
    }
  }

  @Command(
      description =
          "Hold the drivers' evidence against the log, and ready the store for another run.")
  void audit(@Mixin Access access, @Mixin Out out, @Mixin Audit.Share share) throws IOException {
    try (Connection connection = access.connect()) {
      System.out.println(out.folder().audit(connection, share));
    }
  }

  @Command(
      description =
          "Send the writes that the last run left missing, so that another can be planned.")
  void complete(@Mixin Access access, @Mixin Out out) throws IOException {
    try (Connection connection = access.connect()) {
      System.out.println(Gaps.fill(connection, out.folder().lastPlan()) + " cut-off writes sent.");
    }
  }

  @Command(description = "Merge this machine's tallies, so far, into one small file for `report`.")
  void summarize(
      @Mixin Out out,
      @Mixin Windows windows,
      @Option(
              names = "--into",
              required = true,
              paramLabel = "FOLDER",
              description = "Where the file goes.")
          Path into)
      throws IOException {
    Summary summary = out.folder().summary(windows.seconds);
    Files.createDirectories(into);
    summary.save(into.resolve("drivers" + Summary.SUFFIX));
  }

  @Command(
      name = "zone-loss",
      description = "Say how reads and writes fared while a zone was gone.")
  void zoneLoss(
      @Option(names = "--at", required = true, description = "The timed second of the loss.")
          int at,
      @Option(names = "--for", required = true, description = "How many seconds it lasted.")
          int lasting,
      @Parameters(
              arity = "1..*",
              paramLabel = "SUMMARY",
              description = "From `summarize --window 1`.")
          List<Path> summaries) {
    System.out.print(
        new ZoneLoss(at, lasting).describe(summaries.stream().map(Summary::load).toList()));
  }

  @Command(
      description =
          "Merge the drivers' tallies, or the machines' summaries, into a table, JSON and a plot.")
  int report(
      @Mixin Out out,
      @Mixin Report.Range range,
      @Mixin Windows windows,
      @Option(names = "--each-window", description = "Also print a line for each window.")
          boolean eachWindow)
      throws IOException {
    Report report = out.folder().report(range, windows.seconds);
    System.out.println((eachWindow ? Tables.rows(report.windows()) : "") + Tables.of(report));
    return report.wrongAnswers() == 0 ? 0 : 1;
  }
}
