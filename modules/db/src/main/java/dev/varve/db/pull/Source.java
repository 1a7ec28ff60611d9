package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import org.jspecify.annotations.Nullable;

/** Where one pull finds its layers. For one thread. */
public interface Source {
  /**
   * Returns a history that has all of an entity up to the pull's t, or null if that takes a fetch.
   * Does not block.
   */
  @Nullable History peek(long e);

  /** Fetches together what {@link #peek} lacked for some entities, among which one may repeat. */
  void fetch(long[] entities);

  /**
   * Returns the value that is being read, as its reader sees it. Only what is rare asks for this: a
   * reverse ref, a name that the schema lacks, an entity that is giant, has a withheld fact or was
   * not fetched, and a root that has nothing of what the pattern selects.
   */
  Db db();
}
