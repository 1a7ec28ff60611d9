package dev.varve.db.history;

import com.carrotsearch.hppc.IntArrayList;
import dev.varve.model.ByteReader;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a long group of a {@link Layer} that do not assert a value above all before them.
 * A list that mostly grows at its end has few, and its first values can then be read without the
 * rest. Immutable.
 */
final class Outliers {
  /** A shorter group is simply read. */
  static final int LEAST_ENTRIES = 1024;

  private static final int MOST = 1024;

  /** Where the group's entries start. */
  final int start;

  /** Where each of them starts, in order, or null if they are too many to be of use. */
  final int @Nullable [] offsets;

  /** Those of other groups of the same layer. */
  final @Nullable Outliers next;

  /** Reads a group's entries, from the reader's position up to an end. */
  Outliers(ByteReader in, int end, @Nullable Outliers next) {
    this.start = in.position();
    this.next = next;
    IntArrayList found = new IntArrayList();
    Object highest = null;
    while (in.position() < end && found.size() <= MOST) {
      int offset = in.position();
      boolean added = (in.readVarLong() & 1) != 0;
      Object value = ValueCodec.read(in);
      if (added && (highest == null || Values.compare(highest, value) < 0)) {
        highest = value;
      } else {
        found.add(offset);
      }
    }
    offsets = found.size() > MOST ? null : found.toArray();
  }
}
