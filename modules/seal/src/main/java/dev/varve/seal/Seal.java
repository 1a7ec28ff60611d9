package dev.varve.seal;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.seal.KeyStore.Settings;
import dev.varve.seal.Standing.State;
import dev.varve.seal.Standing.Steps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Seals texts under the key of their subject, who is a person with a random UUID. Thread-safe, and
 * meant to live as long as the application. Failures are {@link VarveException}s.
 */
public final class Seal {
  private record Found(long entity) {}

  private record Value(Bytes bytes) {}

  final Connection varve;
  final KeyStore store;
  final KeyCache keys;
  final Inventory inventory;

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
    this.store = new KeyStore(keyStore, new Key(required(masterKey, "master key")), origin);
    this.keys = new KeyCache(this::fetch, clockNs);
    this.inventory = new Inventory(varve, store);
  }

  /**
   * Returns the value to write for a {@code bytes} attribute. The same arguments always give the
   * same bytes. The subject's key is made at its first use, and is durable on return.
   *
   * @throws VarveException {@code FORBIDDEN} if the subject is erased, {@code UNAVAILABLE} if the
   *     key store fails or has lost the key, or if the peer is five minutes behind
   */
  public Bytes seal(UUID subject, String attribute, String text) {
    int id = idOf(varve.db(), attribute);
    byte[] clear = Key.encode(required(text, "text"));
    var unused = StepFacts.age(varve);
    StepFacts facts = new StepFacts(varve.db());
    StepFacts.Unchecked inVarve = facts.steps(List.of(required(subject, "subject")));
    Inventory.Attempt<Key> save =
        (tx, unknown) -> {
          Scrubber.checkSealing(tx);
          Settings settings = store.settings(tx);
          unknown.keepUp(settings, id);
          KeyStore.Taken taken = store.take(tx, subject);
          Key key = keyOf(taken, inVarve.check(settings.secret()).with(taken.row()));
          if (taken.isNew()) {
            unknown.requireNew(settings, subject);
          }
          String insert = "INSERT INTO varve_seal.hashes VALUES (?, ?) ON CONFLICT DO NOTHING";
          tx.run(insert, subject, settings.secret().hash(id, text));
          return key;
        };
    Key key = inventory.whenWhole((sql, unknown) -> sql.transact(tx -> save.apply(tx, unknown)));
    return Bytes.copyOf(key.seal(subject, id, clear));
  }

  /** A subject that has steps has had a key, so it gets no new one. */
  private Key keyOf(KeyStore.Taken taken, Steps steps) {
    UUID subject = taken.row().subject();
    if (steps.standing().state() != State.LIVE) {
      throw new VarveException(ErrorCode.FORBIDDEN, subject + " is erased");
    }
    Key key = store.key(taken.row());
    if (key == null || (taken.isNew() && !steps.oldestFirst().isEmpty())) {
      throw lost(subject, "Restore a copy that has it, or give the person a new UUID");
    }
    return key;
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
   * @throws VarveException {@code UNAVAILABLE} if the key store fails, if the peer is five minutes
   *     behind, or if a value that does not open may be this text
   */
  public List<Long> find(Database db, String attribute, String text) {
    int id = idOf(db, attribute);
    byte[] clear = Key.encode(required(text, "text"));
    Inventory.Holders holders = inventory.holders(id, text);
    KeyCache.Fetched keys = fetch(holders.subjects());
    String where = ":where [?e " + Keyword.of(attribute) + " ?v]]";
    Consumer<Bytes> requireKey =
        value -> {
          UUID subject = Key.subjectOf(value);
          if (subject != null
              && holders.subjects().contains(subject)
              && !keys.erased().contains(subject)
              && value.length() == Key.sealedLength(clear)) {
            Key key = keys.live().get(subject);
            if (key == null || key.open(subject, id, value.toArray()) == null) {
              throw lost(subject, "Its value may be this text: replace that, or erase the subject");
            }
          }
        };
    if (!holders.exact().stream()
        .allMatch(subject -> keys.live().containsKey(subject) || keys.erased().contains(subject))) {
      // A key that was damaged later has left no note of where its values are.
      db.datoms(Index.AEVT, Keyword.of(attribute))
          .forEach(fact -> requireKey.accept((Bytes) fact.v()));
    } else if (!holders.unread().isEmpty()) {
      db.query(Value.class, "[:find ?v :in $ [?e ...] " + where, holders.unread())
          .forEach(value -> requireKey.accept(value.bytes));
    }
    List<byte[]> values = new ArrayList<>();
    keys.live().forEach((subject, key) -> values.add(key.seal(subject, id, clear)));
    return db.query(Found.class, "[:find ?e :in $ [?v ...] " + where, values).stream()
        .map(Found::entity)
        .toList();
  }

  public Erasures erasures() {
    return new Erasures(this);
  }

  /** Asks both stores, and needs no writer. */
  private KeyCache.Fetched fetch(Set<UUID> subjects) {
    Duration age = StepFacts.age(varve);
    StepFacts facts = new StepFacts(varve.db());
    KeyCache.Fetched fetched = new KeyCache.Fetched(new HashMap<>(), new HashSet<>(), age);
    if (subjects.isEmpty()) {
      return fetched;
    }
    KeyStore.Rows rows = store.fetch(subjects);
    List<UUID> undecided = subjects.stream().filter(it -> !rows.of(it).isDestroyed()).toList();
    StepFacts.Written inVarve = facts.steps(undecided).check(rows.settings().secret());
    for (UUID subject : subjects) {
      KeyStore.Row row = rows.of(subject);
      if (inVarve.with(row).standing().state() == State.LIVE) {
        fetched.live().compute(subject, (unused, none) -> store.key(row));
      } else {
        fetched.erased().add(subject);
      }
    }
    return fetched;
  }

  private static VarveException lost(UUID subject, String remedy) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "the key store has lost the key of " + subject + ". " + remedy);
  }

  static <T> T required(@Nullable T argument, String name) {
    if (argument == null) {
      throw VarveException.invalid("the " + name + " cannot be null");
    }
    return argument;
  }

  /** A name may be newer than the value that was read. */
  int idOf(Database db, String name) {
    // Checking the spelling takes longer than opening a value, so only a miss does.
    Attribute attribute = db.schema().attribute(new Keyword(required(name, "attribute")));
    if (attribute == null) {
      attribute = varve.db().schema().attribute(Keyword.of(name));
    }
    if (attribute == null || attribute.type() != ValueType.BYTES) {
      throw VarveException.invalid(name + " is no attribute of the type bytes");
    }
    return attribute.id();
  }
}
