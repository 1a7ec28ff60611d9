package dev.varve.index.run.write;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.ReadPlan;
import dev.varve.index.run.read.RunInput;
import dev.varve.model.Attribute;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some runs' AVET lacks, since they were written before an attribute was indexed. It is sorted
 * from AEVT, one attribute at a time, in as many passes as bounded memory needs.
 */
final class Backfill implements RunInput {
  private final List<OpenRun> runs;
  private final Schema schema;
  private final int sortBytes;
  private final List<Integer> attributes;

  Backfill(List<OpenRun> runs, Schema schema, RunConfig config) {
    this.runs = runs;
    this.schema = schema;
    this.sortBytes = Math.multiplyExact(config.sortBytes(), 4);
    this.attributes =
        schema.attributes().stream()
            .filter(Attribute::indexed)
            .map(Attribute::id)
            .filter(a -> !lacking(a).isEmpty())
            .toList();
  }

  @Override
  public List<Sample> samples(Order order) {
    return List.of();
  }

  @Override
  public boolean canCut(Order order, byte[] key) {
    return order != Order.AVET || !attributes.contains((int) Key.firstNumber(key));
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to) {
    Stream<Integer> within =
        attributes.stream()
            .filter(a -> {
              byte[] key = new Key().number(a).start();
              return Key.compare(from, key) <= 0 && Key.compare(key, to) < 0;
            });
    return order == Order.AVET
        ? List.of(Cursor.chain(within.map(this::sorted).iterator()))
        : List.of();
  }

  private Cursor sorted(int a) {
    return new ReadPlan(lacking(a), schema, null, sortBytes)
        .cursor(new Runs.Read(Scan.range(a, null, null), 0, Long.MAX_VALUE, false));
  }

  private List<OpenRun> lacking(int a) {
    return runs.stream().filter(run -> run.lacksInAvet(a)).toList();
  }
}
