package dev.varve.bench.floor;

import dev.varve.model.VarveException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/**
 * The relay that a peer uses. It leaves for one that answers much sooner several times in a row. It
 * leaves a silent one at once. Rivals are drawn at random, so that peers do not all go to the same
 * one.
 */
public final class RelayChoice<T> {
  private static final int WINS = 3;
  private static final long MARGIN_NS = 500_000;
  private static final long EVERY_NS = 1_000_000_000;
  private static final int SILENCE_MS = 1_000;
  static final long SILENT = Long.MAX_VALUE / 2;

  private final List<T> relays;
  private final ToLongFunction<T> roundTripNs;
  private volatile T current;
  private T rival;
  private int wins;

  RelayChoice(List<T> relays, int index, ToLongFunction<T> roundTripNs) {
    this.relays = relays;
    this.roundTripNs = roundTripNs;
    current = relays.get(index % relays.size());
    rival = current;
  }

  /** Starts with the relay at an index, and compares it with another every second. */
  public static RelayChoice<Pool> start(List<Pool> relays, int index) {
    RelayChoice<Pool> choice = new RelayChoice<>(relays, index, RelayChoice::probe);
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          while (true) {
            LockSupport.parkNanos(EVERY_NS);
            choice.compare();
          }
        });
    return choice;
  }

  public T current() {
    return current;
  }

  /** Only one thread may call it. */
  void compare() {
    if (wins == 0) {
      rival = relays.get(ThreadLocalRandom.current().nextInt(relays.size()));
    }
    long currentNs = rival.equals(current) ? 0 : roundTripNs.applyAsLong(current);
    boolean won = currentNs > 0 && currentNs / 2 > roundTripNs.applyAsLong(rival) + MARGIN_NS;
    wins = won && currentNs < SILENT ? (wins + 1) % WINS : 0;
    if (won && wins == 0) {
      current = rival;
    }
  }

  private static long probe(Pool relay) {
    long startNs = System.nanoTime();
    try {
      relay.call(Link.Verb.OPEN, 0, new byte[Long.BYTES + 1], SILENCE_MS);
      return System.nanoTime() - startNs;
    } catch (VarveException _) {
      return SILENT;
    }
  }
}
