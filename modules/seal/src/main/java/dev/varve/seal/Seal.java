package dev.varve.seal;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.seal.KeyStore.Entry;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Seals texts under the key of their subject, who is a person with a random UUID. Thread-safe, and
 * meant to live as long as the application. Failures are {@link VarveException}s.
 */
public final class Seal {
  private record Found(long entity) {}

  final Connection varve;
  final KeyStore store;
  final KeyCache keys;

  /**
   * Makes no call, so an application can start while the key store is down.
   *
   * @param varve a connection with no viewer
   * @param keyStore a pool of connections to PostgreSQL's primary
   * @param masterKey 64 random bytes
   */
  public Seal(Connection varve, DataSource keyStore, byte[] masterKey) {
    this(varve, keyStore, masterKey, System::nanoTime);
  }

  Seal(Connection varve, DataSource keyStore, byte[] masterKey, LongSupplier clockNs) {
    this.varve = varve;
    var lineage = varve.info().lineage();
    UUID origin = lineage.isEmpty() ? varve.info().id() : lineage.getFirst().parent();
    this.store = new KeyStore(keyStore, new Key(masterKey), origin);
    this.keys = new KeyCache(this::fetch, clockNs);
  }

  /**
   * Returns the value to write for a {@code bytes} attribute. The same arguments always give the
   * same bytes. The subject's key is made at its first use, and is durable on return.
   *
   * @throws VarveException {@code FORBIDDEN} if the subject is erased, {@code UNAVAILABLE} if the
   *     key store fails
   */
  public Bytes seal(UUID subject, String attribute, String text) {
    int id = idOf(varve.db(), attribute);
    if (!erasures().revived(List.of(subject)).isEmpty()) {
      throw KeyStore.erased(subject);
    }
    return Bytes.copyOf(
        store.call(
            KeyStore.QUICK_MS, sql -> sql.transact(tx -> store.seal(tx, subject, id, text))));
  }

  /**
   * Returns what opens the values of one read.
   *
   * @param result what was read from {@code db}: maps, records and collections, to any depth
   */
  public Opener opener(Database db, @Nullable Object result) {
    return new Opener(this, db, result);
  }

  /** Returns the subject that a value names, or null if it is not sealed. */
  public static @Nullable UUID subjectOf(Bytes sealed) {
    return Key.subjectOf(sealed);
  }

  /**
   * Returns the entities that have exactly this text in {@code db}, but for erased subjects' texts.
   *
   * @throws VarveException {@code UNAVAILABLE} if the key store fails
   */
  public List<Long> find(Database db, String attribute, String text) {
    int id = idOf(db, attribute);
    List<byte[]> values =
        entries(sql -> store.holders(sql, id, text)).stream()
            .filter(holder -> !holder.erased())
            .map(holder -> holder.seal(id, text))
            .toList();
    String query = "[:find ?e :in $ [?v ...] :where [?e " + Keyword.of(attribute) + " ?v]]";
    return db.query(Found.class, query, values).stream().map(Found::entity).toList();
  }

  public Erasures erasures() {
    return new Erasures(this);
  }

  private List<Entry> fetch(Set<UUID> subjects) {
    return entries(sql -> store.fetch(sql, subjects));
  }

  /** Reads rows of the key store, as they will be once it has all of Varve's erasures. */
  private List<Entry> entries(Sql.Work<Sql, List<Entry>> read) {
    List<Entry> rows = store.call(KeyStore.QUICK_MS, read);
    List<UUID> revived =
        erasures().revived(rows.stream().filter(row -> !row.erased()).map(Entry::subject).toList());
    return rows.stream()
        .map(row -> revived.contains(row.subject()) ? new Entry(row.subject(), true, null) : row)
        .toList();
  }

  /** A name may be newer than the value that was read. */
  int idOf(Database db, String name) {
    // Checking the spelling takes longer than opening a value, so only a miss does.
    Attribute attribute = db.schema().attribute(new Keyword(name));
    if (attribute == null) {
      attribute = varve.db().schema().attribute(Keyword.of(name));
    }
    if (attribute == null || attribute.type() != ValueType.BYTES) {
      throw VarveException.invalid(name + " is no attribute of the type bytes");
    }
    return attribute.id();
  }
}
