package dev.varve.model;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a database.
 *
 * @param forks the restores that it descends from, oldest first. The last one made it
 */
public record DatabaseInfo(UUID id, List<Fork> forks) {
  /**
   * Where a restored database left its parent. The parent's transactions after {@code t}, and the
   * dates after {@code settledMicros} up to {@code restoredMicros}, are lost, but for those that an
   * import has gone on past.
   */
  public record Fork(UUID parent, long t, long settledMicros, long restoredMicros) {}

  /** Identifies a database that was created empty. */
  public DatabaseInfo(UUID id) {
    this(id, List.of());
  }

  /** Returns where this history left an ancestor's, or null if that database is no ancestor. */
  public @Nullable Fork forkFrom(UUID ancestor) {
    return forks.stream().filter(fork -> fork.parent.equals(ancestor)).findAny().orElse(null);
  }

  /** Returns the last date that a restore has lost, or {@link Position#NEVER}. */
  public long lastLostMicros() {
    return forks.stream().mapToLong(Fork::restoredMicros).max().orElse(Position.NEVER);
  }

  /** Returns the identity of a database that is restored from a backup of this one. */
  public DatabaseInfo restoredAs(UUID child, Position backupEnd, long restoredMicros) {
    Fork fork = new Fork(id, backupEnd.t(), backupEnd.settledMicros(), restoredMicros);
    return new DatabaseInfo(child, Stream.concat(forks.stream(), Stream.of(fork)).toList());
  }
}
