package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.db.history.Sieve;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Term;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins rows with the datoms that match a data pattern. For each batch it either seeks once a row,
 * fetching what is cold together, or walks the attribute once and finds the rows by hash. Once many
 * rows have come, a {@link BulkJoin} takes over.
 */
final class PatternJoin implements Step {
  /** What one seek costs, in datoms walked. */
  static final int SEEK_COST = 20;

  /** A walk is not cached, so it must save more than one batch of seeks, which are. */
  private static final int WALK_COST = 256 * SEEK_COST;

  /**
   * So many seeks at once are unlikely to be cached, or worth caching, and cost ten times as much.
   */
  private static final int SWEEP = 1024;

  /** How many values an attribute with no index is taken to have. */
  private static final double GUESSED_VALUES = 10;

  static final int FETCH_TOGETHER = 256;
  private static final int WORTH_SIEVING = 4;
  private static final Estimate ONE_HOLDER = new Estimate(1, SEEK_COST);
  private static final Estimate ONE_VALUE = new Estimate(0.9, SEEK_COST);
  private static final Estimate TEST = new Estimate(0.3, SEEK_COST);

  private final Budget budget;
  private final Steering steering;
  private final Db db;
  private final boolean history;
  private final Clause.Pattern pattern;
  private final List<Clause> left;
  private final BitSet bound;
  private final Stage.Plan plan;
  private @Nullable Hints hints;
  private @Nullable TextJoin text;
  private @Nullable Scan firstSought;
  private @Nullable Scan firstWalked;
  private boolean sieved;
  private long probesSeen;
  private @Nullable BulkJoin bulk;
  private Set<String> bulkMethods = Set.of();

  /** Whether a match only has to fill in the value, or nothing, of a row that knows its entity. */
  private boolean plain;

  /** Takes the clauses still to run, for their {@link Hints}. */
  PatternJoin(
      Context context,
      Source.Facts source,
      Clause.Pattern pattern,
      List<Clause> left,
      BitSet bound,
      Stage.Plan plan) {
    this.plan = plan;
    this.budget = context.budget();
    this.steering = context.steering();
    this.db = source.db();
    this.history = source.history();
    this.pattern = pattern;
    this.left = left;
    this.bound = bound;
  }

  @Override
  public @Nullable Estimate ifNarrowing(@Nullable Object[] row) {
    Object name = pattern.at(Probe.A).in(row);
    boolean e = pattern.at(Probe.E).isBound(bound);
    boolean v = pattern.at(Probe.V).isBound(bound);
    if (name == null || history || !(e || v)) {
      return null;
    }
    if (e && v) {
      return TEST;
    }
    Attribute attribute = Probe.attribute(db, name);
    if (attribute == null) {
      return TEST;
    }
    return e ? (attribute.many() ? null : ONE_VALUE) : attribute.isUnique() ? ONE_HOLDER : null;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    return estimate(sample, sample);
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample, List<@Nullable Object[]> batch) {
    double rows = 0;
    double work = 0;
    boolean whole = false;
    for (Probe probe : probes(sample)) {
      Attribute attribute = probe.attribute();
      long[] entities = candidates(probe, TextJoin.MOST_TO_PLAN);
      work += SEEK_COST;
      if (probe.e() != Ids.NONE) {
        rows +=
            attribute == null
                ? 10
                : probe.v() != null
                    ? TEST.rows()
                    : attribute.many() || history ? 3 : ONE_VALUE.rows();
      } else if (attribute != null && attribute.isUnique() && probe.v() != null) {
        rows += 1;
      } else if (entities != null) {
        rows += entities.length;
        work += (double) entities.length * SEEK_COST;
      } else {
        Scan scan = scan(probe);
        long walked = db.estimate(scan);
        boolean selects =
            probe.v() != null || hints().limitsValue() || pattern.at(Probe.TX).isBound(bound);
        // Rows that seek different values share one walk, and no datom is found by two of them.
        double sought = scan.index() == Index.AEVT ? valuesSought(batch) : 1;
        rows +=
            selects && scan.index() == Index.AEVT
                ? walked / Math.max(GUESSED_VALUES, sought)
                : walked;
        work += walked / sought;
        whole |= !selects && hints().search() == null;
      }
    }
    return new Estimate(rows / sample.size(), work / sample.size(), whole);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    // A row that names no attribute may have a probe for each, so fewer are taken at once.
    int together =
        pattern.at(Probe.A).isBound(bound)
            ? rows.size()
            : Math.max(SEEK_COST, Rows.BATCH / db.schema().attributes().size());
    for (int from = 0; from < rows.size(); from += together) {
      join(
          rows.size() <= together
              ? rows
              : rows.subList(from, Math.min(rows.size(), from + together)),
          out);
    }
  }

