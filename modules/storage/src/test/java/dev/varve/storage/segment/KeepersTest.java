package dev.varve.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.storage.segment.Keepers.Keeper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeepersTest {
  private static Keepers keepers(int count, int draining) {
    return new Keepers(
        1,
        IntStream.range(0, count)
            .mapToObj(i -> new Keeper("s" + i, new Address("h", i), i < draining))
            .toList());
  }

  @Test
  void placementStaysAsReleased() {
    assertThat(keepers(28, 0).owners(42))
        .extracting(Keeper::name)
        .containsExactly("s22", "s5", "s21");
  }

  @Test
  void ownersAreTheFirstOfTheRankingThatAreNotDraining() {
    for (int count = 1; count < 9; count++) {
      Keepers keepers = keepers(count, count / 3);
      for (long shard = -200; shard < 200; shard++) {
        assertThat(keepers.owners(shard)).isEqualTo(keepers.takers(shard).limit(3).toList());
      }
    }
  }

  @Test
  void shardsSpreadEvenlyAndANewKeeperTakesOnlyItsShare() {
    Keepers before = keepers(28, 0);
    Keepers after = keepers(29, 0);
    Map<Keeper, Integer> preferred = new HashMap<>();
    for (long shard = 0; shard < 29_000; shard++) {
      List<Keeper> gained = new ArrayList<>(after.owners(shard));
      preferred.merge(gained.getFirst(), 1, Integer::sum);
      gained.removeAll(before.owners(shard));
      assertThat(gained).allMatch(keeper -> keeper.name().equals("s28"));
    }
    assertThat(preferred.values()).hasSize(29).allMatch(count -> count > 880 && count < 1120);
  }
}
