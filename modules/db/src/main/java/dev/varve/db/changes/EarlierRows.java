package dev.varve.db.changes;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of the rows that a history has before a page. It is a sum, since they are heard in no
 * useful order, so the checksums of pages add up.
 */
public final class EarlierRows implements WholeHistory.Listener {
  private final ByteWriter bytes = new ByteWriter();
  private final int a;
  private final long firstT;
  private final long lastT;
  private final @Nullable Datom last;
  private int sum;

  private EarlierRows(int a, long firstT, long lastT, @Nullable Datom last) {
    this.a = a;
    this.firstT = firstT;
    this.lastT = lastT;
    this.last = last;
  }

  public static int sumOf(List<Datom> rows) {
    EarlierRows all = new EarlierRows(Scan.ANY, 0, Long.MAX_VALUE, null);
    rows.forEach(all);
    return all.sum;
  }

  /** Sums the rows from a transaction up to a page's start, without holding them all. */
  static int sumOf(Db db, long e, int a, boolean components, long firstT, Changes.Start end) {
    boolean isWithin = end.skipped() > 0;
    Changes.Start before = new Changes.Start(end.t(), end.skipped() - 1);
    List<Datom> found =
        isWithin ? Changes.history(db, e, a, components, before, 1).datoms() : List.of();
    Datom last = found.isEmpty() ? null : found.getFirst();
    long lastT = isWithin ? end.t() : end.t() - 1;
    try (Allowance allowance = db.allowance()) {
      Batches batches = new Batches(db, allowance);
      return Changes.hear(batches, e, a, components, () -> new EarlierRows(a, firstT, lastT, last))
          .sum;
    }
  }

  @Override
  public void accept(Datom row) {
    if (row.t() >= firstT
        && row.t() <= lastT
        && (a == Scan.ANY || a == row.a())
        && (last == null || Changes.ORDER.compare(row, last) <= 0)) {
      bytes.truncate(0);
      bytes.writeLong(row.e()).writeInt(row.a()).writeLong(row.t()).writeByte(row.added() ? 1 : 0);
      ValueCodec.write(bytes, row.v());
      CRC32C crc = new CRC32C();
      crc.update(bytes.buffer(), 0, bytes.size());
      // The CRCs of similar rows differ in patterns that could cancel out.
      sum += BitMixer.mix32((int) crc.getValue());
    }
  }

  @Override
  public long firstT() {
    return firstT;
  }

  @Override
  public long lastT() {
    return lastT;
  }
}
