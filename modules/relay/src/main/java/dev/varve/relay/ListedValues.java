package dev.varve.relay;

import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest single values that long lists have read of held families, such as the numbers by which
 * a worklist is sorted. Each serves until its family is next written. Thread-safe.
 */
final class ListedValues {
  private static final int ENTRY_BYTES = 192;
  private static final int MOST_VALUE_BYTES = 128;
  private static final int MOST_ENTRIES = 1 << 22;

  /** A datom that held when its family had this {@link FamilyStore#location} and last use. */
  private record Entry(long location, long lastUse, Datom datom) {}

  private final FamilyStore families;
  private final AtomicReferenceArray<@Nullable Entry> table;

  ListedValues(FamilyStore families, long heapBytes) {
    this.families = families;
    table = new AtomicReferenceArray<>(Math.clamp(heapBytes / ENTRY_BYTES, 1, MOST_ENTRIES));
  }

  /** Returns the datom that holds at t, which the relay must have reached, or null if unknown. */
  @Nullable Datom get(long e, int a, long t) {
    Entry entry = table.get(placeOf(e, a));
    return entry != null
            && entry.datom.e() == e
            && entry.datom.a() == a
            && entry.datom.t() <= t
            && entry.location == families.location(Ids.family(e))
            && entry.lastUse == families.lastUse(Ids.family(e))
        ? entry.datom
        : null;
  }

  /** Reads a first member, and keeps its newest value of an attribute that never had many. */
  @Nullable History read(long e, int a) {
    long family = Ids.family(e);
    // These come first, so that a write meanwhile leaves an entry that is never used.
    long location = families.location(family);
    long lastUse = families.lastUse(family);
    History member = families.read(family, e);
    List<Datom> changes =
        member == null ? List.of() : member.changes(Scan.entity(e, a), -1, Long.MAX_VALUE);
    if (!changes.isEmpty()
        && changes.getLast().added()
        && HeapSize.ofValue(changes.getLast().v()) <= MOST_VALUE_BYTES) {
      table.set(placeOf(e, a), new Entry(location, lastUse, changes.getLast()));
    }
    return member;
  }

  private int placeOf(long e, int a) {
    return Math.floorMod(new Field(e, a).hashCode(), table.length());
  }
}
