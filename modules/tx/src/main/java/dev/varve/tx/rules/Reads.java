package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.history.HeapSize;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.tx.Declared;
import dev.varve.tx.UniqueValue;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.InterimIndex;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.NotedDb;
import dev.varve.tx.reads.Reading;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

    /** Returns who was found to hold a value, or {@link Ids#NONE}. */
    long holder(int a, Object v) {
      return holders.getOrDefault(new UniqueValue(a, v), Ids.NONE);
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

  private static final int CHANGE_BYTES = 48;
  private static final int ENTITY_BYTES = 256;

  final Db db;

  /** What {@link #db} belongs to, unless that is a plain value. */
  final @Nullable Reading reading;

  final WriteGuard guard;
  final IdRanges ranges;
  private final Notes notes;
  private final @Nullable CurrentValueCache present;
  private final Map<Integer, Map<UniqueValue, Long>> unindexed = new HashMap<>();
  private final Answers answers;
  private final LongSupplier mostUnindexed;
  private long retractedBytes;

  /**
   * Takes the database at which the plan's notes stand. The summary may be ahead of it, but then
   * differs only in what has changed since, and no such note is trusted.
   *
   * @param reading of that database, through which all of this then reads
   */
  Reads(
      Db db,
      @Nullable Reading reading,
      Plan plan,
      @Nullable CurrentValueCache present,
      IdRanges ranges) {
    this.ranges = ranges;
    if (db.t() != plan.notes.basisT) {
      throw new IllegalArgumentException("notes of t = " + plan.notes.basisT + " at " + db.t());
    }
    this.db = reading == null ? db : reading.db();
    this.reading = reading;
    this.guard = plan.guard(this.db);
    this.notes = plan.notes;
    this.answers = plan.answers;
    this.mostUnindexed = plan.mostUnindexed;
    this.present = present;
  }

  /** As {@link Reading#unnoted}. */
  Db unnoted() {
    return reading == null ? db : reading.unnoted();
  }

  private boolean isInTurn() {
    return reading != null && reading.isInTurn();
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

  /** Returns the facts that name an attribute's predicates. */
  List<Datom> predicates(int a) {
    return present == null ? db.facts(a, BuiltIns.ATTR_PREDS) : present.predicates(db, a);
  }

  Declared declared() {
    if (!Declared.isEnabled(db.schema())) {
      return Declared.NONE;
    }
    return present == null ? Declared.in(db) : present.declared(db);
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
    return present == null || (isInTurn() && !present.hasInterimIndex(a))
        ? null
        : present.interimIndex(a);
  }

  void prepareInterimIndex(int a) {
    if (present != null) {
      present.prepareInterimIndex(a);
    }
  }

  long mostInterimValues() {
    return present == null ? mostUnindexed.getAsLong() : present.mostInterimValues();
  }

  /** Notes the holders of the expected values, in one pass over each attribute at most. */
  void sweep() {
    unindexed.forEach((a, holders) -> {
      Set<Long> entities = candidates(a, holders.keySet());
      Consumer<Datom> meet = fact -> holders.replace(new UniqueValue(a, fact.v()), fact.e());
      if (entities == null) {
        unnoted().scan(Scan.attribute(a)).forEachRemaining(meet);
      } else {
        entities.forEach(e -> db.scan(Scan.entity(e, a)).forEachRemaining(meet));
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
    List<Datom> facts = known(e, a);
    if (facts == null) {
      facts = db.facts(e, a);
      note(new Field(e, a), facts);
      keep(e, a);
    }
    return facts;
  }

  /** As {@link #facts}, but of a list that is not known, only those with a value that is asked. */
  List<Datom> among(long e, int a, List<Change> asked) {
    List<Datom> facts = known(e, a);
    if (facts == null) {
      facts = NotedDb.among(db, e, a, asked.stream().map(Change::v).toList());
      notes.unkept.add(new Field(e, a));
      keep(e, a);
    }
    return facts;
  }

  private @Nullable List<Datom> known(long e, int a) {
    Field field = new Field(e, a);
    List<Datom> facts = notes.facts.get(field);
    if (facts == null && present != null) {
      facts = present.facts(e, a);
      if (facts != null) {
        note(field, facts);
      }
    }
    return facts;
  }

  private void keep(long e, int a) {
    if (present != null && !present.knows(e, a) && !isInTurn()) {
      present.load(e, a);
    }
  }

  private void note(Field field, List<Datom> facts) {
    long roomBytes = answers.roomBytes();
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

  /** Counts a stored value that the transaction holds in order to retract it. */
  void retracting(Object v) {
    retractedBytes += CHANGE_BYTES + HeapSize.ofValue(v);
    requireRoom(retractedBytes);
  }

  /** Takes how many entities a deletion has reached, so that a large one stops to get its room. */
  void reached(int entities) {
    requireRoom((long) entities * ENTITY_BYTES);
  }

  private void requireRoom(long bytes) {
    // Many are rehearsed at once, but only one is in its turn.
    if (reading != null && !reading.isInTurn() && !answers.mayHold(bytes)) {
      throw reading.giveUp();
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
