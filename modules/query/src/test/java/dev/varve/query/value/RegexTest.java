package dev.varve.query.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RegexTest {
  private static final List<String> PIECES =
      List.of(
          ("a b 1 . ( ( ) ) ) (?: (?= (?! (?<= (?> (?i) (?x) (?x: (?-x) (?<n> \\k<n> | * + ? {2} {0,1}"
                  + " [ [^ ] ] - ^ $ \\b \\1 \\d \\( \\Q \\E \\p{L} \\p{IsHex_Digit} \\x{61} # \n \t")
              .split(" ", -1));

  static List<String> endless() {
    return List.of(
        "(?:(?:(?:(?:){9999}){9999}){9999}){9999}",
        "(?:|)".repeat(60) + "\\A\\A(?!)",
        "^?".repeat(60) + "(?!)",
        "(?x)(?:(?:( ?: # )\n){9999}){9999}){9999}",
        "()(?:\\1{999999999}){999999999}");
  }

  @ParameterizedTest
  @MethodSource("endless")
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void workThatReadsNothingIsCountedToo(String regex) {
    assertThatThrownBy(() -> Texts.split("claim", regex, _ -> {}, _ -> {}))
        .hasMessageContaining("steps");
  }

  @Test
  void countingChangesNoMatch() {
    Random random = new Random(1);
    int compared = 0;
    for (int i = 0; i < 100_000; i++) {
      StringBuilder regex = new StringBuilder();
      random.ints(random.nextInt(8), 0, PIECES.size()).forEach(at -> regex.append(PIECES.get(at)));
      Pattern plain;
      try {
        plain = Pattern.compile(regex.toString());
      } catch (PatternSyntaxException e) {
        continue;
      }
      String text = List.of("aab1(", "A-]b\tb11", "", "a#\n^a$").get(i % 4);
      assertThat(matches(Regex.compile(regex.toString()).pattern().matcher(text)))
          .as("%s", regex)
          .isEqualTo(matches(plain.matcher(text)));
      assertThat(Texts.split(text, regex.toString(), _ -> {}, _ -> {}))
          .as("%s", regex)
          .isEqualTo(List.of(plain.split(text, 0)));
      compared++;
    }
    assertThat(compared).isGreaterThan(10_000);
  }

  @Test
  void everyClassIsTheJdksForOlderCharacters() {
    String text = "aZ_9 \t-é߁ǅΩж\u0301中😀𐐀ª€\u00ad(";
    for (String name :
        ("L Lu IsLl gc=Nd LC LD L1 all ASCII Alpha Punct Graph Print Blank Cntrl XDigit Space Lower Alnum IsHan sc=Latn InGreek blk=CJKUnifiedIdeographs"
                + " IsAlphabetic IsLetter IsTitlecase IsUppercase IsWhite_Space IsPunctuation IsControl IsAssigned IsEmoji IsWord javaLowerCase javaMirrored javaJavaIdentifierPart javaUnicodeIdentifierStart")
            .split(" ", -1)) {
      for (String form : List.of("\\p{%s}+", "(?i)\\P{%s}", "(?U)[^\\p{%s}-]", "[a-z&&\\p{%s}é]")) {
        String regex = form.formatted(name);
        assertThat(matches(Regex.compile(regex).pattern().matcher(text)))
            .as(regex)
            .isEqualTo(matches(Pattern.compile(regex).matcher(text)));
      }
    }
    for (String regex : List.of("\\pL", "(?U)\\b", "(?U)\\w\\B", "(?U)\\W|\\d", "(?iu)[^É]")) {
      assertThat(matches(Regex.compile(regex).pattern().matcher(text)))
          .as(regex)
          .isEqualTo(matches(Pattern.compile(regex).matcher(text)));
    }
  }

  @Test
  void ignoringCaseAddsNoLetterToAProperty() {
    String text = "aIiİıKk\u212aſsµμΜÿŸ\u0345ιÉé1 ";
    for (String name : List.of("InBasicLatin", "InLatin-1Supplement", "IsGreek", "L", "Mn", "Lu")) {
      for (String form :
          List.of("\\p{%s}+", "\\P{%s}", "[\\p{%s}É]", "[^\\p{%s}ÿ]", "[a-z&&[^\\p{%s}]\\d]")) {
        for (String flags : List.of("(?i)", "(?iu)", "(?iU)")) {
          String regex = flags + form.formatted(name);
          assertThat(matches(Regex.compile(regex).pattern().matcher(text)))
              .as(regex)
              .isEqualTo(matches(Pattern.compile(regex).matcher(text)));
        }
      }
    }
  }

  /** Garay came with Unicode 16, so Java 21 cannot compile these, and Java 25 can. */
  @Test
  void aNameThatOnlySomeJdksKnowIsRefusedByAll() {
    for (String regex : List.of("\\p{IsGaray}", "[a\\P{InGaray}]", "\\N{GARAY DIGIT ZERO}")) {
      assertThatThrownBy(() -> Regex.compile(regex)).hasMessageContaining("Unicode 15.0");
    }
    assertThat(Regex.compile("\\N{DIGIT ZERO}\\p{Cn}?").pattern().matcher("0").matches()).isTrue();
  }

  /** U+A7CE and its small letter came with Unicode 17, which neither Java 21 nor 25 knows. */
  @Test
  void aNewLetterIsReadByThePinnedTables() {
    for (String regex :
        List.of(
            "\\p{Lu}",
            "[\\p{IsLatin} ]",
            "(?U)\\b\\w\\b",
            "(?iu)\ua7cf",
            "(?iu)[\\ua7cf]",
            "(?iu)[\\p{InGreek}\\ua7cf]")) {
      assertThat(Texts.match(regex, "\ua7ce", Matcher::matches, _ -> {}, _ -> {}))
          .as(regex)
          .isNotNull();
    }
    for (String regex : List.of("\\X", "(?iu)(.)\\1", "(?iu)\\Q\ua7cf\\E")) {
      assertThatThrownBy(() -> Texts.match(regex, "\ua7ce", Matcher::find, _ -> {}, _ -> {}))
          .hasMessageContaining("disagree");
    }
    assertThat(Texts.equalIgnoringCase("\ua7ce", "\ua7cf")).isTrue();
  }

  private static List<String> matches(Matcher matcher) {
    return matcher.results().map(RegexTest::describe).toList();
  }

  private static String describe(MatchResult match) {
    return match.start() + "-" + match.end() + " " + match.group(match.groupCount());
  }
}
