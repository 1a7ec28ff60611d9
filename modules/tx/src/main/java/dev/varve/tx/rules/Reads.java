package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.history.HeapSize;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.tx.UniqueValue;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.InterimIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

    /** Those that were read, and would have taken more than the room that was left. */
    private final Set<Field> unkept = new HashSet<>();

    private long keptBytes;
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
      int[] hashes = new int[holders.size() + facts.size() + unkept.size() + nextMembers.size()];
      int size = 0;
      for (UniqueValue value : holders.keySet()) {
        hashes[size++] = RecentChanges.hash(value);
      }
      for (Field field : facts.keySet()) {
        hashes[size++] = field.familyHash();
      }
      for (Field field : unkept) {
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

  /** Ends a rehearsal that would hold too much. The serial stage takes those one at a time. */
  static final class TooHeavy extends RuntimeException {
    TooHeavy() {
      super(null, null, false, false);
    }
  }

  /** What a plan may hold of stored values is in proportion to its request, which is admitted. */
  private static final int LEAST_ROOM_BYTES = 128 << 10;

  private static final int ROOM_BYTES_PER_OPERATION = 192;
  private static final int CHANGE_BYTES = 48;

  final Db db;
  final WriteGuard guard;
  final IdRanges ranges;
  private final Notes notes;
  private final @Nullable CurrentValueCache present;
  private final Map<Integer, Map<UniqueValue, Long>> unindexed = new HashMap<>();
  private final long roomBytes;
  private final Surveys surveys;
  private long retractableBytes = Long.MAX_VALUE;

  /**
   * Takes the database at which the plan's notes stand. The summary may be ahead of it, but then
   * differs only in what has changed since, and no such note is trusted.
   */
  Reads(Db db, Plan plan, @Nullable CurrentValueCache present, IdRanges ranges) {
    this.ranges = ranges;
    if (db.t() != plan.notes.basisT) {
      throw new IllegalArgumentException("notes of t = " + plan.notes.basisT + " at " + db.t());
    }
    this.db = db;
    this.guard = plan.guard(db);
    this.notes = plan.notes;
    this.surveys = plan.surveys;
    this.present = present;
    this.roomBytes = LEAST_ROOM_BYTES + (long) ROOM_BYTES_PER_OPERATION * plan.size();
  }

  /**
   * Returns and notes who holds a value if that takes no reading, or returns {@link
   * CurrentValueCache#UNKNOWN}.
   *
   * @param expected whether somebody probably does
   */
  long recall(int a, Object v, boolean expected) {
    UniqueValue value = new UniqueValue(a, v);
    Long known = notes.holders.get(value);
    if (known != null) {
      return known;
    }
    return noted(
        value, present == null ? CurrentValueCache.UNKNOWN : present.holder(a, v, expected));
  }

  /** As {@link #recall}, by searching one family. */
  long recallIn(long family, int a, Object v) {
    return noted(
        new UniqueValue(a, v),
        present == null ? CurrentValueCache.UNKNOWN : present.holderIn(family, a, v));
  }

  private long noted(UniqueValue value, long holder) {
    if (holder != CurrentValueCache.UNKNOWN) {
      notes.holders.put(value, holder);
    }
    return holder;
  }

  /** Tells whether the database is a writer's newest, and not one that a speculation was given. */
  boolean isNewest() {
    return present != null;
  }

  boolean hasPredicates(int a) {
    return !(present == null ? db.facts(a, BuiltIns.ATTR_PREDS) : present.predicates(db, a))
        .isEmpty();
  }

  boolean isBeingIndexed(int a) {
    return present != null && present.isBeingIndexed(a);
  }

  /**
   * Says that a value's holder will be asked for. {@link #sweep} finds those that have no index.
   */
  void expect(int a, Object v) {
    if (isBeingIndexed(a)) {
      UniqueValue value = new UniqueValue(a, v);
      if (!notes.holders.containsKey(value) && recall(a, v, false) == CurrentValueCache.UNKNOWN) {
        unindexed.computeIfAbsent(a, unused -> new HashMap<>()).put(value, Ids.NONE);
      }
    }
  }

  /** As {@link #expect} and {@link #sweep}, for the unique values that a plan spells out. */
  void sweep(Plan plan) {
    for (Ref ref : plan.refs) {
      if (ref instanceof Ref.Lookup lookup && Ref.within(lookup.value()).isEmpty()) {
        expect(lookup.attribute().id(), lookup.value());
      }
    }
    for (Plan.Assert unique : plan.uniques) {
      if (unique.plain()) {
        expect(unique.attribute().id(), unique.value());
      }
    }
    sweep();
  }

  /** Returns all who may hold some values of an attribute that has no index, or null if unknown. */
  @Nullable Set<Long> candidates(int a, Set<UniqueValue> values) {
    InterimIndex index = interimIndex(a);
    Set<Long> entities = new TreeSet<>();
    for (UniqueValue value : values) {
      List<Long> some = index == null ? null : index.candidates(value);
      if (some == null) {
        return null;
      }
      entities.addAll(some);
    }
    return entities;
  }

  /** As {@link CurrentValueCache#interimIndex}. A speculation has none, and a turn fills none. */
  @Nullable InterimIndex interimIndex(int a) {
    return present == null || (surveys.mustBeAhead && !present.hasInterimIndex(a))
        ? null
        : present.interimIndex(a);
  }

  void prepareInterimIndex(int a) {
    if (present != null) {
      present.prepareInterimIndex(a);
    }
  }

  /** A speculation holds up nobody, and has no limit. */
  long mostInterimValues() {
    return present == null ? Long.MAX_VALUE : present.mostInterimValues();
  }

  /**
   * Notes the holders of the expected values, in one pass over each attribute at most.
   *
   * @throws NotPrepared rather than make that pass, if {@link Surveys#mustBeAhead}
   */
  void sweep() {
    unindexed.forEach((a, holders) -> {
      if (surveys.mustBeAhead && present != null && !present.hasInterimIndex(a)) {
        throw new NotPrepared();
      }
      Set<Long> entities = candidates(a, holders.keySet());
      List<Scan> scans =
          entities == null
              ? List.of(Scan.attribute(a))
              : entities.stream().map(e -> Scan.entity(e, a)).toList();
      for (Scan scan : scans) {
        db.scan(scan)
            .forEachRemaining(fact -> holders.replace(new UniqueValue(a, fact.v()), fact.e()));
      }
      notes.holders.putAll(holders);
    });
    unindexed.clear();
  }

  long holder(int a, Object v) {
    return holder(new UniqueValue(a, v), v);
  }

  long holder(UniqueValue value, Object v) {
    Long noted = notes.holders.get(value);
    if (noted != null) {
      return noted;
    }
    long holder = present == null ? CurrentValueCache.UNKNOWN : present.holder(value.a(), v, false);
    if (holder == CurrentValueCache.UNKNOWN) {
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
      note(field, facts);
    }
    return facts;
  }

  /** Returns which of some values a list holds, by value, in one pass that keeps no others. */
  List<Datom> among(long e, int a, List<Object> values) {
    TreeMap<Object, Optional<Datom>> last = new TreeMap<>(Values::compare);
    values.forEach(v -> last.put(v, Optional.empty()));
    db.history(Scan.entity(e, a), 0)
        .forEachRemaining(
            datom -> last.replace(datom.v(), Optional.of(datom).filter(Datom::added)));
    notes.unkept.add(new Field(e, a));
    return last.values().stream().flatMap(Optional::stream).toList();
  }

  private void note(Field field, List<Datom> facts) {
    long bytes = notes.keptBytes;
    for (int i = 0; i < facts.size() && bytes <= roomBytes; i++) {
      bytes += HeapSize.ofDatom(facts.get(i));
    }
    if (bytes <= roomBytes) {
      notes.keptBytes = bytes;
      notes.facts.put(field, facts);
    } else {
      notes.unkept.add(field);
    }
  }

  /** Makes these the reads of a rehearsal, of which many run at once. */
  Reads rehearsing() {
    retractableBytes = roomBytes;
    return this;
  }

  /** Counts a stored value that the transaction holds in order to retract it. */
  void retracting(Object v) {
    retractableBytes -= CHANGE_BYTES + HeapSize.ofValue(v);
    if (retractableBytes < 0) {
      throw new TooHeavy();
    }
  }

  int nextMember(long family) {
    return notes.nextMembers.computeIfAbsent(
        family,
        unused -> {
          int next = present == null ? -1 : present.nextMember(family);
          return next >= 0 ? next : db.nextMember(family);
        });
  }
}
