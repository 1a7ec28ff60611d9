package dev.varve.seal;

import com.google.crypto.tink.subtle.Random;
import dev.varve.api.Bookmark;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.seal.Standing.Step;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** A fetch of very many rows has longer. */
  private static final int ROWS_A_MS = 25;

  /**
   * It changes at every restore, be that of files, a dump or a template, and at a restart or
   * failover.
   */
  static final String INCARNATION =
      "concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), pg_relation_filepath('varve_seal.store'))";

  // The master key seals these as if they were attributes.
  private static final int SUBJECT_KEY = -1;
  private static final int STORE_SECRET = -2;

  /** PostgreSQL's codes for an unknown table and an unknown schema. */
  private static final Set<String> NOT_SET_UP = Set.of("42P01", "3F000");

  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS varve_seal;
      CREATE TABLE IF NOT EXISTS varve_seal.store (
        format int PRIMARY KEY, secret bytea NOT NULL, grace_seconds bigint NOT NULL);
      -- A row is never deleted. One without a key that is not destroyed says that the key is lost.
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
   * A store of 0.7.0 lacks these columns, and gets them when one is first to be written. Only
   * earlier programs use {@code whole_to}.
   */
  private static final String MORE_COLUMNS =
      """
      DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_attribute
          WHERE attrelid = 'varve_seal.store'::regclass AND attname = 'cleared_in') THEN
        ALTER TABLE varve_seal.store ADD IF NOT EXISTS graces text,
          ADD IF NOT EXISTS whole_in text, ADD IF NOT EXISTS whole_to text,
          ADD IF NOT EXISTS swept_to text, ADD IF NOT EXISTS doubts int NOT NULL DEFAULT 0,
          ADD IF NOT EXISTS cleared_in text;
      END IF; END $$\
      """;

  private static final String SETTINGS =
      """
      SELECT secret, grace_seconds, more->>'graces', more->>'whole_in', more->>'swept_to', %s, now()
      FROM varve_seal.store s, to_jsonb(s) more WHERE format = 1\
      """
          .formatted(INCARNATION);

  /**
   * It writes even if the key is there. That locks out an erasure, and makes the commit wait for a
   * standby that an earlier, broken call may not have reached.
   */
  private static final String TAKE =
      """
      INSERT INTO varve_seal.keys AS k (subject, wrapped) VALUES (?, ?) ON CONFLICT (subject)
      DO UPDATE SET wrapped = k.wrapped RETURNING subject, steps, wrapped\
      """;

  private static final String FETCH =
      "SELECT s.*, subject, steps, wrapped FROM (%s) s LEFT JOIN varve_seal.keys ON subject = ANY (?)"
          .formatted(SETTINGS);

  /**
   * The store's own row, and the server's time. See {@link Inventory} for the rest.
   *
   * @param isWhole whether this incarnation has been compared with Varve's values
   * @param comparedTo the last transaction whose values have been compared
   */
  record Settings(
      Secret secret,
      Graces graces,
      String incarnation,
      boolean isWhole,
      @Nullable Bookmark comparedTo,
      Instant now) {}

  /**
   * A subject's row. It does not say whether the key may be used, since Varve may have more steps.
   *
   * @param wrapped its key under the master key, or null if that is lost or destroyed
   */
  record Row(UUID subject, List<Step> steps, byte @Nullable [] wrapped) {
    /** No further step can change that. */
    boolean isDestroyed() {
      return steps.stream().anyMatch(step -> step.action() == Standing.Action.DESTROY);
    }
  }

  /** Settings and rows that were read together. */
  record Rows(Settings settings, Map<UUID, Row> bySubject) {
    Row of(UUID subject) {
      return bySubject.getOrDefault(subject, new Row(subject, List.of(), null));
    }
  }

  /** A row that is locked, and whether this transaction has made it and its key. */
  record Taken(Row row, boolean isNew) {}

  <T> T call(int timeoutMs, Sql.Work<Sql, T> work) {
    try {
      return Sql.call(source, timeoutMs, work);
    } catch (SQLException e) {
      String message =
          NOT_SET_UP.contains(String.valueOf(e.getSQLState()))
              ? "the key store has no tables: run \"varve seal init\", or finish restoring it"
              : "the key store failed: " + e.getMessage();
      throw new VarveException(ErrorCode.UNAVAILABLE, message, e);
    }
  }

  Settings create(Sql sql, Duration grace) throws SQLException {
    Scrubber.checkServer(sql);
    sql.run(TABLES);
    byte[] secret = master.seal(origin, STORE_SECRET, Random.randBytes(32));
    String insert = "INSERT INTO varve_seal.store VALUES (1, ?, ?) ON CONFLICT DO NOTHING";
    if (!sql.texts(insert + " RETURNING format", secret, grace.toSeconds()).isEmpty()) {
      master.requireFullLength();
    }
    return settings(sql);
  }

  /** Returns the settings of a store that has all of today's columns. */
  Settings upgraded() {
    return call(
        QUICK_MS,
        sql ->
            sql.transactLocally(tx -> {
              tx.run(MORE_COLUMNS);
              return settings(tx);
            }));
  }

  /** Refuses the store of another database or master key, so that nothing is written to it. */
  Settings settings(Sql sql) throws SQLException {
    return only(sql.rows(SETTINGS, this::readSettings));
  }

  /** Locks a subject's row, which is made with a new key if there is none. */
  Taken take(Sql sql, UUID subject) throws SQLException {
    byte[] fresh = master.seal(subject, SUBJECT_KEY, Random.randBytes(Key.BYTES));
    Row row = sql.rows(TAKE, KeyStore::readRow, subject, fresh).getFirst();
    return new Taken(row, Arrays.equals(row.wrapped, fresh));
  }

  /** Locks a subject's row, and returns it if there is one. */
  List<Row> lock(Sql sql, UUID subject) throws SQLException {
    String query =
        "SELECT subject, steps, wrapped FROM varve_seal.keys WHERE subject = ? FOR UPDATE";
    return sql.rows(query, KeyStore::readRow, subject);
  }

  /** Reads the settings, and the rows of those subjects that have one, in one round trip. */
  Rows fetch(Collection<UUID> subjects) {
    return call(QUICK_MS + subjects.size() / ROWS_A_MS, sql -> fetch(sql, subjects));
  }

  private Rows fetch(Sql sql, Collection<UUID> subjects) throws SQLException {
    record Joined(@Nullable Settings settings, @Nullable Row row) {}
    List<Joined> read =
        sql.rows(
            FETCH,
            row ->
                new Joined(
                    row.isFirst() ? readSettings(row) : null,
                    row.getObject("subject") == null ? null : readRow(row)),
            sql.array("uuid", subjects.toArray()));
    return new Rows(
        Objects.requireNonNull(only(read).settings),
        read.stream()
            .flatMap(joined -> Stream.ofNullable(joined.row))
            .collect(Collectors.toMap(Row::subject, row -> row)));
  }

  /** Returns null if the row has no key, or one that the master key does not open. */
  @Nullable Key key(Row row) {
    byte[] secret = row.wrapped == null ? null : master.open(row.subject, SUBJECT_KEY, row.wrapped);
    return secret == null ? null : new Key(secret);
  }

  /** Dates a record so that it comes after the last one, even if the clock has gone back. */
  static Instant after(Instant last, Instant now) {
    return now.isAfter(last) ? now : last.plusNanos(1_000);
  }

  private static <T> T only(List<T> rows) throws SQLException {
    if (rows.isEmpty()) {
      throw new SQLException("varve_seal.store has no row of format 1");
    }
    return rows.getFirst();
  }

  private Settings readSettings(ResultSet row) throws SQLException {
    byte[] secret = master.open(origin, STORE_SECRET, row.getBytes(1));
    if (secret == null) {
      throw VarveException.invalid("the key store belongs to another master key or database");
    }
    String incarnation = row.getString(6);
    return new Settings(
        new Secret(secret),
        Graces.stored(Objects.requireNonNullElse(row.getString(3), ""), row.getLong(2)),
        incarnation,
        incarnation.equals(row.getString(4)),
        bookmark(row.getString(5)),
        row.getTimestamp(7).toInstant());
  }

  private static @Nullable Bookmark bookmark(@Nullable String text) {
    return text == null ? null : Bookmark.parse(text);
  }

  private static Row readRow(ResultSet row) throws SQLException {
    String[] texts = (String[]) row.getArray("steps").getArray();
    List<Step> steps = Stream.of(texts).flatMap(text -> Step.parseStored(text).stream()).toList();
    return new Row(row.getObject("subject", UUID.class), steps, row.getBytes("wrapped"));
  }
}
