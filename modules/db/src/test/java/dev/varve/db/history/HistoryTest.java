package dev.varve.db.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Ledger;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryTest {
  @Test
  void aSievedListOfSeveralLayersIsTheLogsAtAnyT() {
    Random random = new Random(1);
    Ledger ledger = new Ledger();
    long party = Ids.of(5000, 0);
    Scan all = Scan.refsTo(party, Ledger.PARTY);
    History list = History.EMPTY;
    for (int changes : new int[] {2000, 300, 40, 3}) {
      for (long family : random.longs(changes, 1, 3000).distinct().toArray()) {
        ledger.set(Ids.of(family, 0), Ledger.PARTY, random.nextInt(4) == 0 ? party + 1 : party);
      }
      ledger.commit();
      list = list.plus(ledger.history(all, ledger.t() - 1, ledger.t()));
    }
    for (int oneIn : new int[] {1, 2, 7, 500}) {
      Sieve sieve = e -> Ids.family(e) % oneIn == 0;
      for (long t = 2; t <= ledger.t(); t++) {
        Scan some =
            all.entities(Ids.of(random.nextInt(500), 0), Ids.of(random.nextInt(2500, 3100), 0));
        assertThat(Ledger.list(list.facts(some, sieve, t, ledger.schema(t))))
            .isEqualTo(
                ledger.facts(some, t).stream().filter(datom -> sieve.admits(datom.e())).toList());
      }
    }

    Sieve fickle = _ -> random.nextBoolean();
    assertThat(Ledger.list(list.facts(all, fickle, ledger.t(), ledger.schema(ledger.t()))))
        .hasSizeGreaterThan(500)
        .isSubsetOf(ledger.facts(all, ledger.t()));
  }

  /** A relay may hold whole what its peer knows as a giant, and then sends only the end of it. */
  @Test
  void aGiantStaysOneWhateverIsJoinedToIt() {
    History some =
        History.EMPTY.plus(List.of(new Datom(Ids.of(1, 0), Ledger.NAME, "Ada", 5, true)));
    assertThat(History.GIANT.upTo(4).plus(some).isGiant()).isTrue();
    assertThat(History.GIANT.upTo(5).plus(History.EMPTY).isGiant()).isTrue();
    assertThat(some.plus(History.GIANT).isGiant()).isTrue();
  }
}
