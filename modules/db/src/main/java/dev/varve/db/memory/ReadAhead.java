package dev.varve.db.memory;

import dev.varve.model.Datom;
import dev.varve.model.Search;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Rows of histories that were read beyond the end of a page. Thread-safe.
 *
 * <p>Facts are stored by entity and a history is listed by time, so any page costs a walk over the
 * whole. Once a caller comes back for a second page, the walk keeps enough for many more. The rows
 * are of a saved basis, so they never go stale, and they give way to any read that needs the room.
 */
public final class ReadAhead {
  private static final int MOST_HISTORIES = 16;

  /** A page of a history as of t. */
  public record Key(long t, long e, int a, boolean components, long startT, int skipped) {}

  /**
   * Consecutive rows of a history.
   *
   * @param passed how many rows of the first one's transaction come before it
   * @param place the first row of the next page
   * @param isEnd whether the history has no row after these
   */
  public record Rows(List<Datom> datoms, int passed, int place, boolean isEnd, long bytes) {
    /** Says only that the page before was asked for. */
    public static final Rows NONE = new Rows(List.of(), 0, 0, false, 0);

    /** Tells whether these hold the next page, and what is needed to say where it ends. */
    public boolean hold(int limit) {
      return isEnd || datoms.size() - place > limit;
    }

    public Rows from(int newPlace) {
      return new Rows(datoms, passed, newPlace, isEnd, bytes);
    }

    /** Returns how many rows of a transaction come before a place, if none there is later. */
    public int before(int end, long t) {
      int first = Search.first(end, i -> datoms.get(i).t() >= t);
      return end - first + (datoms.getFirst().t() == t ? passed : 0);
    }
  }

  /** The most that all the rows take. */
  public final long limitBytes;

  private final SequencedMap<Key, Rows> kept = new LinkedHashMap<>();
  private long bytes;

  public ReadAhead(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public synchronized @Nullable Rows take(Key key) {
    Rows rows = kept.remove(key);
    bytes -= rows == null ? 0 : rows.bytes();
    return rows;
  }

  public synchronized void keep(Key key, Rows rows) {
    take(key);
    Rows fitting = rows.bytes() <= limitBytes ? rows : Rows.NONE;
    kept.put(key, fitting);
    bytes += fitting.bytes();
    shrinkTo(limitBytes);
  }

  public synchronized void shrinkTo(long roomBytes) {
    while (kept.size() > MOST_HISTORIES || bytes > Math.max(0, roomBytes)) {
      bytes -= kept.pollFirstEntry().getValue().bytes();
    }
  }
}
