package dev.varve.db;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Lets one thread read many entities of a database value, fetching a batch at a time. */
public final class Batches {
  /** The most entities that are fetched, and held, at once. */
  public static final int SIZE = 256;

  /** The value to read from. */
  public final Db db;

  public final Allowance allowance;

  /** What {@link #db} is or filters, unless it is some other view. */
  public final @Nullable Snapshot snapshot;

  public Batches(Db db, Allowance allowance) {
    this.allowance = allowance;

    Db whole = db instanceof Filtering view ? view.whole() : db;
    this.snapshot = whole instanceof Snapshot unpinned ? unpinned.pinning(allowance) : null;
    this.db = snapshot == null ? db : db instanceof Filtering view ? view.over(snapshot) : snapshot;
  }

  /** Tells whether an entity is known to need no fetch. */
  public boolean has(long e) {
    return snapshot != null && snapshot.isInMemory(e);
  }

  public boolean has(Scan scan) {
    return snapshot != null && snapshot.isInMemory(scan);
  }

  /** Fetches the next batch. A view that wraps a value can only be asked to prefetch. */
  public void load(List<Scan> scans) {
    if (snapshot != null) {
      snapshot.pin(scans);
    } else {
      db.prefetch(scans);
    }
  }

  /** Visits each entity of a list, which the visitor may add to. */
  public void forEach(LongArrayList entities, LongConsumer visitor) {
    forEach(entities, SIZE, visitor);
  }

  /** As {@link #forEach(LongArrayList, LongConsumer)}, in batches of another size. */
  public void forEach(LongArrayList entities, int size, LongConsumer visitor) {
    for (int next = 0; next < entities.size(); ) {
      int end = Math.min(entities.size(), next + size);
      List<Scan> missing = new ArrayList<>();
      for (int i = next; i < end; i++) {
        long e = entities.get(i);
        if (!has(e)) {
          missing.add(Scan.entity(e, Scan.ANY));
        }
      }
      if (!missing.isEmpty()) {
        load(missing);
      }
      while (next < end) {
        visitor.accept(entities.get(next++));
      }
    }
  }
}
