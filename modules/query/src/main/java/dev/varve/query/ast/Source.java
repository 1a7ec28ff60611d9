package dev.varve.query.ast;

import dev.varve.db.Db;
import java.util.List;

/** Something that data patterns match against. */
public sealed interface Source {
  /**
   * A database value.
   *
   * @param history whether it shows every assertion and retraction, rather than what holds
   */
  record Facts(Db db, boolean history) implements Source {}

  /** Tuples that the caller gave. */
  record Tuples(List<List<?>> tuples) implements Source {}
}
