package dev.varve.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Lets a slow reader's progress show. Linux calls a socket writable only once a third of its send
 * buffer is free, which may be over a megabyte, but it takes more as soon as any is. So a write
 * that waits is tried again now and then.
 */
public final class WriteRetry extends ChannelOutboundHandlerAdapter {
  private static final int TRIES_PER_STALL = 30;

  private final long paceNs;
  private boolean scheduled;

  public WriteRetry(Duration stall) {
    this.paceNs = stall.toNanos() / TRIES_PER_STALL;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    retryLater(context);
  }

  private void retryLater(ChannelHandlerContext context) {
    ChannelOutboundBuffer unsent = context.channel().unsafe().outboundBuffer();
    if (scheduled || unsent == null || unsent.isEmpty()) {
      return;
    }
    scheduled = true;
    Runnable retry =
        () -> {
          scheduled = false;
          // An ordinary flush does nothing until the socket is called writable.
          ((AbstractNioChannel) context.channel()).unsafe().forceFlush();
          retryLater(context);
        };
    context.executor().schedule(retry, paceNs, TimeUnit.NANOSECONDS);
  }
}
