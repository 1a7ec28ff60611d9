package dev.varve.index.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Network;
import dev.varve.storage.Block;
import java.util.List;

/**
 * Consecutive transactions, and the tree of all those before them.
 *
 * <pre>
 * key     = t:i64
 * payload = "VLOG" version:u8 length:varint zstd(frontier count:varint (length:varint frame)*)
 * </pre>
 *
 * <p>Storage checksums each block. The tree goes further: it ties each block to the one before.
 */
public record LogBlock(Frontier before, List<Frame> frames) {
  private static final int MAGIC = 0x564C4F47;
  private static final int VERSION = 1;
  private static final int ZSTD_LEVEL = 3;
  private static final int MAX_LENGTH = 2 * Network.MAX_MESSAGE;
  private static final Codec<LogBlock> CODEC = Codec.of(LogBlock.class);

  public LogBlock {
    long t = before.size();
    for (Frame frame : frames) {
      if (frame.t() != ++t) {
        throw VarveException.corrupt("transaction " + frame.t() + " stands in the place of " + t);
      }
    }
  }

  static byte[] key(long t) {
    return new ByteWriter(Long.BYTES).writeLong(t).toArray();
  }

  static ByteWriter header() {
    return new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
  }

  /** Tells whether a block is one of a stretch's directory, which have only keys. */
  public static boolean isDirectoryEntry(Block block) {
    return block.payload().length == header().size();
  }

  public long lastT() {
    return before.size() + frames.size();
  }

  Block encode(int number) {
    byte[] plain = CODEC.encode(this);
    ByteWriter out = header().writeVarLong(plain.length).writeRaw(Zstd.compress(plain, ZSTD_LEVEL));
    return new Block(number, key(before.size() + 1), key(lastT()), out.toArray());
  }

  public static LogBlock decode(Block block) {
    ByteReader in = new ByteReader(block.payload());
    if (in.readInt() != MAGIC) {
      throw VarveException.corrupt("block " + block.number() + " is not part of a sealed log");
    }
    int version = in.readByte();
    if (version != VERSION) {
      throw VarveException.corrupt(
          "the sealed log has format " + version + ", and this release reads " + VERSION);
    }
    int length = in.readVarInt();
    if (length > MAX_LENGTH) {
      throw VarveException.corrupt("a block of the sealed log claims " + length + " bytes");
    }
    try {
      return CODEC.decode(Zstd.decompress(in.readRaw(in.remaining()), length));
    } catch (ZstdException e) {
      throw new VarveException(
          ErrorCode.CORRUPT, "a block of the sealed log does not decompress: " + e.getMessage(), e);
    }
  }
}
