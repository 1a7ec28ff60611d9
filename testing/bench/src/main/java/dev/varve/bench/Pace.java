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
      description = "How many reads a driver makes at once. The wait for a turn counts.")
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

  /** Returns the warm-up, and then the timed stages. */
  List<Stage> stages() {
    List<Stage> given =
        stages.isEmpty()
            ? List.of(new Stage(seconds, writesPerSecond, readsPerSecond, routeByClaim))
            : stages.stream().map(Stage::parse).toList();
    List<Stage> all = new ArrayList<>(List.of(given.getFirst().lasting(warmupSeconds, 1)));
    int untilBurst = burstAt == null ? Integer.MAX_VALUE / 2 : burstAt;
    for (Stage stage : given) {
      int from = Math.clamp(untilBurst, 0, stage.seconds());
      int to = Math.clamp((long) untilBurst + BURST_SECONDS, 0, stage.seconds());
      Stream.of(
              stage.lasting(from, 1),
              stage.lasting(to - from, BURST_TIMES),
              stage.lasting(stage.seconds() - to, 1))
          .filter(piece -> piece.seconds() > 0)
          .forEach(all::add);
      untilBurst -= stage.seconds();
    }
    if (burstAt != null && (burstAt < 0 || untilBurst >= 0)) {
      throw VarveException.invalid("--burst-at is outside the timed seconds");
    }
    return all;
  }
}
