package dev.varve.sql.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.h2.value.Value;
import org.h2.value.ValueBoolean;

/**
 * Counts the memory that one SELECT holds. H2 has no limit of its own, so the translation puts a
 * call wherever its windows and sets keep something.
 */
final class Holdings {
  /** What H2 keeps for each expression of a window's row, values of this size too. */
  private static final int SLOT_BYTES = 128;

  private final Run run;
  private final List<Relation> relations;
  private long bytes;

  /** The window functions and results that each window's row has. */
  int slots;

  Holdings(Run run, List<Relation> relations) {
    this.run = run;
    this.relations = relations;
  }

  /**
   * Returns the same value, and counts it if it is long. The call also keeps the type of a NULL.
   */
  Term kept(Term value) {
    return forEachRow(
        value.type(),
        List.of(value),
        values -> {
          add(Math.max(0, Memory.bytes(values[0]) - SLOT_BYTES));
          return values[0];
        });
  }

  /** Returns TRUE, and counts some values, the slots and the rows that H2 is reading. */
  Term row(List<Term> inputs) {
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
  }

  void add(long more) {
    bytes += more;
    run.memory.add(more);
  }
}
