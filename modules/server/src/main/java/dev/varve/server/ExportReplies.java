package dev.varve.server;

import dev.varve.api.Export;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns exports into replies. A large one is encoded as its client reads, and counts as in progress
 * until then, since it stays in memory. Thread-safe.
 */
final class ExportReplies {
  private static final int MAX_AT_ONCE = 2;
  private static final long SMALL_BYTES = 1 << 20;

  private final Semaphore slots = new Semaphore(MAX_AT_ONCE);

  Object reply(Supplier<Export> gather) {
    if (!slots.tryAcquire()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this peer is making or sending " + MAX_AT_ONCE + " exports already: try again");
    }
    boolean held = false;
    try {
      Export export = gather.get();
      held = frames(export).mapToLong(frame -> frame.bytes().length).sum() > SMALL_BYTES;
      return held
          ? new LongReply((_, out) -> export.writeJson(out), Format.JSON, slots::release)
          : new Route.Document(Format.JSON.mediaType(), export.toJson());
    } finally {
      if (!held) {
        slots.release();
      }
    }
  }

  private static Stream<Frame> frames(Export export) {
    Export.Attestation attested = export.attestation();
    return Stream.concat(
        export.transactions().stream().map(Export.Inclusion::frame),
        attested == null ? Stream.empty() : attested.excerpts().stream());
  }
}
