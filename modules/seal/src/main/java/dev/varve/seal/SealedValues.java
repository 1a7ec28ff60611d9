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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sealed values that were saved after some transaction, replaced ones too. An instance
 * remembers the newest, so that each call reads only what is newer still. Thread-safe.
 */
final class SealedValues {
  record Value(long t, long entity, int attribute, UUID subject, Bytes sealed) {
    private Brief brief() {
      return new Brief(t, entity, attribute, subject, sealed.length());
    }
  }

  /** A value without its bytes, which may be many. */
  record Brief(long t, long entity, int attribute, UUID subject, int length) {}

  private List<Brief> known = List.of();
  private long knownAfter;
  private long knownTo;

  /** Shows a visitor each value until it returns false, and tells whether it saw them all. */
  static boolean visit(long after, Database db, Predicate<Value> visitor) {
    Database since = db.history().since(after);
    for (Attribute attribute : db.schema().attributes()) {
      if (attribute.type() != ValueType.BYTES) {
        continue;
      }
      for (Fact fact : since.datoms(Index.AEVT, attribute.ident())) {
        Bytes bytes = (Bytes) fact.v();
        UUID subject = fact.added() ? Key.subjectOf(bytes) : null;
        if (subject != null
            && !visitor.test(new Value(fact.t(), fact.e(), attribute.id(), subject, bytes))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the values after a transaction, at least as far as {@code db}, or null if too many. */
  synchronized @Nullable List<Brief> after(long t, Database db, int most) {
    if (t != knownAfter) {
      knownTo = t < knownAfter ? t : Math.max(t, knownTo);
      knownAfter = t;
      known = known.stream().filter(it -> it.t > knownAfter && it.t <= knownTo).toList();
    }
    if (db.t() > knownTo) {
      List<Brief> all = new ArrayList<>(known);
      if (!visit(knownTo, db, value -> all.add(value.brief()) && all.size() <= most)) {
        return null;
      }
      known = all;
      knownTo = db.t();
    }
    return known.size() <= most ? known : null;
  }
}
