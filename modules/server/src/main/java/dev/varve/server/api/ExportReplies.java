package dev.varve.server.api;

import dev.varve.api.Export;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import dev.varve.server.reply.LongReply;
import dev.varve.server.route.Route;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Turns exports into replies. A large one is encoded as its client reads, and takes room until
 * then, since it stays in memory. Slow clients never take all the room. Thread-safe.
 */
public final class ExportReplies {
  private static final int SMALL_BYTES = 1 << 20;
  private static final int LARGEST_BYTES = 34 << 20;
  private static final int UNSENT_BYTES = 2 * LARGEST_BYTES;

  /** One that is being made counts as the largest that it can be. */
  private final Semaphore room = new Semaphore(UNSENT_BYTES + LARGEST_BYTES);

  private final Semaphore unsent = new Semaphore(UNSENT_BYTES);

  public Object reply(Supplier<Export> gather) {
    take(room, LARGEST_BYTES);
    int held = 0;
    try {
      Export export = gather.get();
      int bytes =
          Math.min(LARGEST_BYTES, export.frames().mapToInt(frame -> frame.bytes().length).sum());
      if (bytes <= SMALL_BYTES) {
        return new Route.Document(Format.JSON.mediaType(), export.toJson());
      }
      take(unsent, bytes);
      held = bytes;
      return new LongReply(
          (_, out) -> export.writeJson(out),
          Format.JSON,
          () -> {
            room.release(bytes);
            unsent.release(bytes);
          });
    } finally {
      room.release(LARGEST_BYTES - held);
    }
  }

  private static void take(Semaphore budget, int bytes) {
    if (!budget.tryAcquire(bytes)) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "this peer is making or sending too many exports: try again");
    }
  }
}
