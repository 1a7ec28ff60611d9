package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.db.changes.Changes;
import dev.varve.db.memory.Allowance;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A claim of 30,000 notes over real runs, where a family is giant from 16,384 datoms on. */
class GiantClaimTest {
  private static final long CLAIM = Ids.of(1, 0);
  private static final int NOTE_COUNT = 30_000;
  private static final PullPattern WHOLE = PullPattern.parse("[*]");

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private final RealStorage storage = new RealStorage(host, RunConfig.defaults());

  @BeforeEach
  void writeTheClaim() {
    ledger.set(CLAIM, Ledger.NUMBER, "C-1").set(Ids.of(2, 0), Ledger.NUMBER, "C-2");
    for (int note = 1; note <= NOTE_COUNT; note++) {
      ledger.set(CLAIM, Ledger.NOTES, CLAIM + note).set(CLAIM + note, Ledger.BODY, "note " + note);
      if (note % 10_000 == 0) {
        ledger.commit();
      }
    }
  }

  @Test
  void itIsReadBySliceFromRunsAndNoveltyAlike() {
    storage.flush(ledger.frames.subList(0, 3), ledger.schema(3));
    Db db = open(16 << 20);

    List<?> notes = (List<?>) Pull.pull(db, WHOLE, CLAIM).get(new Keyword("claim/notes"));

    assertThat(notes).hasSize(NOTE_COUNT);
    for (int note = 1; note <= NOTE_COUNT; note++) {
      assertThat(notes.get(note - 1))
          .isEqualTo(
              Map.of(PullPattern.ID, CLAIM + note, new Keyword("note/body"), "note " + note));
    }
    // The slices, and one by one the members that share a slice with the giant root.
    assertThat(host.metrics().values().get("db_fetched_keys")).isLessThan(1024.0 + 40);
    assertThat(Changes.diff(db.asOf(2), db, CLAIM)).hasSize(40_000);
    assertThat(host.metrics().values().get("db_read_bytes")).isZero();
  }

  @Test
  void readingItsListAgainAndAgainTakesTheMemoryOfOneRead() {
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Db db = open(16 << 20).asOf(2);
    long[] again = new long[50];
    Arrays.fill(again, CLAIM);

    assertThat(Pull.pullMany(db, PullPattern.parse("[[:claim/notes :limit 1]]"), again))
        .hasSize(50)
        .doesNotContainNull();
    assertThat(host.metrics().values().get("db_read_bytes")).isZero();
  }

  @Test
  void manyPagesOfItsHistoryTakeTheFetchesOfAFewWalks() {
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    // This cache holds nothing, so every walk fetches what it reads.
    Db db =
        ledger.feed(storage.open(new DbConfig(1, 1 << 20, 1 << 14, 1 << 10, 1 << 14, 64 << 20)));
    List<Datom> whole =
        Changes.history(db, CLAIM, Scan.ANY, true, Changes.Start.at(0), 100_000).datoms();
    double oneWalk = host.metrics().values().get("db_fetched_keys");

    List<Datom> paged = new ArrayList<>();
    for (Changes.Start start = Changes.Start.at(0); start != null; ) {
      Changes.Page page = Changes.history(db, CLAIM, Scan.ANY, true, start, 1000);
      paged.addAll(page.datoms());
      start = page.next();
    }

    assertThat(paged).hasSize(2 * NOTE_COUNT + 1).isEqualTo(whole);
    assertThat(host.metrics().values().get("db_fetched_keys")).isLessThanOrEqualTo(3 * oneWalk);
  }

  @Test
  void itIsNotReadWholeToLearnThatItExists() {
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Db db = open(1 << 20);

    assertThat(Pull.pull(db, PullPattern.parse("[:party/name]"), CLAIM)).isEmpty();
    assertThat(db.attributesOf(CLAIM))
        .toIterable()
        .containsExactlyInAnyOrder(Ledger.NUMBER, Ledger.NOTES);
  }

  @Test
  void whatCannotFitAloneIsTooLarge() {
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Db db = open(3 << 20);

    for (Runnable read : largeReads(db)) {
      assertThatThrownBy(read::run)
          .hasMessage("this read needs over 3 MiB of memory: ask for less, or in pages");
    }
    assertThat(host.metrics().values().get("db_read_bytes")).isZero();
  }

  @Test
  void whileOneLargeReadRunsOthersAreRefusedAndSmallOnesAreNot() {
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Db db = open(16 << 20);

    try (Allowance running = db.allowance()) {
      running.take(8 << 20);
      for (Runnable read : largeReads(db)) {
        assertThatThrownBy(read::run)
            .hasMessage("other large reads hold 8 MiB of this peer's memory: try again");
      }
      running.take(8 << 20);
      assertThat(
              Changes.history(db, CLAIM, Ledger.NOTES, false, Changes.Start.at(0), 2000).datoms())
          .hasSize(2000);
    }
    largeReads(db).forEach(Runnable::run);
  }

  @Test
  void ofSeveralReadsThatGrowInStepOneFinishes() {
    Db db = open(16 << 20);
    List<Allowance> running = new ArrayList<>(Stream.generate(db::allowance).limit(6).toList());

    for (int step = 0; step < 128; step++) {
      running.removeIf(read -> catchThrowable(() -> read.take(128 << 10)) != null);
    }

    assertThat(running).hasSize(1);
  }

  private static List<Runnable> largeReads(Db db) {
    return List.of(
        () -> Pull.pull(db, WHOLE, CLAIM),
        () -> Changes.history(db, CLAIM, Scan.ANY, true, Changes.Start.at(0), Integer.MAX_VALUE),
        () -> Changes.diff(db.asOf(1), db, CLAIM));
  }

  private Db open(long readBytes) {
    return ledger.feed(
        storage.open(new DbConfig(1 << 24, 1 << 20, 1 << 14, 1 << 10, 1 << 14, readBytes)));
  }
}
