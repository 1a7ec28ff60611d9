package dev.varve.query.value;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.UnicodeSet;
import dev.varve.model.VarveException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the parts of a regular expression for which the JDK would ask its own Unicode tables,
 * from those of the pinned ICU. The JDK's differ from peer to peer.
 */
final class PinnedClasses {
  /** What Java 21, the oldest that is supported, does not know. */
  private static final String NEWER = "[:^Age=15.0:]";

  private static final List<String> POSIX =
      List.of(
          "Lower Upper Alpha Digit Alnum Punct Graph Print Blank Cntrl XDigit Space"
              .split(" ", -1));
  private static final Map<String, String> JAVA_NAMES = new HashMap<>();

  static {
    String graph = "[^[:Z:][:Cc:][:Cs:][:Cn:]]";
    String ignorable = "[\\x00-\\x08\\x0E-\\x1B\\x7F-\\x9F[:Cf:]]";
    name("lower lowercase javalowercase", "[:Lowercase:]");
    name("upper uppercase javauppercase", "[:Uppercase:]");
    name("titlecase javatitlecase", "[:gc=Lt:]");
    name("alpha javaalphabetic", "[:Alphabetic:]");
    name("digit javadigit", "[:Nd:]");
    name("alnum", "[[:Alphabetic:][:Nd:]]");
    name("graph", graph);
    name("print", "[" + graph + "[:Zs:]]");
    name("blank", "[[:Zs:]\\x09]");
    name("xdigit hexdigit hex_digit", "[[:Nd:][:Hex_Digit:]]");
    name("word", "[[:Alphabetic:][:M:][:Nd:][:Pc:][:Join_Control:]]");
    name("ld javaletterordigit", "[[:L:][:Nd:]]");
    name("javaletter", "[:L:]");
    name("javaideographic", "[:Ideographic:]");
    name("javadefined", "[:^Cn:]");
    name("javamirrored", "[:Bidi_Mirrored:]");
    name("javaidentifierignorable", ignorable);
    name("javajavaidentifierstart", "[[:L:][:Nl:][:Sc:][:Pc:]]");
    name("javajavaidentifierpart", "[[:L:][:Nl:][:Sc:][:Pc:][:Nd:][:Mn:][:Mc:]" + ignorable + "]");
    name("javaunicodeidentifierstart", "[[:ID_Start:]\\u2E2F]");
    name("javaunicodeidentifierpart", "[[:ID_Continue:]\\u2E2F" + ignorable + "]");
  }

  private PinnedClasses() {}

  /**
   * Takes one token of a valid expression, inside a class or not, and the flags that hold there.
   */
  static String pinned(String token, String flags) {
    if (flags.contains("U") && token.matches("\\\\[bB]")) {
      return (token.equals("\\B") ? "(?:(?<=W)(?=W)|(?<!W)(?!W))" : "(?:(?<=W)(?!W)|(?<!W)(?=W))")
          .replace("W", pinned("\\w", flags));
    }
    if (token.startsWith("\\N{")) {
      int named = Character.codePointOf(token.substring(3, token.length() - 1));
      requireOlder(token, new UnicodeSet().add(named));
    }
    UnicodeSet set = property(token, flags);
    return set == null ? token : spelled(set);
  }

  /** Returns the characters of a token that asks the JDK's tables, or null for any other. */
  static @Nullable UnicodeSet property(String token, String flags) {
    boolean isProperty = token.matches("(?s)\\\\[pP].+");
    if (!isProperty && !(flags.contains("U") && token.matches("\\\\[wWdD]"))) {
      return null;
    }
    String name =
        isProperty
            ? token.substring(2).replaceAll("[{}]", "")
            : token.matches(".[dD]") ? "Nd" : "word";
    if ((POSIX.contains(name) && !flags.contains("U"))
        || name.matches("(Is|gc=)?(ASCII|L1|all|javaWhitespace|javaSpaceChar|javaISOControl)")) {
      return null;
    }
    UnicodeSet set = named(name, flags.contains("i"));
    requireOlder(token, set);
    return Character.isUpperCase(token.charAt(1)) ? set.complement() : set;
  }

  /**
   * Returns a class with a property as it is under {@code (?iu)}. That ignores the case of its
   * letters and ranges, but must not of the ranges that spell the property. So each letter that has
   * a case is decided here, and the flag is turned off.
   *
   * @param written the tokens of the class
   */
  static String ignoringCase(List<String> written, String pinned, String flags) {
    if (written.size() == 1) {
      return "(?-i:" + pinned + ")";
    }
    Map<String, UnicodeSet> properties = new HashMap<>();
    written.forEach(token -> properties.computeIfAbsent(token, unused -> property(token, flags)));
    Map<Set<String>, Predicate<String>> tests = new HashMap<>();
    Predicate<String> withCase = Pattern.compile(pinned).asMatchPredicate();
    UnicodeSet added = new UnicodeSet();
    UnicodeSet removed = new UnicodeSet();
    for (String letter : NewerLetters.ALL_CASED) {
      Set<String> has =
          properties.keySet().stream()
              .filter(token -> Objects.requireNonNull(properties.get(token)).contains(letter))
              .collect(Collectors.toSet());
      boolean matches =
          tests
              .computeIfAbsent(has, unused -> decided(written, properties.keySet(), has))
              .test(letter);
      if (matches != withCase.test(letter)) {
        (matches ? added : removed).add(letter);
      }
    }
    return "(?-i:[[%s&&%s]%s])".formatted(pinned, spelled(removed.complement()), spelled(added));
  }

