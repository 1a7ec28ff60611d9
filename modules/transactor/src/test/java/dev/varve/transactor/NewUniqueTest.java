package dev.varve.transactor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Ids;
import dev.varve.simhost.SimHost;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An attribute becomes unique while the runs still have it in no order by value. */
class NewUniqueTest {
  private static final String UNIQUE = "[:db/add :claim/text :db/unique :value]";

  private final Rig rig = new Rig();

  @Test
  void itsValuesAreLookedUpTogetherAndStillFound() {
    rig.a.commit("old", texts(0, 500));
    SimHost indexer = rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2);
    indexer.kill();
    rig.world.await(rig.a.send(rig.admin, "unique", UNIQUE, null));
    long fetched = rig.a.figure("db_fetched_keys");
    assertThat(rig.outcome(rig.a.send("new", texts(500, 1000)))).isEqualTo("t=4");
    assertThat(rig.outcome(rig.a.send("taken", texts(1000, 1500) + texts(7, 8))))
        .isEqualTo("unique");
    assertThat(rig.outcome(rig.a.send("recent", texts(777, 778)))).isEqualTo("unique");
    assertThat(rig.outcome(rig.a.send("named", "[:db/add [:claim/text \"7\"] :claim/count 1]")))
        .isEqualTo("t=5");
    assertThat(rig.a.figure("db_fetched_keys") - fetched).isLessThan(20);
  }

  @Test
  void itsValuesAreReadOnceHoweverManyWritesFollow() {
    rig.a.commit("old", texts(0, 500));
    SimHost indexer = rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2);
    indexer.kill();
    rig.world.await(rig.a.send(rig.admin, "unique", UNIQUE, null));
    rig.a.host.kill();
    rig.b.host.kill();
    rig.log.expireLease();
    int[] reads = {0};
    Rig.Node successor =
        rig.restart(
            "a",
            (requests, priority) -> {
              reads[0]++;
              return rig.segments.read(requests, priority);
            });
    successor.awaitWriting();
    successor.commit("first", texts(500, 501));
    rig.run(5000);

    reads[0] = 0;
    for (int i = 0; i < 20; i++) {
      successor.commit("other" + i, "{:claim/count 1}");
    }
    int forKeys = reads[0];
    reads[0] = 0;
    for (int i = 501; i < 521; i++) {
      successor.commit("k" + i, texts(i, i + 1));
    }
    assertThat(reads[0]).isLessThan(forKeys + 5);
    assertThat(rig.outcome(successor.send("taken", texts(7, 8)))).isEqualTo("unique");
    assertThat(rig.outcome(successor.send("recent", texts(510, 511)))).isEqualTo("unique");
    successor.commit("freed", "[:db/retract [:claim/text \"7\"] :claim/text]");
    successor.commit("taken again", texts(7, 8));
  }

  @Test
  void aDuplicateIsFoundWheneverItCame() {
    long first =
        rig.a.commit("old", "{:db/id \"e\" :claim/text \"0\"}" + texts(1, 9)).tempids().get("e");
    assertThat(makeUnique("with it", texts(3, 4))).isEqualTo("unique");
    assertThat(makeUnique("both with it", texts(20, 21) + texts(20, 21))).isEqualTo("unique");
    rig.a.commit("later", texts(0, 2));
    String repair = "[:db/retract " + first + " :claim/text]";
    assertThat(makeUnique("half repaired", repair)).isEqualTo("unique");
    long second = first + Ids.of(1, 0);
    assertThat(makeUnique("repaired", repair + "[:db/retract " + second + " :claim/text]"))
        .isEqualTo("t=4");
  }

  private String makeUnique(String key, String besides) {
    return rig.outcome(rig.a.send(rig.admin, key, UNIQUE + besides, null));
  }

  private static String texts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> "{:claim/text \"" + i + "\"}")
        .collect(joining());
  }
}
