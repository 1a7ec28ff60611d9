package dev.varve.runtime.net;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Rpc;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one connection, from the attempt to connect until it ends. All its state
 * belongs to one event loop.
 */
public final class Outbound extends Wire {
  /**
   * A connection this silent is replaced when a call on it times out. After a partition heals, TCP
   * could otherwise back off for as long as the partition lasted.
   */
  private static final long SILENCE_NS = Duration.ofSeconds(2).toNanos();

  /** So is one that is not ready after this, which is longer than a handshake may take. */
  private static final long OPENING_NS = Duration.ofSeconds(30).toNanos();

  /** The seconds for which a call may outlast its time, behind a large reply that is moving. */
  private static final int MOST_EXTENSIONS = 120;

  private final class Call<R> {
    final Rpc<?, R> rpc;
    final CompletableFuture<R> reply;
    Future<?> timeout;
    byte @Nullable [] unsent;

    Call(Rpc<?, R> rpc, byte[] request, CompletableFuture<R> reply, Future<?> timeout) {
      this.rpc = rpc;
      this.unsent = request;
      this.reply = reply;
      this.timeout = timeout;
    }

    void complete(ByteReader outcome) {
      dispatcher.complete(reply, rpc, outcome);
      timeout.cancel(false);
    }

    void fail(String reason) {
      timeout.cancel(false);
      reply.completeExceptionally(
          unsent == null ? Dispatcher.noReply(address, rpc, reason) : unreachable(reason));
    }
  }

  private final Dispatcher dispatcher;
  private final LongSupplier accessVersion;
  private final Address address;
  private final EventLoop loop;
  private final long openedNs;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private @Nullable Channel ready;
  private @Nullable String endedBecause;
  private boolean refused;
  private boolean retired;
  private long endedNs;
  private long nextId;
  private long toldAccessVersion;
  private boolean expecting;
  private long expectingSinceNs;

  public Outbound(
      Greeting greeting,
      Revocations revoked,
      Metrics metrics,
      Dispatcher dispatcher,
      LongSupplier accessVersion,
      Address address,
      EventLoop loop,
      long openedNs) {
    super(greeting, revoked, metrics);
    this.dispatcher = dispatcher;
    this.accessVersion = accessVersion;
    this.address = address;
    this.loop = loop;
    this.openedNs = openedNs;
  }

  /** Tells whether this connection has ended, and long enough ago for another attempt. */
  boolean replaceable(long pauseNs) {
    return endedBecause != null && (ready != null || System.nanoTime() - endedNs >= pauseNs);
  }

  boolean isReady() {
    return ready != null && endedBecause == null;
  }

  /** Hangs up once the calls in progress have ended. No more may be made. */
  void retire() {
    retired = true;
    closeIfDrained();
  }

  public boolean hasEnded() {
    return endedBecause != null;
  }

  public <R> void call(
      Rpc<?, R> rpc, byte[] request, Duration timeout, CompletableFuture<R> reply) {
    long id = nextId++;
    Call<R> call =
        new Call<>(
            rpc,
            request,
            reply,
            loop.schedule(
                () -> expire(id, timeout, MOST_EXTENSIONS),
                TimeUnit.NANOSECONDS.convert(timeout),
                TimeUnit.NANOSECONDS));
    if (endedBecause != null) {
      call.fail(endedBecause);
    } else if (ready != null && !ready.isWritable()) {
      call.fail("too much is waiting to be sent to it");
      dropIfSilent();
    } else {
      calls.put(id, call);
      if (ready != null) {
        transmit(ready, id, call);
      }
    }
  }

  /** Ends this connection, which was never made. */
  void notConnected(Throwable failure) {
    end(
        reason(failure),
        failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException));
  }

  void end(String reason, boolean byOtherEnd) {
    if (endedBecause == null) {
      endedBecause = reason;
      refused = byOtherEnd && ready == null;
      endedNs = System.nanoTime();
      List<Call<?>> pending = List.copyOf(calls.values());
      calls.clear();
      pending.forEach(call -> call.fail(reason));
    }
  }

  @Override
  void greeted(Channel channel, Network.Caller who) {
    Credentials.checkServer(address, who);
    if (hasEnded()) {
      channel.close();
      return;
    }
    ready = channel;
    new LinkedHashMap<>(calls).forEach((id, call) -> transmit(channel, id, call));
  }

  @Override
  void received(Channel channel, Network.Caller from, long id, ByteReader body) {
    expecting = false;
    Call<?> call = calls.get(id);
    if (call != null) {
      // If the reply does not fit in the heap, the call is still here to fail with the connection.
      call.complete(body);
      calls.remove(id);
      closeIfDrained();
    }
  }

  @Override
  void handshakeFailed(Throwable failure) {
    end(reason(failure), failure instanceof ClosedChannelException);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end("the connection closed", true);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    end(reason(failure), failure instanceof SocketException);
    context.close();
  }

  private VarveException unreachable(String reason) {
    String message = "cannot reach " + address + ": " + reason;
    return refused ? Refusal.failure(message) : new VarveException(ErrorCode.UNAVAILABLE, message);
  }

  private void transmit(Channel channel, long id, Call<?> call) {
    byte[] request = Objects.requireNonNull(call.unsent);
    call.unsent = null;
    if (!expecting) {
      expecting = true;
      expectingSinceNs = System.nanoTime();
    }
    long version = accessVersion.getAsLong();
    if (version > toldAccessVersion) {
      // The other end takes this in before it reads the next request. Nobody awaits its reply.
      request(channel, nextId++, AccessVersion.TELL, AccessVersion.TELL.request().encode(version));
      toldAccessVersion = version;
    }
    request(channel, id, call.rpc, request);
  }

  private void request(Channel channel, long id, Rpc<?, ?> rpc, byte[] arguments) {
    send(channel, new ByteWriter(48).writeVarLong(id).writeString(rpc.name()), arguments);
  }

  private void expire(long id, Duration timeout, int extensions) {
    Call<?> call = calls.get(id);
    if (call != null && extensions > 0 && isReceivingLargeMessage()) {
      call.timeout = loop.schedule(() -> expire(id, timeout, extensions - 1), 1, TimeUnit.SECONDS);
    } else if (call != null) {
      calls.remove(id);
      call.fail("nothing came within " + timeout.toMillis() + " ms");
      dropIfSilent();
      closeIfDrained();
    }
  }

  private void closeIfDrained() {
    if (retired && calls.isEmpty() && ready != null) {
      ready.close();
    }
  }

  private void dropIfSilent() {
    if (ready == null) {
      if (System.nanoTime() - openedNs > OPENING_NS) {
        end("the connection was never made", false);
      }
    } else if (!ready.isOpen()) {
      end("the connection closed", true);
    } else if (expecting
        && !isReceivingLargeMessage()
        && System.nanoTime() - expectingSinceNs > SILENCE_NS) {
      end("the connection went silent", false);
      ready.close();
    }
  }
}
