package dev.varve.bench;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The tallies of one machine's drivers, merged into a file small enough to copy.
 *
 * @param ended how many of the drivers have ended with every call counted
 * @param windows by first second. Those of the warm-up are negative
 * @param unindexedFacts the most that any peer held, by second
 * @param sightings the slowest peer's, by transaction
 * @param acknowledged how many writes were, in each of the timed part's slots for {@link Outages}
 */
record Summary(
    Plan plan,
    int windowSeconds,
    Set<Integer> drivers,
    int ended,
    Map<Integer, Window.Saved> windows,
    Map<Integer, Long> unindexedFacts,
    Map<Long, Sighting> sightings,
    int[] acknowledged,
    List<Long> firstAnswerMillis,
    long wrongAnswers,
    int peakResidentMiB) {
  static final String SUFFIX = ".summary.gz";
  static final int WINDOW_SECONDS = 10;

  /** How long a commit of some second took to become visible. */
  record Sighting(int second, int micros) {
    Sighting slower(Sighting other) {
      return micros >= other.micros ? this : other;
    }
  }

  static Summary of(Plan plan, List<Path> tallies, int windowSeconds) {
    if (windowSeconds < 1) {
      throw VarveException.invalid("a window is at least a second");
    }
    Merger merger = new Merger(plan, windowSeconds);
    tallies.forEach(tally -> Tally.read(tally, merger));
    return merger.summary();
  }

  static Summary load(Path file) {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return Json.MAPPER.readValue(in, Summary.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void save(Path file) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(out, this);
    }
  }

  private static final class Merger implements Tally.Listener {
    private static final Measure[] MEASURES = Measure.values();
    private static final int READS = Measure.bits(Measure.READS.toArray(Measure[]::new));

    private final Plan plan;
    private final int windowSeconds;
    private final Set<Integer> drivers = new TreeSet<>();
    private final Map<Integer, Window> windows = new HashMap<>();
    private final Map<Integer, Long> unindexed = new TreeMap<>();
    private final Map<Long, Sighting> sightings = new TreeMap<>();
    private final List<Long> firstAnswers = new ArrayList<>();
    private final int[] acknowledged;
    private int ended;
    private long wrongAnswers;
    private int residentMiB;

    Merger(Plan plan, int windowSeconds) {
      this.plan = plan;
      this.windowSeconds = windowSeconds;
      acknowledged = new int[plan.seconds() * (1000 / Outages.SLOT_MILLIS)];
    }

    @Override
    public void began(long startMicros, int driver) {
      if (startMicros != plan.startMicros() || !drivers.add(driver)) {
        throw VarveException.invalid(
            "a tally of driver " + driver + " is repeated, or from another run");
      }
    }

    @Override
    public void waited(int atMillis, int measures, int micros) {
      Window window = at(atMillis);
      for (Measure measure : MEASURES) {
        if ((measures & measure.bit()) != 0) {
          window.waits(measure).recordValue(micros);
        }
      }
      if (micros < Tally.FAILED_MICROS) {
        Window done = at(atMillis + micros / 1000);
        done.reads += (measures & READS) != 0 ? 1 : 0;
        done.commits += measures == Measure.COMMIT.bit() ? 1 : 0;
      }
    }

    @Override
    public void failed(int atMillis, boolean wrong, String problem) {
      at(atMillis).problems.merge(problem, 1L, Long::sum);
      wrongAnswers += wrong ? 1 : 0;
    }

    @Override
    public void sampled(int atMillis, long unindexedFacts, int peakResidentMiB) {
      unindexed.merge(Math.floorDiv(atMillis, 1000), unindexedFacts, Math::max);
      residentMiB = Math.max(residentMiB, peakResidentMiB);
    }

    @Override
    public void spent(int atMillis, Cost cost, long amount) {
      at(atMillis).costs.merge(cost, amount, Long::sum);
    }

    @Override
    public void saw(long t, int atMillis, int micros) {
      at(atMillis).waits(Measure.VISIBLE).recordValue(micros);
      sightings.merge(t, new Sighting(Math.floorDiv(atMillis, 1000), micros), Sighting::slower);
    }

    @Override
    public void acknowledged(int atMillis) {
      if (atMillis >= 0 && atMillis / Outages.SLOT_MILLIS < acknowledged.length) {
        acknowledged[atMillis / Outages.SLOT_MILLIS]++;
      }
    }

    @Override
    public void firstAnswer(long millis) {
      firstAnswers.add(millis);
    }

    @Override
    public void ended() {
      ended++;
    }

    private Window at(int millis) {
      return windows.computeIfAbsent(
          Math.floorDiv(millis, windowSeconds * 1000) * windowSeconds, _ -> new Window());
    }

    Summary summary() {
      Map<Integer, Window.Saved> saved = new TreeMap<>();
      windows.forEach((second, window) -> saved.put(second, window.saved()));
      return new Summary(
          plan,
          windowSeconds,
          drivers,
          ended,
          saved,
          unindexed,
          sightings,
          acknowledged,
          firstAnswers,
          wrongAnswers,
          residentMiB);
    }
  }
}
