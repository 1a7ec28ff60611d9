package dev.varve.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's requests as they are wanted, since bytes take far less memory than what
 * they become, and knows how much it holds.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int CHUNK_BYTES = 64 << 10;

  /** A header of three bytes becomes several objects. */
  private static final int HEAP_PER_HEAD_BYTE = 40;

  /** The start of a target in absolute form, as a proxy may send it. */
  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");

  private final BooleanSupplier wanted;
  private boolean decoding;
  private boolean inputEnded;
  private @Nullable HttpMessage unfinished;
  private long unfinishedBytes;

  /** The decoder keeps a buffer as long as the longest line that it has seen. */
  private long longestBytes;

  RequestDecoder(BooleanSupplier wanted) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(CHUNK_BYTES));
    this.wanted = wanted;
  }

  /** Tells whether bytes are left that nothing but {@link #resume} or a read will decode. */
  boolean canResume() {
    return !decoding && !inputEnded && actualReadableBytes() > 0;
  }

  void resume(ChannelPipeline pipeline) {
    ChannelHandlerContext context = pipeline.context(this);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    decoding = true;
    try {
      super.channelRead(context, bytes);
    } finally {
      decoding = false;
    }
  }

  /** Netty discards whatever is not decoded when the input ends. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    inputEnded |= event instanceof ChannelInputShutdownEvent;
    super.userEventTriggered(context, event);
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
    if (!initialLine[1].startsWith("/")) {
      initialLine[1] = ORIGIN.matcher(initialLine[1]).replaceFirst("/");
    }
    HttpMessage message = super.createMessage(initialLine);
    unfinished = message;
    return message;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (!inputEnded && !wanted.getAsBoolean()) {
      return;
    }
    int start = in.readerIndex();
    super.decode(context, in, out);
    unfinishedBytes += in.readerIndex() - start;
    if (out.isEmpty() || out.getFirst() instanceof HttpMessage) {
      longestBytes = Math.clamp(unfinishedBytes, longestBytes, MAX_HEAD_BYTES);
    }
    if (!out.isEmpty()) {
      unfinished = null;
      unfinishedBytes = 0;
      if (out.getFirst() instanceof HttpMessage head) {
        refuseOtherCodings(head);
      }
    }
  }

  private static void refuseOtherCodings(HttpMessage head) {
    if (head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
        && !String.join(",", head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING))
            .equalsIgnoreCase("chunked")) {
      head.setDecoderResult(
          DecoderResult.failure(
              new IllegalArgumentException("the only supported Transfer-Encoding is chunked")));
    }
  }
}
