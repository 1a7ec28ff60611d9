package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Proves, where the schema allows, that no two rows of a query agree on all the variables that it
 * finds. An aggregate then needs no memory of the rows that it has seen, so a total over millions
 * of payments runs in constant space.
 */
final class Distinctness {
  private Distinctness() {}

  /** Takes the variables to which the arguments give a single value. */
  static boolean isCertain(Context context, Program query, BitSet fixed) {
    BitSet decided = Term.slots(query.body().head());
    decided.or(fixed);
    List<Clause> left = new ArrayList<>(query.flat().clauses());
    while (left.removeIf(clause -> decides(context, clause, decided))) {
      // Each pass may decide variables that an earlier clause needed.
    }
    return left.isEmpty() && decided.cardinality() == query.flat().variables().size();
  }

  /**
   * Tells whether a clause matches in at most one way once these variables are known, and adds its
   * own.
   */
  private static boolean decides(Context context, Clause clause, BitSet decided) {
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
                || (v && attribute.isUnique());
          }
        };
    if (single) {
      decided.or(clause.slots());
    }
    return single;
  }
}
