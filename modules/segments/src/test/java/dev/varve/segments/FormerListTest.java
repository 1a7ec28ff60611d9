package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.storage.RefReader.Ref;
import dev.varve.storage.Refs;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A node reads the list from a former log group, and the present one has another of its version.
 */
class FormerListTest {
  private final SegmentWorld w = new SegmentWorld(1, 3);

  private Ref firstVersionOf(String... names) {
    List<Keeper> keepers =
        Stream.of(names).map(name -> new Keeper(name, SegmentWorld.address(name), false)).toList();
    return Keepers.of(w.cluster, Ref.ABSENT).next(keepers).toRef();
  }

  private void meetThePresentGroup() {
    w.refs.putBack(Keepers.REF, firstVersionOf("s0", "s1", "s2", "n3"));
  }

  private Refs formerForOneRead() {
    w.refs.putBack(Keepers.REF, firstVersionOf("s0", "s1", "s2"));
    AtomicBoolean met = new AtomicBoolean();
    return (Refs)
        Proxy.newProxyInstance(
            Refs.class.getClassLoader(),
            new Class<?>[] {Refs.class},
            (_, method, args) -> {
              Object result = method.invoke(w.refs, args);
              if (method.getName().equals("read") && !met.getAndSet(true)) {
                meetThePresentGroup();
              }
              return result;
            });
  }

  private List<String> listed() {
    return w.admin.list().all().stream().map(Keeper::name).toList();
  }

  @Test
  void aKeeperDoesNotWriteItForwardOverThePresentOne() {
    w.world.await(new ListReader(w.indexer, w.cluster, formerForOneRead()).read(null, 2));
    assertThat(listed()).containsExactly("s0", "s1", "s2", "n3");
  }

  @Test
  void anOperatorsChangeIsMadeToThePresentOne() {
    w.start("n4");
    w.world.runFor(Duration.ofMillis(100));
    new KeeperAdmin(w.indexer, w.cluster, formerForOneRead()).add("n4", SegmentWorld.address("n4"));
    assertThat(listed()).containsExactly("s0", "s1", "s2", "n3", "n4");
  }

  @Test
  void aKeeperThatDrainsInItStrikesNobodyOffThePresentOne() {
    w.world.runFor(Duration.ofMillis(100));
    w.admin.drain("s2");
    w.world.runUntil(() ->
        w.hosts.values().stream()
            .allMatch(host -> SegmentWorld.metric(host, "segment_keepers_version") == 1));
    meetThePresentGroup();
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(listed()).containsExactly("s0", "s1", "s2", "n3");
  }

  @Test
  void aDrainedKeeperLeavesThoughAnotherHasMovedSinceItWasListed() {
    Keepers founders = w.admin.list();
    List<Keeper> stored =
        List.of(
            new Keeper("s0", SegmentWorld.address("elsewhere"), false),
            founders.all().get(1),
            founders.all().get(2).drained());
    w.refs.putBack(Keepers.REF, founders.next(stored).toRef());
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(listed()).containsExactly("s0", "s1");
  }
}
