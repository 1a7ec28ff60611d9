package dev.varve.segments;

import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentFile.Head;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The heads of recently read segments, bounded in bytes. A segment's head never changes. */
final class HeadCache {
  private static final int ENTRY_BYTES = 160;

  private final LinkedHashMap<SegmentId, Head> heads = new LinkedHashMap<>(1024, 0.75f, true);
  private final long limitBytes;
  private long bytes;

  HeadCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized @Nullable Head get(SegmentId id) {
    return heads.get(id);
  }

  synchronized void put(SegmentId id, Head head) {
    if (heads.putIfAbsent(id, head) == null) {
      bytes += weight(head);
    }
    while (bytes > limitBytes) {
      bytes -= weight(heads.pollFirstEntry().getValue());
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  private static long weight(Head head) {
    return ENTRY_BYTES + (long) head.directory().heapBytes();
  }
}
