package dev.varve.query.rows;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.ScratchFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in one stretch of a {@link ScratchFile}. It is written first, while nothing else is added to
 * that file, and then read any number of times. Each block starts with its length.
 */
final class SpilledRun implements Iterable<@Nullable Object[]> {
  private final ScratchFile file;
  private final long start;
  private final int width;
  private final int blockBytes;
  private final List<Object> arguments = new ArrayList<>();
  private final RowCodec codec;
  private ByteWriter block = new ByteWriter();
  private long end;

  SpilledRun(ScratchFile file, int width, int blockBytes) {
    this.blockBytes = blockBytes;
    this.file = file;
    this.start = file.size();
    this.end = start;
    this.width = width;
    this.codec = new RowCodec(width, arguments);
  }

  void add(@Nullable Object[] row) {
    if (block.size() == 0) {
      block.writeInt(0);
    }
    codec.write(block, row);
    if (block.size() >= blockBytes) {
      writeBlock();
    }
  }

  /** Writes what is left, and gives up the memory for writing. More rows may still be added. */
  void flush() {
    if (block.size() > 0) {
      writeBlock();
    }
    block = new ByteWriter(0);
  }

  @Override
  public Iterator<@Nullable Object[]> iterator() {
    return new Rows.Reader() {
      private final RowCodec decoder = new RowCodec(width, arguments);
      private byte[] bytes = new byte[Integer.BYTES];
      private ByteReader in = new ByteReader(bytes, 0, 0);
      private long position = start;

      @Override
      @Nullable Object @Nullable [] advance() {
        if (in.remaining() == 0) {
          if (position == end) {
            return null;
          }
          file.read(position, bytes, Integer.BYTES);
          int length = new ByteReader(bytes).readInt();
          bytes = length <= bytes.length ? bytes : Arrays.copyOf(bytes, length + length / 16);
          file.read(position + Integer.BYTES, bytes, length);
          position += Integer.BYTES + length;
          in = new ByteReader(bytes, 0, length);
        }
        return decoder.read(in);
      }
    };
  }

  private void writeBlock() {
    ByteBuffer.wrap(block.buffer()).putInt(block.size() - Integer.BYTES);
    file.append(block.buffer(), block.size());
    block.truncate(0);
    end = file.size();
  }
}
