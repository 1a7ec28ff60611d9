package dev.varve.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A line over the connection that many calls share, whose thread hands the reply over. */
final class SharedLine implements Line {
  /** Bounds what that connection keeps for calls that were cut. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Host host;
  private final Address to;
  private final CompletableFuture<Unit> over = new CompletableFuture<>();

  SharedLine(Host host, Address to) {
    this.host = host;
    this.to = to;
  }

  @Override
  public <Q, R> @Nullable R call(Rpc<Q, R> rpc, Q request) {
    CompletableFuture<R> reply = host.network().call(to, rpc, request, TIMEOUT);
    reply.whenComplete((unused, unused2) -> cut());
    host.await(over);
    return reply.isDone() ? host.await(reply) : null;
  }

  @Override
  public void cut() {
    over.complete(Unit.UNIT);
  }

  @Override
  public void close() {}
}
