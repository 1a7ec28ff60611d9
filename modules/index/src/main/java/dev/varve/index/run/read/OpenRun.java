package dev.varve.index.run.read;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.cache.FilterSlot;
import dev.varve.index.run.cache.FilteredRun;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.SchemaDatoms;
import dev.varve.index.run.format.Zone;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.Values;
import dev.varve.storage.Block;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** One run, with its manifest in memory. Thread-safe. */
public final class OpenRun implements RunInput, FilteredRun {
  public final RunRef ref;
  public final long firstInstantMicros;
  public final long lastInstantMicros;
  public final List<Extent> extents;
  public final RoaringBitmap families;
  public final List<Zone> zones;
  public final List<CommonValue> commonValues;
  final ValueColumns columns = new ValueColumns(this);

  /** Emptied once the opener has folded them into its schema. */
  public volatile SchemaDatoms schemaDatoms;

  final BlockFetcher fetcher;
  private final Map<Extent, LargeBlocks> large;
  private final List<AttributeStats> attributes;
  private final IntObjectHashMap<AttributeStats> attributesById = new IntObjectHashMap<>();
  private final IntObjectHashMap<Zone> zonesById = new IntObjectHashMap<>();
  private final IntObjectHashMap<FilterSlot> filters = new IntObjectHashMap<>();

  public OpenRun(BlockFetcher fetcher, RunRef ref, Manifest manifest) {
    this.fetcher = fetcher;
    this.ref = ref;
    this.firstInstantMicros = manifest.firstInstantMicros();
    this.lastInstantMicros = manifest.lastInstantMicros();
    this.schemaDatoms = manifest.schemaDatoms();
    this.extents = manifest.extents();
    this.large = new ConcurrentHashMap<>(LargeBlocks.find(ref, extents));
    this.families =
        new ImmutableRoaringBitmap(ByteBuffer.wrap(manifest.families())).toRoaringBitmap();
    this.attributes = manifest.attributes();
    this.zones = manifest.zones();
    this.commonValues = manifest.commonValues();
    zones.forEach(zone -> zonesById.put(zone.a(), zone));
    for (AttributeStats stats : attributes) {
      attributesById.put(stats.a(), stats);
      if (stats.filterWords() > 0) {
        filters.put(stats.a(), new FilterSlot(this, stats));
      }
    }
  }

  public static CompletableFuture<OpenRun> open(BlockFetcher fetcher, RunRef ref) {
    return Manifest.fetch(fetcher.reader, ref)
        .thenApply(manifest -> new OpenRun(fetcher, ref, manifest));
  }

  @Override
  public List<AttributeStats> attributes() {
    return attributes;
  }

  /** Returns null if the attribute has no datom in this run. */
  public @Nullable AttributeStats stats(int a) {
    return attributesById.get(a);
  }

  @Override
  public @Nullable FilterSlot filter(int a) {
    return filters.get(a);
  }

  public boolean lacksInAvet(int a) {
    AttributeStats stats = stats(a);
    return stats != null && !stats.inAvet();
  }

  public boolean overlaps(long afterT, long upToT) {
    return ref.afterT() < upToT && afterT < ref.lastT() && afterT < upToT;
  }

  boolean within(long afterT, long upToT) {
    return afterT <= ref.afterT() && ref.lastT() <= upToT;
  }

  /** Returns null unless the value's holding is stored. */
  @Nullable CommonValue common(int a, Object value) {
    return commonValues.stream()
        .filter(common -> common.a() == a && Values.compare(common.value(), value) == 0)
        .findFirst()
        .orElse(null);
  }

  /** Tells whether some entities may have datoms of an attribute here, or of {@link Scan#ANY}. */
  boolean mayHold(long firstE, long lastE, int a) {
    Zone zone = zonesById.get(a);
    return (zone != null
            ? firstE <= zone.lastE() && zone.firstE() <= lastE
            : a == Scan.ANY || stats(a) != null)
        && mayHoldEntities(firstE, lastE);
  }

