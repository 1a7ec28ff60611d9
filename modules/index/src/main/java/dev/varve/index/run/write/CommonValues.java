package dev.varve.index.run.write;

import dev.varve.index.run.Holding;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.HoldingBuilder;
import dev.varve.index.run.read.RunInput;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Finds the common values of a run that is being written, at no cost for each row: they are those
 * that fill whole blocks of AVET or VAET. Thread-safe.
 */
final class CommonValues {
  /** A value is common if it has one datom in this many, which bounds their number. */
  private static final int RAREST = 4096;

  private record Candidate(int a, Object value) {}

  private final Layout layout;
  private final Map<Candidate, Long> rowCounts =
      new TreeMap<>(
          Comparator.comparingInt(Candidate::a).thenComparing(Candidate::value, Values::compare));

  CommonValues(Layout layout) {
    this.layout = layout;
  }

  void see(Order order, DatomRows block) {
    int a = block.a[0];
    int last = block.size - 1;
    if (order == (layout.holds(Order.VAET, a) ? Order.VAET : Order.AVET)
        && block.a[last] == a
        && block.sameBytes(0, block, last)
        && !Ids.isTransaction(block.e[0])
        && !LongValues.isLong(block, 0)) {
      synchronized (this) {
        rowCounts.merge(new Candidate(a, block.value(0)), (long) block.size, Long::sum);
      }
    }
  }

  /**
   * Reads each common value from the sources again, and stores its holding. An attribute that a
   * source has to sort first is left for the next merge.
   */
  List<CommonValue> write(
      List<? extends RunInput> sources, RunBuilder.Span span, RunOutput output, int workers) {
    long leastRows = Math.max(output.config.blockBytes() / 4, span.datoms() / RAREST);
    List<Supplier<CommonValue>> tasks = new ArrayList<>();
    rowCounts.forEach((next, rows) -> {
      Runs.Read history =
          CommonValue.history(next.a(), next.value(), layout.holds(Order.VAET, next.a()));
      Order order = Order.of(history.scan().index());
      byte[] start = KeyRange.of(history).from();
      if (rows >= leastRows && sources.stream().allMatch(source -> source.canCut(order, start))) {
        int number = tasks.size();
        tasks.add(() -> {
          List<Holding> eras = HoldingBuilder.gather(history, sources, span.afterT(), span.lastT());
          return CommonValue.write(next.a(), next.value(), number, eras, new ExtentWriter(output));
        });
      }
    });
    return ParallelTasks.run(output.host, workers, tasks);
  }
}
