package dev.varve.audit.notary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.audit.Rig;
import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Rig rig = Rig.withClaims(3, 30);
  private final Host host = rig.world.host("signer", Role.INDEXER);
  private final SimDisk disk = rig.world.disk("signer");
  private final LedgerFiles files = new LedgerFiles(host.disk());

  @Test
  void itNamesJustTheTransactionsThatChangedEachEntity() {
    rig.settle();
    Ledger ledger = ledger(files);
    for (int size : new int[] {12, 31, 1, 20}) {
      assertKnows(ledger, size);
    }
  }

  @Test
  void aRestartReadsOnFromTheLastPiece() {
    rig.settle();
    assertKnows(ledger(files), 31);
    Ledger restarted = ledger(files);
    assertKnows(restarted, 1);
    assertThat(restarted.t()).isBetween(25L, 30L);
  }

  @Test
  void aPieceThatIsDamagedOrMissingIsMadeAgain() throws IOException {
    rig.settle();
    assertKnows(ledger(files), 31);
    int size = host.disk().readAll("ledger/2").length;
    for (int at : new int[] {0, 4, 5, 8, 12, 20, size / 2, size - 1}) {
      disk.flipByte("ledger/2", at);
      assertKnows(ledger(files), 31);
    }
    host.disk().replace("ledger/1", host.disk().readAll("ledger/3"));
    assertKnows(ledger(files), 31);
    host.disk().delete("ledger/3");
    assertKnows(ledger(files), 31);
  }

  @Test
  void itAnswersOnlyFromTheLogOfTheCheckpoint() {
    rig.settle();
    rig.stop(Role.INDEXER);
    List<Frame> log = rig.frames();
    Ledger running = ledger(files);
    assertKnows(running, 31);
    List<Frame> other = new ArrayList<>(log);
    Frame real = log.get(14);
    List<Datom> stamp = real.datoms().stream().filter(d -> Ids.isTransaction(d.e())).toList();
    other.set(14, Frame.of(15, real.instantMicros(), stamp, Map.of(), 0));
    rig.forge(other, other, other);

    assertKnows(running, 31);
    assertKnows(ledger(files), 31);
    Checkpoint ofTheReal = rig.key.sign(31, Frontier.EMPTY.plus(log).root());
    assertThatThrownBy(() -> running.changing(new long[] {real.datoms().getFirst().e()}, ofTheReal))
        .hasMessageContaining("not those in its tree");
  }

  @Test
  void aFailingDiskHoldsItUpOnlyWhileItLasts() {
    rig.settle();
    Ledger ledger = ledger(files);
    disk.failSyncs(1);
    assertThatThrownBy(() -> assertKnows(ledger, 31)).hasMessageContaining("cannot keep");
    assertKnows(ledger, 31);
  }

  @Test
  void aFileThatCannotBeReplacedLeavesNothingBehind() throws IOException {
    host.disk().replace("file", new byte[10]);
    disk.capacity(100);
    assertThatThrownBy(() -> host.disk().replace("file", new byte[200]))
        .hasMessageContaining("No space");
    assertThat(disk.files()).isEqualTo(Map.of("file", 10));
  }

  @Test
  void itLeavesTheLastOfADiskToOtherFiles() throws IOException {
    rig.settle();
    disk.capacity(100_000);
    host.disk().replace("other", new byte[90_000]);
    Ledger ledger = ledger(files);
    assertThatThrownBy(() -> assertKnows(ledger, 31)).hasMessageContaining("No space");
    assertThat(disk.files()).containsOnlyKeys("other");
    host.disk().delete("other");
    assertKnows(ledger, 31);
  }

  @Test
  void anIndexerWithNoRoomForItSaysSoAndGoesOnIndexing() {
    List<String> indexers = List.of("indexer-1", "indexer-2");
    indexers.forEach(name -> rig.world.disk(name).capacity(1));
    rig.write(30);
    rig.settle();
    rig.world.runFor(Duration.ofSeconds(10));
    for (String name : indexers) {
      assertThat(rig.host(name).metrics().troubles())
          .singleElement()
          .asString()
          .contains("cannot keep its ledger", "No space");
    }
    long lastT = rig.write(30).t();
    rig.settle();
    assertThat(host.await(stored().catalog()).log().lastT()).isEqualTo(lastT);

    indexers.forEach(name -> rig.world.disk(name).capacity(Long.MAX_VALUE));
    rig.world.runFor(Duration.ofSeconds(10));
    indexers.forEach(name -> assertThat(rig.host(name).metrics().troubles()).isEmpty());
  }

  @Test
  void theOnlyIndexerThatHasReadTheLogMustStay() {
    rig.settle();
    List<Cluster.Node> ready = List.of(rig.cluster.node("indexer-1"));
    List<Cluster.Node> empty = List.of(rig.cluster.node("indexer-2"));
    rig.host("indexer-2").powerLoss();
    rig.world.disk("indexer-2").wipe();
    rig.world
        .network()
        .partition(List.of("indexer-2"), List.of("storage-1", "storage-2", "storage-3"));
    rig.start(empty::contains);

    SignerCheck check = new SignerCheck(rig.admin);
    assertThat(check.objections(ready, empty)).singleElement().asString().contains("sign exports");
    assertThat(check.objections(empty, ready)).isEmpty();
    rig.world.network().heal();
    rig.settle();
    assertThat(check.objections(ready, empty)).isEmpty();
  }

  @Test
  void aPieceOfManyBlocksFindsEveryEntity() throws IOException {
    Random random = new Random(1);
    LedgerPiece.Draft draft = new LedgerPiece.Draft(Frontier.EMPTY);
    List<Frame> log = new ArrayList<>();
    for (int t = 1; t <= 6000; t++) {
      List<Datom> datoms = new ArrayList<>();
      for (long e : new long[] {0, 1 + random.nextInt(50), Ids.of(random.nextInt(1, 3000), 7)}) {
        datoms.add(new Datom(e, 200, 1L, t, true));
      }
      log.add(Frame.of(t, t, datoms, Map.of(), 0));
      draft.add(log.getLast());
    }
    LedgerPiece piece = new LedgerPiece(Contents.of(draft.encode()));
    for (Map.Entry<Long, Set<Long>> entity : changes(log).entrySet()) {
      List<Long> found = new ArrayList<>();
      piece.find(new long[] {entity.getKey(), Ids.of(3000, 8), Ids.LIMIT}, found::add);
      assertThat(found).isEqualTo(List.copyOf(entity.getValue()));
    }
  }

  private StoredReader stored() {
    return StoredReader.of(
        host, rig.cluster, new TailClient(host, rig.cluster), RunConfig.defaults());
  }

  private Ledger ledger(LedgerFiles kept) {
    return new Ledger(host, stored(), kept, 8);
  }

  private void assertKnows(Ledger ledger, int size) {
    Checkpoint checkpoint = rig.key.sign(size, new TreeReader(host, stored()).root(size));
    changes(rig.frames().subList(0, size))
        .forEach((e, ts) -> assertThat(ledger.changing(new long[] {e}, checkpoint)).isEqualTo(ts));
  }

  private static Map<Long, Set<Long>> changes(List<Frame> log) {
    Map<Long, Set<Long>> changes = new TreeMap<>();
    for (Frame frame : log) {
      frame.datoms().forEach(d -> changes.computeIfAbsent(d.e(), _ -> new TreeSet<>()).add(d.t()));
    }
    return changes;
  }
}
