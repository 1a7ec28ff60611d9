package dev.varve.transactor.pipeline;

import dev.varve.model.VarveException;
import dev.varve.tx.protocol.TxProtocol;

/**
 * Decides which requests enter the pipeline, and when: by their bytes, and by the {@link Backlog}
 * of those that are unanswered. Thread-safe.
 *
 * <p>Once novelty has half of its memory, requests are spaced out to a rate that would use up the
 * rest in {@link #HORIZON_NS}. The rate thus falls smoothly until it matches the indexer's. A
 * request that would wait too long is shed.
 */
@SuppressWarnings("StaticAssignmentOfThrowable") // They have no stack traces.
final class Admission {
  /** What is decided of one request. */
  sealed interface Verdict {}

  /** It goes ahead after a delay, and holds so many bytes of the budget. */
  record Admit(long delayNs, long bytes) implements Verdict {}

  /** Only its key is looked at: it is refused unless an earlier attempt was saved. */
  record Shed(VarveException refusal) implements Verdict {}

  /** There is no room even for that. */
  record Drop() implements Verdict {}

  static final VarveException BEHIND = VarveException.shed(TxProtocol.WRITER_IS_BEHIND);

  static final VarveException INDEXING_IS_BEHIND =
      VarveException.shed("indexing has fallen behind: check that an indexer is running");

  private static final VarveException NO_ROOM =
      VarveException.shed("the transactor has no room now for so large a request");

  /** That a larger request does not fit says nothing of other writes. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final long HORIZON_NS = 8_000_000_000L;
  private static final long LONGEST_DELAY_NS = 1_000_000_000L;

  /** What a request costs besides its bytes. */
  static final int OVERHEAD_BYTES = 512;

  private static final int MOST_SHED = 16_384;

  final Backlog backlog;
  private final TransactorConfig config;
  private volatile long queuedBytes;
  private int shed;
  private long nextTurnNs;

  Admission(TransactorConfig config, Backlog backlog, long nowNs) {
    this.config = config;
    this.backlog = backlog;
    this.nextTurnNs = nowNs;
  }

  /** Admits a call of an import, which waits for novelty by itself, or throws. */
  synchronized Admit admitLoad(long bytes) {
    if (isFull(bytes)) {
      throw BEHIND;
    }
    queuedBytes += bytes;
    return new Admit(0, bytes);
  }

  /** One that is admitted has joined {@link #backlog}. */
  synchronized Verdict admit(int requestBytes, long noveltyBytes, long limitBytes, long nowNs) {
    long bytes = (long) requestBytes + OVERHEAD_BYTES;
    long room = limitBytes - noveltyBytes;
    boolean paced = room < limitBytes / 2;
    long delayNs = paced ? Math.max(0, nextTurnNs - nowNs) : 0;
    if (room <= 0 || delayNs > LONGEST_DELAY_NS) {
      return shed(INDEXING_IS_BEHIND);
    }
    if (isFull(bytes)) {
      if (requestBytes > SMALL_BYTES) {
        return shed(NO_ROOM);
      }
      backlog.overflowed(nowNs);
      return shed(BEHIND);
    }
    if (!backlog.join(nowNs)) {
      return shed(BEHIND);
    }
    queuedBytes += bytes;
    long turnNs =
        paced ? (long) Math.min(LONGEST_DELAY_NS, (double) HORIZON_NS * requestBytes / room) : 0;
    nextTurnNs = nowNs + delayNs + turnNs;
    return new Admit(delayNs, bytes);
  }

  /** Gives back what a request held, once it is answered. */
  synchronized void release(Verdict verdict) {
    switch (verdict) {
      case Admit admit -> queuedBytes -= admit.bytes();
      case Shed _ -> shed--;
      case Drop _ -> {}
    }
  }

  long queuedBytes() {
    return queuedBytes;
  }

  private boolean isFull(long bytes) {
    return queuedBytes > 0 && queuedBytes + bytes > config.queuedBytes();
  }

  private Verdict shed(VarveException refusal) {
    if (shed == MOST_SHED) {
      return new Drop();
    }
    shed++;
    return new Shed(refusal);
  }
}
