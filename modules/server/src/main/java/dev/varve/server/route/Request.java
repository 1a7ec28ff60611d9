package dev.varve.server.route;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.query.Datalog;
import dev.varve.runtime.Unit;
import dev.varve.server.auth.Caller;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fields of one call, read by type. A field that is null counts as absent. */
public final class Request {
  public static final List<String> COMMON = List.of("timeoutMs", "db", "longsAsStrings");
  private static final List<String> SOURCE_FIELDS = List.of("asOf", "since", "history");
  private static final Pattern TRACEPARENT =
      Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");
  private static final long MAX_TIMEOUT_MS = Duration.ofDays(1).toMillis();

  private final Map<String, @Nullable Object> fields = new HashMap<>();
  private final Route route;
  private final @Nullable Caller client;
  private final long startNs;
  private final @Nullable String traceparent;
  private final Duration timeout;

  /** Whether the client has asked for a sign of life while a stream has no row to give. */
  public boolean takesPulse;

  private final List<String> escaped = new ArrayList<>();
  private Found found = new Found();
  private Supplier<CompletableFuture<Unit>> beforeReply = Unit::done;
  private volatile CompletableFuture<Unit> begun = Unit.done();

  public Request(
      Route route,
      Map<?, ?> given,
      @Nullable Caller client,
      long startNs,
      @Nullable String traceparent) {
    given.forEach((key, value) -> {
      String name = name(key);
      if (!route.fields().contains(name)) {
        throw VarveException.invalid(
            "unknown field %s: %s takes %s"
                .formatted(
                    Coercion.describe(name), route.path(), String.join(", ", route.fields())));
      }
      if (fields.containsKey(name)) {
        throw VarveException.invalid("the field " + name + " is given twice");
      }
      fields.put(name, value);
    });
    this.route = route;
    this.client = client;
    this.startNs = startNs;
    this.traceparent = traceparent;
    this.timeout =
        Duration.ofMillis(number("timeoutMs", 0, MAX_TIMEOUT_MS, Basis.DEFAULT_TIMEOUT.toMillis()));
    flag("longsAsStrings");
  }

  /** Forgets what an attempt that was given up had found. */
  public void startAgain() {
    found = new Found();
  }

  /** Returns where to note what the reply shows. */
  public Found found() {
    return found;
  }

  /** Returns where to note texts that a field holds with escapes that only its language knows. */
  public List<String> escaped() {
    return escaped;
  }

  /** Sets a step that must succeed before any of the reply is sent. */
  public void beforeReply(Supplier<CompletableFuture<Unit>> step) {
    beforeReply = step;
  }

  /** Begins that step, unless it has begun. */
  public CompletableFuture<Unit> mayReply() {
    CompletableFuture<Unit> done = Unit.done().thenCompose(_ -> beforeReply.get());
    beforeReply = () -> done;
    begun = done;
    return done;
  }

  /** Tells whether its reply waits only for that step. Any thread may ask. */
  public boolean isHeldBack() {
    return !begun.isDone();
  }

  public static String name(@Nullable Object key) {
    return key instanceof Keyword keyword ? keyword.text() : String.valueOf(key);
  }

  /**
   * Reads the argument of a query at an index if it names a view of the database, or gives null.
   */
  public @Nullable Request source(int index) {
    List<?> args = list("args");
    if (!(args.get(index) instanceof Map<?, ?> given
        && given.keySet().stream().allMatch(key -> SOURCE_FIELDS.contains(name(key))))) {
      return null;
    }
    // Only :in tells such a map from one that is bound to variables. It may leave out $.
    List<String> inputs = new ArrayList<>(Datalog.readInputs(required("query")));
    if (inputs.size() > args.size()) {
      inputs.remove("$");
    }
    return index < inputs.size() && inputs.get(index).startsWith("$")
        ? new Request(route, given, client, startNs, traceparent)
        : null;
  }

  public List<Request> sources() {
    return fields.get("args") instanceof List<?> args
        ? IntStream.range(0, args.size()).mapToObj(this::source).filter(Objects::nonNull).toList()
        : List.of();
  }

  /** Applies the transaction in {@code with}, if there is one, without saving it. */
  public Database speculate(Database saved) {
    return fields.get("with") == null ? saved : saved.with(TxRequest.of(list("with"))).after();
  }

  /** Returns the caller of a call that needs a token. */
  public Caller client() {
    return Objects.requireNonNull(client);
  }

  /** Returns the fields as they were given. */
  public Map<String, @Nullable Object> fields() {
    return fields;
  }

