package dev.varve.index.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** However a random history is cut, sized and merged, every read agrees with a sorted list. */
final class RunsModelTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithASortedList(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    History history = History.random(random, pick(random, 3, 40, 150, 400));
    RunConfig config =
        new RunConfig(
            pick(random, 1, 60, 400, 16 << 10),
            pick(random, 64, 700, 8000, 4 << 20),
            pick(random, 1, 4, 4096),
            pick(random, 2000, 20_000, 1 << 24),
            pick(random, 0, 5000, 1 << 20),
            pick(random, 0, 200, 1 << 20),
            random.nextBoolean(),
            seed % 3 * 100);
    Shelf shelf = new Shelf(seed, config);
    RunOpener opener = shelf.opener(config);
    while (shelf.indexedT() < history.t()) {
      long upToT = Math.min(history.t(), shelf.indexedT() + 1 + random.nextLong(history.t() / 3));
      RunRef run = shelf.flush(history, upToT);
      if (random.nextBoolean()) {
        int from = random.nextInt(shelf.runs.size());
        run =
            shelf.merge(
                from, random.nextInt(from, shelf.runs.size()) + 1, history.schema.asOf(upToT));
      }
      RunVerifier.verify(opener, run);
      List<Datom> inRun =
          history.answer(
              new Runs.Read(Scan.all(Index.EAVT), run.afterT(), run.lastT(), false),
              history.schema);
      assertThat(run.datoms()).isEqualTo(inRun.size());
      assertThat(run.digest()).isEqualTo(inRun.stream().mapToLong(DatomDigest::of).sum());
      check(history, shelf, shelf.host.await(opener.open(shelf.runs)), random);
    }
    Runs relay = shelf.open(config.withLocalCopies(pick(random, 20_000, 1 << 30), 1 << 20));
    for (int round = 0; round < 3; round++) {
      check(history, shelf, relay, random);
      checkColumns(history, shelf, relay, random);
      shelf.world.runFor(Duration.ofSeconds(3));
    }
  }

  private static void checkColumns(
      History history, Shelf shelf, Runs runs, RandomGenerator random) {
    for (int i = 0; i < 40; i++) {
      Datom some = history.datoms.get(random.nextInt(history.datoms.size()));
      shelf.host.await(runs.latest(List.of(new Runs.Seek(some.e(), some.a(), 0)), history.t()));
      shelf.world.runFor(Duration.ofMillis(10));
      List<Datom> all =
          history.answer(
              new Runs.Read(Scan.entity(some.e(), some.a()), 0, history.t(), false),
              history.schema);
      for (int t = 0, count = 0; t <= history.t(); t++) {
        while (count < all.size() && all.get(count).t() <= t) {
          count++;
        }
        Datom known = runs.peekValue(some.e(), some.a(), t);
        if (known != null) {
          assertThat(all.subList(0, count)).endsWith(known);
        }
      }
    }
  }

  private static void check(History history, Shelf shelf, Runs runs, RandomGenerator random) {
    long indexedT = shelf.indexedT();
    Schema schema = history.schema.asOf(indexedT);
    assertThat(runs.indexedT()).isEqualTo(indexedT);
    assertThat(runs.schema().attributes()).isEqualTo(schema.attributes());
    List<Runs.Read> reads = new ArrayList<>();
    for (int i = 0; i < 25; i++) {
      reads.add(
          new Runs.Read(
              scan(history, random),
              random.nextBoolean() ? 0 : random.nextLong(indexedT),
              random.nextBoolean() ? indexedT : random.nextLong(indexedT + 1),
              random.nextInt(3) == 0));
    }
    int maxDatoms = pick(random, 3, 50, 100_000);
    List<Runs.Fetched> fetched = shelf.host.await(runs.fetch(reads, maxDatoms));
    for (int i = 0; i < reads.size(); i++) {
      Runs.Read read = reads.get(i);
      List<Datom> found = Shelf.scan(runs, read);
      List<Datom> expected = history.answer(read, schema);
      assertThat(found)
          .as("%s", read)
          .isEqualTo(read.netOnly() ? withoutPairs(expected, found) : expected);
      boolean fits = found.size() <= maxDatoms;
      assertThat(fetched.get(i))
          .as("%s", read)
          .isEqualTo(new Runs.Fetched(fits ? found : List.of(), fits));
      assertThat(runs.estimate(read)).isNotNegative();
      checkSeeks(history, shelf, runs, random);
      checkHoldings(history, shelf, runs, random);
    }
    assertThat(runs.lastFamily())
        .isEqualTo(
            history.datoms.stream()
                .filter(datom -> datom.t() <= indexedT && !Ids.isTransaction(datom.e()))
                .mapToLong(datom -> Ids.family(datom.e()))
                .max()
                .orElse(0));
  }

  private static void checkSeeks(History history, Shelf shelf, Runs runs, RandomGenerator random) {
    Datom some = history.datoms.get(random.nextInt(history.datoms.size()));
    long e = random.nextBoolean() ? some.e() : history.entity(random);
    long t = random.nextLong(runs.indexedT() + 1);
    List<Datom> all =
        history.answer(new Runs.Read(Scan.entity(e, some.a()), 0, t, false), history.schema);
    assertThat(shelf.host.await(runs.last(e, some.a(), t)))
        .isEqualTo(all.subList(Math.max(0, all.size() - 1), all.size()));
    long floorT = random.nextBoolean() ? 0 : random.nextLong(t + 1);
    assertThat(shelf.host.await(runs.latest(List.of(new Runs.Seek(e, some.a(), floorT)), t)))
        .isEqualTo(
            all.stream()
                .skip(Math.max(0, all.size() - 1))
                .filter(datom -> datom.t() > floorT)
                .toList());
    long quietSinceT = runs.reachBack(e, some.a(), t, 0);
    assertThat(all).allMatch(datom -> datom.t() <= quietSinceT);
    assertThat(shelf.host.await(runs.tAt(History.instantMicros(t) + pick(random, 0, 1, 999))))
        .isEqualTo(t);
    if (!Ids.isTransaction(e)) {
      assertThat(runs.mayHoldFamily(Ids.family(e), 0, runs.indexedT()))
          .isEqualTo(
              history.datoms.stream()
                  .anyMatch(datom ->
                      datom.t() <= runs.indexedT() && Ids.family(datom.e()) == Ids.family(e)));
    }
  }

  private static void checkHoldings(
      History history, Shelf shelf, Runs runs, RandomGenerator random) {
    Datom some = history.datoms.get(random.nextInt(history.datoms.size()));
    Scan scan =
        CommonValue.history(some.a(), some.v(), history.schema.attributeOf(some.a()).isRef())
            .scan();
    long t = random.nextBoolean() ? 0 : random.nextLong(runs.indexedT());
    for (Holding found :
        shelf.host.await(
            runs.holdings(new Runs.Read(scan, t, runs.indexedT(), false), random.nextBoolean()))) {
      Holding expected = Holding.empty(t, found.lastT());
      history
          .answer(new Runs.Read(scan, t, found.lastT(), false), history.schema)
          .forEach(datom -> expected.see(datom.e(), datom.added()));
      assertThat(found).isEqualTo(expected);
      t = found.lastT();
    }
    assertThat(t).isEqualTo(runs.indexedT());
  }

  /** Drops each assertion and its retraction if the runs left out both. */
  private static List<Datom> withoutPairs(List<Datom> all, List<Datom> found) {
    Set<Datom> kept = new HashSet<>(found);
    Set<Datom> dropped = new HashSet<>();
    Map<List<Object>, Datom> asserted = new HashMap<>();
    for (Datom datom : all) {
      List<Object> fact = List.of(datom.e(), datom.a(), datom.v());
      Datom before = datom.added() ? asserted.put(fact, datom) : asserted.remove(fact);
      if (!datom.added() && before != null && !kept.contains(before) && !kept.contains(datom)) {
        dropped.addAll(List.of(before, datom));
      }
    }
    return all.stream().filter(datom -> !dropped.contains(datom)).toList();
  }

  private static Scan scan(History history, RandomGenerator random) {
    Datom some = history.datoms.get(random.nextInt(history.datoms.size()));
    int a = some.a();
    ValueType type = history.schema.attributeOf(a).type();
    long e = random.nextBoolean() ? some.e() : history.entity(random);
    long firstOfFamily = Ids.of(Ids.family(e), 0);
    Scan scan =
        switch (random.nextInt(10)) {
          case 0 -> Scan.all(RandomValues.oneOf(random, Index.values()));
          case 1 -> Scan.entity(e, random.nextBoolean() ? a : Scan.ANY);
          case 2 ->
              Scan.all(Index.EAVT)
                  .entities(firstOfFamily, firstOfFamily + Ids.MEMBERS_PER_FAMILY - 1);
          case 3, 4 -> Scan.attribute(a);
          case 5 -> Scan.value(a, some.v());
          case 6 -> Scan.value(a, RandomValues.of(type, random));
          case 7, 8 -> Scan.range(a, bound(type, random), bound(type, random));
          default ->
              Scan.refsTo(
                  (Long) RandomValues.of(ValueType.REF, random),
                  random.nextBoolean() ? a : Scan.ANY);
        };
    return random.nextInt(4) > 0 || (scan.index() == Index.EAVT && scan.a() != Scan.ANY)
        ? scan
        : scan.entities(e, random.nextBoolean() ? Ids.LIMIT : history.entity(random));
  }

  private static Scan.Bound bound(ValueType type, RandomGenerator random) {
    Object value =
        random.nextInt(8) == 0 ? RandomValues.any(random) : RandomValues.of(type, random);
    return random.nextInt(3) == 0 ? null : new Scan.Bound(value, random.nextBoolean());
  }

  private static int pick(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
