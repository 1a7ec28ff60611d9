package dev.varve.relay.store;

import static dev.varve.relay.store.StampCache.PAGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StampCacheTest {
  private static final long LAST_T = 5 * PAGE + 7;

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("r", Role.RELAY);

  @Test
  void itGivesATransactionsOwnStampOrNoneHoweverOftenItHasFilled() {
    for (long bytes : new long[] {0, 1 << 20, 1 << 30}) {
      StampCache cache = new StampCache(bytes, 0);
      for (long t = 1; t <= LAST_T; t++) {
        add(cache, t);
        add(cache, t);
        assertRight(cache, t, LAST_T);
      }
      assertThat(cache.now().get(1) != null).isEqualTo(bytes == 1 << 30);
      for (long t = 1; t <= LAST_T; t++) {
        if (cache.now().get(t) != null) {
          assertRight(cache, t, LAST_T);
        } else {
          assertThat(cache.now().tAt(micros(t), LAST_T)).isIn(-1L, t);
        }
      }
      assertThat(cache.now().get(LAST_T + 1)).isNull();
      assertThat(cache.now().tAt(micros(LAST_T), LAST_T + 1)).isEqualTo(-1);
    }
  }

  /** The room decides how many pages each scan reads. */
  @ParameterizedTest
  @CsvSource({
    "1, 1024, 8292, 1",
    "1, 1024, 8192, 1",
    "1, 7, 8292, 3",
    "4, 1024, 4097, 1",
    "2, 20, 20480, 2",
    "3, 15, 16484, 2"
  })
  void itGrowsBackToTheFirstTransaction(int threads, long megabytes, long startT, int steps) {
    TieredDb db = filled();
    StampCache cache = new StampCache(megabytes << 20, startT);
    for (long t = startT + 1; t <= LAST_T; t++) {
      add(cache, t);
    }
    assertThat(cache.now().tAt(micros(5), LAST_T)).isEqualTo(-1);

    assertThat(loadAll(cache, db, threads)).isEqualTo(steps);

    for (long t = 1; t <= LAST_T; t++) {
      assertRight(cache, t, LAST_T);
      assertThat(cache.now().tAt(micros(t), LAST_T)).isEqualTo(t);
    }
    assertThat(cache.now().get(0)).isNull();
    assertThat(cache.now().tAt(micros(1) - 1, LAST_T)).isEqualTo(startT % PAGE == 0 ? -1 : 0);
    assertThat(cache.now().tAt(micros(9), 4)).isEqualTo(4);
  }

  @Test
  void itLoadsTheLatestThatFit() {
    StampCache cache = new StampCache(2 << 20, LAST_T);

    loadAll(cache, filled(), 4);

    assertThat(cache.firstT()).isBetween(2L * PAGE, LAST_T);
    for (long t = cache.firstT(); t <= LAST_T; t++) {
      assertRight(cache, t, LAST_T);
    }
  }

  @Test
  void itDoesNotLoadAgainWhatItHadToDrop() {
    TieredDb db = TieredDb.empty(host, DbConfig.defaults());
    StampCache cache = new StampCache(1 << 20, 0);
    for (long t = 1; t <= LAST_T; t++) {
      db.append(frame(t));
      add(cache, t);
    }

    assertThat(loadAll(cache, db, 1)).isZero();
  }

  private TieredDb filled() {
    TieredDb db = TieredDb.empty(host, DbConfig.defaults());
    for (long t = 1; t <= LAST_T; t++) {
      db.append(frame(t));
    }
    return db;
  }

  /** Returns in how many steps. */
  private int loadAll(StampCache cache, TieredDb db, int threads) {
    int steps = 0;
    while (world.run(() -> cache.loadEarlier(host, db.latest(), threads))) {
      steps++;
    }
    return steps;
  }

  private static void assertRight(StampCache cache, long t, long lastT) {
    StampCache.Pages now = cache.now();
    assertThat(now.tAt(micros(t) + 9, t)).isEqualTo(t);
    assertThat(now.tAt(micros(t), lastT)).isIn(-1L, t);
    ByteWriter out = now.get(t);
    assertThat(out == null).isEqualTo(isLong(t));
    if (out != null) {
      assertThat(out.toArray()).isEqualTo(StampCache.write(stamp(t)).toArray());
    }
  }

  private static void add(StampCache cache, long t) {
    cache.add(t, micros(t), PackedDatoms.of(frame(t)));
  }

  /** What a transaction says of another is no part of either stamp. */
  private static Frame frame(long t) {
    List<Datom> datoms = new ArrayList<>(stamp(t));
    if (t > 1) {
      datoms.addFirst(new Datom(Ids.transaction(t - 1), BuiltIns.TX_USER, "later", t, true));
    }
    return Frame.of(t, micros(t), datoms, Map.of(), 0);
  }

  private static List<Datom> stamp(long t) {
    long e = Ids.transaction(t);
    String reason = Changes.noise(t, isLong(t) ? 5000 : (int) (t % 200));
    return List.of(
        new Datom(e, BuiltIns.TX_INSTANT, Instants.ofMicros(micros(t)), t, true),
        new Datom(e, BuiltIns.TX_USER, Changes.noise(t % 300, (int) (t % 100)), t, true),
        new Datom(e, BuiltIns.TX_REASON, reason, t, true));
  }

  private static boolean isLong(long t) {
    return t % 1000 == 0;
  }

  private static long micros(long t) {
    return 10 * t;
  }
}
