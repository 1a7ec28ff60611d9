package dev.varve.index.run;

import dev.varve.index.run.Tree.Directory;
import dev.varve.index.run.Tree.Leaf;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentReader;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Merges novelty into a {@link Tree}, rewriting only the leaves that it touches and the nodes above
 * them. It sorts, encodes and checks with the run writer's code. An assertion that meets its
 * retraction moves with it to the retired tree, as Datomic moves them to its history index.
 */
public final class TreeWriter {
  private static final int FAN_OUT = 256;
  private static final int ROW_BYTES = 4;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  public final LongAdder cpuNs = new LongAdder();
  private final TreeStore store;
  private final int leafBytes;
  private final int smallLeafBytes;
  private Layout layout;
  private long job;

  /** Sizes are before encoding. Values, transactions and whole families fill only small leaves. */
  public TreeWriter(TreeStore store, int leafBytes, int smallLeafBytes) {
    this.store = store;
    this.leafBytes = leafBytes;
    this.smallLeafBytes = smallLeafBytes;
  }

  /** Builds a tree with full leaves from the datoms of some runs. */
  public Tree load(Host host, SegmentReader storage, List<RunRef> refs, Runs opened) {
    layout = Layout.of(opened.schema());
    BlockFetcher fetcher = new BlockFetcher(host, storage, 0);
    List<OpenRun> runs = refs.stream().map(ref -> OpenRun.open(fetcher, ref).join()).toList();
    List<List<Directory>> sections = new ArrayList<>(Collections.nCopies(8, null));
    Stream.of(Order.values()).parallel().forEach(order -> {
      List<Cursor> all = new ArrayList<>();
      runs.forEach(run -> all.addAll(run.cursors(order, Key.LOWEST, Key.HIGHEST)));
      try (BlockEncoder encoder = new BlockEncoder()) {
        Cutter live = new Cutter(order, order.live(), encoder, Key.LOWEST, limit(order));
        Cutter retired = new Cutter(order, order.retired(), encoder, Key.LOWEST, limit(order));
        divide(order, Cursor.merge(order, all), live::add, retired::add);
        sections.set(order.live(), directories(order.live(), Key.LOWEST, live.finish()));
        sections.set(order.retired(), directories(order.retired(), Key.LOWEST, retired.finish()));
      }
    });
    return publish(opened.indexedT(), opened.schema(), opened.lastFamily(), sections);
  }

  /** Runs one indexing job. */
  public Tree merge(Tree old, List<Frame> frames) {
    job++;
    SortedRows sorted = timed(() -> SortedRows.of(frames, layout));
    long lastFamily = old.lastFamily();
    for (int i = 0; i < sorted.rows().size; i++) {
      long e = sorted.rows().e[i];
      lastFamily = Ids.isTransaction(e) ? lastFamily : Math.max(lastFamily, Ids.family(e));
    }
    List<List<Directory>> sections = new ArrayList<>(old.sections());
    for (Order order : Order.values()) {
      Cursor novelty = sorted.cursors(order, Key.LOWEST, Key.HIGHEST).getFirst();
      Rows retiring = update(sections, order, order.live(), order == Order.AEVT ? LongValues.replaced(novelty) : novelty);
      update(sections, order, order.retired(), over(retiring, 0, retiring.size));
    }
    store.replace(old.root());
    return publish(frames.getLast().t(), old.schema(), lastFamily, sections);
  }

  /** Merges sorted rows into one section, a directory to a task, and returns those that retire. */
  private Rows update(List<List<Directory>> sections, Order order, int section, Cursor novelty) {
    Rows rows = new Rows();
    byte[][] keys = timed(() -> {
      while (novelty.next()) {
        rows.add(novelty.rows, novelty.at);
      }
      return IntStream.range(0, rows.size).mapToObj(i -> order.key(rows, i)).toArray(byte[][]::new);
    });
    List<Directory> old = sections.get(section);
    record Done(List<Directory> directories, Rows retiring) {}
    List<Done> done = IntStream.range(0, old.size()).parallel().mapToObj(d -> timed(() -> {
      int from = below(keys, old.get(d).firstKey());
      int to = d + 1 < old.size() ? below(keys, old.get(d + 1).firstKey()) : keys.length;
      Rows retiring = new Rows(0, 0);
      return new Done(
          from == to ? List.of(old.get(d)) : rewrite(old.get(d), order, section, rows, keys, from, to, retiring),
          retiring);
    })).toList();
    sections.set(section, done.stream().flatMap(part -> part.directories.stream()).toList());
    Rows retiring = new Rows();
    done.forEach(part -> IntStream.range(0, part.retiring.size).forEach(i -> retiring.add(part.retiring, i)));
    return retiring;
  }

