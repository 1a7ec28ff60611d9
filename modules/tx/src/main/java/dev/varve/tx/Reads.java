package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The frequent reads of the database that a transaction follows. Their answers are noted in the
 * plan, and carried to a later database unless their subject has changed since.
 */
final class Reads {
  /** The answers at one basis. */
  static final class Notes {
    private final Map<UniqueValue, Long> holders = new HashMap<>();
    private final Map<Field, List<Datom>> facts = new HashMap<>();
    private final Map<Long, Integer> nextMembers = new HashMap<>();
    private long basisT;

    Notes(long basisT) {
      this.basisT = basisT;
    }

    /** Keeps what still holds at a later t. */
    void advance(long t, RecentChanges recent) {
      if (t != basisT) {
        holders.keySet().removeIf(value -> recent.lastT(RecentChanges.hash(value)) > basisT);
        facts.keySet().removeIf(field -> recent.lastT(field.familyHash()) > basisT);
        nextMembers.keySet().removeIf(f -> recent.lastT(RecentChanges.hashOfFamily(f)) > basisT);
        basisT = t;
      }
    }

    /** Returns the {@link RecentChanges} hashes of their subjects. */
    int[] hashes() {
      int[] hashes = new int[holders.size() + facts.size() + nextMembers.size()];
      int size = 0;
      for (UniqueValue value : holders.keySet()) {
        hashes[size++] = RecentChanges.hash(value);
      }
      for (Field field : facts.keySet()) {
        hashes[size++] = field.familyHash();
      }
      for (long family : nextMembers.keySet()) {
        hashes[size++] = RecentChanges.hashOfFamily(family);
      }
      return hashes;
    }
  }

  private record Field(long e, int a) {
    int familyHash() {
      return RecentChanges.hashOfFamily(Ids.family(e));
    }
  }

  final Db db;
  private final Notes notes;
  private final BitSet subjects;
  private final HolderHints hints;

  /** Takes the database at which the plan's notes stand. */
  Reads(Db db, Plan plan, HolderHints hints) {
    if (db.t() != plan.notes.basisT) {
      throw new IllegalArgumentException("notes of t = " + plan.notes.basisT + " at " + db.t());
    }
    this.db = db;
    this.notes = plan.notes;
    this.subjects = plan.subjects;
    this.hints = hints;
  }

  long holder(int a, Object v) {
    return holder(new UniqueValue(a, v), v);
  }

  long holder(UniqueValue value, Object v) {
    return notes.holders.computeIfAbsent(value, _ -> db.lookup(value.a(), v));
  }

  /** Resolves a lookup ref, by a hint if its entity has to be read anyway. */
  long holder(Ref.Lookup ref, Object v) {
    int a = ref.attribute().id();
    return subjects.get(ref.slot())
        ? notes.holders.computeIfAbsent(new UniqueValue(a, v), _ -> hinted(a, v))
        : holder(a, v);
  }

  List<Datom> facts(long e, int a) {
    return notes.facts.computeIfAbsent(new Field(e, a), _ -> db.facts(e, a));
  }

  int nextMember(long family) {
    return notes.nextMembers.computeIfAbsent(family, db::nextMember);
  }

  private long hinted(int a, Object v) {
    long guess = hints.guess(a, v);
    if (guess != Ids.NONE) {
      for (Datom fact : db.facts(guess, a)) {
        if (Values.compare(fact.v(), v) == 0) {
          return guess;
        }
      }
    }
    long holder = db.lookup(a, v);
    if (holder != Ids.NONE) {
      hints.put(a, v, holder);
    }
    return holder;
  }
}
