package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.db.NoRuns;
import dev.varve.db.TieredDb;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.codec.ByteWriter;
import dev.varve.tx.present.Present;
import dev.varve.tx.present.PresentFile;
import dev.varve.tx.present.Replay;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A file of several blocks, whose families change between every two of them. */
class PresentFileTest {
  private static final UUID DATABASE = new UUID(0, 1);
  private static final long BYTES = 64 << 20;

  private final Ledger ledger = new Ledger(true, BYTES);
  private final Present original = (Present) ledger.live;
  private final Present copy =
      new Present(
          TieredDb.empty(ledger.host, DbConfig.defaults()), new NoRuns(), BYTES, ledger.host);
  private final List<Frame> log = new ArrayList<>();
  private final ByteWriter file = new ByteWriter();
  private final Random random = new Random(1);
  private int claims = 1000;

  @BeforeEach
  void write() throws IOException {
    commit(Ledger.CLAIMS);
    // A family keeps only the attributes that had been read when it was made or last loaded.
    commit("{:claim/number \"first\" :claim/amount 0M :claim/tags \"a\"}");
    commit("{:claim/number \"first\" :claim/amount 1M :claim/tags \"b\"}");
    change(3000);
    PresentFile.write(
        original,
        DATABASE,
        7,
        bytes -> {
          file.writeRaw(bytes);
          claims += 20;
          change(200);
        });
  }

  @Test
  void theLogBringsEveryFamilyLevel() throws IOException {
    assertThat(file.size()).isGreaterThan(1 << 20);
    int arrived = log.size() - 500;
    log.subList(0, arrived).forEach(copy::append);
    try (Present.Backlog backlog = copy.backlog()) {
      Replay replay = read(DATABASE);
      log.subList((int) replay.afterT(), arrived).forEach(replay::apply);
      assertThat(replay.isLevel()).isFalse();
      log.subList(arrived, log.size()).forEach(copy::append);
      backlog.install(replay);
    }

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
    return Objects.requireNonNull(
        PresentFile.read(
            copy,
            database,
            0,
            (at, length) -> Arrays.copyOfRange(file.buffer(), (int) at, (int) at + length)));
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
