package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Follows the policy of one growing database. When that changes, one caller reads the change and
 * the others wait for it. Thread-safe.
 */
public final class PolicyCache {
  /** Some are kept for calls that took their database just before a change. */
  private static final int MOST_KEPT = 8;

  /** A policy that held from one transaction to another. */
  private record Known(Policy policy, long fromT, AtomicLong toT) {}

  private record Enabling(Schema schema, boolean isEnabled) {}

  private final @Nullable Host host;
  private final AtomicReference<@Nullable CompletableFuture<Unit>> reading =
      new AtomicReference<>();
  private volatile Enabling enabling = new Enabling(Schema.BUILT_IN, false);

  /** Newest first. */
  private volatile List<Known> recent = List.of();

  /** Makes one for a single thread, which never has to wait for another. */
  public PolicyCache() {
    this(null);
  }

  public PolicyCache(@Nullable Host host) {
    this.host = host;
  }

  /**
   * Returns a viewer's rights, or null if there is no policy. May block.
   *
   * @param newest has no speculative transaction
   */
  public @Nullable Rights rights(Db newest, Viewer viewer) {
    Policy policy = policy(newest);
    return policy == null || !policy.isInForce() ? null : new Rights(policy, viewer, newest);
  }

  /** As {@link #rights}, for an admin to whom no rule shows anything that is withheld. */
  public @Nullable Rights allButWithheld(Db newest) {
    Policy policy = policy(newest);
    if (policy == null || !policy.isInForce()) {
      return null;
    }
    Grants all = new Grants(List.of(Rule.EVERYTHING), policy.schema, policy.schema);
    return new Rights(policy, new Viewer("", List.of(), true), newest, all);
  }

  /** Tells whether there are rules or withheld facts. May block. */
  public boolean isInForce(Db newest) {
    Policy policy = policy(newest);
    return policy != null && policy.isInForce();
  }

  /** Returns what is withheld. May block. */
  public Withheld withheld(Db newest) {
    Policy policy = policy(newest);
    return policy == null ? Withheld.NONE : policy.withheld;
  }

  /** Does what {@link RightsSchema#isEnabled} does, but quickly while the schema stays. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isEnabled(Schema schema) {
    Enabling last = enabling;
    if (last.schema != schema) {
      last = new Enabling(schema, RightsSchema.isEnabled(schema));
      enabling = last;
    }
    return last.isEnabled;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Policy policy(Db db) {
    if (!isEnabled(db.schema())) {
      return null;
    }
    while (true) {
      Known last = lastUpTo(db.t());
      if (last != null && stillHolds(last, db)) {
        return last.policy;
      }
      NonBlockingAttempt.beforeSlowWork();
      CompletableFuture<Unit> own = new CompletableFuture<>();
      CompletableFuture<Unit> other = reading.compareAndExchange(null, own);
      if (other != null && host != null) {
        host.await(other);
        continue;
      }
      try {
        if (lastUpTo(db.t()) == last) {
          return read(db, last);
        }
      } finally {
        reading.compareAndSet(own, null);
        own.complete(Unit.UNIT);
      }
    }
  }

  private @Nullable Known lastUpTo(long t) {
    for (Known known : recent) {
      if (known.fromT <= t) {
        return known;
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean stillHolds(Known known, Db db) {
    if (known.policy.schema != db.schema()) {
      return false;
    }
    long toT = known.toT.get();
    if (db.t() > toT) {
      if (db.history(Scan.entity(known.policy.holder, Scan.ANY), toT).hasNext()) {
        return false;
      }
      known.toT.accumulateAndGet(db.t(), Math::max);
    }
    return true;
  }

  private Policy read(Db db, @Nullable Known last) {
    Policy policy =
        new Policy(
            db,
            last == null
                ? Withheld.NONE.advanced(db, 0)
                : last.policy.withheld.advanced(db, last.toT.get()));
    List<Known> all = new ArrayList<>(recent);
    all.removeIf(known -> known.fromT == policy.sinceT);
    all.add(new Known(policy, policy.sinceT, new AtomicLong(db.t())));
    all.sort(Comparator.comparingLong(Known::fromT).reversed());
    recent = all.stream().limit(MOST_KEPT).toList();
    return policy;
  }
}