  @Override
  public void finish(Rows.Out out) {
    if (bulk != null) {
      bulk.finish(out);
      bulk = null;
    }
  }

  @Override
  public List<String> describe() {
    List<String> methods = new ArrayList<>(bulkMethods);
    if (firstSought != null) {
      boolean narrow =
          firstSought.firstE() == firstSought.lastE() || firstSought.soleValue() != null;
      methods.add(
          (narrow ? "seek " : firstSought.index() == Index.AVET ? "range of " : "scan ")
              + firstSought.index());
    }
    if (firstWalked != null) {
      methods.add("hash join with " + firstWalked.index());
    }
    if (sieved) {
      methods.add("sieved");
    }
    return List.of(methods.isEmpty() ? "no match" : String.join(", ", methods));
  }

  private long valuesSought(List<@Nullable Object[]> rows) {
    Term key = pattern.at(pattern.at(Probe.V).isBound(bound) ? Probe.V : Probe.TX);
    return rows.size() == 1 ? 1 : rows.stream().<@Nullable Object>map(key::in).distinct().count();
  }

  private Hints hints() {
    if (hints == null) {
      hints = new Hints(db, pattern, left, bound);
    }
    return hints;
  }

  /** Returns null unless a probe would scan for texts that a search will then test. */
  private @Nullable TextJoin textJoin(Probe probe) {
    Term search = probe.e() == Ids.NONE && probe.v() == null ? hints().search() : null;
    if (search == null || !steering.uses(Steering.Method.TEXT_INDEX, true)) {
      return null;
    }
    if (text == null) {
      text = new TextJoin(db, budget, pattern.at(Probe.E), search);
    }
    return text;
  }

  /** As {@link TextJoin#candidates}. */
  long @Nullable [] candidates(Probe probe, int most) {
    TextJoin join = textJoin(probe);
    return join == null ? null : join.candidates(probe, most);
  }

  /** Joins the probes that the full-text index can serve, and returns the others. */
  private List<Probe> joinByText(List<Probe> probes, Rows.Out out) {
    TextJoin join = probes.isEmpty() ? null : textJoin(probes.getFirst());
    if (join == null) {
      return probes;
    }
    List<Probe> others = new ArrayList<>();
    for (Probe probe : probes) {
      if (join.join(probe, batch -> seek(batch, Sieve.OPEN, out))) {
        ran("full-text index");
      } else {
        others.add(probe);
      }
    }
    return others;
  }

  List<Probe> probes(List<@Nullable Object[]> rows) {
    return Probe.of(db, pattern, rows, budget);
  }

