package dev.varve.server.format;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A reply, or a part of a streamed one, being encoded into network buffers. It is sent only once it
 * is whole, so a failure late in the encoding is still an error, never a value cut short.
 */
public final class ReplyBuffer extends OutputStream {
  private static final int GROWTH = 15;
  private static final int LARGEST_CHUNK_BYTES = 256 << 10;

  private final List<ByteBuf> chunks = new ArrayList<>(2);
  private final @Nullable Semaphore budget;
  private final int maxBytes;
  private int size;
  private int reserved;

  /** Without a budget there is no limit either: an acknowledgment must never be refused. */
  public ReplyBuffer(@Nullable Semaphore budget, int maxBytes) {
    this.budget = budget;
    this.maxBytes = budget == null ? Integer.MAX_VALUE : maxBytes;
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (length > maxBytes - size) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the reply would take more than " + maxBytes + " bytes: ask for less, or in pages");
    }
    for (int left = length; left > 0; ) {
      if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
        // Most replies come in one write, and those that do not are often many times as large.
        int wanted =
            Math.max(left, Math.min(maxBytes - size, GROWTH * Math.min(size, LARGEST_CHUNK_BYTES)));
        grow(Math.min(wanted, LARGEST_CHUNK_BYTES));
      }
      int part = Math.min(left, chunks.getLast().writableBytes());
      chunks.getLast().writeBytes(bytes, offset + length - left, part);
      left -= part;
      size += part;
    }
  }

  public int size() {
    return size;
  }

  /** Hands over the bytes. The budget stays taken until {@link #close}. */
  public ByteBuf take() {
    ByteBuf content =
        chunks.size() == 1
            ? chunks.getFirst()
            : Unpooled.wrappedBuffer(chunks.toArray(ByteBuf[]::new));
    chunks.clear();
    return content;
  }

  @Override
  public void close() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    if (budget != null) {
      budget.release(reserved);
      reserved = 0;
    }
  }

  private void grow(int bytes) {
    if (budget != null) {
      if (!budget.tryAcquire(bytes)) {
        throw new VarveException(
            ErrorCode.OVERLOADED, "this peer is sending too many large replies: try again");
      }
      reserved += bytes;
    }
    // A pool would keep the memory of a giant reply for good, in each thread that has written one.
    ByteBufAllocator allocator =
        size < LARGEST_CHUNK_BYTES ? ByteBufAllocator.DEFAULT : UnpooledByteBufAllocator.DEFAULT;
    chunks.add(allocator.directBuffer(bytes, bytes));
  }
}
