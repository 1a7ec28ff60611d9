package dev.varve.db.lists;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The last datoms of single-valued attributes that {@link Runs#latest} has found, in a table of
 * fixed size. Like a cached history, an entry is never invalid, only short. Thread-safe.
 */
public final class KnownValues {
  /** About the heap that a place takes, once it is filled. */
  private static final int PLACE_BYTES = 160;

  private static final int MAX_KEPT_VALUE_BYTES = 128;
  private static final int MOST_PLACES = 1 << 22;

  /** A field has this last datom, or none, from the datom's t to {@code coversT}. */
  public static final class Known {
    public final Field field;
    public final @Nullable Datom last;
    volatile long coversT;
    boolean used;

    Known(Field field, @Nullable Datom last, long coversT) {
      this.field = field;
      this.last = last;
      this.coversT = coversT;
    }

    /** Takes runs that reach t. */
    public boolean reaches(long t, Runs runs) {
      long knownT = coversT;
      if (t > knownT) {
        if (runs.mayHoldField(field.e(), field.a(), knownT, t)) {
          return false;
        }
        // A race may put back an earlier t, which is still true.
        coversT = t;
      }
      return true;
    }
  }

  private final AtomicReferenceArray<@Nullable Known> table;

  public KnownValues(long bytes) {
    table = new AtomicReferenceArray<>(Math.clamp(bytes / PLACE_BYTES, 1, MOST_PLACES));
  }

  /** Returns what the table knows of a field up to t at most, which may be nothing after 0. */
  public Known kept(Field field, long t) {
    Known kept = table.get(placeOf(field));
    if (kept == null || !kept.field.equals(field) || (kept.last != null && t < kept.last.t())) {
      return new Known(field, null, 0);
    }
    kept.used = true;
    return kept;
  }

  /** Brings what is known of distinct fields up to t, and offers that to the table. */
  public CompletableFuture<Map<Field, Known>> extend(Runs runs, Collection<Known> all, long t) {
    List<Runs.Seek> seeks =
        all.stream().map(old -> new Runs.Seek(old.field.e(), old.field.a(), old.coversT)).toList();
    return runs.latest(seeks, t)
        .thenApply(datoms -> {
          Map<Field, Known> extended = HashMap.newHashMap(all.size());
          Iterator<Datom> later = datoms.iterator();
          Datom next = Datoms.poll(later);
          for (Known old : all) {
            boolean changed =
                next != null && next.e() == old.field.e() && next.a() == old.field.a();
            Known now = new Known(old.field, changed ? next : old.last, t);
            next = changed ? Datoms.poll(later) : next;
            extended.put(old.field, now);
            keep(now);
          }
          return extended;
        });
  }

  /**
   * A value that was used since it last had to give way keeps its place, and so does a newer one.
   */
  private void keep(Known next) {
    int place = placeOf(next.field);
    Known old = table.get(place);
    boolean same = old != null && old.field.equals(next.field);
    if (old != null && !same && old.used) {
      old.used = false;
    } else if ((old == null || !same || old.coversT < next.coversT)
        && (next.last == null || HeapSize.ofValue(next.last.v()) <= MAX_KEPT_VALUE_BYTES)) {
      next.used = same;
      table.set(place, next);
    }
  }

  private int placeOf(Field field) {
    return Math.floorMod(field.hashCode(), table.length());
  }
}
