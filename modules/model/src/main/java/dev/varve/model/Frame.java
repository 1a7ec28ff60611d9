package dev.varve.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One transaction as the log stores it, the feed sends it and novelty keeps it. These bytes are
 * also its leaf in the Merkle tree, so they are never rewritten.
 *
 * <pre>
 * frame   = version:u8 t:varint instant:i64 digest:i64 count:varint datom* tempids
 * datom   = (e - previous e):varint (a * 2 + added):varint value
 * tempids = count:varint (name:string e:varint)*
 * </pre>
 *
 * <p>Datoms are in EAVT history order, so the facts about the transaction come last. The digest of
 * the request and the tempids let a retry be recognised and given the first reply.
 */
public final class Frame {
  static final int VERSION = 1;

  private final byte[] bytes;
  private final long t;
  private final long instantMicros;
  private final long requestDigest;
  private final int datomCount;
  private final int datomsOffset;

  /** Reads the header of an encoded frame. Keeps the array, which must not change afterwards. */
  public Frame(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.readByte();
    if (version != VERSION) {
      throw VarveException.corrupt(
          "a transaction has format " + version + ", and this release reads " + VERSION);
    }
    this.bytes = bytes;
    this.t = in.readVarLong();
    this.instantMicros = in.readLong();
    this.requestDigest = in.readLong();
    this.datomCount = in.readLength();
    this.datomsOffset = in.position();
  }

  /** Encodes a transaction. The datoms may be in any order, and include the transaction's own. */
  public static Frame of(
      long t,
      long instantMicros,
      List<Datom> datoms,
      Map<String, Long> tempids,
      long requestDigest) {
    return new Body(datoms).frame(t, instantMicros, List.of(), tempids, requestDigest);
  }

  /** Datoms that are encoded before their transaction has a number. Their own t is ignored. */
  public static final class Body {
    final ByteWriter encoded;
    final int count;
    final long lastE;

    /** Takes datoms in any order. */
    public Body(List<Datom> datoms) {
      List<Datom> sorted = new ArrayList<>(datoms);
      sorted.sort(Index.EAVT.historyOrder());
      count = sorted.size();
      encoded = new ByteWriter(16 + 24 * count);
      lastE = write(encoded, 0, sorted);
    }

    /** Completes a frame with datoms that are in order, and come after all of these. */
    public Frame frame(
        long t,
        long instantMicros,
        List<Datom> last,
        Map<String, Long> tempids,
        long requestDigest) {
      ByteWriter out = new ByteWriter(encoded.size() + 192);
      out.writeByte(VERSION).writeVarLong(t).writeLong(instantMicros).writeLong(requestDigest);
      out.writeVarLong((long) count + last.size()).writeRaw(encoded.buffer(), 0, encoded.size());
      write(out, lastE, last);
      writeTempids(out, tempids);
      return new Frame(out.toArray());
    }

    static void writeTempids(ByteWriter out, Map<String, Long> tempids) {
      out.writeVarLong(tempids.size());
      new TreeMap<>(tempids).forEach((name, id) -> out.writeString(name).writeVarLong(id));
    }

    static long write(ByteWriter out, long previousE, List<Datom> datoms) {
      long e = previousE;
      for (Datom datom : datoms) {
        out.writeVarLong(datom.e() - e).writeVarLong(datom.a() * 2L + (datom.added() ? 1 : 0));
        ValueCodec.write(out, datom.v());
        e = datom.e();
      }
      return e;
    }
  }

  public long t() {
    return t;
  }

  public long instantMicros() {
    return instantMicros;
  }

  public long requestDigest() {
    return requestDigest;
  }

  public int datomCount() {
    return datomCount;
  }

  /** Returns the encoded frame itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }

  public Cursor cursor() {
    return new Cursor();
  }

  public List<Datom> datoms() {
    List<Datom> datoms = new ArrayList<>(datomCount);
    for (Cursor cursor = cursor(); cursor.next(); ) {
      datoms.add(cursor.datom());
    }
    return datoms;
  }

  public Map<String, Long> tempids() {
    Cursor cursor = cursor();
    while (cursor.next()) {
      // The tempids follow the last datom.
    }
    Map<String, Long> tempids = new LinkedHashMap<>();
    for (int left = cursor.in.readLength(); left > 0; left--) {
      tempids.put(cursor.in.readString(), cursor.in.readVarLong());
    }
    return tempids;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Frame that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "Frame[t=" + t + ", " + datomCount + " datoms]";
  }

  /** Walks the datoms without building objects. */
  public final class Cursor {
    private final ByteReader in = new ByteReader(bytes, datomsOffset, bytes.length);
    private int left = datomCount;
    private long e;
    private int attributeAndAdded;
    private int valueStart;

    private Cursor() {}

    /** Moves to the next datom, and returns false if there is none. */
    public boolean next() {
      if (left == 0) {
        return false;
      }
      left--;
      e += in.readVarLong();
      attributeAndAdded = in.readVarInt();
      valueStart = in.position();
      ValueCodec.skip(in);
      return true;
    }

    public long e() {
      return e;
    }

    public int a() {
      return attributeAndAdded >>> 1;
    }

    public boolean added() {
      return (attributeAndAdded & 1) != 0;
    }

    /** Returns where the encoded value starts in the frame's bytes. */
    public int valueStart() {
      return valueStart;
    }

    /** Returns where the encoded value ends in the frame's bytes. */
    public int valueEnd() {
      return in.position();
    }

    public Object value() {
      return ValueCodec.read(new ByteReader(bytes, valueStart, in.position()));
    }

    public Datom datom() {
      return new Datom(e, a(), value(), t, added());
    }
  }
}
