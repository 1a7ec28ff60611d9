package dev.varve.index.run;

import dev.varve.index.run.Tree.Directory;
import dev.varve.index.run.Tree.Leaf;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.FifoCache;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One peer's cache of segments, through which it reads any version of a tree. A batch of reads takes
 * one round for the directories that it lacks and one for the leaves. Directories are fetched and
 * weighed at their stored size, but read from the writer's objects, which favours the tree.
 */
public final class TreeReader {
  private static final int ENTRY_BYTES = 160;
  private static final int SCAN_LEAVES = 64;
  private static final int LARGE_FAMILY_DATOMS = 16;

  private final SegmentReader storage;
  private final FifoCache<Long, byte[]> cache;
  private final boolean dropsLargeFamilies;

  /** Leaves that hold one family are not worth keeping beside a family cache. */
  public TreeReader(SegmentReader storage, long cacheBytes, boolean dropsLargeFamilies) {
    this.storage = storage;
    this.dropsLargeFamilies = dropsLargeFamilies;
    cache = new FifoCache<>(cacheBytes, bytes -> bytes.length + ENTRY_BYTES, (_, _) -> {});
  }

  /** Takes its estimates from runs of the same datoms, so that queries get the same plans. */
  public Runs open(Tree tree, Runs statistics) {
    load(List.of(tree.root()), true, false);
    return new Version(tree, statistics);
  }

  private Map<Long, byte[]> load(Collection<Tree.Node> nodes, boolean directories, boolean keep) {
    Map<Long, byte[]> found = new HashMap<>();
    List<BlockRequest> missing = new ArrayList<>();
    for (Tree.Node node : new LinkedHashSet<>(nodes)) {
      if (found.computeIfAbsent(node.id(), cache::get) == null) {
        missing.add(TreeStore.request(node, directories));
      }
    }
    if (!missing.isEmpty()) {
      List<BlockRequest.Reply> replies = storage.read(missing, SegmentReader.Priority.SHORT).join();
      for (int i = 0; i < missing.size(); i++) {
        byte[] bytes = replies.get(i).blocks().getFirst().payload();
        found.put(missing.get(i).segment().shard(), bytes);
        if (keep) {
          cache.merge(missing.get(i).segment().shard(), bytes, (old, _) -> old);
        }
      }
    }
    return found;
  }

  /** The part of one section that a read needs. Nodes with nothing new enough are passed over. */
  private record Part(Order order, List<Directory> directories, KeyRange keys, long afterT) {
    List<Leaf> leaves() {
      return directories.stream()
          .flatMap(directory -> Tree.over(directory.leaves(), Leaf::firstKey, keys).stream())
          .filter(leaf -> leaf.lastT() > afterT)
          .toList();
    }

    Cursor rows(byte[] leaf) {
      Rows rows = BlockDecoder.decode(leaf);
      return TreeWriter.over(rows,
          order.countBelow(keys.from(), rows, rows.size, i -> i),
          order.countBelow(keys.to(), rows, rows.size, i -> i));
    }
  }

  private final class Version implements Runs {
    private final Tree tree;
    private final Runs statistics;

    Version(Tree tree, Runs statistics) {
      this.tree = tree;
      this.statistics = statistics;
    }

    /** As in runs, the holders of a ref that is not indexed are found in VAET. */
    private Read stored(Read read) {
      Scan scan = read.scan();
      if (scan.index() != Index.AVET || tree.schema().attributeOf(scan.a()).indexed()) {
        return read;
      }
      Scan refs = new Scan(Index.VAET, scan.a(), scan.firstE(), scan.lastE(), scan.from(), scan.to());
      return new Read(refs, read.afterT(), read.upToT(), read.netOnly());
    }

    private List<Part> parts(Read asked) {
      Read read = stored(asked);
      Order order = Order.of(read.scan().index());
      KeyRange keys = KeyRange.of(read);
      Attribute attribute = tree.schema().attribute(read.scan().a());
      // The same statistic that spares a read of runs its retired section.
      boolean neverRetired = attribute != null && attribute.isUnique();
      boolean liveOnly = order == Order.EAVT || neverRetired
          || (read.netOnly() && read.afterT() == 0 && read.upToT() >= tree.indexedT());
      return (liveOnly ? Stream.of(order.live()) : Stream.of(order.live(), order.retired()))
          .map(section -> Tree.over(tree.sections().get(section), Directory::firstKey, keys))
          .map(all -> new Part(order, all.stream().filter(d -> d.lastT() > read.afterT()).toList(), keys, read.afterT()))
          .toList();
    }

    private void loadDirectories(Stream<Part> parts) {
      load(parts.flatMap(part -> part.directories.stream()).map(Directory::node).toList(), true, true);
    }

    private static List<Tree.Node> nodes(List<Leaf> leaves) {
      return leaves.stream().map(Leaf::node).toList();
    }

