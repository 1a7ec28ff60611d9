package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The fetch storm. Peers start cold, read for five minutes, and are then watched through 20 flushes
 * and a merge of 216: with their defence, without it, and with their root frozen.
 */
@Command(
    name = "storm",
    description =
        "Count what peers ask of storage when they start, and around flushes and a large merge.")
public final class StormBench implements Callable<Integer> {
  private static final int JOINING_FLUSH = 744;
  private static final int WATCHED_FLUSH = 854;
  private static final int MERGING_FLUSH = 864;
  private static final int LAST_FLUSH = 884;
  private static final int WATCHED_SECONDS = 60;

  @Option(
      names = "--divisor",
      description =
          "Divides the full load's open claims, rates and caches. 1 needs a heap of 12 GB.")
  private int divisor = 10;

  @Option(names = "--peers", description = "Peers that are averaged.")
  private int peers = 6;

  @Option(names = "--datalog", description = "Make the load's Datalog reads too.")
  private boolean datalog;

  @Option(
      names = "--recording",
      paramLabel = "FILE",
      description = "Keep the store here for the next run, which then ignores --divisor.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    Recording recording = recording();
    Setup usual = Setup.defaults(recording.shape(), datalog);
    System.out.printf(
        "%d open claims, %d transactions, %d runs at the start. Figures are for one peer.%n",
        recording.shape().openClaims(),
        recording.frames().getLast().t(),
        recording.root(JOINING_FLUSH).size());
    Traffic normal = watch(coldStart("Cold start", recording, usual));
    coldStart("Cold start, loading all filters first", recording, usual.preloadingFilters());
    Setup frozen = usual.adopting(flush -> Math.min(flush, WATCHED_FLUSH));
    Traffic still = watch(new Replay(recording, frozen, peers));
    Traffic forgetful =
        watch(new Replay(recording, usual.forgettingAfter(WATCHED_FLUSH + 1), peers));
    newRoots("New roots", normal, still);
    newRoots("New roots, with cached families tied to a root", forgetful, still);
    newRoots("A frozen root", still, still);
    System.out.println("\nBy cause, in the watched minute");
    for (Cause cause : Cause.values()) {
      row(cause.name(), normal.of(cause), WATCHED_SECONDS, "");
    }
    return 0;
  }

  private Recording recording() throws IOException {
    if (file != null && Files.exists(file)) {
      return Recording.load(file);
    }
    Recording made = Recording.make(Shape.scaled(divisor, JOINING_FLUSH, LAST_FLUSH));
    if (file != null) {
      made.save(file);
    }
    return made;
  }

  private Replay coldStart(String title, Recording recording, Setup setup) {
    int start = JOINING_FLUSH * Shape.FLUSH_SECONDS;
    Replay replay = new Replay(recording, setup, peers);
    Traffic minute = replay.until(start + 60);
    Traffic first = replay.untilFirstAnswers();
    System.out.printf(
        "%n%s%n  Until the first answer: %.1f messages, %.1f requests, %.0f KB%n",
        title,
        (double) first.total(Count.MESSAGES) / peers,
        (double) first.total(Count.REQUESTS) / peers,
        first.total(Count.BYTES) / 1e3 / peers);
    int from = 0;
    for (int to : new int[] {1, 5, 15, 30, 60}) {
      row(
          "Seconds %d to %d".formatted(from, to),
          minute.between(start + from, start + to),
          to - from,
          "");
      from = to;
    }
    return replay;
  }

  private static Traffic watch(Replay replay) {
    int start = arrival(WATCHED_FLUSH + 1);
    return replay.until(start + WATCHED_SECONDS).between(start, start + WATCHED_SECONDS);
  }

  private void newRoots(String title, Traffic traffic, Traffic frozen) {
    int start = arrival(WATCHED_FLUSH + 1);
    int merge = arrival(MERGING_FLUSH);
    Map<String, IntPredicate> moments = new LinkedHashMap<>();
    moments.put(
        "The second after a flush", s -> s < merge && (s - start) % Shape.FLUSH_SECONDS == 0);
    moments.put("Between flushes", s -> s < merge && (s - start) % Shape.FLUSH_SECONDS != 0);
    moments.put("The second after the merge", s -> s == merge);
    moments.put("10 s after the merge", s -> s >= merge && s < merge + 10);
    moments.put("The first 15 s", s -> s < start + 15);
    moments.put("The whole minute", _ -> true);
    System.out.printf("%n%s%n", title);
    moments.forEach((name, seconds) -> {
      Traffic then = traffic.during(seconds);
      double ratio =
          (double) then.total(Count.REQUESTS) / frozen.during(seconds).total(Count.REQUESTS);
      long length = IntStream.range(start, start + WATCHED_SECONDS).filter(seconds).count();
      row(name, then, length, ", %.2fx a frozen root's requests".formatted(ratio));
    });
  }

  private void row(String name, Traffic traffic, long seconds, String more) {
    double peerSeconds = (double) peers * seconds;
    Traffic claims = traffic.of(Cause.CLAIM);
    System.out.printf(
        "  %-27s %6.0f messages/s %6.0f requests/s %7.0f KB/s%s%s%n",
        name,
        traffic.total(Count.MESSAGES) / peerSeconds,
        traffic.total(Count.REQUESTS) / peerSeconds,
        traffic.total(Count.BYTES) / 1e3 / peerSeconds,
        claims.total(Count.READS) == 0
            ? ""
            : ", claims with no fetch %.0f%%, with two or more %.0f%%"
                .formatted(
                    100 * claims.perRead(Count.HITS), 100 * claims.perRead(Count.SLOW_READS)),
        more);
  }

  /** Returns the second at whose start peers hear of a flush's root. */
  private static int arrival(int flush) {
    return flush * Shape.FLUSH_SECONDS + 1;
  }
}
