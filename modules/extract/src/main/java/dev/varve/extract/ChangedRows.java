package dev.varve.extract;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Writes all of an entity's rows in each table in which it changed after some transaction, or a
 * deletion if it has none left there. For one thread.
 */
final class ChangedRows {
  /** The entities that are fetched together. */
  private static final int BATCH = 512;

  private record Changed(long e, BitSet tables) {}

  private final Db db;
  private final long since;
  private final Tables tables;
  private final RowWriter rows;
  private final NavigableMap<Long, Set<Integer>> restated = new TreeMap<>();
  private final List<Changed> batch = new ArrayList<>();

  ChangedRows(Db db, long since, Tables tables, RowWriter rows) {
    this.db = db;
    this.since = since;
    this.tables = tables;
    this.rows = rows;
  }

  /** Takes, by entity, the attributes of the facts in a range that were withheld or released. */
  void write(Scan range, NavigableMap<Long, Set<Integer>> withheldOrReleased) {
    restated.putAll(withheldOrReleased);
    // A column that has moved changes the rows of facts of any age.
    db.history(range, tables.hasMoves() ? Extract.BEGINNING : since).forEachRemaining(this::note);
    restateUpTo(Ids.LIMIT);
    writeBatch();
  }

  private void note(Datom datom) {
    Tables.Slot slot = tables.slot(datom.a());
    if (datom.t() > since || slot.movedFrom() != null) {
      restateUpTo(datom.e());
      note(datom.e(), slot);
    }
  }

  private void note(long e, Tables.Slot slot) {
    note(e, slot.table());
    Table movedFrom = slot.movedFrom();
    if (movedFrom != null) {
      note(e, movedFrom);
    }
  }

  private void note(long e, Table table) {
    if (batch.isEmpty() || batch.getLast().e() != e) {
      if (batch.size() == BATCH) {
        writeBatch();
      }
      batch.add(new Changed(e, new BitSet()));
    }
    batch.getLast().tables().set(table.number());
  }

  private void restateUpTo(long lastE) {
    while (!restated.isEmpty() && restated.firstKey() <= lastE) {
      Map.Entry<Long, Set<Integer>> next = restated.pollFirstEntry();
      for (Attribute attribute : db.schema().attributes()) {
        if (next.getValue().contains(attribute.id())
            || !Collections.disjoint(next.getValue(), attribute.tupleAttributes())) {
          note(next.getKey(), tables.slot(attribute.id()));
        }
      }
    }
  }

  private void writeBatch() {
    db.prefetch(batch.stream().map(changed -> Scan.entity(changed.e(), Scan.ANY)).toList()).join();
    batch.forEach(this::writeEntity);
    batch.clear();
  }

  private void writeEntity(Changed changed) {
    BitSet emptied = (BitSet) changed.tables().clone();
    db.scan(Scan.entity(changed.e(), Scan.ANY))
        .forEachRemaining(fact -> {
          int table = tables.slot(fact.a()).table().number();
          if (changed.tables().get(table)) {
            emptied.clear(table);
            rows.write(fact);
          }
        });
    emptied.stream().forEach(table -> rows.delete(tables.all().get(table), changed.e()));
  }
}
