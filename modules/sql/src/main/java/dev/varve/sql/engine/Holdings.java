package dev.varve.sql.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.h2.value.Value;
import org.h2.value.ValueBoolean;

/**
 * Counts the memory that H2 holds for one SELECT. H2 has no limit of its own, so the translation
 * puts a call wherever H2 keeps something: each result, group, distinct value and row of a window.
 */
final class Holdings {
  /** What H2 keeps for each expression of a group or of a window's row, values of this size too. */
  static final int SLOT_BYTES = 128;

  private final Run run;
  private final List<Relation> relations;
  private final List<Set<List<Value>>> seen = new ArrayList<>();
  private long bytes;

  /** The aggregates, window functions and results that each group or window's row has. */
  int slots;

  Holdings(Run run, List<Relation> relations) {
    this.run = run;
    this.relations = relations;
  }

  /**
   * Returns the same value, and counts what it takes beyond {@code free} bytes.
   *
   * @param anchor any term that is not constant, so that H2 makes the call for each row
   */
  Term value(Term value, Term anchor, int free) {
    return run.call(
        value.type(),
        values -> {
          add(Math.max(0, Memory.bytes(values[0]) - free));
          return values[0];
        },
        List.of(value, anchor));
  }

  /** Returns the same values, and counts them as a row. */
  List<Term> row(List<Term> values, Term anchor) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> value(values.get(i), anchor, i == 0 ? -Memory.ROW_BYTES : 0))
        .toList();
  }

  /**
   * Returns TRUE, and counts some values.
   *
   * @param isDistinct whether H2 keeps them only when they are new
   * @param withRow whether it then also keeps the rows that it is reading, and its slots
   */
  Term all(List<Term> terms, Term anchor, boolean isDistinct, boolean withRow) {
    Set<List<Value>> known = new HashSet<>();
    seen.add(known);
    Function<Value[], Value> count =
        values -> {
          if (!isDistinct || known.add(List.of(values).subList(1, values.length))) {
            add(Memory.bytes(values) + (isDistinct ? 2 * Memory.ROW_BYTES : 0));
            if (withRow) {
              add((long) slots * SLOT_BYTES);
              relations.forEach(relation -> add(relation.currentBytes()));
            }
          }
          return ValueBoolean.TRUE;
        };
    List<Term> arguments = new ArrayList<>(terms);
    arguments.addFirst(anchor);
    return run.call(SqlType.BOOL, count, arguments);
  }

  /** Returns a column that is always there, or a constant if the SELECT has only its one row. */
  Term anchor() {
    return new Term(relations.isEmpty() ? "0" : relations.getFirst().name + ".C0", SqlType.INT8);
  }

  /** Forgets what one run of a subquery held. */
  void release() {
    add(-bytes);
    seen.forEach(Set::clear);
  }

  private void add(long more) {
    bytes += more;
    run.memory.add(more);
  }
}
