package dev.varve.transactor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.simhost.SimHost;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An attribute becomes unique while the runs still have it in no order by value. */
class NewUniqueTest {
  private final Rig rig = new Rig();

  @Test
  void itsValuesAreLookedUpTogetherAndStillFound() {
    rig.a.commit("old", texts(0, 500));
    SimHost indexer = rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2);
    indexer.kill();
    rig.world.await(
        rig.a.send(rig.admin, "unique", "[:db/add :claim/text :db/unique :value]", null));
    long fetched = rig.a.figure("db_fetched_keys");
    assertThat(rig.outcome(rig.a.send("new", texts(500, 1000)))).isEqualTo("t=4");
    assertThat(rig.outcome(rig.a.send("taken", texts(1000, 1500) + texts(7, 8))))
        .isEqualTo("unique");
    assertThat(rig.outcome(rig.a.send("recent", texts(777, 778)))).isEqualTo("unique");
    assertThat(rig.outcome(rig.a.send("named", "[:db/add [:claim/text \"7\"] :claim/count 1]")))
        .isEqualTo("t=5");
    assertThat(rig.a.figure("db_fetched_keys") - fetched).isLessThan(20);
  }

  private static String texts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> "{:claim/text \"" + i + "\"}")
        .collect(joining());
  }
}
