package dev.varve.quorum.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.quorum.Rig;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Registers.Ballot;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that one member holds as accepted, and that the next read would make the truth. */
class HoldingsTest {
  private final Rig rig = Rig.of(3);

  @ParameterizedTest
  @CsvSource({"access, 2", "access, 1", "catalog, 1"})
  void aForgedValueIsFoundRunningOrStopped(String ref, long version) throws IOException {
    plant(ref, version);
    assertThat(running()).singleElement().asString().contains("s1", "the ref " + ref);
    assertThat(stopped()).singleElement().asString().contains("s1", "the ref " + ref);
  }

  @Test
  void aRoutineChangeThatACrashCutShortIsNoProblem() throws IOException {
    plant("catalog", 2);
    assertThat(running()).isEmpty();
    assertThat(stopped()).isEmpty();
  }

  @Test
  void norIsAnOperatorsOnceItHasBeenFinished() throws IOException {
    plant(AccessList.REF, 2);
    rig.run(1000);
    assertThat(rig.await(rig.admin().refs().read(AccessList.REF)).version()).isEqualTo(2);
    assertThat(running()).isEmpty();
    assertThat(stopped()).isEmpty();
  }

  /** A proposer reached only s1, which then went down while the others chose something else. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theStoppedDisksGiveNoValueThatLostToAnother(long version) throws IOException {
    rig.await(rig.admin().refs().read("r"));
    accept("r", new Ballot(0, 1), new Value(version, new long[] {7}, new byte[] {0}));
    rig.host("s1").kill();
    assertThat(rig.await(rig.admin().refs().compareAndSet("r", 0, new byte[] {1}))).isTrue();
    assertThat(stoppedLog().peek("r").join().bytes()).containsExactly(1);
  }

  private void plant(String ref, long version) {
    byte[] content = AccessList.EMPTY.encode();
    rig.await(rig.admin().refs().compareAndSet(ref, 0, content));
    accept(ref, new Ballot(9, 9), new Value(version, new long[] {7}, content));
  }

  private void accept(String ref, Ballot ballot, Value value) {
    Protocol.Accept accept = new Protocol.Accept(ref, ballot, value);
    rig.await(
        rig.host("admin")
            .network()
            .call(rig.cluster.node("s1").address(), Protocol.REF, accept, Duration.ofSeconds(1)));
  }

  private List<String> running() {
    Host admin = rig.host("admin");
    return rig.await(
        admin.spawn(() -> Holdings.problems(admin, rig.cluster, Group.founding(rig.cluster))));
  }

  private List<String> stopped() throws IOException {
    return stoppedLog().disagreements();
  }

  private StoppedLog stoppedLog() throws IOException {
    Map<String, Disk> disks = new TreeMap<>();
    rig.cluster.nodes().forEach(node -> disks.put(node.name(), rig.world.host(node).disk()));
    return new StoppedLog(rig.cluster, disks);
  }
}
