package dev.varve.sql.wire;

import dev.varve.sql.engine.Lexer;
import dev.varve.sql.engine.Lexer.Kind;
import dev.varve.sql.engine.Lexer.Token;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.Tokens;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts text into statements, and reads those that are {@link Command}s. */
final class Script {
  /**
   * A statement about the connection itself, which the engine never sees.
   *
   * @param columns the names of those of its rows, which are of text
   * @param isAllowedAfterError whether a failed transaction takes it
   * @param action does it, and returns its tag
   */
  record Command(
      List<String> columns,
      boolean isAllowedAfterError,
      BiFunction<Protocol, Portal, String> action) {
    static final Command EMPTY = new Command(List.of(), true, (_, _) -> "");
  }

  /**
   * A statement's command is null if it is for the engine.
   *
   * @param needsArguments whether its tables' columns may depend on its parameters' values
   */
  record Part(String sql, @Nullable Command command, boolean needsArguments) {}

  private final Tokens in;

  private Script(List<Token> tokens) {
    in = new Tokens(tokens);
  }

  /** Returns at least one statement. */
  static List<Part> split(String text) {
    List<Token> all = Lexer.tokens(text);
    List<Part> parts = new ArrayList<>();
    int first = 0;
    for (int i = 0; i <= all.size(); i++) {
      if (i == all.size() || (all.get(i).kind() == Kind.SYMBOL && all.get(i).text().equals(";"))) {
        if (i > first) {
          // Comments stay, for the log of reads.
          int start = first == 0 ? 0 : all.get(first - 1).end();
          int end = i == all.size() ? text.length() : all.get(i).start();
          List<Token> own = all.subList(first, i);
          boolean needsArguments =
              own.stream().anyMatch(each -> each.kind() == Kind.PARAMETER)
                  && own.stream().anyMatch(each -> each.text().equals("system_time"));
          parts.add(
              new Part(
                  text.substring(start, end).strip(), new Script(own).whole(), needsArguments));
        }
        first = i + 1;
      }
    }
    return parts.isEmpty() ? List.of(new Part("", Command.EMPTY, false)) : parts;
  }

  private @Nullable Command whole() {
    Command command = command();
    if (command != null && !in.isDone()) {
      throw in.unexpected();
    }
    return command;
  }

  private @Nullable Command command() {
    String first = in.word(0);
    in.next();
    return switch (first) {
      case "begin" -> {
        take("work", "transaction");
        yield withModes(doing("BEGIN", on -> on.transaction.begin(on.out)));
      }
      case "start" -> {
        in.expect("transaction");
        yield withModes(doing("START TRANSACTION", on -> on.transaction.begin(on.out)));
      }
      case "commit", "end", "rollback", "abort" -> {
        take("work", "transaction");
        boolean commit = first.equals("commit") || first.equals("end");
        String name = first.equals("rollback") && take("to savepoint", "to") ? identifier() : null;
        yield new Command(
            List.of(),
            true,
            (on, _) ->
                name == null
                    ? on.transaction.end(commit, on.out)
                    : on.transaction.rollBackTo(name));
      }
      case "savepoint" -> ofName("SAVEPOINT", (on, name) -> on.transaction.save(name));
      case "release" -> {
        take("savepoint");
        yield ofName("RELEASE", (on, name) -> on.transaction.release(name));
      }
      case "set" -> set();
      case "reset" ->
          take("all")
              ? doing("RESET", on -> on.transaction.resetAll())
              : set("RESET", name(), null, false);
      case "show" -> {
        String name = take("all") ? null : name();
        yield new Command(
            name == null ? List.of("name", "setting") : List.of(Setting.labelOf(name)),
            false,
            (on, portal) -> on.show(name, portal));
      }
      case "discard" -> {
        in.expect("all");
        yield doing("DISCARD ALL", Protocol::discardAll);
      }
      case "deallocate" -> {
        take("prepare");
        yield take("all")
            ? doing("DEALLOCATE ALL", on -> on.statements.clear())
            : ofName("DEALLOCATE", Protocol::deallocate);
      }
      default -> null;
    };
  }

  private static Command doing(String tag, Consumer<Protocol> action) {
    return new Command(
        List.of(),
        false,
        (on, _) -> {
          action.accept(on);
          return tag;
        });
  }

  private Command ofName(String tag, BiConsumer<Protocol, String> action) {
    String name = identifier();
    return doing(tag, on -> action.accept(on, name));
  }

  private static Command set(String tag, String name, @Nullable String value, boolean local) {
    return doing(tag, on -> on.transaction.set(Setting.named(name), value, local));
  }

  private Command set() {
    if (take("transaction", "session characteristics as transaction")) {
      return withModes(doing("SET", _ -> {}));
    }
    boolean local = !take("session") && take("local");
    String name;
    if (take("time zone")) {
      name = "timezone";
    } else {
      name = name();
      require("to", "=");
    }
    if (take("default")) {
      return set("SET", name, null, local);
    }
    List<String> value = in.list(() -> in.text(Kind.STRING, Kind.NUMBER, Kind.WORD, Kind.QUOTED));
    return set("SET", name, String.join(", ", value), local);
  }

  /** A transaction reads one basis, which is as much as any level of isolation asks. */
  private Command withModes(Command command) {
    while (!in.isDone()) {
      if (take("read write")) {
        throw new SqlException("25006", "SQL is read-only here: write with \"varve transact\"");
      }
      if (take("isolation level")) {
        require("serializable", "repeatable read", "read committed", "read uncommitted");
      } else {
        require("read only", "deferrable", "not deferrable");
      }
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
    return in.text(Kind.WORD, Kind.QUOTED);
  }

  /** Takes the first of some phrases that comes next, if one does. */
  private boolean take(String... phrases) {
    return Arrays.stream(phrases).anyMatch(phrase -> in.takes(phrase.split(" ", -1)));
  }

  private void require(String... phrases) {
    if (!take(phrases)) {
      throw in.unexpected();
    }
  }
}
