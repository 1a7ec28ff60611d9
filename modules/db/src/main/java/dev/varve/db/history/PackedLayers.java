package dev.varve.db.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The form in which a relay keeps, saves and sends a {@link Layer}. A change to it needs a new name
 * for the peers' call, and new formats for the relay's files.
 *
 * <pre>
 * packed = head plainLength:varint zstdLength:varint plain zstd
 * </pre>
 *
 * <p>A family's first member is never compressed, since a list reads a few values of it from each
 * of many families.
 */
public final class PackedLayers {
  /** A smaller layer is soon merged and rewritten, and saves too little to pay for that. */
  public static final int LEAST_COMPRESSED_BYTES = 2560;

  private static final int LEVEL = 1;

  // As many contexts as have ever been in use at once. None is held across a wait.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private PackedLayers() {}

  /** Writes a layer that is to be read once, and so is not worth compressing. */
  static void writePlain(Layer layer, ByteWriter out) {
    layer.writeHead(out);
    out.writeVarLong(layer.bytes.length).writeByte(0).writeRaw(layer.bytes);
  }

  /** Writes a layer, and returns after how many of those bytes its first member ends. */
  public static int write(Layer layer, ByteWriter out) {
    int start = out.size();
    int plain = Ids.member(layer.entities[0]) == 0 ? layer.bytesOf(layer.entities[0]) : 0;
    int rest = layer.bytes.length - plain;
    if (rest >= LEAST_COMPRESSED_BYTES) {
      byte[] compressed = new byte[(int) Zstd.compressBound(rest)];
      int stored = compress(layer.bytes, plain, compressed);
      if (stored < rest - rest / 16) {
        layer.writeHead(out);
        out.writeVarLong(plain).writeVarLong(stored);
        out.writeRaw(layer.bytes, 0, plain).writeRaw(compressed, 0, stored);
        return out.size() - stored - start;
      }
    }
    writePlain(layer, out);
    return out.size() - rest - start;
  }

  private static int compress(byte[] body, int from, byte[] into) {
    ZstdCompressCtx idle = COMPRESSORS.poll();
    ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(LEVEL);
    try {
      return context.compressByteArray(into, 0, into.length, body, from, body.length - from);
    } finally {
      COMPRESSORS.add(context);
    }
  }

  static byte[] body(ByteReader in, int length) {
    int plain = in.readVarInt();
    int stored = in.readVarInt();
    if (stored == 0) {
      return in.readRaw(length);
    }
    byte[] body = new byte[length];
    System.arraycopy(in.buffer(), in.skip(plain), body, 0, plain);
    ZstdDecompressCtx idle = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
    try {
      int rest = length - plain;
      if (context.decompressByteArray(body, plain, rest, in.buffer(), in.skip(stored), stored)
          != rest) {
        throw VarveException.corrupt("a layer is shorter than its head says");
      }
      return body;
    } catch (ZstdException e) {
      throw new VarveException(ErrorCode.CORRUPT, "a layer does not decompress", e);
    } finally {
      DECOMPRESSORS.add(context);
    }
  }
}
