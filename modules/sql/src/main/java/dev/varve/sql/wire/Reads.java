package dev.varve.sql.wire;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.VarveException;
import dev.varve.peer.FilteredConnection;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Caller;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import dev.varve.sql.engine.Engine;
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
  private final String authorization;
  private @Nullable Bookmark transaction;

  /** The last moment that settings named. It never changes, and finding a date asks a relay. */
  private Map<List<String>, Bookmark> past = Map.of();

  private @Nullable Long lastT;
  private @Nullable Long beganNs;

  Reads(SqlServer server, Settings settings, String authorization) {
    this.server = server;
    this.settings = settings;
    this.gate = server.gate.visitor();
    this.authorization = authorization;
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
    }
  }

  /** Returns the caller, or throws if the token is no longer accepted. */
  Caller admit() {
    gate.renewal().join();
    return gate.admit(authorization, Access.READ);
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
    return new Request(ROUTE, fields, admit(), beganNs, null);
  }

  /** As in PostgreSQL, the steps up to an execution or a Sync share one time limit. */
  void endStatement() {
    beganNs = null;
  }

  /** Returns the transaction's basis under the newest rights. The first to ask chooses it. */
  Engine.Context open(Request request) {
    List<String> asked = settings.ofBasis();
    Engine.Context context = at(request, transaction != null ? transaction : past.get(asked));
    transaction = context.db().bookmark();
    if (request.optional("asOf") != null) {
      past = Map.of(asked, transaction);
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
        Setting.zone(settings.get(Setting.TIME_ZONE)),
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
    Duration left =
        Setting.timeout(settings.get(Setting.STATEMENT_TIMEOUT))
            .minus(request.elapsedMicros(), ChronoUnit.MICROS);
    if (!left.isPositive()) {
      throw SqlException.timeout();
    }
    return left;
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
    server.log.log(ROUTE, request, outcome, value);
    try {
      request.mayReply().join();
    } catch (RuntimeException e) {
      throw VarveException.from(e);
    }
  }
}
