package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.EncodedRequest;
import dev.varve.tx.Plan;
import dev.varve.tx.RecentChanges;
import dev.varve.tx.Stamp;
import dev.varve.tx.TxRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * A standby's database, which plays the writer's part for each transaction that arrives. It makes
 * up a request with the same effect, takes that through the rules, and throws the outcome away.
 *
 * <p>So a successor has the entities, filters and hints that the load needs, and its JVM has
 * compiled the rules for that load. When it falls behind, it skips.
 */
final class Understudy implements LiveDb {
  private static final int MOST_AT_ONCE = 64;

  /** A larger transaction is a bulk load, which says little about what comes next. */
  private static final int MOST_DATOMS = 1000;

  private final Host host;
  private final LiveDb live;
  private final TxRules rules;
  private final LongAdder played;
  private final AtomicInteger playing = new AtomicInteger();

  Understudy(Host host, LiveDb live, TxRules rules) {
    this.host = host;
    this.live = live;
    this.rules = rules;
    this.played =
        host.metrics()
            .counter("transactor_understudied", "Transactions replayed while standing by");
  }

  @Override
  public void append(Frame frame) {
    Db before = live.latest();
    live.append(frame);
    if (frame.datomCount() <= MOST_DATOMS && playing.get() < MOST_AT_ONCE) {
      playing.incrementAndGet();
      host.spawn(() -> play(before, frame)).whenComplete((_, _) -> playing.decrementAndGet());
    }
  }

  private Unit play(Db db, Frame frame) {
    Attempt attempt = new Attempt(0, EncodedRequest.of(requestFor(db, frame)), "understudy");
    RecentChanges recent = new RecentChanges(0);
    Preparation preparation = new Preparation(host, () -> db, rules, () -> 0, recent);
    preparation.fetch(List.of(attempt), _ -> {});
    preparation.rehearse(List.of(attempt));
    Plan plan = attempt.plan;
    if (plan != null && attempt.refusal == null) {
      Position after = new Position(db.t(), frame.instantMicros() - 1, true);
      rules.apply(db, plan, new Stamp(attempt.author, after, frame.instantMicros()), recent);
      played.increment();
    }
    return Unit.UNIT;
  }

  /** Names entities as senders usually do: new ones by tempid, and others by a unique value. */
  private TxRequest requestFor(Db db, Frame frame) {
    List<Datom> datoms = frame.datoms();
    Set<Long> entities = new LinkedHashSet<>();
    String key = null;
    for (Datom datom : datoms) {
      if (datom.a() == BuiltIns.TX_KEY) {
        key = (String) datom.v();
      }
      if (!Ids.isTransaction(datom.e())) {
        entities.add(datom.e());
        if (db.schema().attributeOf(datom.a()).isRef()) {
          entities.add((Long) datom.v());
        }
      }
    }
    entities.removeIf(Ids::isTransaction);
    host.await(db.prefetch(entities.stream().map(e -> Scan.entity(e, Scan.ANY)).toList()));
    Map<Object, Object> names = new HashMap<>();
    entities.forEach(e -> names.put(e, name(db, e)));

    List<Object> data = new ArrayList<>();
    Map<Long, Map<String, Object>> maps = new LinkedHashMap<>();
    for (Datom datom : datoms) {
      Object entity = names.get(datom.e());
      Attribute attribute = db.schema().attributeOf(datom.a());
      if (entity == null || !attribute.tupleAttributes().isEmpty()) {
        continue;
      }
      String name = attribute.ident().text();
      Object value = attribute.isRef() ? names.getOrDefault(datom.v(), datom.v()) : datom.v();
      if (!datom.added()) {
        data.add(List.of("db/retract", entity, name, value));
      } else if (attribute.many()) {
        data.add(List.of("db/add", entity, name, value));
      } else {
        maps.computeIfAbsent(datom.e(), _ -> new TreeMap<>(Map.of("db/id", entity)))
            .put(name, value);
      }
    }
    data.addAll(maps.values());
    return TxRequest.of(data).withKey(key);
  }

  private static Object name(Db db, long e) {
    List<Datom> facts = db.facts(e);
    for (Datom fact : facts) {
      Attribute attribute = db.schema().attributeOf(fact.a());
      if (attribute.isUnique()) {
        return List.of(attribute.ident().text(), fact.v());
      }
    }
    return facts.isEmpty() ? "new " + e : (Object) e;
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
