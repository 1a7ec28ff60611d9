package dev.varve.db.pull;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.db.Batches;
import dev.varve.db.history.Attributes;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Holdings;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.BuildLimiter;
import dev.varve.db.memory.Hold;
import dev.varve.db.pull.PullPattern.Options;
import dev.varve.db.pull.PullPlan.Step;
import dev.varve.db.rights.Rights;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds the result of one {@link Pull}, straight from layers. For one thread.
 *
 * <p>The walk goes as deep as memory allows, and leaves a hole for each entity that would take a
 * fetch. The holes are then fetched together, so all the shared entities of a claim cost one round
 * trip, at whatever depths they hang.
 *
 * <p>Hundreds of JVMs each compile this, so keep {@link #row} and {@link #nested} whole. The
 * compiler copies no method of over 325 bytes into its callers: see journal/one-walker.md.
 */
final class Walker {
  private static final int ROW_BYTES = 60;
  private static final int PAIR_BYTES = 8;
  private static final int SHARED_ROWS = 32;
  private static final BitSet UNUSED = new BitSet();

  /** The allowance hears of the result in steps of this size. */
  private static final int STEP_BYTES = 64 << 10;

  /** The row of an entity that others may refer to as well, and the heap that it takes. */
  private record Shared(long e, PullPlan plan, Row row, long bytes) {}

  private final Schema schema;
  private final long t;
  private final @Nullable Rights rights;
  private final BitSet shownEverywhere;
  private final Allowance allowance;

  /** Serves until something takes the {@link #engine}, which then does all. */
  private final @Nullable Source source;

  private @Nullable Engine engine;

  private final Trail start = new Trail(null, Ids.NONE, PullPlan.EVERYTHING);
  private final List<Hole> holes = new ArrayList<>();

  /** A claim names the same few people again and again, and each is read once. */
  private final @Nullable Shared[] shared = new Shared[SHARED_ROWS];

  /** One for each depth. */
  private @Nullable Attributes[] cursors = new Attributes[4];

  /** For each row that is being built, innermost last: its steps' values, and then its pairs. */
  private @Nullable Object[] stack = new Object[96];

  /** Those of the root's plan, since {@link PullPlan#EVERYTHING} serves for every schema. */
  private PlainNames plainNames = PullPlan.EVERYTHING.plainNames;

  private int top;
  private long usedBytes;
  private long takenBytes;

  Walker(
      @Nullable Source source,
      Schema schema,
      long t,
      @Nullable Rights rights,
      Allowance allowance) {
    this.source = source;
    this.schema = schema;
    this.t = t;
    this.rights = rights;
    this.shownEverywhere = rights == null ? UNUSED : rights.readEverywhere();
    this.allowance = allowance;
  }

  Walker(Engine engine) {
    this(null, engine.db().schema(), engine.db().t(), engine.rights(), engine.allowance);
    this.engine = engine;
  }

  @Nullable Row pull(PullPattern pattern, long e) {
    Object tree = root(e, plan(pattern));
    if (!holes.isEmpty()) {
      fillHoles(0);
      tree = Hole.finishRow(tree);
    }
    take();
    return (Row) tree;
  }

  List<@Nullable Map<Keyword, Object>> pullMany(PullPattern pattern, long[] entities) {
    PullPlan plan = plan(pattern);
    @Nullable Object[] trees = new Object[entities.length];
    for (int i = 0; i < trees.length; i++) {
      trees[i] = root(entities[i], plan);
    }
    fillHoles(0);
    List<@Nullable Map<Keyword, Object>> results = new ArrayList<>(trees.length);
    for (Object tree : trees) {
      results.add(holes.isEmpty() ? (Row) tree : Hole.finishRow(tree));
    }
    take();
    return Collections.<@Nullable Map<Keyword, Object>>unmodifiableList(results);
  }

  private PullPlan plan(PullPattern pattern) {
    PullPlan kept = PullPlan.kept(pattern, schema);
    PullPlan plan = kept != null ? kept : PullPlan.resolve(pattern, schema, () -> engine().db());
    plainNames = plan.plainNames;
    return plan;
  }

  private Engine engine() {
    if (engine == null) {
      engine = new Engine(Objects.requireNonNull(source).db(), allowance);
    }
    return engine;
  }

  private @Nullable History peek(long e) {
    return source != null && engine == null ? source.peek(e) : engine().peek(e);
  }

  /** Returns a row or a hole, or null if the entity has no facts. */
  private @Nullable Object root(long e, PullPlan plan) {
    return e == Ids.NONE ? null : nested(e, false, plan.toRoot, start, History.EMPTY);
  }

  private Attributes cursor(int depth) {
    if (depth >= cursors.length) {
      cursors = Arrays.copyOf(cursors, Pull.MAX_DEPTH + 1);
    }
    Attributes cursor = cursors[depth];
    if (cursor == null) {
      cursor = new Attributes(t);
      cursors[depth] = cursor;
    }
    return cursor;
  }

  /** Returns the way to read an entity, which is nearly always the cursor that is open on it. */
  private Holdings holdings(Trail trail, History history, Attributes cursor) {
    if (history.isGiant() || (rights != null && rights.mayWithhold(trail.e))) {
      return engine().apart(trail.e, trail.plan);
    }
    return cursor.entityBytes() < BuildLimiter.LEAST_BYTES ? cursor : new Large(cursor);
  }

  /** Builds an entity's row. Returns null only for a root that has no facts. */
  private @Nullable Row row(Trail trail, History history, Holdings facts) {
    PullPlan plan = trail.plan;
    long e = trail.e;
    int base = top;
    int first = base + plan.steps.length;
    if (first + 2 > stack.length) {
      stack = Arrays.copyOf(stack, 2 * first + 2);
    }
    while (top < first) {
      stack[top++] = null;
    }
    if (plan.wildcard) {
      stack[top++] = PullPattern.ID;
      stack[top++] = trail.e;
    }

    boolean exists = trail.depth > 0;
    BitSet shown = shownEverywhere;
    Step[] forward = plan.forward;
    int next = 0;
    int selected = forward[0].a;
    Attributes cursor = plan.wildcard && facts instanceof Attributes layers ? layers : null;
    for (int a; (a = facts.next()) <= plan.lastAttribute; ) {
      while (selected < a) {
        selected = forward[++next].a;
      }
      Keyword name = plainNames.get(a);
      if (name != null && selected != a && cursor != null && (rights == null || shown.get(a))) {
        Object value = cursor.lastValue();
        if (value != null) {
          exists = true;
          charge(PAIR_BYTES + cursor.lastHeapBytes());
          push(name, value);
        }
        continue;
      }
      Attribute attribute =
          selected == a ? forward[next].attribute : plan.wildcard ? schema.attribute(a) : null;
      if (attribute == null) {
        continue;
      }
      if (selected != a) {
        plainNames.meet(attribute);
      }
      if (rights != null && !shown.get(a)) {
        shown = rights.readOf(e, a);
        if (!shown.get(a)) {
          continue;
        }
      }
      do {
        Step step = forward[next].a == a ? forward[next++] : null;
        Object value = field(facts, attribute, step, trail, history);
        exists |= value != null;
        if (step != null) {
          stack[base + step.place] = value;
        } else if (value != null) {
          push(attribute.ident(), value);
        }
        selected = forward[next].a;
      } while (selected == a);
    }

    for (Step step : plan.steps) {
      Object value = stack[base + step.place];
      if (!step.isBare) {
        value =
            trail.skips(step)
                ? null
                : step.a == Holdings.END
                    ? unstored(step, trail, history)
                    : completed(value, step.options);
      }
      if (value != null && !(plan.keysMayRepeat && replace(first, step.key, value))) {
        push(step.key, value);
      }
    }
    Object[] pairs = new Object[top - first];
    System.arraycopy(stack, first, pairs, 0, pairs.length);
    top = base;
    return exists || engine().db().exists(e) ? new Row(plan.shape, pairs) : null;
  }

  /** Reads and follows an entity's current attribute, for a step or else for the wildcard. */
  private @Nullable Object field(
      Holdings facts, Attribute attribute, @Nullable Step step, Trail trail, History history) {
    if (step != null && trail.skips(step)) {
      return null;
    }
    Options options = step == null ? Options.NONE : step.options;
    int holesBefore = holes.size();
    Object value;
    if (attribute.many()) {
      List<Object> values = facts.values(attribute, options.offset(), options.limit());
      value = list(values, attribute, step, trail, history);
    } else {
      value = facts.value(attribute);
      if (value != null && attribute.isRef()) {
        value = nested((Long) value, attribute.component(), step, trail, history);
      } else if (value != null) {
        charge(PAIR_BYTES + HeapSize.ofValue(value));
      }
    }
    return holes.size() == holesBefore ? value : unfinished(value, options);
  }

  /**
   * Returns the row or the hole at the other end of a ref, or null if it matches nothing.
   *
   * @param isPart whether the ref's attribute is a component's
   * @param near the parent's history. If that has the entity at all, it has all of it
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object nested(
      Long id, boolean isPart, @Nullable Step step, Trail parent, History near) {
    long e = id;
    charge(ROW_BYTES);
    PullPlan plan = step == null ? null : step.nested;
    if (plan == null) {
      if (step != null && step.recursion > 0) {
        plan = parent.hasExhausted(step) ? null : parent.plan;
      } else if (isPart && (step == null || !step.reverse) && !parent.isInsideWhole(e)) {
        plan = PullPlan.EVERYTHING;
      }
    }
    if (plan == null) {
      return new Row(null, PullPattern.ID, id);
    }
    boolean isKin = Ids.family(e) == Ids.family(parent.e);
    int slot = BitMixer.mixPhi(e + plan.mark) & (SHARED_ROWS - 1);
    boolean isShared = plan.isFlat && !isKin && parent.depth >= 0 && parent.depth < Pull.MAX_DEPTH;
    Shared known = isShared ? shared[slot] : null;
    Row row;
    if (known != null && known.e == e && known.plan == plan) {
      charge(known.bytes);
      row = known.row;
    } else {
      Trail trail = parent.down(id, plan, step);
      if (plan.readsRefs && !engine().hasRefs(trail)) {
        return hole(trail);
      }
      Attributes cursor = cursor(trail.depth);
      isKin = isKin && cursor.open(near, e);
      History history = isKin ? near : elsewhere(trail, cursor);
      if (history == null) {
        return hole(trail);
      }
      long bytesBefore = usedBytes;
      row = row(trail, history, holdings(trail, history, cursor));
      if (row == null || trail.depth == 0) {
        return row;
      }
      if (isShared) {
        shared[slot] = new Shared(e, plan, row, usedBytes - bytesBefore);
      }
    }
    return row.pairs.length == 0 ? null : row;
  }

  /** Opens a cursor on an entity that its parent's history lacks, unless that takes a fetch. */
  private @Nullable History elsewhere(Trail trail, Attributes cursor) {
    History history = trail.plan.readsFacts || trail.depth == 0 ? peek(trail.e) : History.EMPTY;
    if (history != null) {
      if (trail.depth == 0 && trail.plan.descends && Ids.member(trail.e) == 0) {
        history.prefetch();
      }
      cursor.open(history, trail.e);
    }
    return history;
  }

  /** Turns a list of stored values into one of results, or returns null if none is left. */
  private @Nullable Object list(
      List<Object> values, Attribute attribute, @Nullable Step step, Trail trail, History history) {
    int holesBefore = holes.size();
    int settled = 0;
    int kept = 0;
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      if (!attribute.isRef()) {
        charge(PAIR_BYTES + HeapSize.ofValue(value));
      } else {
        if (rights != null && i % Batches.SIZE == 0) {
          judgeAhead(
              rights,
              values.subList(i, Math.min(values.size(), i + Batches.SIZE)),
              attribute,
              step);
        }
        value = nested((Long) value, attribute.component(), step, trail, history);
      }
      if (value != null) {
        values.set(kept++, value);
      }
      if (holes.size() - holesBefore >= Batches.SIZE) {
        kept = settle(values, settled, kept, holesBefore, history);
        settled = kept;
      }
    }
    if (kept < values.size()) {
      values.subList(kept, values.size()).clear();
    }
    return kept == 0 ? null : Collections.unmodifiableList(values);
  }

  /** Fetches together what it takes to judge the next batch of a list's entities. */
  private static void judgeAhead(
      Rights rights, List<Object> refs, Attribute attribute, @Nullable Step step) {
    PullPlan plan = step == null ? null : step.nested;
    boolean isJudged = plan == null ? attribute.component() : plan.wildcard;
    for (int i = 0; plan != null && i < plan.selected.length; i++) {
      isJudged |= rights.dependsOnEntity(plan.selected[i]);
    }
    if (isJudged && refs.size() > 1) {
      rights.prefetch(refs);
    }
  }

  /** Returns what a step gives that reads none of its entity's facts. */
  private @Nullable Object unstored(Step step, Trail trail, History history) {
    if (step.attribute == null) {
      return step.options.complete(step.name.equals(PullPattern.ID) ? trail.e : null);
    }
    List<Object> referrers = engine().referrers(trail.e, step);
    int holesBefore = holes.size();
    Object value;
    if (step.attribute.component()) {
      value =
          referrers.isEmpty()
              ? null
              : nested((Long) referrers.getFirst(), true, step, trail, history);
    } else {
      Columns columns = Columns.of(engine().db(), step.nested, referrers);
      value =
          columns == null
              ? list(referrers, step.attribute, step, trail, history)
              : flatRows(referrers, columns, step, trail);
    }
    return holes.size() == holesBefore
        ? completed(value, step.options)
        : unfinished(value, step.options);
  }

  private @Nullable Object flatRows(
      List<Object> entities, Columns columns, Step step, Trail above) {
    List<Object> rows = new ArrayList<>(entities.size());
    for (Object entity : entities) {
      Trail trail = above.down((Long) entity, Objects.requireNonNull(step.nested), step);
      charge(ROW_BYTES);
      Row row = row(trail, History.GIANT, Engine.listed(columns.facts(trail.e)));
      if (row != null && !row.isEmpty()) {
        rows.add(row);
      }
    }
    return rows.isEmpty() ? null : Collections.unmodifiableList(rows);
  }

  /** Printing what has been printed doubles its escapes, so text that is built is charged too. */
  private @Nullable Object completed(@Nullable Object value, Options options) {
    if (value instanceof Hole.Unfinished) {
      return value;
    }
    Object result = options.complete(value);
    if (options.transform() != null && !(value instanceof String)) {
      charge(HeapSize.ofValue(result));
    }
    return result;
  }

  private Object unfinished(@Nullable Object value, Options options) {
    return new Hole.Unfinished(value, whole -> completed(whole, options));
  }

  private void push(Keyword key, Object value) {
    if (top + 2 > stack.length) {
      stack = Arrays.copyOf(stack, 2 * stack.length);
    }
    stack[top++] = key;
    stack[top++] = value;
  }

  /** Replaces a key's value among the pairs from a place on, and tells whether it had one. */
  private boolean replace(int from, Keyword key, Object value) {
    for (int i = from; i < top; i += 2) {
      if (key.equals(stack[i])) {
        stack[i + 1] =
            value instanceof Hole.Unfinished later
                ? later.orElse(Objects.requireNonNull(stack[i + 1]))
                : value;
        return true;
      }
    }
    return false;
  }

  private Hole hole(Trail trail) {
    holes.add(new Hole(trail.kept()));
    return holes.getLast();
  }

  private void fillHoles(int first) {
    for (int next = first; next < holes.size(); ) {
      List<Hole> batch =
          List.copyOf(holes.subList(next, Math.min(holes.size(), next + Batches.SIZE)));
      next += batch.size();
      // Of a long list, the engine fetches only the values that are read.
      if (source != null && engine == null && batch.size() < Engine.LONG_LIST) {
        long[] entities = new long[batch.size()];
        Arrays.setAll(entities, i -> batch.get(i).trail.e);
        source.fetch(entities);
      } else {
        engine().fetch(batch);
      }
      for (Hole hole : batch) {
        History history = fetched(hole.trail);
        Attributes cursor = cursor(hole.trail.depth);
        cursor.open(history, hole.trail.e);
        hole.row = row(hole.trail, history, holdings(hole.trail, history, cursor));
      }
    }
  }

  private History fetched(Trail trail) {
    if (!trail.plan.readsFacts) {
      return History.EMPTY;
    }
    History history = source != null && engine == null ? source.peek(trail.e) : null;
    return history != null ? history : engine().historyOf(trail.e, trail.plan);
  }

  /**
   * Finishes a stretch of a long list now, so that a giant result is never held twice.
   *
   * @return where the stretch ends without those that match nothing
   */
  private int settle(List<Object> rows, int from, int to, int firstHole, History ofList) {
    try (Hold kept = allowance.hold()) {
      kept.need(ofList);
      fillHoles(firstHole);
    }
    int end = from;
    for (Object row : Hole.finishAll(rows.subList(from, to))) {
      rows.set(end++, row);
    }
    holes.subList(firstHole, holes.size()).clear();
    return end;
  }

  private void charge(long bytes) {
    usedBytes += bytes;
    if (usedBytes - takenBytes > STEP_BYTES) {
      take();
    }
  }

  private void take() {
    allowance.take(usedBytes - takenBytes);
    takenBytes = usedBytes;
  }

  /** An entity with a long history, in which one attribute may take much to decode. */
  private final class Large implements Holdings {
    private final Attributes cursor;

    Large(Attributes cursor) {
      this.cursor = cursor;
    }

    @Override
    public int next() {
      return cursor.next();
    }

    @Override
    public @Nullable Object value(Attribute attribute) {
      return cursor.bytesToDecode(attribute) < BuildLimiter.LEAST_BYTES
          ? cursor.value(attribute)
          : engine().<@Nullable Object>decode(() -> cursor.value(attribute));
    }

    @Override
    public List<Object> values(Attribute attribute, int offset, int limit) {
      return cursor.bytesToDecode(attribute) < BuildLimiter.LEAST_BYTES
          ? cursor.values(attribute, offset, limit)
          : engine().decode(() -> cursor.values(attribute, offset, limit));
    }
  }
}
