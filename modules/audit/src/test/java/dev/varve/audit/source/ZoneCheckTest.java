package dev.varve.audit.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ZoneCheckTest {
  private static List<String> problems(Role role, String... zones) {
    List<Cluster.Node> nodes = new ArrayList<>();
    List.of("a", "b", "c").forEach(zone -> nodes.add(node(nodes.size(), Role.STORAGE, zone)));
    List.of(zones).forEach(zone -> nodes.add(node(nodes.size(), role, zone)));
    Cluster cluster = new Cluster(new UUID(1, 1), nodes);
    return ZoneCheck.problems(
        cluster, Group.founding(cluster), Keepers.of(cluster, RefReader.Ref.ABSENT));
  }

  private static Cluster.Node node(int number, Role role, String zone) {
    Address address = new Address("host" + number, 1);
    return new Cluster.Node(
        "n" + number, role, address, address, role == Role.STORAGE, role == Role.STORAGE, zone);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACTOR", "INDEXER"})
  void aRoleThatOnlyOneZoneHasIsAProblem(Role role) {
    assertThat(problems(role, "b", "b"))
        .anyMatch(problem -> problem.contains(role.label() + " is in the zone b"));
    assertThat(problems(role, "a", "b")).noneMatch(problem -> problem.contains(role.label()));
  }
}
