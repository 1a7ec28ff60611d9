package dev.varve.index.run;

import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.codec.ByteReader;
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

  /** Takes rows whose values lie one after another, with none shared. */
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
    return of(sorted);
  }

  /** Packs some datoms, unless they are packed already. */
  public static PackedDatoms of(List<Datom> datoms) {
    if (datoms instanceof PackedDatoms packed) {
      return packed;
    }
    Rows rows = new Rows(datoms.size(), 16 * datoms.size());
    for (Datom datom : datoms) {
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

  /** Reads what {@link #write} wrote. */
  public static PackedDatoms read(ByteReader in) {
    int size = in.readLength();
    int valueBytes = in.readLength();
    Rows rows = new Rows(size, valueBytes);
    rows.values.writeRaw(in.buffer(), in.skip(valueBytes), valueBytes);
    long e = 0;
    long time = 0;
    for (int i = 0, start = 0; i < size; start += rows.length[i++]) {
      e += in.readSigned();
      time += in.readSigned();
      rows.add(e, in.readVarInt(), time, start, in.readVarInt());
    }
    return new PackedDatoms(rows);
  }

  /** Writes the datoms for another node. The form is never stored. */
  public void write(ByteWriter out) {
    out.writeVarLong(rows.size).writeVarLong(valueBytes()).writeRaw(rows.bytes(), 0, valueBytes());
    long e = 0;
    long time = 0;
    for (int i = 0; i < rows.size; i++) {
      out.writeSigned(rows.e[i] - e).writeSigned(rows.time[i] - time);
      out.writeVarLong(rows.a[i]).writeVarLong(rows.length[i]);
      e = rows.e[i];
      time = rows.time[i];
    }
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
