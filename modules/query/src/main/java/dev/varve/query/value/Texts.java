package dev.varve.query.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.ibm.icu.lang.UCharacter;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The work behind the functions on text. Each call is bounded by a count, which is the same on
 * every peer. A search also reports its work as it goes, so that the query's time limit can end it.
 */
public final class Texts {
  private static final int MAX_LENGTH = 1 << 20;
  private static final int MAX_PATTERN_LENGTH = 4096;
  private static final int MAX_STEPS = 1 << 24;
  private static final int PART_BYTES = 64;
  private static final int MAX_PROBES = 4 * MAX_STEPS;
  private static final int MOST_COMPILED_CHARACTERS = 1 << 21;
  private static final int STEPS_PER_REPORT = 1024;

  /** So many characters or probes take about as long as a row does. */
  private static final int STEPS_PER_ROW = 64;

  private static final Cache<String, Regex.Compiled> COMPILED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MOST_COMPILED_CHARACTERS)
          .<String, Regex.Compiled>weigher(
              (unused, compiled) -> 4 * MAX_PATTERN_LENGTH + compiled.pattern().pattern().length())
          .build();

  /**
   * A text that fails once a search has read too many of its characters, or made too many of the
   * probes of a {@link Regex}.
   */
  private static final class Metered implements CharSequence {
    private final String text;
    private final LongConsumer work;
    private int steps;
    private int probes;

    Metered(String text, LongConsumer work) {
      this.text = text;
      this.work = work;
    }

    @Override
    public char charAt(int index) {
      check(++steps, MAX_STEPS);
      return text.charAt(index);
    }

    @Override
    public int length() {
      check(++probes, MAX_PROBES);
      return text.length();
    }

    private void check(int count, int most) {
      if (count > most) {
        throw tooLong();
      }
      if (count % STEPS_PER_REPORT == 0) {
        work.accept(STEPS_PER_REPORT / STEPS_PER_ROW);
      }
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private Texts() {}

  private static VarveException tooLong() {
    return VarveException.invalid("the search takes more than " + MAX_STEPS + " steps");
  }

  public static String join(String separator, Collection<?> values) {
    StringJoiner text = new StringJoiner(separator);
    for (Object held : values) {
      Object value = Entity.shown(held);
      text.add(
          switch (value) {
            case null -> "";
            case Instant instant -> Instants.format(instant);
            case Collection<?> unused -> Edn.print(value);
            case Map<?, ?> unused -> Edn.print(value);
            default -> value.toString();
          });
      requireShort(text.length());
    }
    return text.toString();
  }

  private static void requireShort(long length) {
    if (length > MAX_LENGTH) {
      throw VarveException.invalid("the text would be longer than " + MAX_LENGTH + " characters");
    }
  }

  /** Returns the number of a regular expression's groups. */
  public static int groups(String pattern) {
    return compiled(pattern).pattern().matcher("").groupCount();
  }

  /** Returns -1 if the part is not there. */
  public static long indexOf(String text, String part, LongConsumer work) {
    if ((long) text.length() * part.length() <= MAX_STEPS) {
      return text.indexOf(part);
    }
    CharSequence metered = new Metered(text, work);
    for (int start = 0; start + part.length() <= text.length(); start++) {
      int matched = 0;
      while (matched < part.length() && metered.charAt(start + matched) == part.charAt(matched)) {
        matched++;
      }
      if (matched == part.length()) {
        return start;
      }
    }
    return -1;
  }

  /** As {@link String#equalsIgnoreCase}, by the tables of the pinned ICU. */
  public static boolean equalIgnoringCase(String one, String other) {
    boolean equal = one.length() == other.length();
    for (int i = 0; equal && i < one.length(); i = one.offsetByCodePoints(i, 1)) {
      equal =
          UCharacter.toLowerCase(UCharacter.toUpperCase(one.codePointAt(i)))
              == UCharacter.toLowerCase(UCharacter.toUpperCase(other.codePointAt(i)));
    }
    return equal;
  }

  /** Returns null, the match, or the match and its groups if the pattern has any. */
  public static @Nullable Object match(
      String regex, String text, Predicate<Matcher> attempt, LongConsumer work, LongConsumer room) {
    return Texts.<@Nullable Object>search(
        regex,
        text,
        work,
        found -> {
          if (!attempt.test(found)) {
            return null;
          }
          long copied =
              IntStream.rangeClosed(1, found.groupCount())
                  .mapToLong(i -> found.end(i) - found.start(i))
                  .sum();
          if (copied > MAX_STEPS) {
            throw VarveException.invalid("the groups hold more than " + MAX_STEPS + " characters");
          }
          room.accept(Character.BYTES * (copied + found.end() - found.start()));
          return found.groupCount() == 0
              ? found.group()
              : IntStream.rangeClosed(0, found.groupCount()).mapToObj(found::group).toList();
        });
  }

  /** As {@link Pattern#split}, whose own matcher would not count the probes. */
  public static List<String> split(
      String text, String regex, LongConsumer work, LongConsumer room) {
    room.accept((long) Character.BYTES * text.length());
    return search(
        regex,
        text,
        work,
        found -> {
          List<String> parts = new ArrayList<>();
          int start = 0;
          while (found.find()) {
            if (found.end() > 0) {
              room.accept(PART_BYTES);
              parts.add(text.substring(start, found.start()));
              start = found.end();
            }
            if (parts.size() >= MAX_LENGTH) {
              throw VarveException.invalid("the text has more than " + MAX_LENGTH + " parts");
            }
          }
          parts.add(text.substring(start));
          while (start > 0 && !parts.isEmpty() && parts.getLast().isEmpty()) {
            parts.removeLast();
          }
          return List.copyOf(parts);
        });
  }

  public static String replace(String text, String part, String replacement, LongConsumer work) {
    if (part.isEmpty()) {
      throw VarveException.invalid("the text to replace is empty");
    }
    return search(
        Pattern.quote(part),
        text,
        work,
        found -> {
          StringBuilder replaced = new StringBuilder();
          int start = 0;
          for (; found.find(); start = found.end()) {
            requireShort((long) replaced.length() + found.start() - start + replacement.length());
            replaced.append(text, start, found.start()).append(replacement);
          }
          requireShort((long) replaced.length() + text.length() - start);
          return replaced.append(text, start, text.length()).toString();
        });
  }

  private static Regex.Compiled compiled(String regex) {
    if (regex.length() > MAX_PATTERN_LENGTH) {
      throw VarveException.invalid("a pattern has at most " + MAX_PATTERN_LENGTH + " characters");
    }
    return COMPILED.get(regex, Regex::compile);
  }

  private static <T extends @Nullable Object> T search(
      String regex, String text, LongConsumer work, Function<Matcher, T> use) {
    try {
      Regex.Compiled compiled = compiled(regex);
      if (!compiled.disputed().isEmpty() && compiled.disputed().containsSome(text)) {
        throw VarveException.invalid(
            "versions of Java disagree about this pattern on "
                + Coercion.describe(text)
                + ": write (?U)\\b for \\b and \\P{M}\\p{M}* for \\X, or call lower-case in place of (?iu)");
      }
      return use.apply(
          compiled.pattern().matcher(new Metered(text, work)).useTransparentBounds(true));
    } catch (StackOverflowError e) {
      // Not INVALID: the depth depends on the thread, so no other clause may excuse this row.
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the pattern "
              + regex
              + " repeats a group too often on a text of "
              + text.length()
              + " characters",
          e);
    }
  }
}
