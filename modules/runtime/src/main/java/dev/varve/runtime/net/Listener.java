package dev.varve.runtime.net;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** Takes the connections to a node's address, and serves them on Netty's loops. */
final class Listener implements AutoCloseable {
  private static final WriteBufferWaterMark UNSENT_REPLIES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private final EventLoopGroup loops;

  Listener(
      TransportHost host,
      Address address,
      Greeting greeting,
      Credentials credentials,
      Revocations revoked,
      Dispatcher dispatcher) {
    SslContext tls =
        tls(
            SslContextBuilder.forServer(credentials.key(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE),
            credentials);
    // A relay answers most reads on these threads.
    int threads =
        credentials.holder().role() == Role.RELAY
            ? Math.max(2, host.cores())
            : Math.clamp(host.cores() / 2, 2, 4);
    loops = new NetworkLoops(threads, host.name() + "-network");
    Inbound.Refusals refusals = new Inbound.Refusals(host.metrics());
    UnsentReplies unsent =
        new UnsentReplies(Runtime.getRuntime().maxMemory() / 4, System::nanoTime);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_REPLIES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new Inbound(greeting, revoked, host.metrics(), dispatcher, refusals, unsent)
                        .install(channel, tls.newHandler(channel.alloc()));
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new VarveException(
          ErrorCode.INVALID,
          host.name() + " cannot listen on " + address + ": " + Wire.reason(bound.cause()),
          bound.cause());
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  static SslContext tls(SslContextBuilder builder, Credentials credentials) {
    try {
      return builder
          // The key is only ever in memory, and the default type would stretch its password twice.
          .keyStoreType("JKS")
          .trustManager(credentials.authority())
          .protocols("TLSv1.3")
          .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
          .build();
    } catch (SSLException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot use " + credentials + ": " + e, e);
    }
  }
}
