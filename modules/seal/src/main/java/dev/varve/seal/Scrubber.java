package dev.varve.seal;

import dev.varve.model.VarveException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes destroyed keys out of PostgreSQL's files. An update leaves the old row in its table, where
 * a plain vacuum does not blank it, and the write-ahead log has every version.
 */
final class Scrubber {
  private static final String PENDING = " WHERE state = 'DESTROYED' AND NOT scrubbed";
  private static final int TRIES = 5;

  /** A rewrite keeps what a transaction may still see: all that is younger than its horizon. */
  private static final String GONE =
      " AND age(xmin) > ALL (SELECT age(relfrozenxid) FROM pg_class WHERE oid IN (?::regclass, ?::regclass))";

  private static final String STORING =
      "('fsync', 'on'), ('wal_recycle', 'off'), ('wal_keep_size', '0')";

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
    List<String> wrong = texts(sql, query, (int) '$');
    if (!wrong.isEmpty()) {
      throw VarveException.invalid("the key store's server needs " + String.join(", ", wrong));
    }
  }

  /** Returns how many keys have left the files. */
  static int scrub(Sql sql) throws SQLException {
    checkServer(sql);
    List<String> gone = new ArrayList<>();
    // While a rewrite waits for its lock, as behind a dump, every reader waits behind it.
    sql.run("SET lock_timeout = '2s'");
    try {
      String tables = "SELECT DISTINCT tableoid::regclass FROM varve_seal.keys" + PENDING;
      for (String keys : texts(sql, tables)) {
        gone.addAll(rewrite(sql, keys, keys.replace("keys_", "hashes_")));
      }
    } finally {
      sql.run("RESET lock_timeout");
    }
    sql.run("SELECT pg_switch_wal()");
    sql.run("CHECKPOINT");
    Object subjects = gone.toArray(String[]::new);
    sql.run("UPDATE varve_seal.keys SET scrubbed = true WHERE subject = ANY (?::uuid[])", subjects);
    return gone.size();
  }

  private static List<String> rewrite(Sql sql, String keys, String hashes) throws SQLException {
    String query = "SELECT subject FROM " + keys + PENDING;
    List<String> pending = texts(sql, query);
    for (int tried = 0; tried < TRIES; tried++) {
      sql.run("VACUUM FULL " + keys + ", " + hashes);
      if (texts(sql, query + GONE, keys, hashes).containsAll(pending)) {
        return pending;
      }
      sql.run("SELECT pg_sleep(0.5)");
    }
    throw new SQLException(
        "a key is still in " + keys + ": sweep as its owner, once older transactions have ended");
  }

  private static List<String> texts(Sql sql, String query, Object... with) throws SQLException {
    return sql.rows(query, row -> row.getString(1), with);
  }
}
