package dev.varve.db;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Lets one thread read many entities of a database value, fetching a batch at a time. */
public final class Batches {
  /** The most entities that are fetched, and held, at once. */
  public static final int SIZE = 256;

  /** The value to read from. */
  public final Db db;

  public final Allowance allowance;

  public Batches(Db db, Allowance allowance) {
    this.allowance = allowance;
    this.db = db instanceof Snapshot snapshot ? snapshot.pinning(allowance) : db;
  }

  /** Tells whether an entity is known to need no fetch. */
  public boolean has(long e) {
    return db instanceof Snapshot snapshot && snapshot.isInMemory(e);
  }

  public boolean has(Scan scan) {
    return db instanceof Snapshot snapshot && snapshot.isInMemory(scan);
  }

  /** Fetches the next batch. A view that wraps a value can only be asked to prefetch. */
  public void load(List<Scan> scans) {
    if (db instanceof Snapshot snapshot) {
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
