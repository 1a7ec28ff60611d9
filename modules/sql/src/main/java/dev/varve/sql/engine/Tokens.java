package dev.varve.sql.engine;

import dev.varve.sql.engine.Lexer.Kind;
import dev.varve.sql.engine.Lexer.Token;
import dev.varve.sql.engine.Syntax.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/** A parser's place in a statement. */
public final class Tokens {
  /** Every later stage recurses as deep as the parser counts, H2's among them. */
  private static final int MAX_DEPTH = 200;

  private static final Token END = new Token(Kind.SYMBOL, "", 0, 0);

  /** The words that PostgreSQL keeps for itself, and that Varve does not serve. */
  private static final Set<String> UNSERVED =
      words(
          "any array asymmetric collate current_role current_time into lateral localtime natural only overlaps similar some symmetric table tablesample variadic window");

  private static final Set<String> RESERVED =
      words(
          "all and as asc both case cast check column constraint create cross current_catalog current_date current_schema current_timestamp current_user default desc distinct do else end except false fetch for foreign from full grant group having ilike in inner intersect is isnull join leading left like limit localtimestamp not notnull null offset on or order outer placing primary references returning right select session_user then to trailing true union unique user using when where with");

  private final List<Token> all;
  private int at;
  private int depth;
  private int repeated;

  public Tokens(List<Token> all) {
    this.all = all;
  }

  static Set<String> words(String list) {
    return Set.of(list.split(" "));
  }

  public Token peek(int ahead) {
    return at + ahead < all.size() ? all.get(at + ahead) : END;
  }

  /** Returns a keyword or a sign, and nothing for any other token. */
  public String word(int ahead) {
    Token token = peek(ahead);
    return token.kind() == Kind.WORD || token.kind() == Kind.SYMBOL ? token.text() : "";
  }

  public Token next() {
    at++;
    return peek(-1);
  }

  public boolean isDone() {
    return at >= all.size();
  }

  boolean sees(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (!word(i).equals(words[i])) {
        return false;
      }
    }
    return true;
  }

  public boolean takes(String... words) {
    boolean found = sees(words);
    at += found ? words.length : 0;
    return found;
  }

  public void expect(String... words) {
    if (!takes(words)) {
      throw unexpected();
    }
  }

  boolean seesName() {
    return peek(0).kind() == Kind.QUOTED
        || (peek(0).kind() == Kind.WORD
            && !RESERVED.contains(word(0))
            && !UNSERVED.contains(word(0)));
  }

  Name name() {
    if (!seesName()) {
      throw unexpected();
    }
    return label();
  }

  /** Reads a name where a keyword may be one: after AS or a dot. */
  Name label() {
    Token token = peek(0);
    if ((token.kind() != Kind.WORD && token.kind() != Kind.QUOTED) || token.text().isEmpty()) {
      throw unexpected();
    }
    return new Name(next().text(), token.kind() == Kind.QUOTED);
  }

  /** Returns the text of the next token, which must be of one of some kinds. */
  public String text(Kind... kinds) {
    if (!List.of(kinds).contains(peek(0).kind())) {
      throw unexpected();
    }
    return next().text();
  }

  int smallNumber(int most) {
    if (peek(0).kind() != Kind.NUMBER || !peek(0).text().matches("\\d{1,9}")) {
      throw unexpected();
    }
    int number = Integer.parseInt(next().text());
    if (number > most) {
      throw SqlException.unsupported("here, a number over " + most);
    }
    return number;
  }

  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (takes(","));
    return items;
  }

  <T> T inParentheses(Supplier<T> inner) {
    expect("(");
    T result = nested(inner);
    expect(")");
    return result;
  }

  /** Parses one level deeper. The levels that it adds by {@link #deepen} end with it. */
  <T> T nested(Supplier<T> inner) {
    int before = depth;
    deepen();
    T result = inner.get();
    depth = before;
    return result;
  }

  /** Returns how many tokens have been read, with the shorthands among them spelled out. */
  int size() {
    return at + repeated;
  }

  /** Counts an operand that the tree has once more. Nested ones would double it at each level. */
  void repeat(int tokens) {
    repeated += tokens;
    if (repeated > Lexer.MAX_TOKENS) {
      throw new SqlException(
          "54001", "the statement is too long, with each operand of BETWEEN and CASE repeated");
    }
  }

  /** Counts a link in a chain, such as a + b + c, which makes the tree deeper. */
  void deepen() {
    if (++depth > MAX_DEPTH) {
      throw new SqlException("54001", "the statement is nested too deeply");
    }
  }

  /**
   * Tells whether a query in parentheses comes next, and not an expression or join that has one.
   */
  boolean seesSubquery() {
    int open = 0;
    while (word(open).equals("(")) {
      open++;
    }
    if (open == 0 || !word(open).matches("select|with|values")) {
      return false;
    }
    int level = open;
    for (int ahead = open; open > 1 && at + ahead < all.size(); ahead++) {
      level += word(ahead).equals("(") ? 1 : word(ahead).equals(")") ? -1 : 0;
      if (level < open) {
        open = level;
        if (!word(ahead + 1).matches("\\)|union|intersect|except|order|limit|offset|fetch")) {
          return false;
        }
      }
    }
    return true;
  }

  public SqlException unexpected() {
    if (UNSERVED.contains(word(0)) || sees("[")) {
      return SqlException.unsupported(word(0).toUpperCase(Locale.ROOT) + " here");
    }
    // A word such as FROM may occur many times, so those before it tell the place.
    List<String> before =
        all.stream()
            .limit(at)
            .skip(Math.max(0, at - 4))
            .map(token -> "%.30s".formatted(token.text()))
            .toList();
    String place = before.isEmpty() ? "" : ", after \"" + String.join(" ", before) + "\"";
    return new SqlException(
        "42601",
        isDone()
            ? "syntax error, or unsupported syntax, at end of input"
            : "syntax error, or unsupported syntax, at or near \"%.100s\"%s"
                .formatted(peek(0).text(), place));
  }
}
