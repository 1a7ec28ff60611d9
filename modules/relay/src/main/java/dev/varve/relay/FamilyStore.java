package dev.varve.relay;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The histories of families, outside the heap. When it is full, the family that was written longest
 * ago makes room. One thread at a time changes it, and any may read, without a lock.
 *
 * <p>A history lies in {@link Pages} as its {@link Layer}s, one after another. Adding a transaction
 * rewrites only the last few layers, into new pages. The writer publishes the new {@link Placement}
 * before it frees the old pages, and a reader checks after each copy that its placement is still
 * the published one. So a reader never decodes a page that was reused, and starts again instead.
 */
final class FamilyStore {
  /** About the heap that a family takes here, besides four bytes for each page. */
  private static final int FAMILY_HEAP_BYTES = 256;

  /** A low guess at the mean, by which its tables are sized. */
  private static final int PAGES_PER_FAMILY = 16;

  /**
   * Where one history lies. Immutable.
   *
   * @param bounds 0, and then for each layer where its head ends and where its body does
   * @param seals for each layer its last t and its checksum, by which peers read it
   */
  private record Placement(int[] pages, int[] bounds, long[] seals) {
    static final Placement EMPTY = new Placement(new int[0], new int[1], new long[0]);

    int layers() {
      return bounds.length / 2;
    }

    int start(int layer) {
      return bounds[2 * layer];
    }

    int bodyStart(int layer) {
      return bounds[2 * layer + 1];
    }
  }

  /** Unwinds a read whose placement was replaced under it. */
  private static final class Replaced extends RuntimeException {
    private static final long serialVersionUID = 1;

    Replaced() {
      super(null, null, false, false);
    }
  }

  private final Pages pages;
  private final @Nullable SharedTable table;
  private final long maxFamilies;
  private final int maxFamilyBytes;
  private final Map<Long, Placement> placements;

  /** The families, from the one that was written longest ago. */
  private final SequencedSet<Long> byLastWrite;

  private volatile long usedBytes;

  /**
   * @param table where to tell peers of each family's place, if the pages are shared
   * @param heapBytes the most heap that its index may take, which limits how many families it holds
   */
  FamilyStore(Pages pages, @Nullable SharedTable table, long heapBytes, int maxFamilyBytes) {
    this.pages = pages;
    this.table = table;
    this.maxFamilies = Math.max(1, heapBytes / FAMILY_HEAP_BYTES);
    // Doubling these tables under load would stop the feed for tenths of a second.
    int expected = (int) Math.min(maxFamilies, pages.capacity() / PAGES_PER_FAMILY);
    this.placements = new ConcurrentHashMap<>(expected);
    this.byLastWrite = LinkedHashSet.newLinkedHashSet(expected);
    this.maxFamilyBytes =
        (int) Math.min(maxFamilyBytes, pages.capacity() / 4 * (long) Pages.PAGE_BYTES);
  }

  boolean holds(long family) {
    return placements.containsKey(family);
  }

  int size() {
    return placements.size();
  }

  long usedBytes() {
    return usedBytes;
  }

  /** Returns a copy of a family's history, or null if it is not held. */
  @Nullable History read(long family) {
    return read(family, Ids.NONE);
  }

  /** As {@link #read(long)}, for one member alone, or for all if it is {@link Ids#NONE}. */
  @Nullable History read(long family, long e) {
    for (Placement placement; (placement = placements.get(family)) != null; ) {
      try {
        List<Layer> layers = new ArrayList<>(placement.layers());
        for (int i = 0; i < placement.layers(); i++) {
          Layer layer = layer(family, placement, i, e);
          if (layer != null) {
            layers.add(layer);
          }
        }
        return History.of(layers);
      } catch (Replaced _) {
        // The next placement holds at least as much.
      } catch (VarveException _) {
        // Its pages are damaged, and storage has it too.
        return null;
      }
    }
    return null;
  }

  /**
   * Adds a later layer to a family, which starts empty if it is not held.
   *
   * @return false if the family has become too large, and is no longer held
   */
  boolean append(long family, Layer later) {
    Placement old = placements.getOrDefault(family, Placement.EMPTY);
    Layer top = later;
    int kept = old.layers();
    while (kept > 0 && top.absorbs(old.start(kept) - old.start(kept - 1))) {
      top = Objects.requireNonNull(layer(family, old, --kept, Ids.NONE)).merge(top);
    }
    return write(family, old, kept, List.of(top));
  }

  /**
   * Puts in a family that is not held, as the one written last.
   *
   * @return false if it is too large
   */
  boolean put(long family, History history) {
    return write(family, Placement.EMPTY, 0, history.layers());
  }

  /** Makes a family that is held the next to make room. */
  void demote(long family) {
    byLastWrite.addFirst(family);
  }

  /** Tells whether a further family would soon push out another. */
  boolean isNearlyFull() {
    return pages.available() <= pages.capacity() / 64 || placements.size() >= maxFamilies;
  }

