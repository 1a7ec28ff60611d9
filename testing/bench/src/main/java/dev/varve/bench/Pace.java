package dev.varve.bench;

import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how hard and how long to drive. */
final class Pace {
  private static final int BURST_SECONDS = 60;
  private static final int BURST_TIMES = 3;

  @Option(names = "--writes", description = "Transactions a second, over all peers.")
  double writesPerSecond = 3000;

  @Option(names = "--reads", description = "Reads a second, over all peers.")
  double readsPerSecond = 1280;

  @Option(names = "--warmup", description = "Seconds of load that are checked but not timed.")
  int warmupSeconds = 45;

  @Option(names = "--seconds", description = "Seconds of timed load. With 0, `run` only imports.")
  int seconds = 60;

  @Option(names = "--route-by-claim", description = "Send all reads of a claim to one peer.")
  boolean routeByClaim;

  @Option(
      names = "--ramp",
      description =
          "Seconds of the warm-up over which reads rise to their rate, while the JVMs compile.")
  int rampSeconds;

  @Option(
      names = "--retell",
      paramLabel = "N",
      description =
          "Check every value of one answer in N. The version and basis of each are always checked.")
  int retellOneIn = 1;

  @Option(
      names = "--uniform-closed",
      description =
          "Draw the uniform 5%% of reads from closed claims alone, which a small store has few of.")
  boolean uniformClosed;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description =
          "The first N drivers make all the writes and no reads. Each of a few readers then bears what one of 500 would. With 0, all write.")
  int writers;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many reads a driver makes at once, apart from own writes.")
  int workers = 32;

  @Option(
      names = "--stage",
      paramLabel = "SECONDS:WRITES:READS[:routed]",
      description =
          "In place of --seconds and the rates. Repeat it for steps in a row. The warm-up is like the first.")
  List<String> stages = new ArrayList<>();

  @Option(
      names = "--burst-at",
      paramLabel = "SECOND",
      description = "Triple the writes and reads for 60 s from this timed second.")
  @Nullable Integer burstAt;

  @Option(
      names = "--overload",
      paramLabel = "AT:FOR:TIMES",
      description = "Multiply the reads for some timed seconds.")
  @Nullable String overload;

  @Option(
      names = "--find-rate",
      paramLabel = "P99_MS",
      description =
          "Raise the reads in steps of --seconds, to find the highest rate at which whole claims hold this p99.")
  @Nullable Double findRate;

  @Option(names = "--floor", description = "Drive the yardstick, a model with no database in it.")
  boolean floor;

  /** Some timed seconds with a multiple of the rates. */
  record Overload(int at, int lasting, double timesTheWrites, double timesTheReads) {}

  @Nullable Overload overload() {
    if (overload == null) {
      return burstAt == null
          ? null
          : new Overload(burstAt, BURST_SECONDS, BURST_TIMES, BURST_TIMES);
    }
    if (burstAt != null || !overload.matches("\\d{1,6}:\\d{1,6}:\\d+(\\.\\d+)?")) {
      throw VarveException.invalid(
          "--overload takes AT:FOR:TIMES, and does not go with --burst-at");
    }
    String[] parts = overload.split(":", -1);
    return new Overload(
        Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), 1, Double.parseDouble(parts[2]));
  }

  @Nullable RateSearch search() {
    return findRate == null ? null : new RateSearch(findRate);
  }

  /** Returns the warm-up, and then the timed stages. */
  List<Stage> stages() {
    List<Stage> given =
        stages.isEmpty()
            ? List.of(new Stage(seconds, writesPerSecond, readsPerSecond, routeByClaim))
            : stages.stream().map(Stage::parse).toList();
    List<Stage> all = new ArrayList<>(List.of(given.getFirst().lasting(warmupSeconds, 1, 1)));
    Overload burst = overload();
    if (findRate != null) {
      if (burst != null || !stages.isEmpty() || seconds % Summary.WINDOW_SECONDS != 0) {
        throw VarveException.invalid(
            "--find-rate makes its own stages, and needs --seconds in tens");
      }
      given = RateSearch.steps(given.getFirst());
    }
    all.addAll(burst == null ? given : with(burst, given));
    return all;
  }

  private static List<Stage> with(Overload burst, List<Stage> given) {
    List<Stage> pieces = new ArrayList<>();
    int untilBurst = burst.at;
    for (Stage stage : given) {
      int from = Math.clamp(untilBurst, 0, stage.seconds());
      int to = Math.clamp((long) untilBurst + burst.lasting, 0, stage.seconds());
      Stream.of(
              stage.lasting(from, 1, 1),
              stage.lasting(to - from, burst.timesTheWrites, burst.timesTheReads),
              stage.lasting(stage.seconds() - to, 1, 1))
          .filter(piece -> piece.seconds() > 0)
          .forEach(pieces::add);
      untilBurst -= stage.seconds();
    }
    if (burst.at < 0 || untilBurst >= 0) {
      throw VarveException.invalid("--burst-at or --overload is outside the timed seconds");
    }
    return pieces;
  }
}
