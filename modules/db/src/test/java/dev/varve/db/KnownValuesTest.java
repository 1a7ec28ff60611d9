package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownValuesTest {
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);
  private final Random random = new Random(1);

  @Test
  void aCrowdedTableAnswersAsTheLogDoesAtAnyT() {
    KnownValues known = new KnownValues(2000);
    for (int step = 0; step < 400; step++) {
      long e = entity();
      String body = "note " + step;
      ledger.set(e, Ledger.BODY, body).commit();
      if (random.nextInt(4) == 0) {
        ledger.retract(e, Ledger.BODY, body).commit();
      }
      Runs runs = storage.index(ledger.t());
      long t = random.nextBoolean() ? ledger.t() : random.nextLong(ledger.t() + 1);
      List<Runs.Seek> seeks =
          IntStream.range(0, 6)
              .mapToObj(_ ->
                  new Runs.Seek(
                      entity(), Ledger.BODY, random.nextBoolean() ? 0 : random.nextLong(t + 1)))
              .toList();
      List<Datom> expected = new ArrayList<>();
      for (Runs.Seek seek : seeks) {
        List<Datom> history = ledger.history(Scan.entity(seek.e(), seek.a()), seek.afterT(), t);
        expected.addAll(history.subList(Math.max(0, history.size() - 1), history.size()));
      }
      assertThat(known.latest(runs, seeks, t)).isCompletedWithValue(expected);
    }
  }

  @Test
  void aValueThatItHasCostsNoFetch() {
    long e = entity();
    ledger.set(e, Ledger.BODY, "first").commit();
    Runs runs = storage.index(ledger.t());
    KnownValues known = new KnownValues(2000);
    List<Runs.Seek> seeks = List.of(new Runs.Seek(e, Ledger.BODY, 0));
    known.latest(runs, seeks, ledger.t()).join();
    int fetches = storage.fetches.get();
    assertThat(known.latest(runs, seeks, ledger.t()).join())
        .extracting(Datom::v)
        .containsExactly("first");
    assertThat(storage.fetches).hasValue(fetches);
  }

  private long entity() {
    return Ids.of(1 + random.nextInt(20), 0);
  }
}
