package dev.varve.cli.client;

import dev.varve.model.Coercion;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --db} option. */
public final class DatabaseOption {
  private static final String SETTING = "VARVE_DB";

  @Option(
      names = "--db",
      paramLabel = "ID",
      description =
          "The database that the ids and numbers given come from. Needed after a restore or a recovery. Default: $$VARVE_DB.")
  private @Nullable UUID given;

  /** Says what the operator must do about a fork that has just been made. */
  public static String advice(DatabaseInfo database) {
    return """
    Applications must discard the ids and numbers that they were given after t = %d, and then
    name the new database: with "db" over HTTP, or in Varve.connect.
    For commands: export %s=%s\
    """
        .formatted(database.forks().getLast().t(), SETTING, database.id());
  }

  public @Nullable UUID get() {
    String setting = System.getenv().getOrDefault(SETTING, "");
    if (given != null || setting.isEmpty()) {
      return given;
    }
    try {
      return (UUID) Coercion.to(ValueType.UUID, setting);
    } catch (VarveException e) {
      throw new VarveException(e.code(), SETTING + ": " + e.getMessage(), e);
    }
  }

  /** A request's file may say where its numbers come from, and nothing overrules it. */
  public void putIn(Map<String, @Nullable Object> fields) {
    Object own = fields.get("db");
    if (own != null && given != null && !given.toString().equalsIgnoreCase(own.toString())) {
      throw VarveException.invalid("it is for database " + own + ", and --db says " + given);
    }
    UUID database = own == null ? get() : null;
    if (database != null) {
      fields.put("db", database.toString());
    }
  }
}
