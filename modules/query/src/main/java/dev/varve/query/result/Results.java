package dev.varve.query.result;

import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Find;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.RecentTuples;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.SeenIds;
import dev.varve.query.rows.Sorter;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the rows that satisfy a query into its distinct, grouped and ordered tuples. */
public final class Results implements Rows.Sink {
  private final Body body;
  private final Find find;
  private final Budget budget;
  private final List<Term.Variable> variables;
  private final Function<Find.Aggregated, @Nullable Long> count;

  private final long wanted;
  private final boolean wantsAll;
  private final Sorter answer;
  private final @Nullable Groups groups;

  /** Finds the repeated tuples of an aggregate, unless it is known to have none. */
  private final @Nullable Sorter distinct;

  /** The values of the {@link Distinctness#witness}, if it is watched in place of those tuples. */
  private @Nullable SeenIds witnessed;

  private int witness;
  private final List<Watch> watches;
  private final List<Sorter> watched;
  private final long recentBytes;
  private @Nullable RecentTuples recent;

  /**
   * Starts empty.
   *
   * @param count finds the count of {@code (min 3 ?x)}
   * @param mayRepeat whether two rows of an aggregate may give the same tuple
   * @param wanted how many of the first tuples are needed
   * @param spills false if all of those have to end up in memory
   */
  public Results(
      Find find,
      Body body,
      Budget budget,
      Function<Find.Aggregated, @Nullable Long> count,
      boolean mayRepeat,
      List<Watch> watches,
      long wanted,
      boolean spills) {
    this.body = body;
    this.find = find;
    this.budget = budget;
    this.variables = body.head();
    this.count = count;
    this.watches = watches;
    this.watched =
        watches.isEmpty()
            ? List.of()
            : watches.stream().map(watch -> watch.sorter(budget)).toList();
    this.wanted = wanted;
    this.recentBytes = budget.batchBytes();
    this.wantsAll = spills && wanted > Integer.MAX_VALUE;
    this.answer = new Sorter(budget, this::compare, Ordering::keepFinest, wanted, spills);
    this.groups = find.aggregates() ? new Groups(budget, find.columns(), count) : null;
    this.distinct =
        mayRepeat ? new Sorter(budget, Results::compareFromLast, Ordering::keepFinest) : null;
  }

  @Override
  public void accept(List<@Nullable Object[]> rows) {
    if (recent == null
        && rows.size() >= RecentTuples.WORTH_IT
        && (groups == null || distinct != null)) {
      recent = new RecentTuples(recentBytes);
    }
    for (@Nullable Object[] row : rows) {
      for (int i = 0; i < watches.size(); i++) {
        watched.get(i).add(watches.get(i).tuple(row));
      }
      @Nullable Object[] tuple = new Object[variables.size()];
      for (int i = 0; i < tuple.length; i++) {
        tuple[i] = valueIn(row, i);
      }
      if (recent != null && recent.repeats(tuple)) {
        continue;
      }
      if (witnessed != null) {
        witnessed.add(tuple[witness]);
      }
      if (distinct != null) {
        distinct.add(tuple);
      } else if (groups != null) {
        groups.add(tuple);
      } else {
        answer.add(tuple);
      }
    }
  }

  /** Returns what can stop the query early, or null if every row counts. */
  public @Nullable Page page() {
    if (groups != null) {
      return null;
    }
    Find.Order by = find.order().isEmpty() ? new Find.Order(0, false) : find.order().getFirst();
    return new Page(
        variables.get(by.position()),
        row -> valueIn(row, by.position()),
        by,
        wanted,
        answer::ceiling);
  }

  /**
   * Returns a sorter that has been given every tuple of the answer. Each has the columns and then,
   * without aggregates, the variables of {@code :with}.
   */
  public Sorter finish() {
    for (Sorter sorter : watched) {
      // Rows that went to disk meet as they are read.
      sorter.finish().forEach(unused -> budget.tick());
      sorter.close();
    }
    if (groups != null) {
      group(groups);
      Sorter ready = wantsAll && find.order().isEmpty() ? groups.inOrderOfColumns() : null;
      if (ready != null) {
        return ready;
      }
      groups.finish(answer::add);
    }
    return answer;
  }

