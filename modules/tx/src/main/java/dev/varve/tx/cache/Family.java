package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.history.ValueHash;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The current values of some attributes, for every member of one family. Thread-safe.
 *
 * <p>Members' records lie end to end in one array, and are changed in place, so keeping up makes
 * almost no garbage.
 *
 * <pre>
 * record = (a:varint value)*     in any order
 * </pre>
 */
final class Family {
  static final int UNKNOWN = -1;

  /** A change moves the records that follow, which bounds these. */
  private static final int MOST_BYTES = 256 << 10;

  private static final int MOST_MEMBERS = 1 << 14;
  private static final int MOST_RECORD_BYTES = 4 << 10;

  /** This object, its arrays' headers, and its places in the table and in a chunk. */
  private static final int OVERHEAD_BYTES = 176;

  private static final BitSet NONE = new BitSet();

  private static final byte[] NO_BYTES = {};
  private static final int[] NO_ENDS = {};

  /** What the index of a {@link CurrentValueFile} lists of a family. */
  record Saved(
      long id,
      BitSet offered,
      BitSet kept,
      long knownT,
      long usedT,
      int members,
      Chunk.Place place) {}

  /** The new chunks of a save. */
  interface Records {
    Chunk.Place append(Family family);

    /** Returns null if the record is damaged or cannot be read. */
    Chunk.@Nullable Place copy(Chunk.Place from);
  }

  final long id;

  /** The attributes that were wanted when this was made. It leaves out any that grow too large. */
  private final BitSet offered;

  /** Is shared with other families, since it is as large as its highest attribute's id. */
  private BitSet kept;

  /** Those of {@link #kept} that it has left out since. */
  private int[] dropped = NO_ENDS;

  private byte[] bytes = NO_BYTES;
  private int[] ends = NO_ENDS;
  private int members;

  /** Where its records were saved, unless they have changed since. */
  private Chunk.@Nullable Place savedAt;

  /** Where its records can be read, while they are not in the heap. */
  private Chunk.@Nullable Place unreadAt;

  private boolean lost;

  /**
   * From when it may be read again for an attribute that it has left out, in its cache's seconds.
   */
  private int retrySecond;

  /** For the choice of what to evict, which a stale value hardly harms. */
  long usedT;

  /** It has every transaction up to this one, if not more. Guarded by this. */
  long knownT;

  /** Its place and its weight in {@link Families}, which guards them. */
  int place;

  int countedBytes;
  volatile @Nullable Family next;

  /** Starts with no members. The set must not change afterwards. */
  Family(long id, BitSet wanted) {
    this.id = id;
    this.offered = wanted;
    this.kept = wanted;
  }

  /** Leaves the records in their chunk until they are needed. */
  Family(Saved saved) {
    this(saved.id, saved.offered);
    this.kept = saved.kept;
    this.knownT = saved.knownT;
    this.usedT = saved.usedT;
    this.members = saved.members;
    this.savedAt = saved.place;
    this.unreadAt = saved.place;
  }

  /** Tells whether making this family again would add nothing about an attribute. */
  synchronized boolean wasOffered(int a) {
    return members == UNKNOWN || offered.get(a);
  }

  /**
   * Tells whether an attribute that was too large is worth another try. If so, no other is made
   * until {@link #retryFrom} says when.
   */
  synchronized boolean startsRetry(int a, int nowSecond) {
    boolean isDue = !keeps(a) && nowSecond >= retrySecond;
    retrySecond = isDue ? Integer.MAX_VALUE : retrySecond;
    return isDue;
  }

  synchronized void retryFrom(int second) {
    retrySecond = second;
  }

  synchronized boolean keeps(int a) {
    for (int other : dropped) {
      if (other == a) {
        return false;
      }
    }
    return kept.get(a);
  }

  /** Returns the lowest member above all that have had a fact, or {@link #UNKNOWN}. */
  synchronized int nextMember() {
    return members;
  }

  /**
   * Returns an attribute's facts by value, with t = 0, or null if it is not kept. {@link Scan#ANY}
   * gives all that are.
   */
  synchronized @Nullable List<Datom> facts(long e, int a) {
    read();
    if (a != Scan.ANY && !keeps(a)) {
      return null;
    }
    int member = Ids.member(e);
    if (member >= members) {
      return List.of();
    }
    List<Datom> facts = new ArrayList<>(1);
    for (ByteReader in = new ByteReader(bytes, start(member), ends[member]); in.remaining() > 0; ) {
      int next = in.readVarInt();
      if (next == a || (a == Scan.ANY && keeps(next))) {
        facts.add(new Datom(e, next, ValueCodec.read(in), 0, true));
      } else {
        ValueCodec.skip(in);
      }
    }
    facts.sort((x, y) -> Values.compare(x.v(), y.v()));
    return facts;
  }

