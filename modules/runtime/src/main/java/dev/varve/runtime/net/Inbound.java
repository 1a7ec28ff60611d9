package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.math.BigInteger;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection. It stops reading while the caller is not taking its replies. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
  private static final int GATHERED_BYTES = 128 << 10;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);

  /**
   * What all the connections to one node have in common.
   *
   * @param briefLoops take over transactors' connections and those for claims, if there are any
   */
  record Shared(
      Greeting greeting,
      Revocations revoked,
      Dispatcher dispatcher,
      Refusals refusals,
      UnsentReplies unsent,
      @Nullable EventLoopGroup briefLoops,
      LongAdder sentBytes,
      LongAdder receivedBytes) {}

  /** Makes the callers of all connections with one certificate equal. */
  private record IsRevoked(Revocations known, BigInteger serial) implements BooleanSupplier {
    @Override
    public boolean getAsBoolean() {
      return known.contains(serial);
    }
  }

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

  private final Shared node;
  private final Channel channel;
  private Network.@Nullable Caller caller;
  private BigInteger serial = BigInteger.ZERO;
  private boolean toldOrigin;

  private Inbound(Shared node, Channel channel) {
    this.node = node;
    this.channel = channel;
  }

  static void install(Shared node, Channel channel, SslHandler tls) {
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    tls.setCloseNotifyFlushTimeoutMillis(1);
    channel
        .pipeline()
        .addLast(
            tls,
            new FlushConsolidationHandler(256, true),
            new LengthFieldBasedFrameDecoder(Wire.MAX_FRAME, 0, 4, 0, 4),
            new Inbound(node, channel));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      serial = certificate().getSerialNumber();
      if (node.revoked.contains(serial)) {
        sendFirst(new ByteWriter().writeInt(Greeting.REVOKED));
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf message)
      throws SSLPeerUnverifiedException {
    if (node.revoked.contains(serial)) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED,
          "the credentials of " + Credentials.holder(certificate()).name() + " have been revoked");
    }
    node.receivedBytes.add(message.readableBytes());
    ByteReader in = new ByteReader(ByteBufUtil.getBytes(message));
    Network.Caller from = caller;
    if (from == null) {
      greet(in);
      return;
    }
    node.greeting.require(from.origin());
    if (owesOrigin(from)) {
      context.close();
      return;
    }
    long id = in.readVarLong();
    node.dispatcher.dispatch(
        from, in.readString(), in.readRaw(in.remaining()), outcome -> reply(from, id, outcome));
  }

  /** A caller asks nothing until it is greeted, so its connection changes loops while idle. */
  private void greet(ByteReader theirs) throws SSLPeerUnverifiedException {
    toldOrigin = node.greeting.known().origin() != null;
    ByteWriter own = node.greeting.write(new ByteWriter());
    Network.Caller holder;
    try {
      holder = node.greeting.check(theirs, Credentials.holder(certificate()));
    } catch (RuntimeException e) {
      // From this the caller can tell what is wrong.
      sendFirst(own);
      throw e;
    }
    caller =
        new Network.Caller(
            holder.name(),
            holder.role(),
            holder.era(),
            holder.origin(),
            holder.isPreviousRelease(),
            new IsRevoked(node.revoked, serial));
    LOG.debug("{} connected from {}", caller, channel.remoteAddress());
    boolean isBrief = Greeting.isForClaims(theirs) || holder.role() == Role.TRANSACTOR;
    EventLoopGroup loops = isBrief ? node.briefLoops : null;
    if (loops == null) {
      sendFirst(own);
    } else {
      channel
          .deregister()
          .addListener(unused -> loops.register(channel).addListener(unused2 -> sendFirst(own)));
    }
  }

  /** A client that came before this member had a database learns of it by connecting again. */
  private boolean owesOrigin(Network.Caller from) {
    return !toldOrigin
        && node.greeting.known().origin() != null
        && node.greeting.era().number() < 0
        && from.era() >= 0
        && from.origin() == null;
  }

  private X509Certificate certificate() throws SSLPeerUnverifiedException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
  }

  private void sendFirst(ByteWriter greeting) {
    channel.writeAndFlush(message(new ByteWriter(0), greeting), channel.voidPromise());
  }

  /** For any thread. */
  private void reply(Network.Caller to, long id, ByteWriter outcome) {
    // It counts from here, since it may wait for the connection's thread too.
    ChannelPromise admitted = node.unsent.admit(channel, outcome.size());
    ChannelPromise sent = admitted == null ? channel.voidPromise() : admitted;
    ByteBuf message =
        message(
            new ByteWriter(16).writeVarLong(id),
            admitted == null ? node.dispatcher.droppedReply() : outcome);
    if (channel.eventLoop().inEventLoop()) {
      send(to, message, sent);
    } else {
      channel.eventLoop().execute(() -> send(to, message, sent));
    }
  }

  private void send(Network.Caller to, ByteBuf message, ChannelPromise sent) {
    if (to.isRevoked().getAsBoolean()) {
      // A call that has waited may have found facts from after the revocation.
      channel.close();
    } else if (channel.isActive()) {
      channel.writeAndFlush(message, sent);
      return;
    }
    message.release();
    sent.cancel(false);
  }

  /**
   * TLS would gather the parts in one direct buffer anyway. A large one it takes piece by piece.
   */
  private ByteBuf message(ByteWriter header, ByteWriter body) {
    int length = header.size() + body.size();
    node.sentBytes.add(length);
    ByteBuf message =
        length <= GATHERED_BYTES
            ? channel.alloc().directBuffer(4 + length)
            : Unpooled.buffer(4 + length);
    return message
        .writeInt(length)
        .writeBytes(header.buffer(), 0, header.size())
        .writeBytes(body.buffer(), 0, body.size());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      node.refusals.note(channel.remoteAddress(), Wire.reason(failure));
    }
    context.close();
  }
}
