package dev.varve.index.run.format;

import dev.varve.index.run.DatomDigest;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.ValueCodec;
import java.util.Arrays;

/**
 * Datoms in columns, with values as {@link ValueCodec} writes them: the form in which runs are
 * sorted, merged and searched. Rows are only appended, so a row's number stays valid.
 */
public final class DatomRows {
  public long[] e;
  public int[] a;

  /** Twice t, plus one for an assertion: this sorts as history does. */
  public long[] time;

  public int[] start;
  public int[] length;
  public final ByteWriter values;
  public int size;

  public DatomRows(int rows, int valueBytes) {
    e = new long[rows];
    a = new int[rows];
    time = new long[rows];
    start = new int[rows];
    length = new int[rows];
    values = new ByteWriter(valueBytes);
  }

  public DatomRows() {
    this(64, 1024);
  }

  public static long time(long t, boolean added) {
    return t * 2 + (added ? 1 : 0);
  }

  /** Appends a row whose value already lies in {@link #values}. */
  public void add(long entity, int attribute, long when, int valueStart, int valueLength) {
    if (size == e.length) {
      int capacity = size * 2 + 1;
      e = Arrays.copyOf(e, capacity);
      a = Arrays.copyOf(a, capacity);
      time = Arrays.copyOf(time, capacity);
      start = Arrays.copyOf(start, capacity);
      length = Arrays.copyOf(length, capacity);
    }
    e[size] = entity;
    a[size] = attribute;
    time[size] = when;
    start[size] = valueStart;
    length[size++] = valueLength;
  }

  public void add(
      long entity, int attribute, long when, byte[] source, int offset, int valueLength) {
    add(entity, attribute, when, values.size(), valueLength);
    values.writeRaw(source, offset, valueLength);
  }

  public void add(DatomRows from, int i) {
    add(from.e[i], from.a[i], from.time[i], from.bytes(), from.start[i], from.length[i]);
  }

  public void clear() {
    size = 0;
    values.truncate(0);
  }

  public byte[] bytes() {
    return values.buffer();
  }

  public long t(int i) {
    return time[i] >>> 1;
  }

  public boolean added(int i) {
    return (time[i] & 1) != 0;
  }

  int tag(int i) {
    return bytes()[start[i]] & 0xFF;
  }

  /** Returns a reader of a row's value, placed after its tag. */
  public ByteReader body(int i) {
    return new ByteReader(bytes(), start[i] + 1, start[i] + length[i]);
  }

  public Object value(int i) {
    return ValueCodec.read(new ByteReader(bytes(), start[i], start[i] + length[i]));
  }

  public Datom datom(int i) {
    return new Datom(e[i], a[i], value(i), t(i), added(i));
  }

  /** Tells whether two values have the same bytes, which 1.0 and 1.00 do not. */
  public boolean sameBytes(int i, DatomRows other, int j) {
    return length[i] == other.length[j]
        && Arrays.equals(
            bytes(),
            start[i],
            start[i] + length[i],
            other.bytes(),
            other.start[j],
            other.start[j] + length[i]);
  }

  /** Tells whether two rows differ in nothing but their values. */
  public boolean ties(int i, DatomRows other, int j) {
    return e[i] == other.e[j] && a[i] == other.a[j] && time[i] == other.time[j];
  }

  public long bytesHash(int i) {
    return DatomDigest.hash(bytes(), start[i], length[i]);
  }

  /** Brings a row into this core's caches. The result means nothing. */
  public long touch(int i) {
    return e[i] + a[i] + time[i] + length[i] + tag(i);
  }
}