  private void join(List<@Nullable Object[]> rows, Rows.Out out) {
    List<Probe> probes = joinByText(probes(rows), out);
    if (probes.isEmpty()) {
      return;
    }
    probesSeen += probes.size();
    Attribute attribute =
        probes.size() == 1 ? probes.getFirst().attribute() : soleAttribute(probes);
    if (attribute != null && isBulk(probes, attribute)) {
      Objects.requireNonNull(bulk).join(probes, out);
    } else if (attribute != null || probes.getFirst().e() != Ids.NONE) {
      joinBatch(probes, out);
    } else {
      Map<@Nullable Attribute, List<Probe>> byAttribute = new LinkedHashMap<>();
      probes.forEach(probe ->
          byAttribute.computeIfAbsent(probe.attribute(), unused -> new ArrayList<>()).add(probe));
      byAttribute.values().forEach(some -> joinBatch(some, out));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Attribute soleAttribute(List<Probe> probes) {
    Attribute first = probes.getFirst().attribute();
    for (Probe probe : probes) {
      if (probe.attribute() != first) {
        return null;
      }
    }
    return first;
  }

  /** Tells whether some probes are for the bulk join, which this starts when it is due. */
  private boolean isBulk(List<Probe> probes, Attribute attribute) {
    Probe first = probes.getFirst();
    JoinKey key = keyOf(first);
    // With no index each batch costs a whole scan, so a second one is already too many.
    boolean due = probesSeen >= Rows.BATCH || (probesSeen > probes.size() && !first.isNarrow());
    if (key == JoinKey.NONE
        || !steering.uses(Steering.Method.BULK, due)
        || (key == JoinKey.VALUE && first.isNarrow() && haveOneValue(probes))) {
      return false;
    }
    if (bulk == null) {
      BitSet live = (BitSet) plan.wanted().clone();
      left.forEach(clause -> live.or(clause.slots()));
      bulk = new BulkJoin(this, budget, attribute, key, plan.isToldOfTheEnd() ? live : null);
      plain = pattern.terms().size() <= Probe.TX && !pattern.at(Probe.V).isBound(bound);
    }
    return bulk.isFor(attribute);
  }

  private static boolean haveOneValue(List<Probe> probes) {
    return probes.stream().allMatch(probe -> Values.compare(probe.v(), probes.getFirst().v()) == 0);
  }

  private JoinKey keyOf(Probe probe) {
    return probe.e() != Ids.NONE
        ? JoinKey.ENTITY
        : probe.v() != null
            ? JoinKey.VALUE
            : pattern.at(Probe.TX).isBound(bound) ? JoinKey.TRANSACTION : JoinKey.NONE;
  }

  Object key(JoinKey key, Probe probe) {
    return switch (key) {
      case ENTITY -> probe.e();
      case VALUE -> Objects.requireNonNull(probe.v());
      case TRANSACTION -> Entity.idOf(pattern.at(Probe.TX).in(probe.row()));
      case NONE -> Unit.UNIT;
    };
  }

  /** Notes a method of the bulk join or of the text join, for the plan. */
  void ran(String method) {
    if (!bulkMethods.contains(method)) {
      bulkMethods = new LinkedHashSet<>(bulkMethods);
      bulkMethods.add(method);
    }
  }

  long estimate(Scan scan) {
    return db.estimate(scan);
  }

  Iterator<Datom> walk(Scan scan) {
    try (var unused = budget.allowance().scope()) {
      return read(budget.fetch(db, List.of(scan)), scan, Sieve.OPEN, null);
    }
  }

  static long bytes(Datom datom) {
    return 48 + Rows.bytes(datom.v());
  }

  /** Joins one batch, with no thought for any other. It may change the list. */
  void joinBatch(List<Probe> probes, Rows.Out out) {
    if (probes.isEmpty()) {
      return;
    }
    Sieve sieve = sieve(probes);
    if (!sieve.equals(Sieve.OPEN)) {
      sieved = true;
      probes.removeIf(probe -> probe.e() != Ids.NONE && !sieve.admits(probe.e()));
      passVouched(probes, sieve, out);
    }
    Scan walk = probes.size() > 1 ? walkIfCheaper(probes) : null;
    if (walk != null) {
      try (var unused = budget.allowance().scope()) {
        walk(walk, probes, sieve, out);
      }
      return;
    }
    for (int from = 0; from < probes.size(); from += FETCH_TOGETHER) {
      try (var unused = budget.allowance().scope()) {
        seek(probes.subList(from, Math.min(probes.size(), from + FETCH_TOGETHER)), sieve, out);
      }
    }
  }

  /** Passes rows unread, unless the datom would add a transaction or a finer spelling to them. */
  private void passVouched(List<Probe> probes, Sieve sieve, Rows.Out out) {
    if (pattern.terms().size() > Probe.TX) {
      return;
    }
    List<Probe> doubtful = new ArrayList<>();
    for (Probe probe : probes) {
      if (probe.e() != Ids.NONE
          && !(probe.v() instanceof BigDecimal || probe.v() instanceof List)
          && sieve.vouchesFor(probe.e())) {
        out.add(probe.row().clone());
      } else {
        doubtful.add(probe);
      }
    }
    probes.clear();
    probes.addAll(doubtful);
  }

  private Sieve sieve(List<Probe> probes) {
    Probe first = probes.getFirst();
    boolean known = first.e() != Ids.NONE;
    boolean worthIt =
        known
            ? probes.size() >= WORTH_SIEVING
            : first.v() == null || first.attribute() == null || !first.attribute().isUnique();
    return !history && steering.uses(Steering.Method.SIEVE, worthIt)
        ? hints().sieve(probes, known ? probes.size() : 0)
        : Sieve.OPEN;
  }

  private void seek(List<Probe> probes, Sieve sieve, Rows.Out out) {
    List<Scan> scans = new ArrayList<>(probes.size());
    for (Probe probe : probes) {
      scans.add(scan(probe));
    }
    firstSought = firstSought == null ? scans.getFirst() : firstSought;
    Db near = budget.fetch(db, scans);
    for (int i = 0; i < scans.size(); i++) {
      Probe probe = probes.get(i);
      Scan scan = scans.get(i);
      // A whole entity may be more than a read can hold, so it is streamed.
      if (probe.e() != Ids.NONE && probe.attribute() != null && !history) {
        for (Datom datom : near.facts(probe.e(), scan.a())) {
          match(probe, datom, out);
        }
      } else {
        Outlined.run(() -> matchAll(near, scan, probe, sieve, out));
      }
    }
  }

  private void matchAll(Db near, Scan scan, Probe probe, Sieve sieve, Rows.Out out) {
    Iterator<Datom> datoms =
        Outlined.call(() -> read(near, scan, sieve, pattern.at(Probe.TX).in(probe.row())));
    while (datoms.hasNext()) {
      Datom datom = datoms.next();
      if (sieve.admits(datom.e())) {
        match(probe, datom, out);
      } else {
        budget.tick();
      }
    }
  }

  private void walk(Scan scan, List<Probe> probes, Sieve sieve, Rows.Out out) {
    firstWalked = firstWalked == null ? scan : firstWalked;
    JoinKey key = keyOf(probes.getFirst());
    Map<Object, List<Probe>> byKey = new HashMap<>();
    for (Probe probe : probes) {
      byKey
          .computeIfAbsent(JoinKey.hashed(key(key, probe)), unused -> new ArrayList<>(1))
          .add(probe);
    }
    for (Iterator<Datom> datoms = read(budget.fetch(db, List.of(scan)), scan, sieve, null);
        datoms.hasNext(); ) {
      Datom datom = datoms.next();
      budget.tick();
      List<Probe> matching = byKey.get(JoinKey.hashed(key.of(datom)));
      if (matching != null && sieve.admits(datom.e())) {
        matching.forEach(probe -> match(probe, datom, out));
      }
    }
  }

  /**
   * Returns one scan that holds the matches of every probe, or null if each had better have its
   * own.
   */
  private @Nullable Scan walkIfCheaper(List<Probe> probes) {
    Probe first = probes.getFirst();
    Attribute attribute = first.attribute();
    if (attribute == null && first.e() == Ids.NONE && !history) {
      return first.scan();
    }
    if (attribute == null || (first.v() == null && scan(first).index() == Index.AVET)) {
      return null;
    }
    long lowest = first.e();
    long highest = first.e();
    boolean oneValue = true;
    for (Probe probe : probes) {
      if (probe.attribute() == null || probe.attribute().id() != attribute.id()) {
        return null;
      }
      oneValue &= Values.compare(probe.v(), first.v()) == 0;
      lowest = Math.min(lowest, probe.e());
      highest = Math.max(highest, probe.e());
    }
    Scan all = new Probe(first.row(), Ids.NONE, attribute, oneValue ? first.v() : null).scan();
    Scan walk = first.e() == Ids.NONE ? all : all.entities(lowest, highest);
    long seeks = (long) probes.size() * SEEK_COST * (probes.size() >= SWEEP ? 10 : 1);
    boolean cheaper =
        !first.isNarrow() || (seeks > WALK_COST && WALK_COST + db.estimate(walk) < seeks);
    return steering.uses(Steering.Method.WALK, cheaper) ? walk : null;
  }

  Scan scan(Probe probe) {
    Attribute attribute = probe.attribute();
    Scan range =
        probe.e() == Ids.NONE
                && probe.v() == null
                && attribute != null
                && attribute.indexed()
                && attribute.type() != ValueType.TUPLE
                && steering.uses(Steering.Method.RANGE, true)
            ? hints().range(attribute, probe.row())
            : null;
    return range != null ? range : probe.scan();
  }

  /** One transaction's history lies in one run, so a known transaction narrows a scan in time. */
  private Iterator<Datom> read(Db from, Scan scan, Sieve sieve, @Nullable Object tx) {
    if (!history) {
      return from.scan(scan, steering.uses(Steering.Method.LEAP, true) ? sieve : Sieve.OPEN);
    }
    long id = Entity.idOf(tx);
    if (Ids.isTransaction(id) && Ids.t(id) <= from.t()) {
      return from.asOf(Ids.t(id)).history(scan, Ids.t(id) - 1);
    }
    return from.history(scan, -1);
  }

  /** The entity and the attribute of a probe have been matched already. */
  void match(Probe probe, Datom datom, Rows.Out out) {
    budget.tick();
    if (probe.v() != null && Values.compare(probe.v(), datom.v()) != 0) {
      return;
    }
    @Nullable Object[] row = probe.row().clone();
    Attribute attribute =
        probe.attribute() != null ? probe.attribute() : db.schema().attributeOf(datom.a());
    // An entity that has matched has no other spelling to give.
    Object value =
        probe.v() != null && attribute.isRef() ? null : Entity.held(attribute, datom.v());
    if ((probe.e() != Ids.NONE || Rows.unify(row, pattern.at(Probe.E), new Entity(datom.e())))
        && (pattern.at(Probe.A).isBound(bound)
            || Rows.unify(row, pattern.at(Probe.A), new Entity(datom.a())))
        && (value == null || Rows.unify(row, pattern.at(Probe.V), value))
        && (pattern.terms().size() <= Probe.TX
            || (Rows.unify(row, pattern.at(Probe.TX), new Entity(Ids.transaction(datom.t())))
                && Rows.unify(row, pattern.at(Probe.ADDED), datom.added())))) {
      out.add(row, datom.v());
    }
  }

  /**
   * As {@link #match}, for a bulk join. A row that can match only once is filled in, not copied.
   */
  void matchByEntity(Probe probe, Datom datom, Rows.Out out) {
    if (!plain || history) {
      match(probe, datom, out);
      return;
    }
    Attribute attribute = Objects.requireNonNull(probe.attribute());
    @Nullable Object[] row = attribute.everMany() ? probe.row().clone() : probe.row();
    if (pattern.at(Probe.V) instanceof Term.Variable value) {
      row[value.slot()] = Entity.held(attribute, datom.v());
    }
    out.add(row, datom.v());
  }
}
