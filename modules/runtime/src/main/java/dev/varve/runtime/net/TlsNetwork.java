package dev.varve.runtime.net;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Era;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Rpc;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Calls between processes, over one TCP connection for each address called, and a few more for
 * {@link #tryExchange calls on the calling thread}.
 *
 * <p>Every connection uses mutual TLS, on loopback too. A node is known by the name that the
 * cluster's authority signed, not by its host name, so nodes can move. A request is sent only if
 * that is the name which its {@link Address} means. Netty encrypts with BoringSSL, which is fast
 * from the first byte, while the JDK's cipher is slow until it has been compiled.
 */
public final class TlsNetwork implements Transport {
  /**
   * A connection is replaced once it has carried this much. RFC 8446, 5.5, allows an AES-GCM key
   * about 360 GiB, and Netty has no call that asks for a key update.
   */
  private static final long BYTES_PER_KEY = 64L << 30;

  private static final int CONNECT_TIMEOUT_MS = 900;
  private static final long RECONNECT_PAUSE_NS = Duration.ofMillis(50).toNanos();
  private static final WriteBufferWaterMark UNSENT_REQUESTS =
      new WriteBufferWaterMark(64 << 20, 128 << 20);
  private static final WriteBufferWaterMark UNSENT_REPLIES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private final TransportHost host;
  private final Greeting greeting;
  private final Revocations revoked;
  private final Dispatcher dispatcher;
  private final LongSupplier accessToTell;
  private final LongAdder sentBytes;
  private final LongAdder receivedBytes;
  private final SslContext clientTls;
  private final EventLoopGroup loops;
  private final NameResolver resolver;
  private final long bytesPerKey;
  private final LongAdder renewals;
  private final Map<Address, Route> routes = new ConcurrentHashMap<>();
  private final Map<Address, Route> sideRoutes = new ConcurrentHashMap<>();
  private final Map<Address, BlockingPool> pools = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public TlsNetwork(
      TransportHost host,
      Greeting greeting,
      @Nullable Address listen,
      Credentials credentials,
      Revocations revoked) {
    this(host, greeting, listen, credentials, revoked, BYTES_PER_KEY);
  }

  public TlsNetwork(
      TransportHost host,
      Greeting greeting,
      @Nullable Address listen,
      Credentials credentials,
      Revocations revoked,
      long bytesPerKey) {
    this.host = host;
    this.bytesPerKey = bytesPerKey;
    this.renewals =
        host.metrics().counter("network_key_renewals", "Connections replaced to renew their keys");
    this.revoked = revoked;
    this.greeting = greeting;
    this.sentBytes = Wire.sentBytes(host.metrics());
    this.receivedBytes = Wire.receivedBytes(host.metrics());
    this.dispatcher = new Dispatcher(host.name(), AccessVersion.of(host));
    this.accessToTell =
        AccessVersion.TELL.callers().contains(credentials.holder().role())
            ? AccessVersion.of(host)::heard
            : () -> 0;
    this.resolver = new NameResolver(InetAddress::getByName, host.threads("resolver"));
    this.clientTls =
        tls(
            SslContextBuilder.forClient()
                .keyManager(credentials.key(), credentials.certificate())
                .endpointIdentificationAlgorithm(null),
            credentials);
    // A relay answers most reads on these threads.
    int threads =
        switch (credentials.holder().role()) {
          case PEER -> 2;
          case RELAY -> Math.max(2, host.cores());
          default -> Math.clamp(host.cores() / 2, 2, 4);
        };
    this.loops = new NetworkLoops(threads, host.threads("network"));
    if (listen != null) {
      listen(
          listen,
          tls(
              SslContextBuilder.forServer(credentials.key(), credentials.certificate())
                  .clientAuth(ClientAuth.REQUIRE),
              credentials));
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> call(Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return call(routes, to, rpc, request, timeout);
  }

  @Override
  public <Q, R> CompletableFuture<R> callApart(
      Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return call(sideRoutes, to, rpc, request, timeout);
  }

  private <Q, R> CompletableFuture<R> call(
      Map<Address, Route> ways, Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    byte[] bytes = rpc.request().encode(request);
    if (bytes.length > MAX_MESSAGE) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.TOO_LARGE,
              "the request takes " + bytes.length + " bytes, and the limit is " + MAX_MESSAGE));
    }
    CompletableFuture<R> reply = new CompletableFuture<>();
    Route route = ways.computeIfAbsent(to, Route::new);
    try {
      route.loop.execute(() -> route.connection().call(rpc, bytes, timeout, reply));
    } catch (RejectedExecutionException e) {
      reply.completeExceptionally(host.closedError());
    }
    return reply;
  }

  @Override
  public <Q, R> @Nullable R tryExchange(
      Address to, Rpc<Q, R> rpc, Q request, BooleanSupplier stillWanted) {
    byte[] bytes = rpc.request().encode(request);
    if (closed || bytes.length > BlockingConnection.MAX_REQUEST_BYTES) {
      return null;
    }
    BlockingPool pool = pools.computeIfAbsent(to, this::newPool);
    BlockingConnection connection = pool.take();
    if (connection == null) {
      return null;
    }
    ByteReader outcome = null;
    try {
      if (!revoked.contains(connection.serial())) {
        outcome = connection.call(rpc.name(), bytes, stillWanted);
      }
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new VarveException(ErrorCode.TIMEOUT, "the wait was interrupted", e);
      } else if (connection.wasAborted() && !stillWanted.getAsBoolean()) {
        throw Dispatcher.noReply(to, rpc, "nothing came in time");
      }
      // An idle connection may have broken long ago, which says nothing about the node now.
    } finally {
      if (outcome == null) {
        pool.discard(connection);
      } else {
        pool.giveBack(connection);
      }
    }
    if (outcome == null) {
      return null;
    }
    sentBytes.add(bytes.length);
    receivedBytes.add(outcome.remaining());
    CompletableFuture<R> reply = new CompletableFuture<>();
    dispatcher.complete(reply, rpc, outcome);
    return host.await(reply);
  }

  private BlockingPool newPool(Address to) {
    return new BlockingPool(
        host,
        clientTls,
        connection -> connection.open(to, host.await(resolver.resolve(to.host())), greeting));
  }

  @Override
  public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
    dispatcher.serve(rpc, revoked.guard(rpc, handler));
  }

  @Override
  public void refuse(List<String> revokedCertificates) {
    revoked.addAll(revokedCertificates);
  }

  @Override
  public Era era() {
    return greeting.era();
  }

  @Override
  public boolean isLocal(Address address) {
    try {
      InetAddress ip =
          resolver
              .resolve(address.host())
              .copy()
              .orTimeout(CONNECT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .join();
      return NetworkInterface.getByInetAddress(ip) != null;
    } catch (IOException | CompletionException ignored) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
    pools.values().forEach(BlockingPool::close);
    resolver.close();
    // A call that still waits for a look-up has no channel whose closing would fail it.
    if (!loops.isShuttingDown()) {
      routes.values().forEach(route -> route.loop.execute(route::abandon));
      sideRoutes.values().forEach(route -> route.loop.execute(route::abandon));
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private void listen(Address address, SslContext serverTls) {
    Inbound.Refusals refusals = new Inbound.Refusals(host.metrics());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_REPLIES)
            .childHandler(
                initializer(
                    serverTls,
                    () -> new Inbound(greeting, revoked, host.metrics(), dispatcher, refusals)))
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

  private static SslContext tls(SslContextBuilder builder, Credentials credentials) {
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

  private static ChannelInitializer<Channel> initializer(SslContext tls, Supplier<Wire> wire) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        wire.get().install(channel, tls.newHandler(channel.alloc()));
      }
    };
  }

  /** The way to one address: whichever connection is current. */
  private final class Route {
    private final Address address;
    private final EventLoop loop = loops.next();
    private final List<Outbound> draining = new ArrayList<>();
    private @Nullable Outbound current;
    private @Nullable Outbound successor;

    Route(Address address) {
      this.address = address;
    }

    Outbound connection() {
      if (current == null || current.replaceable(RECONNECT_PAUSE_NS)) {
        current = successor != null && !successor.hasEnded() ? successor : open();
        successor = null;
      } else if (current.carriedBytes() > bytesPerKey) {
        current = renewed(current);
      }
      return current;
    }

    /** Calls stay on the worn connection until its successor is ready, so that none waits. */
    private Outbound renewed(Outbound worn) {
      if (successor == null || successor.replaceable(RECONNECT_PAUSE_NS)) {
        successor = open();
      }
      Outbound next = successor;
      if (!next.isReady()) {
        return worn;
      }
      successor = null;
      draining.removeIf(Outbound::hasEnded);
      draining.add(worn);
      worn.retire();
      renewals.increment();
      return next;
    }

    private Outbound open() {
      Outbound fresh =
          new Outbound(
              greeting,
              revoked,
              host.metrics(),
              dispatcher,
              accessToTell,
              address,
              loop,
              System.nanoTime());
      resolver
          .resolve(address.host())
          .whenCompleteAsync(
              (ip, failure) -> {
                if (failure == null) {
                  connect(fresh, ip);
                } else {
                  fresh.notConnected(failure);
                }
              },
              loop);
      return fresh;
    }

    void abandon() {
      draining.forEach(old -> old.end(era().closed(host.name()), false));
      if (current != null) {
        current.end(era().closed(host.name()), false);
      }
    }

    private void connect(Outbound fresh, InetAddress ip) {
      new Bootstrap()
          .group(loop)
          .channel(NioSocketChannel.class)
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
          .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_REQUESTS)
          .handler(initializer(clientTls, () -> fresh))
          .connect(ip, address.port())
          .addListener(connected -> {
            if (!connected.isSuccess()) {
              fresh.notConnected(connected.cause());
            }
          });
    }
  }
}
