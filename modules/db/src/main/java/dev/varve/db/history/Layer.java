package dev.varve.db.history;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Search;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Datoms in EAVT history order, packed into three arrays. Immutable. A change to this form is one
 * to {@link PackedLayers} too.
 *
 * <pre>
 * layer  = head entity*
 * head   = count:varint datoms:varint firstT:varint lastT:varint ((e - previous e):varint length:varint)*
 * entity = (firstT * 2):varint group*
 * group  = a:varint (length * 2 + revised):varint (entry | count:varint lastLength:varint mark* entry*)
 * mark   = t:i64 offset:i32
 * entry  = ((t - firstT) * 2 + added):varint value
 * </pre>
 *
 * <p>Most reads want the last entry, which is found from the end of its group. Every eighth entry
 * after the first has a mark, so a value as of t is found by binary search however many revisions
 * there were. Times count from the entity's first in the layer, so most take one byte, and one
 * entity's bytes look much like the next one's when they are compressed.
 */
public final class Layer {
  private static final int GROWTH = 4;
  private static final int SMALL_BYTES = 512;
  private static final int STRIDE = 8;
  private static final int MARK_BYTES = Long.BYTES + Integer.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_ENTITY_BYTES = 1024;

  final long[] entities;
  final int datoms;
  final long firstT;
  final long lastT;

  /** Where each entity starts in {@link #bytes}, and where the last one ends. */
  private final int[] starts;

  final byte[] bytes;

  /** Found for a long group when its first values are asked for. A race only repeats the work. */
  private @Nullable Outliers outliers;

  private Layer(long[] entities, int[] starts, byte[] bytes, int datoms, long firstT, long lastT) {
    this.entities = entities;
    this.starts = starts;
    this.bytes = bytes;
    this.datoms = datoms;
    this.firstT = firstT;
    this.lastT = lastT;
  }

  private static Layer of(Builder built, int datoms, long firstT, long lastT) {
    built.starts.add(built.out.size());
    return new Layer(
        built.entities.toArray(),
        built.starts.toArray(),
        built.out.toArray(),
        datoms,
        firstT,
        lastT);
  }

  /** Reads one of {@link PackedLayers}. In place, a plain one keeps the reader's whole array. */
  @SuppressWarnings("ReferenceEquality")
  static Layer read(ByteReader head, boolean inPlace) {
    long[] entities = new long[head.readLength()];
    int datoms = head.readVarInt();
    long firstT = head.readVarLong();
    long lastT = head.readVarLong();
    int[] starts = new int[entities.length + 1];
    long e = 0;
    for (int i = 0; i < entities.length; i++) {
      e += head.readVarLong();
      entities[i] = e;
      starts[i + 1] = starts[i] + head.readVarInt();
    }
    byte[] bytes = PackedLayers.body(head, starts[entities.length], inPlace);
    int offset = bytes == head.buffer() ? head.position() - starts[entities.length] : 0;
    for (int i = 0; i < starts.length; i++) {
      starts[i] += offset;
    }
    return new Layer(entities, starts, bytes, datoms, firstT, lastT);
  }

  /** Takes one entity's bytes out of a layer that has these times. */
  public static Layer ofEntity(long e, byte[] bytes, long firstT, long lastT) {
    int mostDatoms = bytes.length / 2;
    return new Layer(new long[] {e}, new int[] {0, bytes.length}, bytes, mostDatoms, firstT, lastT);
  }

  void writeHead(ByteWriter out) {
    out.writeVarLong(entities.length).writeVarLong(datoms).writeVarLong(firstT).writeVarLong(lastT);
    for (int i = 0; i < entities.length; i++) {
      out.writeVarLong(entities[i] - (i == 0 ? 0 : entities[i - 1]));
      out.writeVarLong((long) starts[i + 1] - starts[i]);
    }
  }

  public long firstT() {
    return firstT;
  }

  public long lastT() {
    return lastT;
  }

  /**
   * Tells whether an older layer of some size is to be merged with a later one. Each layer that
   * stays is over four times the size of the next, so adding to a long history does not copy it.
   */
  public static boolean absorbs(long laterBytes, int olderBytes) {
    return olderBytes <= Math.max(SMALL_BYTES, GROWTH * laterBytes);
  }

