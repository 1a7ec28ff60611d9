package dev.varve.server.api;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.server.route.Request;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the database values of one call. The peer first reaches every number and date that the call
 * names, so that its newest basis is older than none of them.
 */
final class Moments {
  private final Connection connection;
  private final Request request;
  private final List<Long> numbers = new ArrayList<>();

  Moments(Connection connection, Request request) {
    this.connection = connection;
    this.request = request;
    List<@Nullable Object> named = new ArrayList<>();
    named.add(request.moment("since"));
    named.add(before(request.start("from")));
    for (Request source : request.sources()) {
      named.add(source.moment("asOf"));
      named.add(source.moment("since"));
    }
    if (request.optional("components") instanceof List<?> components
        && components.size() == 4
        && Request.whole(components.getLast()) instanceof Long t) {
      named.add(t);
    }
    for (Object moment : named) {
      if (moment instanceof Long t) {
        numbers.add(t);
      } else if (moment != null) {
        connection.db(request.basis(moment));
      }
    }
  }

  /** Returns the database at a {@link Request#moment}, or at the newest basis if there is none. */
  Database at(@Nullable Object moment) {
    Basis basis = request.basis(moment);
    for (long t : numbers) {
      basis = basis.raisedTo(t);
    }
    // The server stops a read that outlasts the request's own limit.
    return connection.db(basis).within(request.timeout().plus(Basis.DEFAULT_TIMEOUT));
  }

  /** Returns the first transaction at or after a moment. */
  long firstT(@Nullable Object moment) {
    return switch (moment) {
      case Long t -> t;
      case Instant _ -> at(before(moment)).t() + 1;
      case null, default -> 0;
    };
  }

  /** A poller gives the moment after the last that it has seen, which need not have come. */
  private static @Nullable Object before(@Nullable Object moment) {
    return switch (moment) {
      case Long t -> t - 1;
      case Instant instant -> instant.minus(1, ChronoUnit.MICROS);
      case null, default -> null;
    };
  }
}
