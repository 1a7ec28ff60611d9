package dev.varve.cli.imports;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A file that is read several times, and gives no byte that differs from what it gave before. What
 * one pass has checked then holds for the next.
 */
final class SteadyFile {
  private static final int BLOCK_BYTES = 1 << 18;

  private final String name;
  private final FileChannel file;

  /** The length and checksum of each block that has been read. */
  private final List<Long> seen = new ArrayList<>();

  SteadyFile(String name, FileChannel file) {
    this.name = name;
    this.file = file;
  }

  /** Starts a pass. Closing it closes the file. */
  ReadableByteChannel read() {
    return new ReadableByteChannel() {
      private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
      private int blocks;

      @Override
      public int read(ByteBuffer to) throws IOException {
        if (!block.hasRemaining() && (blocks == 0 || block.limit() == BLOCK_BYTES)) {
          fill(block, blocks++);
        }
        if (!block.hasRemaining()) {
          return -1;
        }
        int count = Math.min(to.remaining(), block.remaining());
        to.put(block.slice(block.position(), count));
        block.position(block.position() + count);
        return count;
      }

      @Override
      public boolean isOpen() {
        return file.isOpen();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private void fill(ByteBuffer block, int number) throws IOException {
    long start = (long) number * BLOCK_BYTES;
    block.clear();
    while (block.hasRemaining() && file.read(block, start + block.position()) >= 0) {
      // A read may stop short of the end.
    }
    CRC32C checksum = new CRC32C();
    checksum.update(block.flip().duplicate());
    long sum = (long) block.limit() << Integer.SIZE | checksum.getValue();
    if (number == seen.size()) {
      seen.add(sum);
    } else if (seen.get(number) != sum) {
      throw new VarveException(
          ErrorCode.CONFLICT, name + " has changed since this import checked it");
    }
  }
}
