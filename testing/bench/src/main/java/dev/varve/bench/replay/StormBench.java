package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.indexer.IndexerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The fetch storm. Peers start cold, read for six minutes, and are then watched through a large
 * merge and the flushes after it: with each defence, without it, and with their root frozen.
 */
@Command(
    name = "storm",
    description =
        "Count what peers ask of storage when they start, and around flushes and a large merge.")
public final class StormBench implements Callable<Integer> {
  private static final int FLUSHES_BEFORE_MERGE = 120;
  private static final int FLUSHES_AFTER_MERGE = 20;

  /** The merge that is watched is the last this large in a store of the most flushes. */
  private static final int LEAST_MERGED_FLUSHES = 200;

  private static final int MOST_FLUSHES = 864;

  /** A real peer can hold about a minute of novelty, so a root can be frozen no longer. */
  private static final int WATCHED_SECONDS = 54;

  @Option(
      names = "--divisor",
      description =
          "Divides the full load's open claims, rates and caches. The full load needs a heap of 12 GB.")
  private int divisor = 1;

  @Option(names = "--peers", description = "Peers that are averaged.")
  private int peers = 3;

  @Option(
      names = "--recording",
      paramLabel = "FILE",
      description = "Keep the store here for the next run, which then ignores --divisor.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    Recording recording = recording();
    Shape shape = recording.shape();
    Setup usual = Setup.defaults(shape, true);
    int merge = shape.lastFlush() - FLUSHES_AFTER_MERGE;
    int end = arrival(merge + 1) + WATCHED_SECONDS;
    System.out.printf(
        "%d open claims, %d transactions, %d runs at the start, and a merge that takes %d runs to %d. Figures are for one peer.%n",
        shape.openClaims(),
        recording.frames().getLast().t(),
        recording.root(shape.joiningFlush()).size(),
        recording.root(merge - 1).size(),
        recording.root(merge).size());
    coldStart("Cold start, loading all filters first", recording, usual.preloadingFilters());
    List<Traffic> played =
        Stream.of(
                coldStart("Cold start", recording, usual),
                new Replay(recording, usual.forgettingAfter(merge), peers),
                new Replay(recording, usual.adopting(flush -> Math.min(flush, merge - 1)), peers),
                new Replay(recording, usual.adopting(flush -> Math.min(flush, merge)), peers))
            .parallel()
            .map(replay -> replay.until(end))
            .toList();
    Traffic normal = played.getFirst();
    System.out.println("\nBy cause, in the minute before the merge");
    for (Cause cause : Cause.values()) {
      row(cause.name(), normal.between(arrival(merge) - 60, arrival(merge)).of(cause), 60, "");
    }
    compare("The merge", arrival(merge), normal, played.get(1), played.get(2));
    compare("Flushes", arrival(merge + 1), normal, played.get(1), played.get(3));
    return 0;
  }

  private void compare(String event, int start, Traffic normal, Traffic forgetful, Traffic frozen) {
    newRoots(event + ", with the root frozen", start, frozen, frozen);
    newRoots(event, start, normal, frozen);
    newRoots(event + ", with only blocks outliving a root", start, forgetful, frozen);
  }

  private Recording recording() throws IOException {
    if (file != null && Files.exists(file)) {
      return Recording.load(file);
    }
    int merged = 1;
    while (merged < LEAST_MERGED_FLUSHES) {
      merged *= IndexerConfig.defaults().runTiers().fanIn();
    }
    int merge = Math.max(1, MOST_FLUSHES / merged) * merged;
    Recording made =
        Recording.make(
            Shape.scaled(divisor, merge - FLUSHES_BEFORE_MERGE, merge + FLUSHES_AFTER_MERGE));
    if (file != null) {
      made.save(file);
    }
    return made;
  }

  private Replay coldStart(String title, Recording recording, Setup setup) {
    int start = recording.shape().joiningFlush() * Shape.FLUSH_SECONDS;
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

  private void newRoots(String title, int start, Traffic traffic, Traffic frozen) {
    Map<String, IntPredicate> moments = new LinkedHashMap<>();
    moments.put("The first second", second -> second == start);
    moments.put("The first 15 s", second -> second < start + 15);
    moments.put("All " + WATCHED_SECONDS + " s", _ -> true);
    moments.put("Each root's first second", second -> (second - start) % Shape.FLUSH_SECONDS == 0);
    System.out.printf("%n%s%n", title);
    moments.forEach((name, seconds) -> {
      Traffic then = traffic.between(start, start + WATCHED_SECONDS).during(seconds);
      Traffic still = frozen.between(start, start + WATCHED_SECONDS).during(seconds);
      long length = IntStream.range(start, start + WATCHED_SECONDS).filter(seconds).count();
      row(
          name,
          then,
          length,
          ", against frozen %.2fx requests, %.2fx messages, %.2fx bytes"
              .formatted(
                  Stream.of(Count.REQUESTS, Count.MESSAGES, Count.BYTES)
                      .map(count -> (double) then.total(count) / still.total(count))
                      .toArray()));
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
