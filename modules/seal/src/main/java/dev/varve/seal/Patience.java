package dev.varve.seal;

import java.sql.SQLException;
import java.time.Duration;

/** The time that a sweep spends waiting for the server. */
final class Patience {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private long pausesLeft;

  Patience(Duration length) {
    pausesLeft = length.dividedBy(PAUSE);
  }

  /** Pauses and returns true, unless the time is used up. */
  boolean waits(Sql sql) throws SQLException {
    if (pausesLeft-- <= 0) {
      return false;
    }
    sql.run("SELECT pg_sleep(?)", PAUSE.toMillis() / 1e3);
    return true;
  }
}
