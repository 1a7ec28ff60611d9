package dev.varve.server;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call.
 *
 * @param access the role that it needs, or null if it needs no token
 * @param fields what its body, or for a GET its query string, may hold
 * @param handler may block, and returns plain data or a {@link Document}
 */
record Route(
    String method,
    String path,
    Kind kind,
    @Nullable Access access,
    List<String> fields,
    Function<Request, Object> handler) {
  /** Each kind has its own share of calls in progress, so that none can starve another. */
  enum Kind {
    READ,
    WRITE,
    MONITOR
  }

  /** A reply that is neither JSON nor EDN. */
  record Document(String contentType, byte[] bytes) {}
}
