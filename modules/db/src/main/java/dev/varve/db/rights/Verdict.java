package dev.varve.db.rights;

import java.util.BitSet;

/**
 * How a viewer's narrow rules stand at an entity. The sets do not change once it has been judged.
 *
 * @param barred those that except a ref somewhere above it
 * @param open those for which some chain down to it has no entity that fails the condition
 * @param covering those that cover it, and those that cover everything
 */
record Verdict(BitSet barred, BitSet open, BitSet covering) {
  /** The rules whose conditions an entity itself meets, and those that it fails. */
  record Trial(BitSet meets, BitSet fails) {
    /** That of an entity which has never had the first attribute of any condition. */
    static final Trial NEITHER = new Trial(new BitSet(), new BitSet());
  }

  Verdict() {
    this(new BitSet(), new BitSet(), new BitSet());
  }

  /** Judges an entity that has no owner. */
  static Verdict ofTop(Trial trial, Grants grants) {
    Verdict top = new Verdict();
    top.coverAsTop(trial, grants);
    return top;
  }

  /** Judges a part that has no owner but this verdict's entity, which holds it by an attribute. */
  @SuppressWarnings("ReferenceEquality")
  Verdict ofPart(int a, Trial trial, Grants grants) {
    if (trial == Trial.NEITHER
        && grants.excepting.of(a).isEmpty()
        && (reads(a, grants) || covering.equals(grants.everywhere))) {
      return this;
    }
    Verdict part = new Verdict();
    var unused = part.barBelow(this, a, grants);
    var unused2 = part.coverBelow(this, a, trial, grants);
    return part;
  }

  /** Adds the rules that are barred on one more way down, and tells whether any is new. */
  boolean barBelow(Verdict owner, int a, Grants grants) {
    int before = barred.cardinality();
    barred.or(owner.barred);
    barred.or(grants.excepting.of(a));
    return barred.cardinality() > before;
  }

  void coverAsTop(Trial trial, Grants grants) {
    var unused = cover(grants.narrow, grants.unconditional, trial, grants);
  }

  /** As {@link #barBelow}, for the rules that are open and that cover. All bars must be known. */
  boolean coverBelow(Verdict owner, int a, Trial trial, Grants grants) {
    return cover(
        owner.open, owner.reads(a, grants) ? owner.covering : grants.everywhere, trial, grants);
  }

  private boolean reads(int a, Grants grants) {
    return covering.intersects(grants.readers.of(a));
  }

  private boolean cover(BitSet moreOpen, BitSet moreCovering, Trial trial, Grants grants) {
    int before = open.cardinality() + covering.cardinality();
    open.or(moreOpen);
    open.andNot(trial.fails);
    covering.or(moreCovering);
    covering.or(trial.meets);
    covering.and(open);
    covering.andNot(barred);
    covering.or(grants.everywhere);
    return open.cardinality() + covering.cardinality() > before;
  }
}
