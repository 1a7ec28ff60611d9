package dev.varve.peer;

import dev.varve.db.Db;
import dev.varve.feed.QueryProtocol;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A database value that is known, or is still to be cut at a date. Thread-safe. */
final class Cut {
  private final Db later;
  private final long instantMicros;
  private final boolean newest;
  private volatile @Nullable Db known;

  Cut(Db db) {
    this(db, 0, db, false);
  }

  /** Takes a value in which the date is settled. */
  Cut(Db later, long instantMicros) {
    this(later, instantMicros, null, false);
  }

  private Cut(Db later, long instantMicros, @Nullable Db known, boolean newest) {
    this.later = later;
    this.instantMicros = instantMicros;
    this.known = known;
    this.newest = newest;
  }

  /** Takes a value that ends where the peer happened to be, and not where its caller said. */
  static Cut newest(Db db) {
    return new Cut(db, 0, db, true);
  }

  boolean isNewest() {
    return newest;
  }

  /** Returns the value, or the one from which it is cut. */
  Db uncut() {
    return later;
  }

  /**
   * Returns the date that is still to be looked up in {@link #uncut}, or {@link Position#NEVER}.
   */
  long unknownMicros() {
    return known == null ? instantMicros : Position.NEVER;
  }

  /** Returns the value if it is known, and otherwise the one from which it is cut. */
  Db soFar() {
    Db db = known;
    return db != null ? db : later;
  }

  QueryProtocol.At at(long namesT) {
    // In this order, a date that is found meanwhile still ends the value at the same t.
    long micros = unknownMicros();
    return new QueryProtocol.At(QueryProtocol.ENGINE, soFar().t(), micros, namesT);
  }

  void foundAt(long t) {
    if (known == null) {
      known = later.asOf(t);
    }
  }

  boolean isKnown() {
    return known != null;
  }

  /**
   * Returns the value. The first call may block.
   *
   * @param lookups what the caller will resolve next, to be fetched beside the date
   */
  Db db(Host host, List<Scan> lookups) {
    Db db = known;
    if (db == null) {
      db = later.asOf(host.await(later.tAt(instantMicros, lookups)));
      known = db;
    }
    return db;
  }
}
