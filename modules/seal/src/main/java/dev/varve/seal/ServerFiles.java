package dev.varve.seal;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * The server's files that no rewrite of a table reaches: its write-ahead log, and the copies that a
 * crash has left. No list of settings says what it keeps, so they are listed.
 */
final class ServerFiles {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final List<String> LISTERS =
      List.of("pg_ls_waldir()", "pg_ls_dir(text)", "pg_stat_file(text, boolean)");

  private static final String MAY_LIST =
      "SELECT WHERE (SELECT bool_and(has_function_privilege(f, 'EXECUTE')) FROM unnest(?) f)";

  private static final String IN_DOUBT =
      "SELECT FROM varve_seal.store WHERE doubts > 0 OR current_setting('summarize_wal', true)::boolean";

  /** A server that took over has a log of its own, which its primary's sweeps did not clear. */
  private static final String UNCLEARED =
      "SELECT FROM varve_seal.store WHERE cleared_in IS DISTINCT FROM %s AND EXISTS (SELECT FROM varve_seal.keys WHERE scrubbed)"
          .formatted(KeyStore.INCARNATION);

  /** A file's number follows its timeline. A recycled one is numbered ahead of the log's end. */
  private static final String LOG =
      "FROM (SELECT name, substr(name, 9, 16) COLLATE \"C\" number FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}(\\.partial)?$') log";

  /** Who still needs the log's file of a given number, as any role may read. */
  private static final String KEEPERS =
      """
      SELECT name FROM (
        SELECT 'the replication slot ' || slot_name, pg_walfile_name(restart_lsn - 1)
        FROM pg_replication_slots WHERE restart_lsn IS NOT NULL
        UNION ALL SELECT 'the archive', NULL FROM pg_stat_archiver
        WHERE current_setting('archive_mode') <> 'off'
          AND coalesce(substr(substring(last_archived_wal FROM '^[0-9A-F]{24}$'), 9), '') COLLATE "C" < ?
      ) keeper (name, file) WHERE coalesce(substr(file, 9), '') COLLATE "C" <= ?\
      """;

  private static final String NUMBER_IN_USE =
      "substr(pg_walfile_name(pg_current_wal_insert_lsn()), 9)";

  /** A dropped table's file is emptied at once, and may stay so. */
  private static final String OWNERLESS =
      """
      SELECT path FROM (
        SELECT DISTINCT regexp_replace(pg_relation_filepath(oid), '[0-9]+$', '') folder
        FROM pg_class WHERE relnamespace = 'varve_seal'::regnamespace AND relfilenode <> 0) f,
        pg_ls_dir(folder) name, concat(folder, name) path
      WHERE name ~ '^[0-9]+(\\.[0-9]+)?$' AND (pg_stat_file(path, true)).size > 0
        AND split_part(path, '.', 1) NOT IN (
          SELECT split_part(coalesce(pg_relation_filepath(oid), ''), '.', 1) FROM pg_class)
      ORDER BY 1\
      """;

  /** Whoever makes a file holds such a lock until the file has its table. */
  private static final String MAKING_FILES =
      """
      SELECT FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())\
      """;

  private ServerFiles() {}

  /**
   * Fails if a key may be left in them.
   *
   * @param hasRewritten whether keys have left the tables, and must now leave the log
   */
  static void clear(Sql sql, boolean hasRewritten) throws SQLException {
    Patience patience = new Patience(PATIENCE);
    if (!exists(sql, MAY_LIST, (Object) LISTERS.toArray(String[]::new))) {
      clearUnseen(sql, hasRewritten, patience);
      return;
    }
    if (hasRewritten || exists(sql, UNCLEARED)) {
      clearLog(sql, patience);
      sql.transactLocally(
          tx -> tx.texts("UPDATE varve_seal.store SET cleared_in = " + KeyStore.INCARNATION));
    }
    requireOwners(sql, patience);
  }

  /** Has the server delete every file of the log that it has now. */
  private static void clearLog(Sql sql, Patience patience) throws SQLException {
    String last = sql.texts("SELECT max(number) " + LOG).getFirst();
    switchPast(sql, last);
    List<String> kept;
    do {
      checkpoint(sql);
      kept = sql.texts("SELECT name " + LOG + " WHERE number <= ? ORDER BY 1", last);
    } while (!kept.isEmpty() && patience.waits(sql));
    if (!kept.isEmpty()) {
      throw new SQLException(
          "a key may still be in pg_wal/%s: sweep again once the archive, the replication slots and any backup have caught up"
              .formatted(kept.getFirst()));
    }
  }

  private static void switchPast(Sql sql, String number) throws SQLException {
    while (exists(sql, "SELECT WHERE " + NUMBER_IN_USE + " COLLATE \"C\" <= ?", number)) {
      // A file that nothing was written to is not switched.
      sql.transactLocally(tx -> tx.texts("SELECT pg_current_xact_id()"));
      sql.run("SELECT pg_switch_wal()");
    }
  }

  /** A role that was set up for 0.7.0 cannot look, so it must have no cause to doubt. */
  private static void clearUnseen(Sql sql, boolean hasRewritten, Patience patience)
      throws SQLException {
    String last = sql.texts("SELECT " + NUMBER_IN_USE).getFirst();
    switchPast(sql, last);
    List<String> keepers;
    do {
      // Only a checkpoint that begins after they have let the file go deletes it.
      keepers = hasRewritten ? sql.texts(KEEPERS, last, last) : List.of();
      checkpoint(sql);
    } while (!keepers.isEmpty() && patience.waits(sql));
    if (!keepers.isEmpty()) {
      throw new SQLException(
          "a key may still be in pg_wal: sweep again once %s has caught up"
              .formatted(keepers.getFirst()));
    }
    if (exists(sql, IN_DOUBT)) {
      throw new SQLException(
          "a crash or a setting may have left keys in its files. So that a sweep can look, run as its superuser: GRANT EXECUTE ON FUNCTION %s TO %s"
              .formatted(
                  String.join(", ", LISTERS),
                  sql.texts("SELECT quote_ident(current_user)").getFirst()));
    }
  }

  /** It deletes log that a standby without a slot may lack, so a commit waits for that first. */
  private static void checkpoint(Sql sql) throws SQLException {
    sql.transact(tx -> tx.texts("UPDATE varve_seal.store SET doubts = doubts"));
    sql.run("CHECKPOINT");
  }

  /** It tells somebody to delete files, so it must not name one that is still being made. */
  private static void requireOwners(Sql sql, Patience patience) throws SQLException {
    do {
      List<String> ownerless = sql.texts(OWNERLESS);
      if (ownerless.isEmpty()) {
        return;
      }
      if (!exists(sql, MAKING_FILES) && sql.texts(OWNERLESS).equals(ownerless)) {
        throw new SQLException(
            "a crash has left files that no table owns, and that may hold keys. Delete these from its data directory, and from its standbys': "
                + String.join(" ", ownerless));
      }
    } while (patience.waits(sql));
    throw new SQLException("another session is writing a table's files: sweep again once it ends");
  }

  private static boolean exists(Sql sql, String query, Object... with) throws SQLException {
    return !sql.rows(query, row -> row, with).isEmpty();
  }
}