  private List<Directory> rewrite(
      Directory directory, Order order, int section, Rows rows, byte[][] keys, int from, int end, Rows retiring) {
    List<Leaf> old = directory.leaves();
    List<Leaf> leaves = new ArrayList<>();
    try (BlockEncoder encoder = new BlockEncoder()) {
      for (int i = 0; i < old.size(); i++) {
        int to = from;
        while (to < end && (i + 1 == old.size() || Key.compare(keys[to], old.get(i + 1).firstKey()) < 0)) {
          to++;
        }
        Leaf leaf = old.get(i);
        if (to == from) {
          leaves.add(leaf);
          continue;
        }
        Rows before = leaf.rows() == 0 ? new Rows(0, 0) : BlockDecoder.decode(store.get(leaf.node()));
        store.replace(leaf.node());
        // A leaf may grow by half, and then splits evenly.
        int weight = weight(before, 0, before.size) + weight(rows, from, to);
        int limit = limit(order);
        Cutter cutter = new Cutter(order, section, encoder, leaf.firstKey(),
            weight <= limit * 3 / 2 ? Integer.MAX_VALUE : weight / Math.ceilDiv(weight, limit) + 1);
        Cursor all = Cursor.merge(order, List.of(over(before, 0, before.size), over(rows, from, to)));
        if (section == order.live()) {
          divide(order, all, cutter::add, retiring::add);
        } else {
          while (all.next()) {
            cutter.add(all.rows, all.at);
          }
        }
        leaves.addAll(cutter.finish());
        from = to;
      }
    }
    store.replace(directory.node());
    return directories(section, directory.firstKey(), leaves);
  }

  /** As in RunBuilder. */
  private void divide(Order order, Cursor all, ObjIntConsumer<Rows> live, ObjIntConsumer<Rows> retired) {
    for (boolean more = all.next(); more; ) {
      Rows rows = all.rows;
      int i = all.at;
      more = all.next();
      boolean mayRetire = order != Order.EAVT && rows.added(i)
          && (order != Order.AEVT || (layout.single(rows.a[i]) && !LongValues.isPointer(rows, i)));
      if (more && mayRetire && !all.rows.added(all.at) && all.rows.e[all.at] == rows.e[i]
          && all.rows.a[all.at] == rows.a[i] && all.rows.sameBytes(all.at, rows, i)) {
        retired.accept(rows, i);
        retired.accept(all.rows, all.at);
        more = all.next();
      } else {
        live.accept(rows, i);
      }
    }
  }

  /** Cuts sorted rows into leaves. */
  private final class Cutter {
    private final Order order;
    private final int section;
    private final BlockEncoder encoder;
    private final int limit;
    private final List<Leaf> leaves = new ArrayList<>();
    private final Rows block = new Rows();
    private byte[] firstKey;
    private int weight;
    private long lastT;

    Cutter(Order order, int section, BlockEncoder encoder, byte[] firstKey, int limit) {
      this.order = order;
      this.section = section;
      this.encoder = encoder;
      this.firstKey = firstKey;
      this.limit = limit;
    }

    void add(Rows rows, int i) {
      int last = block.size - 1;
      if (last >= 0) {
        boolean newFamily = order == Order.EAVT && Ids.family(rows.e[i]) != Ids.family(block.e[last]);
        boolean small = newFamily || (order == Order.EAVT && Ids.isTransaction(rows.e[i]));
        if (weight >= (small ? Math.min(limit, smallLeafBytes) : limit)) {
          byte[] key = newFamily ? Key.beforeFamily(rows.e[i]) : order.key(rows, i);
          if (Key.compare(key, order.key(block, last)) > 0) {
            flush();
            firstKey = key;
            last = -1;
          }
        }
      }
      if (last >= 0 && rows.sameBytes(i, block, last)) {
        block.add(rows.e[i], rows.a[i], rows.time[i], block.start[last], block.length[last]);
        weight += ROW_BYTES;
      } else {
        block.add(rows, i);
        weight += ROW_BYTES + rows.length[i];
      }
      lastT = Math.max(lastT, rows.t(i));
    }

