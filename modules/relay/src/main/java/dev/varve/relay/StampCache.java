package dev.varve.relay;

import dev.varve.db.changes.Changes;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.ValueCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Changes#stamps stamps} of the transactions that were followed or looked up most
 * recently. A stamp never changes. They lie one after another in a ring of chunks, so the collector
 * has no object to mark for each. Thread-safe.
 *
 * <pre>
 * entry = t:varint length:varint ((2a + added):varint value)*
 * </pre>
 */
final class StampCache {
  private static final int CHUNK_BYTES = 1 << 14;
  private static final int MOST_ENTRY_BYTES = 1 << 10;

  /** What a usual stamp takes, with its place. */
  private static final int USUAL_BYTES = 48;

  private static final int MOST_STAMPS = 1 << 23;

  /** Bytes are only ever added to a chunk. The oldest is replaced by a new array. */
  private final byte[][] chunks;

  /** By the remainder of a t, where such an entry starts among all the bytes ever added. */
  private final long[] places;

  private long end;

  StampCache(long heapBytes) {
    places = new long[Math.clamp(heapBytes / USUAL_BYTES, 1, MOST_STAMPS)];
    chunks = new byte[Math.ceilDiv(places.length * (USUAL_BYTES - Long.BYTES), CHUNK_BYTES)][];
    // So a place of 0 is in a chunk that has gone.
    end = (chunks.length + 1L) * CHUNK_BYTES;
  }

  /** Keeps the stamp that is among the datoms of a committed transaction. */
  void add(long t, PackedDatoms datoms) {
    long e = Ids.transaction(t);
    ByteWriter facts = new ByteWriter(USUAL_BYTES);
    boolean hasInstant = false;
    for (int i = 0; i < datoms.size(); i++) {
      if (datoms.e(i) == e && Changes.isOfStamp(datoms.a(i))) {
        datoms.writeValue(i, facts.writeVarLong(2L * datoms.a(i) + (datoms.stamp(i) & 1)));
        hasInstant |= datoms.a(i) == BuiltIns.TX_INSTANT;
      }
    }
    if (hasInstant && facts.size() <= MOST_ENTRY_BYTES) {
      add(t, new ByteWriter(USUAL_BYTES).writeVarLong(t).writeBytes(facts.toArray()));
    }
  }

  private synchronized void add(long t, ByteWriter entry) {
    long last = (end + entry.size() - 1) / CHUNK_BYTES;
    if (last * CHUNK_BYTES >= end) {
      chunks[(int) (last % chunks.length)] = new byte[CHUNK_BYTES];
      end = last * CHUNK_BYTES;
    }
    System.arraycopy(entry.buffer(), 0, chunkAt(end), (int) (end % CHUNK_BYTES), entry.size());
    places[Math.floorMod(t, places.length)] = end;
    end += entry.size();
  }

  @Nullable List<Datom> get(long t) {
    ByteReader in = likelyEntry(t);
    if (in == null || in.readVarLong() != t) {
      return null;
    }
    int length = in.readLength();
    List<Datom> stamp = new ArrayList<>(4);
    for (int stop = in.position() + length; in.position() < stop; ) {
      int head = in.readVarInt();
      stamp.add(new Datom(Ids.transaction(t), head / 2, ValueCodec.read(in), t, head % 2 == 1));
    }
    return stamp;
  }

  private synchronized @Nullable ByteReader likelyEntry(long t) {
    long place = places[Math.floorMod(t, places.length)];
    return (end - 1) / CHUNK_BYTES - place / CHUNK_BYTES < chunks.length
        ? new ByteReader(chunkAt(place), (int) (place % CHUNK_BYTES), CHUNK_BYTES)
        : null;
  }

  private byte[] chunkAt(long place) {
    return chunks[(int) (place / CHUNK_BYTES % chunks.length)];
  }
}
