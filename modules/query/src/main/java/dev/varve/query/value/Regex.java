package dev.varve.query.value;

import com.ibm.icu.text.UnicodeSet;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compiles a regular expression so that all its work can be counted. The JDK's engine cannot be
 * interrupted, and an expression can repeat or backtrack for ever without reading a character. So
 * every part that can match nothing gets a look-ahead that always holds. With transparent bounds,
 * the engine asks the text for its length at each of those.
 */
final class Regex {
  private static final String PROBE = "(?=)";
  private static final String REPEAT = "(?:[*+?]|\\{\\d+(?:,\\d*)?})[?+]?";
  private static final String ANCHOR = "\\\\b\\{g}|\\\\[bBAGzZ]|\\\\k<\\w+>|\\\\[1-9]|[$^]";

  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\\\\Q.*?(?:\\\\E|\\z)",
              "\\\\[pPxN]\\{[^}]*}",
              "\\\\[cpP].",
              "\\\\u[dD][89abAB]..\\\\u....|\\\\u....",
              ANCHOR,
              "\\\\.",
              "\\[\\^?]?",
              "\\((?:\\?(?:<?[=!]|>|<\\w+>|[a-zA-Z-]*[:)]))?",
              REPEAT,
              "."),
          Pattern.DOTALL);
  private static final Pattern IS_REPEAT = Pattern.compile(REPEAT);
  private static final Pattern IS_ANCHOR = Pattern.compile(ANCHOR);
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([a-zA-Z]*)-?([a-zA-Z]*)[:)]");
  private static final Pattern MAY_HAVE_CASE =
      Pattern.compile("(?s)\\[.*|\\\\(u|x\\{|N).+|\\P{ASCII}");
  private static final Pattern BLANK = Pattern.compile("\\s|#.*");

  private static final int MOST_SPELLED_OUT = 1 << 20;

  /** About how many there are. A class that is tried on each counts as if it spelled them out. */
  private static final int CASED_LETTERS = 3000;

  /**
   * An expression that answers alike on every JDK, for a text that has none of the disputed
   * characters.
   */
  record Compiled(Pattern pattern, UnicodeSet disputed) {}

  private Regex() {}

  static Compiled compile(String regex) {
    // A mistake is reported in the caller's own text.
    int groups = Pattern.compile(regex).matcher("").groupCount();
    List<String> tokens = tokens(String.join("", tokens(regex, true)), false);
    UnicodeSet disputed = new UnicodeSet();
    boolean mayIgnoreCase =
        FLAGS.matcher(regex).results().anyMatch(on -> on.group(1).matches(".*[uU].*"));
    StringBuilder probed = new StringBuilder();
    for (int i = 0; i < tokens.size(); i++) {
      String token = tokens.get(i);
      String before = i == 0 ? "|" : tokens.get(i - 1);
      while (token.matches("\\\\[1-9]\\d*")
          && i + 1 < tokens.size()
          && tokens.get(i + 1).matches("\\d")
          && Integer.parseInt(token.substring(1) + tokens.get(i + 1)) <= groups) {
        token += tokens.get(++i);
      }
      disputed.addAll(PinnedClasses.disputed(token, mayIgnoreCase));
      boolean repeats = IS_REPEAT.matcher(token).matches();
      boolean startsEmpty = before.equals("|") || before.startsWith("(");
      if (startsEmpty && (repeats || token.equals("|") || token.equals(")"))) {
        probed.append(PROBE);
      }
      if (IS_ANCHOR.matcher(token).lookingAt()) {
        probed.append("(?:").append(PROBE).append(token).append(')');
      } else {
        probed.append(token).append(repeats || token.matches("\\(\\?<?[=!]") ? PROBE : "");
      }
    }
    return new Compiled(Pattern.compile(probed.toString()), disputed.freeze());
  }

  /** Splits a valid expression, with each class as one token, and without blanks and comments. */
  private static List<String> tokens(String regex, boolean pins) {
    List<String> tokens = new ArrayList<>();
    Deque<String> outerFlags = new ArrayDeque<>();
    StringBuilder whole = new StringBuilder();
    List<String> written = new ArrayList<>();
    boolean hasProperty = false;
    String flags = "";
    int classes = 0;
    int length = 0;
    Matcher next = TOKEN.matcher(regex);
    for (int at = 0; at < regex.length(); ) {
      Matcher blank = flags.contains("x") ? BLANK.matcher(regex).region(at, regex.length()) : null;
      if (blank != null && blank.lookingAt()) {
        at = blank.end();
        continue;
      }
      next.find(at);
      String token = next.group();
      at = next.end();
      String pinned = pins ? PinnedClasses.pinned(token, flags) : token;
      whole.append(pinned);
      written.add(token);
      hasProperty |= pinned.startsWith("[") && !pinned.equals(token);
      if (length + whole.length() > MOST_SPELLED_OUT) {
        throw VarveException.invalid("the pattern has too many classes of Unicode characters");
      }
      if (token.startsWith("[") || (classes > 0 && token.equals("]"))) {
        classes += token.equals("]") ? -1 : 1;
      } else if (classes == 0 && token.equals(")")) {
        flags = Objects.requireNonNullElse(outerFlags.poll(), "");
      } else if (classes == 0 && token.startsWith("(")) {
        if (!token.endsWith(")")) {
          outerFlags.push(flags);
        }
        Matcher change = FLAGS.matcher(token);
        if (change.matches()) {
          flags =
              (flags + change.group(1).replace("U", "Uu"))
                  .replaceAll("[ " + change.group(2).replace("U", "Uu") + "]", "");
        }
      }
      if (classes == 0) {
        String text = whole.toString();
        if (!text.equals("\\Q\\E")) {
          boolean ignoresCase =
              pins
                  && flags.contains("i")
                  && flags.contains("u")
                  && MAY_HAVE_CASE.matcher(text).matches();
          if (ignoresCase && hasProperty) {
            tokens.add(PinnedClasses.ignoringCase(written, text, flags));
            length += CASED_LETTERS;
          } else {
            tokens.add(ignoresCase ? PinnedClasses.withNewerCases(text) : text);
          }
          length += tokens.getLast().length();
        }
        whole.setLength(0);
        written.clear();
        hasProperty = false;
      }
    }
    return tokens;
  }
}
