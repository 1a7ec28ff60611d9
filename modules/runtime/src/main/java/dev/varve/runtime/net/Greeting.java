package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Era;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import java.util.UUID;

/** What the two ends of a {@link Wire} must have in common, which each says first. */
public record Greeting(UUID database, Era era) {
  static final int REVOKED = 0x52564B44;

  private static final int MAGIC = 0x56525645;
  private static final int VERSION = 1;

  ByteWriter write(ByteWriter out) {
    return out.writeInt(MAGIC)
        .writeByte(VERSION)
        .writeLong(database.getMostSignificantBits())
        .writeLong(database.getLeastSignificantBits())
        .writeLong(era.number());
  }

  /**
   * Returns the other end with its era. Throws unless it accepts this one, and is of the same
   * database and era.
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
    long theirEra = in.remaining() == 0 ? Era.ANY.number() : in.readLong();
    if (sender.role() != Role.PEER) {
      era.hear(theirEra);
    }
    era.require(theirEra, "it");
    return new Network.Caller(sender.name(), sender.role(), theirEra);
  }
}
