package dev.varve.peer.write;

import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.TxProtocol;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the writes that a peer has out, once the writer has refused one for being behind. Its
 * owner guards it.
 *
 * <p>A refusal costs the writer a part of what a commit does, so callers who keep sending would
 * take all of its time. Each refusal here takes a place away, and five answers or a fifth of a
 * second give one back. So the writer refuses about one write in six, however many are made. The
 * rest are held, and the newest goes first, since an old one's caller is about to give up.
 */
final class SendWindow<W> {
  private static final double EARNED_PER_ANSWER = 0.2;
  private static final double EARNED_PER_SECOND = 5;

  private final LongSupplier clockNs;
  private final SequencedSet<W> held = new LinkedHashSet<>();
  private double places = Double.POSITIVE_INFINITY;
  private long refusedNs;
  private int out;

  SendWindow(LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.refusedNs = clockNs.getAsLong();
  }

  /** Lets a new write out, or holds it and returns false. */
  boolean enter(W write) {
    if (out + 1 > places()) {
      held.add(write);
      return false;
    }
    out++;
    return true;
  }

  boolean holds(W write) {
    return held.contains(write);
  }

  /** Lets out one that was held, if there is a place for it. */
  @Nullable W next() {
    if (held.isEmpty() || out + 1 > places()) {
      return null;
    }
    out++;
    return held.removeLast();
  }

  /** Takes how a write has ended. */
  void leave(W write, @Nullable Throwable failure) {
    if (held.remove(write)) {
      return;
    }
    VarveException e = failure == null ? null : VarveException.from(failure);
    if (e == null || e instanceof ConflictException) {
      places += EARNED_PER_ANSWER;
    } else if (e.getMessage().equals(TxProtocol.WRITER_IS_BEHIND)) {
      places = Math.max(0, Math.min(places(), out) - 1);
      refusedNs = clockNs.getAsLong();
    }
    out--;
  }

  private double places() {
    return places + EARNED_PER_SECOND * (clockNs.getAsLong() - refusedNs) / 1e9;
  }
}
