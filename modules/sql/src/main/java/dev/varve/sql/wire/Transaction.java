package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.wire.Script.Command;
import java.util.ArrayList;
import java.util.List;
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

  private record Savepoint(String name, Settings.Changes settings) {}

  private static final int MAX_SAVEPOINTS = 100;
  private static final int MAX_NAME_LENGTH = 63;

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final Settings settings;
  private final Reads reads;
  private final Runnable closePortals;
  private State state = State.IMPLICIT;
  private Choices choices = new Choices(false);
  private boolean hasLostChoices;

  Transaction(Settings settings, Reads reads, Runnable closePortals) {
    this.settings = settings;
    this.reads = reads;
    this.closePortals = closePortals;
  }

  boolean isExplicit() {
    return state != State.IMPLICIT;
  }

  /** Throws if the transaction has failed, unless the command undoes that. Null is a query. */
  void admit(@Nullable Command command) {
    if (state == State.FAILED && (command == null || !command.isAllowedAfterError())) {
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
    choices.begin();
  }

  /** Returns the tag of what it did. */
  String end(boolean commit, Replies out) {
    if (!isExplicit()) {
      out.problem("WARNING", new SqlException("25P01", "there is no transaction in progress"));
    }
    boolean commits = commit && state != State.FAILED;
    finish(commits);
    state = State.IMPLICIT;
    choices = new Choices(false);
    return commits ? "COMMIT" : "ROLLBACK";
  }

  void fail() {
    hasLostChoices = true;
    if (savepoints.isEmpty()) {
      finish(false);
    }
    // A fetch that failed may have passed rows that the client never got.
    closePortals.run();
    state = isExplicit() ? State.FAILED : State.IMPLICIT;
  }

  void save(String name) {
    if (!isExplicit()) {
      throw new SqlException("25P01", "SAVEPOINT can only be used after BEGIN");
    }
    if (savepoints.size() == MAX_SAVEPOINTS || name.length() > MAX_NAME_LENGTH) {
      throw new SqlException(
          "54000",
          "a transaction may have %d savepoints, with names of %d characters"
              .formatted(MAX_SAVEPOINTS, MAX_NAME_LENGTH));
    }
    savepoints.add(new Savepoint(name, settings.save()));
    choices = new Choices(true);
  }

  void release(String name) {
    savepoints.subList(placeOf(name), savepoints.size()).clear();
  }

  /** The basis stays, unless this undoes the setting that chose it. Returns its tag. */
  String rollBackTo(String name) {
    savepoints.subList(placeOf(name) + 1, savepoints.size()).clear();
    List<String> chosenBy = settings.ofBasis();
    settings.restore(savepoints.getLast().settings());
    if (!settings.ofBasis().equals(chosenBy)) {
      reads.forgetBasis();
      closePortals.run();
    }
    state = State.OPEN;
    return "ROLLBACK";
  }

  private int placeOf(String name) {
    int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (place < 0) {
      throw new SqlException("3B001", "savepoint " + Coercion.describe(name) + " does not exist");
    }
    return place;
  }

  /** Ends an implicit transaction, and returns the status for ReadyForQuery. */
  char settle() {
    if (hasLostChoices) {
      refuseChoices();
    }
    hasLostChoices = false;
    choices = new Choices(isExplicit());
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
    if (Setting.OF_BASIS.contains(setting)) {
      choices.add(setting, local, given == null);
    }
  }

  /** Takes a text that an error has refused or skipped. */
  void lose(String text) {
    choices.read(text);
  }

  /**
   * A refusal lasts as long as the choice would have, and no savepoint goes back before it. So a
   * local one begins the transaction that its text would have begun, as a failed one.
   */
  private void refuseChoices() {
    state = choices.awaitsQuery() ? State.FAILED : state;
    choices
        .lasting()
        .forEach((setting, isReset) -> {
          if (!isReset || !settings.get(setting).equals(settings.checked(setting, null))) {
            refuse(setting, false);
          }
        });
    if (isExplicit()) {
      choices.local.forEach(setting -> refuse(setting, true));
    }
  }

  private void refuse(Setting setting, boolean isLocal) {
    settings.refuse(setting, isLocal);
    savepoints.replaceAll(
        each -> new Savepoint(each.name(), each.settings().withRefused(setting, isLocal)));
  }

  void resetAll() {
    for (Setting setting : Setting.values()) {
      set(setting, null, false);
    }
  }

  private void finish(boolean commit) {
    savepoints.clear();
    settings.endTransaction(commit);
    reads.forgetBasis();
    closePortals.run();
  }
}
