package dev.varve.query.exec;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.query.ast.Probe;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.ScratchIndex;
import dev.varve.query.rows.Sorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes over a {@link PatternJoin} with one attribute once many rows have come, so that its time
 * grows with the rows plus the datoms, and never with their product. It uses the first way that
 * works:
 *
 * <ol>
 *   <li>a {@link Sweep}, while rows come in the order of their entities;
 *   <li>a hash table of the whole attribute, if that is small;
 *   <li>holding the rows back in a {@link Sorter} until the last has come, and then merging.
 * </ol>
 *
 * <p>A rule's rows cannot be held back. They are sought in the database's index or, if it has none,
 * in a {@link ScratchIndex}.
 */
final class BulkJoin {
  private static final int ENTRY_BYTES = 80;

  /** What a temporary index of an attribute costs, in scans of it. */
  private static final int INDEX_COST = 12;

  /** So many rows that a sweep leaves, and a sixteenth of the batch, are simply sought. */
  private static final int STRAY_ROWS = 20;

  private final PatternJoin join;
  private final Budget budget;
  private final Attribute attribute;
  private final JoinKey key;
  private final Scan all;
  private final long datoms;
  private final Sweep sweep;

  /** The slots that later clauses read, or null if rows cannot be held back. */
  private final @Nullable BitSet live;

  private @Nullable Map<Object, List<Datom>> table;
  private long tableBytes;
  private boolean triedTable;

  /** Each row that is held back has its key in one more slot. */
  private @Nullable Sorter held;

  private long heldRows;
  private long heldBytes;
  private boolean narrow;
  private @Nullable ScratchIndex index;

  /** The batches that could not be held back, and have no index. */
  private long scans;

  BulkJoin(
      PatternJoin join, Budget budget, Attribute attribute, JoinKey key, @Nullable BitSet live) {
    this.join = join;
    this.budget = budget;
    this.attribute = attribute;
    this.key = key;
    this.live = live;
    this.all = Scan.attribute(attribute.id());
    this.datoms = join.estimate(all);
    this.sweep = new Sweep(join, attribute);
  }

  boolean isFor(Attribute other) {
    return attribute.id() == other.id();
  }

  void join(List<Probe> batch, Rows.Out out) {
    List<Probe> probes = batch;
    if (table == null && key == JoinKey.ENTITY && (held == null || sweep.suits(probes))) {
      if (held != null
          || !sweep.hasPassed(probes)
          || (!makeTable() && (live == null || sweep.wastesAtMost(Step.SORT_COST)))) {
        probes = sweep(probes, out);
        if (probes.size() <= batch.size() / 16 + STRAY_ROWS) {
          join.joinBatch(probes, out);
          return;
        }
      }
    }
    if (held == null && makeTable()) {
      joinByTable(probes, out);
    } else if (live != null) {
      holdBack(probes, live);
    } else if (!batch.getFirst().isNarrow() && ++scans > INDEX_COST) {
      joinByIndex(probes, out);
    } else {
      join.joinBatch(probes, out);
    }
  }

  /** Joins the rows that were held back. */
  void finish(Rows.Out out) {
    table = null;
    budget.hold(-tableBytes);
    if (held == null) {
      return;
    }
    Iterator<@Nullable Object[]> rows = held.finish().iterator();
    if (key == JoinKey.ENTITY) {
      join.ran("sort");
      while (rows.hasNext()) {
        join.joinBatch(sweep(nextBatch(rows), out), out);
      }
    } else if (narrow && heldRows * Step.COLD_SEEK_COST < datoms * INDEX_COST) {
      while (rows.hasNext()) {
        join.joinBatch(nextBatch(rows), out);
      }
    } else if (!narrow && heldBytes <= INDEX_COST * budget.bufferBytes() / 2) {
      while (rows.hasNext()) {
        join.joinBatch(next(rows, Integer.MAX_VALUE, budget.bufferBytes() / 2), out);
      }
    } else {
      join.ran("sort");
      while (rows.hasNext()) {
        joinByIndex(nextBatch(rows), out);
      }
      Objects.requireNonNull(index).close();
    }
    held.close();
  }

