package dev.varve.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.History;
import dev.varve.db.history.Layer;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FamilyStoreTest {
  /** Any attribute of the built-in schema that holds one string will do. */
  private static final int A = BuiltIns.TX_REASON;

  private static final int MEMBERS = 5;

  @Test
  void everyFamilyReadsAsItWasWrittenAtAnyT() {
    FamilyStore store = new FamilyStore(new Pages(1 << 20, null), null, 1 << 20, 1 << 18);
    Random random = new Random(1);
    Map<Long, List<Long>> written = new HashMap<>();
    for (long t = 1; t <= 2000; t++) {
      long family = 1L + random.nextInt(8);
      assertThat(store.append(family, change(family, t))).isTrue();
      List<Long> times = written.computeIfAbsent(family, _ -> new ArrayList<>());
      times.add(t);
      long then = times.get(random.nextInt(times.size()));
      long e = entity(family, then);
      assertThat(valueAt(store.read(family), e, then)).isEqualTo(text(family, then));
      assertThat(valueAt(store.read(family, e), e, then)).isEqualTo(text(family, then));
      assertThat(Objects.requireNonNull(store.read(family)).datoms()).isEqualTo(times.size());
    }
    assertThat(Objects.requireNonNull(store.read(1)).layers()).hasSizeLessThan(6);
  }

  @Test
  void theFamilyWrittenLongestAgoMakesRoomHoweverOftenItIsRead() {
    FamilyStore store =
        new FamilyStore(new Pages(16L * Pages.PAGE_BYTES, null), null, 1 << 20, 1 << 18);
    for (long family = 1; family <= 15; family++) {
      store.append(family, change(family, family));
    }
    store.append(1, change(1, 16));
    assertThat(store.read(2)).isNotNull();
    store.append(16, change(16, 17));
    store.append(17, change(17, 18));
    assertThat(LongStream.rangeClosed(1, 17).filter(family -> !store.holds(family)))
        .containsExactly(2L);
  }

  @Test
  void aFamilyThatOutgrowsTheLimitIsDroppedWithItsPages() {
    FamilyStore store = new FamilyStore(new Pages(1 << 20, null), null, 1 << 20, 4096);
    long t = 1;
    while (store.append(1, change(1, t))) {
      t++;
    }
    assertThat(t).isGreaterThan(10);
    assertThat(store.read(1)).isNull();
    assertThat(store.usedBytes()).isZero();
  }

  @Test
  void itsIndexStaysWithinItsHeap() {
    FamilyStore store = new FamilyStore(new Pages(1 << 20, null), null, 10 * 256, 1 << 18);
    LongStream.rangeClosed(1, 100).forEach(family -> store.append(family, change(family, family)));
    assertThat(store.size()).isEqualTo(10);
  }

  /** The store is so small that a page is reused within a few writes. */
  @Test
  void readersNeverSeeAPageThatWasReused() throws Exception {
    FamilyStore store =
        new FamilyStore(new Pages(64L * Pages.PAGE_BYTES, null), null, 1 << 20, 4096);
    AtomicBoolean writing = new AtomicBoolean(true);
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      Callable<Long> reader =
          () -> {
            long reads = 0;
            for (long family = 1; writing.get() || reads == 0; family = family % 12 + 1) {
              History history = store.read(family);
              if (history != null) {
                long t = history.lastT();
                assertThat(valueAt(history, entity(family, t), t)).isEqualTo(text(family, t));
                reads++;
              }
            }
            return reads;
          };
      List<Future<Long>> readers = Stream.generate(() -> threads.submit(reader)).limit(3).toList();
      try {
        Random random = new Random(2);
        for (long t = 1; t <= 200_000; t++) {
          long family = 1L + random.nextInt(12);
          store.append(family, change(family, t));
        }
      } finally {
        writing.set(false);
      }
      for (Future<Long> reads : readers) {
        assertThat(reads.get()).isPositive();
      }
    }
  }

  private static Layer change(long family, long t) {
    Datom datom = new Datom(entity(family, t), A, text(family, t), t, true);
    return Layer.of(PackedDatoms.of(List.of(datom)), 0, 1);
  }

  private static long entity(long family, long t) {
    return Ids.of(family, (int) (t % MEMBERS));
  }

  private static String text(long family, long t) {
    return (family + " at " + t + ";").repeat(1 + (int) (t % 13));
  }

  private static Object valueAt(@Nullable History history, long e, long t) {
    return Objects.requireNonNull(history).facts(e, A, t, Schema.BUILT_IN).getFirst().v();
  }
}
