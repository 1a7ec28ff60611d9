package dev.varve.feed;

import dev.varve.feed.RelayProtocol.Status;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import java.util.BitSet;

/**
 * What a relay publishes at once in its {@link CacheFile}, after each batch of transactions.
 *
 * @param status every record is complete up to its t
 * @param epoch a bucket of an earlier one counts as empty
 * @param schemaT the last transaction that changed the schema
 * @param newsEnd how many bytes of news have ever been written. They end at the status's t
 * @param topics those whose changes the news lists. Never changed
 * @param topicsAfterT it has listed all of them since this transaction
 * @param accessVersion see {@link dev.varve.runtime.AccessVersion}
 */
public record FileHeader(
    Status status,
    int epoch,
    long schemaT,
    long newsEnd,
    BitSet topics,
    long topicsAfterT,
    long accessVersion) {
  public long t() {
    return status.position().t();
  }

  public void write(ByteWriter out) {
    RelayProtocol.writeStatus(out, status);
    out.writeVarLong(epoch).writeVarLong(schemaT).writeVarLong(newsEnd);
    out.writeBytes(topics.toByteArray()).writeVarLong(topicsAfterT).writeVarLong(accessVersion);
  }

  public static FileHeader read(ByteReader in) {
    return new FileHeader(
        RelayProtocol.readStatus(in),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong(),
        BitSet.valueOf(in.readBytes()),
        in.readVarLong(),
        in.readVarLong());
  }
}
