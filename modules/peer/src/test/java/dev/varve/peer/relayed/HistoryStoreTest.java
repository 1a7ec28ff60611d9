package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Hold;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.peer.relayed.PeerCache.Held;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever the store returns is a key's true history up to its t, and the store keeps its bound.
 */
class HistoryStoreTest {
  private static final int LAST_T = 12;

  /** An empty table stays even when the bound is 0. */
  private static final long LEAST_BYTES = new HistoryStore(0).heapBytes();

  /** The true history of a key, as of each t. */
  private record Truth(Key key, List<History> byT, List<byte[]> packedByT) {
    static Truth of(Key key, Random random, int valueBytes) {
      List<History> byT = new ArrayList<>(List.of(History.EMPTY));
      for (long t = 1; t <= LAST_T; t++) {
        History history = byT.getLast();
        if (random.nextBoolean()) {
          String value = (key + " at " + t).repeat(1 + random.nextInt(1 + valueBytes / 64));
          Datom datom = new Datom(Ids.of(7, random.nextInt(3)), BuiltIns.DOC, value, t, true);
          history = history.followedBy(History.EMPTY.plus(List.of(datom)));
        }
        byT.add(history);
      }
      return new Truth(key, byT, byT.stream().map(History::pack).toList());
    }

    Held at(int t) {
      return new Held(key, byT.get(t), t);
    }