  /** Returns a member that is known to have an encoded value, or {@link Ids#NONE}. */
  synchronized long holder(int a, ByteWriter value) {
    read();
    for (int member = 0; keeps(a) && member < members; member++) {
      ByteReader in = new ByteReader(bytes, start(member), ends[member]);
      while (in.remaining() > 0) {
        boolean sameAttribute = in.readVarInt() == a;
        int from = in.position();
        ValueCodec.skip(in);
        if (sameAttribute
            && Arrays.equals(bytes, from, in.position(), value.buffer(), 0, value.size())) {
          return Ids.of(id, member);
        }
      }
    }
    return Ids.NONE;
  }

  /** Returns the {@link ValueHash} of each value that the first member has of some attributes. */
  synchronized long[] names(IntPredicate attributes) {
    if (savedAt != null) {
      return savedAt.names();
    }
    LongArrayList names = new LongArrayList(1);
    for (ByteReader in = new ByteReader(bytes, 0, members > 0 ? ends[0] : 0);
        in.remaining() > 0; ) {
      int a = in.readVarInt();
      int from = in.position();
      ValueCodec.skip(in);
      if (attributes.test(a)) {
        names.add(ValueHash.of(a, bytes, from, in.position()));
      }
    }
    return names.toArray();
  }

  /** Adds the {@link ValueHash} and the entity of each value of some attributes. */
  synchronized void listHolders(
      IntPredicate attributes, LongArrayList hashes, LongArrayList entities) {
    for (int member = 0; member < members; member++) {
      ByteReader in = new ByteReader(bytes, start(member), ends[member]);
      while (in.remaining() > 0) {
        int a = in.readVarInt();
        int from = in.position();
        ValueCodec.skip(in);
        if (attributes.test(a)) {
          hashes.add(ValueHash.of(a, bytes, from, in.position()));
          entities.add(Ids.of(id, member));
        }
      }
    }
  }

  /** Notes that a member has had a fact, and with it all below. */
  synchronized void reach(int member) {
    if (member >= MOST_MEMBERS) {
      giveUp();
    } else if (members != UNKNOWN && member >= members) {
      if (member >= ends.length) {
        ends = Arrays.copyOf(ends, member + 1 + member / 2);
      }
      Arrays.fill(ends, members, member + 1, start(members));
      members = member + 1;
    }
  }

  /** Keeps nothing from now on, and stays to say that the family is too large. */
  synchronized void giveUp() {
    kept = NONE;
    dropped = NO_ENDS;
    members = UNKNOWN;
    bytes = NO_BYTES;
    ends = NO_ENDS;
  }

  /**
   * Returns what an index lists of it, or null if it is lost.
   *
   * @param records takes its record, unless that is in one of the chunks that are staying
   */
  synchronized @Nullable Saved save(Set<Chunk> staying, Records records) {
    if (savedAt == null || !staying.contains(savedAt.chunk())) {
      savedAt = unreadAt == null ? null : records.copy(unreadAt);
      if (savedAt == null) {
        read();
        savedAt = lost ? null : records.append(this);
      }
    }
    BitSet left = dropped.length == 0 ? kept : (BitSet) kept.clone();
    for (int a : dropped) {
      left.clear(a);
    }
    return savedAt == null ? null : new Saved(id, offered, left, knownT, usedT, members, savedAt);
  }

  /** Returns the chunk to which a save has copied its unread records, if any. */
  synchronized @Nullable Chunk copiedTo() {
    return unreadAt == null || savedAt == null || unreadAt.chunk() == savedAt.chunk()
        ? null
        : savedAt.chunk();
  }

  /** Lets go of the chunk that its records were copied from. The copy must be readable. */
  synchronized void useCopy() {
    if (unreadAt != null) {
      unreadAt = Objects.requireNonNull(savedAt);
    }
  }

  synchronized Chunk.@Nullable Place savedAt() {
    return savedAt;
  }

  /** Writes what {@link #read} reads. */
  synchronized void write(ByteWriter out) {
    for (int member = 0; member < members; member++) {
      out.writeVarLong(ends[member] - start(member));
    }
    out.writeRaw(bytes, 0, start(Math.max(members, 0)));
  }

