package dev.varve.relay;

import static dev.varve.feed.CacheFile.BLOCK_BYTES;
import static dev.varve.feed.CacheFile.DATE_STRIDE;
import static dev.varve.feed.CacheFile.INSTANTS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.List;

/**
 * Keeps the instants of the latest transactions in a {@link CacheFile}, as a ring of full blocks.
 * An older date belongs to a record that is most likely cold too, and is looked up in the same
 * call. For one thread.
 */
final class SharedDates {
  private final SharedCache file;
  private final CacheFile layout;
  private final Cell cell = new Cell(BLOCK_BYTES);
  private final Cell range = new Cell(CacheFile.RANGE_BYTES);
  private long firstBlock;
  private long endBlock;

  /** How many instants the block that is being filled has. */
  private int count;

  SharedDates(SharedCache file) {
    this.file = file;
    this.layout = file.layout;
  }

  /** Adds the transactions that it lacks. Blocks while it reads them from storage. */
  void catchUp(TieredDb db) {
    Db newest = db.latest();
    long oldestBlock = newest.t() / DATE_STRIDE - layout.dateBlocks();
    if (endBlock < oldestBlock) {
      restartAt(oldestBlock);
    }
    long afterT = nextT() - 1;
    long[] recent = db.instants(afterT, newest.t());
    for (int i = 0; i < recent.length; i++) {
      add(afterT + 1 + i, recent[i]);
    }
    if (recent.length == 0 && afterT < newest.t()) {
      List<Datom> last = newest.facts(Ids.transaction(afterT), BuiltIns.TX_INSTANT);
      Scan.Bound from = last.isEmpty() ? null : new Scan.Bound(last.getFirst().v(), true);
      newest
          .history(Scan.range(BuiltIns.TX_INSTANT, from, null), afterT)
          .forEachRemaining(datom -> add(datom.t(), Instants.toMicros((Instant) datom.v())));
    }
  }

  /** Takes a transaction's instant, if it is the next one. */
  void add(long t, long instantMicros) {
    if (t != nextT()) {
      return;
    }
    cell.fields.putLong(INSTANTS + count++ * Long.BYTES, instantMicros);
    if (count > DATE_STRIDE) {
      store();
      cell.fields.putLong(INSTANTS, instantMicros);
      count = 1;
    }
  }

  private long nextT() {
    return endBlock * DATE_STRIDE + 1 + count;
  }

  private void restartAt(long block) {
    firstBlock = block;
    endBlock = block;
    count = 0;
  }

  private void store() {
    MemorySegment first = file.reserve(layout.firstInstant(endBlock), Long.BYTES);
    if (first == null || file.reserve(layout.dates(endBlock), BLOCK_BYTES) == null) {
      restartAt(endBlock + 1);
      return;
    }
    cell.fields.putLong(Cell.START, endBlock);
    file.store(layout.dates(endBlock), cell, BLOCK_BYTES);
    MemorySegment.copy(cell.bytes, INSTANTS, first, JAVA_BYTE, 0, Long.BYTES);
    endBlock++;
    firstBlock = Math.max(firstBlock, endBlock - layout.dateBlocks());
    range.fields.position(Cell.START).putLong(firstBlock).putLong(endBlock);
    file.store(CacheFile.RANGE, range, CacheFile.RANGE_BYTES);
  }
}
