package dev.varve.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile;
import dev.varve.linux.MappedFile;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.SharedMemory;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagesTest {
  /** A file whose folder has room for only so many bytes. */
  private static final class Cramped implements MappedFile {
    private final MemorySegment memory = MemorySegment.ofArray(new byte[8 << 20]);
    private long room;

    Cramped(long room) {
      this.room = room;
    }

    @Override
    public SharedMemory.Handle handle() {
      return new SharedMemory.Handle("cramped", 0);
    }

    @Override
    public MemorySegment memory() {
      return memory;
    }

    @Override
    public boolean reserve(long offset, long length) {
      room -= length;
      return room >= 0;
    }

    @Override
    public void close() {}
  }

  @Test
  void aFileThatWasEmptiedGivesNothingAndIsKnownToBeDamaged() {
    Cramped memory = new Cramped(8 << 20);
    SharedCache file = new SharedCache(memory, () -> 0, new Metrics());
    FamilyStore store = new FamilyStore(new Pages(8 << 20, file), 1 << 20, 1 << 20);
    store.shareIn(file.table);
    Changes.append(store, change(1, 1, 2000));
    assertThat(store.read(1)).isNotNull();
    assertThat(file.isDamaged()).isFalse();

    memory.memory().fill((byte) 0);

    assertThat(store.read(1)).isNull();
    assertThat(store.read(1, Ids.of(1, 0))).isNull();
    assertThat(file.isDamaged()).isTrue();
    assertThatThrownBy(() -> Changes.append(store, change(1, 2, 2000)))
        .hasMessageContaining("not as it was written");
  }

  /** Open families grow to some 30 KB each, close, and are pushed out, ten times the store over. */
  @Test
  void aFamilyLiesInFewRunsAfterLongUse() {
    FamilyStore store = new FamilyStore(new Pages(16 << 20, null), 1 << 24, 1 << 20);
    Random random = new Random(1);
    long[] open = LongStream.rangeClosed(1, 400).toArray();
    long nextFamily = open.length + 1L;
    for (long t = 1; t <= 400_000; t++) {
      int place = random.nextInt(open.length);
      open[place] = random.nextInt(60) == 0 ? nextFamily++ : open[place];
      Changes.append(store, change(open[place], t, 100 + random.nextInt(700)));
    }

    double runs =
        LongStream.of(open)
            .mapToInt(family ->
                Objects.requireNonNullElse(store.read(family, FamilyStore.Held::runCount), 0))
            .average()
            .orElseThrow();
    assertThat(runs).isLessThan(4);
    assertThat(store.usedBytes()).isGreaterThan(15 << 20);
  }

  @Test
  void reservingTakesOnlyWhatIsLackingAndStopsWhereTheFolderIsFull() {
    Cramped memory = new Cramped(5 << 20);
    Pages pages = new Pages(8 << 20, new SharedCache(memory, () -> 0, new Metrics()));

    pages.reserve(2 << 20).run();
    pages.reserve(2 << 20).run();
    assertThat(memory.room).isEqualTo(3 << 20);

    pages.reserve(1 << 30).run();
    assertThat(pages.available()).isEqualTo(Pages.needed(5 << 20));
  }

  @Test
  void aFolderThatFillsUpStopsTheStoreFromGrowing() {
    Metrics metrics = new Metrics();
    SharedCache file = new SharedCache(new Cramped(2 << 20), () -> 0, metrics);
    FamilyStore store = new FamilyStore(new Pages(8 << 20, file), 1 << 24, 1 << 20);
    store.shareIn(file.table);

    for (long family = 1; family <= 5000; family++) {
      assertThat(Changes.append(store, change(family, family, 1000))).isTrue();
    }

    assertThat(metrics.counts().get("relay_shared_refusals")).isPositive();
    assertThat(store.usedBytes()).isBetween(1L << 19, 2L << 20);
    assertThat(store.read(5000)).isNotNull();
    assertThat(store.read(1)).isNull();
  }

  @Test
  void aFolderWithNoRoomLeavesTheStoreEmpty() {
    SharedCache file = new SharedCache(new Cramped(0), () -> 0, new Metrics());
    FamilyStore store = new FamilyStore(new Pages(8 << 20, file), 1 << 24, 1 << 20);
    store.shareIn(file.table);

    assertThat(Changes.append(store, change(1, 1, 10))).isFalse();
    assertThat(store.size()).isZero();
  }

  @Test
  void aFullTableDropsOldHintsBeforeThePlacesOfFamilies() {
    SharedTable table = new SharedCache(new Cramped(8 << 20), () -> 0, new Metrics()).table;
    ByteWriter contents = new ByteWriter().writeRaw(new byte[200]);
    long family = Key.family(1).hash();
    table.put(family, CacheFile.Kind.PAGES, contents);

    for (long other = 2; other <= 20_000; other++) {
      table.put(Key.family(other).hash(), CacheFile.Kind.HINT, contents);
    }

    assertThat(table.has(family)).isTrue();
    assertThat(table.has(Key.family(2).hash())).isFalse();
    assertThat(table.has(Key.family(20_000).hash())).isTrue();
  }

  private static Datom change(long family, long t, int bytes) {
    return new Datom(
        Ids.of(family, (int) (t % 5)), BuiltIns.TX_REASON, Changes.noise(t, bytes), t, true);
  }
}
