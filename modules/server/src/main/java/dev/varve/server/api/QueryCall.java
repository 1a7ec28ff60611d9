package dev.varve.server.api;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.server.format.Longs;
import dev.varve.server.format.Reply;
import dev.varve.server.reply.CsvReply;
import dev.varve.server.reply.Lines;
import dev.varve.server.route.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers {@code /v1/query}. */
final class QueryCall {
  static final String[] FIELDS = {
    "query",
    "args",
    "limit",
    "cursor",
    "maxBytes",
    "explain",
    "asOf",
    "since",
    "history",
    "with",
    "stream",
    "csv"
  };

  private final Connection connection;
  private final Request request;
  private final Moments moments;

  QueryCall(Connection connection, Request request) {
    this.connection = connection;
    this.request = request;
    this.moments = new Moments(connection, request);
  }

  Object answer(LongFunction<Reply> replyAt) {
    Object text = request.required("query");
    String cursor = request.text("cursor");
    boolean csv = request.flag("csv");
    if (csv) {
      NonBlockingAttempt.beforeSlowWork();
      if (request.flag("explain")) {
        throw VarveException.invalid("CSV has no place for a plan: ask for explain without csv");
      }
    }
    if (request.optional("with") != null && cursor != null) {
      throw VarveException.invalid(
          "a cursor cannot keep a basis that was never saved: page a query that has \"with\" by :offset and asOf");
    }
    Database saved = moments.at(request.moment("asOf"));
    Database db = request.speculate(saved);
    List<@Nullable Object> args = new ArrayList<>();
    for (Object arg : request.optional("args") == null ? List.of() : request.list("args")) {
      Request source = request.source(args.size());
      args.add(source == null ? arg : source(db, source));
    }
    long maxBytes = request.number("maxBytes", 1, Long.MAX_VALUE, Query.DEFAULT_MAX_BYTES);
    if (db.isFiltered()) {
      // A tight limit would measure the work that hidden facts cause.
      maxBytes = Math.max(maxBytes, Query.DEFAULT_MAX_BYTES);
    }
    boolean stream = csv || request.flag("stream");
    Query query =
        new Query(
            text,
            args,
            request.number("limit", 1, Long.MAX_VALUE, Long.MAX_VALUE),
            cursor,
            request.timeLeft(),
            maxBytes);
    QueryResult result = stream ? view(db, request).stream(query) : view(db, request).query(query);
    if (csv) {
      return new CsvReply(
          result,
          item -> request.found().add(item),
          saved.t(),
          connection.info().id(),
          db.isFiltered());
    }

    Function<@Nullable Object, @Nullable Object> written =
        item -> {
          request.found().add(item);
          return request.flag("longsAsStrings") ? Longs.inRow(db.schema(), result, item) : item;
        };
    Iterable<@Nullable Object> rows = () -> mapped(result.iterator(), written);
    Reply reply = replyAt.apply(cursor == null ? saved.t() : result.t());
    if (!stream) {
      reply.with("result", result.isSingle() ? written.apply(result.value()) : rows);
    }
    reply
        .withOptional("next", result.next())
        .withOptional("plan", request.flag("explain") ? result.plan() : null);
    return stream ? new Lines(reply, rows.iterator(), result::close) : reply.build();
  }

  /** A stream's iterator would keep the last row, uncounted, while a slow client reads it. */
  private static Iterator<@Nullable Object> mapped(
      Iterator<@Nullable Object> rows, Function<@Nullable Object, @Nullable Object> change) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public @Nullable Object next() {
        return change.apply(rows.next());
      }
    };
  }

  /** Returns the database that {@code asOf}, {@code since} and {@code history} name. */
  Database view() {
    return view(moments.at(request.moment("asOf")), request);
  }

  private Database source(Database main, Request source) {
    Object moment = source.moment("asOf");
    return view(moment == null ? main : moments.at(moment), source);
  }

  private Database view(Database db, Request fields) {
    Object since = fields.moment("since");
    Database part =
        since == null
            ? db
            : since instanceof Long t ? db.since(t) : db.since(moments.at(since).bookmark());
    return fields.flag("history") ? part.history() : part;
  }
}
