package dev.varve.storage;

import java.util.concurrent.CompletableFuture;

/** Reads small named values without a quorum. */
public interface RefReader {
  /**
   * A ref's value.
   *
   * @param version rises with each change; 0, with no bytes, for a ref that was never set
   */
  record Ref(long version, byte[] bytes) {
    public static final Ref ABSENT = new Ref(0, new byte[0]);
  }

  /**
   * Returns a value that was committed at some time, usually the newest. One live copy is enough.
   */
  CompletableFuture<Ref> peek(String name);

  /** Returns the latest generation of the log group that the replies so far have shown. */
  default long generation() {
    return 0;
  }
}
