package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.pull.PullPattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PatternsTest {
  private final Patterns patterns = new Patterns();

  @Test
  void equalDataIsParsedOnceAndAChangedListAgain() {
    List<Object> pattern =
        new ArrayList<>(List.of("*", Map.of("claim/party", List.of("party/name"))));
    Object first = patterns.parse(pattern);

    assertThat(patterns.parse(List.copyOf(pattern))).isSameAs(first);
    pattern.add("claim/status");
    assertThat(patterns.parse(pattern)).isNotSameAs(first);
  }

  @Test
  void aPatternWhoseDefaultHasChangedIsParsedAgain() {
    List<String> fallback = new ArrayList<>();
    List<?> pattern = List.of(List.of("claim/tags", "default", fallback));
    PullPattern before = patterns.parse(pattern);
    fallback.add("fraud");

    assertThat(patterns.parse(pattern)).isNotSameAs(before);
  }

  @Test
  void aListThatChangesInsideAnUnmodifiableOneIsReadAgain() {
    Patterns patterns = new Patterns();
    List<Object> nested = new ArrayList<>(List.of("note/body"));
    List<Object> pattern = List.of(Map.of("claim/notes", nested));
    PullPattern first = patterns.parse(pattern);
    nested.add("note/author");
    assertThat(patterns.parse(pattern)).isNotSameAs(first);
  }
}