  /** Tells whether some entities may have datoms here. Transactions are left to the directory. */
  boolean mayHoldEntities(long firstE, long lastE) {
    if (firstE > lastE || lastE < 0 || Ids.isTransaction(lastE)) {
      return firstE <= lastE && lastE >= 0;
    }
    long first = Ids.family(Math.max(0, firstE));
    return first == Ids.family(lastE)
        ? families.contains((int) first)
        : families.intersects(first, Ids.family(lastE) + 1);
  }

  /** Returns the blocks of a short read, which may bring others into memory. */
  BlockStream lookUp(Scan scan, int section, KeyRange keys) {
    return blocks(section, keys.from(), keys.to()).as(new Lookup(this, scan));
  }

  /** Guesses whether an entity lies within a block of an earlier one in EAVT. */
  public boolean near(long e, long laterE) {
    Extent extent = floor(Key.stored(Order.EAVT.live(), new Key().number(e).end()));
    if (extent == null) {
      return false;
    }
    long first = Key.firstNumber(Key.withoutSection(extent.firstKey()));
    long last = Key.firstNumber(Key.withoutSection(extent.lastKey()));
    return laterE - e <= (last - first) / extent.blocks();
  }

  /** Returns the extents that overlap a range of stored keys, both ends included. */
  public List<Extent> extents(byte[] from, byte[] to) {
    int first = count(extent -> Key.compare(extent.lastKey(), from) < 0);
    int end = count(extent -> Key.compare(extent.firstKey(), to) <= 0);
    return first < end && Key.compare(from, to) <= 0 ? extents.subList(first, end) : List.of();
  }

  public BlockStream blocks(int section, byte[] from, byte[] to) {
    return blocks(Key.stored(section, from), Key.stored(section, to));
  }

  private BlockStream blocks(byte[] from, byte[] to) {
    return new BlockStream(fetcher, ref.job(), extents(from, to), from, to).knowing(large);
  }

  /**
   * Returns the block with the last row whose key lies in [from, to), or a block without any such
   * row, or nothing. However many rows lie in between, that is one seek.
   */
  BlockStream lastBlock(Scan scan, byte[] from, byte[] to) {
    int section = Order.of(scan.index()).live();
    byte[] key = Key.stored(section, to);
    Extent extent = floor(key);
    if (extent == null || Key.compare(extent.lastKey(), Key.stored(section, from)) < 0) {
      return new BlockStream(fetcher, ref.job(), List.of(), key, key);
    }
    byte[] last = Key.min(key, extent.lastKey());
    BlockStream stream = new BlockStream(fetcher, ref.job(), List.of(extent), last, last);
    return stream.knowing(large).as(new Lookup(this, scan));
  }

  private @Nullable Extent floor(byte[] key) {
    int count = count(extent -> Key.compare(extent.firstKey(), key) <= 0);
    return count == 0 ? null : extents.get(count - 1);
  }

  /** Returns the length of the leading stretch of extents that pass a test. */
  private int count(Predicate<Extent> leading) {
    return Search.first(extents.size(), i -> !leading.test(extents.get(i)));
  }

  @Override
  public List<Sample> samples(Order order) {
    return extents.stream()
        .filter(extent -> extent.section() == order.live() || extent.section() == order.retired())
        .map(extent -> new Sample(Key.withoutSection(extent.firstKey()), extent.rows()))
        .toList();
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to) {
    return List.of(
        blocks(order.live(), from, to).bulk().rows(order),
        blocks(order.retired(), from, to).bulk().rows(order));
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to, Runnable beforeLarge) {
    return List.of(
        blocks(order.live(), from, to).merged(beforeLarge).rows(order),
        blocks(order.retired(), from, to).merged(beforeLarge).rows(order));
  }

  @Override
  public String toString() {
    return "the run (" + ref.afterT() + ", " + ref.lastT() + "] of " + ref.job();
  }

  @Override
  public RunRef ref() {
    return ref;
  }

  @Override
  public Supplier<@Nullable Block> pages(Key prefix) {
    return blocks(Key.FILTERS, prefix.start(), prefix.end()).bulk()::next;
  }
}
