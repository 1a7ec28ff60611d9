package dev.varve.sql.wire;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.HeapPool;
import dev.varve.runtime.Metrics;
import dev.varve.server.Server;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.http.Lobby;
import dev.varve.server.http.WriteRetry;
import dev.varve.server.readlog.ReadLog;
import dev.varve.server.route.Request;
import dev.varve.sql.engine.SqlException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** A peer's SQL port. */
public final class SqlServer implements AutoCloseable {
  static final int MAX_CONNECTIONS = 200;
  static final int MAX_CONNECTIONS_OF_ONE_CALLER = 50;

  /** How long a client may take to sign in, or to take a part of a reply. */
  static final Duration STALL = Duration.ofSeconds(30);

  static final int OWN_KEPT_BYTES = 32 << 10;
  static final int OWN_WORKING_BYTES = 128 << 10;

  private static final int MAX_KEPT_BYTES = 16 << 20;
  private static final int MAX_WORKING_BYTES = 48 << 20;
  private static final int LOBBY_BYTES = 8 << 20;

  /** One read may hold thousands of messages, each of which takes more heap than it has bytes. */
  private static final int READ_BYTES = 4 << 10;

  private static final long WATCH_MS = 200;
  private static final Duration LAST_WORD = Duration.ofSeconds(2);

  final Authenticator gate;
  final ReadLog log;
  final Connection peer;
  final SslContext tls;
  final boolean needsTls;
  final LongConsumer timer;
  final Lobby lobby = new Lobby(LOBBY_BYTES);

  /** What all prepared statements and portals may hold of their clients' messages. */
  final HeapPool keptBytes = new HeapPool(HeapBudget.PROCESS, MAX_KEPT_BYTES);

  /** What all messages that are being answered may take, to parse and to send wide rows. */
  final HeapPool workingBytes = new HeapPool(HeapBudget.PROCESS, MAX_WORKING_BYTES);

  /** By the key that cancels. They join on the one network thread. */
  private final Map<Long, Conversation> conversations = new ConcurrentHashMap<>();

  private final SecureRandom keys = new SecureRandom();
  private final EventLoopGroup network =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("sql-network", true), NioIoHandler.newFactory());
  private final Channel listener;

  /**
   * Starts listening. The connection and the log stay the caller's to close.
   *
   * @param tls required off loopback, and offered on it
   */
  public SqlServer(
      Address listen,
      SslContext tls,
      Authenticator gate,
      ReadLog log,
      Connection peer,
      Metrics metrics) {
    this.gate = gate;
    this.log = log;
    this.peer = peer;
    this.tls = tls;
    this.needsTls = !Server.isLoopback(listen);
    this.timer =
        metrics.timer("sql_fetch", "Time to run a SQL query, or to fetch more of its rows");
    ChannelFuture bound =
        new ServerBootstrap()
            .group(network)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new WriteRetry(STALL), new Link(SqlServer.this, channel));
                  }
                })
            .bind(listen.host(), listen.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      network.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "cannot listen for SQL on " + listen + ": " + bound.cause(),
          bound.cause());
    }
    this.listener = bound.channel();
    metrics.gauge("sql_port", "The port on which this peer serves SQL", this::port);
    metrics.gauge("sql_connections", "SQL connections that have signed in", conversations::size);
    network.scheduleWithFixedDelay(
        () -> conversations.values().forEach(Conversation::watch),
        WATCH_MS,
        WATCH_MS,
        TimeUnit.MILLISECONDS);
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Answers a query of the console's SQL page. */
  public Object answer(Request request) {
    return ConsoleQuery.answer(this, request);
  }

  /** Counts a conversation in, and returns the key by which it is cancelled and leaves. */
  long join(Conversation newcomer) {
    long own =
        conversations.values().stream().filter(one -> one.user.equals(newcomer.user)).count();
    if (conversations.size() >= MAX_CONNECTIONS || own >= MAX_CONNECTIONS_OF_ONE_CALLER) {
      throw new SqlException(
          "53300",
          "too many connections: a peer takes %d, and %d of one caller"
              .formatted(MAX_CONNECTIONS, MAX_CONNECTIONS_OF_ONE_CALLER));
    }
    long key = keys.nextLong() & Long.MAX_VALUE;
    conversations.put(key, newcomer);
    return key;
  }

  void leave(long key) {
    conversations.remove(key);
  }

  void cancel(long key) {
    Conversation running = conversations.get(key);
    if (running != null) {
      running.cancel(SqlException.cancelled());
    }
  }

  /** Ends every connection at once, since a read can be asked of another peer. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    SqlException why = new SqlException("57P01", "this peer is stopping: ask another");
    conversations.values().forEach(one -> one.end(why));
    long deadlineNs = System.nanoTime() + LAST_WORD.toNanos();
    conversations.values().forEach(one -> one.awaitEnd(deadlineNs));
    network.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
