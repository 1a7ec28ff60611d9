package dev.varve.model.merkle;

import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * All that must be known of a tree to add leaves to it.
 *
 * @param size the number of leaves
 * @param peaks the hashes of its largest full subtrees, left to right: one for each bit of the size
 */
public record Frontier(long size, List<Hash> peaks) {
  public static final Frontier EMPTY = new Frontier(0, List.of());

  public Frontier {
    if (size < 0 || peaks.size() != Long.bitCount(size)) {
      throw VarveException.invalid(
          "a tree of " + size + " leaves cannot have " + peaks.size() + " peaks");
    }
  }

  public Frontier plus(Hash leaf) {
    int kept = peaks.size() - Long.numberOfTrailingZeros(size + 1);
    List<Hash> next = new ArrayList<>(kept + 1);
    next.addAll(peaks.subList(0, kept));
    next.add(fold(kept, peaks.size(), leaf));
    return new Frontier(size + 1, Collections.unmodifiableList(next));
  }

  /** Adds the transactions that follow this tree's last. */
  public Frontier plus(List<Frame> frames) {
    Frontier tree = this;
    for (Frame frame : frames) {
      if (frame.t() != tree.size + 1) {
        throw VarveException.corrupt(
            "transaction " + frame.t() + " cannot follow transaction " + tree.size);
      }
      tree = tree.plus(Hash.leaf(frame.bytes()));
    }
    return tree;
  }

  /** Returns the hash of the whole tree. */
  public Hash root() {
    return size == 0 ? Hash.EMPTY : fold(0, peaks.size() - 1, peaks.getLast());
  }

  /** Returns the hash of a subtree whose last leaf is the one that follows this tree. */
  public Hash hash(Subtree subtree, Hash nextLeaf) {
    if (subtree.to() != size + 1) {
      throw VarveException.invalid(subtree + " does not end just after leaf " + (size - 1));
    }
    return fold(Long.bitCount(subtree.from()), peaks.size(), nextLeaf);
  }

  private Hash fold(int fromPeak, int toPeak, Hash rightmost) {
    Hash hash = rightmost;
    for (int i = toPeak - 1; i >= fromPeak; i--) {
      hash = Hash.node(peaks.get(i), hash);
    }
    return hash;
  }
}
