package dev.varve.index.run;

import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.ValueCodec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of datoms whose values stay encoded until they are asked for. A cache can take
 * them from a block without building an object for each.
 */
public final class PackedDatoms extends AbstractList<Datom> implements RandomAccess {
  private final Rows rows;

  PackedDatoms(Rows rows) {
    this.rows = rows;
  }

  /** Returns some datoms in EAVT history order. Those that were fetched so are not copied. */
  public static PackedDatoms byEntity(List<Datom> datoms) {
    if (datoms instanceof PackedDatoms packed && packed.isByEntity()) {
      return packed;
    }
    List<Datom> sorted = new ArrayList<>(datoms);
    sorted.sort(Index.EAVT.historyOrder());
    Rows rows = new Rows(sorted.size(), 16 * sorted.size());
    for (Datom datom : sorted) {
      int start = rows.values.size();
      ValueCodec.write(rows.values, datom.v());
      rows.add(
          datom.e(),
          datom.a(),
          Rows.time(datom.t(), datom.added()),
          start,
          rows.values.size() - start);
    }
    return new PackedDatoms(rows);
  }

  @Override
  public int size() {
    return rows.size;
  }

  @Override
  public Datom get(int i) {
    return rows.datom(Objects.checkIndex(i, rows.size));
  }

  public long e(int i) {
    return rows.e[i];
  }

  public int a(int i) {
    return rows.a[i];
  }

  /** Returns twice t, plus one for an assertion. */
  public long stamp(int i) {
    return rows.time[i];
  }

  /** Writes a value as {@link ValueCodec} does. */
  public void writeValue(int i, ByteWriter out) {
    out.writeRaw(rows.bytes(), rows.start[i], rows.length[i]);
  }

  public int valueBytes(int i) {
    return rows.length[i];
  }

  /** Returns the size of all the values together. */
  public int valueBytes() {
    return rows.values.size();
  }

  private boolean isByEntity() {
    for (int i = 1; i < rows.size; i++) {
      if (rows.e[i - 1] >= rows.e[i] && Order.EAVT.compare(rows, i - 1, rows, i) > 0) {
        return false;
      }
    }
    return true;
  }
}
