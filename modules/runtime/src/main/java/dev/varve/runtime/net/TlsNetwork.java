package dev.varve.runtime.net;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls between processes, over one TCP connection for each address called, and a few more for
 * {@link #lines lines}.
 *
 * <p>Every connection uses mutual TLS, on loopback too. A node is known by the name that the
 * cluster's authority signed, not by its host name, so nodes can move. A request is sent only if
 * that is the name which its {@link Address} means.
 */
public final class TlsNetwork implements Transport {
  /**
   * A connection is replaced once it has carried this much. RFC 8446, 5.5, allows an AES-GCM key
   * about 360 GiB, and the bindings have no call that asks for a key update.
   */
  private static final long BYTES_PER_KEY = 64L << 30;

  private static final long RECONNECT_PAUSE_NS = Duration.ofMillis(50).toNanos();

  private final TransportHost host;
  private final Connector connector;
  private final Dispatcher dispatcher;
  private final LongSupplier accessToTell;
  private final @Nullable Listener listener;

  /** Has a thread for each {@link Outbound}. */
  private final ExecutorService receivers;

  /** Fails the calls that have no connection. */
  private final ExecutorService refuser;

  private final long bytesPerKey;
  private final LongAdder renewals;
  private final Map<Address, Route> routes = new ConcurrentHashMap<>();
  private final Map<Address, Route> sideRoutes = new ConcurrentHashMap<>();
  private final List<LinePool> pools = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  public TlsNetwork(
      TransportHost host,
      Greeting greeting,
      @Nullable Address listen,
      Credentials credentials,
      Revocations revoked) {
    this(host, greeting, listen, credentials, revoked, BYTES_PER_KEY);
  }

  public TlsNetwork(
      TransportHost host,
      Greeting greeting,
      @Nullable Address listen,
      Credentials credentials,
      Revocations revoked,
      long bytesPerKey) {
    this.host = host;
    this.bytesPerKey = bytesPerKey;
    this.renewals =
        host.metrics().counter("network_key_renewals", "Connections replaced to renew their keys");
    this.connector = new Connector(host, greeting, credentials, revoked, BoringSslLoader.SESSIONS);
    this.dispatcher = new Dispatcher(host);
    this.accessToTell =
        AccessVersion.TELL.callers().contains(credentials.holder().role())
            ? AccessVersion.of(host)::heard
            : () -> 0;
    // A commit wakes a writer's network threads twice. See journal/commit-wake-ups.md.
    Runnable first =
        credentials.holder().role() == Role.TRANSACTOR ? host::favorThisThread : () -> {};
    ThreadFactory threads = host.threads("network");
    this.receivers =
        Executors.newCachedThreadPool(task ->
            threads.newThread(() -> {
              first.run();
              task.run();
            }));
    this.refuser = Executors.newSingleThreadExecutor(threads);
    this.listener =
        listen == null
            ? null
            : new Listener(host, listen, greeting, credentials, revoked, dispatcher, first);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return call(routes, to, rpc, request, timeout);
  }

  @Override
  public <Q, R> CompletableFuture<R> callApart(
      Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return call(sideRoutes, to, rpc, request, timeout);
  }

  private <Q, R> CompletableFuture<R> call(
      Map<Address, Route> ways, Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    byte[] bytes = rpc.request().encode(request);
    CompletableFuture<R> reply = new CompletableFuture<>();
    try {
      requireSendable(bytes.length);
      ways.computeIfAbsent(to, Route::new).call(rpc, bytes, timeout, reply);
    } catch (VarveException e) {
      reply.completeExceptionally(e);
    } catch (RejectedExecutionException e) {
      reply.completeExceptionally(host.closedError());
    }
    return reply;
  }

  static void requireSendable(int requestBytes) {
    if (requestBytes > MAX_MESSAGE) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the request takes " + requestBytes + " bytes, and the limit is " + MAX_MESSAGE);
    }
  }

  @Override
  public Line.Pool lines(Host own, Address to, Line.Kind kind) {
    Line.Pool shared = Transport.super.lines(own, to, kind);
    LinePool pool = new LinePool(host, connector, dispatcher, to, kind, shared);
    pools.add(pool);
    if (closed) {
      pool.close();
    }
    return pool;
  }

  @Override
  public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
    dispatcher.serve(rpc, connector.revoked.guard(rpc, handler));
  }

  @Override
  public void refuse(List<String> revokedCertificates) {
    connector.revoked.addAll(revokedCertificates);
  }

  @Override
  public Era era() {
    return connector.greeting.era();
  }

  @Override
  public boolean isLocal(Address address) {
    try {
      InetAddress ip =
          connector
              .resolver
              .resolve(address.host())
              .copy()
              .orTimeout(Outbound.CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      return NetworkInterface.getByInetAddress(ip) != null;
    } catch (IOException | CompletionException ignored) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
    pools.forEach(LinePool::close);
    routes.values().forEach(Route::abandon);
    sideRoutes.values().forEach(Route::abandon);
    connector.resolver.close();
    receivers.shutdown();
    refuser.shutdown();
    if (listener != null) {
      listener.close();
    }
    // A call that was sent must fail as unknown, before the host fails its waiter as unavailable.
    boolean interrupted = Thread.interrupted();
    try {
      var unused = receivers.awaitTermination(2, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** The way to one address: whichever connection is current. */
  private final class Route {
    private final Address address;
    private final List<Outbound> draining = new ArrayList<>();
    private @Nullable Outbound current;
    private @Nullable Outbound successor;

    Route(Address address) {
      this.address = address;
    }

    synchronized <R> void call(
        Rpc<?, R> rpc, byte[] request, Duration timeout, CompletableFuture<R> reply) {
      if (closed) {
        throw new RejectedExecutionException();
      }
      connection().call(rpc, request, timeout, reply);
    }

    private Outbound connection() {
      if (current == null || current.replaceable(RECONNECT_PAUSE_NS)) {
        current = successor != null && !successor.hasEnded() ? successor : open();
        successor = null;
      } else if (current.carriedBytes() > bytesPerKey) {
        current = renewed(current);
      }
      return current;
    }

    /** Calls stay on the worn connection until its successor is ready, so that none waits. */
    private Outbound renewed(Outbound worn) {
      if (successor == null || successor.replaceable(RECONNECT_PAUSE_NS)) {
        successor = open();
      }
      Outbound next = successor;
      if (!next.isReady()) {
        return worn;
      }
      successor = null;
      draining.removeIf(Outbound::hasEnded);
      draining.add(worn);
      worn.retire();
      renewals.increment();
      return next;
    }

    private Outbound open() {
      Outbound fresh = new Outbound(connector, dispatcher, accessToTell, address, refuser);
      receivers.execute(fresh);
      return fresh;
    }

    synchronized void abandon() {
      String reason = era().closed(host.name());
      draining.forEach(old -> old.end(reason, false));
      if (current != null) {
        current.end(reason, false);
      }
      if (successor != null) {
        successor.end(reason, false);
      }
    }
  }
}
