package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Era;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What the two ends of a {@link Wire} must have in common, which each says first. */
public record Greeting(UUID database, Era era, Acquaintances known) {
  static final int REVOKED = 0x52564B44;

  private static final int MAGIC = 0x56525645;
  private static final int VERSION = 1;

  /** The 7 of 0.7.0. It comes last, where 0.6.0 passes over it. */
  private static final int RELEASE = 7;

  private static final int FOR_CLAIMS = 1;

  private static final int ERA_AND_ORIGIN_BYTES = 3 * Long.BYTES;
  private static final UUID UNKNOWN = new UUID(0, 0);

  ByteWriter write(ByteWriter out) {
    UUID origin = Objects.requireNonNullElse(known.origin(), UNKNOWN);
    return out.writeInt(MAGIC)
        .writeByte(VERSION)
        .writeLong(database.getMostSignificantBits())
        .writeLong(database.getLeastSignificantBits())
        .writeLong(era.number())
        .writeLong(origin.getMostSignificantBits())
        .writeLong(origin.getLeastSignificantBits())
        .writeByte(RELEASE);
  }

  /**
   * Returns the other end with its era. Throws unless it accepts this one, and is of the same
   * database and era, and of this release or the one before.
   */
  Network.Caller check(ByteReader in, Network.Caller sender) {
    int magic = in.readInt();
    if (magic == REVOKED) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "it refuses these credentials, which have been revoked");
    }
    if (magic != MAGIC || in.readByte() != VERSION) {
      throw VarveException.invalid("it speaks another version of the protocol");
    }
    UUID theirs = new UUID(in.readLong(), in.readLong());
    if (!theirs.equals(database)) {
      throw VarveException.invalid("it belongs to database " + theirs + ", not " + database);
    }
    if (in.remaining() < ERA_AND_ORIGIN_BYTES) {
      throw VarveException.invalid(
          "it runs Varve 0.5.0 or earlier, and this release speaks only to 0.6.0 and itself: upgrade "
              + sender.name());
    }
    long theirEra = in.readLong();
    UUID said = new UUID(in.readLong(), in.readLong());
    boolean isPrevious = in.remaining() == 0;
    UUID origin = said.equals(UNKNOWN) ? null : said;
    if (sender.role() == Role.STORAGE) {
      if (origin != null && era.number() >= 0) {
        known.belongTo(origin);
      }
      known.note(sender.name(), !admits(origin));
    }
    require(origin);
    if (sender.role() != Role.PEER) {
      era.hear(theirEra);
    }
    era.require(theirEra, "it");
    return new Network.Caller(
        sender.name(), sender.role(), theirEra, origin, isPrevious, sender.isRevoked());
  }

  /** Reads what is left of a caller's greeting after {@link #check}. */
  static boolean isForClaims(ByteReader rest) {
    return rest.remaining() >= 2 && rest.buffer()[rest.position() + 1] == FOR_CLAIMS;
  }

  /** Throws if the other end is of another database, which this one may have learnt only since. */
  void require(@Nullable UUID origin) {
    if (!admits(origin)) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "the cluster has been given a database twice: it belongs to %s, and this node to %s"
              .formatted(origin, known.origin()));
    }
  }

  private boolean admits(@Nullable UUID origin) {
    UUID own = known.origin();
    return origin == null || own == null || own.equals(origin);
  }
}
