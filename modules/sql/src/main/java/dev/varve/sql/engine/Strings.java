package dev.varve.sql.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/** PostgreSQL's functions of text. They count code points, from 1. */
final class Strings {
  /** Twice the longest that Varve stores. */
  static final int MAX_LENGTH = 1 << 23;

  private static final int ANY_RUN = -1;
  private static final int ANY_ONE = -2;

  private Strings() {}

  static String checked(String text) {
    checkLength(text.length());
    return text;
  }

  static int checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException("54000", "a text would have over " + MAX_LENGTH + " characters");
    }
    return (int) Math.max(0, length);
  }

  static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Maps each character by itself, so the length stays. */
  static String map(String text, IntUnaryOperator mapping) {
    StringBuilder mapped = new StringBuilder(text.length());
    text.codePoints().map(mapping).forEach(mapped::appendCodePoint);
    return mapped.toString();
  }

  static String substring(String text, long first, long count) {
    if (count < 0) {
      throw new SqlException("22011", "negative substring length not allowed");
    }
    int start = Math.clamp(first - 1, 0, length(text));
    int end = Math.clamp(first - 1 + count, start, length(text));
    return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
  }

  static String left(String text, long count) {
    return substring(text, 1, count < 0 ? Math.max(0, length(text) + count) : count);
  }

  static String right(String text, long count) {
    if (count == Integer.MIN_VALUE) {
      // PostgreSQL 15 overflows here, and gives the whole text.
      throw new ArithmeticException();
    }
    return substring(
        text, 1 + (count < 0 ? -count : Math.max(0, length(text) - count)), MAX_LENGTH);
  }

  static int position(String text, String part, Run run) {
    int index = find(text, part, 0, run);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  static String trim(String text, String characters, boolean left, boolean right) {
    BitSet unwanted = new BitSet();
    characters.codePoints().forEach(unwanted::set);
    int start = 0;
    int end = text.length();
    while (left && start < end && unwanted.get(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (right && start < end && unwanted.get(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  static String pad(String text, long width, String fill, boolean onLeft) {
    int missing = checkLength(width) - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return left(text, Math.max(0, width));
    }
    String padding = left(fill.repeat(missing / length(fill) + 1), missing);
    return onLeft ? padding + text : text + padding;
  }

  static String repeat(String text, long times) {
    return checkLength(text.length() * times) == 0 ? "" : text.repeat((int) times);
  }

  static String replace(String text, String from, String to, Run run) {
    StringBuilder result = new StringBuilder();
    int start = 0;
    int found;
    while (!from.isEmpty() && (found = find(text, from, start, run)) >= 0) {
      checkLength(result.append(text, start, found).append(to).length());
      start = found + from.length();
    }
    return result.append(text, start, text.length()).toString();
  }

  static String splitPart(String text, String separator, long number, Run run) {
    if (number < 0) {
      throw SqlException.unsupported("split_part from the right");
    } else if (number == 0) {
      throw new SqlException("22023", "field position must not be zero");
    }
    int start = 0;
    for (long part = 1; ; part++) {
      int end = separator.isEmpty() ? -1 : find(text, separator, start, run);
      if (part == number || end < 0) {
        return part < number ? "" : text.substring(start, end < 0 ? text.length() : end);
      }
      start = end + separator.length();
    }
  }

  /** It goes back only to the last %, so its time is at most the product of the lengths. */
  static boolean like(String text, String pattern, String escape, Run run, boolean inLowerCase) {
    int[] wanted = compile(pattern, escape);
    if (inLowerCase) {
      Arrays.setAll(wanted, i -> wanted[i] < 0 ? wanted[i] : Character.toLowerCase(wanted[i]));
    }
    int next = 0;
    int afterRun = -1;
    int runEnd = 0;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      if (next < wanted.length && wanted[next] == ANY_RUN) {
        afterRun = ++next;
        runEnd = at;
      } else if (next < wanted.length && (wanted[next] == ANY_ONE || wanted[next] == c)) {
        next++;
        at += Character.charCount(c);
      } else if (afterRun < 0) {
        return false;
      } else {
        run.check();
        next = afterRun;
        runEnd = text.offsetByCodePoints(runEnd, 1);
        at = runEnd;
      }
    }
    while (next < wanted.length && wanted[next] == ANY_RUN) {
      next++;
    }
    return next == wanted.length;
  }

  private static int[] compile(String pattern, String escape) {
    if (length(escape) > 1) {
      throw new SqlException("22025", "invalid escape string");
    }
    int[] points = pattern.codePoints().toArray();
    int length = 0;
    for (int at = 0; at < points.length; at++) {
      int c = points[at];
      if (escape.isEmpty() || c != escape.codePointAt(0)) {
        points[length++] = c == '%' ? ANY_RUN : c == '_' ? ANY_ONE : c;
      } else if (++at < points.length) {
        points[length++] = points[at];
      } else {
        throw new SqlException("22025", "LIKE pattern must not end with escape character");
      }
    }
    return Arrays.copyOf(points, length);
  }

  /** As {@code indexOf}, which could take hours on two long texts and cannot be stopped. */
  private static int find(String text, String part, int from, Run run) {
    for (int at = from; at + part.length() <= text.length(); at++) {
      run.check();
      if (text.startsWith(part, at)) {
        return at;
      }
    }
    return -1;
  }
}
