package dev.varve.sql.wire;

import dev.varve.sql.engine.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * A connection's transaction, which holds a basis and changes of settings. Outside BEGIN and
 * COMMIT, one lasts until the connection is ready for the next query, as in PostgreSQL.
 */
final class Transaction {
  private enum State {
    IMPLICIT,
    OPEN,
    FAILED
  }

  private final Settings settings;
  private final Reads reads;
  private final Runnable atEnd;
  private State state = State.IMPLICIT;

  Transaction(Settings settings, Reads reads, Runnable atEnd) {
    this.settings = settings;
    this.reads = reads;
    this.atEnd = atEnd;
  }

  boolean isExplicit() {
    return state != State.IMPLICIT;
  }

  /** Throws if the transaction has failed, unless the command ends it. Null is a query. */
  void admit(@Nullable Command command) {
    if (state == State.FAILED
        && !(command instanceof Command.End || command instanceof Command.Empty)) {
      throw new SqlException(
          "25P02",
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void begin(Replies out) {
    if (isExplicit()) {
      out.problem(
          "WARNING", new SqlException("25001", "there is already a transaction in progress"));
    }
    state = State.OPEN;
  }

  /** Returns the tag of what it did. */
  String end(boolean commit, Replies out) {
    if (!isExplicit()) {
      out.problem("WARNING", new SqlException("25P01", "there is no transaction in progress"));
    }
    boolean commits = commit && state != State.FAILED;
    finish(commits);
    state = State.IMPLICIT;
    return commits ? "COMMIT" : "ROLLBACK";
  }

  void fail() {
    finish(false);
    state = isExplicit() ? State.FAILED : State.IMPLICIT;
  }

  /** Ends an implicit transaction, and returns the status for ReadyForQuery. */
  char settle() {
    return switch (state) {
      case IMPLICIT -> {
        finish(true);
        yield 'I';
      }
      case OPEN -> 'T';
      case FAILED -> 'E';
    };
  }

  /** Null is the value that the connection began with. */
  void set(Setting setting, @Nullable String given, boolean local) {
    String value = settings.checked(setting, given);
    if (local && !isExplicit()) {
      throw new SqlException("25P01", "SET LOCAL can only be used after BEGIN");
    }
    if (Setting.OF_BASIS.contains(setting) && !value.equals(settings.get(setting))) {
      if (isExplicit() && reads.hasBasis()) {
        throw new SqlException(
            "25001",
            "a transaction has one basis, so %s must be set before its first query"
                .formatted(setting.label));
      }
      reads.forgetBasis();
    }
    settings.set(setting, value, local);
  }

  void resetAll() {
    for (Setting setting : Setting.values()) {
      set(setting, null, false);
    }
  }

  private void finish(boolean commit) {
    settings.endTransaction(commit);
    reads.forgetBasis();
    atEnd.run();
  }
}
