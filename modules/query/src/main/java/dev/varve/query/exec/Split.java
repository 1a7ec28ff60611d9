package dev.varve.query.exec;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.query.budget.Budget;
import dev.varve.query.result.Distinctness;
import dev.varve.query.result.Results;
import dev.varve.query.rows.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query that starts with a long scan in several parts at once. Each part takes a range of
 * that scan's families through all the other clauses, with a plan and {@link Results} of its own.
 *
 * <p>An aggregate must count each tuple once. Where the query has a {@link Distinctness#witness},
 * the parts first take every tuple to be new, and start again with a sort if the witness repeats.
 */
public final class Split {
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

    Part(long firstE, long lastE, Budget budget, int witness) {
      this.firstE = firstE;
      this.lastE = lastE;
      this.budget = budget;
      this.own = results.sibling(budget, witness);
    }
  }

  private final Stage.Plan plan;
  private final Results results;
  private List<String> description = List.of();

  /** Tells every part to stop, since one of them has seen its witness repeat. */
  private volatile boolean repeated;

  public Split(Stage.Plan plan, Results results) {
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
        || join.candidates(probes.getFirst(), TextJoin.MOST_TO_JOIN) != null
        || !plan.context()
            .steering()
            .uses(Steering.Method.SPLIT, join.estimate(scan) >= LEAST_DATOMS)) {
      return false;
    }
    long[] starts = starts(join, Scan.attribute(scan.a()), count);
    Consumer<Part> work = part -> run(part, pattern, rest, bound, row);
    if (!ranInParts(starts, results.witness(plan.context(), bound), work)) {
      repeated = false;
      ranInParts(starts, Distinctness.NO_WITNESS, work);
      description.add("run again, since an entity was reached in two ways");
    }
    return true;
  }

  /** Returns false, having changed no result, if a value of the witness came twice. */
  private boolean ranInParts(long[] starts, int witness, Consumer<Part> work) {
    Budget budget = plan.context().budget();
    List<Part> parts = new ArrayList<>();
    try (Budget.Team team = budget.team()) {
      for (int i = 0; i + 1 < starts.length; i++) {
        if (starts[i] < starts[i + 1]) {
          parts.add(new Part(starts[i], starts[i + 1] - 1, team.member(), witness));
        }
      }
      team.run(i -> work.accept(parts.get(i)));
      List<Results> found = parts.stream().map(part -> part.own).toList();
      if (Results.sawRepeat(found, budget)) {
        found.forEach(Results::discard);
        return false;
      }
      if (Results.haveNoTupleInCommon(found)) {
        team.run(i -> found.get(i).groupAndSeal());
      }
    } finally {
      description = new ArrayList<>(parts.isEmpty() ? List.of() : parts.getFirst().plan);
      description.add("in " + parts.size() + " parts at once, of which this is the first");
    }
    parts.forEach(part -> results.absorb(part.own));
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
    try {
      for (Iterator<Datom> datoms = join.walk(scan.entities(part.firstE, scan.lastE()));
          datoms.hasNext(); ) {
        Datom datom = datoms.next();
        if (datom.e() > part.lastE) {
          break;
        }
        join.match(probe, datom, out);
        if (repeated || part.own.sawRepeat()) {
          repeated = true;
          return;
        }
      }
      out.flush();
      next.finish();
      part.own.seal();
    } finally {
      part.plan = new ArrayList<>(next.describe());
      part.plan.addFirst(
          pattern.text() + "  scan " + scan.index() + ", 1 -> " + next.rowsIn() + " rows");
    }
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
      // Estimates can change between two cuts, and ranges that overlapped would count rows twice.
      starts[i] = Math.clamp(first + Ids.of((cut + 2) * step, 0), starts[i - 1], Ids.LIMIT);
    }
    starts[count] = Ids.LIMIT;
    return starts;
  }
}
