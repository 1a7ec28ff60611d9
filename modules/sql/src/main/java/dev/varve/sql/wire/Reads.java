package dev.varve.sql.wire;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.peer.FilteredConnection;
import dev.varve.query.value.TimeZones;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Caller;
import dev.varve.server.route.Found;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.Lexer;
import dev.varve.sql.engine.SqlException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One connection's way to the facts. Each step of a query is a {@link Request}, as over HTTP, so
 * tokens, moments and the log of reads follow the same rules on both ports.
 */
final class Reads {
  static final String T = "varve.t";
  static final String LAST_T = "varve.last_t";
  static final String CURRENT_DB = "varve.current_db";

  private static final Map<Setting, String> FIELDS =
      Map.of(
          Setting.AS_OF, "asOf",
          Setting.AT_LEAST, "minT",
          Setting.DB, "db",
          Setting.TIME_ZONE, "timeZone");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");
  private static final int LONGEST_TUPLE = 1 << 16;

  /** As over HTTP, the wait for the log of reads may pass the time limit by this much. */
  private static final Duration LOG_GRACE = Duration.ofSeconds(1);

  private static final Route ROUTE =
      new Route(
          "SQL",
          "sql",
          Route.Kind.READ,
          Access.READ,
          List.of("sql", "parameters", "afterRows", "asOf", "minT", "db", "timeZone"),
          Request::fields);

  private final SqlServer server;
  private final Settings settings;
  private final Authenticator.Visitor gate;
  private final Pass pass;
  private @Nullable Bookmark transaction;

  /** Where this batch of messages last prepared a statement, under the settings as they are. */
  private @Nullable Bookmark described;

  /** The last moment that settings named. It never changes, and finding a date asks a relay. */
  private Map<List<String>, Bookmark> past = Map.of();

  private @Nullable Long lastT;
  private @Nullable Long beganNs;

  Reads(SqlServer server, Settings settings, Pass pass) {
    this.server = server;
    this.settings = settings;
    this.gate = server.gate.visitor();
    this.pass = pass;
  }

  /** Returns a setting's text, or throws if a request could not have it in this field. */
  static String checked(String field, String text) {
    basisOf(new Request(ROUTE, Map.of(field, typed(text)), null, System.nanoTime(), null));
    return text;
  }

  private static Object typed(String text) {
    return NUMBER.matcher(text).matches() ? (Object) Long.valueOf(text) : text;
  }

  private static Basis basisOf(Request request) {
    return request.basis(request.moment("asOf"));
  }

  /** Returns the settings that a call over HTTP stands for. */
  static Settings settingsOf(Request request) {
    Map<String, String> given = new HashMap<>(Map.of("database", Settings.DATABASE));
    given.put(Setting.STATEMENT_TIMEOUT.label, request.timeout().toMillis() + "ms");
    FIELDS.forEach((setting, field) -> {
      if (request.optional(field) != null) {
        given.put(setting.label, request.required(field).toString());
      }
    });
    return new Settings(given);
  }

  /** Notes a row for the log of reads. */
  static void noteShown(Request request, @Nullable Object[] row) {
    for (int i = 0; i < row.length && !request.found().hasMore(); i++) {
      request.found().add(row[i]);
      if (row[i] instanceof String text && text.startsWith("[") && text.endsWith("]")) {
        noteTuple(request.found(), text);
      }
    }
  }

  /** A tuple is text to the engine, which may pass it through any function. */
  private static void noteTuple(Found found, String text) {
    if (text.length() > LONGEST_TUPLE) {
      found.addMore();
      return;
    }
    try {
      found.add(Edn.parseAll(text, () -> {}));
    } catch (VarveException _) {
      // Then it is no tuple.
    }
  }

  /** Notes the texts that a statement does not spell plainly, for the log of reads. */
  static Request noteAsked(Request request) {
    if (request.optional("sql") instanceof String sql
        && (sql.contains("''") || sql.contains("\\"))) {
      for (Lexer.Token token : Lexer.soundTokens(sql)) {
        if (token.kind() == Lexer.Kind.STRING
            && token.end() - token.start() > token.text().length() + 2) {
          request.escaped().add(token.text());
        }
      }
    }
    return request;
  }

  /** Returns the caller, or throws if the token is no longer accepted. */
  Caller admit() {
    gate.renewal().join();
    return pass.admit(gate);
  }

  /** Begins a step, from what the log is to say of its statement. */
  Request begin(Map<String, Object> statement) {
    Map<String, Object> fields = new HashMap<>(statement);
    FIELDS.forEach((setting, field) -> {
      if (!settings.get(setting).equals(setting.initial)) {
        fields.put(field, typed(settings.get(setting)));
      }
    });
    beganNs = beganNs == null ? System.nanoTime() : beganNs;
    return noteAsked(new Request(ROUTE, fields, admit(), beganNs, null));
  }

  /** As in PostgreSQL, the steps up to an execution or a Sync share one time limit. */
  void endStatement() {
    beganNs = null;
  }

