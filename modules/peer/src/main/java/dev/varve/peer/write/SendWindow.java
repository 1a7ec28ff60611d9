package dev.varve.peer.write;

import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the writes that a peer has out with a writer that is new, or has refused one for being
 * behind. Its owner guards it.
 *
 * <p>A refusal costs the writer a part of what a commit does, so callers who keep sending would
 * take all of its time. Each refusal here takes a place away, and five answers give one back. So
 * the writer refuses about one write in six, however many are made. The rest are held, and mostly
 * the newest goes first, since an old one's caller is about to give up.
 *
 * <p>While nothing is refused, held writes leave in order, and each quick answer earns a whole
 * place. A window that has held nothing back for a while bounds nothing.
 */
final class SendWindow<W> {
  /** So many from each of 500 peers keep a writer busy for about a second. */
  private static final int FIRST_PLACES = 16;

  private static final double EARNED_PER_ANSWER = 0.2;
  private static final double EARNED_PER_SECOND = 2;
  private static final long QUICK_NS = Duration.ofMillis(200).toNanos();
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();

  private static final long FORGOTTEN_NS = Duration.ofSeconds(10).toNanos();

  /** One place in so many goes to the oldest write, so that a patient caller is not passed over. */
  private static final int OLDEST_EVERY = 4;

  private final LongSupplier clockNs;
  private final Predicate<W> hasTime;
  private final SequencedSet<W> held = new LinkedHashSet<>();

  /** When each was let out. */
  private final SequencedMap<W, Long> out = new LinkedHashMap<>();

  private double places = Double.POSITIVE_INFINITY;

  /** When {@link #places} was last lowered, and whether by a refusal. */
  private long narrowedNs;

  private boolean wasRefused;
  private long answeredNs;

  /** When it last held a write back, or was narrowed. */
  private long heldNs;

  private long letOut;

  /** Takes whether a write's caller will wait long enough for a busy writer's answer. */
  SendWindow(LongSupplier clockNs, Predicate<W> hasTime) {
    this.clockNs = clockNs;
    this.hasTime = hasTime;
    this.narrowedNs = clockNs.getAsLong();
    this.answeredNs = narrowedNs;
  }

  /** Tells whether a new write would be held, for a writer that has just been behind. */
  boolean isShutByOverload() {
    return isRefusing() && !hasPlace();
  }

  /** Tells whether writes wait for a writer that is behind, and has just proved that it is one. */
  boolean isWriterBusy() {
    return isRefusing() && clockNs.getAsLong() - answeredNs < SECOND_NS * 3 / 4;
  }

  /** Lets a new write out, or holds it and returns false. */
  boolean enter(W write) {
    long nowNs = clockNs.getAsLong();
    if (held.isEmpty() && nowNs - heldNs > FORGOTTEN_NS) {
      places = Double.POSITIVE_INFINITY;
    }
    if (!hasPlace() || (!held.isEmpty() && !isRefusing())) {
      held.add(write);
      heldNs = nowNs;
      return false;
    }
    out.put(write, nowNs);
    return true;
  }

  boolean holds(W write) {
    return held.contains(write);
  }

  /** Holds a backlog, since all peers have theirs for a new writer at the same moment. */
  void restart() {
    if (out.size() + held.size() > FIRST_PLACES) {
      out.sequencedKeySet().reversed().forEach(held::addFirst);
      out.clear();
      narrow(FIRST_PLACES, false);
    }
  }

  /** Lets out one that was held, if there is a place for it. */
  @Nullable W next() {
    if (held.isEmpty() || !hasPlace()) {
      return null;
    }
    boolean isInOrder = !isRefusing() || ++letOut % OLDEST_EVERY == 0;
    W write = isInOrder && hasTime.test(held.getFirst()) ? held.getFirst() : held.getLast();
    if (isRefusing() && !hasTime.test(write)) {
      return null;
    }
    held.remove(write);
    out.put(write, clockNs.getAsLong());
    return write;
  }

  /** Takes how a write has ended. */
  void leave(W write, @Nullable Throwable failure) {
    Long sentNs = out.remove(write);
    if (sentNs == null) {
      held.remove(write);
      return;
    }
    VarveException e = failure == null ? null : VarveException.from(failure);
    if (e == null || e instanceof ConflictException) {
      answeredNs = clockNs.getAsLong();
      places += !isRefusing() && answeredNs - sentNs < QUICK_NS ? 1 : EARNED_PER_ANSWER;
    } else if (e.getMessage().equals(TxProtocol.WRITER_IS_BEHIND)) {
      answeredNs = clockNs.getAsLong();
      narrow(Math.clamp(places + earnedByTime() - 1, 0, out.size()), true);
    }
  }

  private void narrow(double left, boolean byRefusal) {
    places = left;
    narrowedNs = clockNs.getAsLong();
    heldNs = narrowedNs;
    wasRefused = byRefusal;
  }

  private boolean isRefusing() {
    return wasRefused && clockNs.getAsLong() - narrowedNs < SECOND_NS;
  }

  private boolean hasPlace() {
    return out.size() + 1 <= places || out.size() + 1 <= places + earnedByTime();
  }

  private double earnedByTime() {
    return EARNED_PER_SECOND * (clockNs.getAsLong() - narrowedNs) / SECOND_NS;
  }
}
