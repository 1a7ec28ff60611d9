package dev.varve.db.novelty;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.Key;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import java.util.Arrays;
import java.util.BitSet;

/** The hash links of one frame, before they join a {@link Chunk}. The appender reuses one. */
public final class Links {
  /** Each link is a hash and its first datom's entity, in {@link #wide}. */
  static final int WIDE = 2;

  /** Each link is its first value's offset, its attribute * 2 + added, and a count of datoms. */
  static final int NARROW = 3;

  private static final int MOST_KEPT = 1 << 16;

  long[] wide = new long[64 * WIDE];
  int[] narrow = new int[64 * NARROW];
  int size;

  /** The attribute of each datom. */
  final IntArrayList attributes = new IntArrayList();

  /** The families of which the frame gives a member an owner outside. */
  public final LongArrayList breached = new LongArrayList();

  public boolean shapesSchema;
  public long lastFamily;

  /**
   * Walks a frame without decoding it. Each family gets one link, to its stretch of the frame.
   *
   * @param linked the attributes whose values get links
   */
  public void read(Frame frame, Schema schema, BitSet linked) {
    size = 0;
    attributes.elementsCount = 0;
    breached.elementsCount = 0;
    shapesSchema = false;
    lastFamily = 0;
    byte[] bytes = frame.bytes();
    long e = Ids.NONE;
    int familyLink = -1;
    int narrowLink = -1;
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (at.e() != e) {
        if (Ids.isTransaction(at.e())) {
          familyLink = -1;
          narrowLink = add(Key.hash(Key.Kind.ENTITY, at.e()), at, 0);
        } else if (Key.sliceOf(at.e()) != Key.sliceOf(e)) {
          if (familyLink < 0 || Ids.family(at.e()) != lastFamily) {
            lastFamily = Ids.family(at.e());
            familyLink = add(Key.hash(Key.Kind.FAMILY, lastFamily), at, 0);
          }
          narrowLink = Key.hasLinkedSlice(at.e()) ? add(Key.slice(at.e()).hash(), at, 0) : -1;
        }
        e = at.e();
      }
      lengthen(familyLink);
      lengthen(narrowLink);
      int a = at.a();
      attributes.add(a);
      shapesSchema |= BuiltIns.shapesSchema(a);
      if (linked.get(a)) {
        add(Key.valueHash(a, bytes, at.valueStart(), at.valueEnd()), at, 1);
        if (Datoms.isRef(a, schema)) {
          long target = new ByteReader(bytes, at.valueStart() + 1, at.valueEnd()).readSigned();
          add(Key.hash(Key.Kind.REFS, target), at, 1);
          if (Ids.family(target) != Ids.family(e) && mayOwn(a, schema)) {
            breached.add(Ids.family(target));
          }
        }
      }
    }
  }

  /** Tells whether an attribute is a component's, or has been. */
  public static boolean mayOwn(int a, Schema schema) {
    return !schema.attributeOf(a).componentFlips().isEmpty();
  }

  /** Lets go of what a large frame needed, which is in no budget. */
  public void shrink() {
    if (size > MOST_KEPT || attributes.size() > MOST_KEPT) {
      wide = new long[64 * WIDE];
      narrow = new int[64 * NARROW];
      attributes.release();
      breached.release();
      size = 0;
    }
  }

  private int add(long hash, Frame.Cursor at, int datoms) {
    if (size * WIDE == wide.length) {
      // In this order, a second try mends a first for which the heap ran out.
      narrow = Arrays.copyOf(narrow, 2 * size * NARROW);
      wide = Arrays.copyOf(wide, 2 * wide.length);
    }
    wide[size * WIDE] = hash;
    wide[size * WIDE + 1] = at.e();
    narrow[size * NARROW] = at.valueStart();
    narrow[size * NARROW + 1] = at.a() * 2 + (at.added() ? 1 : 0);
    narrow[size * NARROW + 2] = datoms;
    return size++;
  }

  private void lengthen(int link) {
    if (link >= 0) {
      narrow[link * NARROW + 2]++;
    }
  }
}
