package dev.varve.db.pull;

import dev.varve.db.Allowance;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Attributes;
import dev.varve.db.history.History;
import dev.varve.db.novelty.Views;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads entities as immutable trees of maps and lists, with Datomic's meaning and no default limit.
 *
 * <p>The order is canonical. A map has the wildcard's {@code db/id} and attributes first, by
 * attribute id, and then the pattern's selections as written. A list is in the order of its values,
 * which for refs is by entity id. A nested entity that matches nothing is left out, and so is an
 * attribute with nothing left. A recursion that comes back to an entity pulls it once more, without
 * recursing. Where a recursion ends, the next entities give only their {@code db/id}, if the
 * pattern selects it. A component that contains itself is cut short at its {@code db/id}.
 *
 * <p>The walk goes as deep as memory allows, and leaves a hole for each entity that would take a
 * fetch. The holes are then fetched together, so all the shared entities of a claim cost one round
 * trip, at whatever depths they hang.
 */
public final class Pull {
  /** The deepest that entities may nest. */
  public static final int MAX_DEPTH = 200;

  /** Fewer nested entities than this are likely to be shared, and are better cached whole. */
  private static final int LONG_LIST = 64;

  private static final int ROW_BYTES = 60;
  private static final int PAIR_BYTES = 8;

  /** Stands in the tree for an entity that has not been fetched yet. */
  private static final class Hole {
    final Trail trail;
    @Nullable Row row;

    Hole(Trail trail) {
      this.trail = trail;
    }
  }

  /** A selection's value with holes in it, whose default and transform have to wait. */
  private record Unfinished(@Nullable Object value, PullPattern.Options options) {}

  private final Batches batches;
  private final Db db;
  private final Schema schema;
  private final List<Hole> holes = new ArrayList<>();

  /** The keys and values of the rows being built, innermost last. */
  private Object[] stack = new Object[64];

  private int top;

  private Pull(Db db, Allowance allowance) {
    this.batches = new Batches(db, allowance);
    this.db = batches.db;
    this.schema = db.schema();
  }

  /**
   * Pulls one entity.
   *
   * @return null if it has no facts, or is {@link Ids#NONE}
   * @throws VarveException invalid, for an unknown attribute; too large, past {@link #MAX_DEPTH};
   *     or as {@link Allowance#take} does
   */
  public static @Nullable Map<Keyword, Object> pull(Db db, PullPattern pattern, long e) {
    return pullMany(db, pattern, e).get(0);
  }

  /** Pulls several entities, fetching them together. The results are in the same order. */
  public static List<@Nullable Map<Keyword, Object>> pullMany(
      Db db, PullPattern pattern, long... entities) {
    PullPlan plan = PullPlan.of(db, pattern);
    try (Allowance allowance = db.allowance()) {
      return new Pull(db, allowance).roots(plan, entities);
    }
  }

  /** As {@link #pullMany}, for a caller that holds the results within an allowance of its own. */
  public static List<@Nullable Map<Keyword, Object>> pullWithin(
      Allowance allowance, Db db, PullPattern pattern, long... entities) {
    return new Pull(db, allowance).roots(PullPlan.of(db, pattern), entities);
  }

  /** Returns the attributes that a pattern reads of its own entity, unless it reads them all. */
  public static int[] selected(Db db, PullPattern pattern) {
    PullPlan plan = PullPlan.of(db, pattern);
    return plan.wildcard ? new int[0] : plan.selected.clone();
  }

  private List<@Nullable Map<Keyword, Object>> roots(PullPlan plan, long[] entities) {
    @Nullable Object[] trees = new Object[entities.length];
    for (int i = 0; i < trees.length; i++) {
      trees[i] = entities[i] == Ids.NONE ? null : entity(Trail.root(entities[i], plan));
    }
    fillHoles(0);
    List<@Nullable Map<Keyword, Object>> results = new ArrayList<>(trees.length);
    for (Object tree : trees) {
      results.add((Row) (holes.isEmpty() ? tree : finishRow(tree)));
    }
    return Collections.<@Nullable Map<Keyword, Object>>unmodifiableList(results);
  }

