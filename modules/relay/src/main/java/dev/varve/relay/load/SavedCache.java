package dev.varve.relay.load;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.flow.PacedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The file from which a relay restarts. It is written whole, from time to time, and the log has
 * what came after. Its methods block.
 *
 * <pre>
 * file = "VRLY" format:i32 (length:i32 checksum:i32 chunk)*
 * </pre>
 */
final class SavedCache {
  static final String PATH = "families";

  private static final String DRAFT = PATH + ".tmp";
  private static final int MAGIC = 0x56524C59;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  /** The system would otherwise find memory for a second copy of the whole cache. */
  private static final int EVICTED_BYTES = 16 << 20;

  private SavedCache() {}

  /** Replaces the file with the chunks of a source, which take about so many bytes. */
  static void write(Host host, CacheRestore.Source source, long bytes) throws IOException {
    Disk disk = host.disk();
    try {
      PacedFile.delete(host, DRAFT);
      if (disk.room().spareBytes() < bytes) {
        PacedFile.delete(host, PATH);
      }
      requireRoom(disk, bytes);
      try (PacedFile file = PacedFile.create(host, DRAFT)) {
        fill(disk, file, source);
      }
      PacedFile.replace(host, DRAFT, PATH);
    } catch (IOException | VarveException e) {
      disk.delete(DRAFT);
      throw e;
    }
  }

  /** Returns the chunks of an open file, which must be asked for in order. */
  static CacheRestore.Source read(Disk.OpenFile file) throws IOException {
    ByteReader head = new ByteReader(file.read(0, HEAD_BYTES));
    if (head.readInt() != MAGIC || head.readInt() != CacheChunk.FORMAT) {
      throw new IOException("it does not have this release's format");
    }
    return new CacheRestore.Source() {
      private long position = HEAD_BYTES;
      private long evicted;

      @Override
      public CacheChunk below(long family) throws IOException {
        ByteReader frame = new ByteReader(file.read(position, HEAD_BYTES));
        int length = frame.readInt();
        if (length < 0 || length > Math.min(Network.MAX_MESSAGE, file.size() - position)) {
          throw new IOException("it is damaged at byte " + position);
        }
        byte[] chunk = file.read(position + HEAD_BYTES, length);
        if (checksum(chunk, 0, length) != frame.readInt()) {
          throw new IOException("it is damaged after byte " + position);
        }
        position += HEAD_BYTES + length;
        if (position - evicted >= EVICTED_BYTES) {
          file.evictBefore(position);
          evicted = position;
        }
        return CacheChunk.CODEC.read(new ByteReader(chunk));
      }
    };
  }

  private static void fill(Disk disk, PacedFile file, CacheRestore.Source source)
      throws IOException {
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeInt(CacheChunk.FORMAT);
    file.append(out.buffer(), HEAD_BYTES);
    for (long below = CacheChunk.TOP; below > 0; ) {
      CacheChunk chunk = source.below(below);
      below = chunk.below();
      out.truncate(HEAD_BYTES);
      CacheChunk.CODEC.write(out, chunk);
      ByteBuffer.wrap(out.buffer())
          .putInt(out.size() - HEAD_BYTES)
          .putInt(checksum(out.buffer(), HEAD_BYTES, out.size()));
      file.append(out.buffer(), out.size());
      requireRoom(disk, 0);
    }
    file.sync();
  }

  private static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }

  private static void requireRoom(Disk disk, long bytes) throws IOException {
    if (disk.room().spareBytes() < bytes) {
      throw new IOException("its disk has too little room");
    }
  }
}
