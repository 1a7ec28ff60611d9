package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.seal.KeyStore.Settings;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the key store whole: it has a row for the subject of every sealed value in Varve, and a
 * hash for every value. Only then does a missing row mean a new subject, and a missing hash that
 * nobody has a text. Thread-safe.
 *
 * <p>A store cannot tell a restore from a restart, so it notes in which {@linkplain
 * KeyStore#INCARNATION incarnation} it was whole, and up to which transaction. Sealing moves that
 * on, since a value is sealed before it is saved. In another incarnation, the values after that
 * transaction are read first. A sweep reads all since the last sweep, for any that was sealed
 * before a restore and saved after it.
 *
 * <p>A subject whose key is lost gets a row without one. A value that does not open has no known
 * text, so it has a hash of its length, followed by its entity.
 */
final class Inventory {
  private static final int BATCH = 1_000;

  /** So many transactions may have to be read again after a restart. */
  private static final long ADVANCE_AFTER = 1_000;

  private static final String ADD_LOST =
      "INSERT INTO varve_seal.keys (subject) SELECT unnest(?) ON CONFLICT (subject) DO NOTHING";

  /** The lock keeps a hash from coming back while its key is being destroyed. */
  private static final String ADD_HASHES =
      """
      INSERT INTO varve_seal.hashes
      SELECT subject, hash FROM unnest(?, ?) v (subject, hash) JOIN varve_seal.keys k USING (subject)
      WHERE state <> 'DESTROYED' AND NOT EXISTS (
        SELECT FROM varve_seal.hashes h WHERE h.subject = v.subject AND h.hash = v.hash)
      FOR SHARE OF k ON CONFLICT (subject, hash) DO NOTHING\
      """;

  /**
   * Who may have a text.
   *
   * @param exact those subjects that are known to have sealed it
   * @param unread the entities with a value of its length that could not be opened
   */
  record Holders(Set<UUID> subjects, Set<UUID> exact, List<Long> unread) {}

  private record Value(UUID subject, long entity, Bytes sealed) {}

  private static final class NotWhole extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Connection varve;
  private final KeyStore store;
  private final ReentrantLock reading = new ReentrantLock();

  Inventory(Connection varve, KeyStore store) {
    this.varve = varve;
    this.store = store;
  }

  /** Ends the work of {@link #whenWhole}, unless the store is whole. */
  static void requireWhole(Settings settings) {
    if (!settings.isWhole()) {
      throw new NotWhole();
    }
  }

  /** Calls the store, and does so again once it is whole if the work has required that. */
  <T> T whenWhole(Sql.Work<Sql, T> work) {
    try {
      return store.call(KeyStore.QUICK_MS, work);
    } catch (NotWhole e) {
      complete();
    }
    try {
      return store.call(KeyStore.QUICK_MS, work);
    } catch (NotWhole e) {
      throw busy("it has restarted again");
    }
  }

  /** Makes the store whole. */
  void complete() {
    try {
      if (!reading.tryLock(KeyStore.QUICK_MS, MILLISECONDS)) {
        throw busy("another thread is still at it");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw busy("the call was interrupted");
    }
    try {
      Settings settings = store.upgraded();
      if (!settings.isWhole()) {
        read(settings, settings.wholeTo(), "");
      }
    } catch (VarveException e) {
      throw e.code() == ErrorCode.INVALID ? e : busy(e.getMessage());
    } finally {
      reading.unlock();
    }
  }

  void sweep() {
    Settings settings = store.upgraded();
    read(settings, settings.sweptTo(), ", swept_to = mark");
  }

  /** It comes last in its transaction, which then waits for no table while it holds this row. */
  void advance(Sql tx, Settings settings, Database db) throws SQLException {
    if (settings.isWhole() && db.t() - reached(settings.wholeTo(), db) >= ADVANCE_AFTER) {
      tx.run(
          "UPDATE varve_seal.store SET whole_to = ? WHERE format IN (SELECT format FROM varve_seal.store FOR UPDATE SKIP LOCKED)",
          mark(db));
    }
  }

  Holders holders(Sql sql, int attribute, String text) throws SQLException {
    Scrubber.checkLogging(sql);
    Settings settings = store.settings(sql);
    requireWhole(settings);
    Secret secret = settings.secret();
    int length = Key.sealedLength(Key.encode(text));
    Holders holders = new Holders(new HashSet<>(), new HashSet<>(), new ArrayList<>());
    var unused =
        sql.rows(
            "SELECT subject, hash FROM varve_seal.hashes WHERE hash = ? OR hash BETWEEN ? AND ?",
            row -> {
              ByteBuffer hash = ByteBuffer.wrap(row.getBytes(2));
              UUID subject = row.getObject(1, UUID.class);
              if (hash.limit() > Secret.HASH_BYTES) {
                holders.unread.add(hash.getLong(Secret.HASH_BYTES));
              } else {
                holders.exact.add(subject);
              }
              return holders.subjects.add(subject);
            },
            secret.hash(attribute, text),
            unread(secret, attribute, length, 0),
            unread(secret, attribute, length, Long.MAX_VALUE));
    return holders;
  }

  private void read(Settings settings, @Nullable Bookmark from, String alsoSet) {
    Database db = varve.db(Basis.NEWEST.synced());
    Database since = db.history().since(reached(from, db));
    for (Attribute attribute : db.schema().attributes()) {
      if (attribute.type() != ValueType.BYTES) {
        continue;
      }
      List<Value> values = new ArrayList<>();
      for (Fact fact : since.datoms(Index.AEVT, attribute.ident())) {
        UUID subject = fact.added() ? Key.subjectOf((Bytes) fact.v()) : null;
        if (subject != null) {
          values.add(new Value(subject, fact.e(), (Bytes) fact.v()));
          if (values.size() == BATCH) {
            add(attribute.id(), values);
            values.clear();
          }
        }
      }
      add(attribute.id(), values);
    }
    String update =
        "UPDATE varve_seal.store SET whole_in = v.was, whole_to = mark%s FROM (VALUES (?, ?)) v (was, mark) WHERE was = %s"
            .formatted(alsoSet, KeyStore.INCARNATION);
    inTurn(tx -> tx.texts(update + " RETURNING was", settings.incarnation(), mark(db)));
  }

  private void add(int attribute, List<Value> values) {
    if (values.isEmpty()) {
      return;
    }
    List<UUID> subjects = values.stream().map(Value::subject).toList();
    KeyStore.Rows rows = store.fetch(subjects);
    Secret secret = rows.settings().secret();
    Map<UUID, Key> keys = new HashMap<>();
    List<byte[]> hashes = new ArrayList<>();
    for (Value value : values) {
      Key key = keys.computeIfAbsent(value.subject, subject -> store.key(rows.of(subject)));
      byte[] text = key == null ? null : key.open(value.subject, attribute, value.sealed.toArray());
      hashes.add(
          text == null
              ? unread(secret, attribute, value.sealed.length(), value.entity)
              : secret.hash(attribute, new String(text, UTF_8)));
    }
    Object[] lost = subjects.stream().filter(it -> !rows.bySubject().containsKey(it)).toArray();
    inTurn(tx -> {
      Scrubber.checkLogging(tx);
      tx.run(ADD_LOST, tx.array("uuid", lost));
      tx.run(ADD_HASHES, tx.array("uuid", subjects.toArray()), hashes.toArray(byte[][]::new));
      return hashes;
    });
  }

  /** Processes that write the same rows at once would deadlock. */
  private void inTurn(Sql.Work<Sql, ?> work) {
    store.call(
        KeyStore.QUICK_MS,
        sql ->
            sql.transactLocally(tx -> {
              tx.run("SELECT pg_advisory_xact_lock('varve_seal.store'::regclass::oid::bigint)");
              return work.apply(tx);
            }));
  }

  private String mark(Database db) {
    return new Bookmark(varve.info().id(), db.t()).toString();
  }

  /** A mark from before a restore of Varve says nothing of today's transactions. */
  private long reached(@Nullable Bookmark mark, Database db) {
    return mark != null && mark.database().equals(varve.info().id()) && mark.t() <= db.t()
        ? mark.t()
        : 0;
  }

  private static byte[] unread(Secret secret, int attribute, int length, long entity) {
    return ByteBuffer.allocate(Secret.HASH_BYTES + Long.BYTES)
        .put(secret.hash("unread " + attribute, Integer.toString(length)))
        .putLong(entity)
        .array();
  }

  private static VarveException busy(String why) {
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "the key store may have been restored, and has yet to be compared with Varve: " + why);
  }
}
