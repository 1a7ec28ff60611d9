package dev.varve.relay;

import static dev.varve.feed.CacheFile.BLOCK_BYTES;
import static dev.varve.feed.CacheFile.RECORDS;
import static dev.varve.feed.CacheFile.RECORD_HEAD;

import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile;
import dev.varve.feed.CacheFile.Kind;
import dev.varve.feed.Cell;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Metrics;
import java.util.BitSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * The buckets of a {@link CacheFile}. Thread-safe.
 *
 * <p>A bucket holds its records themselves, oldest first, so a peer finds one with a single read
 * and there is nothing to allocate. A full bucket drops its oldest hint, or else its oldest record.
 */
final class SharedTable {
  private static final int MOST_RECORD_BYTES = BLOCK_BYTES / 2;

  /** Each is a miss of the processor's cache, during which the feed may wait. */
  private static final int CHECKED_AT_ONCE = 4096;

  private final SharedCache file;
  private final BitSet reserved = new BitSet();
  private final int[] checksums;
  private final LongAdder evictions;
  private int epoch;
  private int lastChecked;

  // The bucket that is being changed.
  private final Cell bucket = new Cell(BLOCK_BYTES);
  private int number;
  private int end;

  SharedTable(SharedCache file, Metrics metrics) {
    this.file = file;
    checksums = new int[file.layout.buckets()];
    evictions =
        metrics.counter(
            "relay_shared_evictions", "Records that left the shared table for want of room");
  }

  synchronized int epoch() {
    return epoch;
  }

  /** Drops every record at once. They stay right up to the t that was last published. */
  synchronized void clear() {
    epoch++;
  }

  /** Checks the next buckets in turn, since peers read many that the relay has no cause to. */
  synchronized boolean isAsWritten() {
    for (int left = Math.min(CHECKED_AT_ONCE, checksums.length); left > 0; left--) {
      lastChecked = (lastChecked + 1) % checksums.length;
      if (reserved.get(lastChecked)
          && !file.holds(file.layout.bucket(lastChecked), checksums[lastChecked])) {
        return false;
      }
    }
    return true;
  }

  synchronized boolean has(long hash) {
    return load(hash) >= 0;
  }

  /** Replaces the record of a hash. If there is no room for the new one, it is left with none. */
  synchronized void put(long hash, Kind kind, ByteWriter contents) {
    int length = RECORD_HEAD + contents.size();
    if (length > MOST_RECORD_BYTES) {
      remove(hash);
      return;
    }
    int old = load(hash);
    if (!reserved.get(number) && file.reserve(file.layout.bucket(number), BLOCK_BYTES) == null) {
      return;
    }
    reserved.set(number);
    if (old >= 0) {
      cut(old);
    }
    while (end + length > BLOCK_BYTES) {
      cut(victim());
      evictions.increment();
    }
    bucket.fields.position(end).putLong(hash).putShort((short) length).put(kind.code());
    bucket.fields.put(contents.buffer(), 0, contents.size());
    end += length;
    store();
  }

  synchronized void remove(long hash) {
    int record = load(hash);
    if (record >= 0) {
      cut(record);
      store();
    }
  }

  /** Says where a family's layers lie. */
  void putFamily(FamilyHeader header, int[] runs) {
    Key key = Key.family(header.family());
    ByteWriter out = new ByteWriter(128);
    key.write(out);
    out.writeVarLong(header.parts().size());
    long layerEnd = 0;
    for (FamilyHeader.Part part : header.parts()) {
      layerEnd += part.bytes();
      out.writeVarLong(layerEnd).writeVarLong(part.lastT()).writeInt(part.checksum());
    }
    for (int i = 0; i < runs.length; i += 2) {
      out.writeSigned(runs[i] - (i == 0 ? 0 : (long) runs[i - 2] + runs[i - 1]));
      out.writeVarLong(runs[i + 1]);
    }
    put(key.hash(), Kind.PAGES, out);
  }

  /** Names the entity that was last seen with a unique value. Peers check it, so it may stay. */
  void putHint(long valueHash, long e) {
    put(valueHash, Kind.HINT, new ByteWriter(Long.BYTES).writeVarLong(e));
  }

  /** Takes up a hash's bucket, and returns where its record is, or -1. */
  private int load(long hash) {
    number = file.layout.bucketOf(hash);
    end = RECORDS;
    if (!reserved.get(number)) {
      return -1;
    }
    if (!file.load(file.layout.bucket(number), checksums[number], bucket)
        || bucket.fields.getInt(Cell.START) != epoch) {
      return -1;
    }
    end = bucket.end();
    return CacheFile.find(bucket, hash);
  }

  private void store() {
    bucket.fields.putInt(Cell.START, epoch);
    file.store(file.layout.bucket(number), bucket, end);
    checksums[number] = bucket.checksum();
  }

  private int victim() {
    for (int at = RECORDS; at < end; at += CacheFile.length(bucket, at)) {
      if (CacheFile.kind(bucket, at) != Kind.PAGES) {
        return at;
      }
    }
    return RECORDS;
  }

  private void cut(int record) {
    int length = CacheFile.length(bucket, record);
    end -= length;
    System.arraycopy(bucket.bytes, record + length, bucket.bytes, record, end - record);
  }
}
