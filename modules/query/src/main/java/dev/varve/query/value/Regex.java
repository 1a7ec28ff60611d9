package dev.varve.query.value;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
              "\\\\c.",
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
  private static final Pattern BLANK = Pattern.compile("\\s|#.*");

  private Regex() {}

  static Pattern compile(String regex) {
    // A mistake is reported in the caller's own text.
    int groups = Pattern.compile(regex).matcher("").groupCount();
    List<String> tokens = tokens(String.join("", tokens(regex)));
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
    return Pattern.compile(probed.toString());
  }

  /** Splits a valid expression, with each class as one token, and without blanks and comments. */
  private static List<String> tokens(String regex) {
    List<String> tokens = new ArrayList<>();
    Deque<Boolean> outerComments = new ArrayDeque<>();
    boolean comments = false;
    int classes = 0;
    Matcher next = TOKEN.matcher(regex);
    for (int at = 0; at < regex.length(); ) {
      Matcher blank = BLANK.matcher(regex).region(at, regex.length());
      if (comments && blank.lookingAt()) {
        at = blank.end();
        continue;
      }
      next.find(at);
      String token = next.group();
      at = next.end();
      if (classes > 0) {
        tokens.add(tokens.removeLast() + token);
      } else if (!token.equals("\\Q\\E")) {
        tokens.add(token);
      }
      if (token.startsWith("[") || (classes > 0 && token.equals("]"))) {
        classes += token.equals("]") ? -1 : 1;
      } else if (classes == 0 && token.equals(")")) {
        comments = Boolean.TRUE.equals(outerComments.poll());
      } else if (classes == 0 && token.startsWith("(")) {
        if (!token.endsWith(")")) {
          outerComments.push(comments);
        }
        Matcher flags = FLAGS.matcher(token);
        if (flags.matches()) {
          comments = (comments || flags.group(1).contains("x")) && !flags.group(2).contains("x");
        }
      }
    }
    return tokens;
  }
}
