package dev.varve.db.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.model.ByteReader;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.ValueCodec;
import java.math.BigDecimal;

/**
 * Gives what {@link ValueCodec#read} and {@link HeapSize#ofValue} do, for the values of a layer.
 * For the usual types it branches on the type once and not twice, and the processor can seldom
 * foresee that branch. For one thread.
 */
final class Decoder {
  /** That of the last value. */
  int heapBytes;

  /** Reads the value at an offset, and leaves the reader anywhere. */
  Object read(ByteReader in, int start) {
    byte[] bytes = in.buffer();
    int at = start + 1;
    switch (bytes[start]) {
      case ValueCodec.STRING -> {
        int length = (int) varint(bytes, at);
        while (bytes[at] < 0) {
          at++;
        }
        String text = new String(bytes, at + 1, length, UTF_8);
        heapBytes = HeapSize.ofText(text);
        return text;
      }
      case ValueCodec.KEYWORD -> {
        if (bytes[at] >= 0) {
          Keyword name = new Keyword(new String(bytes, at + 1, bytes[at], UTF_8));
          heapBytes = HeapSize.ofKeyword(name);
          return name;
        }
      }
      case ValueCodec.LONG -> {
        heapBytes = HeapSize.LONG_BYTES;
        return signed(varint(bytes, at));
      }
      case ValueCodec.INSTANT -> {
        heapBytes = HeapSize.SMALL_BYTES;
        return Instants.ofMicros(signed(varint(bytes, at)));
      }
      case ValueCodec.BIGDEC -> {
        int scale = bytes[at++];
        int length = bytes[at++];
        if (scale >= 0 && length > 0 && length < Long.BYTES) {
          long unscaled = bytes[at];
          while (--length > 0) {
            unscaled = (unscaled << Byte.SIZE) | (bytes[++at] & 0xFF);
          }
          heapBytes = HeapSize.SMALL_BYTES;
          return BigDecimal.valueOf(unscaled, (int) signed(scale));
        }
      }
      default -> {}
    }
    Object value = ValueCodec.read(in.moveTo(start));
    heapBytes = HeapSize.ofValue(value);
    return value;
  }

  private static long signed(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private static long varint(byte[] bytes, int start) {
    long value = 0;
    int at = start;
    int shift = 0;
    byte next;
    do {
      next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      shift += 7;
    } while (next < 0);
    return value;
  }
}
