package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Viewer;
import org.jspecify.annotations.Nullable;

/** Follows the policy of one growing database, and reads it only when it changes. Thread-safe. */
public final class PolicyCache {
  /** A policy that held from one transaction to another. It is null until rights are enabled. */
  private record Known(Schema schema, long fromT, long toT, @Nullable Policy policy) {}

  private volatile Known known = new Known(Schema.BUILT_IN, 0, 0, null);

  /**
   * Returns a viewer's rights, or null if there is no policy. May block.
   *
   * @param newest has no speculative transaction
   */
  public @Nullable Rights rights(Db newest, Viewer viewer) {
    Policy policy = policy(newest);
    return policy == null || !policy.isInForce() ? null : new Rights(policy, viewer, newest);
  }

  /** Tells whether there are rules or withheld facts. May block. */
  public boolean isInForce(Db newest) {
    Policy policy = policy(newest);
    return policy != null && policy.isInForce();
  }

  /** Does what {@link RightsSchema#isEnabled} does, but quickly while the schema stays. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isEnabled(Schema schema) {
    Known last = known;
    if (last.schema == schema) {
      return last.policy != null;
    }
    boolean isEnabled = RightsSchema.isEnabled(schema);
    if (!isEnabled) {
      known = new Known(schema, 0, 0, null);
    }
    return isEnabled;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Policy policy(Db db) {
    Known last = known;
    Schema schema = db.schema();
    long t = db.t();
    if (last.schema == schema) {
      if (last.policy == null || (t >= last.fromT && t <= last.toT)) {
        return last.policy;
      }
      Scan facts = Scan.entity(last.policy.holder, Scan.ANY);
      if (t > last.toT && !db.history(facts, last.toT).hasNext()) {
        known = new Known(schema, last.fromT, t, last.policy);
        return last.policy;
      }
    }
    Policy policy = RightsSchema.isEnabled(schema) ? new Policy(db) : null;
    known = new Known(schema, t, t, policy);
    return policy;
  }
}
