package dev.varve.server.route;

import dev.varve.server.auth.Access;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call.
 *
 * @param access the role that it needs, or null if it needs no token
 * @param fields what its body, or for a GET its query string, may hold
 * @param handler may block, and returns plain data, a {@link Document}, {@code Lines} or a {@code
 *     LongReply}
 * @param hurried whether the handler is first tried on the network thread, under {@link
 *     dev.varve.runtime.NonBlockingAttempt}
 */
public record Route(
    String method,
    String path,
    Kind kind,
    @Nullable Access access,
    List<String> fields,
    Function<Request, Object> handler,
    boolean hurried) {
  public Route(
      String method,
      String path,
      Kind kind,
      @Nullable Access access,
      List<String> fields,
      Function<Request, Object> handler) {
    this(method, path, kind, access, fields, handler, false);
  }

  public Route inAHurry() {
    return new Route(method, path, kind, access, fields, handler, true);
  }

  public Route withHandler(Function<Request, Object> other) {
    return new Route(method, path, kind, access, fields, other, hurried);
  }

  /** Returns a GET that takes no fields and does not touch the database. */
  public static Route plain(String path, @Nullable Access access, Supplier<Object> reply) {
    return new Route("GET", path, Kind.MONITOR, access, List.of(), _ -> reply.get());
  }

  /** Each kind has its own share of calls in progress, so that none can starve another. */
  public enum Kind {
    READ,
    WRITE,
    MONITOR
  }

  /** A reply with the status 503 that has more to say than its error. */
  public record Unavailable(Object data) {}

  /** A reply that is neither JSON nor EDN. */
  public record Document(String contentType, byte[] bytes, Map<String, String> headers) {
    public Document(String contentType, byte[] bytes) {
      this(contentType, bytes, Map.of());
    }
  }
}
