package dev.varve.quorum.protocol;

import dev.varve.model.Batch;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One append. A watermark has no frames and leaves the hash as it was, so that a log need keep only
 * its last one.
 *
 * @param after the position that it follows
 * @param frames each with its length before it
 */
public record LogRecord(Position after, long previousHash, Mark mark, byte[] frames) {
  public static LogRecord watermark(Mark mark) {
    return new LogRecord(mark.position(), mark.hash(), mark, new byte[0]);
  }

  public static LogRecord of(Mark previous, Batch batch) {
    if (batch.frames().isEmpty()) {
      return watermark(new Mark(previous.epoch(), batch.end(), previous.hash()));
    }
    ByteWriter out =
        new ByteWriter(Math.toIntExact(batch.size() + 5L * batch.frames().size() + 10));
    batch.frames().forEach(frame -> out.writeBytes(frame.bytes()));
    byte[] frames = out.toArray();
    long hash = hash(previous.hash(), previous.epoch(), batch.end().t(), frames);
    return new LogRecord(
        previous.position(),
        previous.hash(),
        new Mark(previous.epoch(), batch.end(), hash),
        frames);
  }

  public boolean isWatermark() {
    return frames.length == 0;
  }

  /** Tells whether the frames are those that the writer hashed. */
  public boolean isIntact() {
    return isWatermark() || mark.hash() == hash(previousHash, mark.epoch(), mark.t(), frames);
  }

  public void verify() {
    if (!isIntact()) {
      throw VarveException.corrupt("the record that ends at " + mark + " fails its hash");
    }
  }

  public List<Frame> decode() {
    List<Frame> decoded = new ArrayList<>();
    for (ByteReader in = new ByteReader(frames); in.remaining() > 0; ) {
      decoded.add(new Frame(in.readBytes()));
    }
    return decoded;
  }

  /** An epoch and a t name one record, so a checksum of the frames is enough of them to hash. */
  private static long hash(long previousHash, long epoch, long t, byte[] frames) {
    CRC32C crc = new CRC32C();
    crc.update(frames);
    ByteWriter named = new ByteWriter(32);
    named.writeLong(previousHash).writeLong(epoch).writeLong(t).writeLong(crc.getValue());
    return new ByteReader(Hash.of(named.buffer()).bytes()).readLong();
  }
}
