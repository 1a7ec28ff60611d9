package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.Listing;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each relay's storage every list has one member, whose family is that relay's number. */
class HomesTest {
  private static final int PARTIES = 30;
  private static final int PARTY = Ids.FIRST_USER_MEMBER;
  private static final Duration PATIENCE = FeedConfig.defaults().patience();

  private final SimWorld world = new SimWorld(1);
  private final Host peer = world.host("peer", Role.PEER);

  @Test
  void aListIsMadeAtOneHomeWhicheverRelayIsAsked() {
    start(1, 1, 2, 3);
    start(2, 3, 1, 2);
    start(3, 2, 3, 1);

    assertThat(makers(1)).containsOnly(1, 2, 3).isEqualTo(makers(2)).isEqualTo(makers(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadOrFrozenHomeIsPassedOverUntilItIsBack(boolean frozen) {
    start(1, 1, 2, 3);
    start(2, 1, 2, 3);
    SimHost third = start(3, 1, 2, 3);
    List<Integer> homes = makers(1);
    List<Integer> without = homes.stream().map(home -> home == 3 ? 1 : home).toList();
    if (frozen) {
      third.pause();
    } else {
      third.kill();
    }

    Duration start = world.elapsed();
    assertThat(makers(1)).isEqualTo(without).isNotEqualTo(homes);
    assertThat(world.elapsed().minus(start)).as("one wait").isLessThan(PATIENCE.multipliedBy(2));

    if (frozen) {
      third.resume();
    } else {
      start(3, 1, 2, 3);
    }
    world.runFor(PATIENCE.multipliedBy(2));
    makers(1);
    assertThat(makers(1)).isEqualTo(homes);
  }

  @Test
  void relaysThatDisagreeOnWhoIsTherePassAListOnOnlyOnce() {
    start(1, 1, 2);
    start(2, 2, 3);
    start(3, 3, 1);

    assertThat(makers(1)).containsOnly(1, 2);
    assertThat(makers(2)).containsOnly(2, 3);
    assertThat(makers(3)).containsOnly(3, 1);
    assertThat(world.network().calls()).containsEntry("runs.list", 3L * PARTIES);
    assertThat(world.network().calls().get("runs.own-list")).isLessThan(3L * PARTIES);
  }

  private SimHost start(int relay, int... known) {
    List<Datom> facts = new ArrayList<>();
    facts.add(fact(PARTY, BuiltIns.IDENT, new Keyword("claim/party")));
    facts.add(fact(PARTY, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.REF)));
    facts.add(fact(PARTY, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY));
    IntStream.range(0, PARTIES).forEach(i -> facts.add(fact(Ids.of(relay, 0), PARTY, party(i))));
    SimHost host = world.host(node(relay));
    RunsServer.start(
        host,
        IntStream.of(known).mapToObj(HomesTest::node).toList(),
        new OneRun(host, facts),
        host.newLoop("roots"),
        FeedConfig.defaults());
    return host;
  }

  /** Asks one relay for each party's list, and returns who made them. */
  private List<Integer> makers(int asked) {
    Listing.Wish wish = new Listing.Wish(List.of(), List.of(), 0, Scan.ANY, false);
    return IntStream.range(0, PARTIES)
        .mapToObj(i -> new Listing(new Listing.Value(PARTY, party(i)), 1, wish, List.of()))
        .map(listing ->
            world.await(
                peer.network()
                    .call(
                        node(asked).address(), RunsProtocol.LIST, listing, Duration.ofMinutes(1))))
        .map(found -> (int) Ids.family(found.sure().getFirst().e()))
        .toList();
  }

  private static Cluster.Node node(int relay) {
    Address address = new Address("r" + relay, 1);
    return new Cluster.Node("r" + relay, Role.RELAY, address, address, false, false);
  }

  private static long party(int number) {
    return Ids.of(100 + number, 0);
  }

  private static Datom fact(long e, int a, Object v) {
    return new Datom(e, a, v, 1, true);
  }
}
