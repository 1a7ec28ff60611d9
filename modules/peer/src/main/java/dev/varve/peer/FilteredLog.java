package dev.varve.peer;

import dev.varve.api.Transaction;
import dev.varve.db.Batches;
import dev.varve.db.memory.Allowance;
import dev.varve.db.rights.Rights;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log without the facts that are hidden from a viewer. Each step has one time limit. One that
 * fails keeps what it has judged, so that the next gets further.
 */
final class FilteredLog implements Iterator<Transaction> {
  private final Iterator<Transaction> whole;
  private final Supplier<@Nullable Rights> newestRights;
  private final Supplier<Allowance> allowances;
  private final TimeLimit time;
  private @Nullable Transaction due;
  private @Nullable Rights judge;
  private int judged;
  private BitSet hidden = new BitSet();

  FilteredLog(
      Iterator<Transaction> whole,
      Supplier<@Nullable Rights> newestRights,
      Supplier<Allowance> allowances,
      TimeLimit time) {
    this.whole = whole;
    this.newestRights = newestRights;
    this.allowances = allowances;
    this.time = time;
  }

  @Override
  public boolean hasNext() {
    return due != null || whole.hasNext();
  }

  @Override
  public Transaction next() {
    return time.read(() -> {
      due = due == null ? whole.next() : due;
      try (Allowance memory = allowances.get()) {
        // It is kept through the waits for rights and for owners.
        memory.hold().need(((LoggedFacts) due.facts()).frame().bytes().length);
        Rights rights = newestRights.get();
        Transaction next = rights == null ? due : filtered(due, rights);
        due = null;
        judge = null;
        return next;
      }
    });
  }

  @SuppressWarnings("ReferenceEquality")
  private Transaction filtered(Transaction transaction, Rights rights) {
    if (rights != judge) {
      judge = rights;
      judged = 0;
      hidden = new BitSet();
    }
    LoggedFacts facts = (LoggedFacts) transaction.facts();
    Frame.Cursor ahead = pastJudged(facts.frame());
    Frame.Cursor at = pastJudged(facts.frame());
    for (int first = judged; at.next(); judged++) {
      if ((judged - first) % Batches.SIZE == 0) {
        rights.prefetch(nextEntities(ahead));
      }
      hidden.set(judged, !rights.shows(at));
    }
    if (hidden.isEmpty()) {
      return transaction;
    }
    LoggedFacts shown = facts.without(hidden);
    return new Transaction(
        transaction.t(), shown.provenance(), shown.compact(), transaction.database());
  }

  private Frame.Cursor pastJudged(Frame frame) {
    Frame.Cursor cursor = frame.cursor();
    for (int place = 0; place < judged; place++) {
      cursor.next();
    }
    return cursor;
  }

  private static List<Long> nextEntities(Frame.Cursor cursor) {
    List<Long> entities = new ArrayList<>();
    for (int i = 0; i < Batches.SIZE && cursor.next(); i++) {
      if (Ids.isOrdinary(cursor.e())) {
        entities.add(cursor.e());
      }
    }
    return entities;
  }
}
