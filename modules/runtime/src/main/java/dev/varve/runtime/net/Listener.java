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
import org.jspecify.annotations.Nullable;

/**
 * Takes the connections to a node's address, and serves them on Netty's loops. A relay answers most
 * reads on those. So its claims have loops of their own, which no list or handshake holds up. So
 * have a storage node's appends, which would otherwise wait while an indexer's segment is read.
 */
final class Listener implements AutoCloseable {
  private static final WriteBufferWaterMark UNSENT_REPLIES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private final EventLoopGroup loops;
  private final @Nullable EventLoopGroup briefLoops;

  /** Takes what each thread of the common loops does first. */
  Listener(
      TransportHost host,
      Address address,
      Greeting greeting,
      Credentials credentials,
      Revocations revoked,
      Dispatcher dispatcher,
      Runnable first) {
    SslContext tls =
        tls(
            SslContextBuilder.forServer(credentials.key(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE),
            credentials);
    boolean isRelay = credentials.holder().role() == Role.RELAY;
    // A relay's loops leave a core to the collector, the compiler and the feed.
    int threads = isRelay ? Math.max(1, host.cores() / 2) : Math.clamp(host.cores() / 2, 2, 4);
    loops = new NetworkLoops(threads, host.name() + "-network", first);
    briefLoops =
        switch (credentials.holder().role()) {
          case RELAY -> briefLoops(host, Math.max(1, host.cores() - 1 - threads), "-claims");
          case STORAGE -> briefLoops(host, 2, "-appends");
          default -> null;
        };
    Inbound.Shared node =
        new Inbound.Shared(
            greeting,
            revoked,
            dispatcher,
            new Inbound.Refusals(host.metrics()),
            new UnsentReplies(
                Runtime.getRuntime().maxMemory() / 4,
                bytes -> host.heap().hold("replies to nodes", bytes),
                System::nanoTime),
            briefLoops,
            Wire.sentBytes(host.metrics()),
            Wire.receivedBytes(host.metrics()));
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
                    Inbound.install(node, channel, tls.newHandler(channel.alloc()));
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

  private static EventLoopGroup briefLoops(TransportHost host, int count, String name) {
    return new NetworkLoops(count, host.name() + name, host::favorThisThread);
  }

  @Override
  public void close() {
    stop(loops);
    if (briefLoops != null) {
      stop(briefLoops);
    }
  }

  private static void stop(EventLoopGroup loops) {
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
