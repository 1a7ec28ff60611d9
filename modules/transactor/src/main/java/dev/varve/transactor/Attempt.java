package dev.varve.transactor;

import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.tx.EncodedRequest;
import dev.varve.tx.Plan;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One sending of a request, on its way through the pipeline. One stage at a time owns it. */
final class Attempt {
  final EncodedRequest request;
  final String author;
  final CompletableFuture<TxResult> reply;

  /** The request as it was read against a recent database, unless that failed. */
  @Nullable Plan plan;

  /** The answer, unless the key turns out to be saved. */
  @Nullable VarveException refusal;

  /** Set if the request's body was let go. */
  private final OptionalLong keptDigest;

  Attempt(EncodedRequest request, String author, CompletableFuture<TxResult> reply) {
    this.request = request;
    this.author = author;
    this.reply = reply;
    this.keptDigest = OptionalLong.empty();
  }

  /** Makes an attempt that keeps only what it takes to recognise a retry. */
  Attempt(EncodedRequest request, VarveException refusal, CompletableFuture<TxResult> reply) {
    this.request = new EncodedRequest(request.key(), new byte[0]);
    this.author = "";
    this.reply = reply;
    this.refusal = refusal;
    this.keptDigest = OptionalLong.of(request.digest());
  }

  long digest() {
    return keptDigest.orElseGet(request::digest);
  }
}
