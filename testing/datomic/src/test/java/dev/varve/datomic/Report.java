package dev.varve.datomic;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts what was compared, and keeps the mismatches. Thread-safe. */
final class Report {
  private static final int MAX_KEPT = 200;

  /** How many comparisons there were, and how many had something in Datomic's answer. */
  record Tally(long compared, long nonEmpty) {}

  private final Map<String, Tally> tallies = new TreeMap<>();
  private final Map<Difference, Long> differences = new EnumMap<>(Difference.class);
  private final List<String> mismatches = new ArrayList<>();
  private long mismatchCount;

  synchronized void count(String feature, boolean nonEmpty) {
    Tally before = tally(feature);
    tallies.put(feature, new Tally(before.compared() + 1, before.nonEmpty() + (nonEmpty ? 1 : 0)));
  }

  synchronized Tally tally(String feature) {
    return tallies.getOrDefault(feature, new Tally(0, 0));
  }

  synchronized void difference(Difference difference) {
    differences.merge(difference, 1L, Long::sum);
  }

  synchronized void mismatch(String request, Object datomic, Object varve) {
    if (mismatchCount++ < MAX_KEPT) {
      mismatches.add("MISMATCH " + request + "\n  Datomic: " + datomic + "\n  Varve:   " + varve);
    }
  }

  synchronized List<String> mismatches() {
    return List.copyOf(mismatches);
  }

  /** Judges two outcomes of one request. Returns whether they are the same in every respect. */
  boolean judge(String request, Outcome datomic, Outcome varve) {
    if (datomic.refused() ? varve.refused() : datomic.toString().equals(varve.toString())) {
      return true;
    }
    List<Difference> causes = Difference.explain(datomic, varve);
    causes.forEach(this::difference);
    if (causes.isEmpty()) {
      mismatch(request, datomic, varve);
    }
    return false;
  }

  @Override
  public synchronized String toString() {
    StringBuilder out = new StringBuilder("%-44s %9s %9s%n".formatted("", "compared", "non-empty"));
    tallies.forEach((feature, tally) ->
        out.append(
            "%-44s %9d %8.1f%%%n"
                .formatted(
                    feature, tally.compared(), 100.0 * tally.nonEmpty() / tally.compared())));
    differences.forEach(
        (difference, count) -> out.append("deliberate: %-32s %9d%n".formatted(difference, count)));
    return out.append("%-44s %9d".formatted("mismatches", mismatchCount)).toString();
  }
}
