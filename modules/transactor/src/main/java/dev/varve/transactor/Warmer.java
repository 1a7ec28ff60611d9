package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A standby's database, which reads what the writer must have read for each transaction that
 * arrives: the entities that it changes or refers to, and the unique values that name them. Without
 * that, a successor meets the whole load with an empty cache. When reads fall behind, it skips.
 */
final class Warmer implements LiveDb {
  private static final int MOST_AT_ONCE = 64;

  /** A larger transaction is a bulk load, which says little about what comes next. */
  private static final int MOST_DATOMS = 1000;

  private final Host host;
  private final LiveDb live;
  private final AtomicInteger warming = new AtomicInteger();

  Warmer(Host host, LiveDb live) {
    this.host = host;
    this.live = live;
  }

  @Override
  public void append(Frame frame) {
    live.append(frame);
    if (frame.datomCount() <= MOST_DATOMS && warming.get() < MOST_AT_ONCE) {
      Db db = live.latest();
      warming.incrementAndGet();
      host.spawn(() -> warm(db, frame)).whenComplete((_, _) -> warming.decrementAndGet());
    }
  }

  private Unit warm(Db db, Frame frame) {
    Set<Long> named = new LinkedHashSet<>();
    Set<Long> created = new HashSet<>();
    for (Frame.Cursor fact = frame.cursor(); fact.next(); ) {
      Attribute attribute = db.schema().attributeOf(fact.a());
      named.add(fact.e());
      if (attribute.isUnique()) {
        created.add(fact.e());
      } else if (attribute.isRef()) {
        named.add((Long) fact.value());
      }
    }
    named.removeIf(e -> created.contains(e) || Ids.isTransaction(e));
    host.await(db.prefetch(named.stream().map(e -> Scan.entity(e, Scan.ANY)).toList()));
    return host.await(
        db.prefetch(
            named.stream()
                .flatMap(e -> db.facts(e).stream())
                .filter(fact -> db.schema().attributeOf(fact.a()).isUnique())
                .map(fact -> Scan.value(fact.a(), fact.v()))
                .toList()));
  }

  @Override
  public Db latest() {
    return live.latest();
  }

  @Override
  public void adopt(Runs runs) {
    live.adopt(runs);
  }

  @Override
  public long indexedT() {
    return live.indexedT();
  }

  @Override
  public long noveltyDatoms() {
    return live.noveltyDatoms();
  }

  @Override
  public long noveltyBytes() {
    return live.noveltyBytes();
  }
}
