package dev.varve.db.history;

import dev.varve.model.Attribute;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The history of a whole that has only grown, with its values left where they lie in the layers.
 * Such a whole is one family. Each member became a component by its first datom, of a member made
 * before it, and has stayed one. Its history is then just the family's datoms, oldest first, which
 * takes a third of the time that following the components does.
 */
public final class Timeline {
  /** A row's place among those read takes so many bits of its sort key. */
  private static final int PLACE_BITS = 15;

  private static final long NEVER = Long.MAX_VALUE;

  // The parts of a row.
  private static final int MEMBER = 0;
  private static final int HEAD = 1;
  private static final int LAYER = 2;
  private static final int VALUE = 3;
  private static final int VALUE_END = 4;
  private static final int PARTS = 5;

  private final Layer[] layers;
  private final long root;
  private final long birthT;
  private final int[] rows;

  /** For each row its t, counted from the family's birth, and then its place. */
  private final long[] order;

  private int size;

  /** For each member, when it became a component, and when it was first written. */
  private final long[] joinedT;

  private final long[] firstT;

  private Timeline(History family, long root, int members) {
    this.layers = family.layers;
    this.root = root;
    birthT = layers[0].firstT;
    rows = new int[PARTS * family.datoms()];
    order = new long[family.datoms()];
    joinedT = new long[members];
    firstT = new long[members];
    Arrays.fill(joinedT, 1, members, NEVER);
    Arrays.fill(firstT, NEVER);
  }

  /**
   * Lists the rows from one transaction to another, or returns null if the whole is not such a one,
   * or is long.
   *
   * @param family all of the root's family, up to {@code upToT} at least
   * @param a the only attribute wanted, or {@link Scan#ANY}
   * @param schema as of {@code upToT}
   */
  public static @Nullable Timeline of(
      History family, long root, int a, long fromT, long upToT, Schema schema) {
    long last = root;
    for (Layer layer : family.layers) {
      last = Math.max(last, layer.entities[layer.entities.length - 1]);
    }
    if (Ids.member(root) != 0
        || family.layers.length == 0
        || Math.max(family.datoms(), last - root) >= 1 << PLACE_BITS
        || family.lastT() - family.layers[0].firstT >= Long.MAX_VALUE >>> PLACE_BITS) {
      return null;
    }
    Timeline whole = new Timeline(family, root, (int) (last - root) + 1);
    for (int i = 0; i < family.layers.length && family.layers[i].firstT <= upToT; i++) {
      int start = whole.size;
      for (int place = 0; place < family.layers[i].entities.length; place++) {
        if (!whole.read(i, place, a, fromT, upToT, schema)) {
          return null;
        }
      }
      // A layer has its datoms by entity and attribute, which is their order within a transaction.
      Arrays.sort(whole.order, start, whole.size);
    }
    for (int member = 0; member < whole.firstT.length; member++) {
      if (whole.firstT[member] < whole.joinedT[member]) {
        return null;
      }
    }
    return whole;
  }

  public int size() {
    return size;
  }

  public long t(int row) {
    return birthT + (order[row] >>> PLACE_BITS);
  }

  public long e(int row) {
    return root + rows[start(row) + MEMBER];
  }

  public int a(int row) {
    return rows[start(row) + HEAD] >> 1;
  }

  public boolean added(int row) {
    return (rows[start(row) + HEAD] & 1) != 0;
  }

  /** Writes a row's value as {@link ValueCodec} would. */
  public void writeValue(int row, ByteWriter out) {
    int at = start(row);
    int value = rows[at + VALUE];
    out.writeRaw(layers[rows[at + LAYER]].bytes, value, rows[at + VALUE_END] - value);
  }

  private int start(int row) {
    return PARTS * (int) (order[row] & ((1 << PLACE_BITS) - 1));
  }

  /** Takes one entity's datoms from a layer, and tells whether the whole has still only grown. */
  private boolean read(int layer, int place, int only, long fromT, long upToT, Schema schema) {
    int member = (int) (layers[layer].entities[place] - root);
    Layer.Groups group = layers[layer].groups(place, null);
    for (int a = -1; (a = group.nextInAll(a)) != Layer.Groups.END; ) {
      Attribute attribute = schema.attribute(a);
      ByteReader in = group.entries();
      for (long stamp;
          in.position() < group.end() && (stamp = group.readStamp()) >>> 1 <= upToT; ) {
        long t = stamp >>> 1;
        int value = in.position();
        if (attribute == null) {
          return false;
        } else if (attribute.componentFlips().isEmpty()) {
          ValueCodec.skip(in);
        } else if ((stamp & 1) == 0 || !join(member, attribute, (Long) ValueCodec.read(in), t)) {
          return false;
        }
        firstT[member] = Math.min(firstT[member], t);
        if (t >= fromT && (only == Scan.ANY || only == a)) {
          int at = PARTS * size;
          rows[at + MEMBER] = member;
          rows[at + HEAD] = a << 1 | (int) (stamp & 1);
          rows[at + LAYER] = layer;
          rows[at + VALUE] = value;
          rows[at + VALUE_END] = in.position();
          order[size] = (t - birthT) << PLACE_BITS | size;
          size++;
        }
      }
    }
    return true;
  }

  private boolean join(int owner, Attribute by, long part, long t) {
    long member = part - root;
    if (member <= owner
        || member >= joinedT.length
        || by.componentFlips().size() > 1
        || by.componentFlips().getFirst() > t) {
      return false;
    }
    joinedT[(int) member] = Math.min(joinedT[(int) member], t);
    return true;
  }
}
