package dev.varve.tx;

import dev.varve.db.Db;

/**
 * Finds who holds unique values before a transaction, from what its plan saw if that still holds.
 */
record Holders(Db db, Plan plan, RecentValues recent) {
  long of(int a, Object v) {
    return of(new UniqueValue(a, v), v);
  }

  long of(UniqueValue value, Object v) {
    Long seen = plan.holders.get(value);
    return seen == null || recent.changedAfter(value, plan.basisT) ? db.lookup(value.a(), v) : seen;
  }
}
