package dev.varve.runtime.net;

import dev.varve.model.ByteReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Line;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Rpc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries many calls at once, from the attempt to connect until it ends.
 * Thread-safe.
 *
 * <p>A caller writes its own request. The thread that {@linkplain #run runs} the connection does
 * the rest, and completes the calls with no lock held.
 */
final class Outbound implements Runnable {
  static final Duration CONNECT_TIMEOUT = Duration.ofMillis(900);

  /**
   * A connection this silent is replaced when a call on it times out. After a partition heals, TCP
   * could otherwise back off for as long as the partition lasted.
   */
  private static final long SILENCE_NS = Duration.ofSeconds(2).toNanos();

  /** The seconds for which a call may outlast its time, behind a large reply that is moving. */
  private static final int MOST_EXTENSIONS = 120;

  private static final long EXTENSION_NS = Duration.ofSeconds(1).toNanos();
  private static final long FOREVER_NS = Long.MAX_VALUE / 4;
  private static final long MOST_UNSENT_BYTES = 128 << 20;

  /** Replies that have come are read before any call is timed out, up to so many buffers. */
  private static final int READS_IN_A_ROW = 16;

  private static final class Call<R> {
    final long id;
    final Rpc<?, R> rpc;
    final Duration timeout;
    final CompletableFuture<R> reply;
    long dueNs;
    int extensions;
    byte @Nullable [] unsent;

    Call(long id, Rpc<?, R> rpc, byte[] request, Duration timeout, CompletableFuture<R> reply) {
      this.id = id;
      this.rpc = rpc;
      this.unsent = request;
      this.timeout = timeout;
      this.reply = reply;
      dueNs = System.nanoTime() + Math.clamp(TimeUnit.NANOSECONDS.convert(timeout), 0, FOREVER_NS);
    }

    void complete(Dispatcher dispatcher, ByteReader outcome) {
      dispatcher.complete(reply, rpc, outcome);
    }
  }

  private final Connector connector;
  private final Dispatcher dispatcher;
  private final LongSupplier accessVersion;
  private final Address address;
  private final Executor refuser;

  // Guarded by this.
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private @Nullable TlsChannel channel;

  /** Until then callers keep off the channel, whose lock is held while a certificate is checked. */
  private boolean ready;

  private @Nullable String endedBecause;
  private boolean refused;
  private boolean retired;
  private long endedNs;
  private long nextId;
  private long toldAccessVersion;
  private boolean expecting;
  private long expectingSinceNs;

  /** No call is due before this. It is changed under the lock. */
  private volatile long checkAtNs = System.nanoTime() + FOREVER_NS;

  Outbound(
      Connector connector,
      Dispatcher dispatcher,
      LongSupplier accessVersion,
      Address address,
      Executor refuser) {
    this.connector = connector;
    this.dispatcher = dispatcher;
    this.accessVersion = accessVersion;
    this.address = address;
    this.refuser = refuser;
  }

  /** Tells whether this connection has ended, and long enough ago for another attempt. */
  synchronized boolean replaceable(long pauseNs) {
    return endedBecause != null && (ready || System.nanoTime() - endedNs >= pauseNs);
  }

  synchronized boolean isReady() {
    return ready && endedBecause == null;
  }

  synchronized boolean hasEnded() {
    return endedBecause != null;
  }

  synchronized long carriedBytes() {
    return ready ? Objects.requireNonNull(channel).carriedBytes() : 0;
  }

  /** Hangs up once the calls in progress have ended. No more may be made. */
  synchronized void retire() {
    retired = true;
    endIfDrained();
  }

  /** Starts a call. It is never completed on this thread, which may hold locks. */
  synchronized <R> void call(
      Rpc<?, R> rpc, byte[] request, Duration timeout, CompletableFuture<R> reply) {
    Call<R> call = new Call<>(nextId++, rpc, request, timeout, reply);
    if (endedBecause != null) {
      failSoon(call, endedBecause);
    } else if (ready && channel != null && channel.unsentBytes() > MOST_UNSENT_BYTES) {
      failSoon(call, "too much is waiting to be sent to it");
      endIfSilent(channel);
    } else {
      calls.put(call.id, call);
      if (ready) {
        transmit(call);
      }
      if (call.dueNs - checkAtNs < 0) {
        checkAtNs = call.dueNs;
        if (channel != null) {
          channel.wake();
        }
      }
    }
  }

  /** Has the connection's thread hang up and fail its calls. This takes no memory. */
  synchronized void end(String reason, boolean isRefusal) {
    if (endedBecause == null) {
      endedBecause = reason;
      refused = isRefusal;
      endedNs = System.nanoTime();
      if (channel != null) {
        channel.abort();
      }
    }
  }

  @Override
  public void run() {
    try {
      carryCalls();
    } catch (OutOfMemoryError ignored) {
      // There was no room even to say what went wrong.
    }
    // The application around a peer may outlast its full heap, and no call may be left waiting.
    while (true) {
      try {
        end("the heap was full", false);
        failAll();
        return;
      } catch (OutOfMemoryError ignored) {
        // Each try waits for a collection.
      }
    }
  }

  private void carryCalls() {
    try (TlsChannel own = new TlsChannel(connector, address, Line.Kind.SHARED, CONNECT_TIMEOUT)) {
      try {
        adopt(own);
        while (!own.open()) {
          pause(own);
        }
        transmitWaiting();
        while (true) {
          pause(own);
          receive(own);
        }
      } catch (IOException | RuntimeException | Error e) {
        end(Wire.reason(e), own.isRefusal(e));
      }
    } catch (IOException | RuntimeException | Error e) {
      end(Wire.reason(e), false);
    }
  }

  private synchronized void adopt(TlsChannel own) {
    channel = own;
    if (endedBecause != null) {
      own.abort();
    }
  }

  private synchronized void transmitWaiting() {
    for (Call<?> call : calls.values()) {
      if (endedBecause == null) {
        transmit(call);
      }
    }
    ready = true;
  }

  private void pause(TlsChannel own) throws IOException {
    if (System.nanoTime() - checkAtNs >= 0) {
      for (Call<?> call : overdue(own)) {
        fail(call, "nothing came within " + call.timeout.toMillis() + " ms");
      }
    }
    own.await(checkAtNs - System.nanoTime());
  }

  private void receive(TlsChannel own) throws IOException {
    boolean more = true;
    for (int reads = 0; more && reads < READS_IN_A_ROW; reads++) {
      more = own.fill();
      for (byte[] message; (message = own.next()) != null; ) {
        ByteReader reply = new ByteReader(message);
        Call<?> call = answered(reply.readVarLong());
        if (call != null) {
          // If the reply does not fit in the heap, the call is still here to fail with the rest.
          call.complete(dispatcher, reply);
          forget(call);
        }
      }
    }
  }

  private synchronized @Nullable Call<?> answered(long id) {
    expecting = false;
    return calls.get(id);
  }

  private synchronized void forget(Call<?> call) {
    calls.remove(call.id);
    endIfDrained();
  }

  private synchronized List<Call<?>> overdue(TlsChannel own) {
    List<Call<?>> overdue = new ArrayList<>();
    long nowNs = System.nanoTime();
    long soonestNs = FOREVER_NS;
    for (Call<?> call : calls.values()) {
      if (call.dueNs - nowNs <= 0
          && own.isReceivingLargeMessage()
          && call.extensions++ < MOST_EXTENSIONS) {
        call.dueNs = nowNs + EXTENSION_NS;
      }
      if (call.dueNs - nowNs <= 0) {
        overdue.add(call);
      } else {
        soonestNs = Math.min(soonestNs, call.dueNs - nowNs);
      }
    }
    checkAtNs = nowNs + soonestNs;
    if (!overdue.isEmpty()) {
      endIfSilent(own);
    }
    return overdue;
  }

  private void transmit(Call<?> call) {
    TlsChannel open = Objects.requireNonNull(channel);
    byte[] request = Objects.requireNonNull(call.unsent);
    call.unsent = null;
    if (!expecting) {
      expecting = true;
      expectingSinceNs = System.nanoTime();
    }
    try {
      long version = accessVersion.getAsLong();
      if (version > toldAccessVersion) {
        // The other end takes this in before it reads the next request. Nobody awaits its reply.
        open.request(
            nextId++, AccessVersion.TELL.name(), AccessVersion.TELL.request().encode(version));
        toldAccessVersion = version;
      }
      open.request(call.id, call.rpc.name(), request);
    } catch (IOException e) {
      end(Wire.reason(e), false);
    }
  }

  private void failAll() {
    List<Call<?>> pending;
    String reason;
    synchronized (this) {
      pending = List.copyOf(calls.values());
      reason = Objects.requireNonNull(endedBecause);
    }
    for (Call<?> call : pending) {
      fail(call, reason);
    }
  }

  private void failSoon(Call<?> call, String reason) {
    VarveException failure = failure(call, reason);
    refuser.execute(() -> call.reply.completeExceptionally(failure));
  }

  private void fail(Call<?> call, String reason) {
    call.reply.completeExceptionally(failure(call, reason));
    forget(call);
  }

  private synchronized VarveException failure(Call<?> call, String reason) {
    if (call.unsent == null) {
      return Dispatcher.noReply(address, call.rpc, reason);
    }
    String message = "cannot reach " + address + ": " + reason;
    return refused ? Refusal.failure(message) : new VarveException(ErrorCode.UNAVAILABLE, message);
  }

  private void endIfDrained() {
    if (retired && calls.isEmpty()) {
      end("the connection closed", false);
    }
  }

  private void endIfSilent(TlsChannel open) {
    if (expecting
        && !open.isReceivingLargeMessage()
        && System.nanoTime() - expectingSinceNs > SILENCE_NS) {
      end("the connection went silent", false);
    }
  }
}
