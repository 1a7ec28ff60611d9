package dev.varve.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FreePagesTest {
  private static final int PAGES = 3000;

  @Test
  void aRequestGetsFreePagesFromTheShortestRunThatFitsOrElseFromTheLongest() {
    FreePages pages = new FreePages();
    pages.add(0, PAGES);
    BitSet free = new BitSet();
    free.set(0, PAGES);
    List<int[]> used = new ArrayList<>();
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int left = 1 + random.nextInt(step % 4 == 0 ? 200 : 8);
      while (pages.size() < left + step % 1000) {
        int[] range = used.remove(random.nextInt(used.size()));
        pages.add(range[0], range[1]);
        free.set(range[0], range[1]);
      }
      assertThat(pages.hasRun(left)).isEqualTo(lengths(free).last() >= left);
      int[] runs = pages.take(left);
      for (int i = 0; i < runs.length; i += 2) {
        NavigableSet<Integer> lengths = lengths(free);
        int length = free.nextClearBit(runs[i]) - runs[i];
        assertThat(length).isEqualTo(lengths.ceiling(Math.min(left, lengths.last())));
        assertThat(runs[i + 1]).isEqualTo(Math.min(left, length));
        free.clear(runs[i], runs[i] + runs[i + 1]);
        used.add(new int[] {runs[i], runs[i] + runs[i + 1]});
        left -= runs[i + 1];
      }
      assertThat(left).isZero();
      assertThat(pages.size()).isEqualTo(free.cardinality());
    }
  }

  private static NavigableSet<Integer> lengths(BitSet free) {
    NavigableSet<Integer> lengths = new TreeSet<>();
    for (int at = free.nextSetBit(0); at >= 0; at = free.nextSetBit(free.nextClearBit(at))) {
      lengths.add(free.nextClearBit(at) - at);
    }
    return lengths;
  }
}
