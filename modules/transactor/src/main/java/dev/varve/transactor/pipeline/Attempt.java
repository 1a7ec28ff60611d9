package dev.varve.transactor.pipeline;

import dev.varve.model.Ids;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Draft;
import dev.varve.tx.rules.Plan;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One sending of a request, on its way through the pipeline. One stage at a time owns it. */
public final class Attempt implements Applier.Work {
  /** Why an attempt failed, where its error does not say. */
  enum Fate {
    /** Its error says it all. */
    PLAIN,
    /** Its ticket or the list of tokens was too old. */
    HANDED_BACK,
    /** Its key was refused after its caller had asked. */
    OVERTAKEN
  }

  /** By then a sender with the default timeout is about to give up. */
  static final long ABANDONED_NS = Duration.ofSeconds(4).toNanos();

  final EncodedRequest request;

  /** Becomes an admin once an admin's token that came with it has been checked. */
  public Author author;

  final Origin origin;
  final CompletableFuture<TxResult> reply = new CompletableFuture<>();

  /** Follows {@link #reply} once the attempt holds nothing, so that its key is free again. */
  CompletableFuture<TxResult> released = reply;

  /** The request as it was read against a recent database, unless that failed. */
  public @Nullable Plan plan;

  /** What an early rehearsal left in the place of a plan. */
  @Nullable Draft draft;

  /** The entity of the transaction that has this key, or {@link Ids#NONE}. */
  long saved = Ids.NONE;

  /** The answer, unless the key turns out to be saved. */
  public @Nullable VarveException refusal;

  Sending sending = Sending.PLAIN;

  /** Whether the serial stage has found that it needs its admin's token checked. */
  boolean wantsAdmin;

  /** Takes it when the serial stage has sent it back. */
  MissedTurns.Preparer preparer = (_, _) -> {};

  /** The rules' verdict, if that took so long that a resend must not start the work again. */
  @Nullable VarveException slowVerdict;

  Fate fate = Fate.PLAIN;

  /** Tells whether its import's session has ended, so that preparing it would be wasted. */
  BooleanSupplier isDropped = () -> false;

  /** Whether to find out all that refusing it takes. An import's does so only once it must. */
  boolean mayBeRefused;

  /** Whether its key has been refused, if that was looked up. */
  RefusalGuard.@Nullable Past past;

  /** The last of the {@link Refusals} that must be stored before it is answered. */
  long refusalNumber;

  /** When it was first worked on, was ready for the serial stage, and left that stage. */
  OptionalLong startedNs = OptionalLong.empty();

  OptionalLong preparedNs = OptionalLong.empty();
  OptionalLong judgedNs = OptionalLong.empty();

  /** The last moment at which a refusal would still reach its caller, if that is known. */
  OptionalLong refuseByNs = OptionalLong.empty();

  /** When it joined the queue that it is in. */
  long queuedNs;

  long arrivedNs;

  /** Completes once it needs no further turn. */
  final CompletableFuture<Unit> judged = new CompletableFuture<>();

  /** Completes once the serial stage takes it, if it found a long queue there. */
  @Nullable CompletableFuture<Unit> taken;

  /** Whether it came behind others that change its family, which no faster writer would mend. */
  boolean waitedForFamily;

  /** Where it is counted until it is answered. Guarded by this. */
  private @Nullable Backlog backlog;

  /** Set if the request's body was let go. */
  private final OptionalLong keptDigest;

  public Attempt(EncodedRequest request, Author author, Origin origin) {
    this.origin = origin;
    this.request = request;
    this.author = author;
    this.keptDigest = OptionalLong.empty();
  }

  /** Makes an attempt that keeps only what it takes to recognise a retry. */
  Attempt(EncodedRequest request, VarveException refusal) {
    this.request = new EncodedRequest(request.key(), new byte[0]);
    this.author = new Author("", false);
    this.origin = new Origin.Numbered(0);
    this.refusal = refusal;
    this.keptDigest = OptionalLong.of(request.digest());
  }

  /**
   * Tells whether its caller's time, or what an overload allows, has run out in its present queue.
   * Slow work goes on, since a resend waits for it.
   */
  boolean isAbandoned(long nowNs) {
    long byNs = refuseByNs.orElse(nowNs);
    boolean isLate =
        (nowNs - byNs > 0 && byNs - queuedNs > 0)
            || (nowNs - queuedNs > Backlog.SHORT_NS && isOverdue(nowNs));
    return nowNs - queuedNs > ABANDONED_NS || (isLate && (plan == null || !plan.wasSlow()));
  }

  private synchronized boolean isOverdue(long nowNs) {
    return backlog != null && backlog.isOverdue(queuedNs, nowNs);
  }

  /** Starts to count it in a backlog that it has joined. */
  synchronized void countIn(Backlog joined) {
    backlog = joined;
  }

  /** Has it counted in another backlog from now on, or returns false if that one refuses it. */
  synchronized boolean moveTo(Backlog next, long nowNs) {
    if (backlog == null) {
      return true;
    }
    boolean hasJoined = next.join(nowNs);
    backlog.leave(true, nowNs);
    backlog = hasJoined ? next : null;
    return hasJoined;
  }

  synchronized void leaveBacklog(boolean wasServed, long nowNs) {
    if (backlog != null) {
      backlog.leave(wasServed, nowNs);
      backlog = null;
    }
  }

  @Nullable Draft lastDraft() {
    return plan == null ? draft : plan.draft();
  }

  boolean hasUncheckedToken() {
    return !author.admin() && sending.adminCheck() != null;
  }

  long digest() {
    return keptDigest.orElseGet(request::digest);
  }
}
