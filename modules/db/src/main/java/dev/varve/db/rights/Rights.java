package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Viewer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * What one viewer may see and change. It is judged by one database value, the newest, whatever the
 * basis of the read. Thread-safe. Its methods block while they fetch.
 */
public final class Rights {
  private final Policy policy;
  private final Viewer viewer;
  final Db newest;
  final Grants grants;
  final Coverage coverage;
  private final WithheldValues withheld;

  Rights(Policy policy, Viewer viewer, Db newest) {
    this(policy, viewer, newest, policy.grants(viewer, newest.schema()));
  }

  Rights(Policy policy, Viewer viewer, Db newest, Grants grants) {
    this.policy = policy;
    this.viewer = viewer;
    this.newest = newest;
    this.grants = grants;
    this.coverage = new Coverage(newest, grants, viewer);
    this.withheld = new WithheldValues(newest, policy.withheld);
  }

  public Viewer viewer() {
    return viewer;
  }

  public Schema schema() {
    return newest.schema();
  }

  /** Returns the transaction by which these rights are judged. */
  public long t() {
    return newest.t();
  }

  /** Tells whether a change to a record can change these rights. */
  public boolean followsRecords() {
    return !grants.narrow.isEmpty();
  }

  /** Tells whether the viewer certainly had these same rights at an earlier transaction. */
  public boolean heldAt(long earlierT) {
    return earlierT == t() || (!followsRecords() && policy.sinceT <= earlierT);
  }

  /** Returns the rights that the same policy would give after further transactions. */
  public Rights after(Db later) {
    return new Rights(policy, viewer, later);
  }

  /** Returns what the viewer sees of a value that ends at or before {@link #t}. */
  public Db filter(Db whole) {
    if (whole.t() > t()) {
      throw new IllegalArgumentException("rights of t = " + t() + " at " + whole.t());
    }
    return new FilteredDb(whole, this);
  }

  /**
   * As {@link #filter}, but a read that would leave a fact out is forbidden, with a {@link
   * HiddenFact} as its cause. It is for code whose answer decides what is saved.
   */
  public Db strict(Db whole) {
    return new StrictDb(whole, this);
  }

  public boolean shows(Datom datom) {
    return reads(datom.e(), datom.a()) && !withholds(datom);
  }

  /** Decodes the value, which may be large, only if some of its field's are withheld. */
  public boolean shows(Frame.Cursor at) {
    return reads(at.e(), at.a()) && !(mayWithhold(at.e(), at.a()) && withheld.hides(at.datom()));
  }

  /** Tells whether the viewer sees a field's facts, other than those that are withheld. */
  public boolean reads(long e, int a) {
    return covers(grants.readers.of(a), e) || isDocOfAttribute(e, a);
  }

  /**
   * Returns attributes, by id, of which {@link #reads} holds for every entity. Do not change it.
   */
  public BitSet readEverywhere() {
    return grants.readEverywhere;
  }

  /**
   * As {@link #readEverywhere}, with at least the attribute asked about if {@link #reads} holds.
   */
  public BitSet readOf(long e, int a) {
    BitSet read = dependsOnEntity(a) ? grants.readBy(coverage.of(e)) : grants.readEverywhere;
    if (isDocOfAttribute(e, a)) {
      read = (BitSet) read.clone();
      read.set(a);
    }
    return read;
  }

  private boolean isDocOfAttribute(long e, int a) {
    return a == BuiltIns.DOC && newest.schema().attribute(e) != null;
  }

  public boolean writes(long e, int a) {
    return covers(grants.writers.of(a), e);
  }

  /** Tells whether the viewer sees an attribute of any entity at all. */
  public boolean readsAny(int a) {
    return !grants.readers.of(a).isEmpty() || a == BuiltIns.DOC;
  }

  /** Tells whether the policy has been set, and does not only withhold facts. */
  public boolean hasRules() {
    return policy.hasRules();
  }

  /** Tells whether any rule is for the viewer. */
  public boolean hasOwnRules() {
    return !policy.rulesOf(viewer).isEmpty();
  }

  /** Tells whether nothing but what is withheld can be hidden. */
  public boolean readsAll() {
    return grants.readsAll;
  }

  /** Tells whether a change to a record can show the viewer a withheld fact. */
  public boolean mayGainWithheld() {
    return grants.showsWithheldNarrowly && !policy.withheld.isEmpty();
  }

  /** Tells whether the viewer may write every attribute of every entity. */
  public boolean writesAll() {
    return grants.writesAll;
  }

  /** Tells whether any fact of an entity is withheld, so that {@link #reads} is not enough. */
  public boolean mayWithhold(long e) {
    return policy.withheld.touches(e);
  }

  /** As {@link #mayWithhold(long)}, unless the viewer sees what is withheld from this field. */
  public boolean mayWithhold(long e, int a) {
    return mayWithhold(e) && !covers(grants.readersOfWithheld.of(a), e);
  }

  /** Tells whether the viewer sees what is withheld of an attribute, on every entity. */
  public boolean readsAllWithheld(int a) {
    return grants.readersOfWithheld.of(a).intersects(grants.everywhere);
  }

  public boolean withholds(Datom datom) {
    return mayWithhold(datom.e(), datom.a()) && withheld.hides(datom);
  }

  /** Tells whether the rules of all groups together may let a limited writer delete an entity. */
  public boolean isDeletable(long e) {
    for (Iterator<Integer> held = newest.attributesOf(e); held.hasNext(); ) {
      Attribute attribute = schema().attributeOf(held.next());
      if (attribute.tupleAttributes().isEmpty() && !policy.hasLimitedWriter(attribute)) {
        return false;
      }
    }
    return true;
  }

  /** Tells whether an attribute is the first of a condition in anybody's rule. */
  public boolean startsCondition(int a) {
    return policy.startsCondition(a);
  }

  /**
   * Tells whether another entity above one has ever had a value of an attribute.
   *
   * @param cleared those above which none has, which a call that says no adds to
   */
  public boolean isHadAbove(long e, int a, Set<Long> cleared) {
    boolean isHad =
        coverage.owners.anyAbove(
            e, cleared, owner -> owner != e && newest.history(Scan.entity(owner, a), -1).hasNext());
    if (cleared.contains(e)) {
      // It is in a cycle, so it is above some of those, and was not tested.
      cleared.clear();
    }
    return isHad;
  }

  /** Tells whether any fact of an attribute, or of {@link Scan#ANY}, is withheld. */
  public boolean withholdsAny(int a) {
    Attribute attribute = newest.schema().attribute(a);
    return attribute == null ? !policy.withheld.isEmpty() : policy.withheld.touches(attribute);
  }

  LongStream withheldFrom(int a) {
    return policy.withheld.entities(a);
  }

  /** Tells whether judging facts of an attribute, or of {@link Scan#ANY}, reads their entities. */
  public boolean dependsOnEntity(int a) {
    return a == Scan.ANY
        ? !grants.readsAll && !grants.narrow.isEmpty()
        : !grants.readEverywhere.get(a) && !grants.readers.of(a).isEmpty();
  }

  /** Fetches together what judging some entities, given as longs, will read. */
  public void prefetch(List<?> entities) {
    if (dependsOnEntity(Scan.ANY)) {
      coverage.prefetch(entities);
    }
  }

  private boolean covers(BitSet rules, long e) {
    return rules.intersects(grants.everywhere)
        || (!rules.isEmpty() && rules.intersects(coverage.of(e)));
  }
}
