package dev.varve.runtime.flow;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.runtime.WeightedSemaphore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A node's one bound on the large replies that it is making. The network counts them once they are
 * encoded. Thread-safe.
 */
public final class ReplyRoom {
  /** From the disk to the encoded reply, the same bytes are held up to so many times. */
  private static final int COPIES = 6;

  /** Callers wait for four or five seconds, and the reply has yet to be made. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** Work that never ends, as on a hung disk, must not keep the room for good. */
  private static final Duration LONGEST_WORK = Duration.ofSeconds(30);

  private final Host host;
  private final WeightedSemaphore room;

  private ReplyRoom(Host host) {
    this.host = host;
    room = new WeightedSemaphore(host.heapBytes() / 4 / COPIES);
  }

  public static ReplyRoom of(Host host) {
    return host.shared(ReplyRoom.class, () -> new ReplyRoom(host));
  }

  /** Tells whether a reply of so many bytes needs room. */
  public static boolean isNeededFor(long bytes) {
    return bytes >= Network.LARGE_MESSAGE;
  }

  /**
   * Makes a reply of about so many bytes once there is room, or fails as overloaded. It keeps the
   * room while the result's callbacks encode it.
   *
   * @param ahead whether it goes before those that are waiting
   */
  public <T> CompletableFuture<T> make(
      long bytes, boolean ahead, Supplier<CompletableFuture<T>> work) {
    if (!isNeededFor(bytes)) {
      return work.get();
    }
    CompletableFuture<Unit> turn = room.enter(bytes, ahead);
    Timer timer =
        host.schedule(
            LONGEST_WAIT,
            () ->
                turn.completeExceptionally(
                    VarveException.shed(host.name() + " is making too many large replies")));
    CompletableFuture<T> result = new CompletableFuture<>();
    turn.thenCompose(unused -> host.within(LONGEST_WORK, work.get(), this::stuck))
        .whenComplete((reply, failure) -> {
          timer.cancel();
          try {
            if (failure == null) {
              result.complete(reply);
            } else {
              result.completeExceptionally(failure);
            }
          } finally {
            room.leave(turn.isCompletedExceptionally() ? 0 : bytes);
          }
        });
    return result;
  }

  private VarveException stuck() {
    return new VarveException(ErrorCode.UNAVAILABLE, host.name() + " took too long over a reply");
  }
}
