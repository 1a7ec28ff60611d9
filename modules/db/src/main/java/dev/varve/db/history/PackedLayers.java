package dev.varve.db.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The form in which a relay keeps, saves and sends a {@link Layer}. A change to it needs a new name
 * for the peers' call, and new formats for the relay's files.
 *
 * <pre>
 * packed = head (0 bytes | length:varint zstd)
 * </pre>
 */
public final class PackedLayers {
  /** A smaller layer is soon merged and rewritten, and saves too little to pay for that. */
  public static final int LEAST_COMPRESSED_BYTES = 3072;

  private static final int LEVEL = 1;

  // As many contexts as have ever been in use at once. None is held across a wait.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private PackedLayers() {}

  /** Writes a layer that is to be read once, and so is not worth compressing. */
  static void writePlain(Layer layer, ByteWriter out) {
    layer.writeHead(out);
    out.writeByte(0).writeRaw(layer.bytes, layer.bodyStart(), layer.bodyBytes());
  }

  /** Writes a layer, and tells whether it was compressed. If not, it ends with its own bytes. */
  public static boolean write(Layer layer, ByteWriter out) {
    int length = layer.bodyBytes();
    if (length >= LEAST_COMPRESSED_BYTES) {
      byte[] compressed = new byte[(int) Zstd.compressBound(length)];
      int stored = compress(layer, compressed);
      if (stored < length - length / 16) {
        layer.writeHead(out);
        out.writeVarLong(stored).writeRaw(compressed, 0, stored);
        return true;
      }
    }
    writePlain(layer, out);
    return false;
  }

  private static int compress(Layer layer, byte[] into) {
    ZstdCompressCtx idle = COMPRESSORS.poll();
    ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(LEVEL);
    try {
      return context.compressByteArray(
          into, 0, into.length, layer.bytes, layer.bodyStart(), layer.bodyBytes());
    } finally {
      COMPRESSORS.add(context);
    }
  }

  /** Returns about what {@link History#unpack} would take of the heap, by the layers' heads. */
  public static long unpackedBytes(byte[] packed) {
    long bytes = 0;
    for (ByteReader in = new ByteReader(packed); in.remaining() > 1; ) {
      int entities = in.readLength();
      for (int skipped = 0; skipped < 3; skipped++) {
        in.readVarLong();
      }
      int length = 0;
      for (int i = 0; i < entities; i++) {
        in.readVarLong();
        length += in.readVarInt();
      }
      int stored = in.readVarInt();
      in.skip(stored == 0 ? length : stored);
      bytes += length + (long) entities * (Long.BYTES + Integer.BYTES);
    }
    return bytes;
  }

  static byte[] body(ByteReader in, int length, boolean inPlace) {
    int stored = in.readVarInt();
    if (stored == 0 && inPlace) {
      in.skip(length);
      return in.buffer();
    } else if (stored == 0) {
      return in.readRaw(length);
    }
    byte[] body = new byte[length];
    ZstdDecompressCtx idle = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
    try {
      if (context.decompressByteArray(body, 0, length, in.buffer(), in.skip(stored), stored)
          != length) {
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
