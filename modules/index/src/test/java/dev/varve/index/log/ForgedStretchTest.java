package dev.varve.index.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stretches that hold the true log, beside a false block that only a seek would find. */
final class ForgedStretchTest {
  private static final SegmentId.Job JOB = new SegmentId.Job(1, 1);

  private final Host host = new SimWorld(1).host("auditor", Role.ADMIN);
  private final MemorySegments store = new MemorySegments();
  private final SealedReader reader = new SealedReader(host, store);
  private final List<Frame> frames =
      LongStream.rangeClosed(1, 60).mapToObj(t -> frame(t, "true")).toList();
  private final Stretch stretch;

  ForgedStretchTest() {
    StretchWriter.Sizes sizes = new StretchWriter.Sizes(200, 500);
    StretchWriter out =
        new StretchWriter(host, store, sizes, RunWriter.Throttle.NONE, JOB, Frontier.EMPTY);
    frames.forEach(out::add);
    stretch = out.finish();
  }

  private static Frame frame(long t, String text) {
    Datom datom = new Datom(Ids.transaction(t), BuiltIns.TX_KEY, text, t, true);
    return Frame.of(t, t, List.of(datom), Map.of(), 0);
  }

  private Block falseBlock(int number, int t) {
    return new LogBlock(Frontier.EMPTY.plus(frames.subList(0, t - 1)), List.of(frame(t, "false")))
        .encode(number);
  }

  private void change(SegmentId id, Consumer<List<Block>> change) {
    List<Block> blocks = new ArrayList<>(store.segments().get(id));
    change.accept(blocks);
    store.lose(id);
    store.put(id, blocks);
  }

  private static Block endingAt(Block block, long t) {
    return new Block(block.number(), block.firstKey(), LogBlock.key(t), block.payload());
  }

  private void assertMisleadsAndIsCaught(Stretch listed, int t, String finding) {
    SealedLog log = new SealedLog(List.of(listed), Frontier.EMPTY.plus(frames));
    assertThat(reader.frames(log, t - 1, 1)).containsExactly(frame(t, "false"));
    assertThatThrownBy(() -> reader.replay(List.of(listed), Frontier.EMPTY, _ -> {}))
        .hasMessageContaining(finding);
  }

  @Test
  void theTrueStretchPasses() {
    assertThat(stretch.parts()).isGreaterThan(2);
    assertThat(reader.replay(List.of(stretch), Frontier.EMPTY, _ -> {}))
        .isEqualTo(Frontier.EMPTY.plus(frames));
  }

  @Test
  void aBlockThatClaimsToEndEarly() {
    change(
        Stretch.part(JOB, stretch.parts() - 1),
        blocks -> {
          blocks.add(endingAt(blocks.removeLast(), 59));
          blocks.add(falseBlock(blocks.size(), 60));
        });
    assertMisleadsAndIsCaught(stretch, 60, "a block's keys");
  }

  @Test
  void aDirectoryThatLeadsToAnExtraPart() {
    change(
        stretch.directory(),
        entries -> {
          entries.add(endingAt(entries.removeLast(), 59));
          // The directory is itself the next part, so one more entry sends a seek to the one after.
          entries.add(new Block(entries.size(), LogBlock.key(59), LogBlock.key(59), new byte[0]));
          entries.add(new Block(entries.size(), LogBlock.key(60), LogBlock.key(60), new byte[0]));
        });
    store.put(Stretch.part(JOB, stretch.parts() + 1), List.of(falseBlock(0, 60)));
    assertMisleadsAndIsCaught(stretch, 60, "its directory");
  }
}
