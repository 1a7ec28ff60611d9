package dev.varve.query.exec;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next clause of a body, from the rows that have reached it. Equal costs go by the
 * clauses' text, so the order in which they were written plays no part.
 */
final class Planner {
  private static final int SAMPLE = 3;
  private static final int MANY_ROWS = 256;

  /** A scan that nothing can join with yet only multiplies the rows, so it waits. */
  private static final double DEAD_END = 1e9;

  record Option(Clause clause, Step step) {}

  private record Priced(Option option, Step.Estimate estimate, double cost) {
    boolean beats(@Nullable Priced other) {
      return other == null
          || cost < other.cost
          || (cost == other.cost
              && option.clause().text().compareTo(other.option.clause().text()) < 0);
    }
  }

  private Planner() {}

  /** Returns the only step, or the best that cannot multiply rows, or else null. */
  static @Nullable Option narrowing(List<Option> options, @Nullable Object[] row) {
    if (options.size() == 1) {
      return options.getFirst();
    }
    Priced best = null;
    for (Option option : options) {
      Step.Estimate estimate = option.step().ifNarrowing(row);
      if (estimate != null) {
        best = better(best, new Priced(option, estimate, estimate.cost()));
      }
    }
    return best != null ? best.option() : null;
  }

  /**
   * Scanning all n of something that is unrelated to the best selective step may multiply that
   * step's work by n, and passing it over may cost their ratio. Pricing it at n squared takes the
   * smaller risk.
   */
  static Option leastMultiplying(
      List<Option> options, List<@Nullable Object[]> rows, List<Clause> left, BitSet bound) {
    List<@Nullable Object[]> sample = sample(rows);
    Priced selective = null;
    List<Priced> whole = new ArrayList<>();
    boolean entityKnown = followsFromKnownEntity(options, left, bound);
    for (Option option : options) {
      if (entityKnown && selectsNothing(option.clause(), bound)) {
        continue;
      }
      Step.Estimate estimate = option.step().estimate(sample, rows);
      Priced priced = new Priced(option, estimate, estimate.cost());
      if (estimate.whole() && !option.clause().slots().intersects(bound)) {
        whole.add(
            leadsOn(option.clause(), left, bound)
                ? priced
                : new Priced(option, estimate, priced.cost() * DEAD_END));
      } else {
        selective = better(selective, priced);
      }
    }
    Priced best = selective;
    for (Priced plain : whole) {
      Priced scan = withBackwardJoins(plain, whole, left, sample);
      boolean unrelated =
          selective != null
              && !narrowing(selective.option().clause()).intersects(scan.option().clause().slots());
      best =
          better(
              best,
              unrelated
                  ? new Priced(
                      scan.option(),
                      scan.estimate(),
                      scan.cost() * Math.max(1, scan.estimate().rows()))
                  : scan);
    }
    return Objects.requireNonNull(best).option();
  }

  /**
   * Tells whether a pattern reads a known entity, and no call could turn a scan into a range. A
   * whole scan then need not be priced, which may take a call to a relay.
   */
  private static boolean followsFromKnownEntity(
      List<Option> options, List<Clause> left, BitSet bound) {
    for (Clause clause : left) {
      if (clause instanceof Clause.Call) {
        return false;
      }
    }
    for (Option option : options) {
      if (option.step() instanceof PatternJoin
          && ((Clause.Pattern) option.clause()).at(Probe.E).isBound(bound)) {
        return true;
      }
    }
    return false;
  }

  private static boolean selectsNothing(Clause clause, BitSet bound) {
    return clause instanceof Clause.Pattern pattern
        && !pattern.at(Probe.E).isBound(bound)
        && !pattern.at(Probe.V).isBound(bound)
        && !pattern.slots().intersects(bound);
  }

  /**
   * A long scan that nothing filters, and whose entities other patterns refer to, finds those out
   * of order, by a seek for each entity or a sort. Starting from the referrers needs neither.
   */
  private static Priced withBackwardJoins(
      Priced scan, List<Priced> whole, List<Clause> left, List<@Nullable Object[]> sample) {
    Clause own = scan.option().clause();
    if (scan.estimate().rows() < MANY_ROWS
        || !(own instanceof Clause.Pattern pattern
            && pattern.at(Probe.E) instanceof Term.Variable entity)
        || left.stream()
            .anyMatch(other ->
                !(other instanceof Clause.Pattern) && other.slots().intersects(own.slots()))) {
      return scan;
    }
    double work = 0;
    for (Priced other : whole) {
      if (other.option().clause() instanceof Clause.Pattern referring
          && referring.at(Probe.V).equals(entity)
          && other.option().step() instanceof PatternJoin join) {
        double rows = scan.estimate().rows();
        double referrers = other.estimate().rows();
        work +=
            Math.min(rows * Step.COLD_SEEK_COST, referrers * Step.SORT_COST)
                + Math.min(rows * usualReferrers(join, sample), referrers) * Step.SORT_COST;
      }
    }
    return new Priced(scan.option(), scan.estimate(), scan.cost() + work * PatternJoin.SEEK_COST);
  }

  /**
   * Guesses how many entities refer to one that is not known yet. It asks about a transaction that
   * never exists, since the refs to an ordinary entity may be counted exactly, as none.
   */
  private static long usualReferrers(PatternJoin join, List<@Nullable Object[]> sample) {
    List<Probe> probes = join.probes(sample);
    Attribute attribute = probes.isEmpty() ? null : probes.getFirst().attribute();
    return attribute == null || !attribute.isRef()
        ? 0
        : join.estimate(Scan.refsTo(Ids.LIMIT - 1, attribute.id()));
  }

  /**
   * Returns the variables that would spare a clause work. No index finds a transaction's datoms.
   */
  private static BitSet narrowing(Clause clause) {
    return clause instanceof Clause.Pattern pattern && pattern.terms().size() > Probe.TX
        ? Term.slots(pattern.terms().subList(0, Probe.TX))
        : clause.slots();
  }

  /** Tells whether some other clause could then run on what a clause binds. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean leadsOn(Clause clause, List<Clause> left, BitSet bound) {
    BitSet own = clause.slots();
    BitSet after = clause.slots();
    after.or(bound);
    for (Clause other : left) {
      if (other != clause && other.slots().intersects(own) && other.canRun(after)) {
        return true;
      }
    }
    return false;
  }

  private static Priced better(@Nullable Priced best, Priced other) {
    return best == null || other.beats(best) ? other : best;
  }

  private static List<@Nullable Object[]> sample(List<@Nullable Object[]> rows) {
    int size = Math.min(SAMPLE, rows.size());
    List<@Nullable Object[]> sample = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      sample.add(rows.get(i * rows.size() / size));
    }
    return sample;
  }
}
