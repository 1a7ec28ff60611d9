package dev.varve.index.refusal;

import com.github.luben.zstd.Zstd;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;

/** Compressed bytes, after their plain length as a varint. */
public final class Packing {
  private Packing() {}

  public static byte[] pack(byte[] plain) {
    return new ByteWriter().writeVarLong(plain.length).writeRaw(Zstd.compress(plain, 1)).toArray();
  }

  public static byte[] unpack(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    int length = in.readVarInt();
    return Zstd.decompress(in.readRaw(in.remaining()), length);
  }
}
