package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.sql.engine.Lexer;
import dev.varve.sql.engine.Lexer.Token;
import dev.varve.sql.engine.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Cuts text into statements, and reads those that are {@link Command}s. */
final class Script {
  /** A statement's command is null if it is for the engine. */
  record Part(String sql, @Nullable Command command) {}

  private final List<Token> tokens;
  private int at;

  private Script(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns at least one statement. */
  static List<Part> split(String text) {
    List<Token> all = Lexer.tokens(text);
    List<Part> parts = new ArrayList<>();
    int first = 0;
    for (int i = 0; i <= all.size(); i++) {
      if (i == all.size() || is(all.get(i), ";")) {
        if (i > first) {
          // Comments stay, for the log of reads.
          int start = first == 0 ? 0 : all.get(first - 1).end();
          int end = i == all.size() ? text.length() : all.get(i).start();
          Command command = new Script(all.subList(first, i)).whole();
          parts.add(new Part(text.substring(start, end).strip(), command));
        }
        first = i + 1;
      }
    }
    return parts.isEmpty() ? List.of(new Part("", new Command.Empty())) : parts;
  }

  private static boolean is(Token token, String text) {
    return (token.kind() == Lexer.Kind.WORD || token.kind() == Lexer.Kind.SYMBOL)
        && token.text().equals(text);
  }

  private @Nullable Command whole() {
    Command command = command();
    if (command != null && at < tokens.size()) {
      throw unexpected();
    }
    return command;
  }

  private @Nullable Command command() {
    Token first = tokens.get(at++);
    return switch (first.kind() == Lexer.Kind.WORD ? first.text() : "") {
      case "begin" -> {
        takeAny("work", "transaction");
        yield withModes(new Command.Begin("BEGIN"));
      }
      case "start" -> {
        require(take("transaction"));
        yield withModes(new Command.Begin("START TRANSACTION"));
      }
      case "commit", "end", "rollback", "abort" -> {
        takeAny("work", "transaction");
        yield is(first, "rollback") && takeAny("to savepoint", "to")
            ? new Command.RollbackTo(identifier())
            : new Command.End(is(first, "commit") || is(first, "end"));
      }
      case "savepoint" -> new Command.Savepoint(identifier());
      case "release" -> {
        take("savepoint");
        yield new Command.Release(identifier());
      }
      case "set" -> set();
      case "reset" ->
          take("all") ? new Command.ResetAll() : new Command.Set(name(), null, false, "RESET");
      case "show" -> take("all") ? new Command.ShowAll() : new Command.Show(name());
      case "discard" -> {
        require(take("all"));
        yield new Command.DiscardAll();
      }
      case "deallocate" -> {
        take("prepare");
        yield new Command.Deallocate(take("all") ? null : identifier());
      }
      default -> null;
    };
  }

  private Command set() {
    if (takeAny("transaction", "session characteristics as transaction")) {
      return withModes(new Command.SetModes());
    }
    boolean local = !take("session") && take("local");
    String name;
    if (take("time zone")) {
      name = "timezone";
    } else {
      name = name();
      require(takeAny("to", "="));
    }
    if (take("default")) {
      return new Command.Set(name, null, local, "SET");
    }
    StringJoiner value = new StringJoiner(", ");
    do {
      value.add(
          next(Lexer.Kind.STRING, Lexer.Kind.NUMBER, Lexer.Kind.WORD, Lexer.Kind.QUOTED).text());
    } while (take(","));
    return new Command.Set(name, value.toString(), local, "SET");
  }

  /** A transaction reads one basis, which is as much as any level of isolation asks. */
  private Command withModes(Command command) {
    while (at < tokens.size()) {
      if (take("read write")) {
        throw new SqlException("25006", "SQL is read-only here: write with \"varve transact\"");
      }
      require(
          take("isolation level")
              ? takeAny("serializable", "repeatable read", "read committed", "read uncommitted")
              : takeAny("read only", "deferrable", "not deferrable"));
      take(",");
    }
    return command;
  }

  private String name() {
    if (take("time zone")) {
      return "timezone";
    }
    if (take("transaction isolation level")) {
      return "transaction_isolation";
    }
    String first = identifier();
    return take(".") ? first + "." + identifier() : first;
  }

  private String identifier() {
    return next(Lexer.Kind.WORD, Lexer.Kind.QUOTED).text();
  }

  private Token next(Lexer.Kind... kinds) {
    require(at < tokens.size() && List.of(kinds).contains(tokens.get(at).kind()));
    return tokens.get(at++);
  }

  private boolean takeAny(String... phrases) {
    for (String phrase : phrases) {
      if (take(phrase)) {
        return true;
      }
    }
    return false;
  }

  private boolean take(String phrase) {
    int next = at;
    for (String word : phrase.split(" ", -1)) {
      if (next == tokens.size() || !is(tokens.get(next++), word)) {
        return false;
      }
    }
    at = next;
    return true;
  }

  private void require(boolean holds) {
    if (!holds) {
      throw unexpected();
    }
  }

  private SqlException unexpected() {
    return new SqlException(
        "42601",
        "syntax error, or a form that is not supported, at "
            + (at < tokens.size() ? Coercion.describe(tokens.get(at).text()) : "the end"));
  }
}
