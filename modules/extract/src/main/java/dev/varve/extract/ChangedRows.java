package dev.varve.extract;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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
  private final List<Changed> batch = new ArrayList<>();

  ChangedRows(Db db, long since, Tables tables, RowWriter rows) {
    this.db = db;
    this.since = since;
    this.tables = tables;
    this.rows = rows;
  }

  void write(Scan range) {
    // A column that has moved changes the rows of facts of any age.
    db.history(range, tables.hasMoves() ? Extract.BEGINNING : since).forEachRemaining(this::note);
    writeBatch();
  }

  private void note(Datom datom) {
    Tables.Slot slot = tables.slot(datom.a());
    Table movedFrom = slot.movedFrom();
    if (datom.t() <= since && movedFrom == null) {
      return;
    }
    if (batch.isEmpty() || batch.getLast().e() != datom.e()) {
      if (batch.size() == BATCH) {
        writeBatch();
      }
      batch.add(new Changed(datom.e(), new BitSet()));
    }
    batch.getLast().tables().set(slot.table().number());
    if (movedFrom != null) {
      batch.getLast().tables().set(movedFrom.number());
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