  /** Packs a range of one or more datoms that are in EAVT history order. */
  public static Layer of(PackedDatoms datoms, int from, int to) {
    return Objects.requireNonNull(between(datoms, from, to, -1, Long.MAX_VALUE));
  }

  /** As {@link #of}, for those in ({@code afterT}, {@code upToT}], or null if there are none. */
  public static @Nullable Layer between(
      PackedDatoms datoms, int from, int to, long afterT, long upToT) {
    Builder builder = new Builder(datoms.valueBytes(from, to) + 8 * (to - from));
    long firstStamp = Long.MAX_VALUE;
    long lastStamp = 0;
    long lastE = Ids.NONE;
    int count = 0;
    for (int first = from, end; first < to; first = end) {
      end = first + 1;
      long t = datoms.stamp(first) >>> 1;
      if (t <= afterT || t > upToT) {
        continue;
      }
      long e = datoms.e(first);
      int a = datoms.a(first);
      if (e != lastE) {
        long earliest = t;
        for (int i = end; i < to && datoms.e(i) == e; i++) {
          long other = datoms.stamp(i) >>> 1;
          earliest = other > afterT ? Math.min(earliest, other) : earliest;
        }
        builder.startEntity(e);
        builder.countFrom(2 * earliest);
        lastE = e;
      }
      while (end < to
          && datoms.a(end) == a
          && datoms.e(end) == e
          && datoms.stamp(end) >>> 1 <= upToT) {
        end++;
      }
      builder.addGroup(datoms, first, end);
      count += end - first;
      firstStamp = Math.min(firstStamp, datoms.stamp(first));
      lastStamp = Math.max(lastStamp, datoms.stamp(end - 1));
    }
    return count == 0 ? null : of(builder, count, firstStamp >>> 1, lastStamp >>> 1);
  }

  /** Joins this layer and one of later transactions. An entity of only one is copied whole. */
  public Layer merge(Layer later) {
    Builder builder = new Builder(bodyBytes() + later.bodyBytes() + 16);
    int i = 0;
    int j = 0;
    while (i < entities.length || j < later.entities.length) {
      int order = Long.compare(entityAt(i), later.entityAt(j));
      builder.startEntity(Math.min(entityAt(i), later.entityAt(j)));
      if (order < 0) {
        copyEntity(i++, builder.out);
      } else if (order > 0) {
        later.copyEntity(j++, builder.out);
      } else {
        builder.mergeGroups(groups(i++, null), later.groups(j++, null));
      }
    }
    return of(builder, datoms + later.datoms, firstT, later.lastT);
  }

  /** Returns the entity at a place, or one above all if that is past the end. */
  long entityAt(int place) {
    return place < entities.length ? entities[place] : Long.MAX_VALUE;
  }

  /**
   * Searches as {@link Arrays#binarySearch} does. A layer ends with the members that were born in
   * it, which are consecutive, so one of those or a later one takes no search.
   */
  int find(long e) {
    int count = entities.length;
    long belowLast = entities[count - 1] - e;
    if (belowLast < 0) {
      return -count - 1;
    }
    int lowest = belowLast < count ? count - 1 - (int) belowLast : 0;
    return entities[lowest] == e ? lowest : Arrays.binarySearch(entities, lowest, count, e);
  }

  /** Opens the entity at a place, in front of the same entity in older layers. */
  Groups groups(int place, @Nullable Groups older) {
    Groups groups = new Groups(older).open(this, place);
    groups.next();
    return groups;
  }

  /**
   * Brings the bytes into the processor's cache, unless they are mostly revisions that a walk would
   * skip. These loads overlap, where each of a walk's has to wait for the one before.
   */
  void prefetch() {
    if (bodyBytes() / entities.length <= MAX_PREFETCHED_ENTITY_BYTES) {
      int sum = 0;
      for (int at = starts[0], end = at + bodyBytes(); at < end; at += CACHE_LINE_BYTES) {
        sum += bytes[at];
      }
      if (sum == Integer.MIN_VALUE) {
        // Never true, which the compiler cannot tell, so it keeps the loads.
        Thread.onSpinWait();
      }
    }
  }

