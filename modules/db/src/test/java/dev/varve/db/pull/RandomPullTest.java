package dev.varve.db.pull;

import static dev.varve.db.Ledger.AMOUNT;
import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.FRIENDS;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.PARTY;
import static dev.varve.db.Ledger.STATUS;
import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.db.TieredDb;
import dev.varve.db.ViewDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.ReadMemory;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares pulls with {@link PullModel}, over random histories and patterns, from every source. */
class RandomPullTest {
  private static final int LATE = 140;
  private static final int WRITES = 40;
  private static final List<Integer> REFS = List.of(NOTES, PARTY, FRIENDS, LATE);

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySourceGivesWhatTheModelDoes(int seed) {
    random = new Random(seed);
    IntStream.range(0, WRITES).forEach(this::write);
    FakeStorage storage = new FakeStorage(ledger);
    storage.index(random.nextLong(1, ledger.t()));
    Db warm = ledger.feed(TieredDb.empty(host, DbConfig.defaults()));
    Db cold = ledger.feed(storage.open(host, DbConfig.defaults().withCacheBytes(0)));
    Db giant = ledger.feed(storage.open(host, new DbConfig(1 << 20, 1 << 20, 6, 2, 64, 80 << 20)));
    for (int i = 0; i < 60; i++) {
      long t = random.nextLong(2, ledger.t() + 1);
      long e = entity();
      PullModel.Pattern model = pattern(2);
      PullPattern pattern = PullPattern.parse(model.toString());
      Db then = warm.asOf(t);
      Map<String, Object> found = new LinkedHashMap<>();
      found.put("warm", Pull.pull(then, pattern, e));
      found.put("cold", Pull.pullMany(cold.asOf(t), pattern, entity(), e).getLast());
      found.put("giant", Pull.pull(giant.asOf(t), pattern, e));
      found.put("view", Pull.pull(new ViewDb(then, -1, false), pattern, e));
      found.put(
          "layers",
          Pull.pull(
              new Layers(then),
              then.schema(),
              t,
              null,
              new ReadMemory(80 << 20, host),
              pattern,
              e));
      if (then.schema().attribute(LATE) == null
          || warm.asOf(t - 1).schema().attribute(LATE) != null) {
        found.put(
            "with", Pull.pull(warm.asOf(t - 1).with(ledger.frames.get((int) t - 1)), pattern, e));
      }
      String expected = Edn.print(new PullModel(ledger, t, -1).pull(model, e));
      found.forEach((source, result) ->
          assertThat(Edn.print(result))
              .as("%s of %d at %d, %s", model, e, t, source)
              .isEqualTo(expected));
      long sinceT = random.nextLong(t);
      assertThat(Edn.print(Pull.pull(new ViewDb(then, sinceT, false), pattern, e)))
          .as("%s of %d at %d, since %d", model, e, t, sinceT)
          .isEqualTo(Edn.print(new PullModel(ledger, t, sinceT).pull(model, e)));
    }
  }

  /** Cuts each family's whole history into layers at random, and lacks some until asked twice. */
  private final class Layers implements Source {
    private final Db db;
    private final Map<Key, History> held = new HashMap<>();

    Layers(Db db) {
      this.db = db;
    }

    @Override
    public History peek(long e) {
      if (random.nextBoolean()) {
        fetch(new long[] {e});
      }
      return held.get(Key.holding(e));
    }

    @Override
    public void fetch(long[] entities) {
      for (long e : entities) {
        History history = History.EMPTY;
        for (long afterT = -1, upToT; afterT < ledger.t(); afterT = upToT) {
          upToT = afterT + random.nextLong(1, WRITES / 2);
          history =
              history.followedBy(
                  History.EMPTY.plus(ledger.history(Key.holding(e).scan(), afterT, upToT)));
        }
        if (random.nextInt(20) > 0) {
          held.put(Key.holding(e), History.unpack(history.pack()));
        }
      }
    }

    @Override
    public Db db() {
      return db;
    }
  }

  private void write(int number) {
    if (number == WRITES / 2) {
      ledger.define(LATE, "claim/late", ValueType.REF, false).commit();
    }
    if (random.nextInt(10) == 0) {
      int a = any(List.of(NOTES, PARTY));
      ledger.set(a, BuiltIns.IS_COMPONENT, !ledger.schema(ledger.t()).attributeOf(a).component());
    }
    // One transaction changes a field at most once.
    Map<List<Object>, Object> changes = new LinkedHashMap<>();
    for (int i = random.nextInt(8); i >= 0; i--) {
      int a =
          any(
              List.of(
                  STATUS,
                  AMOUNT,
                  BODY,
                  TAGS,
                  TAGS,
                  NOTES,
                  PARTY,
                  FRIENDS,
                  number < WRITES / 2 ? BODY : LATE));
      changes.put(List.of(entity(), a), value(a));
    }
    changes.forEach((field, value) -> {
      if (random.nextInt(5) == 0) {
        ledger.retract((Long) field.get(0), (Integer) field.get(1), value);
      } else {
        ledger.set((Long) field.get(0), (Integer) field.get(1), value);
      }
    });
    ledger.commit();
  }

  private Object value(int a) {
    return switch (a) {
      case STATUS -> new Keyword("status/s" + random.nextInt(3));
      case AMOUNT -> BigDecimal.valueOf(random.nextInt(1000), 2);
      case BODY -> "text ".repeat(1 + random.nextInt(2) * 30) + random.nextInt(9);
      case TAGS -> random.nextLong(-2, 4);
      default -> entity();
    };
  }

  private long entity() {
    return Ids.of(random.nextInt(1, 5), random.nextInt(4));
  }

  private PullModel.Pattern pattern(int depth) {
    List<Integer> attributes =
        new ArrayList<>(
            List.of(
                Scan.ANY, STATUS, AMOUNT, BODY, TAGS, TAGS, NOTES, NOTES, PARTY, FRIENDS, LATE));
    Collections.shuffle(attributes, random);
    boolean wildcard = random.nextInt(3) == 0;
    Map<String, PullModel.Selection> selections = new LinkedHashMap<>();
    for (int a : attributes.subList(0, random.nextInt(wildcard ? 0 : 1, 5))) {
      boolean isRef = REFS.contains(a);
      int way = isRef ? random.nextInt(6) : 0;
      PullModel.Selection selection =
          new PullModel.Selection(
              a,
              a == Scan.ANY ? "db/id" : ledger.schema(ledger.t()).attributeOf(a).ident().text(),
              isRef && random.nextInt(4) == 0,
              random.nextInt(4) == 0 ? "as" + selections.size() : null,
              random.nextInt(4) == 0 ? random.nextInt(3) : 0,
              random.nextInt(3) == 0 ? random.nextInt(1, 3) : Integer.MAX_VALUE,
              random.nextInt(5) == 0,
              random.nextInt(8) == 0,
              way >= 3 && depth > 0 ? pattern(depth - 1) : null,
              way != 1
                  ? 0
                  : a == PARTY && depth == 2 && random.nextBoolean() && selections.isEmpty()
                      ? Integer.MAX_VALUE
                      : 1 + random.nextInt(2));
      selections.putIfAbsent(selection.key(), selection);
    }
    return new PullModel.Pattern(wildcard, List.copyOf(selections.values()));
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
