package dev.varve.relay.store;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The {@link FamilyRecord records} of families, outside the heap. When it is full, one of those
 * that were written or {@link #touch touched} longest ago makes room. Thread-safe, but one thread
 * at a time may change each family. Reading takes no lock.
 *
 * <p>A family's layers lie in {@link Pages}. So does its directory, which is its header and the
 * runs of those pages. A table gives the directory's page and serial number. Adding a transaction
 * rewrites the last few layers and the directory, into new pages. The writer changes the table
 * before it frees the old ones, and a reader checks after each copy that the table still says the
 * same. So a reader never uses a page that was reused, and starts again instead.
 */
public final class FamilyStore {
  /** The most heap that a family with one unique value takes. */
  static final int FAMILY_HEAP_BYTES = 2 * LongTable.ENTRY_BYTES;

  /** A reader that is overtaken so often asks for the lock. */
  private static final int TRIES_WITHOUT_LOCK = 3;

  /** Unwinds a read whose pages may have been reused. */
  private static final class Changed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Changed() {
      super(null, null, false, false);
    }
  }

  /** A family as it stood at one moment. It can be read only within {@link #read}. */
  public final class Held {
    public final FamilyHeader header;

    /** As the table has it. */
    private final long location;

    private final int[] directory;
    private final int[] runs;

    private Held(FamilyHeader header, long location, int[] directory, int[] runs) {
      this.header = header;
      this.location = location;
      this.directory = directory;
      this.runs = runs;
    }

    /** Copies the packed layers from {@code first} to before {@code end}. */
    public byte[] layers(int first, int end) {
      List<FamilyHeader.Part> parts = header.parts();
      int length = 0;
      for (int i = first; i < end; i++) {
        length += parts.get(i).packedBytes();
      }
      ByteWriter out = new ByteWriter(length);
      for (int i = first; i < end; i++) {
        pages.copyTo(out, runs, header.start(i), parts.get(i).packedBytes());
      }
      requireAt(header.family(), location);
      return out.buffer();
    }

    int runCount() {
      return runs.length / 2;
    }

    private History firstMember(int a) {
      long family = header.family();
      List<Layer> layers = new ArrayList<>(header.parts().size());
      int start = 0;
      for (FamilyHeader.Part part : header.parts()) {
        if ((part.firstHas() & FamilyHeader.Part.bit(a)) != 0) {
          byte[] bytes = copy(family, location, runs, start + part.firstStart(), part.firstBytes());
          layers.add(Layer.ofEntity(Ids.of(family, 0), bytes, part.firstT(), part.lastT()));
        }
        start += part.bytes();
      }
      return History.of(layers);
    }
  }

  private final Pages pages;
  private final long maxFamilies;
  private final long maxFamilyBytes;

  /** For each family, its directory's page plus one and its serial, and the t of its last use. */
  private final LongTable locations = new LongTable();

  /** For the hash of a unique value, the family whose first member was last seen to be given it. */
  private final LongTable holders = new LongTable();

  private final RoaringBitmap families = new RoaringBitmap();

  /** Tells a directory from an earlier one of the same family in the same page. */
  private int serial;

  private volatile int size;
  private volatile long usedBytes;

  /**
   * @param heapBytes the most heap that its tables may take, which limits how many families it
   *     holds
   * @param maxFamilyBytes the most heap that a family may take once it is unpacked
   */
  public FamilyStore(Pages pages, long heapBytes, int maxFamilyBytes) {
    this.pages = pages;
    this.maxFamilies = Math.max(1, heapBytes / FAMILY_HEAP_BYTES);
    this.maxFamilyBytes = Math.min(maxFamilyBytes, pages.capacity() / 4 * (long) Pages.PAGE_BYTES);
  }

  /** Takes no lock, and so may be wrong while the store changes. */
  public boolean mayHold(long family) {
    return locations.get(family) != LongTable.NONE;
  }

  public synchronized boolean holds(long family) {
    return mayHold(family);
  }

  synchronized RoaringBitmap lacking(RoaringBitmap some) {
    return RoaringBitmap.andNot(some, families);
  }

  /** Returns the highest family below some number, or -1. */
  public synchronized long familyBelow(long limit) {
    return limit <= 0 ? -1 : families.previousValue((int) (limit - 1));
  }

  public int size() {
    return size;
  }

  public long capacityBytes() {
    return (long) pages.capacity() * Pages.PAGE_BYTES;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Returns a family whose first member may hold a unique value, or 0. */
  public long likelyHolder(Key value) {
    return holders.get(value.hash());
  }

  /**
   * Keeps a family as long as if it had been written at t, and tells whether it seems to be held.
   */
  public boolean touch(long family, long t) {
    return locations.touch(family, t);
  }

  public long lastUse(long family) {
    return locations.stamp(family);
  }

  /** Returns what a reader makes of a family, or null if it is not held. It may be asked again. */
  public <T> @Nullable T read(long family, Function<Held, @Nullable T> reader) {
    for (int tries = 0; tries < TRIES_WITHOUT_LOCK; tries++) {
      try {
        Held held = find(family);
        return held == null ? null : reader.apply(held);
      } catch (Changed _) {
        // What has replaced it holds at least as much.
      }
    }
    synchronized (this) {
      Held held = find(family);
      return held == null ? null : reader.apply(held);
    }
  }

  /** Returns a copy of a family's history, or null if it is not held. */
  public @Nullable History read(long family) {
    byte[] layers = read(family, held -> held.layers(0, held.header.parts().size()));
    return layers == null ? null : History.unpack(layers);
  }

  /** Writes a family's {@link FamilyRecord} and returns its header, or null if it is not held. */
  public @Nullable FamilyHeader write(long family, ByteWriter out) {
    int start = out.size();
    return read(
        family,
        held -> {
          out.truncate(start);
          held.header.write(out);
          pages.copyTo(out, held.runs, 0, held.header.bytes());
          requireAt(family, held.location);
          return held.header;
        });
  }

  /**
   * Returns a history with all of a first member's attribute, or of {@code Scan.ANY}, or null if it
   * is not held. That is much quicker than its family's.
   */
  public @Nullable History firstMember(long family, int a) {
    return read(family, held -> held.firstMember(a));
  }

  /**
   * Adds one transaction's datoms to their family, unless it has them already.
   *
   * @param isBirth whether the family has no earlier ones, and so need not be held
   * @return its header, or null if it is not held now
   */
  public @Nullable FamilyHeader append(
      PackedDatoms datoms, int from, int to, Schema schema, boolean isBirth) {
    long family = Ids.family(datoms.e(from));
    Held old;
    Layer top;
    int kept;
    int keptPages;
    ByteWriter tail;
    byte[] absorbed;
    synchronized (this) {
      old = find(family);
      if (old == null && !isBirth) {
        return null;
      }
      old = old == null ? unborn(family) : old;
      top = Layer.of(datoms, from, to);
      if (old.header.lastT() >= top.lastT()) {
        return old.header;
      }
      kept = FamilyRecord.keptBeside(old.header, top);
      absorbed = old.layers(kept, old.header.parts().size());
      int start = old.header.start(kept);
      int rewritten = absorbed.length + top.heapBytes();
      keptPages = Pages.staying(old.runs, start / Pages.PAGE_BYTES, Pages.needed(rewritten));
      int loose = start - keptPages * Pages.PAGE_BYTES;
      tail = new ByteWriter(loose + rewritten);
      tail.writeRaw(copy(family, old.location, old.runs, start - loose, loose));
    }
    for (Layer older : History.unpack(absorbed).layers().reversed()) {
      top = older.merge(top);
    }
    List<FamilyHeader.Part> parts = new ArrayList<>(old.header.parts().subList(0, kept));
    parts.add(FamilyRecord.pack(family, top, tail));
    FamilyHeader header = old.header.with(parts, datoms, from, to, schema);
    return replace(old, header, keptPages, tail.buffer(), header.lastT()) ? header : null;
  }

  /** Puts in a family that is not held, as if last written at t, and tells whether it fits. */
  public boolean put(FamilyRecord whole, long t) {
    return replace(unborn(whole.header().family()), whole.header(), 0, whole.layers(), t);
  }

  /** Tells whether a further family would soon push out another. */
  public synchronized boolean isNearlyFull() {
    return pages.available() <= pages.capacity() / 64 || size >= maxFamilies;
  }

  /** No family may be changing meanwhile. */
  public synchronized void clear() {
    locations.clear();
    holders.clear();
    families.clear();
    VarHandle.storeStoreFence();
    pages.freeAll();
    size = 0;
    usedBytes = 0;
  }

  /** Writes a family's bytes after its first pages, unless it has made room for another since. */
  private synchronized boolean replace(
      Held old, FamilyHeader header, int keptPages, byte[] tail, long usedT) {
    long family = header.family();
    if (locations.get(family) != old.location) {
      remove(family);
      return false;
    }
    boolean isNew = old.location == LongTable.NONE;
    if (isNew && size >= maxFamilies) {
      remove(locations.oldOtherThan(family));
    }
    int tailBytes = header.bytes() - keptPages * Pages.PAGE_BYTES;
    int[] added =
        header.unpackedBytes() > maxFamilyBytes ? null : allocate(family, tailBytes, true);
    if (added == null) {
      remove(family);
      return false;
    }
    int[] runs = Pages.join(Pages.slice(old.runs, 0, keptPages), added);
    byte[] directory = directory(header, runs);
    int[] place = allocate(family, directory.length, false);
    if (place == null) {
      free(added);
      remove(family);
      return false;
    }
    pages.write(added, tail, tailBytes);
    pages.write(place, directory, directory.length);
    locations.put(
        family, (place[0] + 1L) << Integer.SIZE | Integer.toUnsignedLong(serial++), usedT);
    if (isNew) {
      families.add((int) family);
      count(1);
    }
    for (long value : header.values()) {
      if (!old.header.values().contains(value) && holders.stamp(value) <= header.lastT()) {
        holders.put(value, family, header.lastT());
      }
    }
    forgetValues(old.header, header.values());
    free(Pages.join(old.directory, Pages.slice(old.runs, keptPages, Integer.MAX_VALUE)));
    return true;
  }

  /** Pushes out other families until there is room. Returns null if there is none even then. */
  private int @Nullable [] allocate(long family, int bytes, boolean maySplit) {
    int[] runs = pages.allocate(Pages.needed(bytes), maySplit);
    for (long other; runs == null && (other = locations.oldOtherThan(family)) != LongTable.NONE; ) {
      remove(other);
      runs = pages.allocate(Pages.needed(bytes), maySplit);
    }
    return runs;
  }

  private void remove(long family) {
    Held old = find(family);
    if (old != null) {
      locations.remove(family);
      families.remove((int) family);
      count(-1);
      forgetValues(old.header, List.of());
      free(Pages.join(old.directory, old.runs));
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
  private void count(int more) {
    size += more;
  }

  private void forgetValues(FamilyHeader old, List<Long> kept) {
    for (long value : old.values()) {
      if (!kept.contains(value) && holders.get(value) == old.family()) {
        holders.remove(value);
      }
    }
  }

  private void free(int[] runs) {
    // A reader that sees a page's next contents must also see that the table has changed.
    VarHandle.storeStoreFence();
    pages.free(runs);
    usedBytes = (long) (pages.capacity() - pages.available()) * Pages.PAGE_BYTES;
  }

  private Held unborn(long family) {
    return new Held(FamilyHeader.empty(family), LongTable.NONE, new int[0], new int[0]);
  }

  /** Encodes {@code length:i32 header count:varint (page or length):varint*}. */
  private static byte[] directory(FamilyHeader header, int[] runs) {
    ByteWriter out = new ByteWriter(2 * Pages.PAGE_BYTES).writeInt(0);
    header.write(out);
    out.writeVarLong(runs.length);
    for (int number : runs) {
      out.writeVarLong(number);
    }
    return ByteBuffer.wrap(out.toArray()).putInt(out.size()).array();
  }

  private @Nullable Held find(long family) {
    long location = locations.get(family);
    if (location == LongTable.NONE) {
      return null;
    }
    int[] place = {(int) ((location >>> Integer.SIZE) - 1), 1};
    byte[] bytes = copy(family, location, place, 0, Pages.PAGE_BYTES);
    int length = new ByteReader(bytes).readInt();
    if (length > Pages.PAGE_BYTES) {
      place[1] = Pages.needed(length);
      bytes = copy(family, location, place, 0, length);
    }
    ByteReader in = new ByteReader(bytes, Integer.BYTES, length);
    FamilyHeader header = FamilyHeader.read(in);
    if (header.family() != family) {
      // The table was moving its entries, and gave a neighbour's.
      throw new Changed();
    }
    int[] runs = new int[in.readLength()];
    for (int i = 0; i < runs.length; i++) {
      runs[i] = in.readVarInt();
    }
    return new Held(header, location, place, runs);
  }

  private byte[] copy(long family, long location, int[] runs, int start, int length) {
    byte[] bytes = pages.copy(runs, start, length);
    requireAt(family, location);
    return bytes;
  }

  /** Follows each copy, which is sound only if the family has not moved meanwhile. */
  private void requireAt(long family, long location) {
    VarHandle.acquireFence();
    if (locations.get(family) != location) {
      throw new Changed();
    }
  }
}
