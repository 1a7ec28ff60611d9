package dev.varve.server.http;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.HeapPool;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.server.format.ReplyBuffer;
import dev.varve.server.reply.CsvReply;
import dev.varve.server.reply.LongReply;
import dev.varve.server.reply.Response;
import dev.varve.server.reply.SpooledReply;
import dev.varve.server.reply.StreamedReply;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs calls, on virtual threads if they may block, within one server's limits. */
public final class Calls {
  private static final Logger LOG = LoggerFactory.getLogger(Calls.class);

  private record Share(Semaphore slots, LongConsumer timer) {}

  /** Where a call's reply goes. */
  interface Outlet {
    /** Sends a part of a stream, and blocks until the connection has taken it. */
    void part(Response response);

    /** Sends the reply, or what remains of it, and does not block. Called exactly once. */
    void last(Response response);
  }

  public final ServerConfig config;
  final HeapPool bodyBudget;
  private final Semaphore replyBudget;
  private final Semaphore streams;
  private final Map<Route.Kind, Share> shares = new EnumMap<>(Route.Kind.class);
  private final LongAdder refused;
  private final LongAdder failed;

  /** Set before the port closes. Each reply from then on is the last of its connection. */
  public volatile boolean stopping;

  /** Tells whether this peer may lack what others have been told is saved. */
  public volatile BooleanSupplier isStale = () -> false;

  public Calls(ServerConfig config, Metrics metrics) {
    this.config = config;
    this.bodyBudget = new HeapPool(HeapBudget.PROCESS, config.bodyBudgetBytes());
    this.replyBudget = new Semaphore(config.replyBudgetBytes());
    this.streams = new Semaphore(config.maxStreams());
    for (Route.Kind kind : Route.Kind.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      shares.put(
          kind,
          new Share(
              new Semaphore(config.maxCalls()),
              metrics.timer("http_" + name, "Time from a whole request to its encoded reply")));
    }
    this.refused = metrics.counter("http_client_errors", "Replies with a status of 400 to 499");
    this.failed = metrics.counter("http_server_errors", "Replies with a status of 500 or more");
  }

  /**
   * Starts a call whose body is complete, and returns its thread. One that can be answered from
   * memory needs none: it runs on this thread, and the log of reads passes its reply on.
   */
  @Nullable Thread start(Call call, Outlet outlet) {
    Share share = Objects.requireNonNull(shares.get(call.route.kind()));
    if (!share.slots().tryAcquire()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this peer has " + config.maxCalls() + " such calls in progress: try again");
    }
    long startNs = System.nanoTime();
    Response atOnce =
        call.isWorthHurrying() ? NonBlockingAttempt.attempt(() -> run(call, startNs, null)) : null;
    if (atOnce != null) {
      finish(call, atOnce, share, startNs, outlet);
      return null;
    }
    return Thread.startVirtualThread(() -> {
      Response reply;
      try {
        reply = run(call, startNs, outlet);
      } catch (Error e) {
        reply = failure(call, e);
      }
      finish(call, reply, share, startNs, outlet);
    });
  }

  /** Sends a reply, or what remains of it, once the log of reads has its row. */
  private static void finish(Call call, Response reply, Share share, long startNs, Outlet outlet) {
    share.timer().accept(System.nanoTime() - startNs);
    call.mayReply()
        .whenComplete((_, failure) -> {
          call.release();
          share.slots().release();
          if (failure != null) {
            reply.body().close();
          }
          outlet.last(
              failure == null
                  ? reply
                  : Response.error(call.replyFormat, VarveException.from(failure)));
        });
  }

