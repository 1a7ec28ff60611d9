package dev.varve.index.run.format;

import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Search;
import dev.varve.model.ValueCodec;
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
  private final DatomRows rows;

  /** Takes rows whose values lie one after another, with none shared. */
  public PackedDatoms(DatomRows rows) {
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
    DatomRows rows = new DatomRows(datoms.size(), 16 * datoms.size());
    for (Datom datom : datoms) {
      int start = rows.values.size();
      ValueCodec.write(rows.values, datom.v());
      rows.add(
          datom.e(),
          datom.a(),
          DatomRows.time(datom.t(), datom.added()),
          start,
          rows.values.size() - start);
    }
    return new PackedDatoms(rows);
  }

  /** Returns a frame's datoms, which are in EAVT history order, without decoding them. */
  public static PackedDatoms of(Frame frame) {
    DatomRows rows = new DatomRows(frame.datomCount(), frame.bytes().length);
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      rows.add(
          at.e(),
          at.a(),
          DatomRows.time(frame.t(), at.added()),
          frame.bytes(),
          at.valueStart(),
          at.valueEnd() - at.valueStart());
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

  /** Returns the highest t, or 0 if there are no datoms. */
  public long lastT() {
    long last = 0;
    for (int i = 0; i < rows.size; i++) {
      last = Math.max(last, rows.time[i]);
    }
    return last >>> 1;
  }

  /** Returns a value that is a ref. */
  public long ref(int i) {
    return rows.body(i).readSigned();
  }

  /** Writes a value as {@link ValueCodec} does. */
  public void writeValue(int i, ByteWriter out) {
    out.writeRaw(rows.bytes(), rows.start[i], rows.length[i]);
  }

  public int valueBytes(int i) {
    return rows.length[i];
  }

  /** Returns the size of the values in a range of places. */
  public int valueBytes(int from, int to) {
    return rows.start[to - 1] + rows.length[to - 1] - rows.start[from];
  }

  /** Returns the place after the last datom of the family whose first is at this place. */
  public int endOfFamily(int first) {
    long family = Ids.family(rows.e[first]);
    return first + Search.first(rows.size - first, i -> Ids.family(rows.e[first + i]) > family);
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