  /** Returns the transaction's basis under the newest rights. The first query to run chooses it. */
  Engine.Context open(Request request) {
    Engine.Context context = peek(request);
    transaction = context.db().bookmark();
    return context;
  }

  /**
   * Starts a query at the transaction's basis. If it chooses that, and its columns have changed
   * since this batch prepared it, it takes the basis that it was prepared at.
   */
  Engine.Context run(Request request, UnaryOperator<Engine.Context> query) {
    Bookmark earlier = transaction == null ? described : null;
    try {
      return query.apply(open(request));
    } catch (SqlException e) {
      if (earlier == null || !e.isStale()) {
        throw e;
      }
      transaction = earlier;
      return query.apply(open(request));
    }
  }

  /** Returns the basis that a query would have now, and leaves the choice open. */
  Engine.Context describe(Request request) {
    Engine.Context context = peek(request);
    described = context.db().bookmark();
    return context;
  }

  /** The client may now hear replies, and write before it sends more. */
  void endBatch() {
    described = null;
  }

  private Engine.Context peek(Request request) {
    settings.requireBasis();
    List<String> asked = settings.ofBasis();
    Engine.Context context = at(request, transaction != null ? transaction : past.get(asked));
    if (request.optional("asOf") != null) {
      long least = Ids.number(Long.parseLong(settings.get(Setting.AT_LEAST)));
      if (context.db().t() < least) {
        throw VarveException.invalid(
            "varve.as_of gives t = %d, which is before varve.at_least = %d: RESET one of them"
                .formatted(context.db().t(), least));
      }
      past = Map.of(asked, context.db().bookmark());
    }
    return context;
  }

  /** Returns a basis under the newest rights. Null is the one that the settings ask for. */
  Engine.Context at(Request request, @Nullable Bookmark chosen) {
    return context(server.peer, settings, request, chosen);
  }

  static Engine.Context context(
      Connection peer, Settings settings, Request request, @Nullable Bookmark chosen) {
    Basis basis = chosen == null ? basisOf(request) : Basis.NEWEST.asOf(chosen);
    Duration wait = Collections.min(List.of(basis.timeout(), timeLeft(settings, request)));
    Database fixed =
        new FilteredConnection(peer, request.client().viewer()).withFixedRights(basis.within(wait));
    Duration limit = timeLeft(settings, request);
    Database db = fixed.within(limit);
    // A portal may go on after the settings have changed.
    Map<Setting, String> then = settings.now();
    return new Engine.Context(
        db,
        request.client().name(),
        Setting.zone(settings.get(Setting.TIME_ZONE), TimeZones.ofSchema(db.schema())),
        Instant.now().truncatedTo(ChronoUnit.MICROS),
        limit,
        name ->
            switch (name.toLowerCase(Locale.ROOT)) {
              case T -> Long.toString(db.t());
              case CURRENT_DB -> peer.info().id().toString();
              default -> Objects.requireNonNull(then.get(Setting.named(name)));
            });
  }

  private static Duration timeLeft(Settings settings, Request request) {
    Duration left = untilLimit(settings, request);
    if (!left.isPositive()) {
      throw SqlException.timeout();
    }
    return left;
  }

  private static Duration untilLimit(Settings settings, Request request) {
    return Setting.timeout(settings.get(Setting.STATEMENT_TIMEOUT))
        .minus(request.elapsedMicros(), ChronoUnit.MICROS);
  }

  String show(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case T -> Long.toString(open(begin(Map.of())).db().t());
      case CURRENT_DB -> server.peer.info().id().toString();
      case LAST_T -> {
        if (lastT == null) {
          throw new SqlException("55000", "this connection has not answered a query yet");
        }
        yield lastT.toString();
      }
      default -> settings.get(Setting.named(name));
    };
  }

  boolean hasBasis() {
    return transaction != null;
  }

  void forgetBasis() {
    transaction = null;
    described = null;
  }

  /** Returns once the log of reads has a step's answer on its disk. */
  void logAnswer(Request request, long t) {
    log(request, "t", t);
    lastT = t;
  }

  /** Returns once the log has a refusal, whose words may quote a value. */
  SqlException logRefusal(Request request, SqlException refusal) {
    request.found().addMessage(String.valueOf(refusal.getMessage()));
    log(request, "error", refusal.state());
    return refusal;
  }

  private void log(Request request, String outcome, Object value) {
    if (request.isHeldBack()) {
      // The log has not taken its answer in time, and a second row would only queue behind that.
      throw SqlException.timeout();
    }
    server.log.log(ROUTE, request, outcome, value);
    long waitNs = Math.max(0, untilLimit(settings, request).toNanos()) + LOG_GRACE.toNanos();
    try {
      request.mayReply().copy().orTimeout(waitNs, TimeUnit.NANOSECONDS).join();
    } catch (RuntimeException e) {
      throw e.getCause() instanceof TimeoutException
          ? SqlException.timeout()
          : VarveException.from(e);
    }
  }
}
