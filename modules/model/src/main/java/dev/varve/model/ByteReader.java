package dev.varve.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote, from part of an array. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int start, int end) {
    if (start < 0 || start > end || end > bytes.length) {
      throw VarveException.corrupt(
          "bytes " + start + " to " + end + " lie outside a record of " + bytes.length);
    }
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    if (position >= end) {
      throw endsEarly(1);
    }
    return bytes[position++] & 0xFF;
  }

  public int readInt() {
    return (int) ByteWriter.INTS.get(bytes, skip(4));
  }

  public long readLong() {
    return (long) ByteWriter.LONGS.get(bytes, skip(8));
  }

  public long readVarLong() {
    int at = position;
    if (at < end && bytes[at] >= 0) {
      position = at + 1;
      return bytes[at];
    }
    return readByteByByte();
  }

  /** The loop has no fixed count, or the compiler would unroll it in each of its many callers. */
  private long readByteByByte() {
    long value = 0;
    int at = position;
    int shift = 0;
    byte next;
    do {
      if ((end - 1 - at | Long.SIZE - shift) < 0) {
        throw badVarint(at);
      }
      next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      shift += 7;
    } while (next < 0);
    position = at;
    return value;
  }

  private VarveException badVarint(int at) {
    position = at;
    return at == end ? endsEarly(1) : VarveException.corrupt("a varint runs past ten bytes");
  }

  /** Reads an unsigned varint that must fit an int. */
  public int readVarInt() {
    long value = readVarLong();
    if (value >>> 31 != 0) {
      throw VarveException.corrupt(value + " stands where a small number belongs");
    }
    return (int) value;
  }

  /** Reads a count of things that each take at least one of the remaining bytes. */
  public int readLength() {
    int length = readVarInt();
    if (length > remaining()) {
      throw endsEarly(length);
    }
    return length;
  }

  public long readSigned() {
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, position);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  /** As {@link #readBytes}, but leaves them where they are. */
  public ByteReader readPart() {
    int start = skip(readLength());
    return new ByteReader(buffer(), start, position());
  }

  public String readString() {
    int length = readVarInt();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }

  /** Moves past some bytes, and returns where they start in the array. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw endsEarly(length);
    }
    position += length;
    return position - length;
  }

  /** Moves to an offset in the array, which may be an earlier one. */
  public ByteReader moveTo(int offset) {
    if (offset < 0 || offset > end) {
      throw endsEarly(offset - position);
    }
    position = offset;
    return this;
  }

  /** Returns the array that is being read. */
  public byte[] buffer() {
    return bytes;
  }

  /** Returns the offset of the next byte in the array. */
  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Throws unless all the bytes have been read. */
  public void requireEnd() {
    if (remaining() != 0) {
      throw VarveException.corrupt(remaining() + " bytes are left over after a record");
    }
  }

  private VarveException endsEarly(int wanted) {
    return VarveException.corrupt(
        "a record ends early: " + wanted + " bytes wanted, " + remaining() + " left");
  }
}
