package dev.varve.tx;

import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When each unique value and each family last changed, at the latest. It lets a writer trust what
 * was read from an older database. One thread writes it, before it appends the transaction, so any
 * thread finds here all the changes of a database value that it holds.
 *
 * <p>They share the cells of a fixed table by hash, so nothing is ever removed, and a collision
 * only causes a needless read. It must see every transaction after the oldest plan's basis.
 */
public final class RecentChanges {
  private final long[] lastT;

  /** Makes a table of 2^{@code bits} cells. With 0 bits, any change spoils every earlier read. */
  public RecentChanges(int bits) {
    lastT = new long[1 << bits];
  }

  static int hash(UniqueValue value) {
    return hashOfFamily(value.hashCode());
  }

  static int hashOfFamily(long family) {
    return (int) ((family * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /** Returns the hashes of all that some changes, in order of entity, and their key touch. */
  static int[] hashes(List<Change> changes, @Nullable String key) {
    int[] hashes = new int[2 * changes.size() + 1];
    int size = 0;
    long family = -1;
    for (Change change : changes) {
      if (Ids.family(change.e()) != family) {
        family = Ids.family(change.e());
        hashes[size++] = hashOfFamily(family);
      }
      if (change.attribute().isUnique()) {
        hashes[size++] = hash(new UniqueValue(change.a(), change.v()));
      }
    }
    if (key != null) {
      hashes[size++] = hash(new UniqueValue(BuiltIns.TX_KEY, key));
    }
    return Arrays.copyOf(hashes, size);
  }

  void changed(int[] hashes, long t) {
    for (int hash : hashes) {
      lastT[hash & (lastT.length - 1)] = t;
    }
  }

  long lastT(int hash) {
    return lastT[hash & (lastT.length - 1)];
  }

  /** Has no early exit, so that the cache misses overlap. */
  long lastT(int[] hashes) {
    long last = 0;
    for (int hash : hashes) {
      last = Math.max(last, lastT(hash));
    }
    return last;
  }
}
