package dev.varve.peer;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.api.Transaction;
import dev.varve.db.Batches;
import dev.varve.db.rights.Rights;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.Collections;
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
  private final TimeLimit time;
  private @Nullable Transaction due;
  private @Nullable Rights judge;
  private int judged;
  private List<Fact> shown = new ArrayList<>();

  FilteredLog(
      Iterator<Transaction> whole, Supplier<@Nullable Rights> newestRights, TimeLimit time) {
    this.whole = whole;
    this.newestRights = newestRights;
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
      Rights rights = newestRights.get();
      Transaction next = rights == null ? due : filtered(due, rights);
      due = null;
      judge = null;
      shown = new ArrayList<>();
      return next;
    });
  }

  @SuppressWarnings("ReferenceEquality")
  private Transaction filtered(Transaction transaction, Rights rights) {
    if (rights != judge) {
      judge = rights;
      judged = 0;
      shown.clear();
    }
    long t = transaction.t();
    List<Fact> facts = transaction.facts();
    for (; judged < facts.size(); judged++) {
      if (judged % Batches.SIZE == 0) {
        List<Fact> batch = facts.subList(judged, Math.min(facts.size(), judged + Batches.SIZE));
        rights.prefetch(batch.stream().map(Fact::e).filter(Ids::isOrdinary).toList());
      }
      if (rights.shows(datomOf(facts.get(judged), rights))) {
        shown.add(facts.get(judged));
      }
    }
    List<Datom> own =
        shown.stream()
            .filter(fact -> fact.e() == Ids.transaction(t))
            .map(fact -> datomOf(fact, rights))
            .toList();
    return new Transaction(
        t, Provenance.of(t, own), Collections.unmodifiableList(shown), transaction.database());
  }

  private static Datom datomOf(Fact fact, Rights rights) {
    int a = (int) rights.schema().entity(fact.a());
    return new Datom(fact.e(), a, fact.v(), fact.t(), fact.added());
  }
}
