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
