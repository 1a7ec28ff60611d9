package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection. It stops reading while the caller is not taking its replies. */
final class Inbound extends Wire {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);

  /** Counts a node's refusals and logs a sample, since a refused caller keeps trying. */
  static final class Refusals {
    private static final long QUIET_NS = Duration.ofSeconds(10).toNanos();

    private final LongAdder count;
    private String lastReason = "";
    private long lastNs;

    Refusals(Metrics metrics) {
      count =
          metrics.counter(
              "network_refusals", "Connections refused for their credentials or what they sent");
    }

    synchronized void note(SocketAddress from, String reason) {
      count.increment();
      if (!reason.equals(lastReason) || System.nanoTime() - lastNs > QUIET_NS) {
        lastReason = reason;
        lastNs = System.nanoTime();
        LOG.warn("Refused a connection from {}: {}", from, reason);
      }
    }
  }

  private final Dispatcher dispatcher;
  private final Refusals refusals;
  private final UnsentReplies unsent;

  Inbound(
      Greeting greeting,
      Revocations revoked,
      Metrics metrics,
      Dispatcher dispatcher,
      Refusals refusals,
      UnsentReplies unsent) {
    super(greeting, revoked, metrics);
    this.dispatcher = dispatcher;
    this.refusals = refusals;
    this.unsent = unsent;
  }

  @Override
  void greeted(Channel channel, Network.Caller who) {
    LOG.debug("{} connected from {}", who, channel.remoteAddress());
  }

  @Override
  void received(Channel channel, Network.Caller from, long id, ByteReader body) {
    dispatcher
        .dispatch(from, body.readString(), body.readRaw(body.remaining()))
        .thenAccept(outcome -> {
          // It counts from here, since it may wait for the connection's thread too.
          ChannelPromise sent = unsent.admit(channel, outcome.length);
          Runnable reply =
              sent == null
                  ? () -> reply(channel, from, id, dispatcher.droppedReply(), channel.voidPromise())
                  : () -> reply(channel, from, id, outcome, sent);
          if (channel.eventLoop().inEventLoop()) {
            reply.run();
          } else {
            channel.eventLoop().execute(reply);
          }
        });
  }

  private void reply(
      Channel channel, Network.Caller to, long id, byte[] outcome, ChannelPromise sent) {
    boolean revoked = to.isRevoked().getAsBoolean();
    if (revoked) {
      // A call that has waited may have found facts from after the revocation.
      channel.close();
    }
    if (!revoked && channel.isActive()) {
      send(channel, new ByteWriter(16).writeVarLong(id), outcome, sent);
    } else {
      sent.cancel(false);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      refusals.note(context.channel().remoteAddress(), reason(failure));
    }
    context.close();
  }
}
