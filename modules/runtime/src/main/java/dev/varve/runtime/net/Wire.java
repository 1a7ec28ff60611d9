package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.math.BigInteger;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between nodes. Inside TLS, each message is a 32-bit length and a body:
 *
 * <pre>
 * greeting = "VRVE" version:u8 database:uuid era:i64 origin:uuid [release:u8]
 *                                                        first, from both ends
 * refusal  = "RVKD"                                      in its place, to a revoked certificate
 * request  = id:varint name:string arguments
 * reply    = id:varint outcome [access:varint] [footing:varint]
 *                                                        in any order
 * </pre>
 *
 * <p>Release 0.6.0 leaves out its number, and earlier ones, which are refused, the origin too. Only
 * a successful reply has its sender's {@code AccessVersion}, which is left out if it is 0 and no
 * {@code Footing} follows.
 */
abstract class Wire extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_HEADER = 256;
  static final int MAX_FRAME = Network.MAX_MESSAGE + MAX_HEADER;
  private static final int GATHERED_BYTES = 128 << 10;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);

  /** Makes the callers of all connections with one certificate equal. */
  private record IsRevoked(Revocations known, BigInteger serial) implements BooleanSupplier {
    @Override
    public boolean getAsBoolean() {
      return known.contains(serial);
    }
  }

  private final Greeting greeting;
  private final LongAdder sentBytes;
  private final LongAdder receivedBytes;
  private final Revocations revoked;
  private Network.@Nullable Caller other;
  private BigInteger serial = BigInteger.ZERO;
  private boolean toldOrigin;

  Wire(Greeting greeting, Revocations revoked, Metrics metrics) {
    this.revoked = revoked;
    this.greeting = greeting;
    this.sentBytes = sentBytes(metrics);
    this.receivedBytes = receivedBytes(metrics);
  }

  static LongAdder sentBytes(Metrics metrics) {
    return metrics.counter("network_sent_bytes", "Bytes sent to other nodes");
  }

  static LongAdder receivedBytes(Metrics metrics) {
    return metrics.counter("network_received_bytes", "Bytes received from other nodes");
  }

  /** Called once the other end has proved who it is and that it belongs to this database. */
  abstract void greeted(Channel channel, Network.Caller who);

  abstract void received(Channel channel, Network.Caller from, long id, ByteReader body);

  final void install(Channel channel, SslHandler tls) {
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    tls.setCloseNotifyFlushTimeoutMillis(1);
    channel
        .pipeline()
        .addLast(
            tls,
            new FlushConsolidationHandler(256, true),
            new LengthFieldBasedFrameDecoder(MAX_FRAME, 0, 4, 0, 4),
            this);
  }

  final void send(Channel channel, ByteWriter header, byte[] body) {
    send(channel, header, body, channel.voidPromise());
  }

  final void send(Channel channel, ByteWriter header, byte[] body, ChannelPromise sent) {
    int length = header.size() + body.length;
    sentBytes.add(length);
    // TLS would gather the parts in one direct buffer anyway. A large body it takes piece by piece.
    boolean gathered = body.length <= GATHERED_BYTES;
    ByteBuf message =
        channel
            .alloc()
            .directBuffer(4 + (gathered ? length : header.size()))
            .writeInt(length)
            .writeBytes(header.buffer(), 0, header.size());
    // Made first, so that a full heap leaves no header without its body.
    ByteBuf last = gathered ? message.writeBytes(body) : Unpooled.wrappedBuffer(body);
    if (!gathered) {
      channel.write(message, channel.voidPromise());
    }
    channel.writeAndFlush(last, sent);
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        return;
      }
      serial = certificate(context).getSerialNumber();
      if (revoked.contains(serial)) {
        send(context.channel(), new ByteWriter().writeInt(Greeting.REVOKED), new byte[0]);
        return;
      }
      toldOrigin = greeting.known().origin() != null;
      send(context.channel(), greeting.write(new ByteWriter()), new byte[0]);
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf message)
      throws SSLPeerUnverifiedException {
    if (revoked.contains(serial)) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED,
          "the credentials of "
              + Credentials.holder(certificate(context)).name()
              + " have been revoked");
    }
    receivedBytes.add(message.readableBytes());
    ByteReader in = new ByteReader(ByteBufUtil.getBytes(message));
    if (other != null) {
      greeting.require(other.origin());
      if (owesOrigin(other)) {
        context.close();
      } else {
        received(context.channel(), other, in.readVarLong(), in);
      }
      return;
    }
    Network.Caller holder = greeting.check(in, Credentials.holder(certificate(context)));
    Network.Caller who =
        new Network.Caller(
            holder.name(),
            holder.role(),
            holder.era(),
            holder.origin(),
            holder.isPreviousRelease(),
            new IsRevoked(revoked, serial));
    greeted(context.channel(), who);
    other = who;
  }

  /** A client that came before this member had a database learns of it by connecting again. */
  private boolean owesOrigin(Network.Caller caller) {
    return !toldOrigin
        && greeting.known().origin() != null
        && greeting.era().number() < 0
        && caller.era() >= 0
        && caller.origin() == null;
  }

  private static X509Certificate certificate(ChannelHandlerContext context)
      throws SSLPeerUnverifiedException {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
  }

  /** Returns the innermost explanation of a network failure. */
  static String reason(Throwable failure) {
    if (failure instanceof CertPathBuilderException) {
      return "the two ends hold credentials from different clusters";
    }
    if (failure instanceof ClosedChannelException) {
      return "the connection closed";
    }
    Throwable cause = failure.getCause();
    return cause != null
        ? reason(cause)
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
