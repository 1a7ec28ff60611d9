package dev.varve.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one connection's requests, and knows how much memory an unfinished one takes. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int CHUNK_BYTES = 64 << 10;

  /** A header of three bytes becomes several objects. */
  private static final int HEAP_PER_HEAD_BYTE = 40;

  private @Nullable HttpMessage unfinished;
  private long unfinishedBytes;

  /** The decoder keeps a buffer as long as the longest line that it has seen. */
  private long longestBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(CHUNK_BYTES));
  }

  boolean isWithinHead() {
    return unfinished != null || actualReadableBytes() > 0;
  }

  long heldBytes() {
    return longestBytes
        + unfinishedBytes * HEAP_PER_HEAD_BYTE
        + (actualReadableBytes() > 0 ? internalBuffer().capacity() : 0);
  }

  /** Frees an unfinished head now, since a closed connection is cleared away only later. */
  void forget() {
    if (unfinished != null) {
      unfinished.headers().clear();
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    HttpMessage message = super.createMessage(initialLine);
    unfinished = message;
    return message;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int start = in.readerIndex();
    super.decode(context, in, out);
    unfinishedBytes += in.readerIndex() - start;
    if (out.isEmpty() || out.getFirst() instanceof HttpMessage) {
      longestBytes = Math.clamp(unfinishedBytes, longestBytes, MAX_HEAD_BYTES);
    }
    if (!out.isEmpty()) {
      unfinished = null;
      unfinishedBytes = 0;
    }
  }
}
