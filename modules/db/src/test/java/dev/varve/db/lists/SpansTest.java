package dev.varve.db.lists;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Ledger;
import dev.varve.db.history.History;
import dev.varve.db.history.Sieve;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpansTest {

  @Test
  void anEntityThatHeldAValueOnceIsJudgedExactlyAtEveryT() {
    long e = Ids.of(5000, 0);
    Spans spans = new Spans(9, 1 << 20);
    spans.extend(List.of(change(e, 3, true), change(e, 6, false)), 9);
    assertThat(LongStream.rangeClosed(0, 9).filter(t -> spans.at(t).admits(e)))
        .containsExactly(3L, 4L, 5L);
    assertThat(LongStream.rangeClosed(0, 9).filter(t -> spans.at(t).vouchesFor(e)))
        .containsExactly(3L, 4L, 5L);
  }

  /** The later starts have ticks of several transactions. Sieves are kept while the table grows. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 2147483000", "4, 9000000000"})
  void noSieveStopsAHolderOrVouchesForAnother(long seed, long startT) {
    Random random = new Random(seed);
    long[] list = LongStream.range(1, 400).map(i -> Ids.of(37 * i, i % 50 == 0 ? 1 : 0)).toArray();
    Spans spans = new Spans(startT + 600, 1 << 20);
    Set<Long> holders = new HashSet<>();
    Set<Long> seen = new HashSet<>();
    TreeMap<Long, Set<Long>> states = new TreeMap<>();
    TreeMap<Long, Sieve> early = new TreeMap<>();
    int stopped = 0;
    int vouched = 0;
    for (long t = startT + 1; t <= startT + 600; t++) {
      List<Datom> changes = new ArrayList<>();
      for (int place : random.ints(0, list.length).distinct().limit(3).toArray()) {
        long e = list[place];
        if (holders.remove(e)) {
          changes.add(change(e, t, false));
        } else if (seen.add(e) || random.nextInt(30) == 0) {
          holders.add(e);
          changes.add(change(e, t, true));
        }
      }
      spans.extend(changes, t);
      states.put(t, Set.copyOf(holders));
      early.put(t, spans.at(t));
      long pastT = random.nextLong(startT + 1, t + 1);
      for (long askedT : List.of(t, pastT)) {
        for (Sieve sieve : List.of(spans.at(askedT), early.floorEntry(askedT).getValue())) {
          Set<Long> passed = new HashSet<>();
          LongStream.of(sieve.shortlist(list)).filter(sieve::admits).forEach(passed::add);
          Set<Long> expected = states.floorEntry(askedT).getValue();
          List<Long> sure = LongStream.of(list).filter(sieve::vouchesFor).boxed().toList();
          assertThat(passed.containsAll(expected) && expected.containsAll(sure))
              .as("at %d, after %d", askedT, t)
              .isTrue();
          stopped += list.length - passed.size();
          vouched += sure.size();
        }
      }
    }
    assertThat(stopped).isGreaterThan(300_000);
    assertThat(vouched).isGreaterThan(100_000);
  }

  /** A sieve may answer differently each time about an entity that does not belong. */
  @Test
  void anEntityIsReadFromEveryLayerOrFromNone() {
    History list =
        History.EMPTY
            .plus(LongStream.range(1, 4000).mapToObj(i -> change(Ids.of(i, 0), 2, true)).toList())
            .plus(LongStream.range(1, 300).mapToObj(i -> change(Ids.of(i, 0), 3, false)).toList());
    Set<Long> asked = new HashSet<>();
    Sieve stopsOnSecondAsking = asked::add;
    assertThat(
            list.facts(Scan.value(130, "open"), stopsOnSecondAsking, 3, new Ledger().schema(1))
                .next()
                .e())
        .isEqualTo(Ids.of(300, 0));
  }

  @Test
  void aListShowsClaimsThatOpenCloseAndReopenLater() {
    long[] list = LongStream.rangeClosed(1, 1000).map(i -> Ids.of(i, 0)).toArray();
    Spans spans = new Spans(2000, 1 << 20);
    for (int t = 1; t <= 999; t++) {
      List<Datom> changes = new ArrayList<>(List.of(change(list[t - 1], t, true)));
      if (t > 2) {
        changes.add(change(list[t - 3], t, false));
      }
      spans.extend(changes, t);
    }
    assertThat(passing(spans.at(999), list)).containsExactly(997, 998);

    for (int t = 2; t <= 999; t++) {
      assertThat(passing(spans.at(t), list)).containsExactly(t - 2, t - 1);
    }

    spans.extend(List.of(change(list[997], 1000, false), change(list[999], 1000, true)), 1000);
    assertThat(passing(spans.at(1000), list)).containsExactly(998, 999);
    spans.extend(List.of(change(list[5], 1001, true)), 1001);
    assertThat(passing(spans.at(1001), list)).containsExactly(5, 998, 999);
    assertThat(passing(spans.at(6), list)).containsExactly(4, 5);
  }

  @Test
  void aLongListIsCutToThoseThatMayHoldTheValueHoweverManyReopen() {
    long[] list = LongStream.rangeClosed(1, 3000).map(i -> Ids.of(i, 0)).toArray();
    Spans spans = new Spans(10_000, 1 << 20);
    for (int i = 0; i < 2999; i++) {
      spans.extend(
          List.of(change(list[i], 2 * i + 1, true), change(list[i], 2 * i + 2, false)), 2 * i + 2);
    }
    assertThat(spans.at(5998).shortlist(list)).containsExactly(list[2999]);
    assertThat(spans.at(21).shortlist(list)).containsExactly(list[10], list[2999]);

    spans.extend(List.of(change(list[7], 6000, true), change(list[2999], 6000, true)), 6000);
    assertThat(spans.at(6000).shortlist(list)).containsExactly(list[7], list[2999]);

    spans.extend(
        IntStream.range(8, 2008).mapToObj(i -> change(list[i], 6001, true)).toList(), 6001);
    assertThat(spans.at(6001).shortlist(list)).hasSize(2002).startsWith(list[7], list[8]);
  }

  private static List<Integer> passing(Sieve sieve, long[] list) {
    return IntStream.range(0, list.length)
        .filter(place -> sieve.admits(list[place]))
        .boxed()
        .toList();
  }

  private static Datom change(long e, long t, boolean added) {
    return new Datom(e, 130, "open", t, added);
  }
}
