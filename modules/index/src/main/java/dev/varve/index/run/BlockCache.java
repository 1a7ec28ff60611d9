package dev.varve.index.run;

import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that short reads fetched, found by key, since a reader has no directory of blocks. The
 * oldest go first, unless they were used since their last turn. Thread-safe. Finding takes no lock,
 * because network threads put blocks here and must not queue behind readers.
 */
final class BlockCache {
  private static final int ENTRY_BYTES = 320;
  private static final Comparator<Place> BY_PLACE =
      Comparator.<Place>comparingLong(place -> place.segment().job().number())
          .thenComparingInt(place -> place.segment().part())
          .thenComparingLong(place -> place.segment().job().epoch())
          .thenComparing(Place::firstKey, Key::compare);

  private record Place(SegmentId segment, byte[] firstKey) {}

  record Name(SegmentId segment, int number) {}

  private static final class Entry {
    final Block block;
    volatile boolean used;

    Entry(Block block) {
      this.block = block;
    }

    Block use() {
      if (!used) {
        used = true;
      }
      return block;
    }
  }

  private final long limitBytes;
  private final NavigableMap<Place, Entry> byKey = new ConcurrentSkipListMap<>(BY_PLACE);
  private final Map<Name, Entry> byName = new ConcurrentHashMap<>();

  // Guarded by this.
  private final LinkedHashMap<Name, Entry> byAge = new LinkedHashMap<>();
  private long bytes;

  BlockCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized long bytes() {
    return bytes;
  }

  @Nullable Block get(SegmentId segment, int number) {
    Entry entry = byName.get(new Name(segment, number));
    return entry == null ? null : entry.use();
  }

  /** Returns the first block that reaches a key, if it is here and starts below the key. */
  @Nullable Block find(SegmentId segment, byte[] key) {
    Map.Entry<Place, Entry> lower = byKey.lowerEntry(new Place(segment, key));
    return lower != null
            && lower.getKey().segment().equals(segment)
            && Key.compare(lower.getValue().block.lastKey(), key) >= 0
        ? lower.getValue().use()
        : null;
  }

  synchronized void put(SegmentId segment, Block block) {
    Name name = new Name(segment, block.number());
    if (weight(block) > limitBytes / 4 || byAge.containsKey(name)) {
      return;
    }
    Entry entry = new Entry(block);
    byAge.put(name, entry);
    byName.put(name, entry);
    byKey.put(new Place(segment, block.firstKey()), entry);
    bytes += weight(block);
    for (int chances = byAge.size(); bytes > limitBytes; chances--) {
      Map.Entry<Name, Entry> oldest = byAge.firstEntry();
      if (oldest.getValue().used && chances > 0) {
        oldest.getValue().used = false;
        byAge.putLast(oldest.getKey(), oldest.getValue());
      } else {
        remove(oldest.getKey());
      }
    }
  }

  synchronized void remove(Name name) {
    Entry entry = byAge.remove(name);
    if (entry != null) {
      byName.remove(name);
      byKey.remove(new Place(name.segment(), entry.block.firstKey()));
      bytes -= weight(entry.block);
    }
  }

  private static int weight(Block block) {
    return RunOutput.bytes(block) + ENTRY_BYTES;
  }
}
