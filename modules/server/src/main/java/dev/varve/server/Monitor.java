package dev.varve.server;

import dev.varve.api.Connection;
import dev.varve.api.PeerStatus;
import dev.varve.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The calls that every node answers. */
record Monitor(Server.Node node, Supplier<Connection> peer) {
  /** Metrics need a token only where other machines can reach them. */
  List<Route> routes(boolean loopback) {
    return List.of(
        new Route("GET", "/health", Route.Kind.MONITOR, null, List.of(), _ -> health()),
        new Route(
            "GET",
            "/metrics",
            Route.Kind.MONITOR,
            loopback ? null : Access.READ,
            List.of(),
            _ -> metrics()));
  }

  private Object health() {
    Reply reply =
        new Reply()
            .with("status", "ok")
            .with("name", node.name())
            .with("role", node.role().label())
            .with("db", node.database())
            .with("pid", ProcessHandle.current().pid());
    if (node.role() == Role.PEER) {
      PeerStatus status = peer.get().status();
      reply
          .with("t", status.position().t())
          .with("indexedT", status.indexedT())
          .with("unindexedFacts", status.unindexedFacts());
    } else if (node.role() == Role.TRANSACTOR) {
      Map<String, Double> gauges = node.metrics().values();
      reply
          .with("t", gauges.getOrDefault("t", 0.0).longValue())
          .with("indexedT", gauges.getOrDefault("indexed_t", 0.0).longValue())
          .with("unindexedFacts", gauges.getOrDefault("unindexed_facts", 0.0).longValue())
          .with("active", gauges.getOrDefault("active", 0.0) > 0);
    }
    return reply.build();
  }

  private Object metrics() {
    return new Route.Document(
        "text/plain; version=0.0.4; charset=utf-8",
        node.metrics().scrape().getBytes(StandardCharsets.UTF_8));
  }
}
