package dev.varve.relay.store;

import dev.varve.db.history.Key;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All that is needed to send a family without unpacking it. Immutable.
 *
 * <pre>
 * header = family:varint count:varint part* count:varint name* count:varint value:i64*
 * part   = bytes:varint packed:varint firstStart:varint firstBytes:varint firstHas:i64
 *          unpacked:varint firstT:varint (lastT - firstT):varint
 * name   = family:varint t:varint
 * </pre>
 *
 * @param parts its layers, oldest first
 * @param names the first few other families that it has referred to
 * @param values the {@link Key#hash hashes} of the last few unique values that its first member was
 *     given
 */
public record FamilyHeader(long family, List<Part> parts, List<Name> names, List<Long> values) {
  public static final int MOST_NAMES = 16;

  private static final int MOST_VALUES = 8;

  /**
   * One of the {@link PackedLayers}. A list reads a few values from each of many first members, so
   * a compressed one is followed by a plain copy of that, which is not sent.
   *
   * @param firstStart where the first member's plain bytes lie, which take {@code firstBytes}
   * @param firstHas the {@link #bit bits} of the attributes that the first member has in it
   */
  public record Part(
      int bytes,
      int packedBytes,
      int firstStart,
      int firstBytes,
      long firstHas,
      int unpackedBytes,
      long firstT,
      long lastT) {
    /** Attributes may share one. */
    static long bit(int a) {
      return a == Scan.ANY ? -1 : 1L << a;
    }
  }

  /** Another family, and the transaction that first referred to it. */
  public record Name(long family, long t) {}

  public static FamilyHeader empty(long family) {
    return new FamilyHeader(family, List.of(), List.of(), List.of());
  }

  static FamilyHeader read(ByteReader in) {
    long family = in.readVarLong();
    Part[] parts = new Part[in.readLength()];
    for (int i = 0; i < parts.length; i++) {
      int bytes = in.readVarInt();
      int packed = in.readVarInt();
      int firstStart = in.readVarInt();
      int firstBytes = in.readVarInt();
      long firstHas = in.readLong();
      int unpacked = in.readVarInt();
      long firstT = in.readVarLong();
      long lastT = firstT + in.readVarLong();
      parts[i] = new Part(bytes, packed, firstStart, firstBytes, firstHas, unpacked, firstT, lastT);
    }
    Name[] names = new Name[in.readLength()];
    for (int i = 0; i < names.length; i++) {
      names[i] = new Name(in.readVarLong(), in.readVarLong());
    }
    Long[] values = new Long[in.readLength()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.readLong();
    }
    return new FamilyHeader(
        family, Arrays.asList(parts), Arrays.asList(names), Arrays.asList(values));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(family).writeVarLong(parts.size());
    for (Part part : parts) {
      out.writeVarLong(part.bytes).writeVarLong(part.packedBytes).writeVarLong(part.firstStart);
      out.writeVarLong(part.firstBytes).writeLong(part.firstHas).writeVarLong(part.unpackedBytes);
      out.writeVarLong(part.firstT).writeVarLong(part.lastT - part.firstT);
    }
    out.writeVarLong(names.size());
    for (Name name : names) {
      out.writeVarLong(name.family).writeVarLong(name.t);
    }
    out.writeVarLong(values.size());
    for (long value : values) {
      out.writeLong(value);
    }
  }

  /** Returns the last transaction that wrote the family, or -1. */
  public long lastT() {
    return parts.isEmpty() ? -1 : parts.getLast().lastT;
  }

  public int partsEndedBy(long t) {
    int count = 0;
    while (count < parts.size() && parts.get(count).lastT <= t) {
      count++;
    }
    return count;
  }

  /** Returns how many parts a read at t needs. A negative t stands for all. */
  public int partsBegunBy(long t) {
    int count = parts.size();
    while (t >= 0 && count > 0 && parts.get(count - 1).firstT > t) {
      count--;
    }
    return count;
  }

  /** Returns how far those parts are complete, if all are complete up to {@code newestT}. */
  public long coverage(long t, long newestT) {
    int count = partsBegunBy(t);
    return count < parts.size() ? parts.get(count).firstT - 1 : Math.max(newestT, lastT());
  }

  /** Returns where a part starts, when they lie one after another. */
  int start(int part) {
    int start = 0;
    for (int i = 0; i < part; i++) {
      start += parts.get(i).bytes;
    }
    return start;
  }

  int bytes() {
    return start(parts.size());
  }

  /** Returns the heap that the first so many parts take as layers. */
  public long unpackedBytes(int count) {
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += parts.get(i).unpackedBytes;
    }
    return bytes;
  }

  public long unpackedBytes() {
    return unpackedBytes(parts.size());
  }

  /** Returns this with other parts, and with the names and values of a range of later datoms. */
  FamilyHeader with(List<Part> newParts, PackedDatoms datoms, int from, int to, Schema schema) {
    List<Name> moreNames = new ArrayList<>(names);
    List<Long> moreValues = new ArrayList<>(values);
    for (int i = from; i < to; i++) {
      Attribute attribute = (datoms.stamp(i) & 1) == 0 ? null : schema.attribute(datoms.a(i));
      if (attribute == null) {
        continue;
      }
      if (attribute.isRef() && !attribute.component()) {
        addName(datoms.ref(i), datoms.stamp(i) >>> 1, moreNames);
      }
      if (Ids.member(datoms.e(i)) == 0 && attribute.isUnique()) {
        Long hash = Key.value(attribute.id(), datoms.get(i).v()).hash();
        if (!moreValues.remove(hash) && moreValues.size() == MOST_VALUES) {
          moreValues.removeFirst();
        }
        moreValues.add(hash);
      }
    }
    return new FamilyHeader(family, newParts, moreNames, moreValues);
  }

  private void addName(long target, long t, List<Name> known) {
    if (!Ids.isOrdinary(target) || Ids.family(target) == family) {
      return;
    }
    Name name = new Name(Ids.family(target), t);
    for (int i = 0; i < known.size(); i++) {
      if (known.get(i).family == name.family) {
        known.set(i, known.get(i).t <= name.t ? known.get(i) : name);
        return;
      }
    }
    if (known.size() < MOST_NAMES) {
      known.add(name);
    }
  }
}
