package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Takes destroyed keys out of PostgreSQL's files. An update leaves the old row in its table, where
 * a plain vacuum does not blank it, and the write-ahead log has every version.
 */
final class Scrubber {
  private static final String PENDING = "state = 'DESTROYED' AND NOT scrubbed";

  /**
   * A rewrite keeps what a transaction may still see, which is what is younger than its horizon.
   */
  private static final String GONE =
      """
      SELECT subject FROM %s k WHERE %s AND age(k.xmin) >
        (SELECT max(age(relfrozenxid)) FROM pg_class WHERE oid IN (?::regclass, ?::regclass))\
      """;

  private static final int TRIES = 5;

  private Scrubber() {}

  /** Refuses a server that could lose a key, or keep a destroyed one. */
  static void checkServer(Sql sql) throws SQLException {
    List<String> wrong =
        sql.rows(
            """
            SELECT name || ' = ' || wanted FROM pg_settings JOIN
              (VALUES ('fsync', 'on'), ('wal_recycle', 'off'), ('wal_keep_size', '0')) v (name, wanted)
            USING (name) WHERE setting <> wanted ORDER BY name\
            """,
            row -> row.getString(1));
    if (!wrong.isEmpty()) {
      throw VarveException.invalid("the key store's server needs " + String.join(", ", wrong));
    }
  }

  /** Returns how many keys have left the files. */
  static int scrub(Sql sql) throws SQLException {
    checkServer(sql);
    List<UUID> gone = new ArrayList<>();
    for (String keys :
        sql.rows(
            "SELECT DISTINCT tableoid::regclass::text FROM varve_seal.keys WHERE " + PENDING,
            row -> row.getString(1))) {
      gone.addAll(rewrite(sql, keys, keys.replace("keys_", "hashes_")));
    }
    if (!gone.isEmpty()) {
      sql.run("SELECT pg_switch_wal()");
      sql.run("CHECKPOINT");
      sql.run("UPDATE varve_seal.keys SET scrubbed = true WHERE subject = ANY (?)", gone);
    }
    return gone.size();
  }

  private static List<UUID> rewrite(Sql sql, String keys, String hashes) throws SQLException {
    Sql.Row<UUID> subject = row -> row.getObject(1, UUID.class);
    List<UUID> pending = sql.rows("SELECT subject FROM " + keys + " WHERE " + PENDING, subject);
    for (int tried = 0; tried < TRIES; tried++) {
      // While it waited for a lock, as behind a dump, every reader would wait behind it.
      sql.run("SET lock_timeout = '2s'");
      try {
        sql.run("VACUUM FULL " + keys + ", " + hashes);
      } finally {
        sql.run("RESET lock_timeout");
      }
      if (sql.rows(GONE.formatted(keys, PENDING), subject, keys, hashes).containsAll(pending)) {
        return pending;
      }
      sql.run("SELECT pg_sleep(0.5)");
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        "a destroyed key is still in %s. Sweep again as its owner, once older transactions have ended"
            .formatted(keys));
  }
}
