package dev.varve.transactor.pipeline;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.SavedKeys;
import dev.varve.tx.rules.KeyIsSaved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Answers a request whose key is already saved, from the transaction's frame in the log. */
public final class Retries {
  private static final Duration DIGESTS_LIMIT = Duration.ofSeconds(2);

  private final Host host;
  private final CommittedFrames frames;
  private final LongAdder repeated;

  public Retries(Host host, StoredDatabase stored) {
    this.host = host;
    this.frames = new CommittedFrames(host, stored);
    this.repeated =
        host.metrics().counter("transactor_retries", "Requests whose key was already saved");
  }

  /** Returns the answer to a request when there is no telling what became of its key. */
  public static VarveException unknown(String cause) {
    return new VarveException(
        ErrorCode.UNKNOWN_OUTCOME,
        cause + ". The transaction may have been saved: send it again with its key");
  }

  /** Gives the first reply again, or says that the key was reused. Transaction t has committed. */
  void repeat(Attempt attempt, long t) {
    repeated.increment();
    frames
        .get(t)
        .thenCompose(first -> host.spawn(() -> firstReply(attempt, first)))
        .whenComplete((result, failure) -> {
          if (failure == null) {
            attempt.reply.complete(result);
          } else {
            VarveException e = VarveException.from(failure);
            attempt.reply.completeExceptionally(
                e instanceof ConflictException
                    ? e
                    : unknown("transaction " + t + " could not be read: " + e.getMessage()));
          }
        });
  }

  /** Answers an attempt that waited behind another with its key, which has been saved. */
  void repeat(Attempt attempt, Attempt earlier, TxResult saved) {
    host.spawn(() -> {
      if (attempt.digest() == earlier.digest()) {
        repeated.increment();
        attempt.reply.complete(saved);
      } else {
        repeat(attempt, saved.t());
      }
      return Unit.UNIT;
    });
  }

  /** Refuses each attempt whose key is saved with another request. Blocks. */
  void check(List<Attempt> attempts) {
    List<Attempt> saved = attempts.stream().filter(attempt -> attempt.saved != Ids.NONE).toList();
    // Each frame is let go as it arrives, since short requests may have become very long ones.
    List<CompletableFuture<Optional<ConflictException>>> reuses =
        saved.stream()
            .map(attempt ->
                frames
                    .get(Ids.t(attempt.saved))
                    .thenApply(first -> Optional.ofNullable(reuse(attempt, first))))
            .toList();
    repeated.add(saved.size());
    for (int i = 0; i < saved.size(); i++) {
      saved.get(i).refusal = host.await(reuses.get(i)).orElse(null);
    }
  }

  /** Takes committed transactions, or 0 for none. Blocks. */
  SavedKeys.Digests digests(long[] transactions) {
    List<SavedKeys.Saved> saved = new ArrayList<>();
    long startNs = host.nowNs();
    for (long t : transactions) {
      saved.add(new SavedKeys.Saved(t, t == 0 ? 0 : host.await(frames.get(t)).requestDigest()));
      if (host.nowNs() - startNs > DIGESTS_LIMIT.toNanos()) {
        break;
      }
    }
    return new SavedKeys.Digests(saved);
  }

  /** Takes a committed transaction. Blocks. */
  SavedKeys.Labels labels(long t) {
    return SavedKeys.Labels.of(host.await(frames.get(t)));
  }

  private static TxResult firstReply(Attempt attempt, Frame first) {
    ConflictException reuse = reuse(attempt, first);
    if (reuse != null) {
      throw reuse;
    }
    return TxResult.of(first);
  }

  private static @Nullable ConflictException reuse(Attempt attempt, Frame first) {
    return KeyIsSaved.reuse(attempt.request.key(), attempt.digest(), first);
  }
}
