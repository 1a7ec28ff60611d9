package dev.varve.peer.relayed;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.feed.FileHeader;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.model.ByteReader;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the ring of news in a relay's {@link CacheFile}. It gives news only if whole entries tile
 * the time from the peer's t to the header's. For one thread at a time.
 */
final class FileNews {
  private final FileReader file;
  private final CacheFile layout;

  /** How many bytes of the relay's news it has read or passed over. */
  private long cursor;

  FileNews(FileReader file, CacheFile layout) {
    this.file = file;
    this.layout = layout;
  }

  /** Returns what has happened since the peer last heard, or null if that takes a call. */
  @Nullable News after(Heard heard, FileHeader header) {
    long length = header.newsEnd() - cursor;
    if (header.t() == heard.t() || length > layout.newsBytes()) {
      cursor = header.newsEnd();
    }
    if (header.t() < heard.t() || header.schemaT() != heard.schemaT()) {
      return null;
    }
    if (header.t() == heard.t()) {
      return new News(header.status(), List.of(), new long[0], new long[0]);
    }
    if (cursor >= header.newsEnd() || !lists(header, heard)) {
      return null;
    }
    byte[] entries = new byte[(int) length];
    int at = (int) (cursor % layout.newsBytes());
    int first = Math.min(entries.length, layout.newsBytes() - at);
    boolean copied =
        file.copy(CacheFile.NEWS + at, entries, 0, first)
            && (first == length
                || file.copy(CacheFile.NEWS, entries, first, entries.length - first));
    return copied ? decode(entries, heard.t(), header) : null;
  }

  private static boolean lists(FileHeader header, Heard heard) {
    BitSet lacking = (BitSet) heard.topics().clone();
    lacking.andNot(header.topics());
    return lacking.isEmpty() && header.topicsAfterT() <= heard.t();
  }

  /** Stops at a gap, to go on from there once a call has got the peer over it. */
  private @Nullable News decode(byte[] entries, long heardT, FileHeader header) {
    LongArrayList changed = new LongArrayList(entries.length / Long.BYTES);
    LongArrayList instants = new LongArrayList();
    long t = heardT;
    for (int at = 0, end; at < entries.length; at = end) {
      end = Cell.wholeEnd(entries, at, entries.length);
      if (end < 0) {
        // The relay has come round the ring.
        cursor = header.newsEnd();
        return null;
      }
      ByteReader in = new ByteReader(entries, at + Cell.START, end);
      long afterT = in.readVarLong();
      int count = in.readVarInt();
      if (afterT > t) {
        return null;
      }
      if (afterT + count <= heardT) {
        cursor += end - at;
      } else {
        long micros = 0;
        for (int i = 1; i <= count; i++) {
          micros += in.readSigned();
          if (afterT + i > t) {
            instants.add(micros);
          }
        }
        t = afterT + count;
        while (in.remaining() > 0) {
          changed.add(in.readLong());
        }
      }
    }
    if (t != header.t()) {
      return null;
    }
    cursor = header.newsEnd();
    return new News(header.status(), List.of(), changed.toArray(), instants.toArray());
  }
}
