package dev.varve.relay;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.feed.FileHeader;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the header of a {@link CacheFile}, and its ring of news. One thread at a time publishes,
 * and any may add topics.
 */
final class SharedNews {
  /** More would not fit the header. A peer that follows a higher one calls for its news. */
  private static final int MOST_TOPICS = 8 * (CacheFile.HEADER_BYTES / 2);

  private final SharedCache file;
  private final MemorySegment ring;
  private final LongSupplier accessVersion;
  private final Cell header = new Cell(CacheFile.HEADER_BYTES);
  private final ByteWriter out = new ByteWriter();

  /** Replaced, never changed. */
  private volatile BitSet wantedTopics = new BitSet();

  private BitSet topics = wantedTopics;
  private long topicsAfterT;
  private long end;

  SharedNews(SharedCache file, MemorySegment ring, LongSupplier accessVersion) {
    this.file = file;
    this.ring = ring;
    this.accessVersion = accessVersion;
  }

  /** Has the news list the changes in some topics from now on. */
  void follow(BitSet asked) {
    BitSet known = wantedTopics;
    int topic = asked.nextSetBit(0);
    while (topic >= 0 && known.get(topic)) {
      topic = asked.nextSetBit(topic + 1);
    }
    if (topic >= 0 && topic < MOST_TOPICS) {
      add(asked);
    }
  }

  /** Shows peers a status, and what has happened between an earlier t and it. */
  void publish(TieredDb db, long afterT, Status status, int epoch) {
    if (header.end() > 0 && !file.holds(CacheFile.HEADER, header.checksum())) {
      // A new header would vouch for whatever else was put in the file.
      return;
    }
    BitSet wanted = wantedTopics;
    if (!wanted.equals(topics)) {
      topics = wanted;
      topicsAfterT = afterT;
    }
    Db newest = db.latest();
    long t = newest.t();
    if (t > afterT) {
      append(
          afterT,
          t,
          db.instants(afterT, t),
          db.changedKeys(topics, afterT, t, (int) ring.byteSize()));
    }
    out.truncate(0);
    new FileHeader(
            status,
            epoch,
            newest.schema().t(),
            end,
            topics,
            topicsAfterT,
            accessVersion.getAsLong())
        .write(out);
    header.fields.put(Cell.START, out.buffer(), 0, out.size());
    file.store(CacheFile.HEADER, header, Cell.START + out.size());
  }

  /** What cannot be listed leaves a gap in t, over which a peer has to call. */
  private void append(long afterT, long t, long[] instants, long @Nullable [] changed) {
    if (changed == null || instants.length != t - afterT) {
      return;
    }
    out.truncate(0);
    out.writeVarLong(afterT).writeVarLong(instants.length);
    for (int i = 0; i < instants.length; i++) {
      out.writeSigned(instants[i] - (i == 0 ? 0 : instants[i - 1]));
    }
    for (long hash : changed) {
      out.writeLong(hash);
    }
    Cell entry = new Cell(Cell.START + out.size());
    entry.fields.put(Cell.START, out.buffer(), 0, out.size());
    entry.seal(entry.bytes.length);
    for (int done = 0, length = entry.bytes.length; done < length; ) {
      long at = end % ring.byteSize();
      int part = (int) Math.min(length - done, ring.byteSize() - at);
      MemorySegment.copy(entry.bytes, done, ring, JAVA_BYTE, at, part);
      done += part;
      end += part;
    }
  }

  private synchronized void add(BitSet asked) {
    BitSet more = asked.get(0, MOST_TOPICS);
    more.or(wantedTopics);
    wantedTopics = more;
  }
}
