package dev.varve.db.lists;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Field;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KnownValuesTest {
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);
  private final Random random = new Random(1);
  private final Host host = new LocalNetwork().host("peer", Role.PEER, new Address("p", 0), null);

  /** Its table of values has room for a dozen. */
  private final TieredDb db = TieredDb.empty(host, DbConfig.defaults().withCacheBytes(32_000));

  @AfterEach
  void stop() {
    host.close();
  }

  @Test
  void aCrowdedTableAnswersAsTheLogDoesAtAnyT() {
    for (int step = 0; step < 400; step++) {
      long e = entity();
      String body = "note " + step;
      ledger.set(e, Ledger.BODY, body).commit();
      if (random.nextInt(4) == 0) {
        ledger.retract(e, Ledger.BODY, body).commit();
      }
      db.adopt(storage.index(ledger.t()));
      long t = random.nextBoolean() ? ledger.t() : random.nextLong(ledger.t() + 1);
      List<Field> fields =
          IntStream.range(0, 6).mapToObj(_ -> new Field(entity(), Ledger.BODY)).toList();
      Map<Field, List<Datom>> expected = new HashMap<>();
      for (Field field : fields) {
        List<Datom> history = ledger.history(Scan.entity(field.e(), field.a()), 0, t);
        expected.put(
            field,
            history.isEmpty() || !history.getLast().added()
                ? List.of()
                : List.of(history.getLast()));
      }
      assertThat(db.values(fields, t)).isCompletedWithValue(expected);
    }
  }

  @Test
  void aValueThatItHasCostsNoFetch() {
    long e = entity();
    ledger.set(e, Ledger.BODY, "first").commit();
    db.adopt(storage.index(ledger.t()));
    Field field = new Field(e, Ledger.BODY);
    db.values(List.of(field), ledger.t()).join();
    int fetches = storage.fetches.get();
    assertThat(db.values(List.of(field), ledger.t()).join().get(field))
        .extracting(Datom::v)
        .containsExactly("first");
    assertThat(storage.fetches).hasValue(fetches);
  }

  private long entity() {
    return Ids.of(1 + random.nextInt(20), 0);
  }
}
