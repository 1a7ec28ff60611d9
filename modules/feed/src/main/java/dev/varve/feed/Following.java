package dev.varve.feed;

import dev.varve.model.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A database that keeps up with what has committed. Thread-safe. */
public interface Following extends AutoCloseable {
  /** Returns the newest value with its position. */
  Follower.View view();

  /**
   * Has {@link #view} brought up to date, if this follows only on demand. It waits for that only
   * briefly, and never fails.
   */
  default void refresh(Duration limit) {}

  Position position();

  /** Returns the transactor that was last heard to be writing. */
  @Nullable FeedWriter writer();

  /**
   * Completes once {@link #view} meets a goal, which may be never. To give up, complete the future.
   * Its callbacks must not block.
   */
  CompletableFuture<Position> when(Predicate<Position> goal);

  /** Takes note that a committed transaction is about to be waited for. Does not block. */
  default void expect(long t) {
    when(position -> position.t() >= t);
  }

  /** Blocks until {@link #view} has reached a position, or until time is up. */
  void await(Position goal, Duration limit);

  /** Returns where the runs that its reads use end. */
  long indexedT();

  /** Returns how many datoms follow those runs. */
  long noveltyDatoms();

  @Override
  void close();
}