  public Duration timeout() {
    return timeout;
  }

  /** Returns the header of W3C Trace Context, which says to ignore a malformed one. */
  public @Nullable String traceparent() {
    return traceparent != null && TRACEPARENT.matcher(traceparent).matches() ? traceparent : null;
  }

  public long elapsedMicros() {
    return (System.nanoTime() - startNs) / 1000;
  }

  public Duration timeLeft() {
    return timeLeftWith(Duration.ZERO);
  }

  public Duration timeLeftWith(Duration grace) {
    return Duration.ofNanos(
        Math.max(0, timeout.plus(grace).toNanos() - (System.nanoTime() - startNs)));
  }

  public @Nullable Object optional(String name) {
    return fields.get(name);
  }

  public Object required(String name) {
    Object value = fields.get(name);
    if (value == null) {
      throw VarveException.invalid("the field " + name + " is missing");
    }
    return value;
  }

  public List<?> list(String name) {
    if (required(name) instanceof List<?> list) {
      return list;
    }
    throw wrong(name, "a list");
  }

  public @Nullable String text(String name) {
    return switch (fields.get(name)) {
      case null -> null;
      case String text -> text;
      default -> throw wrong(name, "a string");
    };
  }

  public @Nullable Hash hash(String name) {
    String text = text(name);
    try {
      return text == null ? null : new Hash(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException | VarveException e) {
      throw wrong(name, "a hash in base64, as on a checkpoint's third line");
    }
  }

  public boolean flag(String name) {
    return switch (fields.get(name)) {
      case null -> false;
      case Boolean flag -> flag;
      default -> throw wrong(name, "true or false");
    };
  }

  public long number(String name, long least, long most, long otherwise) {
    return switch (whole(fields.get(name))) {
      case null -> otherwise;
      case Long number when number >= least && number <= most -> number;
      default ->
          throw wrong(
              name,
              "a whole number from " + least + (most == Long.MAX_VALUE ? " up" : " to " + most));
    };
  }

  /** Returns the identity of the database that the caller means, if it gave one. */
  public @Nullable UUID database() {
    Object given = fields.get("db");
    return given == null ? null : (UUID) coerce("db", ValueType.UUID, given);
  }

  /** Returns a transaction number as a {@link Long}, a date as an {@link Instant}, or null. */
  public @Nullable Object moment(String name) {
    return switch (whole(fields.get(name))) {
      case null -> null;
      // The largest long means "no end". A date in nanoseconds must not pass for that.
      case Long t when t >= 0 && (Ids.isPossible(Ids.number(t)) || t == Long.MAX_VALUE) ->
          Ids.number(t);
      case Instant instant -> instant;
      // No transaction falls between two microseconds.
      case String text ->
          at(name, () -> Instants.ofMicros(Instants.toMicros(Instants.parse(text))));
      default -> throw wrong(name, "a transaction number or an ISO-8601 instant with an offset");
    };
  }

  /** Returns a {@link #moment} that starts a range, and so is rounded up. */
  public @Nullable Object start(String name) {
    Object moment = moment(name);
    Object exact =
        fields.get(name) instanceof String text && moment instanceof Instant
            ? Instants.parse(text)
            : moment;
    return exact instanceof Instant instant
        ? instant.plusNanos(999).truncatedTo(ChronoUnit.MICROS)
        : moment;
  }

  /** Returns the basis that the caller asked for, cut at a {@link #moment}. */
  public Basis basis(@Nullable Object moment) {
    return new Basis(
        moment instanceof Long t ? t : null,
        moment instanceof Instant instant ? instant : null,
        number("minT", 0, Long.MAX_VALUE, 0),
        flag("sync"),
        timeLeft(),
        database());
  }

  /** JSON has one kind of number, and many programs write 5000 as 5000.0. */
  public static @Nullable Object whole(@Nullable Object given) {
    return given instanceof BigDecimal number
            && number.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0
            && number.stripTrailingZeros().scale() <= 0
        ? (Object) number.longValueExact()
        : given;
  }

  private static Object coerce(String name, ValueType type, Object given) {
    return at(name, () -> Coercion.to(type, given));
  }

  private static Object at(String name, Supplier<Object> conversion) {
    try {
      return conversion.get();
    } catch (VarveException e) {
      throw new VarveException(e.code(), name + ": " + e.getMessage(), e);
    }
  }

  private VarveException wrong(String name, String wanted) {
    return VarveException.invalid(
        name + " must be " + wanted + ", not " + Coercion.describe(fields.get(name)));
  }
}
