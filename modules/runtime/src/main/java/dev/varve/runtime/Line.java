package dev.varve.runtime;

import org.jspecify.annotations.Nullable;

/**
 * One caller's way to a node, for a call that changes nothing. It sets no timer: whoever wants a
 * limit has another thread {@link #cut} it.
 */
public interface Line extends AutoCloseable {
  /** What a connection carries. Its greeting says so, and a relay serves each kind apart. */
  enum Kind {
    /** Any calls, many at once. */
    SHARED,
    CLAIMS,
    LISTS
  }

  /** The lines of one kind to one node. Thread-safe. */
  interface Pool {
    /** Returns a line for one call, at once. */
    Line take();
  }

  /**
   * Makes a call and waits for its reply. It fails as {@link Network#call} does, and as timed out
   * if the thread is interrupted.
   *
   * @return null if the line was cut, or broke. An idle one may have broken long ago, so that says
   *     nothing of the node
   */
  <Q, R> @Nullable R call(Rpc<Q, R> rpc, Q request);

  /** Ends the present or next call. Any thread may do this, until the line is closed. */
  void cut();

  /** Gives the line back. */
  @Override
  void close();
}
