package dev.varve.db.novelty;

import dev.varve.db.history.Key;
import dev.varve.model.ByteReader;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.ValueCodec;
import dev.varve.runtime.HeapBudget;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Consecutive frames and their {@link Links}, in arrays of fixed size that are dropped together.
 *
 * <p>The links of one hash form a chain, newest first, whose head is in an open-addressed table.
 * The one appender writes a link before it publishes it as a head, so readers take no lock. They
 * may meet frames that are newer than their basis, and pass over them.
 */
public final class Chunk {
  private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int PAGE = 1024;
  private static final int FRAME_OVERHEAD_BYTES = 64;

  final long firstT;

  private final Frame[] frames;

  /** How many datoms come before each frame. */
  private final int[] datomsBefore;

  /**
   * One more than the newest link of a hash, or 0. The bits above {@link #mask} are taken from the
   * hash, so that looking for an absent one touches no link.
   */
  private final int[] heads;

  private final int mask;
  private final long[] wide;
  private final int[] narrow;
  private final int[] previous;
  private final int[] frameOf;

  /** In pages, since an attribute's id may be as high as a million. */
  private final int[][] datomsByAttribute = new int[Ids.MEMBERS_PER_FAMILY / PAGE][];

  private volatile int frameCount;
  private volatile int linkCount;
  private volatile long heapBytes;

  /** Takes no more frames. Guarded as appending is. */
  boolean closed;

  /** Keeps a pass that reads ahead, so that a frame's cache misses overlap. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  Chunk(long firstT, int links) {
    this.firstT = firstT;
    frames = new Frame[links / 4 + 1];
    datomsBefore = new int[frames.length + 1];
    heads = new int[Integer.highestOneBit(4 * links - 1)];
    mask = heads.length - 1;
    wide = new long[links * Links.WIDE];
    narrow = new int[links * Links.NARROW];
    previous = new int[links];
    frameOf = new int[links];
    heapBytes = 8L * frames.length + 4L * heads.length + 36L * links;
  }

  boolean hasRoom(Links links) {
    return !closed && frameCount < frames.length && linkCount + links.size <= previous.length;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one appender.
  void append(Frame frame, Links links) {
    // The heap may run out, so all that takes any comes before the first link.
    long frameBytes = HeapBudget.footprint(frame.bytes().length) + FRAME_OVERHEAD_BYTES;
    for (int i = 0; i < links.attributes.size(); i++) {
      int page = links.attributes.get(i) / PAGE;
      if (datomsByAttribute[page] == null) {
        datomsByAttribute[page] = new int[PAGE];
        heapBytes += 4L * PAGE;
      }
    }
    int place = frameCount;
    int first = linkCount;
    frames[place] = frame;
    datomsBefore[place + 1] = datomsBefore[place] + frame.datomCount();
    System.arraycopy(links.wide, 0, wide, first * Links.WIDE, links.size * Links.WIDE);
    System.arraycopy(links.narrow, 0, narrow, first * Links.NARROW, links.size * Links.NARROW);
    for (int link = first; link < first + links.size; link++) {
      touched += heads[high(hash(link)) & mask];
    }
    for (int link = first; link < first + links.size; link++) {
      long hash = hash(link);
      int slot = high(hash) & mask;
      while (!endsSearch(heads[slot], hash)) {
        slot = (slot + 1) & mask;
      }
      previous[link] = (heads[slot] & mask) - 1;
      frameOf[link] = place;
      HEADS.setRelease(heads, slot, (high(hash) & ~mask) | (link + 1));
    }
    for (int i = 0; i < links.attributes.size(); i++) {
      int a = links.attributes.get(i);

      datomsByAttribute[a / PAGE][a % PAGE]++;
    }
    heapBytes += frameBytes;
    linkCount = first + links.size;
    frameCount = place + 1;
  }

  long lastT() {
    return firstT + frameCount - 1;
  }

  int links() {
    return linkCount;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Returns those of its frames that are in ({@code afterT}, {@code upToT}]. */
  List<Frame> frames(long afterT, long upToT) {
    return Arrays.asList(frames).subList(framesUpTo(Math.min(afterT, upToT)), framesUpTo(upToT));
  }

  int datoms(long afterT, long upToT) {
    return datomsBefore[framesUpTo(upToT)] - datomsBefore[framesUpTo(Math.min(afterT, upToT))];
  }

  int datomsOf(int a) {
    int[] page = datomsByAttribute[a / PAGE];
    return page == null ? 0 : page[a % PAGE];
  }

  /** Returns the newest link of a hash, or -1. */
  int head(long hash) {
    for (int slot = high(hash) & mask; ; slot = (slot + 1) & mask) {
      int head = (int) HEADS.getAcquire(heads, slot);
      if (endsSearch(head, hash)) {
        return (head & mask) - 1;
      }
    }
  }

  /** Returns the next older link of the same hash, or -1. */
  int previous(int link) {
    return previous[link];
  }

  long t(int link) {
    return firstT + frameOf[link];
  }

  /**
   * Decodes the datoms of a link that a scan contains. It reads the layout of {@link Frame}.
   *
   * @return false if the visitor did
   */
  boolean decode(int link, Scan scan, Predicate<Datom> visitor) {
    byte[] bytes = frames[frameOf[link]].bytes();
    ByteReader in = new ByteReader(bytes, narrow[link * Links.NARROW], bytes.length);
    long e = wide[link * Links.WIDE + 1];
    int attributeAndAdded = narrow[link * Links.NARROW + 1];
    for (int left = narrow[link * Links.NARROW + 2]; e <= scan.lastE(); ) {
      if (e < scan.firstE() || (scan.a() != Scan.ANY && scan.a() != attributeAndAdded >>> 1)) {
        ValueCodec.skip(in);
      } else {
        Datom datom =
            new Datom(
                e,
                attributeAndAdded >>> 1,
                ValueCodec.read(in),
                t(link),
                (attributeAndAdded & 1) != 0);
        if (scan.contains(datom) && !visitor.test(datom)) {
          return false;
        }
      }
      if (--left == 0) {
        break;
      }
      e += in.readVarLong();
      attributeAndAdded = in.readVarInt();
    }
    return true;
  }

  /**
   * Reports, once each, the hashes of some {@link Key#topic topics} that have links in ({@code
   * afterT}, {@code upToT}].
   */
  public void forEachHash(BitSet topics, long afterT, long upToT, LongConsumer action) {
    int end = linkCount;
    for (int link = Search.first(end, i -> t(i) > afterT); link < end && t(link) <= upToT; link++) {
      if (topics.get(Key.topic(hash(link), narrow[link * Links.NARROW + 1] >>> 1))
          && (previous[link] < 0 || t(previous[link]) <= afterT)) {
        action.accept(hash(link));
      }
    }
  }

  private long hash(int link) {
    return wide[link * Links.WIDE];
  }

  private boolean endsSearch(int head, long hash) {
    return head == 0 || (((head ^ high(hash)) & ~mask) == 0 && hash((head & mask) - 1) == hash);
  }

  private static int high(long hash) {
    return (int) (hash >>> 32);
  }

  private int framesUpTo(long t) {
    return Math.clamp(t - firstT + 1, 0, frameCount);
  }
}
