package dev.varve.index.run;

import dev.varve.model.Schema;
import dev.varve.model.Search;
import java.util.List;
import java.util.function.Function;

/**
 * One version of the index as a single persistent tree for each section: a root, directories of
 * about 256 leaves, and leaves in the runs' own block format. Every node is a segment, and versions
 * share the nodes that a job left alone.
 */
public record Tree(
    long indexedT, Schema schema, long lastFamily, List<List<Directory>> sections, Node root) {
  /** A stored segment. An empty leaf has none. */
  record Node(long job, long id, int section) {}

  /** Holds the keys from its first up to the next leaf's. Equal keys are never parted. */
  record Leaf(byte[] firstKey, Node node, int rows, long lastT) {}

  record Directory(Node node, List<Leaf> leaves, long lastT) {
    byte[] firstKey() {
      return leaves.getFirst().firstKey();
    }
  }

  /** Returns the place of the item that holds a key. */
  static <T> int floor(List<T> items, Function<T, byte[]> firstKey, byte[] key) {
    return Math.max(
        0, Search.first(items.size(), i -> Key.compare(firstKey.apply(items.get(i)), key) > 0) - 1);
  }

  /** Returns the items that overlap a range of keys. */
  static <T> List<T> over(List<T> items, Function<T, byte[]> firstKey, KeyRange keys) {
    int end = Search.first(items.size(), i -> Key.compare(firstKey.apply(items.get(i)), keys.to()) >= 0);
    return items.subList(Math.min(end, floor(items, firstKey, keys.from())), end);
  }
}
