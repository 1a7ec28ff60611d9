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
  /** Twice the refs that a transaction may retract, unless the heap is small. */
  private static final long MOST_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final int BYTES_PER_OPERATION = 192;

  /** What a request may hold, besides its own size. */
  public enum Room {
    SMALL(128 << 10, Integer.MAX_VALUE),
    MEDIUM(MOST_BYTES / 16, 4),
    LARGE(MOST_BYTES, 1);

    private final long bytes;

    /** How many requests may have it at once. */
    public final int places;

    Room(long bytes, int places) {
      this.bytes = bytes;
      this.places = places;
    }
  }

  /** An answer with no datoms, its question, and its places here and in a reading. */
  private static final int EMPTY_BYTES = 320;

  /** Stands for the t of a question that is asked of whichever database the request follows. */
  static final long PRESENT = -1;

  record Key(Question question, long t) {}

  /** The last transaction at or before each of some instants. */
  final Map<Long, Long> dates = new ConcurrentHashMap<>();

  private @Nullable Map<Key, Answer> kept;
  private Room room = Room.SMALL;
  private long roomBytes = room.bytes;
  private long bytes;

  /** Whether it has needed more than this room. */
  private boolean isCramped;

  public synchronized long roomBytes() {
    return roomBytes;
  }

  public synchronized void allowFor(int operations) {
    roomBytes = Math.max(roomBytes, Room.SMALL.bytes + (long) BYTES_PER_OPERATION * operations);
  }

  public synchronized void allow(Room more) {
    if (more.compareTo(room) > 0) {
      room = more;
      isCramped = false;
      roomBytes = Math.max(roomBytes, more.bytes);
    }
  }

  /** Returns the room that it has, or a larger one if it has needed more. */
  public synchronized Room wanted() {
    return !isCramped ? room : roomBytes < Room.MEDIUM.bytes ? Room.MEDIUM : Room.LARGE;
  }

  synchronized boolean isLarge() {
    return room == Room.LARGE;
  }

  /**
   * Tells whether its request may hold so much besides, which {@link dev.varve.tx.Limits} bounds in
   * the largest room.
   */
  public synchronized boolean mayHold(long otherBytes) {
    isCramped |= otherBytes > roomBytes;
    return otherBytes <= roomBytes || isLarge();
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
    isCramped |= !fits;
    return fits;
  }

  synchronized void giveBack(long less) {
    bytes -= less;
  }
}
