package dev.varve.server;

import dev.varve.api.Connection;
import dev.varve.api.PeerStatus;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.server.auth.Access;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Route;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/** The calls that say how nodes are doing. */
record Monitor(Server.Node node, Supplier<Connection> peer) {
  private static final long STARTED_NS = System.nanoTime();

  /** Metrics need a token only where other machines can reach them. */
  List<Route> routes(boolean loopback) {
    return List.of(
        Route.plain("/health", null, this::health),
        Route.plain("/metrics", loopback ? null : Access.READ, this::metrics),
        Route.plain(
            "/authority.crl",
            null,
            () -> new Route.Document("application/x-pem-file", node.revocationList().get())));
  }

  /** Returns the call that says whose token was shown. */
  static Route token() {
    return new Route(
        "GET",
        "/v1/token",
        Route.Kind.MONITOR,
        Access.READ,
        List.of(),
        request ->
            new Reply()
                .with("name", request.client().name())
                .with("admin", request.client().adminSecret() != null)
                .with("role", request.client().access().label())
                .with("groups", request.client().groups())
                .withOptional("expires", request.client().expires())
                .build());
  }

  /** Returns the call that reports on every listed node. */
  Route cluster() {
    return Route.plain(
        "/v1/cluster",
        Access.READ,
        () ->
            new Reply()
                .with("db", currentDatabase())
                .with("nodes", node.survey().get().stream().map(Monitor::describe).toList())
                .build());
  }

  /** A recovery changes the identity, and leaves the cluster file as it was. */
  private UUID currentDatabase() {
    try {
      return peer.get().info().id();
    } catch (VarveException _) {
      // A peer that cannot open the database still reports on the nodes.
      return node.database();
    }
  }

  private Object health() {
    List<String> troubles = node.metrics().troubles();
    Reply reply =
        new Reply()
            .with("status", troubles.isEmpty() ? "ok" : "failing")
            .with("name", node.name())
            .with("role", node.role().label())
            .with("db", node.database())
            .with("pid", ProcessHandle.current().pid())
            .with("uptimeMs", (System.nanoTime() - STARTED_NS) / 1_000_000);
    if (node.role() == Role.PEER) {
      requireCurrent(peer.get().status());
      reply.with("currentDb", peer.get().info().id());
      reply.with("readsByWait", node.metrics().waits("http_read"));
    }
    Figure.read(node.metrics(), reply);
    if (troubles.isEmpty()) {
      return reply.build();
    }
    // The figures stay, because such a node still serves reads and commands still count on it.
    Reply error =
        new Reply()
            .with("code", ErrorCode.UNAVAILABLE.label())
            .with("message", node.name() + " is failing: " + String.join("; ", troubles));
    return new Route.Unavailable(reply.with("error", error.build()).build());
  }

  private void requireCurrent(PeerStatus status) {
    if (status.isStale()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "%s may be serving old data: it was last known to be current %d s ago, at t = %d. %s"
              .formatted(
                  node.name(),
                  status.basisAge().toSeconds(),
                  status.position().t(),
                  status.staleBecause()));
    }
  }

  private static Object describe(Server.Sighting sighting) {
    Reply reply =
        new Reply()
            .with("name", sighting.node().name())
            .with("role", sighting.node().role().label())
            .with("zone", sighting.node().zone())
            .with("up", sighting.problem() == null)
            .withOptional(
                "failing", "failing".equals(sighting.health().get("status")) ? true : null)
            .withOptional("problem", sighting.problem())
            .withOptional("uptimeMs", sighting.health().get("uptimeMs"))
            .withOptional("readsByWait", sighting.health().get("readsByWait"));
    return Figure.copy(sighting.health(), reply).build();
  }

  private Object metrics() {
    return new Route.Document(
        "text/plain; version=0.0.4; charset=utf-8",
        node.metrics().scrape().getBytes(StandardCharsets.UTF_8));
  }
}
