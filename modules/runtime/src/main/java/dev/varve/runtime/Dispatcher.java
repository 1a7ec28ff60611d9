package dev.varve.runtime;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serving half of every {@link Network}: checks the caller, runs the handler, encodes the
 * outcome.
 */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  private record Failure(
      ErrorCode code, String message, ConflictException.@Nullable Detail conflict) {}

  private record Route<Q, R>(Rpc<Q, R> rpc, Network.Handler<Q, R> handler) {
    void run(Network.Caller caller, byte[] request, Dispatcher node, Consumer<ByteWriter> sink) {
      if (!rpc.callers().contains(caller.role())) {
        throw new VarveException(
            ErrorCode.FORBIDDEN, "a " + caller.role().label() + " may not call " + rpc.name());
      }
      handler
          .handle(caller, rpc.request().decode(request))
          .whenComplete((reply, failure) ->
              sink.accept(
                  failure == null ? node.encode(rpc, reply) : node.encode(rpc.name(), failure)));
    }
  }

  /** Growing a new buffer for each reply would be a fifth of all that a relay allocates. */
  private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

  private static final int MOST_SCRATCH_BYTES = 1 << 20;
  private static final int OK = 0;
  private static final int FAILED = 1;
  private static final String NOT_SERVING = " is not serving ";
  private static final Codec<Failure> FAILURE = Codec.of(Failure.class);
  private static final Failure OF_FORMER_GROUP =
      new Failure(
          ErrorCode.UNKNOWN_OUTCOME,
          "the node that answered has missed a change of the log group",
          null);

  private final String node;
  private final AccessVersion access;
  private final Footing footing;
  private final Map<String, Route<?, ?>> routes = new ConcurrentHashMap<>();

  public Dispatcher(Host host) {
    this.node = host.name();
    this.access = AccessVersion.of(host);
    this.footing = Footing.of(host);
    serve(
        AccessVersion.TELL,
        (unused, version) -> {
          access.hear(version);
          return Unit.done();
        });
  }

  /** Takes a caller's {@link AccessVersion}, on a network that has no connection to send it on. */
  public void tell(Network.Caller caller, long version) {
    if (AccessVersion.TELL.callers().contains(caller.role())) {
      access.hear(version);
    }
  }

  public <Q, R> void serve(Rpc<Q, R> rpc, Network.Handler<Q, R> handler) {
    routes.put(rpc.name(), new Route<>(rpc, handler));
  }

  /** Returns the encoded outcome of a request. The future never fails. */
  public CompletableFuture<byte[]> dispatch(Network.Caller caller, String rpc, byte[] request) {
    CompletableFuture<byte[]> outcome = new CompletableFuture<>();
    dispatch(caller, rpc, request, out -> outcome.complete(out.toArray()));
    return outcome;
  }

  /** Gives a sink the encoded outcome of a request, on any thread. It must copy what it keeps. */
  public void dispatch(
      Network.Caller caller, String rpc, byte[] request, Consumer<ByteWriter> sink) {
    try {
      Route<?, ?> route = routes.get(rpc);
      if (route == null) {
        throw new VarveException(ErrorCode.UNAVAILABLE, node + NOT_SERVING + rpc);
      }
      route.run(caller, request, this, sink);
    } catch (RuntimeException e) {
      sink.accept(encode(rpc, e));
    }
  }

  /** Returns the outcome of a call that was made, and whose reply there is no room to send. */
  public ByteWriter droppedReply() {
    return encode(
        "a call",
        new VarveException(
            ErrorCode.UNKNOWN_OUTCOME, node + " has too many large replies waiting to be sent"));
  }

  /** Completes a caller's future with an outcome that {@link #dispatch} encoded. */
  public <R> void complete(CompletableFuture<R> call, Rpc<?, R> rpc, ByteReader in) {
    try {
      call.complete(reply(rpc, in));
    } catch (VarveException e) {
      call.completeExceptionally(e);
    }
  }

  /** Returns the reply in an outcome that {@link #dispatch} encoded, or throws its failure. */
  public <R> R reply(Rpc<?, R> rpc, ByteReader in) {
    Failure failure;
    try {
      if (in.readByte() == OK) {
        R reply = rpc.reply().read(in);
        failure = takeTrailer(in);
        if (failure == null) {
          return reply;
        }
      } else {
        Failure told = FAILURE.read(in);
        failure = in.remaining() == 0 || footing.admits(in.readVarLong()) ? told : OF_FORMER_GROUP;
      }
    } catch (RuntimeException e) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME, "the reply to " + rpc.name() + " does not parse", e);
    }
    throw failure.conflict() == null
        ? new VarveException(failure.code(), failure.message())
        : new ConflictException(failure.message(), failure.conflict());
  }

  private void writeTrailer(ByteWriter out) {
    long own = footing.own();
    if (own != Footing.UNSTATED) {
      out.writeVarLong(access.heard()).writeVarLong(own);
    } else if (access.heard() > 0) {
      out.writeVarLong(access.heard());
    }
  }

  /** Returns why the reply before it may not be used, or null if it may. */
  private @Nullable Failure takeTrailer(ByteReader in) {
    long version = in.remaining() > 0 ? in.readVarLong() : 0;
    if (in.remaining() > 0 && !footing.admits(in.readVarLong())) {
      return OF_FORMER_GROUP;
    }
    access.hear(version);
    return null;
  }

  /** Tells whether a call failed because its node has no handler for it. */
  public static boolean isNotServed(VarveException failure, Rpc<?, ?> rpc) {
    return failure.getMessage().endsWith(NOT_SERVING + rpc.name());
  }

  public static VarveException noReply(Address from, Rpc<?, ?> rpc, String reason) {
    return new VarveException(
        ErrorCode.UNKNOWN_OUTCOME, "no reply to " + rpc.name() + " from " + from + ": " + reason);
  }

  private <R> ByteWriter encode(Rpc<?, R> rpc, R reply) {
    ByteWriter out = SCRATCH.get();
    try {
      out.truncate(0);
      rpc.reply().write(out.writeByte(OK), reply);
      writeTrailer(out);
      if (out.size() > Network.MAX_MESSAGE) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "the reply to " + rpc.name() + " would take " + out.size() + " bytes");
      }
      return out;
    } catch (RuntimeException | Error e) {
      return encode(rpc.name(), e);
    } finally {
      if (out.size() > MOST_SCRATCH_BYTES) {
        SCRATCH.remove();
      }
    }
  }

  private ByteWriter encode(String rpc, Throwable thrown) {
    VarveException e = VarveException.from(thrown);
    if (e.code() == ErrorCode.INTERNAL) {
      LOG.error("{} failed", rpc, e);
    }
    ByteWriter out = new ByteWriter().writeByte(FAILED);
    FAILURE.write(
        out,
        new Failure(
            e.code(),
            e.getMessage(),
            e instanceof ConflictException conflict ? conflict.detail() : null));
    long own = footing.own();
    if (own != Footing.UNSTATED) {
      out.writeVarLong(own);
    }
    return out;
  }
}
