package dev.varve.peer.relayed;

import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.feed.RelayProtocol.Holders;
import dev.varve.feed.RelayProtocol.Verdicts;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * A relay's sieve for one value at one t. It knows the entities that it was last {@link #prepare
 * prepared} for, and lets all others through. For one thread.
 */
final class RelayedSieve implements Sieve {
  /** Fewer entities are as quickly read as asked about. */
  private static final int FEWEST_ASKED = 8;

  private final Relays relays;
  private final PeerCache cache;
  private final Key value;
  private final long t;
  private long[] entities = {};
  private Verdicts verdicts = new Verdicts(new BitSet(), new BitSet());
  private boolean failed;

  RelayedSieve(Relays relays, PeerCache cache, Key value, long t) {
    this.relays = relays;
    this.cache = cache;
    this.value = value;
    this.t = t;
  }

  @Override
  public void prepare(Supplier<long[]> next) {
    long[] asked = next.get();
    int place = relays.current();
    if (failed || asked.length < FEWEST_ASKED || place == relays.size() || areCached(asked)) {
      return;
    }
    Arrays.sort(asked);
    try {
      verdicts = relays.callIfPrompt(Timed.HOLDERS, new Holders(value, t, asked));
      entities = asked;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.OVERLOADED || e.code() == ErrorCode.TIMEOUT) {
        throw e;
      }
      // A sieve only saves work, so its failure is no reason to load another relay or leave this.
      failed = true;
    }
  }

  /** Reading entities from this peer's cache is quicker than any call. */
  private boolean areCached(long[] asked) {
    for (long e : asked) {
      PeerCache.Held held =
          Sieve.alwaysPasses(e) ? PeerCache.Held.NOTHING : cache.get(Key.holding(e));
      if (held.coversT() < t || held.history().isGiant()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean admits(long e) {
    int place = Arrays.binarySearch(entities, e);
    return place < 0 || verdicts.possible().get(place);
  }

  @Override
  public boolean vouchesFor(long e) {
    int place = Arrays.binarySearch(entities, e);
    return place >= 0 && verdicts.certain().get(place);
  }
}
