package dev.varve.db;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.List;

/**
 * Who has gained or lost one value since the runs end, kept up from novelty. Thread-safe.
 *
 * <p>It may have seen past a reader's t. An entity that changed there is then in doubt.
 */
final class LateChanges {
  private static final int MOST_ENTITIES = 1 << 14;
  private static final int MOST_REGAINED = 1024;

  /** What novelty says of an entity at some t. */
  enum Verdict {
    UNCHANGED,
    HOLDS,
    LACKS,
    IN_DOUBT
  }

  final long afterT;
  private final Key key;
  private final long lastFamily;

  /** Twice the t of each entity's last change, plus one for a gain. */
  private final LongLongHashMap stamps = new LongLongHashMap();

  private final List<Long> regained = new ArrayList<>(0);
  private long coversT;

  /** Takes a family above which none has a datom up to {@code afterT}. */
  LateChanges(Key key, long afterT, long lastFamily) {
    this.key = key;
    this.afterT = afterT;
    this.lastFamily = lastFamily;
    this.coversT = afterT;
  }

  /**
   * Reads on to the end of novelty that starts at {@link #afterT}.
   *
   * @return false if there are too many changes to keep, after which nothing else may be asked
   */
  synchronized boolean catchUp(Tiers now) {
    if (coversT < now.t() && !isFull()) {
      now.novelty()
          .visit(
              key.link(),
              key::scan,
              coversT,
              now.t(),
              datom -> {
                long stamp = 2 * datom.t() + (datom.added() ? 1 : 0);
                stamps.put(datom.e(), Math.max(stamp, stamps.get(datom.e())));
                if (datom.added()
                    && (Ids.family(datom.e()) <= lastFamily || Ids.isTransaction(datom.e()))) {
                  regained.add(datom.e());
                }
                return !isFull();
              });
      coversT = isFull() ? coversT : now.t();
    }
    return !isFull();
  }

  /** Returns the entities that gained the value and may have had datoms in the runs. */
  synchronized List<Long> regained() {
    return List.copyOf(regained);
  }

  /** Takes a t that it has caught up to. */
  synchronized Verdict of(long e, long t) {
    long stamp = stamps.get(e);
    if (stamp == 0) {
      return Verdict.UNCHANGED;
    }
    return stamp / 2 > t ? Verdict.IN_DOUBT : stamp % 2 == 1 ? Verdict.HOLDS : Verdict.LACKS;
  }

  private boolean isFull() {
    return stamps.size() > MOST_ENTITIES || regained.size() > MOST_REGAINED;
  }
}
