package dev.varve.feed;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Position;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.EnumSet;

/**
 * What a peer chooses its relay by.
 *
 * @param clockNs the relay's monotonic clock
 * @param upToDate whether it has reached the position that it was asked about
 * @param warm whether it has loaded the recently written families
 * @param filling whether it is loading them, and has lately got some
 * @param queuedNs how long calls have lately waited before it came to them, on average
 */
public record RelayLoad(
    long clockNs, boolean upToDate, boolean warm, boolean filling, long queuedNs) {
  /** A relay that lacks the position waits a moment for it. The call is never shed. */
  public static final Rpc<Position, RelayLoad> ASK =
      new Rpc<>(
          "relay.state",
          EnumSet.allOf(Role.class),
          Codec.of(RelayProtocol::writePosition, RelayProtocol::readPosition),
          Codec.of(RelayLoad::write, RelayLoad::read));

  private static void write(ByteWriter out, RelayLoad load) {
    out.writeLong(load.clockNs).writeByte(load.upToDate ? 1 : 0).writeByte(load.warm ? 1 : 0);
    out.writeByte(load.filling ? 1 : 0).writeVarLong(load.queuedNs);
  }

  private static RelayLoad read(ByteReader in) {
    return new RelayLoad(
        in.readLong(),
        in.readByte() != 0,
        in.readByte() != 0,
        in.readByte() != 0,
        in.readVarLong());
  }
}
