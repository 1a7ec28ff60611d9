package dev.varve.index.run.read;

import dev.varve.index.run.cache.Residents;
import dev.varve.index.run.cache.ValueColumn;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The values with which one run leaves first members, for the single-valued attributes that lists
 * keep asking for. They are kept as {@link Residents}. Without them, each row of a list costs
 * several blocks, on a keeper of its own. Thread-safe.
 *
 * <p>A column has each entity's last row in AEVT's live section. If that is an assertion, it is the
 * run's last datom of the field, since a later one would have retracted it. If there is none, the
 * run leaves any earlier value in place, since the retraction of that would be live.
 */
final class ValueColumns {
  /** Building so much of a column costs about as much as one search. */
  static final long BYTES_PER_MISS = 8 << 10;

  private static final int FAMILIES_PER_PART = 1 << 18;
  private static final int LIKELY_BYTES_PER_FAMILY = 10;
  private static final int ROWS_BETWEEN_PAUSES = 4096;

  private record Name(int a, long firstFamily) {
    static Name of(long e, int a) {
      return new Name(a, Ids.family(e) / FAMILIES_PER_PART * FAMILIES_PER_PART);
    }

    long endFamily() {
      return firstFamily + FAMILIES_PER_PART;
    }
  }

  private final class Slot extends Residents.Slot<ValueColumn> {
    private final Name name;

    Slot(Name name) {
      super(
          owner,
          LIKELY_BYTES_PER_FAMILY
              * owner.families.rangeCardinality(name.firstFamily, name.endFamily()));
      this.name = name;
    }

    @Override
    protected ValueColumn read() {
      Cursor live =
          owner
              .blocks(Order.AEVT.live(), keyBefore(name.firstFamily), keyBefore(name.endFamily()))
              .bulk()
              .rows(Order.AEVT);
      ValueColumn.Builder column = new ValueColumn.Builder(name.a, owner.ref.afterT());
      boolean more = live.next();
      for (long count = 1; more; count++) {
        DatomRows rows = live.rows;
        int i = live.at;
        more = live.next();
        if (Ids.member(rows.e[i]) == 0 && (!more || live.rows.e[live.at] != rows.e[i])) {
          column.add(rows, i);
        }
        if (count % ROWS_BETWEEN_PAUSES == 0) {
          owner.fetcher.host.giveWay();
        }
      }
      return column.build();
    }

    private byte[] keyBefore(long family) {
      return new Key().number(name.a).number(family * Ids.MEMBERS_PER_FAMILY).start();
    }

    @Override
    protected long bytes(ValueColumn column) {
      return column.heapBytes();
    }

    @Override
    public String toString() {
      return "a column of " + run;
    }
  }

  private final OpenRun owner;
  private final Map<Name, Slot> slots = new ConcurrentHashMap<>();

  ValueColumns(OpenRun owner) {
    this.owner = owner;
  }

  /** As {@link ValueColumn#get}. A column that is not loaded keeps nothing. */
  @Nullable Datom last(long e, int a) {
    Slot slot = slots.get(Name.of(e, a));
    ValueColumn column = slot == null ? null : slot.use(owner.fetcher.host.nowNs());
    return column == null ? ValueColumn.NOT_KEPT : column.get(e);
  }

  /** Notes that a field was searched for, perhaps for want of this run's column. */
  void searched(long e, int a) {
    Slot slot = slots.computeIfAbsent(Name.of(e, a), Slot::new);
    if (slot.use(owner.fetcher.host.nowNs()) == null) {
      owner.fetcher.columns.missed(slot);
    }
  }
}
