package dev.varve.relay.store;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The stamps of consecutive transactions, in about eight bytes each. A full page lies outside the
 * heap. One thread at a time adds, and any may read what has been added.
 *
 * <pre>
 * page  = mark* entry*
 * mark  = micros:i64 start:i32 end:i32
 * entry = (micros - previous micros):varint length:varint facts
 * </pre>
 *
 * <p>Each mark has the first instant of so many entries, and where they lie.
 */
final class StampPage {
  static final int SIZE = 4096;
  static final int STRIDE = 32;

  private static final int MARK_BYTES = 16;
  private static final int START = 8;
  private static final int END = 12;

  private volatile ByteBuffer bytes = ByteBuffer.allocate(4 * SIZE);
  private volatile int size;
  private int end = SIZE / STRIDE * MARK_BYTES;
  private long lastMicros;

  int size() {
    return size;
  }

  int bytes() {
    return bytes.capacity();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  void add(long micros, ByteWriter facts) {
    int mark = size / STRIDE * MARK_BYTES;
    if (size % STRIDE == 0) {
      bytes.putLong(mark, micros).putInt(mark + START, end);
      lastMicros = micros;
    }
    ByteWriter entry = new ByteWriter(facts.size() + 16).writeVarLong(micros - lastMicros);
    entry.writeVarLong(facts.size()).writeRaw(facts.buffer(), 0, facts.size());
    int longer = end + entry.size();
    if (size == SIZE - 1) {
      bytes = ByteBuffer.allocateDirect(longer).put(0, bytes, 0, end);
    } else if (longer > bytes.capacity()) {
      bytes = ByteBuffer.allocate(2 * longer).put(0, bytes, 0, end);
    }
    bytes.put(end, entry.buffer(), 0, entry.size()).putInt(mark + END, longer);
    end = longer;
    lastMicros = micros;
    size++;
  }

  /** Returns the instant at a place that is a multiple of the stride. */
  long markedMicros(int place) {
    return bytes.getLong(place / STRIDE * MARK_BYTES);
  }

  /** Reads the entries from the last mark up to a place. */
  final class Reader {
    private final ByteReader in;
    private int length;
    long micros;

    Reader(int place) {
      ByteBuffer from = bytes;
      int mark = place / STRIDE * MARK_BYTES;
      int start = from.getInt(mark + START);
      byte[] entries = new byte[from.getInt(mark + END) - start];
      from.get(start, entries);
      in = new ByteReader(entries);
      micros = from.getLong(mark);
    }

    Reader next() {
      in.skip(length);
      micros += in.readVarLong();
      length = in.readVarInt();
      return this;
    }

    ByteReader facts() {
      return new ByteReader(in.buffer(), in.position(), in.position() + length);
    }
  }
}
