package dev.varve.tx.present;

import dev.varve.db.history.ValueHash;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.ValueCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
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

  /** This object, its arrays' headers and its place in the table. */
  private static final int OVERHEAD_BYTES = 104;

  private static final BitSet NONE = new BitSet();

  final long id;

  /** The attributes that were wanted when this was made. It leaves out any that grow too large. */
  private final BitSet offered;

  private BitSet kept;
  private byte[] bytes = {};
  private int[] ends = {};
  private int members;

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

  /** Tells whether making this family again would add nothing about an attribute. */
  synchronized boolean wasOffered(int a) {
    return members == UNKNOWN || offered.get(a);
  }

  synchronized boolean keeps(int a) {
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
    if (a != Scan.ANY && !kept.get(a)) {
      return null;
    }
    int member = Ids.member(e);
    if (member >= members) {
      return List.of();
    }
    List<Datom> facts = new ArrayList<>(1);
    for (ByteReader in = new ByteReader(bytes, start(member), ends[member]); in.remaining() > 0; ) {
      int next = in.readVarInt();
      if (next == a || (a == Scan.ANY && kept.get(next))) {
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
    for (int member = 0; kept.get(a) && member < members; member++) {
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

  /** Gives the {@link ValueHash} of each value that the first member has of some attributes. */
  synchronized void hashFirstMember(IntPredicate attributes, LongConsumer each) {
    for (ByteReader in = new ByteReader(bytes, 0, members > 0 ? ends[0] : 0);
        in.remaining() > 0; ) {
      int a = in.readVarInt();
      int from = in.position();
      ValueCodec.skip(in);
      if (attributes.test(a)) {
        each.accept(ValueHash.of(a, bytes, from, in.position()));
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
    members = UNKNOWN;
    bytes = new byte[0];
    ends = new int[0];
  }

  /** Writes what {@link #read} reads, with the help of a writer of sets. */
  synchronized void write(ByteWriter out, Consumer<BitSet> sets) {
    out.writeVarLong(id);
    sets.accept(offered);
    sets.accept(kept);
    out.writeVarLong(knownT).writeVarLong(usedT).writeSigned(members);
    for (int member = 0; member < members; member++) {
      out.writeVarLong(ends[member] - start(member));
    }
    out.writeRaw(bytes, 0, start(Math.max(members, 0)));
  }

  static Family read(ByteReader in, Supplier<BitSet> sets) {
    Family family = new Family(in.readVarLong(), sets.get());
    family.kept = sets.get();
    family.knownT = in.readVarLong();
    family.usedT = in.readVarLong();
    family.members = (int) in.readSigned();
    family.ends = new int[Math.max(family.members, 0)];
    for (int member = 0; member < family.members; member++) {
      family.ends[member] = family.start(member) + in.readVarInt();
    }
    family.bytes = in.readRaw(family.start(family.ends.length));
    return family;
  }

  synchronized int heapBytes() {
    return OVERHEAD_BYTES + bytes.length + Integer.BYTES * ends.length;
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
      if (!family.kept.get(a)) {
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
        BitSet fewer = (BitSet) family.kept.clone();
        fewer.clear(a);
        family.kept = fewer;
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
