package dev.varve.db.pull;

import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Holdings;
import dev.varve.db.memory.Allowance;
import dev.varve.db.pull.PullPlan.Step;
import dev.varve.db.rights.FilteredDb;
import dev.varve.db.rights.Rights;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches from a database value for one pull, and reads for it what is not in layers. */
final class Engine {
  /** Fewer nested entities than this are likely to be shared, and are better cached whole. */
  static final int LONG_LIST = 64;

  final Allowance allowance;

  private final Batches batches;
  private final Db db;

  /** Null for a view that can only be asked for its facts. */
  private final @Nullable Snapshot snapshot;

  Engine(Db db, Allowance allowance) {
    this.allowance = allowance;
    this.batches = new Batches(db, allowance);
    this.db = batches.db;
    this.snapshot = batches.snapshot;
  }

  Db db() {
    return db;
  }

  @Nullable Rights rights() {
    return db instanceof FilteredDb view ? view.rights() : null;
  }

  /** As {@link Source#peek}. */
  @Nullable History peek(long e) {
    return snapshot == null ? null : snapshot.peek(e);
  }

  /** Tells whether the refs to an entity that its plan reads take no fetch. */
  boolean hasRefs(Trail trail) {
    return refScans(trail).stream().allMatch(batches::has);
  }

  /** An entity in a list names the attributes that it reads, so that only those need be fetched. */
  void fetch(List<Hole> holes) {
    List<Scan> scans = new ArrayList<>();
    for (Hole hole : holes) {
      Trail trail = hole.trail;
      PullPlan plan = trail.plan;
      boolean isRoot = trail.depth == 0;
      if (plan.readsFacts && !plan.wildcard && (isRoot || holes.size() >= LONG_LIST)) {
        for (int a : plan.selected) {
          scans.add(Scan.entity(trail.e, a));
        }
      } else if (plan.readsFacts || isRoot) {
        scans.add(Scan.entity(trail.e, Scan.ANY));
      }
      scans.addAll(refScans(trail));
    }
    batches.load(scans);
  }

  private static List<Scan> refScans(Trail trail) {
    List<Scan> scans = new ArrayList<>();
    for (Step step : trail.plan.steps) {
      if (step.reverse && !trail.skips(step)) {
        scans.add(Scan.refsTo(trail.e, Objects.requireNonNull(step.attribute).id()));
      }
    }
    return scans;
  }

  /** Returns an entity's history, or a giant one if it is to be read {@link #apart}. May fetch. */
  History historyOf(long e, PullPlan plan) {
    return snapshot == null || (!plan.wildcard && snapshot.pinnedField(e, plan.selected[0]) != null)
        ? History.GIANT
        : snapshot.historyOf(e);
  }

  /** Returns a page of the entities that refer to one by a reverse step. */
  List<Object> referrers(long e, Step step) {
    Scan refs = Scan.refsTo(e, Objects.requireNonNull(step.attribute).id());
    return page(refs, step.options.offset(), step.options.limit(), allowance, Datom::e);
  }

  private List<Object> page(
      Scan scan, int offset, int limit, Allowance memory, Function<Datom, Object> part) {
    List<Object> page = new ArrayList<>();
    Iterator<Datom> all = db.scan(scan);
    for (int seen = 0; page.size() < limit && all.hasNext(); seen++) {
      Datom fact = all.next();
      if (seen >= offset) {
        memory.take(fact);
        page.add(part.apply(fact));
      }
    }
    return page;
  }

  /** Decodes something large, which few threads do at once. */
  <T extends @Nullable Object> T decode(Supplier<T> work) {
    return Objects.requireNonNull(snapshot).decode(work, HeapSize::ofValue);
  }

  /** Reads an entity from the database value, and not from its history. */
  Holdings apart(long e, PullPlan plan) {
    if (plan.wildcard) {
      return listed(db.facts(e));
    }
    return new Holdings() {
      private int next;

      @Override
      public int next() {
        return next < plan.selected.length ? plan.selected[next++] : END;
      }

      @Override
      public @Nullable Object value(Attribute attribute) {
        List<Datom> facts = db.facts(e, attribute.id());
        return facts.isEmpty() ? null : facts.getFirst().v();
      }

      @Override
      public List<Object> values(Attribute attribute, int offset, int limit) {
        if (limit == Integer.MAX_VALUE) {
          return valuesOf(db.facts(e, attribute.id()), offset, limit);
        }
        try (Allowance own = allowance.part()) {
          return page(Scan.entity(e, attribute.id()), offset, limit, own, Datom::v);
        }
      }
    };
  }

  /** Takes an entity's facts, by attribute and value. */
  static Holdings listed(List<Datom> facts) {
    return new Holdings() {
      private int start;
      private int end;

      @Override
      public int next() {
        start = end;
        while (end < facts.size() && facts.get(end).a() == facts.get(start).a()) {
          end++;
        }
        return start < end ? facts.get(start).a() : END;
      }

      @Override
      public Object value(Attribute attribute) {
        return facts.get(start).v();
      }

      @Override
      public List<Object> values(Attribute attribute, int offset, int limit) {
        return valuesOf(facts.subList(start, end), offset, limit);
      }
    };
  }

  private static List<Object> valuesOf(List<Datom> facts, int offset, int limit) {
    List<Object> values = new ArrayList<>();
    for (int i = offset; i < facts.size() && values.size() < limit; i++) {
      values.add(facts.get(i).v());
    }
    return values;
  }
}
