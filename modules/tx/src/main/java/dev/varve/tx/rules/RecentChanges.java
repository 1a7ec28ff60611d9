package dev.varve.tx.rules;

import com.carrotsearch.hppc.IntArrayList;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.tx.UniqueValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When each unique value and each family last changed, at the latest. It lets a writer trust what
 * was read from an older database. One thread writes it, before it appends the transaction, so any
 * thread finds here all the changes of a database value that it holds.
 *
 * <p>They share the cells of a fixed table by hash, so nothing is ever removed, and a collision
 * only causes a needless read. A cell has its newest hash and t, and the last t of any other hash.
 * It must see every transaction after the oldest plan's basis.
 */
public final class RecentChanges {
  private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(long[].class);

  /** Above these bits, a cell's first half has the top of a hash. Every t fits below them. */
  private static final int T_BITS = 52;

  private static final long T_MASK = (1L << T_BITS) - 1;

  private final long[] cells;

  /** Makes a table of 2^{@code bits} cells. */
  public RecentChanges(int bits) {
    cells = new long[2 << bits];
  }

  static int hash(UniqueValue value) {
    return hashOfFamily(value.hashCode());
  }

  static int hashOfFamily(long family) {
    return (int) ((family * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /**
   * Returns the hashes of all that some changes, in order of entity, and their key touch, except
   * families from one on.
   */
  static int[] hashes(List<Change> changes, @Nullable String key, long endFamily) {
    int[] hashes = new int[2 * changes.size() + 1];
    int size = 0;
    long family = -1;
    for (Change change : changes) {
      if (Ids.family(change.e()) != family && Ids.family(change.e()) < endFamily) {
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
      changed(hash, t);
    }
  }

  void changed(int hash, long t) {
    int cell = cell(hash);
    if (!matches(cells[cell], hash)) {
      cells[cell + 1] = cells[cell] & T_MASK;
    }
    CELLS.setRelease(cells, cell, (top(hash) & ~T_MASK) | t);
  }

  long lastT(int hash) {
    long newest = (long) CELLS.getAcquire(cells, cell(hash));
    return matches(newest, hash) ? newest & T_MASK : cells[cell(hash) + 1];
  }

  /** Brings some hashes' cells into this core's caches. No compiler drops an opaque read. */
  void prefetch(IntArrayList hashes) {
    for (int i = 0; i < hashes.size(); i++) {
      long unused = (long) CELLS.getOpaque(cells, cell(hashes.get(i)));
    }
  }

  private int cell(int hash) {
    return (hash << 1) & (cells.length - 1);
  }

  private static boolean matches(long newest, int hash) {
    return (newest ^ top(hash)) >>> T_BITS == 0;
  }

  private static long top(int hash) {
    return (long) hash << Integer.SIZE;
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
