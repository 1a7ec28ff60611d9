package dev.varve.model;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a database.
 *
 * @param lineage every change of identity that led to it, oldest first. The last one made it. See
 *     {@link #forks} for those that lost anything
 */
public record DatabaseInfo(UUID id, List<Fork> lineage) {
  /** The t of a step from a cluster's identity to that of the database which was put into it. */
  private static final long DRAWN = -1;

  /**
   * Where a restored or recovered database left its parent. The parent's transactions after {@code
   * t}, and the dates after {@code settledMicros} up to {@code restoredMicros}, are lost, but for
   * those that an import has gone on past.
   */
  public record Fork(UUID parent, long t, long settledMicros, long restoredMicros) {}

  /** Identifies a database that was created empty. */
  public DatabaseInfo(UUID id) {
    this(id, List.of());
  }

  /** Returns the restores and recoveries that it descends from, oldest first. */
  public List<Fork> forks() {
    return lineage.isEmpty() ? lineage : lineage.stream().filter(step -> step.t != DRAWN).toList();
  }

  /**
   * Returns this database under an identity of its own, in place of its cluster's. An image of the
   * cluster's files may have been used to make another.
   */
  public DatabaseInfo drawn(RandomGenerator random) {
    long version4 = (random.nextLong() & ~0xF000L) | 0x4000L;
    UUID own = new UUID(version4, Long.MIN_VALUE | (random.nextLong() >>> 2));
    return after(new Fork(id, DRAWN, Position.NEVER, Position.NEVER), own);
  }

  private DatabaseInfo after(Fork step, UUID child) {
    return new DatabaseInfo(child, Stream.concat(lineage.stream(), Stream.of(step)).toList());
  }

  /** Returns where this history left an ancestor's, or null if that database is no ancestor. */
  public @Nullable Fork forkFrom(UUID ancestor) {
    for (Fork fork : lineage) {
      if (fork.t != DRAWN && fork.parent.equals(ancestor)) {
        return fork;
      }
    }
    return null;
  }

  /** Returns the last date that a restore has lost, or {@link Position#NEVER}. */
  public long lastLostMicros() {
    return lineage.stream().mapToLong(Fork::restoredMicros).max().orElse(Position.NEVER);
  }

  /** Returns the identity of a database that is restored from a backup of this one. */
  public DatabaseInfo restoredAs(UUID child, Position backupEnd, long restoredMicros) {
    return after(new Fork(id, backupEnd.t(), backupEnd.settledMicros(), restoredMicros), child);
  }

  /**
   * Returns the identity that this database takes when a recovery forks it in its place. The new id
   * shows that: its first half is a hash of its parent's, and its last 32 bits are the era.
   */
  public DatabaseInfo recoveredAs(long era, int salt, Position end, long recoveredMicros) {
    UUID child = new UUID(heirOf(id), Long.MIN_VALUE | (long) (salt >>> 2) << 32 | era);
    return upTo(end).restoredAs(child, end, recoveredMicros);
  }

  /** Returns this identity for a log that is cut short, perhaps even before an earlier fork. */
  public DatabaseInfo upTo(Position end) {
    List<Fork> kept =
        lineage.stream()
            .map(fork ->
                new Fork(
                    fork.parent,
                    Math.min(fork.t, end.t()),
                    Math.min(fork.settledMicros, end.settledMicros()),
                    fork.restoredMicros))
            .toList();
    return new DatabaseInfo(id, kept);
  }

  /** Returns the era of its cluster that this database belongs to: 0 until the first recovery. */
  public long era() {
    return isRecovered() ? (int) id.getLeastSignificantBits() : 0;
  }

  /**
   * Returns this identity as cluster files, segments and signatures have it. They know of restores,
   * and not of recoveries or {@link #drawn} identities.
   */
  public DatabaseInfo stored() {
    if (lineage.isEmpty()) {
      return this;
    }
    Fork last = lineage.getLast();
    DatabaseInfo parent =
        new DatabaseInfo(last.parent, lineage.subList(0, lineage.size() - 1)).stored();
    return isRecovered() || last.t == DRAWN
        ? parent
        : parent.restoredAs(
            id, new Position(last.t, last.settledMicros, true), last.restoredMicros);
  }

  /** Returns the identity with which it was put into its cluster, which no recovery changes. */
  public UUID origin() {
    return isRecovered()
        ? new DatabaseInfo(lineage.getLast().parent, lineage.subList(0, lineage.size() - 1))
            .origin()
        : id;
  }

  private boolean isRecovered() {
    return !lineage.isEmpty() && id.getMostSignificantBits() == heirOf(lineage.getLast().parent);
  }

  private static long heirOf(UUID parent) {
    byte[] name = parent.toString().getBytes(StandardCharsets.US_ASCII);
    return UUID.nameUUIDFromBytes(name).getMostSignificantBits();
  }
}