  /** Returns how many runs of consecutive pages a family lies in. */
  int runs(long family) {
    int[] held = placements.getOrDefault(family, Placement.EMPTY).pages;
    int runs = 0;
    for (int first = 0; first < held.length; first = Pages.endOfRun(held, first)) {
      runs++;
    }
    return runs;
  }

  /** Tells peers where a family lies, and returns whether it is held. */
  boolean share(long family) {
    Placement placement = placements.get(family);
    if (placement != null && table != null) {
      Key key = Key.family(family);
      table.put(key.hash(), CacheFile.Kind.PAGES, record(key, placement));
    }
    return placement != null;
  }

  void clear() {
    try {
      while (!byLastWrite.isEmpty()) {
        remove(byLastWrite.getFirst());
      }
    } finally {
      // Touching a file that was cut short faults.
      placements.clear();
    }
  }

  /** Replaces the layers of a placement after the first {@code kept}. */
  private boolean write(long family, Placement old, int kept, List<Layer> layers) {
    int keptPages = old.start(kept) / Pages.PAGE_BYTES;
    int start = keptPages * Pages.PAGE_BYTES;
    ByteWriter tail = new ByteWriter(Pages.PAGE_BYTES + History.of(layers).heapBytes());
    tail.writeRaw(intact(pages.copy(old.pages, start, old.start(kept) - start)));
    int[] bounds = Arrays.copyOf(old.bounds, 2 * (kept + layers.size()) + 1);
    long[] seals = Arrays.copyOf(old.seals, bounds.length - 1);
    for (int i = 0; i < layers.size(); i++) {
      int layerStart = tail.size();
      layers.get(i).writeHead(tail);
      bounds[2 * (kept + i) + 1] = start + tail.size();
      layers.get(i).writeBody(tail);
      bounds[2 * (kept + i) + 2] = start + tail.size();
      seals[2 * (kept + i)] = History.of(layers.subList(i, i + 1)).lastT();
      seals[2 * (kept + i) + 1] = Cell.checksum(tail.buffer(), layerStart, tail.size());
    }
    if (start + tail.size() > maxFamilyBytes) {
      remove(family);
      return false;
    }
    byLastWrite.addLast(family);
    int added = Pages.needed(tail.size());
    while (!pages.hasRoomFor(added) || byLastWrite.size() > maxFamilies) {
      remove(byLastWrite.getFirst());
      // Only a store that the system has kept from growing can lack room for a family alone.
      if (byLastWrite.isEmpty()) {
        return false;
      }
    }
    int[] next = Arrays.copyOf(old.pages, keptPages + added);
    pages.allocate(next, keptPages);
    pages.write(next, keptPages, tail.buffer(), tail.size());
    placements.put(family, new Placement(next, bounds, seals));
    share(family);
    free(old, keptPages);
    return true;
  }

  /** Encodes a placement as {@link CacheFile} lays it out. */
  private static ByteWriter record(Key key, Placement placement) {
    ByteWriter out = new ByteWriter(128);
    key.write(out);
    out.writeVarLong(placement.layers());
    for (int i = 0; i < placement.layers(); i++) {
      out.writeVarLong(placement.start(i + 1)).writeVarLong(placement.seals[2 * i]);
      out.writeInt((int) placement.seals[2 * i + 1]);
    }
    int[] pages = placement.pages;
    for (int first = 0, end; first < pages.length; first = end) {
      end = Pages.endOfRun(pages, first);
      out.writeSigned(pages[first] - (first == 0 ? 0 : pages[first - 1] + 1L));
      out.writeVarLong((long) end - first);
    }
    return out;
  }

  private void remove(long family) {
    if (table != null) {
      table.remove(Key.family(family).hash());
    }
    byLastWrite.remove(family);
    Placement old = placements.remove(family);
    if (old != null) {
      free(old, 0);
    }
  }

  private void free(Placement unpublished, int fromPage) {
    // A reader that sees a page's next contents must also see that its placement has gone.
    VarHandle.storeStoreFence();
    pages.free(unpublished.pages, fromPage);
    usedBytes = (long) (pages.capacity() - pages.available()) * Pages.PAGE_BYTES;
  }

  private @Nullable Layer layer(long family, Placement placement, int layer, long e) {
    int bodyStart = placement.bodyStart(layer);
    ByteReader head =
        new ByteReader(
            copy(family, placement, placement.start(layer), bodyStart - placement.start(layer)));
    Layer.Body body = (from, length) -> copy(family, placement, bodyStart + from, length);
    return e == Ids.NONE ? Layer.read(head, body) : Layer.readEntity(head, body, e);
  }

  @SuppressWarnings("ReferenceEquality") // No placement is published twice.
  private byte[] copy(long family, Placement placement, int start, int length) {
    byte[] bytes = pages.copy(placement.pages, start, length);
    VarHandle.acquireFence();
    if (placements.get(family) != placement) {
      throw new Replaced();
    }
    return intact(bytes);
  }

  private byte[] intact(byte @Nullable [] copied) {
    if (copied == null) {
      pages.markDamaged();
      throw VarveException.corrupt("a page of this relay's cache is not as it was written");
    }
    return copied;
  }
}
