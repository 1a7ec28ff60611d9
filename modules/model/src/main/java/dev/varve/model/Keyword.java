package dev.varve.model;

import com.ibm.icu.lang.UCharacter;

/**
 * A name such as {@code :claim/number}.
 *
 * @param text the name without its colon
 */
public record Keyword(String text) implements Comparable<Keyword> {
  /** Returns the keyword for a name written with or without its colon. */
  public static Keyword of(String name) {
    String text = name.startsWith(":") ? name.substring(1) : name;
    if (text.isEmpty() || text.charAt(0) == ':' || text.charAt(0) == '/' || text.endsWith("/")) {
      throw VarveException.invalid(
          "\"" + name + "\" is not a keyword: write it as name or namespace/name");
    }
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (!isLetterOrDigit(c) && "/.*+!-_?$%&=<>:#".indexOf(c) < 0) {
        String shown =
            c >= ' ' && c <= '~' ? "'" + c + "'" : "U+%04X".formatted(text.codePointAt(i));
        throw VarveException.invalid("\"" + name + "\" is not a keyword: it contains " + shown);
      }
    }
    return new Keyword(text);
  }

  /** Those of Unicode 16, on every JDK. */
  private static boolean isLetterOrDigit(char c) {
    return c < 128
        ? Character.isLetterOrDigit(c)
        : UCharacter.isLetterOrDigit(c) && UCharacter.getAge(c).getMajor() <= 16;
  }

  /** Returns the part before the slash, or the empty string. */
  public String namespace() {
    return text.substring(0, Math.max(0, text.indexOf('/')));
  }

  /** Tells whether its namespace is kept for built-in names. */
  public boolean isReserved() {
    return text.startsWith("db/") || (text.startsWith("db.") && text.contains("/"));
  }

  /** Returns the part after the slash. */
  public String name() {
    return text.substring(text.indexOf('/') + 1);
  }

  @Override
  public int compareTo(Keyword other) {
    return Values.compareText(text, other.text);
  }

  @Override
  public String toString() {
    return ":" + text;
  }
}
