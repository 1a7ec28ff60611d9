package dev.varve.index.run;

import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that short reads fetched, found by key, since a reader has no directory of blocks. The
 * least recently used go first. Thread-safe.
 */
final class BlockCache {
  private static final int ENTRY_BYTES = 240;
  private static final Comparator<Place> BY_PLACE =
      Comparator.<Place>comparingLong(place -> place.segment().job().number())
          .thenComparingInt(place -> place.segment().part())
          .thenComparingLong(place -> place.segment().job().epoch())
          .thenComparing(Place::firstKey, Key::compare);

  private record Place(SegmentId segment, byte[] firstKey) {}

  record Name(SegmentId segment, int number) {}

  private final long limitBytes;
  private final NavigableMap<Place, Block> byKey = new TreeMap<>(BY_PLACE);
  private final LinkedHashMap<Name, Block> byUse = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  BlockCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized @Nullable Block get(SegmentId segment, int number) {
    return byUse.get(new Name(segment, number));
  }

  /** Returns the first block that reaches a key, if it is here and starts below the key. */
  synchronized @Nullable Block find(SegmentId segment, byte[] key) {
    Map.Entry<Place, Block> lower = byKey.lowerEntry(new Place(segment, key));
    return lower != null
            && lower.getKey().segment().equals(segment)
            && Key.compare(lower.getValue().lastKey(), key) >= 0
        ? get(segment, lower.getValue().number())
        : null;
  }

  synchronized void put(SegmentId segment, Block block) {
    if (weight(block) > limitBytes / 4
        || byUse.put(new Name(segment, block.number()), block) != null) {
      return;
    }
    byKey.put(new Place(segment, block.firstKey()), block);
    bytes += weight(block);
    while (bytes > limitBytes) {
      remove(byUse.firstEntry().getKey());
    }
  }

  synchronized void remove(Name name) {
    Block block = byUse.remove(name);
    if (block != null) {
      byKey.remove(new Place(name.segment(), block.firstKey()));
      bytes -= weight(block);
    }
  }

  private static int weight(Block block) {
    return RunOutput.bytes(block) + ENTRY_BYTES;
  }
}