  int bytesOf(long e) {
    int place = find(e);
    return place < 0 ? 0 : bytesAt(place);
  }

  int bytesAt(int place) {
    return starts[place + 1] - starts[place];
  }

  public int heapBytes() {
    return 104 + 12 * entities.length + bodyBytes();
  }

  /** Returns the size of all its entities' bytes. */
  public int bodyBytes() {
    return starts[entities.length] - starts[0];
  }

  /** Returns where they start in {@link #bytes}. */
  int bodyStart() {
    return starts[0];
  }

  /** Writes what {@link #ofEntity} takes, for the first entity. */
  public void writeFirst(ByteWriter out) {
    copyEntity(0, out);
  }

  private void copyEntity(int place, ByteWriter out) {
    out.writeRaw(bytes, starts[place], starts[place + 1] - starts[place]);
  }

  /** Walks one entity's attributes. For one thread. */
  static final class Groups {
    static final int END = Holdings.END;

    private static final Layer UNOPENED = new Layer(new long[0], new int[1], new byte[0], 0, 0, 0);
    private static final ByteReader UNREAD = new ByteReader(UNOPENED.bytes);

    final @Nullable Groups older;

    /** Kept for the next entity that has more layers than this. */
    @Nullable Groups newer;

    int a;

    private long e;

    /** What the entity's stamps count from. */
    private long base;

    private Layer layer = UNOPENED;
    private byte[] bytes = UNOPENED.bytes;
    private ByteReader in = UNREAD;
    private int entityEnd;
    private int start;
    private int bodyStart;
    private boolean revised;
    private int end;

    // Set only once a revised group is opened.
    private int count;
    private int marksStart;
    private int entriesStart;

    /** The stamp of the entry that {@link #seekLast} found. */
    private long stamp;

    private int valueStart;

    Groups(@Nullable Groups older) {
      this.older = older;
    }

    /** Moves to before the first attribute of the entity at a place. */
    @SuppressWarnings("ReferenceEquality")
    Groups open(Layer opened, int place) {
      if (layer != opened) {
        layer = opened;
        bytes = layer.bytes;
        in = new ByteReader(bytes);
      }
      e = layer.entities[place];
      base = in.moveTo(layer.starts[place]).readVarLong();
      end = in.position();
      entityEnd = layer.starts[place + 1];
      a = -1;
      return this;
    }

    void next() {
      int at = end;
      if (at >= entityEnd) {
        a = END;
        return;
      }
      start = at;
      // Each takes one byte or two, or else comes out negative.
      int id = bytes[at++];
      id = id >= 0 ? id : (id & 0x7F) | (bytes[at++] << 7);
      int head = bytes[at++];
      head = head >= 0 ? head : (head & 0x7F) | (bytes[at++] << 7);
      a = id;
      bodyStart = at;
      if ((id | head) < 0) {
        head = readLongHead();
      }
      revised = (head & 1) != 0;
      end = bodyStart + (head >>> 1);
    }

    private int readLongHead() {
      a = in.moveTo(start).readVarInt();
      int head = in.readVarInt();
      bodyStart = in.position();
      return head;
    }

    /** Moves this and the older layers past an attribute, and returns the next that any has. */
    int nextInAll(int passed) {
      if (older == null && a == passed) {
        next();
        return a;
      }
      int lowest = END;
      for (Groups groups = this; groups != null; groups = groups.older) {
        if (groups.a == passed) {
          groups.next();
        }
        lowest = groups.a < lowest ? groups.a : lowest;
      }
      return lowest;
    }

    /** As {@link #changes}, from those of this and the older layers that are at an attribute. */
    void changesInAll(int wanted, long afterT, long upToT, List<Datom> out) {
      if (older != null) {
        older.changesInAll(wanted, afterT, upToT, out);
      }
      if (a == wanted) {
        changes(afterT, upToT, out);
      }
    }

