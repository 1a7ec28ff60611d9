package dev.varve.query.result;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Proves, where the schema allows, that no two rows of a query agree on all the variables that it
 * finds. An aggregate then needs no memory of the rows that it has seen, so a total over millions
 * of payments runs in constant space.
 */
public final class Distinctness {
  public static final int NO_WITNESS = -1;

  private Distinctness() {}

  /** Takes the variables to which the arguments give a single value. */
  public static boolean isCertain(Context context, Body body, BitSet fixed) {
    BitSet decided = Term.slots(body.head());
    decided.or(fixed);
    return decidesAll(context, body, decided, false);
  }

  /**
   * Returns the place, among the variables that a query finds, of one that should differ in every
   * row: it would if no entity were among the many values of two others, as a payment belongs to
   * one claim. The schema does not promise that, so the caller must watch for a repeat.
   */
  static int witness(Context context, Body body, BitSet fixed) {
    List<Term.Variable> head = body.head();
    for (int place = head.size() - 1; place >= 0; place--) {
      BitSet decided = (BitSet) fixed.clone();
      decided.set(head.get(place).slot());
      if (decidesAll(context, body, decided, true)) {
        return place;
      }
    }
    return NO_WITNESS;
  }

  /** Returns the variables that have one value once some have. */
  static BitSet decidedBy(Context context, Body body, BitSet known) {
    BitSet decided = (BitSet) known.clone();
    var unused = decidesAll(context, body, decided, false);
    return decided;
  }

  private static boolean decidesAll(Context context, Body body, BitSet decided, boolean oneParent) {
    List<Clause> left = new ArrayList<>(body.clauses());
    while (left.removeIf(clause -> decides(context, clause, decided, oneParent))) {
      // Each pass may decide variables that an earlier clause needed.
    }
    return left.isEmpty() && decided.cardinality() == body.variables().size();
  }

  /**
   * Tells whether a clause matches in at most one way once these variables are known, and adds its
   * own.
   */
  private static boolean decides(
      Context context, Clause clause, BitSet decided, boolean oneParent) {
    boolean single =
        switch (clause) {
          case Clause.Call call ->
              call.canRun(decided) && (call.binding() == null || call.binding().isSingle());
          case Clause.Use use ->
              use.negated() && use.known(decided).cardinality() == use.args().size();
          case Clause.Pattern pattern -> {
            if (!(context.source(pattern.source()) instanceof Source.Facts(Db db, boolean history))
                || history
                || !(pattern.at(Probe.A) instanceof Term.Constant name)) {
              yield false;
            }
            Attribute attribute = Probe.attribute(db, name.value());
            boolean e = pattern.at(Probe.E).isBound(decided);
            boolean v = pattern.at(Probe.V).isBound(decided);
            yield attribute == null
                || (e && (v || !attribute.many()))
                || (v && attribute.isUnique())
                || (v
                    && oneParent
                    && attribute.isRef()
                    && (attribute.many() || attribute.component()));
          }
        };
    if (single) {
      decided.or(clause.slots());
    }
    return single;
  }
}
