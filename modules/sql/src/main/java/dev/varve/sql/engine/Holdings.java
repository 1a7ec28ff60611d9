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
 * puts a call wherever H2 keeps something: each result, distinct row and row of a window.
 */
final class Holdings {
  /** What H2 keeps for each expression of a window's row, values of this size too. */
  static final int SLOT_BYTES = 128;

  private final Run run;
  private final List<Relation> relations;
  private final Set<List<Value>> seen = new HashSet<>();
  private long bytes;

  /** The window functions and results that each window's row has. */
  int slots;

  Holdings(Run run, List<Relation> relations) {
    this.run = run;
    this.relations = relations;
  }

  /** Returns the same value, and counts what it takes beyond {@code free} bytes. */
  Term value(Term value, int free) {
    return forEachRow(
        value.type(),
        List.of(value),
        values -> {
          add(Math.max(0, Memory.bytes(values[0]) - free));
          return values[0];
        });
  }

  /** Returns the same values, and counts them as a row. */
  List<Term> row(List<Term> values) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> value(values.get(i), i == 0 ? -Memory.ROW_BYTES : 0))
        .toList();
  }

  /** Returns TRUE, and counts a row that is new. */
  Term distinct(List<Term> terms) {
    return forEachRow(
        SqlType.BOOL,
        terms,
        values -> {
          if (seen.add(List.of(values).subList(0, terms.size()))) {
            add(Memory.bytes(values) + 2 * Memory.ROW_BYTES);
          }
          return ValueBoolean.TRUE;
        });
  }

  /** Returns TRUE, and counts a window's inputs, its slots and the rows that H2 is reading. */
  Term window(List<Term> inputs) {
    return forEachRow(
        SqlType.BOOL,
        inputs,
        values -> {
          add(Memory.bytes(values) + (long) slots * SLOT_BYTES);
          relations.forEach(relation -> add(relation.currentBytes()));
          return ValueBoolean.TRUE;
        });
  }

  /** Makes a call that H2 cannot take for a constant, since a column follows its arguments. */
  Term forEachRow(SqlType type, List<Term> terms, Function<Value[], Value> callback) {
    List<Term> arguments = new ArrayList<>(terms);
    arguments.add(
        new Term(relations.isEmpty() ? "0" : relations.getFirst().name + ".C0", SqlType.INT8));
    return run.call(type, callback, arguments);
  }

  /** Forgets what one run of a subquery held. */
  void release() {
    add(-bytes);
    seen.clear();
  }

  void add(long more) {
    bytes += more;
    run.memory.add(more);
  }
}
