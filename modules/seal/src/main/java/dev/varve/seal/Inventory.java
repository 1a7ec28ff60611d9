package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Bytes;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.seal.KeyStore.Settings;
import dev.varve.seal.SealedValues.Value;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Keeps the key store whole: it has a row for the subject of every sealed value in Varve, and a
 * hash for every value. Only then does a missing row mean a new subject, and a missing hash that
 * nobody has a text. Thread-safe.
 *
 * <p>A value may be saved long after it was sealed, and the store may have been restored between.
 * So the store notes up to which transaction it has been compared with Varve, and each later value
 * counts as one that it may lack. A call that finds many of those compares them first. In a new
 * {@linkplain KeyStore#INCARNATION incarnation} it must also know that its peer has them all.
 *
 * <p>A subject whose key is lost gets a row without one. A value that does not open has no known
 * text, so it has a hash of its length, followed by its entity.
 */
final class Inventory {
  private static final int BATCH = 1_000;

  /** A call compares first if more transactions than this have not been compared. */
  private static final long MOST_TRANSACTIONS = 10_000;

  /** Or more values of one attribute, of which a search may have to fetch each one's key. */
  private static final int MOST_VALUES = 1_000;

  private static final int MOST_VALUES_OF_A_SEARCH = 10;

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
   * @param unread the entities with a value of its length that has not been opened
   */
  record Holders(Set<UUID> subjects, Set<UUID> exact, List<Long> unread) {}

  /** Work on the store that may be ended, and run again once the store has been compared. */
  interface Attempt<T> {
    T apply(Sql sql, Unknown unknown) throws SQLException;
  }

  /** What the store may lack, as one attempt sees it. */
  final class Unknown {
    private final boolean isFirst;

    private Unknown(boolean isFirst) {
      this.isFirst = isFirst;
    }

    /** Ends the attempt unless a subject that has no row has no value either. */
    void requireNew(Settings settings, UUID subject) {
      if (!settings.isWhole()
          || SealedValues.attributes(varve.db()).stream()
              .flatMap(attribute -> values(settings, attribute, MOST_VALUES).stream())
              .anyMatch(it -> it.subject().equals(subject))) {
        throw new NotWhole();
      }
    }

    /** Ends the attempt if there is much to compare, so that no search is left with it all. */
    void keepUp(Settings settings, int attribute) {
      if (isFirst && settings.isWhole()) {
        var unused = values(settings, attribute, MOST_VALUES);
      }
    }

    private List<SealedValues.Brief> values(Settings settings, int attribute, int most) {
      Database db = varve.db();
      long from = compared(settings);
      List<SealedValues.Brief> values =
          !settings.isWhole() || (isFirst && db.t() - from > MOST_TRANSACTIONS)
              ? null
              : newest
                  .computeIfAbsent(attribute, SealedValues::new)
                  .after(from, db, isFirst ? Integer.valueOf(most) : null);
      if (values == null) {
        throw new NotWhole();
      }
      return values;
    }
  }

  private static final class NotWhole extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Connection varve;
  private final KeyStore store;
  private final ReentrantLock reading = new ReentrantLock();
  private final AtomicLong progress = new AtomicLong();
  private final Map<Integer, SealedValues> newest = new ConcurrentHashMap<>();

  Inventory(Connection varve, KeyStore store) {
    this.varve = varve;
    this.store = store;
  }

  <T> T whenWhole(Attempt<T> attempt) {
    try {
      return store.call(KeyStore.QUICK_MS, sql -> attempt.apply(sql, new Unknown(true)));
    } catch (NotWhole e) {
      complete();
    }
    try {
      return store.call(KeyStore.QUICK_MS, sql -> attempt.apply(sql, new Unknown(false)));
    } catch (NotWhole e) {
      throw busy("it has changed again");
    }
  }

  /** Compares the store with all the values that this peer has. */
  void complete() {
    long needed = varve.db().t();
    try {
      long seen = progress.get();
      while (!reading.tryLock(KeyStore.QUICK_MS, MILLISECONDS)) {
        if (seen == progress.get()) {
          throw busy("another thread is still at it");
        }
        seen = progress.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw busy("the call was interrupted");
    }
    try {
      Settings settings = store.upgraded();
      if (!settings.isWhole()) {
        readAll(settings);
      } else if (compared(settings) < needed) {
        read(settings, compared(settings), varve.db());
      }
    } catch (VarveException e) {
      throw e.code() == ErrorCode.INVALID ? e : busy(e.getMessage());
    } finally {
      reading.unlock();
    }
  }

  void sweep() {
    readAll(store.upgraded());
  }

  Holders holders(int attribute, String text) {
    return whenWhole((sql, unknown) -> holders(sql, unknown, attribute, text));
  }

  private Holders holders(Sql sql, Unknown unknown, int attribute, String text)
      throws SQLException {
    Scrubber.checkLogging(sql);
    Settings settings = store.settings(sql);
    Secret secret = settings.secret();
    int length = Key.sealedLength(Key.encode(text));
    Holders holders = new Holders(new HashSet<>(), new HashSet<>(), new ArrayList<>());
    for (SealedValues.Brief value : unknown.values(settings, attribute, MOST_VALUES_OF_A_SEARCH)) {
      if (value.length() == length) {
        holders.subjects.add(value.subject());
        holders.unread.add(value.entity());
      }
    }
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

  /** A mark beyond all that was acknowledged is of a history that has been lost. */
  private void readAll(Settings settings) {
    Database db = varve.db(Basis.NEWEST.synced());
    read(settings, compared(settings) <= db.t() ? compared(settings) : 0, db);
  }

  private void read(Settings settings, long from, Database db) {
    List<Value> batch = new ArrayList<>();
    for (int attribute : SealedValues.attributes(db)) {
      for (Fact fact : SealedValues.facts(attribute, from, db)) {
        progress.incrementAndGet();
        UUID subject = SealedValues.subjectOf(fact);
        if (subject != null) {
          batch.add(new Value(fact.e(), attribute, subject, (Bytes) fact.v()));
        }
        if (batch.size() == BATCH) {
          add(batch);
          batch.clear();
        }
      }
    }
    add(batch);
    String update =
        "UPDATE varve_seal.store SET whole_in = v.was, swept_to = mark FROM (VALUES (?, ?)) v (was, mark) WHERE was = %s RETURNING was"
            .formatted(KeyStore.INCARNATION);
    String mark = new Bookmark(varve.info().id(), db.t()).toString();
    inTurn(tx -> tx.texts(update, settings.incarnation(), mark));
  }

  private void add(List<Value> values) {
    if (values.isEmpty()) {
      return;
    }
    List<UUID> subjects = values.stream().map(Value::subject).toList();
    KeyStore.Rows rows = store.fetch(subjects);
    Secret secret = rows.settings().secret();
    Map<UUID, Key> keys = new HashMap<>();
    List<byte[]> hashes = new ArrayList<>();
    for (Value value : values) {
      int attribute = value.attribute();
      Key key = keys.computeIfAbsent(value.subject(), subject -> store.key(rows.of(subject)));
      byte[] text =
          key == null ? null : key.open(value.subject(), attribute, value.sealed().toArray());
      hashes.add(
          text == null
              ? unread(secret, attribute, value.sealed().length(), value.entity())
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

  /** A mark from before a restore of Varve holds as far as the two histories are one. */
  private long compared(Settings settings) {
    Bookmark mark = settings.comparedTo();
    return mark == null ? 0 : Math.min(mark.t(), shared(mark.database()));
  }

  private long shared(UUID database) {
    DatabaseInfo info = varve.info();
    if (database.equals(info.id())) {
      return Long.MAX_VALUE;
    }
    return info.forks().stream()
        .dropWhile(fork -> !fork.parent().equals(database))
        .mapToLong(DatabaseInfo.Fork::t)
        .min()
        .orElse(0);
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
