package dev.varve.index.run.write;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sketches one attribute's values. A summary takes 4.7 KB, and a task may meet every attribute, so
 * the first values are only listed.
 */
final class ValueSketch {
  record Summary(UltraLogLog distinct, Frequent frequent) {
    void count(long hash, long token) {
      distinct.add(hash);
      frequent.count(token, 1);
    }
  }

  private static final int MOST_LISTED = 128;

  /** Each value's hash, then its token. */
  private long[] listed = {};

  private int size;
  private @Nullable Summary summary;

  void count(long hash, long token) {
    if (summary != null || size == 2 * MOST_LISTED) {
      summarise().count(hash, token);
      return;
    }
    if (size == listed.length) {
      listed = Arrays.copyOf(listed, Math.max(4, 2 * size));
    }
    listed[size++] = hash;
    listed[size++] = token;
  }

  void add(ValueSketch other) {
    for (int i = 0; i < other.size; i += 2) {
      count(other.listed[i], other.listed[i + 1]);
    }
    if (other.summary != null) {
      summarise().distinct.add(other.summary.distinct);
      summarise().frequent.add(other.summary.frequent);
    }
  }

  Summary summary() {
    if (summary != null) {
      return summary;
    }
    Summary made = new Summary(UltraLogLog.create(9), new Frequent());
    for (int i = 0; i < size; i += 2) {
      made.count(listed[i], listed[i + 1]);
    }
    return made;
  }

  private Summary summarise() {
    if (summary == null) {
      summary = summary();
      listed = new long[0];
      size = 0;
    }
    return summary;
  }
}
