package dev.varve.sql.wire;

import dev.varve.server.auth.Authenticator;
import dev.varve.server.http.Lobby;
import dev.varve.sql.engine.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One connection. The network thread frames its messages and signs its caller in. Only then does it
 * get a {@link Conversation}, whose thread calls {@link #receive} and {@link #send}.
 */
final class Link extends ByteToMessageDecoder {
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** Replies are sent in parts of about this size, and as much may wait to be answered. */
  static final int PART_BYTES = 64 << 10;

  /** The SQLSTATE of an end of which the client is not told. */
  static final String GONE = "08006";

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final int MAX_STRANGERS_MESSAGE_BYTES = 32 << 10;
  private static final int HEAP_PER_MESSAGE = 128;

  // What may stand in the place of the protocol's version.
  private static final int CANCEL = 80877102;
  private static final int TLS = 80877103;
  private static final int KERBEROS = 80877104;

  private enum Stage {
    START,
    PASSWORD,
    SIGNED_IN,
    CLOSING
  }

  private final SqlServer server;
  private final Channel channel;
  private final Lobby.Seat seat;
  private final Future<?> signInLimit;
  private final BlockingQueue<Message> waiting = new LinkedBlockingQueue<>();
  private final AtomicInteger waitingBytes = new AtomicInteger();
  private final Map<String, String> options = new LinkedHashMap<>();
  private Stage stage = Stage.START;
  private boolean tls;
  private boolean askedKerberos;
  private int optionBytes;
  private @Nullable Conversation conversation;

  Link(SqlServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    this.seat = server.lobby.enter(this::evict);
    this.signInLimit =
        channel.eventLoop().schedule(this::drop, SqlServer.STALL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the next message, or null if none comes in time. */
  @Nullable Message receive(Duration limit) throws InterruptedException {
    Message next = waiting.poll(limit.toMillis(), TimeUnit.MILLISECONDS);
    if (next != null && waitingBytes.addAndGet(-weight(next)) == 0) {
      channel.eventLoop().execute(this::weigh);
    }
    return next;
  }

  /** Blocks until the connection has taken the replies, and closes it if that stalls. */
  void send(Replies replies) {
    ByteBuf bytes = replies.take();
    while (bytes.isReadable()) {
      ChannelFuture sent =
          channel.writeAndFlush(
              bytes.readRetainedSlice(Math.min(bytes.readableBytes(), PART_BYTES)));
      if (!sent.awaitUninterruptibly(SqlServer.STALL.toMillis()) || !sent.isSuccess()) {
        drop();
        throw new SqlException(GONE, "the client does not take its reply");
      }
    }
  }

  /** Says why the connection ends, and closes it whether or not the client listens. */
  void close(@Nullable SqlException why) {
    if (why != null && !why.state().equals(GONE)) {
      channel.writeAndFlush(new Replies().problem("FATAL", why).take());
    }
    channel.close();
  }

  private void evict() {
    waiting.clear();
    if (conversation == null) {
      drop();
    } else {
      refuse(new SqlException("53200", "too many long messages wait at this peer: try again"));
    }
  }

  /** Passes over TLS, which would wait to announce the end. */
  private void drop() {
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    weigh();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The decoder's own method would read on while messages wait.
    discardSomeReadBytes();
    weigh();
  }

  private void weigh() {
    if (channel.isActive()) {
      int held = waitingBytes.get();
      channel.config().setAutoRead(held < PART_BYTES);
      seat.hold(held + actualReadableBytes() + optionBytes, conversation != null, tls);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stage = Stage.CLOSING;
    seat.leave();
    signInLimit.cancel(false);
    waiting.clear();
    if (conversation != null) {
      conversation.end(new SqlException(GONE, "the client has gone"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.atLevel(cause instanceof IOException || conversation == null ? Level.DEBUG : Level.WARN)
        .log("Closing the SQL connection from {}: {}", channel.remoteAddress(), cause.toString());
    drop();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    try {
      if (stage == Stage.CLOSING) {
        in.skipBytes(in.readableBytes());
        return;
      }
      Message message = frame(in);
      if (message == null) {
        return;
      }
      switch (stage) {
        case START -> start(message, in.isReadable());
        case PASSWORD -> takePassword(message);
        default -> {
          if (waitingBytes.addAndGet(weight(message)) >= PART_BYTES) {
            channel.config().setAutoRead(false);
          }
          waiting.add(message);
        }
      }
    } catch (SqlException e) {
      refuse(Replies.refusal(e));
    }
  }

  private static int weight(Message message) {
    return HEAP_PER_MESSAGE + message.size();
  }

  /** A connection's first messages have no kind. */
  private @Nullable Message frame(ByteBuf in) {
    int kindBytes = stage == Stage.START ? 0 : 1;
    if (in.readableBytes() < kindBytes + Integer.BYTES) {
      return null;
    }
    int length = in.getInt(in.readerIndex() + kindBytes);
    int most = conversation == null ? MAX_STRANGERS_MESSAGE_BYTES : MAX_MESSAGE_BYTES;
    if (length < Integer.BYTES) {
      throw Message.violation("a message's length is invalid");
    }
    if (length > most) {
      throw new SqlException("54000", "a message may have at most " + most + " bytes");
    }
    if (in.readableBytes() < kindBytes + length) {
      return null;
    }
    char kind = kindBytes == 0 ? 0 : (char) in.readUnsignedByte();
    ByteBuf body = in.skipBytes(Integer.BYTES).readSlice(length - Integer.BYTES);
    return new Message(kind, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body)));
  }

  private void start(Message message, boolean moreHasCome) {
    int version = message.integer();
    if (version == CANCEL) {
      server.cancel(message.take(Long.BYTES).readLong());
      stage = Stage.CLOSING;
      channel.close();
    } else if (version == KERBEROS && !askedKerberos) {
      askedKerberos = true;
      channel.writeAndFlush(Unpooled.buffer(1).writeByte('N'));
    } else if (version == TLS && !tls) {
      // Whatever came before the handshake would pass for having come through it.
      if (moreHasCome) {
        throw Message.violation("data came before the TLS handshake");
      }
      tls = true;
      channel.writeAndFlush(Unpooled.buffer(1).writeByte('S'));
      String own = channel.pipeline().context(this).name();
      channel.pipeline().addBefore(own, null, server.tls.newHandler(channel.alloc()));
    } else if (version >>> 16 != 3) {
      throw new SqlException("0A000", "this port speaks version 3.0 of PostgreSQL's protocol");
    } else if (server.needsTls && !tls) {
      throw new SqlException("28000", "this port needs TLS: connect with sslmode=verify-full");
    } else {
      greet(message, (version & 0xffff) != 0);
    }
  }

  private void greet(Message message, boolean isNewer) {
    List<String> extensions = new ArrayList<>();
    for (String name = message.string(); !name.isEmpty(); name = message.string()) {
      String value = message.string();
      optionBytes += HEAP_PER_MESSAGE + name.length() + value.length();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        options.put(name, value);
      }
    }
    Replies replies = new Replies();
    if (isNewer || !extensions.isEmpty()) {
      replies.add(
          'v',
          out -> {
            out.writeInt(3 << 16).writeInt(extensions.size());
            extensions.forEach(name -> Replies.string(out, name));
          });
    }
    // The password comes as it is, since a peer keeps only hashes of tokens.
    channel.writeAndFlush(replies.add('R', out -> out.writeInt(3)).take());
    stage = Stage.PASSWORD;
  }

  private void takePassword(Message message) {
    if (message.kind() != 'p') {
      throw Message.violation("a password must come first");
    }
    String token = message.string();
    stage = Stage.SIGNED_IN;
    Authenticator.Visitor gate = server.gate.visitor();
    gate.renewal().thenRunAsync(() -> signIn(gate, token), channel.eventLoop());
  }

  private void signIn(Authenticator.Visitor gate, String token) {
    if (stage != Stage.SIGNED_IN) {
      return;
    }
    try {
      Conversation admitted = new Conversation(server, this, gate, token, options);
      admitted.start(server.join(admitted));
      conversation = admitted;
      signInLimit.cancel(false);
      weigh();
    } catch (RuntimeException e) {
      refuse(Replies.refusal(e));
    }
  }

  private void refuse(SqlException why) {
    stage = Stage.CLOSING;
    if (conversation != null) {
      conversation.end(why);
    } else {
      close(why);
    }
  }
}
