package dev.varve.db;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.Key;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.LargeBlocks;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each shard has one document among many small facts, so the run's directory does not show it. */
class RareLargeValuesTest {
  private static final int DOCUMENTS = 50;
  private static final int DOCUMENT_BYTES = 512 << 10;
  private static final int MIDDLING_BYTES = 300;
  private static final int MIDDLING_VALUES = 3000;
  private static final int SMALL_FACTS = 1000;
  private static final int MANY_SMALL_FACTS = 30_000;

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final RealStorage storage = new RealStorage(host, RunConfig.defaults());
  private final Ledger ledger = new Ledger();
  private final List<Runs.Read> families = new ArrayList<>();

  @Test
  void aBatchKeepsNoMoreThanMayStartTogether() {
    Runs runs = write(true, SMALL_FACTS);
    for (int done = 0; done < DOCUMENTS; ) {
      long before = figure("run_fetched_bytes");
      for (Runs.Fetched found : host.await(fetch(runs, families.subList(done, DOCUMENTS)))) {
        assertThat(found.datoms().equals(expected(families.get(done++)))).isTrue();
      }
      assertThat(figure("run_fetched_bytes") - before).isLessThan(LargeBlocks.TOGETHER_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aScanAsksForRoomBeforeItTakesADocument(boolean startsItsFamily) {
    Runs runs = write(startsItsFamily, SMALL_FACTS);
    AtomicLong room = new AtomicLong();
    Runs.Read family = families.get(DOCUMENTS / 2);

    assertThat(Ledger.list(runs.scan(family, room::set)).equals(expected(family))).isTrue();
    assertThat(room.get()).isGreaterThan(DOCUMENT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_FACTS, MANY_SMALL_FACTS})
  void aBatchIsWholeWhenDocumentsEndTheirFamilies(int smallFacts) {
    Runs runs = write(false, smallFacts);

    for (int done = 0; done < DOCUMENTS; ) {
      for (Runs.Fetched found : host.await(fetch(runs, families.subList(done, DOCUMENTS)))) {
        assertThat(found.datoms().equals(expected(families.get(done++)))).isTrue();
      }
    }
  }

  @Test
  void aScanAsksForRoomBeforeADocumentThatFollowsManyFacts() {
    Runs runs = write(false, MANY_SMALL_FACTS);
    AtomicLong room = new AtomicLong();

    assertThat(Ledger.list(runs.scan(families.get(DOCUMENTS / 2), room::set))).isNotEmpty();
    assertThat(room.get()).isGreaterThan(DOCUMENT_BYTES);
  }

  @Test
  void aCrowdOfFetchesCountsDocumentsThatFollowManyFacts() {
    write(false, MANY_SMALL_FACTS);
    Runs runs = storage.open(DbConfig.defaults()).runs();
    host.heap().export(host.metrics());
    AtomicLong mostHeld = new AtomicLong();
    storage.beforeRead = () -> mostHeld.accumulateAndGet(figure("heap_held_bytes"), Math::max);

    var fetches = families.stream().map(family -> fetch(runs, List.of(family))).toList();
    for (int i = 0; i < DOCUMENTS; i++) {
      List<Datom> found = host.await(fetches.get(i)).getFirst().datoms();
      assertThat(found.equals(expected(families.get(i)))).isTrue();
    }
    assertThat(mostHeld.get()).isBetween((long) DOCUMENT_BYTES, 6 * LargeBlocks.TOGETHER_BYTES);
  }

  /** No block of these families is large, so only their rows show what they take. */
  @Test
  void aCrowdOfFetchesCountsFamiliesOfManyMiddlingValues() {
    Random random = new Random(1);
    byte[] body = new byte[MIDDLING_BYTES];
    for (long family = 2; family < 2 + DOCUMENTS; family++) {
      for (int member = 0; member < MIDDLING_VALUES; member++) {
        random.nextBytes(body);
        ledger.set(Ids.of(family, member), BODY, Base64.getEncoder().encodeToString(body));
      }
      ledger.commit();
      families.add(new Runs.Read(Key.family(family).scan(), 0, ledger.t(), false));
    }
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Runs runs = storage.open(DbConfig.defaults()).runs();
    host.heap().export(host.metrics());
    AtomicLong mostHeld = new AtomicLong();
    storage.beforeRead = () -> mostHeld.accumulateAndGet(figure("heap_held_bytes"), Math::max);

    var fetches = families.stream().map(family -> fetch(runs, List.of(family))).toList();
    for (int i = 0; i < DOCUMENTS; i++) {
      List<Datom> found = host.await(fetches.get(i)).getFirst().datoms();
      assertThat(found.equals(expected(families.get(i)))).isTrue();
    }
    assertThat(mostHeld.get())
        .isBetween((long) MIDDLING_VALUES * MIDDLING_BYTES, 6 * LargeBlocks.TOGETHER_BYTES);
    assertThat(figure("heap_held_bytes")).isLessThan(1 << 20);
  }

  private Runs write(boolean documentStartsItsFamily, int smallFacts) {
    Random random = new Random(1);
    byte[] body = new byte[DOCUMENT_BYTES];
    RunConfig config = RunConfig.defaults();
    for (long shard = 0; shard < DOCUMENTS; shard++) {
      long family = shard * config.familiesPerShard() + 2;
      long document = Ids.of(family, documentStartsItsFamily ? 0 : 2);
      for (long tag = 0; tag < smallFacts; tag++) {
        ledger.set(Ids.of(family, 1), TAGS, smallFacts == SMALL_FACTS ? tag : random.nextLong());
      }
      random.nextBytes(body);
      ledger.set(document, BODY, Base64.getEncoder().encodeToString(body)).commit();
      Scan scan = Scan.all(Index.EAVT).entities(Ids.of(family, 0), Ids.of(family + 1, 0) - 1);
      families.add(new Runs.Read(scan, 0, ledger.t(), false));
    }
    return storage.flush(ledger.frames, ledger.schema(ledger.t()));
  }

  private static CompletableFuture<List<Runs.Fetched>> fetch(Runs runs, List<Runs.Read> reads) {
    return runs.fetch(reads, 1 << 15);
  }

  private List<Datom> expected(Runs.Read read) {
    return ledger.history(read.scan(), 0, read.upToT());
  }

  private long figure(String name) {
    return host.metrics().values().get(name).longValue();
  }
}
