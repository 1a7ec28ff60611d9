package dev.varve.index.run.write;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.PostingWriter;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.LongValueCursors;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.RunInput;
import dev.varve.runtime.Unit;
import java.util.List;

/**
 * Writes a run's full-text index from its texts. A merge does the same as a flush, so it does not
 * matter which of its sources had an index.
 */
public final class TextIndexWriter {
  /** A partition may take this many times what a read sorts. */
  private static final int PARTITION_SORTS = 4;

  /** Bounds what a search holds of one partition. */
  private static final int PARTITION_TEXTS = 1 << 20;

  private TextIndexWriter() {}

  /** Takes the attributes in turn, so that only one partition is in memory. */
  static Unit write(List<Integer> attributes, List<? extends RunInput> sources, RunOutput output) {
    long mostBytes = (long) PARTITION_SORTS * output.config.sortBytes();
    for (int a : attributes) {
      Cursor texts = assertions(sources, a);
      long written = 0;
      boolean more = texts.next();
      do {
        Inverter inverter = new Inverter();
        for (boolean isFull = false; more && !isFull; more = texts.next()) {
          inverter.add(texts.rows.e[texts.at], (String) texts.rows.value(texts.at));
          isFull = inverter.heapBytes() >= mostBytes || inverter.texts() == PARTITION_TEXTS;
        }
        store(new TextPartition(a, written), inverter, output);
        written += inverter.texts();
      } while (more);
    }
    return Unit.UNIT;
  }

  private static void store(TextPartition partition, Inverter inverter, RunOutput output) {
    try (PostingWriter out =
        new PostingWriter(partition, output.config.blockBytes() / 2, new ExtentWriter(output))) {
      inverter.forEach(out::add);
      out.finish();
    }
  }

  /** Walks an attribute's assertions, in the order in which partitions count them. */
  public static Cursor assertions(List<? extends RunInput> sources, int a) {
    Key key = new Key().number(a);
    List<Cursor> cursors =
        sources.stream()
            .flatMap(source -> source.cursors(Order.AEVT, key.start(), key.end()).stream())
            .toList();
    List<OpenRun> runs =
        sources.stream().filter(OpenRun.class::isInstance).map(OpenRun.class::cast).toList();
    Cursor stored = Cursor.merge(Order.AEVT, cursors).where(DatomRows::added);
    return runs.isEmpty() ? stored : LongValueCursors.resolved(stored, runs, unused -> {});
  }
}
