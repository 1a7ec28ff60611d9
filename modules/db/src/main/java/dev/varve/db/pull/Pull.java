package dev.varve.db.pull;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.Filtering;
import dev.varve.db.Snapshot;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.Hold;
import dev.varve.db.rights.FilteredDb;
import dev.varve.db.rights.Rights;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
  private static final int SHARED_ROWS = 32;

  /** The row of an entity that others may refer to as well, and the heap of its values. */
  private record Shared(long e, PullPlan plan, Row row, int bytes) {}

  private final Batches batches;
  private final Db db;
  private final @Nullable Snapshot snapshot;
  private final @Nullable Rights rights;
  private final RowBuilder rows;
  private final List<Hole> holes = new ArrayList<>();

  /** A claim names the same few people again and again, and each is read once. */
  private final @Nullable Shared[] shared = new Shared[SHARED_ROWS];

  private Pull(Db db, Allowance allowance) {
    this.batches = new Batches(db, allowance);
    this.db = batches.db;
    this.snapshot = batches.snapshot;
    this.rights = db instanceof Filtering view ? ((FilteredDb) view).rights() : null;
    this.rows = new RowBuilder(db.t(), db.schema(), rights);
  }

  /**
   * Pulls one entity.
   *
   * @return null if it has no facts, or is {@link Ids#NONE}
   * @throws VarveException invalid, for an unknown attribute; too large, past {@link #MAX_DEPTH};
   *     or as {@link Allowance#take} does
   */
  public static @Nullable Map<Keyword, Object> pull(Db db, PullPattern pattern, long e) {
    PullPlan plan = PullPlan.of(db, pattern);
    try (Allowance allowance = db.allowance()) {
      return e == Ids.NONE ? null : new Pull(db, allowance).root(Trail.root(e, plan));
    }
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
    try (var unused = allowance.scope()) {
      return new Pull(db, allowance).roots(PullPlan.of(db, pattern), entities);
    }
  }

  /** Returns the attributes that a pattern reads of its own entity, unless it reads them all. */
  public static int[] selected(Db db, PullPattern pattern) {
    PullPlan plan = PullPlan.of(db, pattern);
    return plan.wildcard ? new int[0] : plan.selected.clone();
  }

  /** A lone root has nothing to be fetched beside it, unless refs to it are read. */
  private @Nullable Row root(Trail trail) {
    Object tree = snapshot == null || trail.plan().readsRefs ? rootOrHole(trail) : fetched(trail);
    fillHoles(0);
    return holes.isEmpty() ? (Row) tree : Hole.finishRow(tree);
  }

  private List<@Nullable Map<Keyword, Object>> roots(PullPlan plan, long[] entities) {
    @Nullable Object[] trees = new Object[entities.length];
    for (int i = 0; i < trees.length; i++) {
      trees[i] = entities[i] == Ids.NONE ? null : rootOrHole(Trail.root(entities[i], plan));
    }
    fillHoles(0);
    List<@Nullable Map<Keyword, Object>> results = new ArrayList<>(trees.length);
    for (Object tree : trees) {
      results.add(holes.isEmpty() ? (Row) tree : Hole.finishRow(tree));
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
        hole.row = fetched(hole.trail);
      }
    }
  }

  /** Returns a row or a hole, or null for a root that has no facts. */
  private @Nullable Object rootOrHole(Trail trail) {
    enter(trail);
    return (!trail.plan().readsRefs || hasRefs(trail)) && batches.has(trail.e())
        ? fetched(trail)
        : hole(trail);
  }

  private void enter(Trail trail) {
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
  }

  private Hole hole(Trail trail) {
    holes.add(new Hole(trail));
    return holes.getLast();
  }

  private boolean hasRefs(Trail trail) {
    return refScans(trail).stream().allMatch(batches::has);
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
    return trail.plan().recurses && !trail.plan().selectsId && trail.hasExhausted(step);
  }

  /** Builds the row of an entity whose history is still to be found, which may take a fetch. */
  private @Nullable Row fetched(Trail trail) {
    return row(trail, open(trail));
  }

  /** Finds an entity's history, as {@link #row} takes it. */
  private History open(Trail trail) {
    PullPlan plan = trail.plan();
    long e = trail.e();
    if (snapshot == null
        || !plan.readsFacts
        || (!plan.wildcard && snapshot.pinnedField(e, plan.selected[0]) != null)) {
      return History.GIANT;
    }
    History history = snapshot.historyOf(e);
    if (trail.parent() == null && plan.descends && Ids.member(e) == 0) {
      history.prefetch();
    }
    rows.open(history, e);
    return history;
  }

  /** Takes the history in which the entity is open, or a giant one to ask the database instead. */
  private @Nullable Row row(Trail trail, History history) {
    PullPlan plan = trail.plan();
    int base = rows.start(trail.e(), plan);
    if (history.isGiant() || (rights != null && rights.mayWithhold(trail.e()))) {
      readApart(trail, base);
      return complete(base, trail, history);
    }
    rows.judge(trail.e());
    if (snapshot != null && Snapshot.isLarge(history, trail.e())) {
      snapshot.decode(
          () -> {
            rows.readOpened(plan, base);
            return rows;
          },
          read -> read.valueBytes + read.listBytes(base));
    } else {
      rows.readOpened(plan, base);
    }
    return complete(base, trail, history);
  }

  /** Follows the refs of the entity that has just been read, and applies its plan's options. */
  private @Nullable Row complete(int base, Trail trail, History history) {
    PullPlan plan = trail.plan();
    int first = base + plan.selected.length;
    charge(rows.valueBytes);
    boolean exists = rows.hasFacts;
    if (rows.hasUnfollowed) {
      followWildcard(first, trail, history);
    }
    for (PullPlan.Step step : plan.steps) {
      Object value = isSkipped(step, trail) ? null : selection(step, base, trail, history);
      if (value != null) {
        if (plan.repeatsAttributes && !(value instanceof List)) {
          // Whoever writes the row out makes a copy for each name.
          charge(HeapSize.ofValue(value));
        }
        rows.put(plan.keysMayRepeat ? first : rows.top, step.selection().options().key(), value);
      }
    }
    Row row = rows.finish(plan, base, first);
    return exists || trail.parent() != null || db.exists(trail.e()) ? row : null;
  }

  private void readApart(Trail trail, int base) {
    PullPlan plan = trail.plan();
    if (plan.wildcard) {
      rows.read(db.facts(trail.e()), plan, base);
      return;
    }
    // The row is charged once all its attributes have been read, so until then their values are.
    long readBytes = 0;
    for (PullPlan.Step step : plan.steps) {
      if (step.attribute() != null && !step.reverse() && !isSkipped(step, trail)) {
        boolean isPaged =
            step.attribute().many() && plan.mostRead[step.place()] < Integer.MAX_VALUE;
        List<Datom> facts =
            isPaged
                ? firstFacts(trail.e(), plan, step.place())
                : db.facts(trail.e(), step.attribute().id());
        for (Datom fact : page(facts, step.selection().options())) {
          int bytes = HeapSize.ofValue(fact.v());
          charge(bytes);
          readBytes += bytes;
        }
        rows.read(facts, plan, base);
      }
    }
    batches.allowance.take(-readBytes);
  }

  /** Reads a list as far as a plan's pages reach. Values before them only keep their places. */
  private List<Datom> firstFacts(long e, PullPlan plan, int place) {
    int passed =
        Stream.of(plan.steps)
            .filter(step -> step.attribute() != null && !step.reverse() && step.place() == place)
            .mapToInt(step -> step.selection().options().offset())
            .min()
            .orElseThrow();
    List<Datom> facts = new ArrayList<>();
    Iterator<Datom> all = db.scan(Scan.entity(e, plan.selected[place]));
    try (Allowance own = batches.allowance.part()) {
      while (facts.size() < plan.mostRead[place] && all.hasNext()) {
        Datom fact = all.next();
        if (facts.isEmpty() || facts.size() >= passed) {
          own.take(fact);
          facts.add(fact);
        } else {
          facts.add(facts.getFirst());
        }
      }
    }
    return facts;
  }

  /** Turns the stored values that a wildcard has left, from a place in the stack, into results. */
  private void followWildcard(int first, Trail trail, History history) {
    for (int i = first; i < rows.top; i += 2) {
      if (rows.stack[i] instanceof Attribute attribute) {
        int holesBefore = holes.size();
        Object value =
            follow(Objects.requireNonNull(rows.stack[i + 1]), attribute, null, trail, history);
        rows.stack[i] = attribute.ident();
        rows.stack[i + 1] =
            holes.size() == holesBefore ? value : new Hole.Unfinished(value, whole -> whole);
      }
    }
  }

  private @Nullable Object selection(PullPlan.Step step, int base, Trail trail, History history) {
    PullPattern.Options options = step.selection().options();
    Attribute attribute = step.attribute();
    if (attribute == null) {
      return options.complete(step.selection().name().equals(PullPattern.ID) ? trail.e() : null);
    }
    Object stored =
        step.reverse()
            ? storedReferrers(trail.e(), attribute, options)
            : rows.stack[base + step.place()];
    int holesBefore = holes.size();
    Object value = stored == null ? null : follow(stored, attribute, step, trail, history);
    return holes.size() == holesBefore
        ? completed(options, value)
        : new Hole.Unfinished(value, whole -> completed(options, whole));
  }

  /** Printing what has been printed doubles its escapes, so text that is built is charged too. */
  private @Nullable Object completed(PullPattern.Options options, @Nullable Object value) {
    Object result = options.complete(value);
    if (options.transform() != null && !(value instanceof String)) {
      charge(HeapSize.ofValue(result));
    }
    return result;
  }

  /** Returns the refs to an entity, or for a component its one parent. */
  private @Nullable Object storedReferrers(
      long e, Attribute attribute, PullPattern.Options options) {
    List<Datom> refs = new ArrayList<>();
    Iterator<Datom> all = db.scan(Scan.refsTo(e, attribute.id()));
    for (int seen = 0; refs.size() < options.limit() && all.hasNext(); seen++) {
      Datom ref = all.next();
      if (seen >= options.offset()) {
        batches.allowance.take(ref);
        refs.add(ref);
      }
    }
    return refs.isEmpty() ? null : attribute.component() ? (Object) refs.getFirst().e() : refs;
  }

  /** Returns the result for a stored value, as {@link RowBuilder} has them. */
  @SuppressWarnings("unchecked")
  private @Nullable Object follow(
      Object stored,
      Attribute attribute,
      PullPlan.@Nullable Step step,
      Trail trail,
      History history) {
    boolean reverse = step != null && step.reverse();
    if (reverse ? attribute.component() : !attribute.many()) {
      return attribute.isRef() ? nested((Long) stored, attribute, step, trail, history) : stored;
    }
    List<Datom> facts = (List<Datom>) stored;
    return list(
        step == null || reverse ? facts : page(facts, step.selection().options()),
        attribute,
        step,
        trail,
        history);
  }

  private static List<Datom> page(List<Datom> facts, PullPattern.Options options) {
    int start = Math.min(facts.size(), options.offset());
    int count = Math.min(facts.size() - start, options.limit());
    return count == facts.size() ? facts : facts.subList(start, start + count);
  }

  private @Nullable Object list(
      List<Datom> facts,
      Attribute attribute,
      PullPlan.@Nullable Step step,
      Trail trail,
      History history) {
    boolean reverse = step != null && step.reverse();
    Columns columns = step != null && reverse ? Columns.of(db, step.nested(), facts) : null;
    List<Object> values = new ArrayList<>(facts.size());
    int holesBefore = holes.size();
    int settled = 0;
    for (int i = 0; i < facts.size(); i++) {
      Datom fact = facts.get(i);
      Object value = fact.v();
      if (rights != null
          && i % Batches.SIZE == 0
          && facts.size() > 1
          && isFollowed(attribute, step)) {
        rights.prefetch(
            facts.subList(i, Math.min(facts.size(), i + Batches.SIZE)).stream()
                .map(ref -> reverse ? Long.valueOf(ref.e()) : (Long) ref.v())
                .toList());
      }
      if (step != null && columns != null) {
        value = flatRow(fact.e(), columns.facts(fact.e()), step, trail);
      } else if (attribute.isRef()) {
        value = nested(reverse ? fact.e() : (Long) value, attribute, step, trail, history);
      } else {
        charge(RowBuilder.PAIR_BYTES + HeapSize.ofValue(value));
      }
      if (value != null) {
        values.add(value);
      }
      if (holes.size() - holesBefore >= Batches.SIZE) {
        settle(values.subList(settled, values.size()), holesBefore, history);
        settled = values.size();
      }
    }
    return values.isEmpty() ? null : Collections.unmodifiableList(values);
  }

  private static boolean isFollowed(Attribute attribute, PullPlan.@Nullable Step step) {
    return attribute.component() || (attribute.isRef() && step != null && step.nested() != null);
  }

  /** Returns the row of a referrer whose facts have been read, or null if it matches nothing. */
  private @Nullable Row flatRow(long e, List<Datom> facts, PullPlan.Step step, Trail above) {
    Trail trail = above.down(e, Objects.requireNonNull(step.nested()), step);
    enter(trail);
    int base = rows.start(e, trail.plan());
    rows.read(facts, trail.plan(), base);
    Row row = complete(base, trail, History.GIANT);
    return row == null || row.isEmpty() ? null : row;
  }

  /** Finishes a stretch of a long list now, so that a giant result is never held twice. */
  private void settle(List<Object> entities, int firstHole, History ofList) {
    try (Hold kept = batches.allowance.hold()) {
      kept.need(ofList);
      fillHoles(firstHole);
    }
    List<Object> finished = Hole.finishAll(entities);
    entities.clear();
    entities.addAll(finished);
    holes.subList(firstHole, holes.size()).clear();
  }

  /**
   * Returns the row or the hole at the other end of a ref, or null if it matches nothing.
   *
   * <p>Keep this one method. The walk recurses only here, and the compiler copies no method of over
   * 325 bytes into its callers. Split up, it took seconds to compile: see journal/thin-peer.md.
   *
   * @param near the parent's history. If that has the entity at all, it has all of it
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object nested(
      long e, Attribute attribute, PullPlan.@Nullable Step step, Trail parent, History near) {
    PullPlan plan = step == null ? null : step.nested();
    if (plan == null) {
      if (step != null && step.selection().recursion() > 0) {
        plan = parent.hasExhausted(step) ? null : parent.plan();
      } else if ((step == null || !step.reverse())
          && attribute.component()
          && !parent.isInsideWhole(e)) {
        plan = PullPlan.EVERYTHING;
      }
    }
    if (plan == null) {
      charge(ROW_BYTES);
      return new Row(null, PullPattern.ID, e);
    }
    Trail trail = parent.down(e, plan, step);
    enter(trail);
    if (plan.readsRefs && !hasRefs(trail)) {
      return hole(trail);
    }
    boolean isNear = Ids.family(e) == Ids.family(parent.e()) && rows.open(near, e);
    int slot = BitMixer.mixPhi(e + plan.mark) & (SHARED_ROWS - 1);
    Shared known = isNear ? null : shared[slot];
    Row row;
    if (known != null && known.e == e && known.plan == plan) {
      charge(known.bytes);
      row = known.row;
    } else if (!isNear && plan.readsFacts && !batches.has(e)) {
      return hole(trail);
    } else {
      row = Objects.requireNonNull(row(trail, isNear ? near : open(trail)));
      if (!isNear && plan.isFlat) {
        shared[slot] = new Shared(e, plan, row, rows.valueBytes);
      }
    }
    return row.pairs.length == 0 ? null : row;
  }

  private void charge(int bytes) {
    batches.allowance.take(bytes);
  }
}