    private Iterator<Datom> datoms(Read read, List<Cursor> cursors) {
      Scan scan = read.scan();
      Cursor all = Cursor.merge(Order.of(stored(read).scan().index()), cursors).where((rows, i) ->
          (scan.a() == Scan.ANY || rows.a[i] == scan.a())
              && rows.e[i] >= scan.firstE() && rows.e[i] <= scan.lastE()
              && rows.t(i) > read.afterT() && rows.t(i) <= read.upToT());
      return Stream.generate(() -> all.next() ? all.rows.datom(all.at) : null)
          .takeWhile(Objects::nonNull).filter(scan::contains).iterator();
    }

    @Override
    public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
      List<List<Part>> plans = reads.stream().map(this::parts).toList();
      loadDirectories(plans.stream().flatMap(List::stream));
      List<List<Leaf>> wanted = plans.stream()
          .map(parts -> parts.stream().flatMap(part -> part.leaves().stream()).toList())
          .map(leaves -> leaves.size() > 4 && leaves.stream().mapToLong(Leaf::rows).sum() > 4L * maxDatoms ? null : leaves)
          .toList();
      Map<Long, byte[]> loaded =
          load(nodes(wanted.stream().filter(Objects::nonNull).flatMap(List::stream).toList()), false, true);
      List<Fetched> results = new ArrayList<>();
      for (int i = 0; i < reads.size(); i++) {
        List<Datom> datoms = new ArrayList<>();
        if (wanted.get(i) != null) {
          datoms(reads.get(i), plans.get(i).stream()
              .map(part -> Cursor.chain(part.leaves().stream().map(leaf -> part.rows(loaded.get(leaf.node().id()))).iterator()))
              .toList()).forEachRemaining(datoms::add);
          if (dropsLargeFamilies && reads.get(i).scan().index() == Index.EAVT && datoms.size() >= LARGE_FAMILY_DATOMS) {
            wanted.get(i).forEach(leaf -> cache.remove(leaf.node().id()));
          }
        }
        boolean complete = wanted.get(i) != null && datoms.size() <= maxDatoms;
        results.add(new Fetched(complete ? datoms : List.of(), complete));
      }
      return CompletableFuture.completedFuture(results);
    }

    /** Only a scan's first leaves are cached. */
    @Override
    public Iterator<Datom> scan(Read read) {
      List<Part> parts = parts(read);
      loadDirectories(parts.stream());
      Map<Long, byte[]> first =
          load(nodes(parts.stream().flatMap(part -> part.leaves().stream().limit(8)).toList()), false, true);
      return datoms(read, parts.stream().map(part -> {
        List<Leaf> leaves = part.leaves();
        Map<Long, byte[]> held = new HashMap<>(first);
        return Cursor.chain(IntStream.range(0, leaves.size()).mapToObj(i -> {
          if (!held.containsKey(leaves.get(i).node().id())) {
            held.clear();
            held.putAll(load(nodes(leaves.subList(i, Math.min(leaves.size(), i + SCAN_LEAVES))), false, false));
          }
          return part.rows(held.get(leaves.get(i).node().id()));
        }).iterator());
      }).toList());
    }

    /** Instants are never retracted, so the leaf that holds the key starts at or before it. */
    @Override
    public CompletableFuture<Long> tAt(long instantMicros) {
      byte[] key = new Key().number(BuiltIns.TX_INSTANT).value(Instants.ofMicros(instantMicros)).end();
      List<Directory> all = tree.sections().get(Order.AVET.live());
      Directory directory = all.get(Tree.floor(all, Directory::firstKey, key));
      load(List.of(directory.node()), true, true);
      Tree.Node leaf = directory.leaves().get(Tree.floor(directory.leaves(), Leaf::firstKey, key)).node();
      Rows rows = BlockDecoder.decode(load(List.of(leaf), false, true).get(leaf.id()));
      int last = Order.AVET.countBelow(key, rows, rows.size, i -> i) - 1;
      return CompletableFuture.completedFuture(last >= 0 && rows.a[last] == BuiltIns.TX_INSTANT ? rows.t(last) : 0);
    }

    @Override
    public CompletableFuture<List<Datom>> last(long e, int a, long upToT) {
      throw new UnsupportedOperationException("the standard load has no giant entity");
    }

    @Override
    public long indexedT() {
      return tree.indexedT();
    }

    @Override
    public Schema schema() {
      return tree.schema();
    }

    @Override
    public long lastFamily() {
      return tree.lastFamily();
    }

    @Override
    public boolean mayHoldFamily(long family, long afterT, long upToT) {
      return family <= tree.lastFamily();
    }

    @Override
    public boolean mayHoldValue(int a, Object value, long afterT, long upToT) {
      return true;
    }

    @Override
    public long estimate(Read read) {
      return statistics.estimate(read);
    }
  }
}
