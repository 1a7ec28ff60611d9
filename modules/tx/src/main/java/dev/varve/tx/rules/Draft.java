package dev.varve.tx.rules;

import com.carrotsearch.hppc.IntArrayList;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Frame;
import dev.varve.model.FrameTemplate;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.tx.Limits;
import dev.varve.tx.reads.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a rehearsal made of a plan, encoded. It becomes the transaction if nothing that it read has
 * changed, and the serial stage then adds only the number, the instant and the author. It is a few
 * objects where a plan is hundreds, so thousands can wait their turn without burdening the
 * collector.
 */
public final class Draft {
  private static final int MOST_PREFETCHED = 32;
  private static final int SHORT_BYTES = 8 << 10;

  /** The transaction that it was rehearsed after. */
  private final long basisT;

  /** The last transaction that may have changed the rules. */
  private final long rulesBasisT;

  /** The {@link RecentChanges} hashes of what it depends on. */
  private final int[] noted;

  /** What it read besides, if its operations read the database itself. */
  final @Nullable Reading read;

  private final int[] written;

  private final FrameTemplate frame;
  private final Plan.@Nullable ExplicitInstant instant;
  private final boolean onlyChangesSchema;

  /** How many families it starts, whose ids depend on every transaction before it. */
  private final long newFamilies;

  Draft(Reads reads, Plan plan, List<Change> changes, FrameTemplate frame) {
    Db db = reads.db;
    this.basisT = db.t();
    long lastFamily = changes.isEmpty() ? 0 : Ids.family(changes.getLast().e());
    this.newFamilies = Math.max(0, lastFamily + 1 - db.nextFamily());
    this.rulesBasisT = plan.basisT;
    this.noted = plan.notes.hashes();
    this.read = plan.readsWholeEntities() ? reads.reading : null;
    this.written = RecentChanges.hashes(changes, plan.key, db.nextFamily());

    this.frame = frame;
    this.instant = plan.instant;
    this.onlyChangesSchema = plan.onlyChangesSchema(changes);
  }

  /** Overlaps the cache misses that applying some drafts would take one after another. */
  public static void prefetch(List<Draft> drafts, RecentChanges recent) {
    IntArrayList cells = new IntArrayList(16 * drafts.size());
    for (Draft draft : drafts) {
      // Any number names a cell, which keeps these reads from being dropped.
      cells.add(
          (draft.frame.touch() + (draft.instant == null ? 0 : (int) draft.instant.micros())) & 1);
    }
    for (Draft draft : drafts) {
      cells.add(draft.noted, 0, Math.min(MOST_PREFETCHED, draft.noted.length));
    }
    recent.prefetch(cells);
  }

  /** Returns how many families it starts. */
  public long newFamilies() {
    return newFamilies;
  }

  public boolean isShort() {
    return frame.size() <= SHORT_BYTES;
  }

  /** Takes the last transaction that changed the rules. It says nothing of {@link #read}. */
  public boolean stands(long rulesT, RecentChanges recent) {
    return rulesBasisT >= rulesT && recent.lastT(noted) <= basisT;
  }

  /** Makes it the next transaction, which it can be only while it {@link #stands}. */
  public TxRules.Outcome apply(
      long t, long nextFamily, Schema schema, Stamp stamp, RecentChanges recent) {
    Allocator.checkFamilies(nextFamily + newFamilies);
    long micros = stamp.instantMicros(instant, onlyChangesSchema);
    Frame next = frame.frame(t, micros, stamp.checkedAuthor(), nextFamily, schema);
    Limits.check(next);
    recent.changed(written, t);
    for (long family = nextFamily; family < nextFamily + newFamilies; family++) {
      recent.changed(RecentChanges.hashOfFamily(family), t);
    }
    return new TxRules.Outcome(next, false, true);
  }

  /**
   * Tells whether some changes depend only on what was noted as it was read. New ids can be moved
   * later, but not inside tuples or unique values, or once a predicate has tested them.
   *
   * @param passed whether its predicates have run, and passed
   */
  static boolean isPossible(Reads reads, Plan plan, List<Change> changes, boolean passed) {
    // An entity's predicate sees the new numbers, so one that is quick runs again in its turn.
    if ((plan.readsWholeEntities() && reads.reading == null)
        || !(plan.ensures.isEmpty() || (passed && plan.checked().slowSpecs != null))) {
      return false;
    }
    long firstNew = Ids.of(reads.db.nextFamily(), 0);
    for (Change change : changes) {
      Attribute attribute = change.attribute();
      boolean isNewId = attribute.isRef() && (Long) change.v() >= firstNew;
      if (Ids.isTransaction(change.e())
          || (change.added() && (!passed || isNewId) && !reads.predicates(attribute.id()).isEmpty())
          || (isNewId && attribute.isUnique())
          || (attribute.type() == ValueType.TUPLE && mayHoldNewId(change.v(), firstNew))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayHoldNewId(Object tuple, long firstNew) {
    return ((List<?>) tuple).stream().anyMatch(slot -> slot instanceof Long id && id >= firstNew);
  }
}
