package dev.varve.seal;

import dev.varve.model.VarveException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Takes destroyed keys out of PostgreSQL's files. An update leaves the old row in its table, where
 * a plain vacuum does not blank it, and the write-ahead log has every version.
 */
final class Scrubber {
  private static final String PENDING = " WHERE state = 'DESTROYED' AND NOT scrubbed";

  /** A standby with {@code hot_standby_feedback} reports every 10 s, by default. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A rewrite keeps what a transaction may still see: all that is younger than its horizon. */
  private static final String GONE =
      " AND age(xmin) > ALL (SELECT age(relfrozenxid) FROM pg_class WHERE oid IN (?::regclass, ?::regclass))";

  private static final String STILL_SEEN =
      """
       AND age(xmin) <= ANY (
        SELECT greatest(age(backend_xid), age(backend_xmin)) FROM pg_stat_activity
        WHERE coalesce(datname = current_database(), true)
        UNION ALL SELECT age(s.xmin) FROM pg_replication_slots s)\
      """;

  /**
   * Rewrites a table, as VACUUM FULL does. A crash leaves the copy in a file that no table owns, so
   * the store has a doubt for as long as this runs. While it waits for its lock, as behind a dump,
   * every reader waits behind it.
   */
  private static final String REWRITE =
      """
      DO $$ DECLARE failure text; BEGIN
        COMMIT;
        SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
        SET LOCAL synchronous_commit = local;
        UPDATE varve_seal.store SET doubts = doubts + 1;
        COMMIT AND CHAIN;
        SET LOCAL synchronous_commit = local;
        BEGIN
          SET LOCAL lock_timeout = '2s';
          CLUSTER varve_seal.%1$s USING %1$s_pkey;
        EXCEPTION WHEN OTHERS OR query_canceled THEN failure := SQLERRM;
        END;
        SET LOCAL lock_timeout = 0;
        UPDATE varve_seal.store SET doubts = doubts - 1;
        COMMIT;
        IF failure IS NOT NULL THEN RAISE '%%', failure; END IF;
      END $$\
      """;

  private static final String RECYCLING = "('wal_recycle', 'off')";
  private static final String STORING = RECYCLING + ", ('fsync', 'on'), ('wal_keep_size', '0')";

  /** A statement that the server logs, as for being slow, may show a key as a parameter or plan. */
  private static final String LOGGING =
      """
      ('log_parameter_max_length', '0'), ('log_parameter_max_length_on_error', '0'),
      ('auto_explain.log_min_duration', '-1'), ('debug_print_plan', 'off')\
      """;

  private Scrubber() {}

  /** Refuses a server that could lose a key, or keep a destroyed one. */
  static void checkServer(Sql sql) throws SQLException {
    require(sql, STORING + ", " + LOGGING);
  }

  /** Refuses a connection that would put a key where no later checkpoint removes it. */
  static void checkSealing(Sql sql) throws SQLException {
    require(sql, RECYCLING + ", " + LOGGING);
  }

  /** Refuses a connection whose keys could reach the server's log, which no sweep cleans. */
  static void checkLogging(Sql sql) throws SQLException {
    require(sql, LOGGING);
  }

  private static void require(Sql sql, String settings) throws SQLException {
    // A driver that writes parameters into the text leaves no dollar sign in this.
    String query =
        """
        SELECT name || ' = ' || wanted FROM (VALUES %s) v (name, wanted)
        WHERE current_setting(name, true) <> wanted
        UNION ALL SELECT 'a client without preferQueryMode=simple'
        WHERE strpos(current_query(), chr(?)) = 0\
        """
            .formatted(settings);
    List<String> wrong = sql.texts(query, (int) '$');
    if (!wrong.isEmpty()) {
      throw VarveException.invalid("the key store's server needs " + String.join(", ", wrong));
    }
  }

  /** Returns how many keys have left the files. */
  static int scrub(Sql sql) throws SQLException {
    // Recycled files outlast the setting.
    String doubt = "UPDATE varve_seal.store SET doubts = doubts + 1";
    sql.transactLocally(tx -> tx.texts(doubt + " WHERE current_setting('wal_recycle')::boolean"));
    checkServer(sql);
    List<String> gone = new ArrayList<>();
    List<String> kept = new ArrayList<>();
    Patience patience = new Patience(PATIENCE);
    String tables =
        "SELECT relname FROM pg_class WHERE oid IN (SELECT tableoid FROM varve_seal.keys"
            + PENDING
            + ")";
    for (String keys : sql.texts(tables)) {
      List<String> pending = sql.texts("SELECT subject FROM varve_seal." + keys + PENDING);
      if (rewrite(sql, keys, pending, patience)) {
        gone.addAll(pending);
      } else {
        kept.add(keys);
      }
    }
    ServerFiles.clear(sql, !gone.isEmpty());
    if (!kept.isEmpty()) {
      throw new SQLException(
          "a key is still in " + kept + ": sweep again once older transactions have ended");
    }
    Object subjects = gone.toArray(String[]::new);
    String update = "UPDATE varve_seal.keys SET scrubbed = true WHERE subject = ANY (?::uuid[])";
    sql.transact(tx -> tx.texts(update, subjects));
    return gone.size();
  }

  private static boolean rewrite(Sql sql, String keys, List<String> pending, Patience patience)
      throws SQLException {
    String hashes = keys.replace("keys_", "hashes_");
    String query = "SELECT subject FROM varve_seal." + keys + PENDING;
    do {
      if (sql.texts(query + STILL_SEEN).isEmpty()) {
        sql.run(REWRITE.formatted(keys));
        sql.run(REWRITE.formatted(hashes));
        List<String> gone = sql.texts(query + GONE, "varve_seal." + keys, "varve_seal." + hashes);
        if (Set.copyOf(gone).containsAll(pending)) {
          return true;
        }
      }
    } while (patience.waits(sql));
    return false;
  }
}
