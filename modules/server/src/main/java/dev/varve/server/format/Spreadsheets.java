package dev.varve.server.format;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Knows which cells of a CSV a spreadsheet would run or alter. Those get a leading apostrophe. The
 * console's {@code csv.js} has the same rules, for the files that it makes in the browser.
 */
public final class Spreadsheets {
  private static final int DIGITS = 15;

  /** The apostrophe is here so that a leading one can always be taken off again. */
  private static final Pattern FORMULA =
      Pattern.compile("['\\t\\r\\n]|[\\p{Z}\\p{C}]*+[=+\\-@＝＋－＠]");

  private static final Pattern CONSTANT =
      Pattern.compile("\\s*+(true|false|#[A-Z/\\d]++[!?]?)\\s*+", Pattern.CASE_INSENSITIVE);

  /** By their length. */
  private static final Map<Integer, List<String>> DATE_WORDS =
      Stream.of(
              ("a p am pm jan feb mar apr may jun jul aug sep sept oct nov dec january february march"
                      + " april june july august september october november december")
                  .split(" "))
          .collect(Collectors.groupingBy(String::length));

  private Spreadsheets() {}

  public static boolean wouldAlter(String text) {
    if (text.isEmpty()) {
      return false;
    }
    char first = text.charAt(0);
    boolean symbol = !Character.isLetterOrDigit(first);
    return (symbol && FORMULA.matcher(text).lookingAt())
        || ((symbol || "tTfF".indexOf(first) >= 0) && CONSTANT.matcher(text).matches())
        || looksNumeric(text);
  }

  public static boolean wouldRound(BigDecimal exact) {
    return exact.precision() > DIGITS && exact.stripTrailingZeros().precision() > DIGITS;
  }

  /** Tells whether a text has a digit, and no word that a number, a date or a time could not. */
  private static boolean looksNumeric(String text) {
    boolean digit = false;
    for (int at = 0; at < text.length(); ) {
      int end = at;
      while (end < text.length() && Character.isLetter(text.charAt(end))) {
        end++;
      }
      if (end == at) {
        digit |= Character.isDigit(text.charAt(at++));
        continue;
      }
      // An exponent's E and a time's T stand after a digit, and are not last.
      boolean joins =
          digit && end == at + 1 && end < text.length() && "eEtT".indexOf(text.charAt(at)) >= 0;
      if (!joins && !isDateWord(text, at, end)) {
        return false;
      }
      at = end;
    }
    return digit;
  }

  private static boolean isDateWord(String text, int from, int to) {
    for (String word : DATE_WORDS.getOrDefault(to - from, List.of())) {
      if (text.regionMatches(true, from, word, 0, to - from)) {
        return true;
      }
    }
    return false;
  }
}
