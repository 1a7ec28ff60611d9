package dev.varve.model;

import java.util.Locale;

/** The kinds of failure that a caller can tell apart. The order is part of the wire format. */
public enum ErrorCode {
  /** Malformed input, an unknown field or attribute, or a value of the wrong type. */
  INVALID,
  UNAUTHORIZED,
  FORBIDDEN,
  /** A transaction disagrees with the database or with itself. See {@link ConflictException}. */
  CONFLICT,
  /** The basis lies past the point where this database was restored. */
  LOST_HISTORY,
  TOO_LARGE,
  /** The basis has not been reached, or the date is not settled yet. */
  NOT_READY,
  /** A node that the call needs cannot serve it. A write refused so was certainly not saved. */
  UNAVAILABLE,
  /** Back pressure. A write refused so was certainly not saved. */
  OVERLOADED,
  /** The request may have taken effect. Send a write again with its key. */
  UNKNOWN_OUTCOME,
  /** A read ran out of time. */
  TIMEOUT,
  /** Stored or received bytes fail their checksum or do not parse. */
  CORRUPT,
  /** A segment or a stretch of the log tail has been collected: go on from a newer root. */
  GONE,
  /** The caller's epoch has been replaced by a higher one. */
  FENCED,
  /** A bug. */
  INTERNAL;

  /** Returns the name used in error replies, such as {@code not-ready}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
