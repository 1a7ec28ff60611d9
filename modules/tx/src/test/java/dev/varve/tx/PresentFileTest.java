package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.scan.NoRuns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.runtime.Contents;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.CurrentValueFile;
import dev.varve.tx.cache.Replay;
import dev.varve.tx.cache.Save;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of several blocks, whose families change between every two of them. */
class PresentFileTest {
  private static final UUID DATABASE = new UUID(0, 1);
  private static final long BYTES = 64 << 20;

  private final Ledger ledger = new Ledger(true, BYTES);
  private final CurrentValueCache original = (CurrentValueCache) ledger.live;
  private final CurrentValueCache copy =
      new CurrentValueCache(
          TieredDb.empty(ledger.host, DbConfig.defaults()), new NoRuns(), BYTES, ledger.host);
  private final List<Frame> log = new ArrayList<>();
  private final ByteWriter file = new ByteWriter();
  private final Random random = new Random(1);
  private final Map<String, ByteWriter> chunks = new HashMap<>();
  private int claims = 1000;
  private boolean own = true;
  private Fault beforeRead = () -> {};

  private interface Fault {
    void call() throws IOException;
  }

  @BeforeEach
  void write() throws IOException {
    commit(Ledger.CLAIMS);
    // A family keeps only the attributes that had been read when it was made or last loaded.
    commit("{:claim/number \"first\" :claim/amount 0M :claim/tags \"a\"}");
    commit("{:claim/number \"first\" :claim/amount 1M :claim/tags \"b\"}");
    change(3000);
    save(200);
  }

  @Test
  void theLogBringsEveryFamilyLevel() throws IOException {
    assertThat(chunkBytes()).isGreaterThan(1 << 20);
    restore();
    assertLevel();
  }

  @Test
  void anotherTransactorsChunksAreNotNeededOnceTheyAreCopied() throws IOException {
    own = false;
    restore();
    chunks.values().forEach(chunk -> Arrays.fill(chunk.buffer(), (byte) 0));
    assertLevel();
  }

  @Test
  void aSaveWritesWhatHasChangedAndChunksDoNotPileUp() throws IOException {
    settle();
    change(10);
    assertThat(save(0).bytes()).isLessThan(chunkBytes() / 10);
    for (int i = 0; i < 30; i++) {
      change(200);
      save(2);
      assertThat(chunkBytes()).isLessThan(3 * original.bytes());
    }
    save(200);
    restore();
    assertLevel();
  }

  @Test
  void aSaveThatIsNotKeptLeavesNoGapInTheNext() throws IOException {
    change(500);
    Set<String> before = Set.copyOf(chunks.keySet());
    draft(original, 0);
    chunks.keySet().retainAll(before);
    save(200);
    restore();
    assertLevel();
  }

  @Test
  void aChunkThatWasDeletedIsWrittenAgain() throws IOException {
    settle();
    chunks.clear();
    save(0);
    restore();
    assertLevel();
  }

  @Test
  void aRestoredPresentIsSavedWithoutReadingWhatHasNotChanged() throws IOException {
    settle();
    restore();
    assertThat(draft(copy, 0).bytes()).isLessThan(chunkBytes() / 10);
    assertLevel();
  }

  @Test
  void aSaveMovesUnreadFamiliesWithoutBringingThemIntoTheHeap() throws IOException {
    restore();
    moveEverything();
    AtomicInteger reads = new AtomicInteger();
    beforeRead = reads::incrementAndGet;
    assertLevel();
    assertThat(reads).hasValueGreaterThan(100);
  }

  @Test
  void unreadFamiliesOutliveASaveThatIsNotKept() throws IOException {
    restore();
    chunks.clear();
    draft(copy, 0);
    chunks.values().forEach(chunk -> Arrays.fill(chunk.buffer(), (byte) 0));
    assertLevel();
  }

