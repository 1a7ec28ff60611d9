package dev.varve.runtime;

import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection. It stops reading while the caller is not taking its replies. */
final class Inbound extends Wire {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);

  private final Dispatcher dispatcher;

  Inbound(UUID database, Revocations revoked, Metrics metrics, Dispatcher dispatcher) {
    super(database, revoked, metrics);
    this.dispatcher = dispatcher;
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
          Runnable reply =
              () -> {
                if (channel.isActive()) {
                  send(channel, new ByteWriter(16).writeVarLong(id), outcome);
                }
              };
          if (channel.eventLoop().inEventLoop()) {
            reply.run();
          } else {
            channel.eventLoop().execute(reply);
          }
        });
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOG.warn(
          "Refused a connection from {}: {}", context.channel().remoteAddress(), reason(failure));
    }
    context.close();
  }
}
