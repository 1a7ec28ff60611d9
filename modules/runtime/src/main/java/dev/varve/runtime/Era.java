package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The stretch between two recoveries to which all that a host holds belongs. A recovery may give up
 * transactions and use their numbers again, so hosts of different eras have no dealings, and one
 * whose era has passed must be replaced by a new one. Thread-safe.
 */
public final class Era {
  /** For storage nodes and most commands, which keep nothing that a recovery could outdate. */
  public static final Era ANY = new Era(-1);

  private final long number;
  private final CompletableFuture<Era> next = new CompletableFuture<>();

  private Era(long number) {
    this.number = number;
  }

  /** Returns the era in which a process begins, until it hears of a later one. */
  public static Era first() {
    return new Era(0);
  }

  /** Returns a name for the files of this era, given that of the first. */
  public UUID variantOf(UUID first) {
    return new UUID(
        first.getMostSignificantBits(), first.getLeastSignificantBits() + Math.max(number, 0));
  }

  public long number() {
    return number;
  }

  /** Tells whether something of another era may be used in this one. */
  public boolean admits(long other) {
    return number < 0 || other < 0 || other == number;
  }

  /** Throws unless this {@link #admits} the era of something. */
  public void require(long other, String what) {
    if (!admits(other)) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          what
              + (other < number
                  ? " has missed a recovery"
                  : " is past a recovery, unlike this node"));
    }
  }

  /** Takes in that an era has begun. */
  public void hear(long begun) {
    if (number >= 0 && begun > number) {
      next.complete(new Era(begun));
    }
  }

  /** Ends this era for one host, which may hold what a former log group or database told it. */
  public void startAfresh() {
    if (number >= 0) {
      next.complete(new Era(number));
    }
  }

  /** Takes in that the recovery which began this era was saved by nobody. */
  public void returnTo(long earlier) {
    if (earlier < number) {
      next.complete(new Era(earlier));
    }
  }

  public boolean hasPassed() {
    return next.isDone();
  }

  /** Says that something of this era has been closed, and why if that is a recovery. */
  public String closed(String what) {
    return what
        + " has been closed"
        + (hasPassed() ? ": the database has been recovered, so connect again" : "");
  }

  /** Completes with the era that has replaced this one. Callbacks must not block. */
  public CompletableFuture<Era> next() {
    return next.copy();
  }
}
