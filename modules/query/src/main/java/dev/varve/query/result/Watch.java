package dev.varve.query.result;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Sorter;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A rule for the rows of a total: two that agree on some variables agree on some others. It sorts
 * the rows to find out, unless the schema proves it.
 */
public final class Watch {
  private final BitSet known;
  private final BitSet rest;
  private final int[] slots;
  private final int keys;
  private final String refusal;

  /** Takes the variables that are the same in every row, too. */
  public Watch(BitSet key, BitSet rest, BitSet singles, String refusal) {
    this.known = (BitSet) key.clone();
    known.or(singles);
    this.rest = rest;
    this.slots =
        IntStream.concat(key.stream().filter(slot -> !singles.get(slot)), rest.stream()).toArray();
    this.keys = slots.length - rest.cardinality();
    this.refusal = refusal;
  }

  public boolean isProved(Context context, Body body) {
    BitSet decided = Distinctness.decidedBy(context, body, known);
    return rest.stream().allMatch(decided::get);
  }

  /** Adds the variables that it reads to a set. */
  public void addTo(BitSet wanted) {
    Arrays.stream(slots).forEach(wanted::set);
  }

  /** Returns a sorter of {@link #tuple}s, which throws when it meets two that break the rule. */
  Sorter sorter(Budget budget) {
    return new Sorter(
        budget,
        (a, b) -> Arrays.compare(a, 0, keys, b, 0, keys, Ordering::compare),
        (a, b) -> {
          if (Arrays.compare(a, b, Ordering::compare) != 0) {
            throw VarveException.invalid(refusal);
          }
        });
  }

  @Nullable Object[] tuple(@Nullable Object[] row) {
    @Nullable Object[] tuple = new Object[slots.length];
    for (int i = 0; i < tuple.length; i++) {
      tuple[i] = Nil.unwrap(row[slots[i]]);
    }
    return tuple;
  }
}
