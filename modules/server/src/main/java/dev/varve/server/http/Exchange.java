package dev.varve.server.http;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Caller;
import dev.varve.server.auth.WriteRole;
import dev.varve.server.format.Format;
import dev.varve.server.reply.Response;
import dev.varve.server.reply.SpooledReply;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.PromiseNotifier;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One connection, on its network thread. It takes one request at a time, and reads no further while
 * the next is waiting, so replies keep their order and a slow client holds one at most.
 *
 * <p>A refusal is sent as soon as its cause is known. The rest of that body is then read and
 * dropped, because a client that is still sending would lose the reply if the connection closed.
 *
 * <p>A client that closes its sending side still gets a reply to every whole request that it sent.
 */
public final class Exchange extends ChannelInboundHandlerAdapter {
  /** The events that ask a connection to close. */
  public enum Stop {
    /** It still takes a request that may be on its way, whose reply says that it is the last. */
    WHEN_QUIET,
    WHEN_ANSWERED,
    /** Its call, if it has one, fails. */
    NOW
  }

  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private static final HttpHeadersFactory OWN_HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private record Running(Call call, @Nullable Thread thread) {}

  private final Map<String, Route> routes;
  private final Authenticator.Visitor gate;
  private final Calls calls;
  private final Backlog backlog = new Backlog();
  private final RequestDecoder decoder = new RequestDecoder(backlog::isEmpty);
  private final Lobby lobby;
  private Lobby.@Nullable Seat seat;
  private boolean tls;
  private int unsentBytes;
  private boolean headOnly;
  private @Nullable Call receiving;
  private @Nullable Running running;
  private @Nullable Future<?> watchdog;
  private boolean sending;
  private boolean streaming;
  private boolean lengthStated;
  private boolean advancing;
  private boolean awaitsTokens;

  /** Set while a plain end of the connection would pass for the end of the reply. */
  private boolean resetOnClose;

  private Format replyFormat = Format.JSON;
  private HttpVersion version = HttpVersion.HTTP_1_1;
  private boolean keepAlive;
  private boolean moreToCome;
  private boolean inputEnded;

  /** The connection's start, or its last reply. */
  private long quietSinceNs;

  public Exchange(Map<String, Route> routes, Authenticator gate, Calls calls, Lobby lobby) {
    this.lobby = lobby;
    this.quietSinceNs = System.nanoTime();
    this.routes = routes;
    this.gate = gate.visitor();
    this.calls = calls;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    HttpResponseEncoder encoder =
        new HttpResponseEncoder() {
          @Override
          protected boolean isContentAlwaysEmpty(HttpResponse response) {
            return headOnly || super.isContentAlwaysEmpty(response);
          }
        };
    context.pipeline().addBefore(context.name(), null, decoder);
    context.pipeline().addBefore(context.name(), null, encoder);
    seat =
        lobby.enter(() -> {
          LOG.atLevel(gate.hasShownToken() ? Level.WARN : Level.DEBUG)
              .log(
                  "Closing the connection from {}: the memory for connections is full",
                  context.channel().remoteAddress());
          backlog.clear();
          decoder.forget();
          closeAtOnce(context);
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    weigh();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    weigh();
  }

  /** Notes that the connection has a handshake, whose memory counts before any request comes. */
  public void useTls() {
    tls = true;
    if (seat != null) {
      weigh();
    }
  }

  /** The replies to those who have a token are counted by their calls. */
  private void weigh() {
    boolean known = gate.hasShownToken();
    Objects.requireNonNull(seat)
        .hold(decoder.heldBytes() + backlog.bytes() + (known ? 0 : unsentBytes), known, tls);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!context.channel().isActive()) {
      ReferenceCountUtil.release(message);
      return;
    }
    backlog.add((HttpObject) message);
    advance(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Stop.WHEN_QUIET) {
      closeWhenQuiet(context);
    } else if (event instanceof Stop when) {
      keepAlive = false;
      if (isIdle()) {
        close(context);
      } else if (when == Stop.NOW && running != null) {
        fail(context, stopped(running.call()));
      }
    }
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      advance(context);
      probeLater(context);
    }
    // The first event comes even while a long reply is making progress.
    if (event instanceof IdleStateEvent idle
        && !idle.isFirst()
        && (moreToCome || sending || (running == null && decoder.isWithinHead()))) {
      close(context);
    }
  }

  private boolean isIdle() {
    return running == null && !sending && !moreToCome && !awaitsTokens;
  }

