package dev.varve.transactor.warmup;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.runtime.Host;
import dev.varve.transactor.pipeline.Attempt;
import dev.varve.transactor.pipeline.Origin;
import dev.varve.transactor.pipeline.Prefetcher;
import dev.varve.transactor.pipeline.Preparation;
import dev.varve.tx.Author;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A standby's database, which plays the writer's part for each transaction that arrives. It makes
 * up a request of the same shape, takes that through the rules, and throws the outcome away.
 *
 * <p>So a successor has the current values and filters that the load needs, and its JVM has
 * compiled the rules for that load. When it falls behind, it skips. It plays nothing until it is
 * warm, since each play would read from storage what is about to be loaded in bulk.
 */
final class StandbyWarmer implements LiveDb {
  private static final int MOST_AT_ONCE = 64;

  /** Playing all of an import would cost as much as writing it. */
  private static final int MOST_IN_A_SECOND = 4000;

  /** So many plays have the rules compiled. A few a second then keep up with a changing load. */
  private static final int PLAYS_TO_COMPILE = 50_000;

  private static final int IN_A_SECOND_ONCE_COMPILED = 200;

  /** A larger transaction is a bulk load, which says little about what comes next. */
  private static final int MOST_DATOMS = 1000;

  private static final int MOST_BYTES = 256 << 10;

  private final Host host;
  private final CurrentValueCache live;
  private final TxRules rules;
  private final Prefetcher prefetcher;
  private final BooleanSupplier isWarm;
  private final LongAdder played;
  private final AtomicInteger playing = new AtomicInteger();

  // For the thread that appends.
  private long secondNs;
  private int inSecond;

  /** Those that the rules refuse count too, or a load whose plays all fail would never let up. */
  private long plays;

  StandbyWarmer(Host host, CurrentValueCache live, TxRules rules, BooleanSupplier isWarm) {
    this.host = host;
    this.live = live;
    this.rules = rules;
    this.prefetcher = new Prefetcher(host, live);
    this.secondNs = host.nowNs();
    this.isWarm = isWarm;
    this.played =
        host.metrics()
            .counter("transactor_understudied", "Transactions replayed while standing by");
  }

  @Override
  public void append(Frame frame) {
    long firstNew = Ids.of(live.latest().nextFamily(), 0);
    live.append(frame);
    if (isWarm.getAsBoolean() && isWorthPlaying(frame) && playing.get() < MOST_AT_ONCE && isDue()) {
      plays++;
      playing.incrementAndGet();
      host.spawn(() -> play(frame, firstNew))
          .thenAccept(applied -> played.add(applied ? 1 : 0))
          .whenComplete((_, _) -> playing.decrementAndGet());
    }
  }

  private boolean isDue() {
    long nowNs = host.nowNs();
    if (nowNs - secondNs > TimeUnit.SECONDS.toNanos(1)) {
      secondNs = nowNs;
      inSecond = 0;
    }
    return inSecond++ < (plays < PLAYS_TO_COMPILE ? MOST_IN_A_SECOND : IN_A_SECOND_ONCE_COMPILED);
  }

  static boolean isWorthPlaying(Frame frame) {
    return frame.datomCount() <= MOST_DATOMS && frame.bytes().length <= MOST_BYTES;
  }

  /**
   * Plays a transaction that has been applied. Blocks, and throws if the rules refuse.
   *
   * @param firstNew no entity from here on existed before it
   * @return whether it got as far as being applied
   */
  boolean play(Frame frame, long firstNew) {
    Attempt attempt =
        new Attempt(
            EncodedRequest.of(requestFor(frame, firstNew)),
            new Author("understudy", true),
            new Origin.Numbered(0));
    Db db = live.latest();
    RecentChanges recent = new RecentChanges(0);
    Preparation preparation = new Preparation(host, () -> db, rules, prefetcher, () -> 0, recent);
    preparation.fetch(List.of(attempt));
    preparation.rehearse(List.of(attempt));
    Plan plan = attempt.plan;
    if (plan != null && attempt.refusal == null) {
      Position after = new Position(db.t(), frame.instantMicros() - 1, true);
      rules.apply(db, plan, new Stamp(attempt.author, after, frame.instantMicros()), recent);
      return true;
    }
    return false;
  }

  /**
   * The frame has been applied, so this swaps its revisions back and makes its new entities again.
   * It names entities as senders usually do: new ones by tempid, and others by a unique value.
   */
  private TxRequest requestFor(Frame frame, long firstNew) {
    Schema schema = live.latest().schema();
    List<Datom> datoms = frame.datoms();
    datoms.removeIf(datom -> Ids.isTransaction(datom.e()));
    Set<Long> entities = new LinkedHashSet<>();
    Map<Object, Object> names = new HashMap<>();
    for (Datom datom : datoms) {
      Attribute attribute = schema.attributeOf(datom.a());
      entities.add(datom.e());
      if (attribute.isRef() && entities.add((Long) datom.v()) && attribute.component()) {
        names.put(datom.v(), "new " + datom.v());
      }
    }
    List<Scan> unknown = new ArrayList<>();
    for (long e : entities) {
      if (e >= firstNew && !Ids.isTransaction(e)) {
        names.put(e, "new " + e);
      } else if (!live.knows(e, Scan.ANY)) {
        unknown.add(Scan.entity(e, Scan.ANY));
      }
    }
    prefetcher.fetch(unknown);
    entities.forEach(e -> names.computeIfAbsent(e, _ -> name(e, schema)));

    List<Object> data = new ArrayList<>();
    Map<Long, Map<String, Object>> maps = new LinkedHashMap<>();
    for (int i = 0; i < datoms.size(); i++) {
      Datom datom = datoms.get(i);
      Object entity = Objects.requireNonNull(names.get(datom.e()));
      Attribute attribute = schema.attributeOf(datom.a());
      String name = attribute.ident().text();
      Object value = attribute.isRef() ? names.getOrDefault(datom.v(), datom.v()) : datom.v();
      Datom next = i + 1 < datoms.size() ? datoms.get(i + 1) : datom;
      if (!datom.added() && next.added() && next.e() == datom.e() && next.a() == datom.a()) {
        i++;
        data.add(
            attribute.many()
                ? List.of("db/add", entity, name, value)
                : List.of("db/cas", entity, name, next.v(), value));
      } else if (datom.added() && attribute.many()) {
        data.add(List.of("db/add", entity, name, value));
      } else if (datom.added()) {
        Object given = attribute.isUnique() ? another(value) : value;
        if (given != null) {
          maps.computeIfAbsent(datom.e(), _ -> new TreeMap<>(Map.of("db/id", entity)))
              .put(name, given);
        }
      }
    }
    data.addAll(maps.values());
    return TxRequest.of(data).withKey("understudy " + frame.t());
  }

  /** Returns a key that is not taken, if it can. A constraint may need the entity to have one. */
  private static @Nullable Object another(Object key) {
    return switch (key) {
      case String text -> text + " again";
      case UUID id -> new UUID(~id.getMostSignificantBits(), id.getLeastSignificantBits());
      default -> null;
    };
  }

  private Object name(long e, Schema schema) {
    for (Datom fact : Objects.requireNonNullElse(live.facts(e, Scan.ANY), List.<Datom>of())) {
      Attribute attribute = schema.attribute(fact.a());
      if (attribute != null && attribute.isUnique()) {
        return List.of(attribute.ident().text(), fact.v());
      }
    }
    return e;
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