  /** Saves the restored present to new chunks, and then ruins the old. */
  private void moveEverything() throws IOException {
    List<ByteWriter> old = List.copyOf(chunks.values());
    chunks.clear();
    draft(copy, 0).keep(source());
    old.forEach(chunk -> Arrays.fill(chunk.buffer(), (byte) 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedRecordIsUnknownUntilItsFamilyIsLoadedAgain(boolean moved) throws IOException {
    for (ByteWriter chunk : chunks.values()) {
      for (int at = 0; at < chunk.size(); at += 10_000) {
        chunk.buffer()[at] ^= 1;
      }
    }
    restore();
    if (moved) {
      moveEverything();
    }
    int tags =
        Objects.requireNonNull(ledger.db().schema().attribute(new Keyword("claim/tags"))).id();
    int unknown = 0;
    for (long family = 1; family < ledger.db().nextFamily(); family++) {
      long e = Ids.of(family, 0);
      if (copy.facts(e, tags) == null) {
        unknown++;
        copy.load(e, Scan.ANY);
      }
      assertThat(copy.facts(e, tags)).isEqualTo(original.facts(e, tags));
    }
    assertThat(unknown).isBetween(50, claims / 2);
  }

  @Test
  void aRecordThatCannotBeReadIsUnknownAndNotEmpty() throws IOException {
    beforeRead =
        () -> {
          throw new IOException("Input/output error");
        };
    restore();
    int tags = Objects.requireNonNull(ledger.db().attribute("claim/tags")).id();
    assertThat(copy.facts(Ids.of(1, 0), tags)).isNull();
    assertThat(copy.nextMember(1)).isNegative();
  }

  @Test
  void anErrorInTheMiddleOfAReadLeavesItsFamilyWhole() throws IOException {
    restore();
    beforeRead =
        () -> {
          throw new StackOverflowError();
        };
    assertThatThrownBy(() -> copy.facts(Ids.of(1, 0), Scan.ANY))
        .isInstanceOf(StackOverflowError.class);
    beforeRead = () -> {};
    assertLevel();
  }

  /** Lets the last transactions arrive while the file is read. */
  private void restore() throws IOException {
    int arrived = log.size() - 100;
    log.subList(0, arrived).forEach(copy::append);
    try (CurrentValueCache.Backlog backlog = copy.backlog()) {
      Replay replay = read(DATABASE);
      log.subList(Math.min((int) replay.afterT(), arrived), arrived).forEach(replay::apply);
      assertThat(replay.isLevel()).isFalse();
      log.subList(arrived, log.size()).forEach(copy::append);
      backlog.install(replay);
    }
  }

  private void assertLevel() {
    for (long family = 1; family < ledger.db().nextFamily(); family++) {
      long e = Ids.of(family, 0);
      assertThat(copy.nextMember(family)).isPositive().isEqualTo(original.nextMember(family));
      assertThat(copy.facts(e, Scan.ANY)).isEqualTo(original.facts(e, Scan.ANY));
    }
  }

  @Test
  void aFileOfAnotherDatabaseOrHistoryIsRefused() throws IOException {
    assertThatThrownBy(() -> read(new UUID(0, 2))).hasMessageContaining("another database");

    Ledger other = new Ledger(true, BYTES);
    other.tx(Ledger.CLAIMS);
    other.position = new Position(1, Ledger.NOW_MICROS + 1_000_000, true);
    List<Frame> otherLog = log.stream().skip(1).map(_ -> other.commit(Ledger.request(""))).toList();
    Replay replay = read(DATABASE);
    assertThatThrownBy(() -> otherLog.forEach(replay::apply))
        .hasMessageContaining("another transaction");
  }

  private Replay read(UUID database) throws IOException {
    return Objects.requireNonNull(CurrentValueFile.read(copy, database, 0, source()));
  }

  private CurrentValueFile.Source source() {
    return new CurrentValueFile.Source() {
      @Override
      public byte[] index(long at, int length) {
        return Arrays.copyOfRange(file.buffer(), (int) at, (int) at + length);
      }

      @Override
      public Contents chunk(String name, int bytes) {
        ByteWriter chunk = Objects.requireNonNull(chunks.get(name));
        return new Contents() {
          @Override
          public long size() {
            return bytes;
          }

          @Override
          public byte[] read(long at, int length) throws IOException {
            beforeRead.call();
            return Arrays.copyOfRange(chunk.buffer(), (int) at, (int) at + length);
          }
        };
      }

      @Override
      public boolean isOwn() {
        return own;
      }
    };
  }

  /** The first save writes what has changed, and the second empties the chunk that it left. */
  private void settle() throws IOException {
    save(0);
    save(0);
  }

  private Save save(int changes) throws IOException {
    Save save = draft(original, changes);
    chunks.keySet().retainAll(save.keep(source()));
    return save;
  }

  /** Makes so many transactions after each block of records. */
  private Save draft(CurrentValueCache present, int changes) throws IOException {
    file.truncate(0);
    return Save.write(
        present,
        DATABASE,
        random,
        new CurrentValueFile.Sink() {
          @Override
          public void index(ByteWriter bytes) {
            file.writeRaw(bytes.toArray());
          }

          @Override
          public void chunk(String name, ByteWriter bytes) {
            chunks.computeIfAbsent(name, _ -> new ByteWriter()).writeRaw(bytes.toArray());
            claims += changes / 10;
            change(changes);
          }

          @Override
          public boolean has(String name) {
            return chunks.containsKey(name);
          }
        });
  }

  private long chunkBytes() {
    return chunks.values().stream().mapToLong(ByteWriter::size).sum();
  }

  private void change(int transactions) {
    for (int i = 0; i < transactions; i++) {
      commit(
          "{:claim/number \"C%s\" :claim/amount %sM :claim/tags \"%s\" :claim/notes [{:note/body \"n\"}]}"
              .formatted(random.nextInt(claims), log.size(), log.size() + "x".repeat(500)));
    }
  }

  private void commit(String operations) {
    log.add(ledger.commit(Ledger.request(operations)));
  }
}
