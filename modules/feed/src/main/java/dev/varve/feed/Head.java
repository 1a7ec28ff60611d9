package dev.varve.feed;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Position;

/**
 * How far a relay has got. It comes first in every reply to a peer, so a busy peer stays current
 * without asking. The era and the access list's version come with the connection and its frames.
 *
 * <pre>
 * head = t:varint settledMicros:i64 live:u8 lastFamily:varint schemaT:varint sharedT:varint
 * </pre>
 *
 * @param schemaT the last transaction that changed the schema
 * @param sharedT no later transaction up to the position wrote to family 0, which holds the schema,
 *     every entity with an ident, and the policy
 */
public record Head(Position position, long lastFamily, long schemaT, long sharedT) {
  public static Head read(ByteReader in) {
    return new Head(
        RelayProtocol.readPosition(in), in.readVarLong(), in.readVarLong(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    RelayProtocol.writePosition(out, position);
    out.writeVarLong(lastFamily).writeVarLong(schemaT).writeVarLong(sharedT);
  }
}