    List<Leaf> finish() {
      flush();
      return leaves;
    }

    private void flush() {
      if (block.size > 0) {
        byte[] payload = encoder.encode(block);
        if (job > 0 && BlockDecoder.decode(payload).size != block.size) {
          throw new IllegalStateException("a leaf does not decode");
        }
        leaves.add(new Leaf(firstKey, store.put(job, section, payload), block.size, lastT));
        block.clear();
        weight = 0;
        lastT = 0;
      }
    }
  }

  private List<Directory> directories(int section, byte[] firstKey, List<Leaf> given) {
    List<Leaf> leaves = new ArrayList<>(given.isEmpty() ? List.of(new Leaf(firstKey, null, 0, 0)) : given);
    Leaf first = leaves.getFirst();
    leaves.set(0, new Leaf(firstKey, first.node(), first.rows(), first.lastT()));
    int count = Math.max(1, Math.round((float) leaves.size() / FAN_OUT));
    List<Directory> directories = new ArrayList<>();
    for (long d = 0; d < count; d++) {
      List<Leaf> part = List.copyOf(leaves.subList((int) (d * leaves.size() / count), (int) ((d + 1) * leaves.size() / count)));
      long lastT = part.stream().mapToLong(Leaf::lastT).max().orElseThrow();
      directories.add(new Directory(store.put(job, section, encode(part)), part, lastT));
    }
    return directories;
  }

  private Tree publish(long t, Schema schema, long lastFamily, List<List<Directory>> sections) {
    List<Leaf> entries = sections.stream().flatMap(List::stream)
        .map(d -> new Leaf(d.firstKey(), d.node(), d.leaves().size(), d.lastT())).toList();
    return new Tree(t, schema, lastFamily, sections, store.put(job, Key.MANIFEST, encode(entries)));
  }

  /** Keys share prefixes, numbers are differences, and each column is compressed. */
  private static byte[] encode(List<Leaf> entries) {
    ByteWriter keys = new ByteWriter();
    ByteWriter numbers = new ByteWriter();
    Leaf before = new Leaf(Key.LOWEST, null, 0, 0);
    long idBefore = 0;
    for (Leaf entry : entries) {
      byte[] key = entry.firstKey();
      int shared = Math.max(0, Arrays.mismatch(before.firstKey(), key));
      keys.writeVarLong(shared).writeVarLong(key.length - shared).writeRaw(key, shared, key.length - shared);
      long id = entry.node() == null ? 0 : entry.node().id();
      numbers.writeSigned(id - idBefore).writeVarLong(entry.rows()).writeSigned(entry.lastT() - before.lastT());
      before = entry;
      idBefore = id;
    }
    ByteWriter out = new ByteWriter();
    try (Columns columns = new Columns()) {
      columns.write(out, keys);
      columns.write(out, numbers);
    }
    return out.toArray();
  }

  private int limit(Order order) {
    return order == Order.AVET ? smallLeafBytes : leafBytes;
  }

  private static int weight(Rows rows, int from, int to) {
    int weight = 0;
    for (int i = from; i < to; i++) {
      weight += ROW_BYTES + (i > from && rows.sameBytes(i, rows, i - 1) ? 0 : rows.length[i]);
    }
    return weight;
  }

  private static int below(byte[][] keys, byte[] key) {
    return Search.first(keys.length, i -> Key.compare(keys[i], key) >= 0);
  }

  static Cursor over(Rows source, int from, int to) {
    return new Cursor() {
      private int position = from;

      @Override
      boolean next() {
        rows = source;
        at = position++;
        return at < to;
      }
    };
  }

  private <T> T timed(Supplier<T> work) {
    long startNs = THREADS.getCurrentThreadCpuTime();
    T result = work.get();
    cpuNs.add(THREADS.getCurrentThreadCpuTime() - startNs);
    return result;
  }
}
