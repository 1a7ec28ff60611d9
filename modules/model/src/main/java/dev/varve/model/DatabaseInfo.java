package dev.varve.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a database.
 *
 * @param fork where it left its parent, if it was restored from a backup
 */
public record DatabaseInfo(UUID id, @Nullable Fork fork) {
  /**
   * Where a restored database left its parent. The parent's transactions after {@code t}, and the
   * dates after {@code settledMicros} up to {@code restoredMicros}, are lost.
   */
  public record Fork(UUID parent, long t, long settledMicros, long restoredMicros) {}
}
