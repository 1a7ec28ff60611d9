package dev.varve.runtime.system;

import dev.varve.model.ByteReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.DataDirectory;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Network;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Timer;
import dev.varve.runtime.net.Transport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Joins hosts inside one process, with no sockets. Messages are encoded just as on the wire. */
public final class LocalNetwork {
  private final Map<Address, Port> ports = new ConcurrentHashMap<>();
  private final InstantSource clock;

  public LocalNetwork() {
    this(SteadyClock.SYSTEM);
  }

  /** Gives every host this wall clock. Their timers still follow real time. */
  public LocalNetwork(InstantSource clock) {
    this.clock = clock;
  }

  /** Starts a host at an address of this network, replacing any that was there. */
  public SystemHost host(String name, Role role, Address address, @Nullable DataDirectory dataDir) {
    return new SystemHost(
        name,
        dataDir,
        clock,
        host -> {
          Port port = new Port(host, new Network.Caller(name, role), address.place());
          ports.put(address.place(), port);
          return port;
        });
  }

  private final class Port implements Transport {
    private final SystemHost host;
    private final Caller self;
    private final Address address;
    private final Dispatcher dispatcher;
    private final Loop inbox;
    private final Map<Long, CompletableFuture<?>> calls = new ConcurrentHashMap<>();
    private final AtomicLong nextId = new AtomicLong();

    Port(SystemHost host, Caller self, Address address) {
      this.host = host;
      this.self = self;
      this.address = address;
      this.dispatcher = new Dispatcher(host);
      this.inbox = host.newLoop("network");
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
      Port target = ports.get(to.place());
      if (target == null || !equals(ports.get(address))) {
        return CompletableFuture.failedFuture(
            target == null ? Refusal.failure("nothing listens at " + to) : host.closedError());
      }
      try {
        to.checkReached(target.self);
      } catch (VarveException e) {
        return CompletableFuture.failedFuture(e);
      }
      byte[] bytes = rpc.request().encode(request);
      CompletableFuture<R> reply = new CompletableFuture<>();
      long id = nextId.getAndIncrement();
      calls.put(id, reply);
      Timer timer =
          host.schedule(
              timeout,
              () ->
                  reply.completeExceptionally(
                      Dispatcher.noReply(
                          to, rpc, "none came within " + timeout.toMillis() + " ms")));
      reply.whenComplete((unused, unused2) -> {
        calls.remove(id);
        timer.cancel();
      });
      target.inbox.execute(() ->
          target
              .dispatcher
              .dispatch(self, rpc.name(), bytes)
              .thenAcceptAsync(
                  outcome -> dispatcher.complete(reply, rpc, new ByteReader(outcome)), inbox));
      return reply;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
      dispatcher.serve(rpc, handler);
    }

    @Override
    public void close() {
      ports.remove(address, this);
      calls
          .values()
          .forEach(call ->
              call.completeExceptionally(
                  new VarveException(
                      ErrorCode.UNKNOWN_OUTCOME, self.name() + " was closed during a call")));
    }
  }
}
