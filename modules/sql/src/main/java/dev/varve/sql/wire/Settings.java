package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.sql.engine.SqlException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One connection's settings. As in PostgreSQL, a change lasts only if its transaction commits. */
final class Settings {
  static final String DATABASE = "varve";

  /**
   * What a setting that chooses the basis is after an error has refused, undone or skipped a SET of
   * it.
   */
  private static final String REFUSED = "refused";

  /** A transaction's changes at one time. Only the second map has those of SET LOCAL. */
  record Changes(Map<Setting, String> lasting, Map<Setting, String> all) {
    Changes with(Setting setting, String value, boolean isLocal) {
      return new Changes(
          isLocal ? lasting : put(lasting, setting, value), put(all, setting, value));
    }

    Changes withRefused(Setting setting, boolean isLocal) {
      return with(setting, REFUSED, isLocal);
    }
  }

  /** In the options, a backslash makes the next character part of the word. */
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*+");

  private final Map<Setting, String> initial = new EnumMap<>(Setting.class);
  private final Map<Setting, String> reported = new EnumMap<>(Setting.class);

  // Each map has every setting, and is replaced but never changed.
  private Map<Setting, String> committed = initial;
  private Changes changes = new Changes(initial, initial);

  /** Takes the parameters of a connection's first message. The token alone says who calls. */
  Settings(Map<String, String> parameters) {
    if (!DATABASE.equals(parameters.getOrDefault("database", parameters.get("user")))) {
      throw new SqlException("3D000", "the database must be " + DATABASE);
    }
    EnumSet.allOf(Setting.class).forEach(setting -> initial.put(setting, setting.initial));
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
    return Objects.requireNonNull(now().get(setting));
  }

  /** Returns the settings as they are now, whatever is set later. */
  Map<Setting, String> now() {
    return changes.all;
  }

  /**
   * Returns a value as it would be kept. Null stands for the one that the connection began with.
   */
  String checked(Setting setting, @Nullable String value) {
    return value == null ? Objects.requireNonNull(initial.get(setting)) : setting.checked(value);
  }

  /** Takes a {@link #checked} value. */
  void set(Setting setting, String value, boolean isLocal) {
    changes = changes.with(setting, value, isLocal);
  }

  /** Leaves a setting with no value until it is set again. No rollback undoes that. */
  void refuse(Setting setting, boolean isLocal) {
    changes = changes.withRefused(setting, isLocal);
    committed = isLocal ? committed : put(committed, setting, REFUSED);
  }

  private static Map<Setting, String> put(Map<Setting, String> old, Setting setting, String value) {
    Map<Setting, String> next = new EnumMap<>(old);
    next.put(setting, value);
    return next;
  }

  Changes save() {
    return changes;
  }

  void restore(Changes saved) {
    changes = saved;
  }

  void endTransaction(boolean commit) {
    committed = commit ? changes.lasting : committed;
    changes = new Changes(committed, committed);
  }

  /** Throws if the client has asked for a basis in vain, since any other would be the wrong one. */
  void requireBasis() {
    for (Setting setting : Setting.OF_BASIS) {
      if (get(setting).equals(REFUSED)) {
        throw new SqlException(
            "22023",
            "invalid: a SET of the basis was refused or lost to an error, so no query runs until you SET or RESET "
                + setting.label);
      }
    }
  }

  /** Returns those that choose a basis. */
  List<String> ofBasis() {
    return Setting.OF_BASIS.stream().map(this::get).toList();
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
