package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Joins rows with the datoms that match a data pattern. For each batch it either seeks once a row,
 * fetching what is cold together, or walks the attribute once and finds the rows by hash.
 */
final class PatternJoin implements Step {
  /** What one seek costs, and what starting a walk costs, in datoms walked. */
  static final int SEEK_COST = 20;

  private static final int WALK_COST = 500;
  private static final int FETCH_TOGETHER = 512;

  /** A comparison of the pattern's value with something that is already bound. */
  private record Limit(Term term, boolean lower, boolean included) {}

  private final Budget budget;
  private final Db db;
  private final boolean history;
  private final Clause.Pattern pattern;
  private final List<Limit> limits = new ArrayList<>();
  private final Set<String> methods = new TreeSet<>();

  /** Takes the other clauses still to run, to narrow its scans by their comparisons. */
  PatternJoin(
      Budget budget,
      Source.Facts source,
      Clause.Pattern pattern,
      List<Clause> others,
      BitSet bound) {
    this.budget = budget;
    this.db = source.db();
    this.history = source.history();
    this.pattern = pattern;
    for (Clause other : others) {
      if (other instanceof Clause.Call call
          && call.binding() == null
          && call.args().size() == 2
          && call.function().name().matches("[<>]=?|=")) {
        addLimits(call, bound);
      }
    }
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    double rows = 0;
    double work = 0;
    for (Probe probe : probes(sample)) {
      Attribute attribute = probe.attribute();
      if (probe.e() != Ids.NONE) {
        rows +=
            attribute == null
                ? 10
                : probe.v() != null ? 0.3 : attribute.many() || history ? 3 : 0.9;
        work += SEEK_COST;
      } else if (attribute != null && attribute.isUnique() && probe.v() != null) {
        rows += 1;
        work += SEEK_COST;
      } else {
        Scan scan = scan(probe);
        long walked = db.estimate(scan);
        boolean sifted =
            scan.index() == Index.AEVT
                && (probe.v() != null
                    || !limits.isEmpty()
                    || pattern.at(Probe.TX).in(probe.row()) != null);
        rows += sifted ? walked / 10.0 : walked;
        work += SEEK_COST + walked;
      }
    }
    return new Estimate(rows / sample.size(), work / sample.size());
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    if (pattern.at(Probe.A).in(rows.getFirst()) != null || rows.size() == 1) {
      join(probes(rows), out);
    } else {
      // A row may have a probe for every attribute, so fewer are taken at once.
      for (int from = 0; from < rows.size(); from += SEEK_COST) {
        join(probes(rows.subList(from, Math.min(rows.size(), from + SEEK_COST))), out);
      }
    }
  }

  @Override
  public List<String> describe() {
    return List.of(String.join(", ", methods));
  }

  private List<Probe> probes(List<@Nullable Object[]> rows) {
    return Syntax.at(
        pattern.text(),
        () -> {
          List<Probe> probes = new ArrayList<>(rows.size());
          rows.forEach(row -> Probe.collect(db, pattern, row, probes));
          return probes;
        });
  }

  private void join(List<Probe> probes, Rows.Out out) {
    Scan walk = probes.size() > 1 ? commonScan(probes) : null;
    if (walk != null
        && (!probes.getFirst().isNarrow()
            || (probes.size() * SEEK_COST > WALK_COST
                && WALK_COST + db.estimate(walk) < (long) probes.size() * SEEK_COST))) {
      walk(walk, probes, out);
      return;
    }
    for (int from = 0; from < probes.size(); from += FETCH_TOGETHER) {
      seek(probes.subList(from, Math.min(probes.size(), from + FETCH_TOGETHER)), out);
    }
  }

  private void seek(List<Probe> probes, Rows.Out out) {
    if (probes.size() > 1) {
      budget.await(db.prefetch(probes.stream().filter(Probe::isNarrow).map(Probe::scan).toList()));
    }
    for (Probe probe : probes) {
      Scan scan = scan(probe);
      if (methods.isEmpty()) {
        methods.add(
            (probe.isNarrow() ? "seek " : scan.index() == Index.AVET ? "range of " : "scan ")
                + scan.index());
      }
      budget.tick();
      for (Iterator<Datom> datoms = read(scan, pattern.at(Probe.TX).in(probe.row()));
          datoms.hasNext(); ) {
        match(probe, datoms.next(), out);
      }
    }
  }

