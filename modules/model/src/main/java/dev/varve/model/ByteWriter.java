package dev.varve.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A growing byte array. Fixed-width numbers are big-endian, and varints are LEB128. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** A message often has a few bytes after its large part, which would double the array. */
  private static final int SLACK = 64;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeInt(int value) {
    reserve(4);
    INTS.set(bytes, size, value);
    size += 4;
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserve(8);
    LONGS.set(bytes, size, value);
    size += 8;
    return this;
  }

  /** Writes an unsigned varint. */
  public ByteWriter writeVarLong(long value) {
    reserve(10);
    byte[] into = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      into[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    into[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  /** Writes a zigzag varint. */
  public ByteWriter writeSigned(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes with no length before them. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** Writes bytes with no length before them. */
  public ByteWriter writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  /** Adds bytes that the caller will put in the {@link #buffer}. */
  public void extend(int length) {
    reserve(length);
    size += length;
  }

  /** As {@link #writeBytes}, for what a reader has left. It does not move the reader. */
  public ByteWriter writeRest(ByteReader part) {
    return writeVarLong(part.remaining())
        .writeRaw(part.buffer(), part.position(), part.remaining());
  }

  /** Writes a length, then the bytes. */
  public ByteWriter writeBytes(byte[] source) {
    return writeVarLong(source.length).writeRaw(source);
  }

  /** Writes a length, then UTF-8. */
  public ByteWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public int size() {
    return size;
  }

  /** Returns the buffer itself, valid up to {@link #size} and until the next write. */
  public byte[] buffer() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Drops everything after the first so many bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size + SLACK, more), bytes.length * 2));
    }
  }
}
