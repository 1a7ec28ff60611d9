package dev.varve.sql.wire;

import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.FilteredConnection;
import dev.varve.server.format.Reply;
import dev.varve.server.reply.Lines;
import dev.varve.server.route.Request;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query of the console's SQL page. Its answer is a stream of rows of PostgreSQL's texts. */
final class ConsoleQuery {
  private final Request request;
  private final Connection peer;
  private final Settings settings;
  private final Engine.Context context;
  private List<Engine.Column> columns = List.of();

  private ConsoleQuery(Connection peer, Request request) {
    this.request = request;
    this.peer = peer;
    this.settings = Reads.settingsOf(request);
    this.context = Reads.context(peer, settings, request, null);
  }

  static Lines answer(SqlServer server, Request request) {
    String text = Objects.requireNonNullElse(request.text("sql"), "");
    long limit = request.number("limit", 1, Long.MAX_VALUE, Long.MAX_VALUE);
    Reads.noteAsked(request);
    Share working = new Share(server.workingBytes, 0);
    try {
      // The fixed part stands for its thread, and so bounds their number.
      working.add(2 * SqlServer.OWN_WORKING_BYTES);
      working.addToParse(text.length());
      List<Script.Part> parts = Script.split(text);
      if (parts.getFirst().sql().isEmpty()) {
        throw VarveException.invalid("there is no query to run, only comments or blanks");
      }
      if (parts.size() > 1 || parts.getFirst().command() != null) {
        throw VarveException.invalid("give one query, with no SET: the page chooses the moment");
      }
      return new ConsoleQuery(server.peer, request).lines(parts.getFirst().sql(), limit);
    } catch (SqlException e) {
      throw new VarveException(codeOf(e.state()), String.valueOf(e.getMessage()), e);
    } finally {
      working.add(-working.bytes());
    }
  }

  private static ErrorCode codeOf(String state) {
    return switch (state.substring(0, 2)) {
      case "53", "54" -> ErrorCode.TOO_LARGE;
      case "57" -> ErrorCode.TIMEOUT;
      case "XX" -> ErrorCode.INTERNAL;
      default -> ErrorCode.INVALID;
    };
  }

  private Lines lines(String sql, long limit) {
    Engine.Rows rows = run(sql);
    List<Object> heads =
        columns.stream()
            .map(one -> new Reply().with("name", one.name()).with("type", one.type().label()))
            .map(Reply::build)
            .toList();
    return new Lines(
        new Reply().with("t", context.db().t()).with("columns", heads),
        Stream.generate(rows::next)
            .limit(limit)
            .takeWhile(Objects::nonNull)
            .map(row -> texts(Objects.requireNonNull(row)))
            .iterator(),
        rows::close);
  }

  /** Runs on a platform thread, since a virtual one would keep its carrier from other calls. */
  private Engine.Rows run(String sql) {
    FutureTask<Engine.Rows> answer =
        new FutureTask<>(() -> {
          Engine.Prepared query = Engine.SHARED.prepare(context, sql, List.of());
          columns = query.columns();
          // The run has only the time that is left.
          Bookmark basis = context.db().bookmark();
          return query.run(Reads.context(peer, settings, request, basis), List.of());
        });
    Thread thread = Thread.ofPlatform().daemon().name("sql").start(answer);
    while (true) {
      try {
        return answer.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof SqlException refusal ? refusal : VarveException.from(e);
      } catch (InterruptedException _) {
        thread.interrupt();
      }
    }
  }

  private List<@Nullable String> texts(@Nullable Object[] row) {
    FilteredConnection.requireRights(context.db());
    Reads.noteShown(request, row);
    List<@Nullable String> texts = new ArrayList<>(row.length);
    for (int i = 0; i < row.length; i++) {
      Object value = row[i];
      texts.add(value == null ? null : Texts.format(columns.get(i).type(), value, context.zone()));
    }
    return texts;
  }
}
