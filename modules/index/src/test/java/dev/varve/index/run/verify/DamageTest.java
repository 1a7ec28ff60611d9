package dev.varve.index.run.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.BlockEncoder;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Missing and damaged data is an error, never an answer. */
final class DamageTest {
  private static final RunConfig TINY = RunConfig.defaults().withSizes(600, 3000).withCaches(0, 0);

  private final RandomGenerator random = new SplittableRandom(3);
  private final History history = History.random(random, 200);
  private final Shelf shelf = new Shelf(1, TINY);
  private final RunRef run = shelf.flush(history);

  @Test
  void garbageInABlockDecodesOrIsReportedAsCorrupt() {
    List<Block> blocks = blocksOf(section -> section < Key.FILTERS);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] payload = mangled(blocks.get(random.nextInt(blocks.size())).payload());
      refused +=
          isCorrupt(() -> {
            DatomRows rows = BlockDecoder.decode(payload);
            IntStream.range(0, rows.size)
                .filter(row -> !LongValues.isPointer(rows, row))
                .forEach(rows::datom);
          })
              ? 1
              : 0;
    }
    assertThat(refused).isGreaterThan(5000);
  }

  @Test
  void garbageInAManifestDecodesOrIsReportedAsCorrupt() {
    byte[] manifest = blocksOf(section -> section == Key.MANIFEST).getFirst().payload();
    assertThat(
            IntStream.range(0, 5000)
                .filter(_ -> isCorrupt(() -> Manifest.decode(mangled(manifest))))
                .count())
        .isGreaterThan(1000);
  }

  @Test
  void aNewerFormatIsNamed() {
    assertThatThrownBy(() -> Manifest.decode(new byte[] {'V', 'R', 'U', 'N', 3, 0}))
        .hasMessage("a run has format 3, and this release reads 1 to 2");
  }

  @Test
  void aReplyThatLacksAnyBlockIsRefused() {
    for (Block lost : blocksOf(section -> section == Order.EAVT.live())) {
      Runs runs =
          shelf.host.await(
              openerThat(block -> block.equals(lost) ? Stream.of() : Stream.of(block))
                  .open(shelf.runs));
      Iterator<Datom> scan = runs.scan(new Runs.Read(Scan.all(Index.EAVT), 0, history.t(), false));
      assertFails(ErrorCode.CORRUPT, () -> scan.forEachRemaining(_ -> {}));
      assertFails(ErrorCode.CORRUPT, scan::hasNext);
    }
  }

  @Test
  void theVerifierFindsOneChangedDatomInAnyOrder() {
    for (Order order : Order.values()) {
      Block victim = blocksOf(section -> section == order.live()).getFirst();
      DatomRows rows = BlockDecoder.decode(victim.payload());
      rows.time[rows.size / 2] ^= 1;
      try (BlockEncoder encoder = new BlockEncoder()) {
        RunOpener opener = openerWith(victim, encoder.encode(rows));
        assertFails(ErrorCode.CORRUPT, () -> RunVerifier.verify(opener, run));
      }
    }
  }

  @Test
  void theVerifierFindsAFilterThatHidesValues() {
    Block victim = blocksOf(section -> section == Key.FILTERS).getFirst();
    assertThatThrownBy(
            () -> RunVerifier.verify(openerWith(victim, new byte[victim.payload().length]), run))
        .hasMessageEndingWith("disagree with a filter");
  }

  @Test
  void aMergeOfDamagedInputStoresNoManifest() {
    Block victim = blocksOf(section -> section == Order.AEVT.live()).getFirst();
    DatomRows rows = BlockDecoder.decode(victim.payload());
    rows.size--;
    MemorySegments store = new MemorySegments();
    try (BlockEncoder encoder = new BlockEncoder()) {
      Block shorter = withPayload(victim, encoder.encode(rows));
      shelf
          .store
          .segments()
          .forEach((id, blocks) ->
              store.put(
                  id,
                  blocks.stream().map(block -> block.equals(victim) ? shorter : block).toList()));
    }
    SegmentId.Job job = new SegmentId.Job(2, 0);
    assertThatThrownBy(() ->
            new RunWriter(shelf.host, store, TINY)
                .merge(job, shelf.runs, history.schema, RunWriter.Throttle.NONE))
        .hasMessageStartingWith("the AEVT of " + job + " has " + (run.datoms() - 1) + " datoms");
    assertThat(store.segments()).doesNotContainKey(Manifest.scattered(job, 0));
  }

  @Test
  void aThrottleHearsOfTheBytesAndCanEndAMerge() {
    RunWriter writer = new RunWriter(shelf.host, shelf.store, TINY);
    AtomicLong passed = new AtomicLong();
    RunRef merged =
        writer.merge(new SegmentId.Job(2, 0), shelf.runs, history.schema, passed::addAndGet);
    assertThat(passed.get())
        .as("written, and read back")
        .isBetween(merged.bytes() * 3 / 2, merged.bytes() * 2);
    assertFails(
        ErrorCode.FENCED,
        () ->
            writer.merge(
                new SegmentId.Job(2, 1),
                shelf.runs,
                history.schema,
                _ -> {
                  throw new VarveException(ErrorCode.FENCED, "deposed");
                }));
  }

  @Test
  void aCollectedRunIsGone() {
    Runs runs = shelf.open(TINY);
    shelf.store.delete(List.of(run.job()));
    assertFails(
        ErrorCode.GONE,
        () -> shelf.fetch(runs, new Runs.Read(Scan.entity(Ids.of(1, 0), Scan.ANY), 0, 200, false)));
    assertFails(ErrorCode.GONE, () -> shelf.open(TINY));
  }

  @Test
  void referencesThatLeaveAGapOrDisagreeWithTheManifestAreRefused() {
    RunOpener opener = shelf.opener(TINY);
    RunRef other =
        new RunRef(run.job(), 0, run.lastT(), run.datoms(), run.digest() + 1, run.bytes());
    assertFails(ErrorCode.CORRUPT, () -> shelf.host.await(opener.open(List.of(other))));
    assertFails(ErrorCode.CORRUPT, () -> shelf.host.await(opener.open(List.of(run, run))));
  }

  private List<Block> blocksOf(Predicate<Integer> section) {
    return shelf.store.segments().values().stream()
        .flatMap(List::stream)
        .filter(block -> section.test((int) block.firstKey()[0]))
        .toList();
  }

  private RunOpener openerWith(Block victim, byte[] payload) {
    return openerThat(
        block -> Stream.of(block.equals(victim) ? withPayload(block, payload) : block));
  }

  private static Block withPayload(Block block, byte[] payload) {
    return new Block(block.number(), block.firstKey(), block.lastKey(), payload);
  }

  private RunOpener openerThat(Function<Block, Stream<Block>> change) {
    Function<BlockRequest.Reply, BlockRequest.Reply> changed =
        reply ->
            new BlockRequest.Reply(reply.blocks().stream().flatMap(change).toList(), reply.more());
    SegmentReader reader =
        (requests, priority) ->
            shelf
                .store
                .read(requests, priority)
                .thenApply(replies -> replies.stream().map(changed).toList());
    return new RunOpener(shelf.host, reader, TINY);
  }

  private byte[] mangled(byte[] original) {
    byte[] bytes =
        Arrays.copyOf(
            original,
            random.nextInt(8) == 0 ? random.nextInt(1, original.length + 9) : original.length);
    for (int i = random.nextInt(3); i >= 0; i--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return bytes;
  }

  private static boolean isCorrupt(Runnable decoding) {
    try {
      decoding.run();
      return false;
    } catch (VarveException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
      return true;
    }
  }

  private static void assertFails(ErrorCode code, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