  private void fillHoles(int first) {
    for (int next = first; next < holes.size(); ) {
      int end = Math.min(holes.size(), next + Batches.SIZE);
      List<Scan> scans = new ArrayList<>();
      for (Hole hole : holes.subList(next, end)) {
        addFactScans(hole.trail, hole.trail.parent() == null || end - next >= LONG_LIST, scans);
        scans.addAll(refScans(hole.trail));
      }
      batches.load(scans);
      while (next < end) {
        Hole hole = holes.get(next++);
        hole.row = row(hole.trail);
      }
    }
  }

  /** Returns a row or a hole, or null for a root that has no facts. */
  private @Nullable Object entity(Trail trail) {
    if (trail.depth() > MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the result nests entities more than "
              + MAX_DEPTH
              + " deep, at entity "
              + trail.e()
              + ": limit the recursion");
    }
    charge(ROW_BYTES);
    if ((!readsFacts(trail) || batches.has(trail.e()))
        && (!trail.plan().readsRefs || refScans(trail).stream().allMatch(batches::has))) {
      return row(trail);
    }
    holes.add(new Hole(trail));
    return holes.getLast();
  }

  private static boolean readsFacts(Trail trail) {
    return trail.plan().readsFacts || trail.parent() == null;
  }

  /** An entity in a list names the attributes that it reads, so that only those need be fetched. */
  private static void addFactScans(Trail trail, boolean listed, List<Scan> scans) {
    PullPlan plan = trail.plan();
    if (listed && plan.readsFacts && !plan.wildcard) {
      for (PullPlan.Step step : plan.steps) {
        if (step.attribute() != null && !step.reverse()) {
          scans.add(Scan.entity(trail.e(), step.attribute().id()));
        }
      }
    } else if (readsFacts(trail)) {
      scans.add(Scan.entity(trail.e(), Scan.ANY));
    }
  }

  private static List<Scan> refScans(Trail trail) {
    List<Scan> scans = new ArrayList<>();
    for (PullPlan.Step step : trail.plan().steps) {
      if (step.reverse() && step.attribute() != null && !isSkipped(step, trail)) {
        scans.add(Scan.refsTo(trail.e(), step.attribute().id()));
      }
    }
    return scans;
  }

  private static boolean isSkipped(PullPlan.Step step, Trail trail) {
    return !trail.plan().selectsId && trail.hasExhausted(step);
  }

  private @Nullable Row row(Trail trail) {
    PullPlan plan = trail.plan();
    int base = top;
    List<Datom> all = plan.wildcard ? pushEverything(trail) : selectedFacts(trail);
    boolean exists = (all != null && !all.isEmpty()) || top > base + 2;
    for (PullPlan.Step step : plan.steps) {
      if (isSkipped(step, trail)) {
        continue;
      }
      PullPattern.Options options = step.selection().options();
      Attribute attribute = step.attribute();
      int holesBefore = holes.size();
      Object value = null;
      if (attribute != null && step.reverse()) {
        value = values(referrers(trail.e(), attribute, options), attribute, step, trail);
      } else if (attribute != null) {
        List<Datom> facts =
            all != null ? only(attribute.id(), all) : db.facts(trail.e(), attribute.id());
        exists |= !facts.isEmpty();
        value = values(attribute.many() ? page(facts, options) : facts, attribute, step, trail);
      } else if (step.selection().name().equals(PullPattern.ID)) {
        value = trail.e();
      }
      value =
          holes.size() == holesBefore ? complete(value, options) : new Unfinished(value, options);
      if (value != null) {
        put(plan.keysMayRepeat ? base : top, options.key(), value);
      }
    }
    Row row = new Row(Arrays.copyOfRange(stack, base, top));
    top = base;
    return exists || trail.parent() != null || !db.facts(trail.e()).isEmpty() ? row : null;
  }

  private static List<Datom> only(int a, List<Datom> facts) {
    int start = 0;
    while (start < facts.size() && facts.get(start).a() < a) {
      start++;
    }
    int end = start;
    while (end < facts.size() && facts.get(end).a() == a) {
      end++;
    }
    return start == end ? List.of() : facts.subList(start, end);
  }

  /** Reads all selections in one walk, or returns null if each has to be read alone. */
  private @Nullable List<Datom> selectedFacts(Trail trail) {
    int[] selected = trail.plan().selected;
    boolean apart =
        selected.length < 2
            || (db instanceof Snapshot snapshot
                && snapshot.pinnedField(trail.e(), selected[0]) != null);
    History history = apart ? History.GIANT : historyOf(trail);
    return history.isGiant() ? null : history.facts(trail.e(), selected, db.t(), schema);
  }

  private History historyOf(Trail trail) {
    History history =
        db instanceof Snapshot snapshot ? snapshot.historyOf(trail.e()) : History.GIANT;
    if (trail.parent() == null && trail.plan().descends && Ids.member(trail.e()) == 0) {
      history.prefetch();
    }
    return history;
  }

  /**
   * Pushes what a wildcard gives, and returns facts that include those of the selections. Plain
   * values go straight from a cached history into the row.
   */
  private List<Datom> pushEverything(Trail trail) {
    push(PullPattern.ID, trail.e());
    History history = historyOf(trail);
    if (history.isGiant()) {
      List<Datom> facts = db.facts(trail.e());
      pushFacts(facts, 0, trail);
      return facts;
    }
    List<Datom> facts = List.of();
    Attributes at = history.attributes(trail.e(), db.t(), schema);
    for (Attribute attribute; at != null && (attribute = at.next()) != null; ) {
      if (attribute.everMany() || attribute.isRef() || trail.plan().selects(attribute.id())) {
        facts = facts.isEmpty() ? new ArrayList<>() : facts;
        int first = facts.size();
        at.addFacts(attribute, facts);
        pushFacts(facts, first, trail);
      } else {
        Object value = at.value();
        if (value != null) {
          charge(PAIR_BYTES + Views.heapBytes(value));
          push(attribute.ident(), value);
        }
      }
    }
    return facts;
  }

  private void pushFacts(List<Datom> facts, int from, Trail trail) {
    for (int start = from, end; start < facts.size(); start = end) {
      Datom first = facts.get(start);
      end = start + 1;
      while (end < facts.size() && facts.get(end).a() == first.a()) {
        end++;
      }
      if (!trail.plan().selects(first.a())) {
        Attribute attribute = schema.attributeOf(first.a());
        Object value =
            attribute.many()
                ? values(facts.subList(start, end), attribute, null, trail)
                : value(first, attribute, null, trail);
        push(attribute.ident(), Objects.requireNonNull(value));
      }
    }
  }

  private List<Datom> referrers(long e, Attribute attribute, PullPattern.Options options) {
    List<Datom> refs = new ArrayList<>();
    Iterator<Datom> all = db.scan(Scan.refsTo(e, attribute.id()));
    for (int seen = 0; refs.size() < options.limit() && all.hasNext(); seen++) {
      Datom ref = all.next();
      if (seen >= options.offset()) {
        batches.allowance.take(ref);
        refs.add(ref);
      }
    }
    return refs;
  }

  private static List<Datom> page(List<Datom> facts, PullPattern.Options options) {
    int start = Math.min(facts.size(), options.offset());
    return facts.subList(start, start + Math.min(facts.size() - start, options.limit()));
  }

  private @Nullable Object values(
      List<Datom> facts, Attribute attribute, PullPlan.@Nullable Step step, Trail trail) {
    boolean many = (step != null && step.reverse()) ? !attribute.component() : attribute.many();
    if (!many) {
      return facts.isEmpty() ? null : value(facts.get(0), attribute, step, trail);
    }
    List<Object> values = new ArrayList<>(facts.size());
    int holesBefore = holes.size();
    int settled = 0;
    for (Datom fact : facts) {
      Object value = value(fact, attribute, step, trail);
      if (value != null) {
        values.add(value);
      }
      if (holes.size() - holesBefore >= Batches.SIZE) {
        settle(values.subList(settled, values.size()), holesBefore);
        settled = values.size();
      }
    }
    return values.isEmpty() ? null : Collections.unmodifiableList(values);
  }

  /** Finishes a stretch of a long list now, so that a giant result is never held twice. */
  private void settle(List<Object> entities, int firstHole) {
    fillHoles(firstHole);
    List<?> rows = (List<?>) finish(List.copyOf(entities));
    entities.clear();
    if (rows != null) {
      entities.addAll(rows);
    }
    holes.subList(firstHole, holes.size()).clear();
  }

  private @Nullable Object value(
      Datom fact, Attribute attribute, PullPlan.@Nullable Step step, Trail trail) {
    if (!attribute.isRef()) {
      charge(PAIR_BYTES + Views.heapBytes(fact.v()));
      return fact.v();
    }
    boolean reverse = step != null && step.reverse();
    long e = reverse ? fact.e() : (Long) fact.v();
    PullPlan plan = step == null ? null : step.nested();
    if (step != null && step.selection().recursion() > 0) {
      plan = trail.hasExhausted(step) ? null : trail.plan();
    } else if (plan == null && !reverse && attribute.component() && !trail.isInsideWhole(e)) {
      plan = PullPlan.EVERYTHING;
    }
    if (plan == null) {
      charge(ROW_BYTES);
      return new Row(PullPattern.ID, e);
    }
    Object nested = entity(trail.down(e, plan, step));
    return nested instanceof Row row && row.isEmpty() ? null : nested;
  }

  /** As in Datomic, a default is not transformed, and stands in for what a transform drops. */
  private static @Nullable Object complete(@Nullable Object value, PullPattern.Options options) {
    Object transformed = options.transform() == null ? value : options.transform().apply(value);
    return transformed == null ? options.fallback() : transformed;
  }

  /** Copies only the rows and lists that lead to a hole. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Row finishRow(@Nullable Object tree) {
    Row row = tree instanceof Hole hole ? hole.row : (Row) tree;
    if (row == null) {
      return null;
    }
    Object[] pairs = row.pairs;
    int kept = 0;
    for (int i = 0; i < row.pairs.length; i += 2) {
      Object value = finish(row.pairs[i + 1]);
      if (value != row.pairs[i + 1] && pairs == row.pairs) {
        pairs = pairs.clone();
      }
      if (value != null) {
        pairs[kept++] = row.pairs[i];
        pairs[kept++] = value;
      }
    }
    return pairs == row.pairs ? row : new Row(Arrays.copyOf(pairs, kept));
  }

  /** Replaces the holes in a value, and returns null if that leaves nothing. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Object finish(@Nullable Object value) {
    if (value instanceof Unfinished unfinished) {
      return complete(finish(unfinished.value()), unfinished.options());
    }
    if (isEntity(value)) {
      Row row = finishRow(value);
      return row == null || row.isEmpty() ? null : row;
    }
    if (value instanceof List<?> list && !list.isEmpty() && isEntity(list.get(0))) {
      List<Object> rows = new ArrayList<>(list.size());
      boolean changed = false;
      for (Object entity : list) {
        Object row = finish(entity);
        changed |= row != entity;
        if (row != null) {
          rows.add(row);
        }
      }
      return !changed ? list : rows.isEmpty() ? null : Collections.unmodifiableList(rows);
    }
    return value;
  }

  private static boolean isEntity(@Nullable Object value) {
    return value instanceof Row || value instanceof Hole;
  }

  private void put(int base, Keyword key, Object value) {
    for (int i = base; i < top; i += 2) {
      if (key.equals(stack[i])) {
        stack[i + 1] = value;
        return;
      }
    }
    push(key, value);
  }

  private void push(Keyword key, Object value) {
    if (top == stack.length) {
      stack = Arrays.copyOf(stack, 2 * top);
    }
    stack[top++] = key;
    stack[top++] = value;
  }

  private void charge(int bytes) {
    batches.allowance.take(bytes);
  }
}
