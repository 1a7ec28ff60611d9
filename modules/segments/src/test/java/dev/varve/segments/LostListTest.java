package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery puts the keeper list back, under nodes that have acted on a later one. */
class LostListTest {
  private final SegmentWorld w = new SegmentWorld(1, 3);
  private final List<SegmentId> ids = w.fill(20);

  private void settle() {
    w.world.runFor(Duration.ofSeconds(30));
  }

  private void restartKeepers() {
    for (String name : List.copyOf(w.hosts.keySet())) {
      w.hosts.get(name).kill();
      w.start(name);
    }
  }

  private void moveAllAndLoseTheList() {
    List.of("n3", "n4", "n5").forEach(w::add);
    List.of("s0", "s1", "s2").forEach(w.admin::drain);
    settle();
    w.refs.putBack(Keepers.REF, RefReader.Ref.ABSENT);
  }

  @Test
  void segmentsThatMovedUnderTheLostListAreFoundAfterARestart() {
    moveAllAndLoseTheList();
    settle();
    restartKeepers();
    settle();

    ids.forEach(id -> w.check(w.staleReader("peer-" + id.shard()), id));
    w.checkPlacement();
  }

  @Test
  void aVersionThatIsGivenAgainIsNotTakenForTheLostOne() {
    w.add("n3");
    w.start("n4");
    settle();
    w.refs.putBack(Keepers.REF, RefReader.Ref.ABSENT);
    w.admin.add("n4", SegmentWorld.address("n4"));
    settle();

    w.checkPlacement();
  }

  @Test
  void aWriterThatAloneKnowsTheLostListGoesOn() {
    w.add("n3");
    w.admin.drain("n3");
    settle();
    w.put(100, 1);
    w.refs.putBack(Keepers.REF, RefReader.Ref.ABSENT);
    restartKeepers();
    settle();

    w.put(101, 2);
    settle();
    w.checkPlacement();
  }

  @Test
  void segmentsAreFoundThoughEveryKeeperRestartedWithTheRecovery() {
    moveAllAndLoseTheList();
    restartKeepers();
    settle();

    ids.forEach(id -> w.check(w.staleReader("peer-" + id.shard()), id));
  }

  @Test
  void aKeeperThatWasStruckOffDoesNotListItselfAgain() {
    w.add("n3");
    settle();
    w.hosts.get("n3").kill();
    long version = w.admin.remove("n3").version();
    restartKeepers();
    settle();

    assertThat(w.admin.list().version()).isEqualTo(version);
  }

  @Test
  void forgottenKeepersStillHaveTheirSegmentsWhenTheyAreAddedAgain() {
    moveAllAndLoseTheList();
    restartKeepers();
    settle();
    List.of("n3", "n4", "n5").forEach(name -> w.admin.add(name, SegmentWorld.address(name)));
    settle();

    w.checkPlacement();
  }

  @Test
  void aDeletionThatAFormerLogGroupMadeDoesNotSpread() {
    List.of("s1", "s2").forEach(name -> w.hosts.get(name).kill());
    var jobs = new SegmentProtocol.Jobs(List.of(ids.get(1).job()));
    w.world.await(
        w.indexer
            .network()
            .call(SegmentWorld.address("s0"), SegmentProtocol.DELETE, jobs, Duration.ofSeconds(5)));
    w.refs.changeGroup();
    restartKeepers();
    settle();

    w.check(w.client, ids.get(1));
    w.checkPlacement();
  }
}
