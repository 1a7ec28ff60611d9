package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.ReadMemory;
import dev.varve.db.rights.Rights;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads entities as immutable trees of maps and lists, with Datomic's meaning and no default limit.
 *
 * <p>The order is canonical. A map has the wildcard's {@code db/id} and attributes first, by
 * attribute id, and then the pattern's selections as written. A list is in the order of its values,
 * which for refs is by entity id. A nested entity that matches nothing is left out, and so is an
 * attribute with nothing left. A recursion that comes back to an entity pulls it once more, without
 * recursing. Where a recursion ends, the next entities give only their {@code db/id}, if the
 * pattern selects it. A component that contains itself is cut short at its {@code db/id}.
 */
public final class Pull {
  /** The deepest that entities may nest. */
  public static final int MAX_DEPTH = 200;

  private Pull() {}

  /**
   * Pulls one entity.
   *
   * @return null if it has no facts, or is {@link Ids#NONE}
   * @throws VarveException invalid, for an unknown attribute; too large, past {@link #MAX_DEPTH};
   *     or as {@link Allowance#take} does
   */
  public static @Nullable Map<Keyword, Object> pull(Db db, PullPattern pattern, long e) {
    try (Allowance allowance = db.allowance()) {
      return new Walker(new Engine(db, allowance)).pull(pattern, e);
    }
  }

  /**
   * As {@link #pull(Db, PullPattern, long)}, from layers that the caller holds or fetches.
   *
   * @param schema as of t
   * @param rights null where nothing is hidden
   */
  public static @Nullable Map<Keyword, Object> pull(
      Source source,
      Schema schema,
      long t,
      @Nullable Rights rights,
      ReadMemory memory,
      PullPattern pattern,
      long e) {
    try (Allowance allowance = new Allowance(memory)) {
      return new Walker(source, schema, t, rights, allowance).pull(pattern, e);
    }
  }

  /** Pulls several entities, fetching them together. The results are in the same order. */
  public static List<@Nullable Map<Keyword, Object>> pullMany(
      Db db, PullPattern pattern, long... entities) {
    try (Allowance allowance = db.allowance()) {
      return pullWithin(allowance, db, pattern, entities);
    }
  }

  /** As {@link #pullMany}, for a caller that holds the results within an allowance of its own. */
  public static List<@Nullable Map<Keyword, Object>> pullWithin(
      Allowance allowance, Db db, PullPattern pattern, long... entities) {
    try (var unused = allowance.scope()) {
      return new Walker(new Engine(db, allowance)).pullMany(pattern, entities);
    }
  }
}
