package dev.varve.tx;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import org.jspecify.annotations.Nullable;

/** Reads a name in a request, in any of its spellings. */
public final class GivenName {
  private GivenName() {}

  /** Returns a name without its colon, or the empty string if this is not a name. */
  public static String of(@Nullable Object given) {
    return switch (given) {
      case String text -> text.startsWith(":") ? text.substring(1) : text;
      case Keyword keyword -> keyword.text();
      case Symbol symbol -> symbol.text();
      case null, default -> "";
    };
  }
}
