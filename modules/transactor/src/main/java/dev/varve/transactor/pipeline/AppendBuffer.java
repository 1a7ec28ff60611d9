package dev.varve.transactor.pipeline;

import dev.varve.db.Db;
import dev.varve.model.Frame;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.rules.Draft;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The serial stage's way to its database. A draft that stands reads nothing, so the frames of such
 * drafts can wait here, and be appended together by several cores.
 */
final class AppendBuffer {
  private final CurrentValueCache live;
  private final List<Frame> waiting = new ArrayList<>();

  /** The database before the waiting frames, and how many families they start. */
  private Db before;

  private long newFamilies;

  /** What was last made of a draft, and how many families that starts. */
  private TxRules.@Nullable Outcome drafted;

  private long newFamiliesOfDraft;

  AppendBuffer(CurrentValueCache live) {
    this.live = live;
    this.before = live.latest();
  }

  /** Returns the database after all that has been added. */
  Db latest() {
    flush();
    return live.latest();
  }

  /** Makes the next transaction of a draft that stands, without adding it. */
  TxRules.Outcome complete(Draft draft, Stamp stamp, RecentChanges recent) {
    if (waiting.isEmpty()) {
      before = live.latest();
      newFamilies = 0;
    }
    newFamiliesOfDraft = draft.newFamilies();
    drafted =
        draft.apply(
            before.t() + waiting.size() + 1,
            before.nextFamily() + newFamilies,
            before.schema(),
            stamp,
            recent);
    return drafted;
  }

  /** Adds the transaction that was made last, by {@link #complete} or after {@link #latest}. */
  @SuppressWarnings("ReferenceEquality")
  void add(TxRules.Outcome outcome) {
    if (outcome == drafted) {
      waiting.add(outcome.frame());
      newFamilies += newFamiliesOfDraft;
    } else {
      live.append(outcome.frame());
    }
  }

  /** Fails only with an error, which no stage takes for the refusal of one transaction. */
  void flush() {
    if (waiting.isEmpty()) {
      return;
    }
    try {
      live.append(waiting);
    } catch (RuntimeException e) {
      throw new AssertionError("cannot append after " + before.t(), e);
    }
    waiting.clear();
    Db after = live.latest();
    if (after.nextFamily() != before.nextFamily() + newFamilies
        || after.schema().t() > before.t()) {
      throw new AssertionError("the drafts up to " + after.t() + " did more than they said");
    }
  }
}
