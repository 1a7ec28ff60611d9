package dev.varve.index.run.write;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.SchemaDatoms;
import dev.varve.index.run.format.Zone;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Gathers what a manifest says of a run's datoms. For one thread; instances add up. */
public final class Census {
  /** A value that has fewer than one datom in this many is not common. */
  private static final int RAREST = 512;

  private static final int COMMON_VALUES = 16;

  public final RoaringBitmap families = new RoaringBitmap();
  private final List<Datom> schemaDatoms = new ArrayList<>();
  private final IntObjectHashMap<Counts> attributes = new IntObjectHashMap<>();

  private static final class Counts {
    final ValueSketch values = new ValueSketch();
    final long[] retired = new long[4];
    long datoms;
    long pointers;
    long firstE = Long.MAX_VALUE;
    long lastE;
  }

  public void see(Order order, int section, DatomRows rows) {
    if (order == Order.EAVT) {
      for (int i = 0; i < rows.size; i++) {
        count(rows, i);
      }
    } else if (section == order.retired()) {
      for (int i = 0; i < rows.size; i++) {
        counts(rows.a[i]).retired[order.code]++;
      }
    }
  }

  private void count(DatomRows rows, int i) {
    long e = rows.e[i];
    if (!Ids.isTransaction(e) && (i == 0 || Ids.family(e) != Ids.family(rows.e[i - 1]))) {
      families.add((int) Ids.family(e));
    }
    if (BuiltIns.shapesSchema(rows.a[i])) {
      schemaDatoms.add(rows.datom(i));
    }
    Counts counts = counts(rows.a[i]);
    long hash = Key.hash(rows, i);
    counts.datoms++;
    counts.firstE = Math.min(counts.firstE, e);
    counts.lastE = Math.max(counts.lastE, e);
    counts.pointers += LongValues.isLong(rows, i) ? 1 : 0;
    counts.values.count(hash, AttributeStats.token(hash, rows.added(i)));
  }

  public void add(Census other) {
    families.or(other.families);
    schemaDatoms.addAll(other.schemaDatoms);
    for (int a : other.ids()) {
      Counts from = other.counts(a);
      Counts to = counts(a);
      to.datoms += from.datoms;
      to.pointers += from.pointers;
      to.firstE = Math.min(to.firstE, from.firstE);
      to.lastE = Math.max(to.lastE, from.lastE);
      Arrays.setAll(to.retired, i -> to.retired[i] + from.retired[i]);
      to.values.add(from.values);
    }
  }

  public SchemaDatoms schemaDatoms() {
    return SchemaDatoms.of(schemaDatoms.stream().sorted(Index.EAVT.historyOrder()).toList());
  }

  public List<Zone> zones() {
    return IntStream.of(ids())
        .mapToObj(a -> new Zone(a, counts(a).firstE, counts(a).lastE))
        .toList();
  }

  byte[] familyBytes() {
    families.runOptimize();
    ByteBuffer out = ByteBuffer.allocate(families.serializedSizeInBytes());
    families.serialize(out);
    return out.array();
  }

  public List<AttributeStats> stats(Layout layout, Map<Integer, Integer> filterWords) {
    List<AttributeStats> all = new ArrayList<>();
    for (int a : ids()) {
      Counts counts = counts(a);
      ValueSketch.Summary summary = counts.values.summary();
      long distinct =
          Math.clamp(
              Math.round(summary.distinct().getDistinctCountEstimate()),
              1,
              Math.max(1, counts.datoms));
      all.add(
          new AttributeStats(
              a,
              layout.holds(Order.VAET, a),
              layout.holds(Order.AVET, a),
              filterWords.getOrDefault(a, 0),
              counts.datoms,
              counts.pointers,
              counts.retired,
              distinct,
              summary.frequent().above(Math.max(1, counts.datoms / RAREST), COMMON_VALUES)));
    }
    return all;
  }

  private int[] ids() {
    return IntStream.of(attributes.keys().toArray()).sorted().toArray();
  }

  private Counts counts(int a) {
    Counts counts = attributes.get(a);
    if (counts == null) {
      counts = new Counts();
      attributes.put(a, counts);
    }
    return counts;
  }
}
