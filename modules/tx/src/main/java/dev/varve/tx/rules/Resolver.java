package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.tx.UniqueValue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the entities of a plan that exist already: ids, lookup refs and upserts.
 *
 * <p>Tempids that assert the same identity value are one entity, so slots form a union-find forest
 * and a root holds the id. An identity value may itself hold tempids. Its assertion is then looked
 * at again whenever one of those is merged or resolved, which follows chains in any order.
 */
final class Resolver {
  private final Db db;
  private final Reads reads;
  private final long[] ids;
  private final int[] parents;
  private final Map<UniqueValue, Plan.Assert> claimed;

  /**
   * For each root without an id, the positions in the plan's uniques of the values that hold it.
   */
  private final Map<Integer, Set<Integer>> waiting = new HashMap<>();

  private final Deque<Integer> work = new ArrayDeque<>();

  Resolver(Reads reads, Plan plan) {
    this.db = reads.db;
    this.reads = reads;
    this.claimed = HashMap.newHashMap(plan.uniques.size());
    this.ids = new long[plan.refs.size()];
    this.parents = new int[ids.length];
    reads.guard.checkAttributes(plan);
    reads.sweep(plan);
    for (Ref ref : plan.refs) {
      parents[ref.slot()] = ref.slot();
      ids[ref.slot()] =
          switch (ref) {
            case Ref.Temp unused -> Ids.NONE;
            case Ref.Id id -> allocated(id);
            case Ref.Lookup lookup -> found(lookup);
            case Ref.Tx unused -> Ids.transaction(db.t() + 1);
          };
    }
    for (int index = 0; index < plan.uniques.size(); index++) {
      if (plan.uniques.get(index).upserts()) {
        upsert(plan.uniques.get(index), index);
      }
    }
    finishWork(plan);
    if (plan.rows != null) {
      for (Plan.Assert other : plan.rows.identities) {
        // Another row may name the entity by a value that this one is the first to give it.
        Plan.Assert namer =
            claimed.get(new UniqueValue(other.attribute().id(), value(other.value())));
        if (namer != null && id(namer.entity()) == Ids.NONE) {
          merge(namer.entity(), other);
          finishWork(plan);
        }
      }
    }
  }

  private void finishWork(Plan plan) {
    for (Integer index; (index = work.poll()) != null; ) {
      upsert(plan.uniques.get(index), index);
    }
  }

  /** Returns the slot that stands for all those merged with this one. */
  int root(int slot) {
    int root = slot;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }

  /** Returns an entity's id, or {@link Ids#NONE} if it is new and has none. */
  long id(Ref ref) {
    return ids[root(ref.slot())];
  }

  long idOfRoot(int root) {
    return ids[root];
  }

  void assign(int root, long e) {
    ids[root] = e;
  }

  /** Returns a value with ids for its refs. An entity without one stands as a negative number. */
  Object value(Object value) {
    return Ref.replace(value, this::idOrStandIn);
  }

  private Object idOrStandIn(Ref ref) {
    long e = id(ref);
    return e == Ids.NONE ? -2L - root(ref.slot()) : e;
  }

  private long allocated(Ref.Id ref) {

    if (!isAllocated(ref.e())) {
      throw ref.place()
          .invalid("entity " + ref.e() + " has never existed: use a tempid to create an entity");
    }
    return ref.e();
  }

  /** Ids go only to entities that get a fact, and only a restore leaves gaps between them. */
  private boolean isAllocated(long e) {
    if (Ids.isTransaction(e)) {
      return Ids.t(e) >= 1 && Ids.t(e) <= db.t();
    }
    long family = Ids.family(e);
    if (family == Ids.SCHEMA_FAMILY) {
      return db.schema().ident(e) != null
          || (e >= Ids.FIRST_USER_MEMBER
              && e < reads.nextMember(family)
              && (e >= reads.ranges.firstNamed()
                  || db.history(Scan.entity(e, Scan.ANY), -1).hasNext()));
    }
    return family < db.nextFamily()
        && ((Ids.member(e) == 0 && reads.isNewest() && family >= reads.ranges.firstFamily())
            || Ids.member(e) < reads.nextMember(family));
  }

  private long found(Ref.Lookup ref) {
    Attribute attribute = ref.attribute();
    Object value = value(ref.value());
    long e = reads.holder(attribute.id(), value);
    if (e == Ids.NONE || reads.guard.hidesHolder(attribute.id(), value, e)) {
      throw ref.place()
          .conflict(
              ConflictException.Reason.LOOKUP,
              "no entity has " + attribute.ident() + " " + Coercion.describe(value),
              List.of(attribute.ident(), value),
              null);
    }
    return e;
  }

  private void upsert(Plan.Assert assertion, int index) {
    boolean complete = true;
    for (Ref ref : Ref.within(assertion.value())) {
      if (id(ref) == Ids.NONE) {
        complete = false;
        waiting.computeIfAbsent(root(ref.slot()), unused -> new TreeSet<>()).add(index);
      }
    }

    Object value = value(assertion.value());
    UniqueValue key = new UniqueValue(assertion.attribute().id(), value);
    Plan.Assert first = claimed.putIfAbsent(key, assertion);
    if (first != null) {
      merge(first.entity(), assertion);
    } else if (complete) {
      long holder = reads.holder(key, value);
      reads.guard.requireVisibleHolder(assertion.attribute(), value, holder, assertion.place());
      bind(assertion, holder);
    }
  }

  private void merge(Ref first, Plan.Assert assertion) {
    bind(assertion, id(first));
    int kept = root(first.slot());
    int merged = root(assertion.slot());
    if (kept == merged) {
      return;
    }
    // The root that more assertions wait on stays, unless only the other has an id.
    if (ids[kept] != ids[merged] || waiters(merged) > waiters(kept)) {
      int swapped = kept;
      kept = merged;
      merged = swapped;
    }
    parents[merged] = kept;
    wake(merged);
  }

  private void bind(Plan.Assert assertion, long holder) {
    int root = root(assertion.slot());
    if (holder == Ids.NONE || holder == ids[root]) {
      return;
    }
    if (ids[root] != Ids.NONE) {
      throw assertion
          .place()
          .conflict(
              ConflictException.Reason.UNIQUE,
              "%s %s identifies entity %s, but another value identifies the same tempid as %s"
                  .formatted(
                      assertion.attribute().ident(),
                      Coercion.describe(value(assertion.value())),
                      holder,
                      ids[root]),
              ids[root],
              holder);
    }
    ids[root] = holder;
    wake(root);
  }

  private int waiters(int root) {
    return waiting.getOrDefault(root, Set.of()).size();
  }

  private void wake(int root) {
    Set<Integer> woken = waiting.remove(root);
    if (woken != null) {
      work.addAll(woken);
    }
  }
}
