package dev.varve.bench;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One driver's waits and failures, as a file with a record for each. That costs the driver less
 * than histograms would, and can be read while it runs. Times in it count from the end of the
 * warm-up. Thread-safe.
 */
final class Tally implements AutoCloseable {
  static final String SUFFIX = ".tally";

  /** The wait that a refusal or a time-out counts as. */
  static final int FAILED_MICROS = 60_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(Tally.class);
  private static final int LOGGED_OF_A_KIND = 2;

  private static final int BEGAN = 1;
  private static final int WAITED = 2;
  private static final int FAILED = 3;
  private static final int SAMPLED = 4;
  private static final int SAW = 5;
  private static final int ANSWERED = 6;
  private static final int ENDED = 7;
  private static final int ACKNOWLEDGED = 8;
  private static final int SPENT = 9;
  private static final List<Cost> COSTS = List.of(Cost.values());

  /** Is told what a tally holds. */
  interface Listener {
    void began(long startMicros, int driver);

    /** Takes the {@link Measure#bit} of each measure. */
    void waited(int atMillis, int measures, int micros);

    void failed(int atMillis, boolean wrong, String problem);

    void sampled(int atMillis, long unindexedFacts, int peakResidentMiB);

    void spent(int atMillis, Cost cost, long amount);

    void saw(long t, int atMillis, int micros);

    void acknowledged(int atMillis);

    void firstAnswer(long millis);

    void ended();
  }

  private final long timedFromNs;
  private final long endNs;
  private final RecordFile file;
  private final Map<String, Long> problems = new ConcurrentHashMap<>();

  Tally(Plan plan, int driver, Path path) throws IOException {
    this(plan, path);
    file.add(BEGAN, out -> out.putLong(plan.startMicros()).putInt(driver));
  }

  /** Makes one that adds to a driver's. */
  Tally(Plan plan, Path path) throws IOException {
    timedFromNs = plan.warmupSeconds() * Plan.SECOND_NS;
    endNs = plan.endNs();
    file = new RecordFile(path);
  }

  static void read(Path path, Listener listener) {
    RecordFile.read(
        path,
        (kind, in) -> {
          switch (kind) {
            case BEGAN -> listener.began(in.readLong(), in.readInt());
            case WAITED -> listener.waited(in.readInt(), in.readInt(), in.readInt());
            case FAILED -> listener.failed(in.readInt(), in.readBoolean(), in.readUTF());
            case SAMPLED -> listener.sampled(in.readInt(), in.readLong(), in.readInt());
            case SPENT -> listener.spent(in.readInt(), COSTS.get(in.readByte()), in.readLong());
            case SAW -> listener.saw(in.readLong(), in.readInt(), in.readInt());
            case ANSWERED -> listener.firstAnswer(in.readLong());
            case ACKNOWLEDGED -> listener.acknowledged(in.readInt());
            case ENDED -> listener.ended();
            default -> throw new IOException(path + " is damaged, or from another build");
          }
        });
  }

  /** Counts a wait, unless it began after the timed part of the run. */
  void waited(long intendedNs, long doneNs, Measure... measures) {
    if (intendedNs < endNs && measures.length > 0) {
      file.add(
          WAITED,
          out ->
              out.putInt(millis(intendedNs))
                  .putInt(Measure.bits(measures))
                  .putInt(micros(doneNs - intendedNs)));
    }
  }

  /** Notes when a write was acknowledged, whether or not it had failed before. */
  void acknowledged(long ns) {
    file.add(ACKNOWLEDGED, out -> out.putInt(millis(ns)));
  }

  /** Counts a call as over every limit. Anything but a passing refusal is a wrong answer too. */
  void failed(long intendedNs, RuntimeException cause, Measure... measures) {
    waited(intendedNs, intendedNs + FAILED_MICROS * 1000L, measures);
    boolean passing = isPassing(cause);
    if (passing && intendedNs >= endNs) {
      return;
    }
    String kind =
        cause instanceof VarveException known
            ? known.code().label()
            : cause.getClass().getSimpleName();
    String call = measures.length == 0 ? "read for a neighbour" : measures[0].label();
    String problem = (intendedNs < timedFromNs ? "warm-up, " : "") + call + ": " + kind;
    byte[] text = problem.getBytes(StandardCharsets.US_ASCII);
    file.add(
        FAILED,
        out ->
            out.putInt(millis(Math.min(intendedNs, endNs - 1)))
                .put((byte) (passing ? 0 : 1))
                .putShort((short) text.length)
                .put(text));
    if (!passing) {
      file.flush();
    }
    if (problems.merge(problem, 1L, Long::sum) <= LOGGED_OF_A_KIND) {
      LOG.atWarn()
          .setCause(passing ? null : cause)
          .log("{} at {} ms: {}", problem, intendedNs / 1_000_000, cause.getMessage());
    }
  }

  void sampled(long ns, long unindexedFacts, int peakResidentMiB) {
    file.add(
        SAMPLED, out -> out.putInt(millis(ns)).putLong(unindexedFacts).putInt(peakResidentMiB));
  }

  /** Takes what was used since the last time. */
  void spent(long ns, Cost cost, long amount) {
    file.add(SPENT, out -> out.putInt(millis(ns)).put((byte) COSTS.indexOf(cost)).putLong(amount));
  }

  /** Notes when a transaction that every driver waits for became visible here. */
  void visible(long t, long datedNs, long seenNs) {
    if (datedNs < endNs) {
      file.add(SAW, out -> out.putLong(t).putInt(millis(datedNs)).putInt(micros(seenNs - datedNs)));
    }
  }

  /** Takes the time since this JVM started. */
  void firstAnswer(long millis) {
    file.add(ANSWERED, out -> out.putLong(millis));
    file.flush();
  }

  /** Notes that every call has been counted. */
  void ended() {
    file.add(ENDED, _ -> {});
  }

  /** Tells whether a healthy database may fail so under load or faults. */
  static boolean isPassing(RuntimeException failure) {
    return failure instanceof VarveException known
        && switch (known.code()) {
          case NOT_READY, UNAVAILABLE, OVERLOADED, UNKNOWN_OUTCOME, TIMEOUT -> true;
          default -> false;
        };
  }

  void flush() {
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Dividing first keeps the sign from changing, and the code with it, as the timing begins. */
  private int millis(long ns) {
    return (int) (Math.floorDiv(ns, 1_000_000) - timedFromNs / 1_000_000);
  }

  private static int micros(long ns) {
    return Math.clamp(ns / 1000, 0, FAILED_MICROS);
  }
}
