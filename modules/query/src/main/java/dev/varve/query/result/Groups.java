package dev.varve.query.result;

import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Syntax;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.Sorter;
import dev.varve.query.rows.Tally;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates distinct tuples. A group is a row with a {@link Tally} in each aggregated column. When
 * the groups outgrow their memory they move to a {@link Sorter}, which joins the parts of each.
 */
final class Groups {
  private static final int ENTRY_BYTES = 64;
  private static final int DIGITS_THAT_SQUARE_SAFELY = 150;

  /** Finds a group by the plain columns of a tuple. */
  private final class Key {
    private final @Nullable Object[] row;
    private final int hash;

    Key(@Nullable Object[] row) {
      int sum = 0;
      for (int column : keys) {
        Object value = row[column];
        sum = sum * 1_000_003 + (value == null ? 0 : hash(value));
      }
      this.row = row;
      this.hash = sum;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && compare(row, key.row) == 0;
    }

    @Override
    public int hashCode() {
      return hash;
    }

    private static int hash(Object value) {
      if (value instanceof Entity entity) {
        return Long.hashCode(entity.id() * 0x9E3779B97F4A7C15L);
      }
      return value instanceof Long number
          ? Long.hashCode(number * 0x9E3779B97F4A7C15L)
          : (value instanceof String ? value : Values.key(value)).hashCode();
    }
  }

  private final Budget budget;
  private final List<Find.Column> columns;
  private final int[] keys;
  private final int[] aggregated;
  private final @Nullable Ranking[] rankings;
  private final Map<Key, @Nullable Object[]> open = new LinkedHashMap<>();
  private final Sorter parts;
  private @Nullable Object @Nullable [] last;
  private long heldBytes;

  /** Whether some value is floating or vast, so that a result may prove too large for a double. */
  private boolean mayOverflow;

  /** Takes a way to find the count of {@code (min 3 ?x)}. */
  Groups(
      Budget budget, List<Find.Column> columns, Function<Find.Aggregated, @Nullable Long> count) {
    this.budget = budget;
    this.columns = columns;
    this.keys = where(columns, false);
    this.aggregated = where(columns, true);
    this.rankings = new Ranking[columns.size()];
    this.parts = new Sorter(budget, this::compare, this::absorb);
    for (int i : aggregated) {
      if (Ranking.isNeeded(column(i))) {
        rankings[i] = new Ranking(budget, column(i).function(), count.apply(column(i)), keys);
      }
    }
  }

  void add(@Nullable Object[] tuple) {
    budget.tick();
    @Nullable Object[] group = last != null && hasSameKeys(last, tuple) ? last : find(tuple);
    last = group;
    for (int i : aggregated) {
      mayOverflow |=
          tuple[i] instanceof Number number && !(number instanceof Long) && isVast(number);
      try {
        long grownBytes = tally(group, i).add(tuple[i]);
        if (grownBytes != 0) {
          hold(grownBytes);
        }
      } catch (VarveException e) {
        throw Syntax.placed(column(i).text(), e);
      }
      Ranking ranking = rankings[i];
      if (ranking != null) {
        ranking.add(tuple, tuple[i]);
      }
    }
    if (heldBytes > budget.bufferBytes() / 2) {
      moveToSorter();
    }
  }

  /** Returns the sorters that hold everything that has been added. */
  List<Sorter> sorters() {
    moveToSorter();
    List<Sorter> sorters = new ArrayList<>(List.of(parts));
    for (Ranking ranking : rankings) {
      if (ranking != null) {
        sorters.add(ranking.sorter());
      }
    }
    return sorters;
  }

  /** Passes on a finished row for each group. */
  void finish(Consumer<@Nullable Object[]> out) {
    moveToSorter();
    for (@Nullable Object[] group : parts.finish()) {
      budget.tick();
      out.accept(finished(group));
    }
    parts.close();
    for (Ranking ranking : rankings) {
      if (ranking != null) {
        ranking.close();
      }
    }
  }

  /**
   * Returns the finished rows with no second sort, or null unless the order of the groups is that
   * of the columns and finishing one cannot fail.
   */
  @Nullable Sorter inOrderOfColumns() {
    for (int i : aggregated) {
      if (i < keys.length || rankings[i] != null) {
        return null;
      }
    }
    if (mayOverflow) {
      return null;
    }
    moveToSorter();
    return parts.readThrough(this::finished);
  }

  /** Takes note of what the groups of one part of a {@code Split} query hold. */
  void learnFrom(Groups part) {
    mayOverflow |= part.mayOverflow;
  }

  private @Nullable Object[] finished(@Nullable Object[] group) {
    @Nullable Object[] row = group.clone();
    for (int i : aggregated) {
      Tally tally = tally(group, i);
      Ranking ranking = rankings[i];
      try {
        row[i] = ranking == null ? tally.result() : ranking.result(tally.count());
      } catch (VarveException e) {
        throw Syntax.placed(column(i).text(), e);
      }
    }
    return row;
  }

  private @Nullable Object[] find(@Nullable Object[] tuple) {
    @Nullable Object[] group = open.get(new Key(tuple));
    if (group != null) {
      keepFinestKeys(group, tuple);
      return group;
    }
    group = Arrays.copyOf(tuple, columns.size());
    for (int i : aggregated) {
      group[i] = new Tally(rankings[i] == null ? column(i).function() : Aggregate.COUNT);
    }
    open.put(new Key(group), group);
    hold(ENTRY_BYTES + Rows.rowBytes(group));
    return group;
  }

  private void moveToSorter() {
    hold(-heldBytes);
    open.values().forEach(parts::add);
    open.clear();
    last = null;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasSameKeys(@Nullable Object[] group, @Nullable Object[] tuple) {
    for (int column : keys) {
      if (group[column] != tuple[column]) {
        return false;
      }
    }
    return true;
  }

  private int compare(@Nullable Object[] a, @Nullable Object[] b) {
    for (int column : keys) {
      int order = Ordering.compare(a[column], b[column]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private void absorb(@Nullable Object[] group, @Nullable Object[] part) {
    keepFinestKeys(group, part);
    for (int i : aggregated) {
      tally(group, i).absorb(tally(part, i));
    }
  }

  private void keepFinestKeys(@Nullable Object[] group, @Nullable Object[] other) {
    for (int column : keys) {
      if (Ordering.isFiner(other[column], group[column])) {
        group[column] = other[column];
      }
    }
  }

  private Find.Aggregated column(int i) {
    return (Find.Aggregated) columns.get(i);
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    budget.hold(bytes);
  }

  private static boolean isVast(Number number) {
    if (Numbers.isFloating(number)) {
      return true;
    }
    BigDecimal decimal = Numbers.decimal(number);
    return decimal.precision() - decimal.scale() > DIGITS_THAT_SQUARE_SAFELY;
  }

  private static Tally tally(@Nullable Object[] group, int column) {
    return (Tally) Objects.requireNonNull(group[column]);
  }

  private static int[] where(List<Find.Column> columns, boolean aggregated) {
    int[] places = new int[columns.size()];
    int count = 0;
    for (int i = 0; i < places.length; i++) {
      if (columns.get(i) instanceof Find.Aggregated == aggregated) {
        places[count++] = i;
      }
    }
    return Arrays.copyOf(places, count);
  }
}
