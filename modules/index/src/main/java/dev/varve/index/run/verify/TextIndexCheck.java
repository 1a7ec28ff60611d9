package dev.varve.index.run.verify;

import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.PostingBlock;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.run.read.BlockStream;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.TextLookup;
import dev.varve.index.run.write.Inverter;
import dev.varve.index.run.write.TextIndexWriter;
import dev.varve.storage.Block;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Inverts a run's texts again, and holds each posting against its full-text index. As {@link
 * CheckedSection} does, it also proves the keys by which a search finds them.
 */
final class TextIndexCheck {
  private record Posting(byte[] word, long e) {}

  private final OpenRun run;
  private final TextPartition partition;
  private final BlockStream blocks;
  private final Deque<Extent> extents;
  private final Deque<Posting> stored = new ArrayDeque<>();
  private byte[] nextKey = Key.LOWEST;

  private TextIndexCheck(OpenRun run, TextPartition partition) {
    this.run = run;
    this.partition = partition;
    KeyRange keys = partition.keys(new byte[0], true);
    blocks = run.blocks(Key.FILTERS, keys.from(), keys.to()).bulk();
    extents = new ArrayDeque<>(TextLookup.extents(run, keys));
  }

  static void verify(OpenRun run) {
    for (AttributeStats stats : run.attributes()) {
      if (TextLookup.isIndexed(run, stats.a())) {
        List<TextPartition> all = TextLookup.partitions(run, stats.a());
        Cursor texts = TextIndexWriter.assertions(List.of(run), stats.a());
        for (int i = 0; i < all.size(); i++) {
          long end = i + 1 < all.size() ? all.get(i + 1).firstText() : Long.MAX_VALUE;
          new TextIndexCheck(run, all.get(i)).compare(texts, end - all.get(i).firstText());
        }
        CheckedSection.check(run, !texts.next(), "its full-text index");
      }
    }
  }

  private void compare(Cursor texts, long count) {
    Inverter inverter = new Inverter();
    while (inverter.texts() < count && texts.next()) {
      Object text = texts.rows.value(texts.at);
      check(text instanceof String);
      inverter.add(texts.rows.e[texts.at], (String) text);
    }
    inverter.forEach((word, e) -> {
      check(hasNext());
      Posting next = stored.remove();
      check(next.e() == e && Arrays.equals(next.word(), word));
    });
    check(!hasNext() && extents.isEmpty());
  }

  private boolean hasNext() {
    Block block = stored.isEmpty() ? blocks.next() : null;
    if (block != null) {
      for (PostingBlock in = new PostingBlock(block.payload()); in.nextWord(); ) {
        while (in.hasEntity()) {
          stored.add(new Posting(in.word(), in.nextEntity()));
        }
      }
      checkKeys(block);
    }
    return !stored.isEmpty();
  }

  private void checkKeys(Block block) {
    check(!stored.isEmpty() && !extents.isEmpty());
    Extent extent = extents.element();
    byte[] first = keyOf(stored.getFirst());
    byte[] last = keyOf(stored.getLast());
    check(Arrays.equals(first, block.firstKey()) && Key.compare(last, block.lastKey()) <= 0);
    check(
        Arrays.equals(first, block.number() == extent.firstBlock() ? extent.firstKey() : nextKey));
    nextKey = block.lastKey();
    if (block.number() == extent.lastBlock()) {
      check(Arrays.equals(last, nextKey) && Arrays.equals(last, extents.remove().lastKey()));
    }
  }

  private byte[] keyOf(Posting posting) {
    return partition.storedKey(posting.word(), posting.e());
  }

  private void check(boolean agrees) {
    CheckedSection.check(run, agrees, "its full-text index");
  }
}