  private void walk(Scan scan, List<Probe> probes, Rows.Out out) {
    methods.add("hash join with " + scan.index());
    Probe first = probes.getFirst();
    BiFunction<Long, @Nullable Object, Object> key =
        (e, v) ->
            first.e() != Ids.NONE
                ? e
                : first.v() != null ? Values.key(Objects.requireNonNull(v)) : Unit.UNIT;
    Map<Object, List<Probe>> byKey = new HashMap<>();
    probes.forEach(probe ->
        byKey.computeIfAbsent(key.apply(probe.e(), probe.v()), _ -> new ArrayList<>(1)).add(probe));
    for (Iterator<Datom> datoms = read(scan, null); datoms.hasNext(); ) {
      Datom datom = datoms.next();
      budget.tick();
      for (Probe probe : byKey.getOrDefault(key.apply(datom.e(), datom.v()), List.of())) {
        match(probe, datom, out);
      }
    }
  }

  /**
   * Returns one scan that holds the matches of every probe, or null if each had better have its
   * own.
   */
  private @Nullable Scan commonScan(List<Probe> probes) {
    Probe first = probes.getFirst();
    Attribute attribute = first.attribute();
    long lowest = first.e();
    long highest = first.e();
    boolean oneValue = true;
    for (Probe probe : probes) {
      if (attribute == null
          || probe.attribute() == null
          || probe.attribute().id() != attribute.id()
          || (probe.e() == Ids.NONE
              && probe.v() == null
              && !limits.isEmpty()
              && attribute.indexed())) {
        return null;
      }
      oneValue &= Objects.equals(probe.v(), first.v());
      lowest = Math.min(lowest, probe.e());
      highest = Math.max(highest, probe.e());
    }
    Scan scan = new Probe(first.row(), Ids.NONE, attribute, oneValue ? first.v() : null).scan();
    return first.e() == Ids.NONE ? scan : scan.entities(lowest, highest);
  }

  private Scan scan(Probe probe) {
    Attribute attribute = probe.attribute();
    if (probe.e() != Ids.NONE
        || probe.v() != null
        || attribute == null
        || !attribute.indexed()
        || attribute.type() == ValueType.TUPLE) {
      return probe.scan();
    }
    Scan.Bound from = null;
    Scan.Bound to = null;
    for (Limit limit : limits) {
      Object value =
          Probe.valueIfItFits(db, attribute, Objects.requireNonNull(limit.term().in(probe.row())));
      if (value != null
          && limit.lower()
          && (from == null || Values.compare(value, from.value()) > 0)) {
        from = new Scan.Bound(value, limit.included());
      } else if (value != null
          && !limit.lower()
          && (to == null || Values.compare(value, to.value()) < 0)) {
        to = new Scan.Bound(value, limit.included());
      }
    }
    return from == null && to == null ? probe.scan() : Scan.range(attribute.id(), from, to);
  }

  /** One transaction's history lies in one run, so a known transaction narrows a scan in time. */
  private Iterator<Datom> read(Scan scan, @Nullable Object tx) {
    if (!history) {
      return db.scan(scan);
    }
    if (Given.plain(tx) instanceof Long id && Ids.isTransaction(id) && Ids.t(id) <= db.t()) {
      return db.asOf(Ids.t(id)).history(scan, Ids.t(id) - 1);
    }
    return db.history(scan, -1);
  }

  private void match(Probe probe, Datom datom, Rows.Out out) {
    budget.tick();
    if (probe.v() != null && Values.compare(probe.v(), datom.v()) != 0) {
      return;
    }
    @Nullable Object[] row = probe.row().clone();
    if (fill(probe, row, Probe.E, datom.e())
        && fill(probe, row, Probe.A, (long) datom.a())
        && fill(probe, row, Probe.V, datom.v())
        && (pattern.terms().size() <= Probe.TX
            || (fillTx(row, Ids.transaction(datom.t()))
                && Rows.unify(row, pattern.at(Probe.ADDED), datom.added())))) {
      out.add(row);
    }
  }

  /** What the caller gave has been resolved and matched already. */
  private boolean fill(Probe probe, @Nullable Object[] row, int position, Object value) {
    Term term = pattern.at(position);
    return term.in(probe.row()) instanceof Given || Rows.unify(row, term, value);
  }

  private boolean fillTx(@Nullable Object[] row, long tx) {
    Term term = pattern.at(Probe.TX);
    return term.in(row) instanceof Given given
        ? Probe.entity(db, given) == tx
        : Rows.unify(row, term, tx);
  }

  private void addLimits(Clause.Call comparison, BitSet bound) {
    String name = comparison.function().name();
    for (int side = 0; side < 2; side++) {
      Term other = comparison.args().get(1 - side);
      if (comparison.args().get(side) instanceof Term.Variable variable
          && variable.equals(pattern.at(Probe.V))
          && !variable.isBound(bound)
          && other.isBound(bound)) {
        for (boolean lower : new boolean[] {true, false}) {
          if (name.equals("=") || lower == (name.startsWith(">") == (side == 0))) {
            limits.add(new Limit(other, lower, name.endsWith("=")));
          }
        }
      }
    }
  }
}