    /** Applies this attribute's datoms up to t to some values, which stay in order. */
    void applyTo(List<Object> values, long t) {
      for (entries(); in.position() < end && (stamp = readStamp()) >>> 1 <= t; ) {
        Object value = ValueCodec.read(in);
        // A new value is nearly always the highest.
        int place = values.size();
        int order = 1;
        while (place > 0 && (order = Values.compare(value, values.get(place - 1))) < 0) {
          place--;
        }
        if (order == 0) {
          values.remove(--place);
        }
        if ((stamp & 1) != 0 && place == values.size()) {
          // Adding at a place calls the collector, even with nothing to move.
          values.add(value);
        } else if ((stamp & 1) != 0) {
          values.add(place, value);
        }
      }
    }

    int bytes() {
      return end - bodyStart;
    }

    /** Returns the size of the value of the entry that was found. */
    int valueBytes() {
      ValueCodec.skip(in.moveTo(valueStart));
      return in.position() - valueStart;
    }

    /** Finds this attribute's last entry up to t, and tells whether there is one. */
    boolean seekLast(long t) {
      int sinceBase = bytes[bodyStart];
      if (revised || sinceBase < 0) {
        return seekFar(t);
      }
      stamp = base + sinceBase;
      valueStart = bodyStart + 1;
      return stamp >>> 1 <= t;
    }

    private boolean seekFar(long t) {
      in.moveTo(open());
      stamp = readStamp();
      valueStart = in.position();
      return stamp >>> 1 <= t || (revised && seekEarlier(t));
    }

    /** Reads the next entry's {@code t * 2 + added}. */
    long readStamp() {
      return base + in.readVarLong();
    }

    /** Returns the value of the entry that was found, or null if that is a retraction. */
    @Nullable Object value(Decoder decoder) {
      return (stamp & 1) == 0 ? null : decoder.read(in, valueStart);
    }

    Datom datom(Object value) {
      return new Datom(e, a, value, stamp >>> 1, (stamp & 1) != 0);
    }

    /** Adds this attribute's datoms in ({@code afterT}, {@code upToT}]. */
    void changes(long afterT, long upToT, List<Datom> out) {
      open();
      moveToMark(afterT < 0 ? 0 : markUpTo(afterT));
      while (in.position() < end) {
        stamp = readStamp();
        if (stamp >>> 1 > upToT) {
          return;
        } else if (stamp >>> 1 > afterT) {
          out.add(datom(ValueCodec.read(in)));
        } else {
          ValueCodec.skip(in);
        }
      }
    }

    /** Returns a reader at this attribute's first entry. They go on to {@link #end}. */
    ByteReader entries() {
      open();
      return in.moveTo(entriesStart);
    }

    int end() {
      return end;
    }

    /** Returns a number that this attribute's retractions do not exceed. */
    int mostRetractions() {
      int[] offsets = outliers();
      return offsets == null ? count : offsets.length;
    }

    /**
     * Adds this attribute's datoms up to t, but may leave out assertions of values that are above
     * some number of others that it asserts.
     */
    void lowChanges(long t, long wanted, List<Datom> out) {
      int[] offsets = outliers();
      if (offsets == null || wanted + offsets.length >= count) {
        changes(-1, t, out);
        return;
      }
      moveToMark(0);
      for (long left = wanted + offsets.length; left > 0 && addEntry(t, out); ) {
        left--;
      }
      int passed = in.position();
      for (int offset : offsets) {
        if (offset >= passed) {
          in.moveTo(offset);
          addEntry(t, out);
        }
      }
    }

    private boolean addEntry(long t, List<Datom> out) {
      stamp = readStamp();
      return stamp >>> 1 <= t && out.add(datom(ValueCodec.read(in)));
    }

    /** Opens this attribute, and returns its outliers if it is long and has few. */
    private int @Nullable [] outliers() {
      open();
      if (count < Outliers.LEAST_ENTRIES) {
        return null;
      }
      Outliers found = layer.outliers;
      while (found != null && found.start != entriesStart) {
        found = found.next;
      }
      if (found == null) {
        found = new Outliers(in.moveTo(entriesStart), end, layer.outliers);
        layer.outliers = found;
      }
      return found.offsets;
    }

    /** Reads the rest of the header, and returns where the last entry starts. */
    private int open() {
      if (!revised) {
        count = 1;
        entriesStart = bodyStart;
        return bodyStart;
      }
      count = in.moveTo(bodyStart).readVarInt();
      int lastStart = end - in.readVarInt();
      marksStart = in.position();
      entriesStart = marksStart + MARK_BYTES * ((count - 1) / STRIDE);
      return lastStart;
    }

