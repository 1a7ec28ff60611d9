package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import java.util.List;

/**
 * What a rehearsal made of a plan, encoded. It becomes the transaction if nothing that it read has
 * changed, and the serial stage then adds only the number, the instant and the author.
 *
 * @param basisT the transaction that it was rehearsed after
 * @param read the {@link RecentChanges} hashes of what it depends on
 * @param written those of what it changes
 */
@SuppressWarnings("ArrayRecordComponent")
record Draft(long basisT, int[] read, int[] written, Frame.Template frame) {
  /**
   * Tells whether some changes depend only on a plan's notes. A new family's id, or the
   * transaction's own, depends on every transaction before it.
   */
  static boolean isPossible(Db db, Plan plan, List<Change> changes) {
    if (!plan.retractEntities.isEmpty()
        || !plan.unchanged.isEmpty()
        || !plan.ensures.isEmpty()
        || !plan.predicates.isEmpty()) {
      return false;
    }
    Long own = Ids.transaction(db.t() + 1);
    long firstNew = Ids.of(db.nextFamily(), 0);
    for (Change change : changes) {
      if (change.e() >= firstNew
          || own.equals(change.v())
          || (change.attribute().type() == ValueType.TUPLE
              && ((List<?>) change.v()).contains(own))) {
        return false;
      }
    }
    return true;
  }
}
