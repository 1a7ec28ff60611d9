package dev.varve.faults;

import dev.varve.faults.check.Checker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code faults} command. Each part exits with 0 only if all was well. */
@Command(
    name = "faults",
    description = "Hold a cluster of real processes to its promises while its nodes fail.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class Faults {
  private Faults() {}

  public static void main(String[] args) {
    // Not exit, which would wait for the hook that lets a signal end the load.
    Runtime.getRuntime()
        .halt(
            new CommandLine(new Faults()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Command(
      description = "Make a cluster on this machine, and run rounds of every fault under load.")
  int run(
      @Option(names = "--dir", required = true, description = "A new directory.") Path dir,
      @Option(names = "--rounds", defaultValue = "3", description = "Default: 3.") int rounds,
      @Option(
              names = "--spare-storage",
              description = "Hurt only relays and the writer: no read at a known basis may fail.")
          boolean spareStorage,
      @Mixin Pace pace)
      throws IOException, InterruptedException {
    Audit audit =
        LocalRun.inRounds(
            dir,
            pace,
            rounds,
            Duration.ofSeconds(10),
            spareStorage ? Checker.Faults.WRITERS_ONLY : Checker.Faults.ANY);
    System.out.println(audit.report());
    return audit.passed() ? 0 : 1;
  }

  @Command(
      description =
          "Make a cluster in three zones, which die, are cut off and come back empty under load.")
  int zones(
      @Option(names = "--dir", required = true, description = "A new directory.") Path dir,
      @Option(names = "--rounds", defaultValue = "3", description = "Default: 3.") int rounds,
      @Mixin Pace pace)
      throws IOException, InterruptedException {
    Audit audit = LocalRun.inZones(dir, pace, rounds);
    System.out.println(audit.report());
    return audit.passed() ? 0 : 1;
  }

  @Command(
      description =
          "Make a cluster on this machine, and time how long losing the writer stops writes.")
  int failover(
      @Option(names = "--dir", required = true, description = "A new directory.") Path dir,
      @Option(names = "--trials", defaultValue = "20", description = "Of each kind. Default: 20.")
          int trials,
      @Mixin Pace pace)
      throws IOException, InterruptedException {
    LocalRun.Trials result = LocalRun.failovers(dir, pace, trials);
    System.out.println(result.audit().report());
    result
        .stops()
        .forEach((loss, stops) -> {
          List<Long> millis = stops.stream().map(Duration::toMillis).sorted().toList();
          System.out.printf("%-8s worst %d ms, of %s%n", loss, millis.getLast(), millis);
        });
    return result.audit().passed() ? 0 : 1;
  }

  @Command(description = "Drive a new cluster and record every call, until time is up or SIGTERM.")
  int load(
      @Option(names = "--dir", required = true, description = "The cluster's directory.") Path dir,
      @Option(names = "--record", required = true, description = "The file to write.") Path record,
      @Option(names = "--seconds", required = true) int seconds,
      @Mixin Pace pace)
      throws IOException, InterruptedException {
    try (Workload workload = new Workload(dir, pace, record)) {
      CompletableFuture<Boolean> signalled = new CompletableFuture<>();
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> {
                signalled.complete(true);
                new CompletableFuture<>().join();
              }));
      signalled.completeOnTimeout(false, seconds, TimeUnit.SECONDS).join();
      List<String> failures = workload.finish();
      System.out.println(failures.isEmpty() ? "Every peer works." : "FAILED: " + failures);
      return failures.isEmpty() ? 0 : 1;
    }
  }

  @Command(description = "Check a record against the cluster's log.")
  int check(
      @Option(names = "--dir", required = true, description = "The cluster's directory.") Path dir,
      @Option(names = "--record", required = true, description = "The file to read.") Path record,
      @Option(
              names = "--writers-only",
              description = "Only transactors were hurt, so no read at a known basis may fail.")
          boolean writersOnly)
      throws IOException {
    Audit audit =
        Audit.of(dir, record, writersOnly ? Checker.Faults.WRITERS_ONLY : Checker.Faults.ANY);
    System.out.println(audit.report());
    return audit.passed() ? 0 : 1;
  }
}
