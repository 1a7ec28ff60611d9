package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.Runs;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestsTest {
  private static final Address RELAY = new Address("r1", 1);
  private static final Datom FACT = new Datom(Ids.of(7, 0), BuiltIns.DOC, "A claim", 1, true);

  private final SimWorld world = new SimWorld(1);
  private final SimHost relay = world.host("r1", Role.RELAY, RELAY);
  private final OneRun stored = new OneRun(relay, List.of(FACT));
  private int relaysReads;
  private int peersReads;

  ManifestsTest() {
    Manifests.serve(
        relay,
        (requests, priority) -> {
          relaysReads++;
          return stored.keepers.read(requests, priority);
        });
  }

  @Test
  void peersOpenARunWithNoCallToAKeeperAndTheirRelayMakesOne() {
    assertThat(List.of(open("p1"), open("p2"))).map(Runs::lastFamily).containsExactly(7L, 7L);
    assertThat(List.of(relaysReads, peersReads)).containsExactly(1, 0);
  }

  /** A small run's datoms lie in the same segment as its manifest. */
  @Test
  void otherBlocksComeFromKeepers() {
    assertThat(family(open("p1"))).containsExactly(FACT);
    assertThat(List.of(relaysReads, peersReads)).containsExactly(1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerWhoseRelayIsDeadOrFrozenReadsTheManifestFromKeepers(boolean frozen) {
    if (frozen) {
      relay.pause();
    } else {
      relay.kill();
    }

    Runs runs = open("p1");
    assertThat(List.of(relaysReads, peersReads)).containsExactly(0, 1);
    assertThat(family(runs)).containsExactly(FACT);
  }

  private Runs open(String name) {
    Host peer = world.host(name, Role.PEER);
    SegmentReader own =
        (requests, priority) -> {
          peersReads++;
          return stored.keepers.read(requests, priority);
        };
    return world.await(
        stored.open(peer, Manifests.through(RELAY, own, peer, FeedConfig.defaults())));
  }

  private List<Datom> family(Runs runs) {
    return world
        .await(runs.fetch(List.of(new Runs.Read(Scan.family(7), 0, 1, false)), 10))
        .getFirst()
        .datoms();
  }
}