  private List<Probe> sweep(List<Probe> probes, Rows.Out out) {
    List<Probe> others = sweep.join(probes, out);
    if (others.size() < probes.size()) {
      join.ran("merge join with AEVT");
    }
    return others;
  }

  /** Tells whether there is a table, making it the first time if it fits. */
  private boolean makeTable() {
    long maxBytes = budget.tableBytes();
    if (!triedTable && datoms * 2 * ENTRY_BYTES <= maxBytes) {
      Map<Object, List<Datom>> byKey = new HashMap<>();
      long bytes = 0;
      for (Iterator<Datom> each = join.walk(all); bytes <= maxBytes && each.hasNext(); ) {
        Datom datom = each.next();
        byKey
            .computeIfAbsent(JoinKey.hashed(key.of(datom)), unused -> new ArrayList<>(1))
            .add(datom);
        bytes += ENTRY_BYTES + PatternJoin.bytes(datom);
      }
      if (bytes <= maxBytes) {
        budget.hold(bytes);
        tableBytes = bytes;
        table = byKey;
        join.ran("hash table of AEVT");
      }
    }
    triedTable = true;
    return table != null;
  }

  private void joinByTable(List<Probe> probes, Rows.Out out) {
    Map<Object, List<Datom>> byKey = Objects.requireNonNull(table);
    for (Probe probe : probes) {
      for (Datom datom : byKey.getOrDefault(JoinKey.hashed(join.key(key, probe)), List.of())) {
        if (key == JoinKey.ENTITY) {
          join.matchByEntity(probe, datom, out);
        } else {
          join.match(probe, datom, out);
        }
      }
    }
  }

  private void holdBack(List<Probe> probes, BitSet slots) {
    if (held == null) {
      held = new Sorter(budget, BulkJoin::compareKeys, null);
      narrow = probes.getFirst().isNarrow();
    }
    for (Probe probe : probes) {
      @Nullable Object[] row = new Object[probe.row().length + 1];
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        row[slot] = probe.row()[slot];
      }
      row[row.length - 1] = join.key(key, probe);
      heldBytes += Rows.rowBytes(row);
      held.add(row);
    }
    heldRows += probes.size();
  }

  private List<Probe> nextBatch(Iterator<@Nullable Object[]> sorted) {
    return next(sorted, Rows.BATCH, budget.batchBytes());
  }

  private List<Probe> next(Iterator<@Nullable Object[]> sorted, int maxRows, long maxBytes) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (long bytes = 0; rows.size() < maxRows && bytes < maxBytes; ) {
      @Nullable Object[] row = Rows.poll(sorted);
      if (row == null) {
        break;
      }
      rows.add(Arrays.copyOf(row, row.length - 1));
      bytes += Rows.rowBytes(rows.getLast());
    }
    return join.probes(rows);
  }

  private void joinByIndex(List<Probe> probes, Rows.Out out) {
    if (index == null) {
      join.ran("temporary index of AEVT");
      try (Sorter byKey = new Sorter(budget, BulkJoin::compareKeys, null)) {
        join.walk(all)
            .forEachRemaining(datom ->
                byKey.add(
                    new Object[] {datom.e(), datom.v(), datom.t(), datom.added(), key.of(datom)}));
        index = new ScratchIndex(budget, byKey.finish());
      }
    }
    probes.sort((a, b) -> Values.compare(join.key(key, a), join.key(key, b)));
    for (Probe probe : probes) {
      index.seek(join.key(key, probe), parts -> join.match(probe, datom(parts), out));
    }
  }

  private Datom datom(@Nullable Object[] parts) {
    return new Datom(
        (Long) Objects.requireNonNull(parts[0]),
        attribute.id(),
        Objects.requireNonNull(parts[1]),
        (Long) Objects.requireNonNull(parts[2]),
        (Boolean) Objects.requireNonNull(parts[3]));
  }

  private static int compareKeys(@Nullable Object[] a, @Nullable Object[] b) {
    return Values.compare(a[a.length - 1], b[b.length - 1]);
  }
}
