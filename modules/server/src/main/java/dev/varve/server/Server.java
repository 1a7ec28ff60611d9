package dev.varve.server;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Role;
import dev.varve.server.api.ApiRoutes;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.http.Calls;
import dev.varve.server.http.ConsoleSignIn;
import dev.varve.server.http.Exchange;
import dev.varve.server.http.Lobby;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.http.WebConsole;
import dev.varve.server.http.WriteRetry;
import dev.varve.server.readlog.ReadsCall;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's HTTP port: health and metrics and, on a peer, the calls of the database. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  /** How long the calls in progress may go on once the server is closed. */
  public static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration LAST_WORD = Duration.ofSeconds(1);
  private static final int MAX_THREADS = 8;

  /** A connection that pipelines holds one read until its requests have had their turn. */
  private static final int MAX_READ_BYTES = 16 << 10;

  private static final int READS_PER_TURN = 16;

  /**
   * The node that a server speaks for.
   *
   * @param survey asks after the cluster's nodes, and may block
   * @param revocationList gives the authority's CRL in PEM, and may block
   */
  public record Node(
      String name,
      Role role,
      UUID database,
      Metrics metrics,
      Supplier<List<Sighting>> survey,
      Supplier<byte[]> revocationList) {}

  /**
   * What a node of the cluster answered to {@code /health}.
   *
   * @param problem why it is not up, or null
   */
  public record Sighting(Cluster.Node node, Map<?, ?> health, @Nullable String problem) {}

  private final Calls calls;
  private final Map<String, Route> routes = new LinkedHashMap<>();
  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final EventLoopGroup threads;
  private final Map<EventExecutor, Lobby> lobbies = new HashMap<>();
  private final ServerSocketChannel socket;
  private final Channel listener;
  private final Exchange.Stop firstStop;
  private final Startup startup;
  private volatile Function<Request, Object> sql =
      _ -> {
        throw VarveException.invalid(
            "This peer serves no SQL. Open the console of one that was started with --sql-port");
      };

  /**
   * Starts listening. A peer's calls wait until it is given a connection.
   *
   * @param tls required off loopback. On loopback a peer offers it too, to those who must know who
   *     listens before they show a token
   * @param reads a peer's read log, or null on any other node
   */
  public static Server start(
      Node node,
      Address listen,
      Supplier<SslContext> tls,
      Authenticator gate,
      @Nullable ReadsCall reads,
      ServerConfig config) {
    return new Server(node, listen, tls, gate, reads, config);
  }

  /** Tells whether a server at this address speaks plain HTTP. */
  public static boolean isLoopback(Address address) {
    InetAddress host = new InetSocketAddress(address.host(), address.port()).getAddress();
    return host != null && host.isLoopbackAddress();
  }

  /** Returns the URL of a server at this address, with no path. */
  public static String url(Address address) {
    return (isLoopback(address) ? "http://" : "https://") + address;
  }

  private Server(
      Node node,
      Address listen,
      Supplier<SslContext> tls,
      Authenticator gate,
      @Nullable ReadsCall reads,
      ServerConfig config) {
    this.calls = new Calls(config, node.metrics());
    boolean loopback = isLoopback(listen);
    this.startup = new Startup(node.name());
    Monitor monitor = new Monitor(node, startup::connection);
    if (reads != null) {
      add(
          Stream.concat(
                  new ApiRoutes(startup::connection).routes().stream(),
                  Stream.of(WebConsole.sql(request -> sql.apply(request))))
              .map(startup::delay)
              .map(reads.log()::watch)
              .toList());
      add(List.of(reads.log().watch(reads.route())));
      add(List.of(monitor.cluster(), Monitor.token()));
      add(WebConsole.routes());
      add(new ConsoleSignIn(gate).routes());
    }
    add(monitor.routes(loopback));
    SslContext ssl = loopback && reads == null ? null : tls.get();
    int cores = node.role() == Role.PEER ? Runtime.getRuntime().availableProcessors() : 1;
    int threadCount = Math.min(cores, MAX_THREADS);
    this.threads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    threads.forEach(thread -> lobbies.put(thread, new Lobby(Lobby.SERVER_BYTES / threadCount)));
    this.firstStop = reads == null ? Exchange.Stop.WHEN_ANSWERED : Exchange.Stop.WHEN_QUIET;
    try {
      this.socket = ServerSocketChannel.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ChannelFactory<ServerChannel> listening = () -> new NioServerSocketChannel(socket);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory(listening)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                        AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
                        AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
                        MAX_READ_BYTES)
                    .maxMessagesPerRead(READS_PER_TURN))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    prepare(channel, ssl, loopback, gate);
                  }
                })
            .bind(listen.host(), listen.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "cannot listen for HTTP on " + listen + ": " + bound.cause(),
          bound.cause());
    }
    this.listener = bound.channel();
  }

  /** Starts answering the database's calls. The connection stays the caller's to close. */
  public void serve(Connection peer) {
    if (peer instanceof Peer own) {
      calls.isStale = own::isStale;
    }
    startup.finish(peer);
  }

  /** Has the console's SQL page answered, by a module that this one does not depend on. */
  public void serveSql(Function<Request, Object> handler) {
    sql = handler;
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops listening, and lets calls finish for {@link #PATIENCE}. The rest get an error. */
  @Override
  public void close() {
    close(PATIENCE);
  }

  void close(Duration patience) {
    if (threads.isShuttingDown()) {
      return;
    }
    calls.stopping = true;
    stopListening();
    stop(firstStop, patience);
    stop(Exchange.Stop.NOW, LAST_WORD);
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /**
   * Closing a port resets the connections that wait to be accepted, and a port that a selector
   * watches closes only at its next turn. So it is taken from the selector first, and closed in the
   * same breath as its last connection is accepted.
   */
  private void stopListening() {
    listener.deregister().awaitUninterruptibly();
    while (socket.isRegistered()) {
      awaitTasks(listener.eventLoop());
    }
    try (ServerSocketChannel port = socket) {
      for (SocketChannel late = port.accept(); late != null; late = port.accept()) {
        listener.pipeline().fireChannelRead(new NioSocketChannel(listener, late));
      }
    } catch (IOException e) {
      LOG.warn("Cannot accept the last connections: {}", e.toString());
    }
    // Each connection is handed to its own thread, where it joins the others.
    awaitTasks(listener.eventLoop());
    threads.forEach(Server::awaitTasks);
  }

  private static void awaitTasks(EventExecutor thread) {
    thread.submit(() -> {}).awaitUninterruptibly();
  }

  private void stop(Exchange.Stop when, Duration patience) {
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(when));
    connections.newCloseFuture().awaitUninterruptibly(patience.toMillis());
  }

  Collection<Route> routes() {
    return routes.values();
  }

  private void add(List<Route> more) {
    more.forEach(route -> routes.put(route.path(), route));
  }

  private void prepare(
      Channel channel, @Nullable SslContext ssl, boolean loopback, Authenticator gate) {
    connections.add(channel);
    Lobby lobby = Objects.requireNonNull(lobbies.get(channel.eventLoop()));
    channel.pipeline().addLast(new WriteRetry(calls.config.stall()));
    Exchange exchange = new Exchange(routes, gate, calls, lobby);
    if (ssl != null && loopback) {
      channel
          .pipeline()
          .addLast(
              new OptionalSslHandler(ssl) {
                @Override
                protected SslHandler newSslHandler(
                    ChannelHandlerContext context, SslContext offered) {
                  exchange.useTls();
                  return super.newSslHandler(context, offered);
                }
              });
    } else if (ssl != null) {
      exchange.useTls();
      channel.pipeline().addLast(ssl.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                true, 0, 0, calls.config.stall().toMillis() / 2, TimeUnit.MILLISECONDS),
            exchange);
  }
}