    /** The last entry is after t, so the walk ends within the group. */
    private boolean seekEarlier(long t) {
      moveToMark(markUpTo(t));
      valueStart = -1;
      for (long next = readStamp(); next >>> 1 <= t; next = readStamp()) {
        stamp = next;
        valueStart = in.position();
        ValueCodec.skip(in);
      }
      return valueStart >= 0;
    }

    /** Returns the last mark whose entry is up to t, counting the first entry as mark 0. */
    private int markUpTo(long t) {
      return count <= STRIDE
          ? 0
          : Search.first(
              (count - 1) / STRIDE,
              place -> in.moveTo(marksStart + place * MARK_BYTES).readLong() > t);
    }

    private void moveToMark(int mark) {
      int offset =
          mark == 0 ? 0 : in.moveTo(marksStart + mark * MARK_BYTES - Integer.BYTES).readInt();
      in.moveTo(entriesStart + offset);
    }
  }

  private static final class Builder {
    final LongArrayList entities = new LongArrayList();
    final IntArrayList starts = new IntArrayList();
    final ByteWriter out;
    private final ByteWriter marks = new ByteWriter(0);
    private final ByteWriter entries = new ByteWriter(64);
    private final ByteWriter header = new ByteWriter(10);
    private int count;
    private int lastStart;
    private long base;

    Builder(int capacity) {
      out = new ByteWriter(capacity);
    }

    void startEntity(long e) {
      entities.add(e);
      starts.add(out.size());
    }

    void countFrom(long stamp) {
      base = stamp;
      out.writeVarLong(stamp);
    }

    /** Most attributes have one entry, which needs no header and is written in place. */
    void addGroup(PackedDatoms datoms, int first, int end) {
      if (end == first + 1) {
        long stamp = datoms.stamp(first) - base;
        int stampBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(stamp | 1), 7);
        out.writeVarLong(datoms.a(first))
            .writeVarLong(2L * (stampBytes + datoms.valueBytes(first)));
        datoms.writeValue(first, out.writeVarLong(stamp));
        return;
      }
      for (int i = first; i < end; i++) {
        datoms.writeValue(i, entry(datoms.stamp(i)));
      }
      endGroup(datoms.a(first));
    }

    /** Starts an entry, and returns where to write its value. */
    ByteWriter entry(long stamp) {
      if (count > 0 && count % STRIDE == 0) {
        marks.writeLong(stamp >>> 1).writeInt(entries.size());
      }
      count++;
      lastStart = entries.size();
      return entries.writeVarLong(stamp - base);
    }

    void endGroup(int a) {
      header.truncate(0);
      if (count > 1) {
        header.writeVarLong(count).writeVarLong(entries.size() - lastStart);
      }
      long length = (long) header.size() + marks.size() + entries.size();
      out.writeVarLong(a)
          .writeVarLong(length * 2 + (count > 1 ? 1 : 0))
          .writeRaw(header.buffer(), 0, header.size());
      out.writeRaw(marks.buffer(), 0, marks.size()).writeRaw(entries.buffer(), 0, entries.size());
      marks.truncate(0);
      entries.truncate(0);
      count = 0;
    }

    void mergeGroups(Groups earlier, Groups later) {
      countFrom(earlier.base);
      while (earlier.a != Groups.END || later.a != Groups.END) {
        int a = later.a;
        if (a <= earlier.a) {
          if (a == earlier.a) {
            takeEntries(earlier);
          }
          takeEntries(later);
          endGroup(a);
        } else {
          out.writeRaw(earlier.in.buffer(), earlier.start, earlier.end - earlier.start);
          earlier.next();
        }
      }
    }

    private void takeEntries(Groups group) {
      for (ByteReader in = group.entries(); in.position() < group.end; ) {
        long stamp = group.readStamp();
        int start = in.position();
        ValueCodec.skip(in);
        entry(stamp).writeRaw(in.buffer(), start, in.position() - start);
      }
      group.next();
    }
  }
}
