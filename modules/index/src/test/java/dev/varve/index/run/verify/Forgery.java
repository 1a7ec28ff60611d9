package dev.varve.index.run.verify;

import dev.varve.index.run.Holding;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.BlockEncoder;
import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.PageSink;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.index.run.read.BlockFetcher;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.Census;
import dev.varve.index.run.write.ExtentWriter;
import dev.varve.index.run.write.RunOutput;
import dev.varve.index.run.write.RunWriter;
import dev.varve.index.run.write.SectionWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A run taken apart, to be changed and stored again with the same datoms and digest. Its counts of
 * retired datoms are kept right, as a careful forger would keep them.
 */
final class Forgery {
  /** One row of a section. */
  record Row(DatomRows rows, int i) {}

  final Map<Integer, List<Row>> sections = new TreeMap<>();
  final List<CommonValue> commonValues = new ArrayList<>();
  UnaryOperator<List<Extent>> directory = extents -> extents;
  UnaryOperator<AttributeStats> stats = same -> same;
  long firstInstantMicros;
  long lastInstantMicros;

  private final Shelf shelf;
  private final RunConfig config;
  private final RunRef ref;
  private final Manifest manifest;
  private final OpenRun run;
  private final List<Runnable> extras = new ArrayList<>();
  private final MemorySegments store = new MemorySegments();
  private final RunOutput output;

  Forgery(Shelf shelf, RunConfig config, RunRef ref) {
    this.shelf = shelf;
    this.config = config;
    this.ref = ref;
    manifest = shelf.host.await(Manifest.fetch(shelf.store, ref));
    run = new OpenRun(new BlockFetcher(shelf.host, shelf.store, 0), ref, manifest);
    output =
        new RunOutput(shelf.host, store, config, ref.job(), ref.datoms(), RunWriter.Throttle.NONE);
    firstInstantMicros = manifest.firstInstantMicros();
    lastInstantMicros = manifest.lastInstantMicros();
    for (int section = 0; section < Key.FILTERS; section++) {
      List<Row> rows = new ArrayList<>();
      Cursor all = run.blocks(section, Key.LOWEST, Key.highest()).bulk().rows(orderOf(section));
      while (all.next()) {
        rows.add(new Row(all.rows, all.at));
      }
      sections.put(section, rows);
    }
  }

  /** Moves a row to the other section of its order. */
  void move(Order order, Row row) {
    boolean wasLive = sections.get(order.live()).remove(row);
    sections.get(order.retired()).remove(row);
    List<Row> to = sections.get(wasLive ? order.retired() : order.live());
    to.add(row);
    to.sort((x, y) -> order.compare(x.rows, x.i, y.rows, y.i));
  }

  /** Stores a claim that nobody has held a value. */
  void denyHolders(int a, Object value) {
    List<Holding> nobody = List.of(Holding.empty(ref.afterT(), ref.lastT()));
    extras.add(
        () -> commonValues.add(CommonValue.write(a, value, 0, nobody, new ExtentWriter(output))));
  }

  /** Gives an attribute a filter that lets no value through. */
  void addEmptyFilter(int a) {
    extras.add(() -> ValueFilter.sizedFor(1).write(a, new ExtentWriter(output)));
  }

  void addPages(Consumer<PageSink> writer) {
    extras.add(() -> writer.accept(new ExtentWriter(output)));
  }

  /** Stores the run, and returns an opener that finds it in the place of the true one. */
  RunOpener store() {
    Census census = new Census();
    Layout layout = Layout.of(run.attributes());
    try (BlockEncoder encoder = new BlockEncoder()) {
      sections.forEach((section, rows) -> {
        Order order = orderOf(section);
        SectionWriter out =
            new SectionWriter(
                order,
                section,
                layout,
                output,
                encoder,
                block -> census.see(order, section, block));
        rows.forEach(row -> out.add(row.rows, row.i));
        out.finish();
      });
    }
    Map<Integer, Integer> filters = new TreeMap<>();
    for (AttributeStats own : run.attributes()) {
      if (own.filterWords() > 0) {
        filters.put(own.a(), own.filterWords());
        ValueFilter.read(run, own).write(own.a(), new ExtentWriter(output));
      }
    }
    extras.forEach(Runnable::run);
    List<Extent> extents = output.directory();
    Manifest forged =
        new Manifest(
            ref.afterT(),
            ref.lastT(),
            ref.datoms(),
            ref.digest(),
            firstInstantMicros,
            lastInstantMicros,
            manifest.schemaDatoms(),
            census.stats(layout, filters).stream().map(stats).toList(),
            extents,
            manifest.families(),
            manifest.zones(),
            commonValues);
    output.finish(forged);
    return new RunOpener(shelf.host, withDirectory(forged), config);
  }

  /** The writer reads a run back by its directory, so a false one is put in afterwards. */
  private MemorySegments withDirectory(Manifest m) {
    Manifest changed =
        new Manifest(
            m.afterT(),
            m.lastT(),
            m.datoms(),
            m.digest(),
            m.firstInstantMicros(),
            m.lastInstantMicros(),
            m.schemaDatoms(),
            m.attributes(),
            directory.apply(new ArrayList<>(m.extents())),
            m.families(),
            m.zones(),
            m.commonValues());
    SegmentId first = Manifest.scattered(ref.job(), 0);
    List<Block> blocks = new ArrayList<>(store.segments().get(first));
    blocks.removeIf(block -> block.firstKey()[0] == Key.MANIFEST);
    blocks.addAll(changed.toBlocks(blocks.size()));
    store.lose(first);
    store.put(first, blocks);
    return store;
  }

  private static Order orderOf(int section) {
    return Stream.of(Order.values())
        .filter(order -> order.code == section / 2)
        .findAny()
        .orElseThrow();
  }
}
