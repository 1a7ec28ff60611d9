package dev.varve.index.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TextSearchTest {
  private static final String NOTE = "Hail broke O'Brien's skylight (C-4242) in Salem, OR.";

  @Test
  void aTextMustHaveEveryWordAndPhrase() {
    assertThat(
            List.of(
                "HAIL",
                "skylight hail",
                "hail AND skylight",
                "sky* - hail?",
                "\"hail broke\" salem",
                "“hail bro*”",
                "o’brien",
                "c-42*",
                "salem \"OR\""))
        .allMatch(search -> TextSearch.parse(search).matches(NOTE));
    assertThat(List.of("sky", "hail wind", "\"broke hail\"", "4242-c", "hails*", "\"or hail\""))
        .noneMatch(search -> TextSearch.parse(search).matches(NOTE));
  }

  @Test
  void noQuoteOrBracketHidesAnOperator() {
    """
    hail -"water damage"
    hail !“water damage”
    "hail"-"roof"
    hail AND (-roof)
    hail -(roof wind)
    hail [!roof]
    hail,-roof
    hail +-roof
    hail –roof
    hail −"water damage"
    hail AND (NOT roof)
    hail NOT(roof)
    hail NOT"water damage"
    (hail)OR(fire)
    (hail)AND(fire)
    hail AND(fire)
    hail&&fire
    (hail~)
    (hail^2)
    h?il
    """
        .lines()
        .forEach(search ->
            assertThatThrownBy(() -> TextSearch.parse(search), search)
                .hasMessageContaining("operator"));
    assertThat(
            List.of(
                "(hail) AND (skylight)",
                "hail && skylight",
                "(C-4242)",
                "hail--broke",
                "(c)-4242",
                "hail!",
                "\"-hail\""))
        .allMatch(search -> TextSearch.parse(search).matches(NOTE));
  }

  @Test
  void aSearchThatCouldMeanSomethingElseIsRefused() {
    Map.of(
            "no word", List.of("", " ?! ", "\"\"", "AND"),
            "not closed", List.of("\"hail"),
            "operator", List.of("hail OR wind", "NOT hail", "hail -wind", "hail|wind", "hail~2"),
            "does not end a word", List.of("*", "*ail", "h*il", "hail**"),
            "the limit is 64", List.of("a ".repeat(65)),
            "at most 1024", List.of("a".repeat(1025)))
        .forEach((cause, searches) ->
            searches.forEach(search ->
                assertThatThrownBy(() -> TextSearch.parse(search), search)
                    .hasMessageContaining(cause)));
  }
}
