package dev.varve.index.run.write;

import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Order;
import dev.varve.model.VarveException;
import dev.varve.storage.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * Holds the orders of a run against each other: EAVT says, by count and digest, what each of the
 * others must hold. An instance is for one thread, and instances add up.
 */
public final class OrderCheck {
  /** Hashes rows, to be summed. */
  public interface Digest {
    long of(DatomRows rows, int i);

    /** Hashes the pointer that AEVT has for a long value. Takes each of EAVT's, in order. */
    long ofPointerTo(DatomRows rows, int i);
  }

  /** The {@link DatomDigest} that is stored with a run. */
  private static final Digest STORED =
      new Digest() {
        @Override
        public long of(DatomRows rows, int i) {
          return digest(rows, i, LongValues.isPointer(rows, i) ? 0 : rows.bytesHash(i));
        }

        @Override
        public long ofPointerTo(DatomRows rows, int i) {
          return digest(rows, i, 0);
        }
      };

  private static final int ORDERS = 4;

  private final Layout layout;
  private final Digest hash;
  private final long[] expectedCounts = new long[ORDERS];
  private final long[] expectedDigests = new long[ORDERS];
  private final long[] counts = new long[ORDERS];
  private final long[] digests = new long[ORDERS];
  private final @Nullable DatomRows[] lastBlocks = new DatomRows[2 * ORDERS];

  public OrderCheck(Layout layout) {
    this(layout, STORED);
  }

  public OrderCheck(Layout layout, Digest hash) {
    this.layout = layout;
    this.hash = hash;
  }

  /** Takes a section's next block. */
  public void see(Order order, int section, DatomRows rows) {
    DatomRows before = lastBlocks[section];
    boolean sorted = before == null || order.compare(before, before.size - 1, rows, 0) <= 0;
    lastBlocks[section] = rows;
    for (int i = 0; i < rows.size; i++) {
      sorted &= i == 0 || order.compare(rows, i - 1, rows, i) <= 0;
      long digest = hash.of(rows, i);
      counts[order.code]++;
      digests[order.code] += digest;
      if (order == Order.EAVT) {
        expect(Order.EAVT, digest);
        expect(Order.AEVT, LongValues.isLong(rows, i) ? hash.ofPointerTo(rows, i) : digest);
        if (layout.holds(Order.AVET, rows.a[i])) {
          expect(Order.AVET, digest);
        }
        if (layout.holds(Order.VAET, rows.a[i])) {
          expect(Order.VAET, digest);
        }
      }
    }
    if (!sorted) {
      throw VarveException.corrupt(order + " is out of order near entity " + rows.e[0]);
    }
  }

  public void add(OrderCheck other) {
    for (int i = 0; i < ORDERS; i++) {
      expectedCounts[i] += other.expectedCounts[i];
      expectedDigests[i] += other.expectedDigests[i];
      counts[i] += other.counts[i];
      digests[i] += other.digests[i];
    }
  }

  public long digestOfEavt() {
    return digests[Order.EAVT.code];
  }

  /** Throws unless every order agrees with EAVT, and EAVT with the given figures. */
  public void check(SegmentId.Job job, long datoms, long digest) {
    expectedCounts[Order.EAVT.code] = datoms;
    expectedDigests[Order.EAVT.code] = digest;
    for (Order order : Order.values()) {
      int i = order.code;
      if (counts[i] != expectedCounts[i] || digests[i] != expectedDigests[i]) {
        throw VarveException.corrupt(
            "the %s of %s has %d datoms with the digest %d, and should have %d with %d"
                .formatted(
                    order, job, counts[i], digests[i], expectedCounts[i], expectedDigests[i]));
      }
    }
  }

  private void expect(Order order, long digest) {
    expectedCounts[order.code]++;
    expectedDigests[order.code] += digest;
  }

  private static long digest(DatomRows rows, int i, long valueHash) {
    return DatomDigest.of(rows.e[i], rows.a[i], valueHash, rows.t(i), rows.added(i));
  }
}
