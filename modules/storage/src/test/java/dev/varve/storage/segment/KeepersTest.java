package dev.varve.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ByteReader;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import dev.varve.storage.segment.Keepers.Keeper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
        assertThat(keepers.owners(shard))
            .isEqualTo(
                keepers.ranking(shard).stream().filter(k -> !k.draining()).limit(3).toList());
      }
    }
  }

  private static Keepers zoned(int count, int zones) {
    List<Keeper> all = keepers(count, 0).all();
    return new Keepers(
        1, IntStream.range(0, count).mapToObj(i -> all.get(i).in("z" + i % zones)).toList());
  }

  @Test
  void ownersAreInAsManyZonesAsTheyCanBeAndTheFirstStays() {
    for (int zones = 2; zones <= 5; zones++) {
      Keepers keepers = zoned(38, zones);
      Keepers before = keepers(38, 0);
      for (long shard = 0; shard < 2000; shard++) {
        assertThat(keepers.owners(shard))
            .extracting(Keeper::name)
            .hasSize(3)
            .doesNotHaveDuplicates()
            .startsWith(before.owners(shard).getFirst().name());
        assertThat(keepers.domainsOf(keepers.owners(shard))).isEqualTo(Math.min(3, zones));
      }
    }
  }

  @Test
  void aListWithoutZonesKeepsTheFirstFormat() {
    Cluster none = new Cluster(new UUID(0, 0), List.of());
    for (Keepers keepers : List.of(keepers(5, 1), zoned(5, 3))) {
      assertThat(new ByteReader(keepers.toRef().bytes()).readSigned())
          .isEqualTo(keepers.hasZones() ? 2 : 1);
      assertThat(Keepers.of(none, keepers.toRef()).all()).isEqualTo(keepers.all());
    }
  }

  @Test
  void aClusterFilesZonesNeverChangeTheOwnersOfAVersion() {
    Address address = new Address("h", 0);
    Cluster edited =
        new Cluster(
            new UUID(0, 0),
            List.of(new Cluster.Node("s0", Role.STORAGE, address, address, true, true, "a")));
    assertThat(Keepers.of(edited, RefReader.Ref.ABSENT).hasZones()).isFalse();
    assertThat(Keepers.of(edited, keepers(3, 0).toRef()).hasZones()).isFalse();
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
