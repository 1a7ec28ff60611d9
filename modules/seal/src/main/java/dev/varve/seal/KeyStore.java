package dev.varve.seal;

import com.google.crypto.tink.subtle.PrfHmacJce;
import com.google.crypto.tink.subtle.Random;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.security.GeneralSecurityException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import javax.crypto.spec.SecretKeySpec;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The subjects' keys and the hashes of their values, in PostgreSQL.
 *
 * @param origin the identity that a database shares with all that are restored from it
 */
record KeyStore(DataSource source, Key master, UUID origin) {
  static final int QUICK_MS = 5_000;
  static final int SLOW_MS = 600_000;

  // The master key seals these as if they were attributes.
  private static final int SUBJECT_KEY = -1;
  private static final int STORE_SECRET = -2;

  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS varve_seal;
      CREATE TABLE IF NOT EXISTS varve_seal.store (
        format int PRIMARY KEY, secret bytea NOT NULL, grace_seconds bigint NOT NULL);
      -- A row is never deleted, so a subject that has none was not erased.
      CREATE TABLE IF NOT EXISTS varve_seal.keys (
        subject uuid PRIMARY KEY, wrapped bytea, state text NOT NULL DEFAULT 'LIVE',
        steps text[] NOT NULL DEFAULT '{}', scrubbed boolean NOT NULL DEFAULT false
      ) PARTITION BY HASH (subject);
      CREATE TABLE IF NOT EXISTS varve_seal.hashes (
        subject uuid, hash bytea, PRIMARY KEY (subject, hash)) PARTITION BY HASH (subject);
      CREATE INDEX IF NOT EXISTS by_hash ON varve_seal.hashes (hash);
      -- Scrubbing locks a table while it rewrites it, so each holds a small share.
      DO $$ DECLARE t text; BEGIN FOREACH t IN ARRAY ARRAY['keys', 'hashes'] LOOP FOR n IN 0..31 LOOP
        EXECUTE format('CREATE TABLE IF NOT EXISTS varve_seal.%1$s_%2$s PARTITION OF varve_seal.%1$s
                        FOR VALUES WITH (MODULUS 32, REMAINDER %2$s)', t, n);
      END LOOP; END LOOP; END $$;
      -- ANALYZE would copy samples of these into pg_statistic.
      ALTER TABLE varve_seal.keys ALTER wrapped SET STATISTICS 0;
      ALTER TABLE varve_seal.hashes ALTER hash SET STATISTICS 0\
      """;

  /**
   * It writes even if the key is there. That locks out an erasure, and makes the commit wait for a
   * standby that an earlier, broken call may not have reached.
   */
  private static final String TAKE =
      """
      INSERT INTO varve_seal.keys AS k (subject, wrapped) VALUES (?, ?) ON CONFLICT (subject)
      DO UPDATE SET wrapped = coalesce(k.wrapped, excluded.wrapped) WHERE k.state = 'LIVE'
      RETURNING subject, state, wrapped\
      """;

  private static final String ENTRIES = "SELECT subject, state, wrapped FROM varve_seal.keys ";

  /** The store's own row. */
  record Settings(byte[] secret, Duration grace) {
    /** Returns the HMAC-SHA-256 of a label, a line break and a text, cut to 16 bytes. */
    byte[] hash(Object label, String text) {
      try {
        return new PrfHmacJce("HMACSHA256", new SecretKeySpec(secret, "HMAC"))
            .compute(Key.encode(label + "\n" + text), 16);
      } catch (GeneralSecurityException e) {
        throw VarveException.from(e);
      }
    }
  }

  /** A subject's row. It has no key if that is erased, lost, or under another master key. */
  record Entry(UUID subject, boolean erased, @Nullable Key key) {
    byte[] seal(int attribute, String text) {
      if (key == null) {
        throw VarveException.corrupt("the key of " + subject + " is damaged");
      }
      return key.seal(subject, attribute, Key.encode(text));
    }
  }

  /** Runs statements that each stand alone, at one round trip each. */
  <T> T call(int timeoutMs, Sql.Work<Sql, T> work) {
    try (var connection = source.getConnection()) {
      connection.setNetworkTimeout(Runnable::run, timeoutMs);
      connection.setAutoCommit(true);
      return work.apply(new Sql(connection));
    } catch (SQLException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the key store failed: " + e.getMessage(), e);
    }
  }

  Settings create(Sql sql, Duration grace) throws SQLException {
    Scrubber.checkServer(sql);
    sql.run(TABLES);
    byte[] secret = master.seal(origin, STORE_SECRET, Random.randBytes(32));
    sql.run(
        "INSERT INTO varve_seal.store VALUES (1, ?, 0) ON CONFLICT DO NOTHING", (Object) secret);
    sql.run("UPDATE varve_seal.store SET grace_seconds = ?", grace.toSeconds());
    return settings(sql);
  }

  /** Refuses the store of another database or master key, so that nothing is written to it. */
  Settings settings(Sql sql) throws SQLException {
    String query = "SELECT secret, grace_seconds FROM varve_seal.store WHERE format = 1";
    return sql.rows(query, this::readSettings).getFirst();
  }

  /** Seals a text, and saves its hash and, if the subject has none, a new key. */
  byte[] seal(Sql sql, UUID subject, int attribute, String text) throws SQLException {
    byte[] hash = hash(sql, attribute, text);
    byte[] fresh = master.seal(subject, SUBJECT_KEY, Random.randBytes(Key.BYTES));
    List<Entry> live = sql.rows(TAKE, this::readEntry, subject, fresh);
    if (live.isEmpty()) {
      throw erased(subject);
    }
    sql.run("INSERT INTO varve_seal.hashes VALUES (?, ?) ON CONFLICT DO NOTHING", subject, hash);
    return live.getFirst().seal(attribute, text);
  }

  static VarveException erased(UUID subject) {
    return new VarveException(ErrorCode.FORBIDDEN, subject + " is erased");
  }

  /** Reads the rows of those subjects that have one, in one round trip. */
  List<Entry> fetch(Sql sql, Collection<UUID> subjects) throws SQLException {
    Object array = sql.connection().createArrayOf("uuid", subjects.toArray());
    return sql.rows(ENTRIES + "WHERE subject = ANY (?)", this::readEntry, array);
  }

  /** Reads the rows of the subjects that have had a text. */
  List<Entry> holders(Sql sql, int attribute, String text) throws SQLException {
    return sql.rows(
        ENTRIES + "JOIN varve_seal.hashes USING (subject) WHERE hash = ?",
        this::readEntry,
        (Object) hash(sql, attribute, text));
  }

  /** It is the first secret that a call sends, so the connection is checked here. */
  private byte[] hash(Sql sql, int attribute, String text) throws SQLException {
    Scrubber.checkLogging(sql);
    return settings(sql).hash(attribute, text);
  }

  private Settings readSettings(ResultSet row) throws SQLException {
    byte[] secret = master.open(origin, STORE_SECRET, row.getBytes(1));
    if (secret == null) {
      throw VarveException.invalid("the key store belongs to another master key or database");
    }
    return new Settings(secret, Duration.ofSeconds(row.getLong(2)));
  }

  private Entry readEntry(ResultSet row) throws SQLException {
    UUID subject = row.getObject(1, UUID.class);
    boolean erased = !row.getString(2).equals("LIVE");
    byte[] wrapped = erased ? null : row.getBytes(3);
    byte[] secret = wrapped == null ? null : master.open(subject, SUBJECT_KEY, wrapped);
    return new Entry(subject, erased, secret == null ? null : new Key(secret));
  }
}
