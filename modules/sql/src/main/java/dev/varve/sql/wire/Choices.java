package dev.varve.sql.wire;

import dev.varve.sql.engine.Lexer;
import dev.varve.sql.engine.Lexer.Kind;
import dev.varve.sql.engine.Lexer.Token;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.Tokens;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a client has asked of the settings that choose the basis, since it was last told that the
 * connection is ready, a transaction ended or a savepoint was made. An error loses all of it: what
 * ran is undone, and the rest is refused or skipped.
 */
final class Choices {
  /** What looks like a blank, a quote or nothing, but is part of a word to PostgreSQL. */
  private static final Pattern UNSEEN = Pattern.compile("[\\p{Z}\\p{Cf}\\p{Pi}\\p{Pf}„`]");

  private static final Pattern QUOTES = Pattern.compile("['\"]|/\\*|\\$(?:\\p{L}\\w*+)?\\$");

  /** Such a name was meant to choose a basis, even if no setting has it. */
  private static final Pattern OF_BASIS =
      Pattern.compile("(?i)varve\\b.*|(.*[._])?(as_?of|at_?least)");

  final Set<Setting> local = EnumSet.noneOf(Setting.class);

  private Map<Setting, Boolean> lasting = new EnumMap<>(Setting.class);
  private @Nullable Map<Setting, Boolean> beforeBlock;
  private boolean isInBlock;
  private boolean awaitsQuery;

  Choices(boolean isInBlock) {
    this.isInBlock = isInBlock;
  }

  /** Returns those that would outlast a transaction, with whether the last was a reset. */
  Map<Setting, Boolean> lasting() {
    return lasting;
  }

  /** Tells whether the client would be left in a transaction with a local choice. */
  boolean awaitsQuery() {
    return awaitsQuery;
  }

  void add(Setting setting, boolean isLocal, boolean isReset) {
    if (isLocal && isInBlock) {
      local.add(setting);
      awaitsQuery = true;
    } else if (isLocal) {
      addFaulty(setting, isReset);
    } else {
      lasting.put(setting, isReset);
    }
  }

  /** A reset that could never have run does not take back an earlier choice. */
  private void addFaulty(Setting setting, boolean isReset) {
    lasting.merge(setting, isReset, Boolean::logicalAnd);
  }

  void begin() {
    beforeBlock = isInBlock ? beforeBlock : new EnumMap<>(lasting);
    isInBlock = true;
  }

  private void end(boolean commit) {
    lasting = commit || beforeBlock == null ? lasting : beforeBlock;
    beforeBlock = null;
    isInBlock = false;
    awaitsQuery = false;
  }

  /** Reads a text that was refused or skipped, and so may be malformed. */
  void read(String text) {
    String plain = UNSEEN.matcher(text).replaceAll(" ");
    try {
      List<Token> tokens = Lexer.tokens(plain);
      if (IntStream.range(1, tokens.size()).noneMatch(i -> endsInWord(tokens, i))) {
        read(tokens, true);
        return;
      }
    } catch (SqlException _) {
      // It has a stray quote too.
    }
    // A stray quote turns the statements after it into texts.
    read(Lexer.soundTokens(QUOTES.matcher(plain).replaceAll(" ")), false);
  }

  private void read(List<Token> all, boolean isSound) {
    boolean isUpdate = false;
    for (int i = 0; i < all.size(); i++) {
      List<Token> rest = all.subList(i, all.size());
      Tokens in = new Tokens(rest);
      if (i == 0 || all.get(i - 1).text().equals(";")) {
        isUpdate = in.word(0).equals("update");
        if (List.of("begin", "start").contains(in.word(0))) {
          begin();
        } else if (isSound) {
          readUndoing(new Tokens(rest));
        }
      }
      if (in.takes("set_config", "(")) {
        boolean isLocal = endsWithTrue(rest);
        if (isSound && (in.peek(0).kind() != Kind.STRING || in.word(1).equals("||"))) {
          add(Setting.AS_OF, isLocal, false);
        } else {
          readName(in, isLocal, false);
        }
      } else if (!isUpdate && in.takes("set")) {
        readName(in, !in.takes("session") && in.takes("local"), false);
      }
    }
  }

  /**
   * Two stray quotes balance, but the text that the first ends runs into a word, as O'Brien does.
   */
  private static boolean endsInWord(List<Token> tokens, int at) {
    Token text = tokens.get(at - 1);
    Token word = tokens.get(at);
    return text.kind() == Kind.STRING && word.kind() == Kind.WORD && text.end() == word.start();
  }

  private void readUndoing(Tokens in) {
    if (in.takes("reset", "all") || in.takes("discard", "all")) {
      Setting.OF_BASIS.forEach(setting -> add(setting, false, true));
    } else if (in.takes("reset")) {
      readName(in, false, true);
    } else if (in.takes("commit") || in.takes("end")) {
      end(true);
    } else if ((in.takes("rollback") || in.takes("abort"))
        && !in.word(0).equals("to")
        && !in.word(1).equals("to")) {
      end(false);
    }
  }

  private void readName(Tokens in, boolean isLocal, boolean isReset) {
    boolean hasDot = in.word(1).equals(".");
    String name = in.peek(0).text() + (hasDot ? "." + in.peek(2).text() : "");
    Setting setting =
        Setting.OF_BASIS.stream()
            .filter(each -> each.label.equalsIgnoreCase(name))
            .findAny()
            .orElse(null);
    if (setting != null) {
      add(setting, isLocal, isReset || in.word(hasDot ? 4 : 2).equals("default"));
    } else if (OF_BASIS.matcher(name).matches()) {
      if (isReset) {
        addFaulty(Setting.AS_OF, true);
      } else {
        add(Setting.AS_OF, isLocal, false);
      }
    }
  }

  /** Takes the tokens from a function's name on. Only a short call is read to its end. */
  private static boolean endsWithTrue(List<Token> call) {
    Tokens in = new Tokens(call);
    int depth = 0;
    for (int i = 1; i < Math.min(call.size(), 100); i++) {
      depth += in.word(i).equals("(") ? 1 : in.word(i).equals(")") ? -1 : 0;
      if (depth == 0) {
        return call.get(i - 1).text().equals("true");
      }
    }
    return false;
  }
}