  /** Returns the place of a variable that can be watched in place of sorting tuples, if any. */
  public int witness(Context context, BitSet fixed) {
    return distinct == null ? Distinctness.NO_WITNESS : Distinctness.witness(context, body, fixed);
  }

  /**
   * Starts the results of one part of a {@code Split} query. With a witness they take every tuple
   * to be new, and are right only if no value of it comes twice in any of the parts.
   */
  public Results sibling(Budget budget, int witness) {
    boolean hasWitness = witness != Distinctness.NO_WITNESS;
    Results part =
        new Results(
            find, body, budget, count, distinct != null && !hasWitness, watches, wanted, true);
    part.witness = witness;
    part.witnessed = hasWitness ? new SeenIds(budget) : null;
    return part;
  }

  public boolean sawRepeat() {
    return witnessed != null && witnessed.sawRepeat();
  }

  /** Tells whether a value of the witness came twice to some sealed parts, and forgets them all. */
  public static boolean sawRepeat(List<Results> parts, Budget budget) {
    List<SeenIds> sets = parts.stream().flatMap(part -> Stream.ofNullable(part.witnessed)).toList();
    boolean repeated = sets.stream().anyMatch(SeenIds::sawRepeat) || SeenIds.overlap(sets, budget);
    sets.forEach(SeenIds::close);
    return repeated;
  }

  /** Frees the files of a part that will not be absorbed. */
  public void discard() {
    sorters().forEach(Sorter::close);
  }

  /** Does a part's share of the sorting. */
  public void seal() {
    if (witnessed != null) {
      witnessed.seal();
    }
    sorters().forEach(Sorter::seal);
  }

  /** Tells whether sealed parts can each make their own groups, with no tuple counted twice. */
  public static boolean haveNoTupleInCommon(List<Results> parts) {
    List<Sorter> tuples = parts.stream().flatMap(part -> Stream.ofNullable(part.distinct)).toList();
    return !tuples.isEmpty() && Sorter.followOneAnother(tuples);
  }

  public void groupAndSeal() {
    group(Objects.requireNonNull(groups));
    seal();
  }

  public void absorb(Results part) {
    if (groups != null) {
      groups.learnFrom(Objects.requireNonNull(part.groups));
    }
    List<Sorter> own = sorters();
    List<Sorter> theirs = part.sorters();
    for (int i = 0; i < theirs.size(); i++) {
      own.get(i).absorb(theirs.get(i));
    }
  }

  private @Nullable Object valueIn(@Nullable Object[] row, int position) {
    return Nil.unwrap(row[variables.get(position).slot()]);
  }

  private List<Sorter> sorters() {
    List<Sorter> sorters = new ArrayList<>(groups == null ? List.of(answer) : groups.sorters());
    sorters.addAll(watched);
    if (distinct != null) {
      sorters.add(distinct);
    }
    return sorters;
  }

  private void group(Groups into) {
    if (distinct != null) {
      distinct.finish().forEach(into::add);
      distinct.close();
    }
  }

  private int compare(@Nullable Object[] a, @Nullable Object[] b) {
    List<Find.Order> order = find.order();
    for (int i = 0; i < order.size(); i++) {
      Find.Order by = order.get(i);
      int sign = Integer.signum(Ordering.compare(a[by.position()], b[by.position()]));
      if (sign != 0) {
        return by.descending() ? -sign : sign;
      }
    }
    for (int i = 0; i < a.length; i++) {
      int sign = Ordering.compare(a[i], b[i]);
      if (sign != 0) {
        return sign;
      }
    }
    return 0;
  }

  /** The last variable is mostly an entity that is counted or kept apart, and rows come by it. */
  private static int compareFromLast(@Nullable Object[] a, @Nullable Object[] b) {
    for (int i = a.length - 1; i >= 0; i--) {
      int sign = Ordering.compare(a[i], b[i]);
      if (sign != 0) {
        return sign;
      }
    }
    return 0;
  }
}
