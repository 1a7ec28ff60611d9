package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import dev.varve.query.value.TimeZones;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.SqlException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All the settings that there are. A value that would not be honoured is refused. */
enum Setting {
  AS_OF("varve.as_of", "newest", value -> Reads.checked("asOf", value)),
  AT_LEAST("varve.at_least", "0", value -> Reads.checked("minT", value)),
  DB("varve.db", "none", value -> Reads.checked("db", value)),
  TIME_ZONE("TimeZone", "UTC", Setting::zoneName),
  STATEMENT_TIMEOUT("statement_timeout", "60000ms", Setting::timeoutText),
  APPLICATION_NAME("application_name", "", value -> value.replaceAll("[^ -~]", "?")),
  // SQL_ASCII, which psql asks for in the C locale, means that bytes are not converted.
  CLIENT_ENCODING("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?"),
  DATE_STYLE("DateStyle", "ISO, MDY", "iso(, ?mdy)?"),
  INTERVAL_STYLE("IntervalStyle", "postgres", ""),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", "[123]"),
  BYTEA_OUTPUT("bytea_output", "hex", ""),
  SEARCH_PATH("search_path", "public", "(\"?\\$user\"?, ?)?\"?public\"?"),
  STANDARD_STRINGS("standard_conforming_strings", "on", "true"),
  CLIENT_MIN_MESSAGES("client_min_messages", "warning", "notice"),
  ISOLATION("transaction_isolation", "serializable", Setting.LEVELS),
  DEFAULT_ISOLATION("default_transaction_isolation", "serializable", Setting.LEVELS),
  READ_ONLY("transaction_read_only", "on", "true"),
  DEFAULT_READ_ONLY("default_transaction_read_only", "on", "true"),
  SERVER_VERSION("server_version", "15.0 (Varve)", ""),
  SERVER_VERSION_NUM("server_version_num", "150000", ""),
  SERVER_ENCODING("server_encoding", "UTF8", ""),
  INTEGER_DATETIMES("integer_datetimes", "on", ""),
  IS_SUPERUSER("is_superuser", "off", "");

  /** Those that choose a basis. */
  static final Set<Setting> OF_BASIS = EnumSet.of(AS_OF, AT_LEAST, DB);

  /** Those that a client is told of without asking. */
  static final Set<Setting> REPORTED =
      EnumSet.of(
          TIME_ZONE,
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          INTERVAL_STYLE,
          STANDARD_STRINGS,
          DEFAULT_READ_ONLY,
          SERVER_VERSION,
          SERVER_ENCODING,
          INTEGER_DATETIMES,
          IS_SUPERUSER);

  private static final String LEVELS = "repeatable read|read (un)?committed";
  private static final int MAX_LENGTH = 256;
  private static final long MAX_TIMEOUT_MS = Duration.ofMinutes(10).toMillis();
  private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,10}) ?(ms|s|min|)");
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:GMT|UTC)([+-])(\\d\\d?)(?::([0-5]\\d))?");

  final String label;
  final String initial;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
  private final UnaryOperator<String> check;

  Setting(String label, String initial, UnaryOperator<String> check) {
    this.label = label;
    this.initial = initial;
    this.check = check;
  }

  /** Makes one that never changes, from a pattern of the other values that it satisfies. */
  Setting(String label, String only, String alike) {
    this(
        label,
        only,
        value -> {
          if (value.isEmpty() || !value.toLowerCase(Locale.ROOT).matches(alike)) {
            throw VarveException.invalid("only " + only + " is supported");
          }
          return only;
        });
  }

  private static Optional<Setting> find(String name) {
    return Arrays.stream(values()).filter(each -> each.label.equalsIgnoreCase(name)).findFirst();
  }

  /** Returns a name with the capitals that it is shown with. */
  static String labelOf(String name) {
    return find(name).map(setting -> setting.label).orElse(name);
  }

  static Setting named(String name) {
    return find(name)
        .orElseThrow(() ->
            new SqlException(
                "42704", Coercion.describe(name) + " cannot be set or shown: see SHOW ALL"));
  }

  /** Returns a value as it is kept and shown. */
  String checked(String value) {
    try {
      if (value.length() > MAX_LENGTH) {
        throw VarveException.invalid("it is too long");
      }
      return value.equalsIgnoreCase(initial) ? initial : check.apply(value);
    } catch (VarveException | DateTimeException e) {
      throw new SqlException(
          "22023",
          "%s cannot be %s: %s".formatted(label, Coercion.describe(value), e.getMessage()));
    }
  }

  /** Takes a checked value. As in POSIX, GMT+5 lies to the west, where Java's lies to the east. */
  static Zone zone(String name, TimeZones version) {
    Matcher posix = POSIX_ZONE.matcher(name);
    if (!posix.matches()) {
      return new Zone(version, version.zone(name));
    }
    int east = posix.group(1).equals("-") ? 1 : -1;
    ZoneOffset offset =
        ZoneOffset.ofHoursMinutes(
            east * Integer.parseInt(posix.group(2)),
            posix.group(3) == null ? 0 : east * Integer.parseInt(posix.group(3)));
    return new Zone(version, version.zone(offset.getId()));
  }

  /** Takes a checked value. */
  static Duration timeout(String text) {
    return Duration.ofMillis(Long.parseLong(text.replace("ms", "")));
  }

  private static String zoneName(String value) {
    String name =
        POSIX_ZONE.matcher(value).matches()
            ? value
            : Zone.UTC.version().regions.getAvailableIDs().stream()
                .filter(value::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> VarveException.invalid("name a zone, such as Europe/Paris"));
    var _ = zone(name, Zone.UTC.version());
    return name;
  }

  /** Tools send 0, for no limit, and get the longest. */
  private static String timeoutText(String value) {
    Matcher parts = TIMEOUT.matcher(value);
    if (parts.matches()) {
      long ms =
          Long.parseLong(parts.group(1))
              * switch (parts.group(2)) {
                case "min" -> 60_000;
                case "s" -> 1000;
                default -> 1;
              };
      if (ms <= MAX_TIMEOUT_MS) {
        return (ms == 0 ? MAX_TIMEOUT_MS : ms) + "ms";
      }
    }
    throw VarveException.invalid("give a time such as 500ms or 30s, up to 10min");
  }
}
