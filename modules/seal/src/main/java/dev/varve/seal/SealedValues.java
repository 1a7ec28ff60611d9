package dev.varve.seal;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.Index;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The sealed values of one attribute that were saved after some transaction, replaced ones too. An
 * instance remembers the newest, so that each call reads only what is newer still. Thread-safe.
 */
final class SealedValues {
  /** The most that a read with a limit takes in, since it holds up a call of the key store. */
  private static final long MOST_BYTES = 4 << 20;

  record Value(long entity, int attribute, UUID subject, Bytes sealed) {}

  /** A value without its bytes, which may be many. */
  record Brief(long t, long entity, UUID subject, int length) {}

  private final int attribute;
  private List<Brief> known = List.of();
  private long knownAfter;
  private long knownTo;

  SealedValues(int attribute) {
    this.attribute = attribute;
  }

  /** Returns those that could have sealed values. */
  static List<Integer> attributes(Database db) {
    return db.schema().attributes().stream()
        .filter(it -> it.type() == ValueType.BYTES)
        .map(Attribute::id)
        .toList();
  }

  /** Returns the facts of an attribute after a transaction, sealed or not. */
  static Iterable<Fact> facts(int attribute, long after, Database db) {
    Attribute named = db.schema().attribute(attribute);
    return named == null ? List.of() : db.history().since(after).datoms(Index.AEVT, named.ident());
  }

  /** Returns null unless the fact adds a sealed value. */
  static @Nullable UUID subjectOf(Fact fact) {
    return fact.added() ? Key.subjectOf((Bytes) fact.v()) : null;
  }

  /**
   * Returns the values after a transaction, at least as far as {@code db}.
   *
   * @param most if not null, the result is null for more values than this, or for many bytes
   */
  synchronized @Nullable List<Brief> after(long t, Database db, @Nullable Integer most) {
    if (t != knownAfter) {
      knownTo = t < knownAfter ? t : Math.max(t, knownTo);
      knownAfter = t;
      known = known.stream().filter(it -> it.t > knownAfter && it.t <= knownTo).toList();
    }
    if (db.t() > knownTo) {
      List<Brief> all = new ArrayList<>(known);
      long bytes = 0;
      for (Fact fact : facts(attribute, knownTo, db)) {
        int length = ((Bytes) fact.v()).length();
        UUID subject = subjectOf(fact);
        if (subject != null) {
          all.add(new Brief(fact.t(), fact.e(), subject, length));
        }
        bytes += length;
        if (most != null && (all.size() > most || bytes > MOST_BYTES)) {
          return null;
        }
      }
      known = all;
      knownTo = db.t();
    }
    return most == null || known.size() <= most ? known : null;
  }
}