  /** A client that has just connected, or just had a reply, may be about to send. */
  private void closeWhenQuiet(ChannelHandlerContext context) {
    long leftNs =
        calls.config.grace().toNanos() - (isIdle() ? System.nanoTime() - quietSinceNs : 0);
    if (leftNs <= 0) {
      close(context);
    } else if (context.channel().isOpen()) {
      context.executor().schedule(() -> closeWhenQuiet(context), leftNs, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log(
            "Closing the connection from {}: {}",
            context.channel().remoteAddress(),
            cause.toString());
    close(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    Objects.requireNonNull(seat).leave();
    backlog.clear();
    dropBody();
    abandon();
  }

  private void advance(ChannelHandlerContext context) {
    if (advancing) {
      return;
    }
    advancing = true;
    while (running == null && !sending && !backlog.isEmpty() && !waitsForTokens(context)) {
      HttpObject part = backlog.remove();
      try {
        take(context, part);
      } catch (VarveException e) {
        dropBody();
        send(context, Response.error(replyFormat, e), null);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    advancing = false;
    if (backlog.isEmpty() && context.channel().isActive() && decoder.canResume()) {
      decoder.resume(context.pipeline());
      weigh();
    }
    if (!inputEnded) {
      context.channel().config().setAutoRead(backlog.isEmpty());
    } else if (running == null && !sending && !awaitsTokens) {
      close(context);
    }
  }

  /**
   * Tells whether requests must wait while the tokens are renewed, and if so goes on after that.
   */
  private boolean waitsForTokens(ChannelHandlerContext context) {
    CompletableFuture<?> renewal = gate.renewal();
    if (!awaitsTokens && !renewal.isDone()) {
      awaitsTokens = true;
      renewal.thenRunAsync(
          () -> {
            awaitsTokens = false;
            advance(context);
          },
          context.executor());
    }
    return awaitsTokens;
  }

  /**
   * A client that has gone looks like one that has only finished sending, until something is sent
   * to it. So a slow read is preceded by interim replies, and is stopped once one of them fails.
   */
  private void probeLater(ChannelHandlerContext context) {
    Running before = running;
    Runnable probe =
        () -> {
          if (before != null
              && before.equals(running)
              && before.call().route.kind() == Route.Kind.READ
              && !streaming
              && version.isKeepAliveDefault()) {
            sendContinue(context).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
          }
          probeLater(context);
        };
    if (context.channel().isActive()) {
      context.executor().schedule(probe, calls.config.grace().toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private static ChannelFuture sendContinue(ChannelHandlerContext context) {
    return context.writeAndFlush(
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
  }

  private void take(ChannelHandlerContext context, HttpObject part) {
    Throwable malformed = part.decoderResult().cause();
    if (malformed != null) {
      headOnly = false;
      keepAlive = false;
      moreToCome = false;
      if (!(part instanceof HttpRequest) && receiving == null) {
        close(context);
        return;
      }
      throw new VarveException(
          malformed instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID,
          "malformed HTTP: " + malformed.getMessage());
    }
    if (part instanceof HttpRequest head) {
      begin(context, head);
    }
    if (part instanceof HttpContent content) {
      moreToCome = !(part instanceof LastHttpContent);
      Call call = receiving;
      if (call != null) {
        call.append(content.content());
        if (!moreToCome) {
          run(context, call);
        }
      } else if (!moreToCome && !keepAlive) {
        close(context);
      }
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    HttpHeaders headers = head.headers();
    headOnly = head.method().equals(HttpMethod.HEAD);
    boolean waiting = HttpUtil.is100ContinueExpected(head);
    replyFormat = Format.named(headers.get(HttpHeaderNames.ACCEPT));
    version = head.protocolVersion();
    // If a waiting client is refused, there is no telling whether its body will follow.
    keepAlive = HttpUtil.isKeepAlive(head) && !waiting;
    moreToCome = !waiting;
    QueryStringDecoder uri =
        QueryStringDecoder.builder().htmlQueryDecoding(false).build(head.uri());
    Route route = route(context, head.method(), uri.rawPath());
    if (route == null) {
      return;
    }
    Caller client = admit(route, headers.get(HttpHeaderNames.AUTHORIZATION));
    String encoding = headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw VarveException.invalid("Content-Encoding " + encoding + " is not supported");
    }
    Call call =
        new Call(
            route,
            uri,
            Format.named(headers.get(HttpHeaderNames.CONTENT_TYPE)),
            replyFormat,
            version.isKeepAliveDefault(),
            client,
            headers.get("traceparent"),
            calls.bodyBudget,
            // Whoever has no token gets no share of the memory.
            client == null ? 0 : calls.config.maxBodyBytes());
    call.takesPulse = headers.contains("Varve-Pulse");
    call.checkSize(HttpUtil.getContentLength(head, 0L));
    receiving = call;
    if (waiting) {
      keepAlive = HttpUtil.isKeepAlive(head);
      moreToCome = true;
      sendContinue(context);
    }
  }

  /** A write's role is checked by {@link Call#parse}, since its refusal depends on its key. */
  private @Nullable Caller admit(Route route, @Nullable String authorization) {
    Access needed = route.access();
    if (route.kind() != Route.Kind.WRITE) {
      return needed == null ? null : gate.admit(authorization, needed);
    }
    try {
      return gate.admit(authorization, Access.READ);
    } catch (VarveException e) {
      throw WriteRole.unsettled(e);
    }
  }

  /** Returns the route, or refuses the request and returns null. */
  private @Nullable Route route(ChannelHandlerContext context, HttpMethod method, String path) {
    Route route = routes.get(path);
    if (route == null) {
      VarveException e =
          VarveException.invalid(
              Coercion.describe(path)
                  + " is not a call: this node serves "
                  + String.join(
                      ", ", routes.keySet().stream().filter(WebConsole::isNotPart).toList()));
      send(context, Response.error(HttpResponseStatus.NOT_FOUND, replyFormat, e), null);
      return null;
    }
    if (!route.method().equals(headOnly ? "GET" : method.name())) {
      VarveException e =
          VarveException.invalid(path + " takes " + route.method() + ", not " + method);
      send(
          context,
          Response.error(HttpResponseStatus.METHOD_NOT_ALLOWED, replyFormat, e),
          route.method());
      return null;
    }
    return route;
  }

  private void run(ChannelHandlerContext context, Call call) {
    Thread thread = calls.start(call, new Delivery(context, call));
    receiving = null;
    running = new Running(call, thread);
    watch(context, call, calls.config.grace());
  }

  /** The time limit is known only once the body is read, and few calls outlast the grace. */
  private void watch(ChannelHandlerContext context, Call call, Duration delay) {
    Runnable check =
        () -> {
          Request request = call.request();
          if (gate.renewal().isDone() && !mayGoOn(context, call)) {
            return;
          }
          Duration grace = calls.config.grace();
          Duration left = request == null ? grace : request.timeLeftWith(grace);
          if (request == null || left.isPositive()) {
            watch(context, call, left.compareTo(grace) < 0 ? left : grace);
          } else {
            fail(context, late(call, request));
          }
        };
    watchdog = context.executor().schedule(check, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Fails the running call if its token has been revoked, unless it is a write, which may have been
   * saved.
   */
  private boolean mayGoOn(ChannelHandlerContext context, Call call) {
    try {
      if (call.route.kind() != Route.Kind.WRITE) {
        call.checkToken();
      }
      return true;
    } catch (VarveException e) {
      fail(context, e);
      return false;
    }
  }

  private static VarveException late(Call call, Request request) {
    String limit = "timeoutMs (" + request.timeout().toMillis() + ")";
    if (call.route.kind() == Route.Kind.READ && request.isHeldBack()) {
      return new VarveException(
          ErrorCode.UNAVAILABLE,
          "this peer could not put the read in its log within " + limit + ": ask another");
    }
    return call.route.kind() == Route.Kind.WRITE
        ? new VarveException(
            ErrorCode.UNKNOWN_OUTCOME,
            "no acknowledgment came within " + limit + ": send the transaction again with its key")
        : new VarveException(ErrorCode.TIMEOUT, "the read did not finish within " + limit);
  }

  private static VarveException stopped(Call call) {
    return call.route.kind() == Route.Kind.WRITE
        ? new VarveException(
            ErrorCode.UNKNOWN_OUTCOME,
            "this peer is stopping: send the transaction again with its key")
        : new VarveException(ErrorCode.UNAVAILABLE, "this peer is stopping: ask another");
  }

  private void fail(ChannelHandlerContext context, VarveException e) {
    abandon();
    send(context, Response.error(replyFormat, e), null);
  }

  /** Gives up on the running call. A write goes on, since it may already be saved. */
  private void abandon() {
    if (running != null
        && running.thread() != null
        && running.call().route.kind() == Route.Kind.READ) {
      running.thread().interrupt();
    }
    stopWatching();
  }

  private void stopWatching() {
    running = null;
    cancelWatchdog();
  }

  private void cancelWatchdog() {
    if (watchdog != null) {
      watchdog.cancel(false);
    }
  }

  private void dropBody() {
    if (receiving != null) {
      receiving.release();
      receiving = null;
    }
  }

  /** Sends a whole reply, or ends a stream. */
  private void send(ChannelHandlerContext context, Response response, @Nullable String allow) {
    calls.count(response.status());
    ByteBuf content = response.body().take();
    HttpObject message;
    if (!streaming) {
      HttpHeaders headers = headers(response, allow);
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
      message =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, response.status(), content, headers, EmptyHttpHeaders.INSTANCE);
    } else if (response.status().equals(HttpResponseStatus.OK)) {
      message = new DefaultLastHttpContent(content);
    } else {
      // Without its last chunk, the stream is a failure even to a client that ignores its lines.
      // But the error's text must not help to make up a stated length.
      message = new DefaultHttpContent(lengthStated ? content.clear() : content);
      keepAlive = false;
    }
    streaming = false;
    sending = true;
    unsentBytes = content.readableBytes();
    quietSinceNs = System.nanoTime();
    context
        .writeAndFlush(message)
        .addListener(sent -> {
          response.body().close();
          unsentBytes = 0;
          if (resetOnClose && sent.isSuccess()) {
            resetOnClose(context, false);
          }
          if (sent.isSuccess() && (keepAlive || moreToCome)) {
            sending = false;
            advance(context);
          } else {
            close(context);
          }
        });
    weigh();
  }

  private ChannelFuture sendPart(ChannelHandlerContext context, Response part) {
    if (!streaming) {
      streaming = true;
      cancelWatchdog();
      // HTTP/1.0 has no chunks, so there the connection's end is the body's.
      boolean chunked = version.isKeepAliveDefault();
      keepAlive &= chunked;
      lengthStated = part.headers().containsKey(SpooledReply.LENGTH);
      if (!chunked) {
        resetOnClose(context, true);
      }
      HttpResponse head =
          new DefaultHttpResponse(HttpVersion.HTTP_1_1, part.status(), headers(part, null));
      HttpUtil.setTransferEncodingChunked(head, chunked);
      context.write(head);
    }
    sending = true;
    return context
        .writeAndFlush(new DefaultHttpContent(part.body().take()))
        .addListener(_ -> {
          part.body().close();
          sending = false;
        });
  }

  /** The system then resets the connection even if this process is killed. */
  private void resetOnClose(ChannelHandlerContext context, boolean reset) {
    resetOnClose = reset;
    if (context.channel().isActive()) {
      context.channel().config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
    }
  }

  private void close(ChannelHandlerContext context) {
    if (resetOnClose) {
      closeAtOnce(context);
    } else {
      context.close();
    }
  }

  /** Passes over TLS, which would announce a clean end, and wait to do so. */
  private static void closeAtOnce(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      context.pipeline().firstContext().close();
    }
  }

  private HttpHeaders headers(Response response, @Nullable String allow) {
    keepAlive &= !calls.stopping;
    HttpHeaders headers = OWN_HEADERS.newHeaders();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.set(HttpHeaderNames.DATE, DateHeader.now());
    if (!keepAlive || !version.isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    }
    if (!response.contentType().startsWith("application/")) {
      WebConsole.HEADERS.forEach(headers::set);
    }
    response.headers().forEach(headers::set);
    if (calls.isStale.getAsBoolean()) {
      headers.set("Varve-Stale", "true");
    }
    if (allow != null) {
      headers.set(HttpHeaderNames.ALLOW, allow);
    }
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return headers;
  }

  /** Passes a call's reply from any thread to the connection's, unless the call was abandoned. */
  private final class Delivery implements Calls.Outlet {
    private final ChannelHandlerContext context;
    private final Call call;

    Delivery(ChannelHandlerContext context, Call call) {
      this.context = context;
      this.call = call;
    }

    @Override
    public void part(Response response) {
      ChannelPromise sent = context.newPromise();
      pass(
          response,
          () -> PromiseNotifier.cascade(false, sendPart(context, response), sent),
          () -> sent.cancel(false));
      if (!sent.awaitUninterruptibly().isSuccess()) {
        throw new VarveException(ErrorCode.UNAVAILABLE, "the connection closed during the reply");
      }
    }

    @Override
    public void last(Response response) {
      pass(
          response,
          () -> {
            stopWatching();
            send(context, response, null);
          },
          () -> {});
    }

    @SuppressWarnings("ReferenceEquality")
    private void pass(Response response, Runnable send, Runnable dropped) {
      Runnable drop =
          () -> {
            response.body().close();
            dropped.run();
          };
      Runnable deliver =
          () ->
              (running != null && running.call() == call && mayGoOn(context, call) ? send : drop)
                  .run();
      gate.renewal()
          .thenRun(() -> {
            try {
              context.executor().execute(deliver);
            } catch (RejectedExecutionException stopped) {
              drop.run();
            }
          });
    }
  }
}
