package dev.varve.tx.reads;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What has been read for one request, within a size. It rests on facts alone, and so outlasts the
 * request's plans. Thread-safe.
 */
public final class Answers {
  /** What the many requests that are prepared at once may each hold, besides their own size. */
  private static final int LEAST_BYTES = 128 << 10;

  private static final int BYTES_PER_OPERATION = 192;

  /** Twice the refs that a transaction may retract, unless the heap is small. */
  private static final long HEAVY_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** An answer with no datoms, its question, and its places here and in a reading. */
  private static final int EMPTY_BYTES = 320;

  /** Stands for the t of a question that is asked of whichever database the request follows. */
  static final long PRESENT = -1;

  record Key(Question question, long t) {}

  /** The last transaction at or before each of some instants. */
  final Map<Long, Long> dates = new ConcurrentHashMap<>();

  private @Nullable Map<Key, Answer> kept;
  private long roomBytes = LEAST_BYTES;
  private long bytes;
  private boolean isHeavy;
  private boolean isAlone;

  public synchronized long roomBytes() {
    return roomBytes;
  }

  public synchronized void allowFor(int operations) {
    roomBytes = Math.max(roomBytes, LEAST_BYTES + (long) BYTES_PER_OPERATION * operations);
  }

  /** Gives it the room that only one request at a time may have. */
  public synchronized void allowHeavy() {
    roomBytes = Math.max(roomBytes, HEAVY_BYTES);
    isAlone = true;
  }

  /** Tells whether it has needed more room than it had. */
  public synchronized boolean isHeavy() {
    return isHeavy;
  }

  /**
   * Tells whether its request may hold so much besides, which {@link dev.varve.tx.Limits} bounds
   * once it is the heavy one.
   */
  public synchronized boolean mayHold(long otherBytes) {
    isHeavy |= otherBytes > roomBytes;
    return otherBytes <= roomBytes || isAlone;
  }

  synchronized @Nullable Answer get(Key key) {
    return kept == null ? null : kept.get(key);
  }

  /** Begins an answer in the place of any other, or returns null if there is no room for one. */
  synchronized @Nullable Answer begin(Key key, long t) {
    if (!take(EMPTY_BYTES)) {
      return null;
    }
    Answer answer = new Answer(key.question, t, this);
    kept = kept == null ? new LinkedHashMap<>() : kept;
    kept.put(key, answer);
    return answer;
  }

  /** Returns those that later transactions can change. */
  synchronized List<Answer> ofThePresent() {
    return kept == null
        ? List.of()
        : kept.entrySet().stream()
            .filter(entry -> entry.getKey().t == PRESENT)
            .map(Map.Entry::getValue)
            .toList();
  }

  synchronized boolean take(int more) {
    boolean fits = bytes + more <= roomBytes;
    bytes += fits ? more : 0;
    isHeavy |= !fits;
    return fits;
  }

  synchronized void giveBack(long less) {
    bytes -= less;
  }
}
