package dev.varve.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.History;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int MEMBERS = 5;

  @Test
  void everyFamilyReadsAsItWasWrittenAtAnyT() {
    FamilyStore store = new FamilyStore(new Pages(1 << 20), 1 << 20, 1 << 18);
    Random random = new Random(1);
    Map<Long, List<Long>> written = new HashMap<>();
    for (long t = 1; t <= 2000; t++) {
      long family = 1L + random.nextInt(8);
      assertThat(Changes.append(store, change(family, t))).isTrue();
      List<Long> times = written.computeIfAbsent(family, _ -> new ArrayList<>());
      times.add(t);
      long then = times.get(random.nextInt(times.size()));
      long e = entity(family, then);
      assertThat(valueAt(store.read(family), e, then)).isEqualTo(text(family, then));
      assertThat(
              valueAt(
                  Ids.member(e) == 0 ? store.firstMember(family, Changes.A) : store.read(family),
                  e,
                  then))
          .isEqualTo(text(family, then));
      assertThat(Objects.requireNonNull(store.read(family)).datoms()).isEqualTo(times.size());
    }
    assertThat(Objects.requireNonNull(store.read(1)).layers()).hasSizeLessThan(6);
  }

  @Test
  void theFamilyWrittenOrTouchedLongestAgoMakesRoomHoweverOftenItIsRead() {
    // Each takes a page for its directory and one for its layer. A write needs two more.
    FamilyStore store = new FamilyStore(new Pages(32L * Pages.PAGE_BYTES), 1 << 20, 1 << 18);
    long t = 0;
    for (long family : new long[] {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 1, 16, 17}) {
      Changes.append(store, new Datom(Ids.of(family, 0), Changes.A, "x", ++t, true));
      var _ = store.read(3);
      store.touch(2, t);
    }
    assertThat(LongStream.rangeClosed(1, 17).filter(family -> !store.holds(family)))
        .containsExactly(3L);
  }

  @Test
  void aLoadedFamilyIsCutByTimeAndCompressedAndLosesNothing() {
    FamilyStore store = new FamilyStore(new Pages(1 << 22), 1 << 20, 1 << 20);
    for (long family = 1; family <= 60; family++) {
      List<Datom> datoms = new ArrayList<>();
      for (long t = 1; t <= family * family; t++) {
        datoms.add(change(family, t));
      }
      FamilyRecord whole = FamilyRecord.of(PackedDatoms.byEntity(datoms), Schema.BUILT_IN);
      assertThat(store.put(whole, 0)).isTrue();
      datoms.add(change(family, 5000));
      Changes.append(store, datoms.getLast());
      Changes.append(store, datoms.getLast());

      datoms.sort(Index.EAVT.historyOrder());
      History read = Objects.requireNonNull(store.read(family));
      assertThat(read.changes(Scan.family(family), -1, 5000)).isEqualTo(datoms);
      if (family > 30) {
        assertThat(whole.header().parts()).hasSizeBetween(6, 13);
        assertThat(whole.layers()).hasSizeLessThan(read.heapBytes() / 2);
      }
    }
  }

  @Test
  void aFamilyThatOutgrowsTheLimitIsDroppedWithItsPages() {
    FamilyStore store = new FamilyStore(new Pages(1 << 20), 1 << 20, 4096);
    long t = 1;
    while (Changes.append(store, change(1, t))) {
      t++;
    }
    assertThat(t).isGreaterThan(10);
    assertThat(store.read(1)).isNull();
    assertThat(store.usedBytes()).isZero();
  }

  @Test
  void itsIndexStaysWithinItsHeap() {
    FamilyStore store =
        new FamilyStore(new Pages(1 << 20), 10L * FamilyStore.FAMILY_HEAP_BYTES, 1 << 18);
    LongStream.rangeClosed(1, 100).forEach(family -> Changes.append(store, change(family, family)));
    assertThat(store.size()).isEqualTo(10);
  }

  /** The store is so small that a page is reused within a few writes. */
  @Test
  void readersNeverSeeAPageThatWasReused() throws Exception {
    FamilyStore store = new FamilyStore(new Pages(32 << 10), 1 << 20, 4096);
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
              assertSavedWhole(store, family);
            }
            return reads;
          };
      List<Future<Long>> readers = Stream.generate(() -> threads.submit(reader)).limit(3).toList();
      try {
        Random random = new Random(2);
        for (long t = 1; t <= 200_000; t++) {
          long family = 1L + random.nextInt(12);
          Changes.append(store, change(family, t));
        }
      } finally {
        writing.set(false);
      }
      for (Future<Long> reads : readers) {
        assertThat(reads.get()).isPositive();
      }
    }
  }

  /** This is how a family gets into the saved cache, and to another relay. */
  private static void assertSavedWhole(FamilyStore store, long family) {
    ByteWriter out = new ByteWriter();
    FamilyHeader header = store.write(family, out);
    if (header != null) {
      byte[] saved = FamilyRecord.read(new ByteReader(out.toArray())).layers();
      ByteWriter layers = new ByteWriter();
      for (int i = 0; i < header.parts().size(); i++) {
        int start = header.start(i);
        layers.writeRaw(
            Arrays.copyOfRange(saved, start, start + header.parts().get(i).packedBytes()));
      }
      long t = header.lastT();
      assertThat(valueAt(History.unpack(layers.toArray()), entity(family, t), t))
          .isEqualTo(text(family, t));
    }
  }

  private static Datom change(long family, long t) {
    return new Datom(entity(family, t), Changes.A, text(family, t), t, true);
  }

  private static long entity(long family, long t) {
    return Ids.of(family, (int) (t % MEMBERS));
  }

  private static String text(long family, long t) {
    return (family + " at " + t + ";").repeat(1 + (int) (t % 13));
  }

  private static Object valueAt(@Nullable History history, long e, long t) {
    return Objects.requireNonNull(history).facts(e, Changes.A, t, Schema.BUILT_IN).getFirst().v();
  }
}
