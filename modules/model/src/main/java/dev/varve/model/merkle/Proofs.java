package dev.varve.model.merkle;

import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;

/**
 * Inclusion and consistency proofs. A proof is the hashes of the subtrees on a path, in the RFC's
 * order, and the path depends only on sizes, so prover and verifier work it out alike.
 */
public final class Proofs {
  private Proofs() {}

  /** Returns the subtrees whose hashes prove that a leaf is in the tree of a size. */
  public static List<Subtree> inclusionPath(long leaf, long size) {
    if (leaf < 0 || leaf >= size) {
      throw VarveException.invalid("a tree of " + size + " leaves has no leaf " + leaf);
    }
    List<Subtree> path = new ArrayList<>();
    Subtree at = new Subtree(0, size);
    while (at.to() - at.from() > 1) {
      at = descend(at, leaf, path);
    }
    return path.reversed();
  }

  /** Returns the subtrees whose hashes prove that one tree is the start of a larger one. */
  public static List<Subtree> consistencyPath(long oldSize, long size) {
    if (oldSize < 0 || oldSize > size) {
      throw VarveException.invalid("a tree of " + oldSize + " leaves cannot grow to " + size);
    }
    if (oldSize == 0) {
      return List.of();
    }
    List<Subtree> path = new ArrayList<>();
    Subtree at = new Subtree(0, size);
    while (at.to() != oldSize) {
      at = descend(at, oldSize - 1, path);
    }
    // The verifier already has the hash of a subtree that is the whole of the old tree.
    if (at.from() > 0) {
      path.add(at);
    }
    return path.reversed();
  }

  /** Returns the child that holds a leaf, and adds the other to the path. */
  private static Subtree descend(Subtree parent, long leaf, List<Subtree> path) {
    Subtree left = new Subtree(parent.from(), parent.split());
    Subtree right = new Subtree(parent.split(), parent.to());
    path.add(leaf < left.to() ? right : left);
    return leaf < left.to() ? left : right;
  }

  /** Tells whether a proof shows a leaf with this hash and index in the tree with this root. */
  public static boolean includes(Hash root, long size, long leaf, Hash leafHash, List<Hash> proof) {
    if (leaf < 0 || leaf >= size) {
      return false;
    }
    List<Subtree> path = inclusionPath(leaf, size);
    return path.size() == proof.size() && climb(leafHash, leaf, size, path, proof).equals(root);
  }

  /** Tells whether a proof shows that the older tree is the start of the newer. */
  public static boolean consistent(
      Hash oldRoot, long oldSize, Hash root, long size, List<Hash> proof) {
    if (oldSize < 0 || oldSize > size) {
      return false;
    }
    List<Subtree> path = consistencyPath(oldSize, size);
    if (path.size() != proof.size()) {
      return false;
    }
    if (oldSize == 0) {
      return oldRoot.equals(Hash.EMPTY) && (size > 0 || root.equals(Hash.EMPTY));
    }
    int given = !path.isEmpty() && path.getFirst().to() == oldSize ? 1 : 0;
    Hash start = given == 1 ? proof.getFirst() : oldRoot;
    List<Subtree> siblings = path.subList(given, path.size());
    List<Hash> hashes = proof.subList(given, proof.size());
    return climb(start, oldSize - 1, oldSize, siblings, hashes).equals(oldRoot)
        && climb(start, oldSize - 1, size, siblings, hashes).equals(root);
  }

  /** Hashes upwards from a node that holds a leaf, passing over siblings beyond a size. */
  private static Hash climb(
      Hash start, long leaf, long size, List<Subtree> siblings, List<Hash> hashes) {
    Hash hash = start;
    for (int i = 0; i < siblings.size(); i++) {
      Subtree sibling = siblings.get(i);
      if (sibling.to() <= leaf) {
        hash = Hash.node(hashes.get(i), hash);
      } else if (sibling.to() <= size) {
        hash = Hash.node(hash, hashes.get(i));
      }
    }
    return hash;
  }
}