  /** Holds a part of a reply until the log of reads has its row. */
  private static Response onceLogged(Call call, Response response) {
    try {
      call.mayReply().get();
      return response;
    } catch (ExecutionException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      response.body().close();
      throw VarveException.from(Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  void count(HttpResponseStatus status) {
    if (status.code() >= 400) {
      (status.code() < 500 ? refused : failed).increment();
    }
  }

  private Response run(Call call, long startNs, @Nullable Outlet outlet) {
    try {
      call.checkToken();
      Object data = call.route.handler().apply(call.parse(startNs));
      if (data instanceof LongReply reply) {
        try (reply) {
          return stream(call, reply, Objects.requireNonNull(outlet));
        }
      }
      if (data instanceof StreamedReply rows) {
        try (rows) {
          Response first = encode(call, rows);
          return rows.hasEnded()
              ? first
              : stream(call, rows, first, Objects.requireNonNull(outlet));
        }
      }
      return encode(call, data);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError thrown) {
      return failure(call, thrown);
    }
  }

  private static Response failure(Call call, Throwable thrown) {
    VarveException e = VarveException.from(thrown);
    if ((e.code() == ErrorCode.INTERNAL || e.code() == ErrorCode.CORRUPT)
        && !Thread.currentThread().isInterrupted()) {
      LOG.error("{} failed", call.route.path(), e);
    }
    Request request = call.request();
    if (request != null && call.route.kind() == Route.Kind.READ) {
      request.found().addMessage(e.getMessage());
    }
    ErrorCode code = outside(e.code(), call.route.kind());
    return Response.error(
        call.replyFormat, code == e.code() ? e : new VarveException(code, e.getMessage()));
  }

  /** Sends all parts but the last. The next is made only once the one before has gone. */
  private Response stream(Call call, StreamedReply rows, Response first, Outlet outlet) {
    if (!streams.tryAcquire()) {
      first.body().close();
      throw tooManyStreams();
    }
    try {
      if (call.takesChunks || !(rows instanceof CsvReply)) {
        return sendParts(call, rows, first, outlet);
      }
      try (ReplyBuffer start = first.body();
          SpooledReply spooled = new SpooledReply(rows)) {
        spooled.spool(start, call.replyFormat, () -> buffer(call));
        return sendParts(call, spooled, encode(call, spooled), outlet);
      }
    } finally {
      streams.release();
    }
  }

  private Response sendParts(Call call, StreamedReply rows, Response first, Outlet outlet) {
    Response part = first;
    if (!rows.hasEnded()) {
      Objects.requireNonNull(call.request()).found().addMore();
    }
    while (!rows.hasEnded()) {
      outlet.part(onceLogged(call, part));
      part = encode(call, rows);
    }
    return part;
  }

  private Response stream(Call call, LongReply reply, Outlet outlet) {
    if (!streams.tryAcquire()) {
      throw tooManyStreams();
    }
    try {
      return reply.send(
          call.replyFormat, () -> buffer(call), part -> outlet.part(onceLogged(call, part)));
    } finally {
      streams.release();
    }
  }

  private VarveException tooManyStreams() {
    return new VarveException(
        ErrorCode.OVERLOADED,
        "this peer is sending " + config.maxStreams() + " long streams: try again");
  }

  private Response encode(Call call, Object data) {
    return Response.of(HttpResponseStatus.OK, call.replyFormat, data, buffer(call));
  }

  private ReplyBuffer buffer(Call call) {
    Semaphore budget = call.route.kind() == Route.Kind.READ ? replyBudget : null;
    return new ReplyBuffer(budget, config.maxReplyBytes());
  }

  /** Translates the codes that nodes use among themselves. Only a sure refusal says "not saved". */
  private static ErrorCode outside(ErrorCode code, Route.Kind kind) {
    boolean read = kind == Route.Kind.READ;
    return switch (code) {
      case INTERNAL, CORRUPT -> kind == Route.Kind.WRITE ? ErrorCode.UNKNOWN_OUTCOME : code;
      case UNKNOWN_OUTCOME, TIMEOUT -> read ? ErrorCode.TIMEOUT : ErrorCode.UNKNOWN_OUTCOME;
      case GONE, FENCED -> read ? ErrorCode.UNAVAILABLE : ErrorCode.UNKNOWN_OUTCOME;
      default -> code;
    };
  }
}
