package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.Subtree;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexerTest {
  private final Rig rig = new Rig(1, false);
  private final SimWorld world = rig.world;

  private void trickle(int rounds) {
    for (int i = 0; i < rounds; i++) {
      rig.write(8);
      rig.awaitIndexed();
    }
  }

  @Test
  void flushesMergesTrimsAndCollects() {
    rig.start("a");
    trickle(100);
    rig.settleAndCheck();
    assertThat(rig.catalog().root().runs()).hasSizeBetween(2, 10);
    assertThat(rig.catalog().log().stretches()).hasSizeBetween(2, 10).anyMatch(s -> s.parts() > 1);
    assertThat(world.await(rig.reader.newest()).runs().schema().attributeOf(Rig.AMOUNT).ident())
        .isEqualTo(new Keyword("claim/amount"));
  }

  @Test
  void anIndexerThatIsCutOffFromStorageSaysSo() {
    List<Rig.Node> nodes = List.of(rig.start("a"), rig.start("b"));
    world.runFor(Duration.ofSeconds(11));
    assertThat(nodes).filteredOn(node -> node.indexer().active()).hasSize(1);
    nodes.forEach(node -> assertThat(node.host().metrics().troubles()).isEmpty());

    world.network().partition(List.of("a", "b"), List.of(rig.server.name()));
    world.runFor(Duration.ofSeconds(11));
    nodes.forEach(node -> assertThat(node.host().metrics().troubles()).hasSize(1));

    world.network().heal();
    world.runFor(Duration.ofSeconds(10));
    nodes.forEach(node -> assertThat(node.host().metrics().troubles()).isEmpty());
  }

  @Test
  void largeRunsAreMergedToo() {
    rig.start("a");
    trickle(200);
    rig.settleAndCheck();
    assertThat(rig.catalog().root().runs().getFirst().datoms())
        .isGreaterThan(2 * rig.config.runTiers().largeSize());
  }

  @Test
  void aLargeRunIsWrittenAgainForANewIndex() {
    SimHost host = rig.start("a").host();
    trickle((Rig.INDEX_T - 1) / 8);
    rig.settleAndCheck();
    RunRef before = rig.catalog().root().runs().getFirst();
    assertThat(before.datoms()).isGreaterThan(rig.config.runTiers().largeSize());
    trickle(1);
    rig.settleAndCheck();
    Schema schema = world.await(rig.reader.newest()).runs().schema();
    RunOpener opener = new RunOpener(host, rig.segments, rig.config.runs());
    assertThat(
            RunOpener.needsIndexing(opener.openOne(rig.catalog().root().runs().getFirst()), schema))
        .isFalse();
    assertThat(rig.catalog().root().runs().getFirst().job()).isNotEqualTo(before.job());
  }

  @Test
  void aBacklogIsFlushedInLargePiecesSideBySide() {
    rig.write(600);
    SimNetwork.Trap puts = world.network().hold(SimNetwork.requests("put"));
    SimHost host = rig.start("a").host();
    world.runFor(Duration.ofSeconds(5));
    assertThat(host.metrics().values().get("indexer_unindexed_facts"))
        .as("three pieces of about 90 facts, and no more, are in memory")
        .isBetween(200.0, 450.0);
    puts.close();
    rig.settleAndCheck();
  }

  @Test
  void withoutFaultsNoWorkIsDoneTwice() {
    rig.write(600);
    rig.putTime = () -> Duration.ofMillis(world.random().nextInt(50));
    SimHost host = rig.start("a").host();
    rig.settleAndCheck();
    assertThat(host.metrics().values()).containsEntry("indexer_failures", 0.0);
  }

  @Test
  void anIdleRootCarriesTheWatermarkAndGoingLive() {
    Rig importing = new Rig(1, true);
    importing.start("a");
    importing.write(30);
    importing.awaitIndexed();
    importing.watermark(500, true);
    importing.world.runFor(Duration.ofMillis(200));
    assertThat(importing.catalog().root().indexed()).isEqualTo(new Position(30, 800, true));
    importing.watermark(100, true);
    importing.world.runFor(Duration.ofSeconds(2));
    assertThat(importing.world.await(importing.reader.log(28, 1)).end())
        .isEqualTo(new Position(29, 290, false));
    assertThat(importing.world.await(importing.reader.log(29, 1)).end())
        .isEqualTo(new Position(30, 900, true));
  }

  @Test
  void anEmptyTailDoesNotHideThatTheDatabaseIsLive() {
    assertThat(world.await(rig.reader.log(0, 100)))
        .isEqualTo(Batch.watermark(Position.start(true)));
  }

  @Test
  void anOldCatalogIsLeftThoughNoKeeperSaysThatItsStretchesAreGone() {
    SegmentReader unsure =
        (requests, priority) ->
            rig.segments
                .read(requests, priority)
                .exceptionally(_ -> {
                  throw new VarveException(ErrorCode.UNAVAILABLE, "one keeper is down");
                });
    StoredReader idle =
        new StoredReader(
            world.host("idle", Role.PEER), rig.log, rig.refs, unsure, rig.config.runs());
    rig.start("a");
    trickle(20);
    rig.settleAndCheck();
    Frame first = world.await(idle.log(0, 1)).frames().getFirst();
    Stretch old = rig.catalog().log().stretches().getFirst();
    trickle(60);
    rig.settleAndCheck();
    assertThat(rig.segments.jobs().join()).doesNotContain(old.job());

    assertThat(world.await(idle.log(0, 1)).frames()).containsExactly(first);
  }

  @Test
  void noCopyOfATransactionGoesBeforeItsStretchIsFullyCopied() {
    rig.copying = false;
    rig.start("a");
    trickle(20);
    List<Stretch> first = rig.catalog().log().stretches();
    trickle(60);
    world.runFor(Duration.ofSeconds(10));
    assertThat(rig.log.trimmedT()).isZero();
    assertThat(rig.catalog().log().stretches()).doesNotContainAnyElementsOf(first);
    assertThat(rig.segments.jobs().join()).containsAll(first.stream().map(Stretch::job).toList());
    rig.copying = true;
    rig.settleAndCheck();
  }

  @Test
  void aReplacedRunLastsForTheGracePeriod() {
    rig.start("a");
    trickle(1);
    SegmentId.Job job = rig.catalog().root().runs().getFirst().job();
    while (rig.listed().contains(job)) {
      trickle(1);
    }
    world.runFor(Duration.ofMillis(1500));
    assertThat(rig.segments.jobs().join()).contains(job);
    world.runFor(Duration.ofSeconds(2));
    assertThat(rig.segments.jobs().join()).doesNotContain(job);
  }

  @Test
  void aReplacedRunIsDeletedThoughNoIndexerLastsForTheGracePeriod() {
    SimHost indexer = rig.start("a").host();
    trickle(1);
    SegmentId.Job job = rig.catalog().root().runs().getFirst().job();
    while (rig.listed().contains(job)) {
      trickle(1);
    }
    for (int i = 0; i < 6; i++) {
      indexer.close();
      indexer = rig.start("successor-" + i).host();
      world.runFor(Duration.ofMillis(1900));
    }
    assertThat(rig.segments.jobs().join()).doesNotContain(job);
  }

  @Test
  void whatStorageGarblesIsNotPublished() {
    for (IndexerTerm.Kind kind : IndexerTerm.Kind.values()) {
      Rig garbling = new Rig(1, false);
      garbling.damage =
          (id, blocks) ->
              IndexerTerm.Kind.of(id.job()) == kind ? blocks.subList(0, blocks.size() - 1) : blocks;
      garbling.start("a");
      garbling.write(20);
      garbling.world.runFor(Duration.ofSeconds(3));
      assertThat(garbling.catalog().root().indexed().t()).isZero();
      garbling.damage = (_, blocks) -> blocks;
      garbling.settleAndCheck();
    }
  }

  @Test
  void aRunWithOneChangedBitIsNotPublished() {
    rig.damage =
        (id, blocks) -> {
          Block first = blocks.getFirst();
          byte[] payload = first.payload().clone();
          payload[payload.length - 1] ^=
              (byte) (IndexerTerm.Kind.of(id.job()) == IndexerTerm.Kind.RUN ? 1 : 0);
          List<Block> changed = new ArrayList<>(blocks);
          changed.set(0, new Block(first.number(), first.firstKey(), first.lastKey(), payload));
          return changed;
        };
    rig.start("a");
    rig.write(20);
    world.runFor(Duration.ofSeconds(3));
    assertThat(rig.catalog().root().indexed().t()).isZero();
    rig.damage = (_, blocks) -> blocks;
    rig.settleAndCheck();
  }

  @Test
  void aLargeMergeDelaysNoFlush() {
    IndexerConfig tiny = rig.config;
    rig.config =
        new IndexerConfig(
            tiny.flushAfterFacts(),
            tiny.timing(),
            new IndexerConfig.Limits(512, 2048, 3, 1),
            tiny.runTiers(),
            tiny.logTiers(),
            tiny.runs(),
            tiny.stretches());
    SimHost host = rig.start("a").host();
    trickle(12);
    assertThat(world.elapsed()).isLessThan(Duration.ofSeconds(5));
    assertThat(host.metrics().values().get("indexer_merges")).isLessThan(2);
    assertThat(host.metrics().values().get("indexer_facts_to_merge")).isPositive();
  }

  @Test
  void nothingIsLeftToMergeOnceItHasSettled() {
    SimHost host = rig.start("a").host();
    trickle(12);
    rig.settleAndCheck();
    assertThat(host.metrics().values().get("indexer_merges")).isPositive();
    assertThat(host.metrics().values().get("indexer_facts_to_merge")).isZero();
  }

  @Test
  void aReaderOnAnOldCatalogOutlastsTrimsAndCollection() {
    rig.start("a");
    trickle(2);
    StoredReader early = rig.reader("early");
    long version = world.await(early.newest()).root().version();
    RefReader.Ref old = rig.refs.read(Catalog.REF).join();
    trickle(30);
    rig.settleAndCheck();
    rig.staleRef = old;
    assertThat(world.await(rig.reader.newest()).root().version()).isGreaterThan(version);
    world.schedule(Duration.ofSeconds(2), () -> rig.staleRef = null);
    assertThat(rig.readLog(early)).isEqualTo(rig.log.frames());
  }

  @Test
  void theSealedLogProvesInclusionAndConsistency() {
    rig.start("a");
    trickle(60);
    List<Frame> frames = rig.log.frames();
    for (int i = 0; i < 100; i++) {
      int size = 1 + world.random().nextInt(frames.size());
      int leaf = world.random().nextInt(size);
      Hash root = Frontier.EMPTY.plus(frames.subList(0, size)).root();
      Hash oldRoot = Frontier.EMPTY.plus(frames.subList(0, leaf)).root();
      assertThat(hashes(List.of(new Subtree(0, size)))).containsExactly(root);
      List<Hash> inclusion = hashes(Proofs.inclusionPath(leaf, size));
      assertThat(Proofs.includes(root, size, leaf, Hash.leaf(frames.get(leaf).bytes()), inclusion))
          .isTrue();
      assertThat(
              Proofs.consistent(
                  oldRoot, leaf, root, size, hashes(Proofs.consistencyPath(leaf, size))))
          .isTrue();
    }
    assertThatThrownBy(() -> hashes(List.of(new Subtree(0, 481))))
        .hasMessageContaining("has transaction 481");
  }

  private List<Hash> hashes(List<Subtree> subtrees) {
    return world.run(
        () -> new TreeReader(world.host("prover", Role.PEER), rig.reader).hashes(subtrees));
  }

  @Test
  void aFlushOfVerySmallFactsIsBoundedInFactsToo() {
    Rig small = new Rig(1, false);
    IndexerConfig tiny = small.config;
    small.config =
        new IndexerConfig(
            tiny.flushAfterFacts(),
            tiny.timing(),
            new IndexerConfig.Limits(2048, 32 << 10, 1, 1 << 20),
            new Tiering(3, 30, 30),
            tiny.logTiers(),
            tiny.runs(),
            tiny.stretches());
    small.write(1);
    small.write(300, 60);
    small.start("a");
    small.awaitIndexed();
    assertThat(small.catalog().root().runs()).allMatch(run -> run.datoms() < 4096 + 512);
  }
}
