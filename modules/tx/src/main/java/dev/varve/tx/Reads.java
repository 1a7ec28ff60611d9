package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.tx.present.Present;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

  record Field(long e, int a) {
    int familyHash() {
      return RecentChanges.hashOfFamily(Ids.family(e));
    }
  }

  final Db db;
  final IdRanges ranges;
  private final Notes notes;
  private final @Nullable Present present;

  /**
   * Takes the database at which the plan's notes stand. The summary may be ahead of it, but then
   * differs only in what has changed since, and no such note is trusted.
   */
  Reads(Db db, Plan plan, @Nullable Present present, IdRanges ranges) {
    this.ranges = ranges;
    if (db.t() != plan.notes.basisT) {
      throw new IllegalArgumentException("notes of t = " + plan.notes.basisT + " at " + db.t());
    }
    this.db = db;
    this.notes = plan.notes;
    this.present = present;
  }

  /**
   * Returns and notes who holds a value if that takes no reading, or returns {@link
   * Present#UNKNOWN}.
   *
   * @param expected whether somebody probably does
   */
  long recall(int a, Object v, boolean expected) {
    return noted(a, v, present == null ? Present.UNKNOWN : present.holder(a, v, expected));
  }

  /** As {@link #recall}, by searching one family. */
  long recallIn(long family, int a, Object v) {
    return noted(a, v, present == null ? Present.UNKNOWN : present.holderIn(family, a, v));
  }

  private long noted(int a, Object v, long holder) {
    if (holder != Present.UNKNOWN) {
      notes.holders.put(new UniqueValue(a, v), holder);
    }
    return holder;
  }

  long holder(int a, Object v) {
    return holder(new UniqueValue(a, v), v);
  }

  long holder(UniqueValue value, Object v) {
    Long noted = notes.holders.get(value);
    if (noted != null) {
      return noted;
    }
    long holder = present == null ? Present.UNKNOWN : present.holder(value.a(), v, false);
    if (holder == Present.UNKNOWN) {
      holder = db.lookup(value.a(), v);
      if (present != null && holder != Ids.NONE) {
        present.hint(value.a(), v, holder);
      }
    }
    notes.holders.put(value, holder);
    return holder;
  }

  /** The facts' t may be missing. */
  List<Datom> facts(long e, int a) {
    Field field = new Field(e, a);
    List<Datom> facts = notes.facts.get(field);
    if (facts == null) {
      facts = present == null ? null : present.facts(e, a);
      if (facts == null) {
        facts = db.facts(e, a);
        if (present != null && !present.knows(e, a)) {
          present.load(e, a);
        }
      }
      notes.facts.put(field, facts);
    }
    return facts;
  }

  int nextMember(long family) {
    return notes.nextMembers.computeIfAbsent(
        family,
        _ -> {
          int next = present == null ? -1 : present.nextMember(family);
          return next >= 0 ? next : db.nextMember(family);
        });
  }
}
