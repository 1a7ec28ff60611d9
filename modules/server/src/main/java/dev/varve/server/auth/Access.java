package dev.varve.server.auth;

import dev.varve.model.VarveException;
import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum Access {
  READ,
  WRITE,
  ADMIN;

  /** Reads a role's name, in any case. */
  public static Access of(String label) {
    for (Access access : values()) {
      if (access.label().equalsIgnoreCase(label)) {
        return access;
      }
    }
    throw VarveException.invalid("\"" + label + "\" is not a role: use read, write or admin");
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean includes(Access other) {
    return compareTo(other) >= 0;
  }
}
