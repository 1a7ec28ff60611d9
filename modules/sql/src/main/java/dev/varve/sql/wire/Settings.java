package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.sql.engine.SqlException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One connection's settings. As in PostgreSQL, a change lasts only if its transaction commits. */
final class Settings {
  static final String DATABASE = "varve";

  /** In the options, a backslash makes the next character part of the word. */
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*+");

  private final Map<Setting, String> initial = new EnumMap<>(Setting.class);
  private final Map<Setting, String> committed = new EnumMap<>(Setting.class);
  private final Map<Setting, String> uncommitted = new EnumMap<>(Setting.class);
  private final Map<Setting, String> local = new EnumMap<>(Setting.class);
  private final Map<Setting, String> reported = new EnumMap<>(Setting.class);

  /** Takes the parameters of a connection's first message. The token alone says who calls. */
  Settings(Map<String, String> parameters) {
    if (!DATABASE.equals(parameters.getOrDefault("database", parameters.get("user")))) {
      throw new SqlException("3D000", "the database must be " + DATABASE);
    }
    String options = parameters.getOrDefault("options", "").stripLeading();
    Matcher option = OPTION.matcher(options);
    for (int at = 0; at < options.length(); at = option.end()) {
      if (!option.find()) {
        throw new SqlException(
            "42601",
            "an option must be -c NAME=VALUE, not " + Coercion.describe(options.substring(at)));
      }
      start(option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    parameters.forEach((name, value) -> {
      if (!List.of("user", "database", "options").contains(name)) {
        start(name, value);
      }
    });
  }

  private void start(String name, String value) {
    Setting setting = Setting.named(name);
    initial.put(setting, setting.checked(value));
  }

  String get(Setting setting) {
    for (Map<Setting, String> layer : List.of(local, uncommitted, committed)) {
      String value = layer.get(setting);
      if (value != null) {
        return value;
      }
    }
    return checked(setting, null);
  }

  /**
   * Returns a value as it would be kept. Null stands for the one that the connection began with.
   */
  String checked(Setting setting, @Nullable String value) {
    return value == null ? initial.getOrDefault(setting, setting.initial) : setting.checked(value);
  }

  /** Takes a {@link #checked} value. */
  void set(Setting setting, String value, boolean isLocal) {
    local.remove(setting);
    (isLocal ? local : uncommitted).put(setting, value);
  }

  /** Returns what puts back the transaction's changes as they are now. */
  Runnable save() {
    Map<Setting, String> lasting = new EnumMap<>(uncommitted);
    Map<Setting, String> passing = new EnumMap<>(local);
    return () -> {
      endTransaction(false);
      uncommitted.putAll(lasting);
      local.putAll(passing);
    };
  }

  void endTransaction(boolean commit) {
    if (commit) {
      committed.putAll(uncommitted);
    }
    uncommitted.clear();
    local.clear();
  }

  /** Tells the client what has changed since it was last told. */
  void report(Replies out) {
    for (Setting setting : Setting.REPORTED) {
      String value = get(setting);
      if (!Objects.equals(reported.put(setting, value), value)) {
        out.status(setting.label, value);
      }
    }
  }
}
