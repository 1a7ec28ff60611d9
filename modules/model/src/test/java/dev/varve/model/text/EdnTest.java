package dev.varve.model.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EdnTest {
  @ParameterizedTest
  @ValueSource(strings = {"[1 ^2 3]", "[^2 x]", "[^:a 3]", "[^a \"b\"]", "[1 ^a]", "[] ^a"})
  void aCaretThatStartsNoHintDropsNothing(String text) {
    assertThatThrownBy(() -> Edn.parseAll(text)).hasMessageContaining("^ belongs only in a hint");
  }

  @Test
  void aThousandsSeparatorIsNamed() {
    for (String text : List.of("[1,000.00M]", "{:amount 1,250}")) {
      assertThatThrownBy(() -> Edn.parse(text)).hasMessageContaining("thousands separators");
    }
  }

  @Test
  void hintsArePassedOver() {
    assertThat(Edn.parseAll("[^String ?a ^:b ^{:c 1} [2]]")).isEqualTo(Edn.parseAll("[?a [2]]"));
  }

  @Test
  void readsPlainData() {
    assertThat(Edn.parse("[:a/b ?x 1 2N 1.50M 0.5 \"\\u00e9\" nil true #db/id[:db.part/user -3]]"))
        .isEqualTo(
            Arrays.asList(
                new Keyword("a/b"),
                new Symbol("?x"),
                1L,
                BigInteger.TWO,
                new BigDecimal("1.50"),
                0.5,
                "é",
                null,
                true,
                new TempId("db.part/user", -3)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"nil", "true", "-1", "1M", "+0.5", "7a", "#inst", "#_a", "a/b/c", "é", "a"})
  void aSymbolComesBackAsASymbolWhateverItsName(String name) {
    List<Symbol> data = List.of(new Symbol(name), new Symbol("next"));

    assertThat(Edn.parse(Edn.print(data))).isEqualTo(data);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:find (pull ?e [*]) . :in $ % [?x ...] :where [(>= ?a -1)] [_ :a/_b ?e] [(/ 4 2) ?q]]",
        "{:z 1, :a #{3 1 2}, :m nil}",
        "[#inst \"1500-03-01T09:30:00.000001Z\" #bytes \"AQI=\" #uri \"urn:a\" #db/id [:db.part/tx]]",
        "[#uuid \"00000000-0000-0000-0000-00000000000a\" 1E+3M 1.0E-9 9223372036854775808N]",
        "\"a\\\"b\\\\c\\n\\u0001 \\ud83d 😀\""
      })
  void printsWhatItRead(String text) {
    assertThat(Edn.print(Edn.parse(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '#inst "2020"' | #inst "2020-01-01T00:00:00.000Z"
          '#inst "2020-02-03"' | #inst "2020-02-03T00:00:00.000Z"
          '#inst "2020-02-03T04:05Z"' | #inst "2020-02-03T04:05:00.000Z"
          '#inst "2020-02-03T04:05:06.7-01:00"' | #inst "2020-02-03T05:05:06.700Z"
          '#:a{:b 1 :c/d 2 :_/e 3}' | {:a/b 1, :c/d 2, :e 3}
          [1 #_ #_ 2 3 4 #_5] ; six           | [1 4]
          """)
  void readsShortForms(String text, String printed) {
    assertThat(Edn.print(Edn.parse(text))).isEqualTo(printed);
  }

  @Test
  void namesThePlaceOfAnError() {
    Map.of(
            "[1\n  {:a 1 :a 2}]", "line 2, column 3: the map has the key :a twice",
            "[1] 2", "line 1, column 5: there is more text",
            "[1 (2", "line 1, column 4: this bracket is never closed",
            "[1)", "line 1, column 3: unexpected )",
            "", "line 1, column 1: the text ends",
            " \"abc", "line 1, column 2",
            "#foo 1", "unknown tag #foo",
            "#inst \"2021-02-30\"", "is not an RFC 3339 instant",
            "{:a}", "a key with no value")
        .forEach((text, message) ->
            assertThatThrownBy(() -> Edn.parse(text)).hasMessageContaining(message));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "#_", "#inst ", "#:a{", "9"})
  void boundsDepthAndDigits(String piece) {
    assertThatThrownBy(() -> Edn.parse(piece.repeat(100_000)))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @Test
  void noCollectionOrTextIsHeldWhole() {
    Map<Long, Long> numbers = new HashMap<>();
    LongStream.range(0, 100_000).forEach(n -> numbers.put(n, n));
    String text = "\u0001\uD83D\uDE00".repeat(100_000);
    for (Object data : List.of(text, numbers, Map.of(text, List.of(numbers)))) {
      List<String> pieces = new ArrayList<>();
      Edn.print(data, pieces::add);
      assertThat(pieces.stream().mapToInt(String::length).max().orElseThrow()).isLessThan(70_000);
      pieces.forEach(ValueCodec::wellFormed);
      assertThat(Edn.parse(String.join("", pieces))).isEqualTo(data);
    }
  }

  @Test
  void anyTextIsReadOrRefused() {
    Random random = new Random(1);
    String alphabet = "[](){}#_:\\\"/ ;.-+1eMNau'^\n";
    for (int i = 0; i < 50_000; i++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(7), 0, alphabet.length())
          .forEach(c -> text.append(alphabet.charAt(c)));
      List<Object> forms;
      try {
        forms = Edn.parseAll(text.toString());
      } catch (VarveException e) {
        assertThat(e).hasMessageStartingWith("EDN at line");
        continue;
      }
      assertThat(Edn.parse(Edn.print(forms))).as("%s", text).isEqualTo(forms);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"code/4711", "statut/clôturé", "peril/water/pipe", "Claim code", ":a", ""})
  void aKeywordComesBackWhateverItsName(String name) {
    List<Keyword> data = List.of(new Keyword(name), new Keyword("next"));

    assertThat(Edn.parse(Edn.print(data))).isEqualTo(data);
  }

  @ParameterizedTest
  @ValueSource(strings = {"04", "04:05", "04:05:06", "04:05:06.7"})
  void aTimeOfDayNeedsItsOffset(String time) {
    assertThatThrownBy(() -> Edn.parse("#inst \"2020-02-03T" + time + "\""))
        .hasMessageContaining("has no offset");
  }

  @Test
  void aKeywordThatCanBeSavedCanBeWrittenBare() {
    assertThat(Edn.parse("[:cause/101]")).isEqualTo(List.of(new Keyword("cause/101")));
  }
}
