package dev.varve.sql.engine;

import java.util.List;
import org.h2.value.ValueBoolean;

/**
 * Counts the memory that one SELECT holds. H2 has no limit of its own, so the translation puts a
 * call wherever its sets keep something.
 */
final class Holdings {
  private final Run run;
  private final List<Relation> relations;
  private long bytes;

  Holdings(Run run, List<Relation> relations) {
    this.run = run;
    this.relations = relations;
  }

  /**
   * Returns TRUE, and counts the rows that H2 is reading. A column keeps it from being constant.
   */
  Term row() {
    return run.call(
        SqlType.BOOL,
        _ -> {
          add(Memory.ROW_BYTES);
          relations.forEach(relation -> add(relation.currentBytes()));
          return ValueBoolean.TRUE;
        },
        List.of(new Term(relations.getFirst().name + ".C0", SqlType.INT8)));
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