    void check(Held held) {
      if (!held.key().equals(key)
          || !Arrays.equals(held.history().pack(), packedByT.get((int) held.coversT()))) {
        throw new AssertionError("wrong history of " + key + " at " + held.coversT());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3000, 20_000, 300_000, 2 << 20, 64 << 20})
  void oneThreadSeesTheLongestThatWasPutOrNothing(long maxBytes) {
    Random random = new Random(maxBytes);
    List<Truth> truths = truths(random, 600);
    HistoryStore store = new HistoryStore(maxBytes);
    long bound = maxBytes;
    for (int step = 0; step < 20_000; step++) {
      Truth truth = truths.get(random.nextInt(1 + random.nextInt(truths.size())));
      Held before = store.get(truth.key);
      Held put = truth.at(random.nextInt(LAST_T + 1));
      store.put(put, random.nextBoolean());
      Held after = store.get(truth.key);
      if (after != null) {
        truth.check(after);
        // Making room may have evicted a shorter one, and there may be no room for a longer one.
        assertThat(after.coversT()).isIn(put.coversT(), before == null ? -1 : before.coversT());
        assertThat(after.coversT()).isGreaterThanOrEqualTo(before == null ? 0 : before.coversT());
      }
      if (bound >= 1 << 20) {
        assertThat(after.coversT()).isGreaterThanOrEqualTo(put.coversT());
      }
      if (random.nextInt(300) == 0) {
        bound = random.nextInt(3) == 0 ? maxBytes : maxBytes >> random.nextInt(10);
        store.resize(bound);
      }
      assertThat(store.bytes()).isLessThanOrEqualTo(store.heapBytes());
      assertThat(store.heapBytes()).isLessThanOrEqualTo(Math.max(bound, LEAST_BYTES));
    }
    store.resize(0);
    assertThat(store.bytes()).isZero();
    assertThat(store.heapBytes()).isEqualTo(LEAST_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, 120_000, 1 << 20})
  void readersNeverSeePagesThatAreBeingOverwrittenOrMoved(long maxBytes) {
    List<Truth> truths = truths(new Random(maxBytes), (int) (maxBytes / 1500));
    HistoryStore store = new HistoryStore(maxBytes);
    AtomicBoolean done = new AtomicBoolean();
    LongAdder hits = new LongAdder();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> readers = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        Random random = new Random(i);
        Runnable reader =
            () -> {
              while (!done.get() || hits.sum() == 0) {
                Truth truth = truths.get(random.nextInt(truths.size()));
                Held held = store.get(truth.key);
                if (held != null) {
                  truth.check(held);
                  hits.increment();
                } else if (random.nextInt(8) == 0) {
                  store.put(truth.at(random.nextInt(LAST_T + 1)), false);
                }
              }
            };
        readers.add(CompletableFuture.runAsync(reader, threads));
      }
      try {
        Random random = new Random(-1);
        for (int step = 0; step < 100_000; step++) {
          store.put(truths.get(random.nextInt(truths.size())).at(step % (LAST_T + 1)), true);
          if (step % 100 == 50) {
            store.resize(step % 200 == 50 ? maxBytes >> random.nextInt(5) : maxBytes);
          }
        }
      } finally {
        done.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  @Test
  void aHitDoesNotWaitForAWriter() {
    HistoryStore store = new HistoryStore(1 << 20);
    List<Truth> truths = plain(100);
    truths.forEach(truth -> store.put(truth.at(LAST_T), false));
    synchronized (store) {
      CompletableFuture.runAsync(() -> truths.forEach(truth -> truth.check(store.get(truth.key))))
          .join();
    }
  }

  @Test
  void shrinkingKeepsWhatIsInUseWhereverItLay() {
    HistoryStore store = new HistoryStore(8 << 20);
    List<Truth> truths = plain(2000);
    truths.forEach(truth -> store.put(truth.at(LAST_T), false));
    store.resize(7 << 20);
    assertThat(store.all()).hasSize(truths.size());

    List<Truth> used = truths.subList(1900, 2000);
    used.forEach(truth -> store.get(truth.key));
    store.resize(1_200_000);
    assertThat(store.heapBytes()).isLessThanOrEqualTo(1_200_000);
    store.resize(8 << 20);
    used.forEach(truth -> truth.check(store.get(truth.key)));
  }

  @Test
  void aLargeHistoryIsOneObjectAndOneTooLargeEvictsNothing() {
    HistoryStore store = new HistoryStore(1 << 20);
    Held large = ofSize(Key.family(1), Hold.LARGE_BYTES);
    store.put(large, false);
    store.put(ofSize(Key.family(2), 1 << 20), true);
    assertThat(store.get(Key.family(2))).isNull();
    assertThat(store.get(Key.family(1)).history()).isSameAs(large.history());
  }

  @Test
  void aGiantTakesThePlaceOfItsBeginning() {
    HistoryStore store = new HistoryStore(100_000);
    store.put(ofSize(Key.family(1), 100), false);
    store.put(new Held(Key.family(1), History.GIANT, Long.MAX_VALUE), false);
    plain(4).forEach(truth -> store.put(truth.at(1), false));
    assertThat(store.get(Key.family(1)).history().isGiant()).isTrue();
  }

  @Test
  void keysWithOneHashAreNotTakenForEachOther() {
    HistoryStore store = new HistoryStore(1 << 20);
    Key first = Key.value(BuiltIns.DOC, "one");
    Key second = new Key(first.kind(), first.id(), "two", first.hash());
    store.put(ofSize(first, 100), false);
    assertThat(store.get(second)).isNull();
    store.put(new Held(second, History.EMPTY, 9), false);
    assertThat(store.get(first)).isNull();

    Key family = Key.family(1);
    store.put(ofSize(family, 100), false);
    store.put(new Held(new Key(family.kind(), 2, null, family.hash()), History.EMPTY, 9), false);
    assertThat(store.get(family)).isNull();
  }

  private static Held ofSize(Key key, int bytes) {
    Datom datom = new Datom(Ids.of(7, 0), BuiltIns.DOC, "x".repeat(bytes), 1, true);
    return new Held(key, History.EMPTY.plus(List.of(datom)), 1);
  }

  private static List<Truth> plain(int count) {
    Random random = new Random(count);
    return IntStream.range(100, 100 + count)
        .mapToObj(i -> Truth.of(Key.family(i), random, 300))
        .toList();
  }

  /** Keys of several kinds, of which one in fifty grows too large for pages. */
  private static List<Truth> truths(Random random, int count) {
    List<Truth> truths = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      Key key = List.of(Key.family(i), Key.refs(i), Key.value(BuiltIns.DOC, "v" + i)).get(i % 3);
      truths.add(Truth.of(key, random, i % 50 == 0 ? 30_000 : 1 << random.nextInt(12)));
    }
    return truths;
  }
}
