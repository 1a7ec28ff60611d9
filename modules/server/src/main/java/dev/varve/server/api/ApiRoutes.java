package dev.varve.server.api;

import dev.varve.api.Connection;
import dev.varve.server.auth.Access;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The calls that a peer answers. */
public final class ApiRoutes {
  private static final List<String> FRESHNESS = List.of("minT", "sync");

  private final Supplier<Connection> peer;
  private final ExportReplies exports = new ExportReplies();

  /** The supplier throws not-ready while the peer is starting. */
  public ApiRoutes(Supplier<Connection> peer) {
    this.peer = peer;
  }

  public List<Route> routes() {
    return List.of(
        write("/v1/transact", Api::transact, "data", "key", "attempt", "user", "reason"),
        read("POST", "/v1/pull", Api::pull, "entity", "pattern", "asOf", "with").inAHurry(),
        read("POST", "/v1/query", Api::query, QueryCall.FIELDS).inAHurry(),
        read(
            "POST",
            "/v1/datoms",
            Api::datoms,
            "index",
            "components",
            "start",
            "end",
            "limit",
            "asOf",
            "since",
            "history"),
        read(
            "POST",
            "/v1/history",
            Api::history,
            "entity",
            "attribute",
            "components",
            "from",
            "limit",
            "cursor",
            "asOf"),
        read("POST", "/v1/diff", Api::diff, "entity", "from", "to"),
        read("GET", "/v1/schema", Api::schema, "asOf"),
        read("GET", "/v1/checkpoint", Api::checkpoint, "asOf"),
        read(
            "POST",
            "/v1/export",
            Api::export,
            "entity",
            "transactions",
            "since",
            "sinceRoot",
            "asOf"),
        read("GET", "/v1/log", Api::log, "from", "to", "limit"));
  }

  private Function<Request, Object> forCaller(BiFunction<Api, Request, Object> handler) {
    return request -> handler.apply(new Api(peer.get(), request.client(), exports), request);
  }

  private Route write(String path, BiFunction<Api, Request, Object> handler, String... own) {
    return new Route(
        "POST", path, Route.Kind.WRITE, Access.WRITE, fields(own, List.of()), forCaller(handler));
  }

  private Route read(
      String method, String path, BiFunction<Api, Request, Object> handler, String... own) {
    return new Route(
        method, path, Route.Kind.READ, Access.READ, fields(own, FRESHNESS), forCaller(handler));
  }

  private static List<String> fields(String[] own, List<String> shared) {
    return Stream.of(List.of(own), shared, Request.COMMON).flatMap(List::stream).toList();
  }
}