  /**
   * Brings its records into the heap, if they are only in a chunk. If it throws, they still are.
   */
  synchronized void read() {
    if (unreadAt == null) {
      return;
    }
    ByteWriter saved = new ByteWriter(unreadAt.length());
    if (!unreadAt.copyTo(saved)) {
      giveUp();
      lost = true;
      savedAt = null;
    } else {
      ByteReader in = new ByteReader(saved.buffer(), 0, saved.size());
      ends = new int[Math.max(members, 0)];
      for (int member = 0; member < members; member++) {
        ends[member] = start(member) + in.readVarInt();
      }
      bytes = in.readRaw(start(ends.length));
    }
    unreadAt = null;
  }

  /** Readies it for a change, after which no chunk has it. */
  synchronized void change() {
    read();
    savedAt = null;
  }

  /** Tells whether its record was damaged, so that it keeps nothing until it is loaded again. */
  synchronized boolean isLost() {
    return lost;
  }

  /** One that has not been read counts as if it had. */
  synchronized int heapBytes() {
    return OVERHEAD_BYTES
        + (dropped.length == 0 ? 0 : Integer.BYTES * (4 + dropped.length))
        + (unreadAt != null
            ? unreadAt.length() + (Integer.BYTES - 1) * Math.max(members, 0)
            : bytes.length + Integer.BYTES * ends.length);
  }

  /** Reads a byte of a member's record without the lock, so the result means nothing. */
  int touch(int member) {
    int[] lastEnds = ends;
    byte[] lastBytes = bytes;
    int at = member < lastEnds.length ? lastEnds[member] : 0;
    return at > 0 && at <= lastBytes.length ? lastBytes[at - 1] : 0;
  }

  private int start(int member) {
    return member == 0 ? 0 : ends[member - 1];
  }

  /** Changes one family's records, a member at a time. The caller holds that family's lock. */
  static final class Editor {
    private final ByteWriter record = new ByteWriter();
    private int member = UNKNOWN;

    /** Takes an encoded value. Facts come by entity, and a retraction has its assertion's bytes. */
    void change(Family family, long e, int a, boolean added, byte[] source, int start, int end) {
      if (Ids.member(e) != member) {
        finish(family);
        family.reach(Ids.member(e));
      }
      if (!family.keeps(a)) {
        return;
      }
      if (member == UNKNOWN) {
        member = Ids.member(e);
        int from = family.start(member);
        record.writeRaw(family.bytes, from, family.ends[member] - from);
      }
      if (added && record.size() + end - start <= MOST_RECORD_BYTES) {
        record.writeVarLong(a).writeRaw(source, start, end - start);
      } else if (added || !remove(a, source, start, end)) {
        family.dropped = Arrays.copyOf(family.dropped, family.dropped.length + 1);
        family.dropped[family.dropped.length - 1] = a;
        while (remove(a, null, 0, 0)) {
          // Makes room for the other attributes.
        }
      }
    }

    /** Puts back the record that is being changed. */
    void finish(Family family) {
      if (member == UNKNOWN) {
        return;
      }
      int start = family.start(member);
      int end = family.ends[member];
      int size = family.start(family.members);
      int growth = record.size() - (end - start);
      if (size + growth > MOST_BYTES) {
        family.giveUp();
      } else {
        if (size + growth > family.bytes.length) {
          family.bytes = Arrays.copyOf(family.bytes, size + growth + size / 3);
        }
        if (growth != 0) {
          System.arraycopy(family.bytes, end, family.bytes, end + growth, size - end);
          for (int i = member; i < family.members; i++) {
            family.ends[i] += growth;
          }
        }
        System.arraycopy(record.buffer(), 0, family.bytes, start, record.size());
      }
      record.truncate(0);
      member = UNKNOWN;
    }

    /** Removes one value, or without a source any one. */
    private boolean remove(int a, byte @Nullable [] source, int start, int end) {
      byte[] bytes = record.buffer();
      for (ByteReader in = new ByteReader(bytes, 0, record.size()); in.remaining() > 0; ) {
        int entry = in.position();
        boolean sameAttribute = in.readVarInt() == a;
        int value = in.position();
        ValueCodec.skip(in);
        if (sameAttribute
            && (source == null || Arrays.equals(bytes, value, in.position(), source, start, end))) {
          System.arraycopy(bytes, in.position(), bytes, entry, in.remaining());
          record.truncate(entry + in.remaining());
          return true;
        }
      }
      return false;
    }
  }
}
