package dev.varve.sql.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into PostgreSQL's tokens, and drops the comments. */
public final class Lexer {
  static final int MAX_TOKENS = 100_000;
  private static final String OPERATOR = "+-*/<>=~!@#%^&|`?";
  private static final Pattern WORD =
      Pattern.compile("[A-Za-z_\\x{80}-\\x{10FFFF}][\\w$\\x{80}-\\x{10FFFF}]*+");
  private static final Pattern NUMBER =
      Pattern.compile("(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
  private static final Pattern UNICODE = Pattern.compile("[Uu]&['\"]");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");

  /** What a token is. */
  public enum Kind {
    /** A keyword or a name, in lower case. */
    WORD,
    /** A name in double quotes. */
    QUOTED,
    STRING,
    NUMBER,
    /** Such as {@code $1}. */
    PARAMETER,
    SYMBOL
  }

  /** Its text is without quotes and escapes. It lies from {@code start} up to {@code end}. */
  public record Token(Kind kind, String text, int start, int end) {}

  private final String sql;
  private final List<Token> tokens = new ArrayList<>();
  private int at;

  private Lexer(String sql) {
    this.sql = sql;
  }

  public static List<Token> tokens(String sql) {
    Lexer lexer = new Lexer(sql);
    lexer.readAll();
    return lexer.tokens;
  }

  /** Returns the tokens up to any fault in the text. */
  public static List<Token> soundTokens(String sql) {
    Lexer lexer = new Lexer(sql);
    try {
      lexer.readAll();
    } catch (SqlException _) {
      // Whoever parses the text reports it.
    }
    return lexer.tokens;
  }

  private void readAll() {
    while (at < sql.length()) {
      next();
      if (tokens.size() > MAX_TOKENS) {
        throw new SqlException(
            "54001", "the statement has over " + MAX_TOKENS + " words and signs");
      }
    }
  }

  private void next() {
    int start = at;
    char c = sql.charAt(at);
    if (" \t\n\r\f".indexOf(c) >= 0) {
      at++;
    } else if (sql.startsWith("--", at)) {
      while (at < sql.length() && sql.charAt(at) != '\n' && sql.charAt(at) != '\r') {
        at++;
      }
    } else if (sql.startsWith("/*", at)) {
      skipComment();
    } else if (c == '\'' || sql.regionMatches(true, at, "e'", 0, 2)) {
      at += c == '\'' ? 0 : 1;
      add(Kind.STRING, quoted('\'', c != '\''), start);
    } else if (c == '"') {
      add(Kind.QUOTED, quoted('"', false), start);
    } else if (takes(UNICODE)) {
      throw SqlException.unsupported("a string or name with U&");
    } else if (takes(WORD)) {
      add(Kind.WORD, lowerAscii(sql.substring(start, at)), start);
    } else if (takes(NUMBER) || takes(PARAMETER)) {
      if (takes(WORD)) {
        throw syntax("trailing junk after numeric literal");
      }
      add(c == '$' ? Kind.PARAMETER : Kind.NUMBER, sql.substring(start, at), start);
    } else if (c == '$') {
      throw SqlException.unsupported("a string in dollar quotes");
    } else {
      at = OPERATOR.indexOf(c) >= 0 ? operatorEnd() : at + (sql.startsWith("::", at) ? 2 : 1);
      add(Kind.SYMBOL, sql.substring(start, at), start);
    }
  }

  private void add(Kind kind, String text, int start) {
    tokens.add(new Token(kind, text, start, at));
  }

  private boolean takes(Pattern pattern) {
    Matcher matcher = pattern.matcher(sql).region(at, sql.length());
    boolean found = matcher.lookingAt();
    at = found ? matcher.end() : at;
    return found;
  }

  private void skipComment() {
    int depth = 0;
    do {
      if (at >= sql.length()) {
        throw syntax("unterminated /* comment");
      }
      int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
      depth += change;
      at += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private String quoted(char quote, boolean hasEscapes) {
    StringBuilder text = new StringBuilder();
    for (at++; at < sql.length(); at++) {
      char c = sql.charAt(at);
      if (c == quote && (++at == sql.length() || sql.charAt(at) != quote)) {
        return text.toString();
      }
      if (c == '\\' && hasEscapes && at + 1 < sql.length()) {
        int escape = "\\'nrt".indexOf(sql.charAt(++at));
        if (escape < 0) {
          throw SqlException.unsupported("the escape \\" + sql.charAt(at));
        }
        c = "\\'\n\r\t".charAt(escape);
      }
      text.append(c);
    }
    throw syntax("unterminated quoted " + (quote == '"' ? "identifier" : "string"));
  }

  /** An operator ends in a sign only if it has a character that standard SQL's operators lack. */
  private int operatorEnd() {
    int end = at + 1;
    while (end < Math.min(sql.length(), at + 63)
        && OPERATOR.indexOf(sql.charAt(end)) >= 0
        && !sql.startsWith("--", end)
        && !sql.startsWith("/*", end)) {
      end++;
    }
    boolean isStandard = sql.substring(at, end).matches("[-+*/<>=]+");
    while (isStandard && end > at + 1 && "+-".indexOf(sql.charAt(end - 1)) >= 0) {
      end--;
    }
    return end;
  }

  private static String lowerAscii(String word) {
    char[] letters = word.toCharArray();
    for (int i = 0; i < letters.length; i++) {
      letters[i] = letters[i] < 128 ? Character.toLowerCase(letters[i]) : letters[i];
    }
    return new String(letters);
  }

  private static SqlException syntax(String message) {
    return new SqlException("42601", message);
  }
}
