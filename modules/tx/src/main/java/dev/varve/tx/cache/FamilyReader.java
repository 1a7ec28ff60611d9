package dev.varve.tx.cache;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.Tiers;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import dev.varve.runtime.Host;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Makes {@link Family families} from what a database holds. For one thread. */
final class FamilyReader {
  /** A family with more facts is not kept. */
  private static final int MOST_FACTS = 1 << 17;

  /** A longer history is not fetched whole. */
  private static final int MOST_DATOMS = 1 << 15;

  private static final int MOST_NOVELTY_BYTES = 1 << 20;

  /** Neighbours share blocks, so families whose ids are this close are read as one range. */
  private static final int WIDEST_STEP = 3;

  private static final int MOST_IN_RANGE = 32;

  private final Host host;
  private final TieredDb live;
  private final BitSet wanted;
  private final LongConsumer referred;
  private final Family.Editor editor = new Family.Editor();
  private final ByteWriter value = new ByteWriter();

  /** Takes who is to hear of each entity in another family that the facts read refer to. */
  FamilyReader(Host host, TieredDb live, BitSet wanted, LongConsumer referred) {
    this.host = host;
    this.live = live;
    this.wanted = wanted;
    this.referred = referred;
  }

  /**
   * Fetches families together, and makes them straight from the runs' rows. It leaves out those
   * with long histories. Blocks.
   *
   * @param ids in rising order
   */
  void fetch(long[] ids, Consumer<Family> taker) {
    Deque<long[]> ranges = ranges(ids);
    while (!ranges.isEmpty()) {
      long indexedT = live.indexedT();
      List<Runs.Read> reads =
          ranges.stream()
              .map(range -> scan(range[0], range[range.length - 1]))
              .map(scan -> new Runs.Read(scan, 0, indexedT, false))
              .toList();
      for (Runs.Fetched found : host.await(live.readRuns(runs -> runs.fetch(reads, MOST_DATOMS)))) {
        long[] range = ranges.remove();
        if (found.complete()) {
          divide(range, PackedDatoms.of(found.datoms()), indexedT, taker);
        } else if (range.length > 1) {
          ranges.add(Arrays.copyOfRange(range, 0, range.length / 2));
          ranges.add(Arrays.copyOfRange(range, range.length / 2, range.length));
        }
      }
    }
  }

  /** Makes a family from its facts, however long its history. Blocks. */
  Family read(long id) {
    Db db = live.latest();
    Family family = new Family(id, wanted);
    family.knownT = db.t();
    Iterator<Datom> facts = db.scan(scan(id, id));
    for (int count = 0; facts.hasNext(); count++) {
      if (count == MOST_FACTS || family.nextMember() == Family.UNKNOWN) {
        editor.finish(family);
        family.giveUp();
        return family;
      }
      Datom fact = facts.next();
      value.truncate(0);
      ValueCodec.write(value, fact.v());
      change(family, fact.e(), fact.a(), true);
    }
    editor.finish(family);
    family.reach(db.nextMember(id) - 1);
    return family;
  }

  /** Gives a family the transactions that it lacks, and tells whether memory had them all. */
  boolean catchUp(Family family) {
    Tiers now = live.tiers();
    if (family.knownT < now.sweptT()
        && live.runs().mayHoldFamily(family.id, family.knownT, now.sweptT())) {
      return false;
    }
    long afterT = Math.max(family.knownT, now.sweptT());
    List<Datom> later =
        now.novelty()
            .readUpTo(Key.family(family.id), afterT, now.t(), MOST_DATOMS, MOST_NOVELTY_BYTES);
    if (later == null) {
      return false;
    }
    if (!later.isEmpty()) {
      apply(family, PackedDatoms.byEntity(later), 0, later.size());
    }
    family.knownT = now.t();
    return true;
  }

  private void divide(long[] ids, PackedDatoms history, long t, Consumer<Family> taker) {
    int at = 0;
    for (long id : ids) {
      while (at < history.size() && Ids.family(history.e(at)) < id) {
        at = history.endOfFamily(at);
      }
      Family family = new Family(id, wanted);
      family.knownT = t;
      if (at < history.size() && Ids.family(history.e(at)) == id) {
        apply(family, history, at, history.endOfFamily(at));
      }
      taker.accept(family);
    }
  }

  private void apply(Family family, PackedDatoms history, int from, int to) {
    Schema schema = live.schema();
    for (int i = from; i < to; i++) {
      int a = history.a(i);
      boolean isRef = schema.attributeOf(a).isRef();
      if (isRef || wanted.get(a)) {
        value.truncate(0);
        history.writeValue(i, value);
      }
      if (isRef) {
        long target = new ByteReader(value.buffer(), 1, value.size()).readSigned();
        if (Ids.family(target) != family.id) {
          referred.accept(target);
        }
      }
      if (wanted.get(a)) {
        change(family, history.e(i), a, (history.stamp(i) & 1) != 0);
      }
    }
    editor.finish(family);
    family.reach(Ids.member(history.e(to - 1)));
  }

  private void change(Family family, long e, int a, boolean added) {
    editor.change(family, e, a, added, value.buffer(), 0, value.size());
  }

  private static Deque<long[]> ranges(long[] ids) {
    Deque<long[]> ranges = new ArrayDeque<>();
    for (int from = 0, to = 1; from < ids.length; to++) {
      if (to == ids.length || to - from == MOST_IN_RANGE || ids[to] - ids[to - 1] > WIDEST_STEP) {
        ranges.add(Arrays.copyOfRange(ids, from, to));
        from = to;
      }
    }
    return ranges;
  }

  private static Scan scan(long first, long last) {
    return Scan.all(Index.EAVT).entities(Ids.of(first, 0), Ids.of(last + 1, 0) - 1);
  }
}