  /** Returns a class that ignores case, for the letters that have just some of its properties. */
  private static Predicate<String> decided(
      List<String> written, Set<String> properties, Set<String> has) {
    String text =
        written.stream()
            .map(
                one -> has.contains(one) ? "\\p{all}" : properties.contains(one) ? "\\P{all}" : one)
            .collect(Collectors.joining());
    return Pattern.compile("(?iu)" + withNewerCases(text)).asMatchPredicate();
  }

  /** Has a character or a class that ignores case do so for the letters whose other case is new. */
  static String withNewerCases(String token) {
    Predicate<String> matches = Pattern.compile(token).asMatchPredicate();
    UnicodeSet split = new UnicodeSet();
    for (String letter : NewerLetters.CASED) {
      String lower = UCharacter.toLowerCase(Locale.ROOT, letter);
      String upper = UCharacter.toUpperCase(Locale.ROOT, letter);
      if (matches.test(lower) != matches.test(upper)) {
        split.add(lower).add(upper);
      }
    }
    return split.isEmpty()
        ? token
        : (token.startsWith("[^") ? "[%s&&[^%s]]" : "[%s%s]").formatted(token, spelled(split));
  }

  /** Returns the characters at which JDKs disagree about a token that no class can spell. */
  static UnicodeSet disputed(String token, boolean mayIgnoreCase) {
    if (mayIgnoreCase
        && (token.matches("\\\\[k1-9].*")
            || (token.startsWith("\\Q") && NewerLetters.PAIRS.containsSome(token)))) {
      return NewerLetters.PAIRS;
    }
    return switch (token) {
      case "\\b", "\\B" -> NewerLetters.MARKS;
      case "\\X", "\\b{g}" -> NewerLetters.JOINERS;
      default -> UnicodeSet.EMPTY;
    };
  }

  private static final class NewerLetters {
    static final UnicodeSet ALL = new UnicodeSet(NEWER).freeze();
    static final UnicodeSet ASSIGNED = new UnicodeSet("[" + NEWER + "-[:Cn:]]").freeze();
    static final UnicodeSet ALL_CASED = new UnicodeSet("[:Changes_When_Casemapped:]").freeze();
    static final UnicodeSet CASED =
        new UnicodeSet("[" + NEWER + "&[:Changes_When_Casemapped:]]").freeze();
    static final UnicodeSet PAIRS =
        new UnicodeSet(CASED).closeOver(UnicodeSet.SIMPLE_CASE_INSENSITIVE).freeze();
    static final UnicodeSet MARKS = new UnicodeSet("[[" + NEWER + "&[:Mn:]]\\U0001171E]").freeze();
    static final UnicodeSet JOINERS =
        new UnicodeSet("[[" + NEWER + "-[:Cn:]][:InCB=Linker:]]").freeze();
  }

  /** Java 21 cannot compile the name of a newer script, block or character, so none may. */
  private static void requireOlder(String token, UnicodeSet set) {
    if (NewerLetters.ALL.containsAll(set) && NewerLetters.ASSIGNED.containsSome(set)) {
      throw VarveException.invalid(token + " is newer than Unicode 15.0: write its code points");
    }
  }

  private static UnicodeSet named(String name, boolean ignoresCase) {
    if (name.startsWith("In")) {
      return new UnicodeSet("[:Block=" + name.substring(2) + ":]");
    }
    String bare = name.toLowerCase(Locale.ROOT).replaceFirst("^(is|gc=|general_category=)", "");
    if (ignoresCase && bare.matches("l[ult]|(java)?(lower|upper|title)(case)?")) {
      bare = bare.length() == 2 ? "LC" : "Cased";
    }
    return new UnicodeSet(JAVA_NAMES.getOrDefault(bare, "[:" + bare + ":]"));
  }

  private static String spelled(UnicodeSet set) {
    return set.isEmpty() ? "[^\\p{all}]" : spelled(set, 0, set.getRangeCount());
  }

  /** The JDK tries a class's ranges in turn, so they are nested as a search tree. */
  private static String spelled(UnicodeSet set, int from, int to) {
    String span = spelled(set.getRangeStart(from)) + "-" + spelled(set.getRangeEnd(to - 1));
    int middle = (from + to) / 2;
    return to - from == 1
        ? "[" + span + "]"
        : "[" + span + "&&[" + spelled(set, from, middle) + spelled(set, middle, to) + "]]";
  }

  /** A look-behind steps over whole characters only if it is written with some beyond U+FFFF. */
  private static String spelled(int c) {
    return Character.isBmpCodePoint(c)
        ? "\\x{" + Integer.toHexString(c) + "}"
        : Character.toString(c);
  }

  private static void name(String names, String set) {
    List.of(names.split(" ", -1)).forEach(name -> JAVA_NAMES.put(name, set));
  }
}
