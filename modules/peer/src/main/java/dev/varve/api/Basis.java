package dev.varve.api;

import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The moment that a read is about, and how fresh the peer must be. The peer first reaches {@code
 * minT} and {@code sync}, then cuts at {@code asOfT} or {@code asOfInstant}. A moment beyond the
 * peer's basis is waited for, never clamped. A transaction is given by its number or its entity.
 *
 * @param sync whether to cover everything that was acknowledged before the call
 * @param database the identity that the caller's numbers come from. Without it, that in the
 *     connection's settings counts
 */
public record Basis(
    @Nullable Long asOfT,
    @Nullable Instant asOfInstant,
    long minT,
    boolean sync,
    Duration timeout,
    @Nullable UUID database) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  /** The peer's newest basis. */
  public static final Basis NEWEST = new Basis(null, null, 0, false, DEFAULT_TIMEOUT, null);

  public Basis {
    if (asOfT != null && asOfInstant != null) {
      throw VarveException.invalid("asOf is a transaction number or an instant, not both");
    }
    if (minT < 0 || (asOfT != null && asOfT < 0)) {
      throw VarveException.invalid((minT < 0 ? "minT" : "asOf") + " cannot be negative");
    }
    if (timeout.isNegative()) {
      throw VarveException.invalid("the timeout cannot be negative");
    }
    asOfT = asOfT == null ? null : Ids.number(asOfT);
    minT = Ids.number(minT);
  }

  public Basis asOf(long t) {
    return new Basis(t, null, minT, sync, timeout, database);
  }

  public Basis asOf(Instant instant) {
    return new Basis(null, instant, minT, sync, timeout, database);
  }

  /** Of several such numbers, the greatest counts. */
  public Basis atLeast(long t) {
    long least = t < 0 ? t : Math.max(minT, Ids.number(t));
    return new Basis(asOfT, asOfInstant, least, sync, timeout, database);
  }

  /**
   * Returns a basis that also reaches a number which the read names, unless no transaction can have
   * that number.
   */
  public Basis raisedTo(long t) {
    long number = Ids.number(t);
    return number > minT && Ids.isPossible(number) ? atLeast(number) : this;
  }

  public Basis asOf(Bookmark bookmark) {
    return from(bookmark).asOf(bookmark.t());
  }

  public Basis atLeast(Bookmark bookmark) {
    return from(bookmark).atLeast(bookmark.t());
  }

  public Basis synced() {
    return new Basis(asOfT, asOfInstant, minT, true, timeout, database);
  }

  public Basis within(Duration limit) {
    return new Basis(asOfT, asOfInstant, minT, sync, limit, database);
  }

  public Basis of(UUID identity) {
    return new Basis(asOfT, asOfInstant, minT, sync, timeout, identity);
  }

  private Basis from(Bookmark bookmark) {
    if (database != null && !database.equals(bookmark.database())) {
      throw VarveException.invalid(
          "a basis takes numbers of one database, not " + database + " and " + bookmark.database());
    }
    return of(bookmark.database());
  }
}
