package dev.varve.seal;

import com.google.crypto.tink.subtle.PrfHmacJce;
import dev.varve.model.Bytes;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.seal.Standing.State;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import javax.crypto.spec.SecretKeySpec;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The subjects' keys and the hashes of their values, in the tables of {@code key-store.sql}. */
final class KeyStore {
  // What the master key wraps.
  private static final long SUBJECT_KEY = -1;
  private static final long STORE_SECRET = -2;

  /** The store's own row. */
  record Settings(byte[] secret, Duration grace) {
    /** Returns the HMAC-SHA-256 of a label, a line break and a text, cut to 16 bytes. */
    byte[] hash(String label, String text) {
      try {
        return new PrfHmacJce("HMACSHA256", new SecretKeySpec(secret, "HMAC"))
            .compute(Envelope.encode(label + "\n" + text), 16);
      } catch (GeneralSecurityException e) {
        throw VarveException.from(e);
      }
    }
  }

  /** A subject's row. It has no key if that is erased, lost, or under another master key. */
  record Entry(UUID subject, boolean erased, @Nullable Key key) {
    Key soundKey() {
      if (key == null) {
        throw VarveException.corrupt("the key of " + subject + " is damaged");
      }
      return key;
    }
  }

  final DataSource source;
  private final Key master;

  /** The identity that a database shares with all that are restored from it. */
  private final UUID origin;

  KeyStore(DataSource source, byte[] masterKey, DatabaseInfo database) {
    this.source = source;
    this.master = new Key(masterKey);
    this.origin =
        database.lineage().isEmpty() ? database.id() : database.lineage().getFirst().parent();
  }

  void create(Duration grace) {
    Sql.maintain(
        source,
        sql -> {
          Scrubber.checkServer(sql);
          sql.run(tables());
          return sql;
        });
    Sql.write(
        source,
        sql -> {
          sql.run(
              """
              INSERT INTO varve_seal.store VALUES (1, ?, ?, ?)
              ON CONFLICT (format) DO UPDATE SET grace_seconds = excluded.grace_seconds\
              """,
              origin,
              master.encrypt(origin, STORE_SECRET, Key.draw()),
              grace.toSeconds());
          return settings(sql);
        });
  }

  /** Refuses the store of another database or master key, before anything is written to it. */
  Settings settings(Sql sql) throws SQLException {
    Sql.Row<Settings> reader =
        row -> {
          if (!origin.equals(row.getObject(1))) {
            throw VarveException.invalid("this is the key store of another database");
          }
          byte[] secret = master.decrypt(origin, STORE_SECRET, row.getBytes(2));
          if (secret == null) {
            throw VarveException.invalid("this is not the key store's master key");
          }
          return new Settings(secret, Duration.ofSeconds(row.getLong(3)));
        };
    return sql.rows("SELECT origin, secret, grace_seconds FROM varve_seal.store", reader).stream()
        .findFirst()
        .orElseThrow(() -> VarveException.invalid("the key store is empty: run varve seal init"));
  }

  /** Returns a subject's key, made if it has none, once that and the value's hash are durable. */
  Key keyFor(UUID subject, int attribute, String text) {
    return Sql.write(
        source,
        sql -> {
          byte[] hash = settings(sql).hash("value " + attribute, text);
          // It writes even if the key is there. That locks out an erasure, and makes the commit
          // wait
          // for a standby that an earlier, broken call may not have reached.
          Entry entry =
              sql
                  .rows(
                      """
                      INSERT INTO varve_seal.keys AS k (subject, wrapped) VALUES (?, ?)
                      ON CONFLICT (subject) DO UPDATE
                        SET wrapped = coalesce(k.wrapped, excluded.wrapped) WHERE k.state = 'LIVE'
                      RETURNING subject, state, wrapped\
                      """,
                      this::entry,
                      subject,
                      master.encrypt(subject, SUBJECT_KEY, Key.draw()))
                  .stream()
                  .findFirst()
                  .orElseThrow(
                      () -> new VarveException(ErrorCode.FORBIDDEN, subject + " is erased"));
          sql.run(
              "INSERT INTO varve_seal.hashes VALUES (?, ?) ON CONFLICT DO NOTHING", subject, hash);
          return entry.soundKey();
        });
  }

  /** Reads the rows of those subjects that have one, in one round trip. */
  List<Entry> fetch(List<UUID> subjects) {
    return Sql.read(
        source,
        sql ->
            sql.rows(
                "SELECT subject, state, wrapped FROM varve_seal.keys WHERE subject = ANY (?)",
                this::entry,
                subjects));
  }

  /** Returns a text as it was sealed for each subject that has had it, and is not erased. */
  List<Bytes> sealedAs(int attribute, String text) {
    List<Entry> entries =
        Sql.read(
            source,
            sql ->
                sql.rows(
                    """
                    SELECT subject, state, wrapped FROM varve_seal.keys JOIN varve_seal.hashes USING (subject)
                    WHERE hash = ? AND state = 'LIVE'\
                    """,
                    this::entry,
                    (Object) settings(sql).hash("value " + attribute, text)));
    return entries.stream()
        .map(one -> Envelope.seal(one.soundKey(), one.subject(), attribute, text))
        .toList();
  }

  private Entry entry(ResultSet row) throws SQLException {
    UUID subject = row.getObject(1, UUID.class);
    boolean erased = State.valueOf(row.getString(2)) != State.LIVE;
    byte[] wrapped = erased ? null : row.getBytes(3);
    byte[] secret = wrapped == null ? null : master.decrypt(subject, SUBJECT_KEY, wrapped);
    return new Entry(subject, erased, secret == null ? null : new Key(secret));
  }

  private static String tables() {
    try (InputStream in = KeyStore.class.getResourceAsStream("key-store.sql")) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
