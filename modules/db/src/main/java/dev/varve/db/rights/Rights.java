package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What one viewer may see and change. It is judged by one database value, the newest, whatever the
 * basis of the read. Thread-safe. Its methods block while they fetch.
 */
public final class Rights {
  private final Policy policy;
  private final Viewer viewer;
  private final Db newest;
  private final Grants grants;
  private final Coverage coverage;

  Rights(Policy policy, Viewer viewer, Db newest) {
    this.policy = policy;
    this.viewer = viewer;
    this.newest = newest;
    this.grants = policy.grants(viewer, newest.schema());
    this.coverage = new Coverage(newest, grants, viewer);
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

  /** Tells whether the viewer sees a field's facts, other than those that are withheld. */
  public boolean reads(long e, int a) {
    return covers(grants.readers.get(a), e) || isDocOfAttribute(e, a);
  }

  /** Returns a quicker way for one thread to ask {@link #reads} of an entity's fields in turn. */
  public FieldTest fieldTest() {
    return new FieldTest();
  }

  /** Remembers which rules cover the last entity. */
  public final class FieldTest {
    private long entity = Ids.NONE;
    private long covering;

    /** Does all the reading that an entity takes, so that asking of its fields only computes. */
    public void open(long e) {
      entity = e;
      covering = dependsOnEntity(Scan.ANY) ? coverage.of(e) : Grants.EVERYWHERE;
    }

    public boolean reads(int a) {
      return (grants.readers.get(a) & covering) != 0 || isDocOfAttribute(entity, a);
    }
  }

  private boolean isDocOfAttribute(long e, int a) {
    return a == BuiltIns.DOC && newest.schema().attribute(e) != null;
  }

  public boolean writes(long e, int a) {
    return covers(grants.writers.get(a), e);
  }

  /** Tells whether the viewer sees an attribute of any entity at all. */
  public boolean readsAny(int a) {
    return grants.readers.get(a) != 0 || a == BuiltIns.DOC;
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

  /** Tells whether every change is allowed, and none can gain a right. */
  public boolean writesAll() {
    return grants.writesAll;
  }

  /** Tells whether any fact of an entity is withheld, so that {@link #reads} is not enough. */
  public boolean mayWithhold(long e) {
    return policy.withheld.touches(e);
  }

  public boolean withholds(Datom datom) {
    return mayWithhold(datom.e())
        && !covers(grants.readersOfWithheld.get(datom.a()), datom.e())
        && policy.withheld.hides(newest, datom);
  }

  /**
   * Tells whether a change to a field of an existing entity brings anything under a rule. An entity
   * far up a path can do that to records that the change never mentions. So does a component that
   * comes to meet a condition itself, since it would stay behind when its owner left.
   */
  public boolean gains(Rights after, long e, int a) {
    for (Rule rule : grants.narrow) {
      Rule.Condition condition = rule.condition();
      for (int step = 0; condition != null && step < condition.path().size(); step++) {
        if (condition.path().get(step).id() == a
            && after.coverage.leads(e, condition, step)
            && !coverage.leads(e, condition, step)) {
          return true;
        }
      }
    }
    return grants.starting.containsKey(a) && exceeds(after, e);
  }

  /** Tells whether some rule that does not cover an entity now covers it afterwards. */
  public boolean exceeds(Rights after, long e) {
    return !after.grants.narrow.equals(grants.narrow)
        || (!grants.narrow.isEmpty() && (after.coverage.of(e) & ~coverage.of(e)) != 0);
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
  boolean dependsOnEntity(int a) {
    return a == Scan.ANY
        ? !grants.readsAll && !grants.narrow.isEmpty()
        : grants.readers.get(a) != 0 && !Grants.isEverywhere(grants.readers.get(a));
  }

  /** Starts to fetch together what judging some entities will read. */
  public void prefetch(List<Long> entities) {
    if (!dependsOnEntity(Scan.ANY)) {
      return;
    }
    List<Scan> scans = new ArrayList<>();
    for (long e : new LinkedHashSet<>(entities)) {
      scans.add(Scan.entity(e, Scan.ANY));
      if (grants.exceptingAny != 0 && Ids.member(e) == 0) {
        scans.addAll(coverage.ownerScans(e));
      }
    }
    var unused = newest.prefetch(scans);
  }

  private boolean covers(long rules, long e) {
    return Grants.isEverywhere(rules) || (rules != 0 && (rules & coverage.of(e)) != 0);
  }
}
