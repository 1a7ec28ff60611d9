package dev.varve.index.root;

import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The highest transaction number that any ancestor of a restored database has given, if the
 * operator who restored it knew that. It is a ref of its own, of 8 bytes, big-endian.
 */
public final class ParentEnd {
  public static final long UNKNOWN = Long.MAX_VALUE;

  private static final String REF = "parent-end";

  private ParentEnd() {}

  public static CompletableFuture<Long> peek(RefReader refs) {
    return refs.peek(REF).thenApply(ParentEnd::decode);
  }

  /** As {@link #peek}, from a quorum. */
  public static CompletableFuture<Long> read(Refs refs) {
    return refs.read(REF).thenApply(ParentEnd::decode);
  }

  private static long decode(RefReader.Ref ref) {
    return ref.version() == 0 ? UNKNOWN : ByteBuffer.wrap(ref.bytes()).getLong();
  }

  /**
   * Replaces whatever an interrupted restore wrote. Returns false if another writer came between.
   */
  public static CompletableFuture<Boolean> write(Refs refs, long lastT) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(lastT).array();
    return refs.read(REF).thenCompose(ref -> refs.compareAndSet(REF, ref.version(), bytes));
  }
}
