package dev.varve.query;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query that starts with a long scan in several parts at once. Each part takes a range of
 * that scan's families through all the other clauses, with a plan and {@link Results} of its own.
 */
final class Split {
  /** Each part has its own buffers, so more would need more memory than a peer's reads share. */
  private static final int MOST_PARTS = 4;

  private static final int LEAST_DATOMS = 16_384;

  /** An estimate may be a call to a relay, so ranges are cut only at so many places. */
  private static final int CUTS = 256;

  /** One range of entities, both ends included. */
  private final class Part {
    final long firstE;
    final long lastE;
    final Budget budget;
    final Results own;
    List<String> plan = List.of();

    Part(long firstE, long lastE, Budget budget) {
      this.firstE = firstE;
      this.lastE = lastE;
      this.budget = budget;
      this.own = results.sibling(budget);
    }
  }

  private final Stage.Plan plan;
  private final Results results;
  private List<String> description = List.of();

  Split(Stage.Plan plan, Results results) {
    this.plan = plan;
    this.results = results;
  }

  /**
   * Runs the whole body for one row, if that is worth it.
   *
   * @param join the first step, which has not run
   * @param rest the other clauses
   * @param bound the variables that the row binds
   */
  boolean ran(
      Clause.Pattern pattern,
      PatternJoin join,
      List<Clause> rest,
      BitSet bound,
      @Nullable Object[] row) {
    Budget budget = plan.context().budget();
    List<@Nullable Object[]> rows = Collections.singletonList(row);
    if (join.ifNarrowing(row) != null || !pattern.at(Probe.A).isBound(bound)) {
      return false;
    }
    List<Probe> probes = join.probes(rows);
    int count = Math.min(MOST_PARTS, budget.freeLanes());
    if (probes.size() != 1 || probes.getFirst().e() != Ids.NONE || count < 2) {
      return false;
    }
    Scan scan = join.scan(probes.getFirst());
    boolean byEntity = scan.index() == Index.AEVT || probes.getFirst().v() != null;
    if (!byEntity
        || !plan.context()
            .steering()
            .uses(Steering.Method.SPLIT, join.estimate(scan) >= LEAST_DATOMS)) {
      return false;
    }
    List<Part> parts = new ArrayList<>();
    try (Budget.Team team = budget.team()) {
      long[] starts = starts(join, Scan.attribute(scan.a()), count);
      for (int i = 0; i < count; i++) {
        if (starts[i] < starts[i + 1]) {
          parts.add(new Part(starts[i], starts[i + 1] - 1, team.member()));
        }
      }
      team.run(i -> run(parts.get(i), pattern, rest, bound, row));
      if (Results.haveNoTupleInCommon(parts.stream().map(part -> part.own).toList())) {
        team.run(i -> parts.get(i).own.groupAndSeal());
      }
    }
    parts.forEach(part -> results.absorb(part.own));
    description = new ArrayList<>(parts.getFirst().plan);
    description.add("in " + parts.size() + " parts at once, of which this is the first");
    return true;
  }

  /** Returns the plan of the first part, or nothing if the query was not split. */
  List<String> describe() {
    return description;
  }

  private void run(
      Part part, Clause.Pattern pattern, List<Clause> rest, BitSet bound, @Nullable Object[] row) {
    Stage.Plan own = plan.forPart(part.budget, part.own);
    Source.Facts facts = (Source.Facts) own.context().source(pattern.source());
    PatternJoin join = new PatternJoin(own.context(), facts, pattern, rest, bound, own);
    BitSet after = pattern.slots();
    after.or(bound);
    Stage next = new Stage(own, rest, after);
    Rows.Out out = new Rows.Out(part.budget, next);
    Probe probe = join.probes(Collections.singletonList(row)).getFirst();
    Scan scan = probe.scan();
    for (Iterator<Datom> datoms = join.walk(scan.entities(part.firstE, scan.lastE()));
        datoms.hasNext(); ) {
      Datom datom = datoms.next();
      if (datom.e() > part.lastE) {
        break;
      }
      join.match(probe, datom, out);
    }
    out.flush();
    next.finish();
    part.own.seal();
    part.plan = new ArrayList<>(next.describe());
    part.plan.addFirst(
        pattern.text() + "  scan " + scan.index() + ", 1 -> " + next.rowsIn() + " rows");
  }

  /**
   * Returns the first entity of each range, so that they hold about as many datoms, and the end.
   */
  private static long[] starts(PatternJoin join, Scan all, int count) {
    Iterator<Datom> datoms = join.walk(all);
    long first = datoms.hasNext() ? Ids.of(Ids.family(datoms.next().e()), 0) : 0;
    LongUnaryOperator datomsIn =
        families -> join.estimate(all.entities(first, first + Ids.of(families, 0)));
    long unindexed = datomsIn.applyAsLong(2);
    long total = join.estimate(all.entities(first, Ids.LIMIT - 1));
    long families = 1;
    while (families < Integer.MAX_VALUE / CUTS && datomsIn.applyAsLong(families * CUTS) < total) {
      families *= 4;
    }
    long step = families;
    long[] starts = new long[count + 1];
    for (int i = 1; i < count; i++) {
      long share = unindexed + (total - unindexed) * i / count;
      int cut = Search.first(CUTS, at -> datomsIn.applyAsLong((at + 2) * step) >= share);
      starts[i] = Math.min(Ids.LIMIT, first + Ids.of((cut + 2) * step, 0));
    }
    starts[count] = Ids.LIMIT;
    return starts;
  }
}
