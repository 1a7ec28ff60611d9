package dev.varve.server.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Keyword;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundTest {
  private static final long NOTE = 3_145_733;
  private static final String STORED = "Csq49DAQ8HNKsyWniBS4UJNRcij7C0Cj";
  private static final String STORED_BY_060 = " 1mhuu8n dc4ayb 1xnlw2r 1bg1vvd nvwulh cwd8sr ";
  private static final List<Object> SHOWN = List.of("C-1", 42L, -7L, NOTE, new Keyword("a/b"));

  @ParameterizedTest
  @ValueSource(strings = {STORED, STORED_BY_060})
  void storedHashesAreFound(String stored) {
    for (Object value : List.of("C-1", 42L, "42", -7L, NOTE, NOTE - 1, "a/b")) {
      assertThat(has(stored, value)).as("%s", value).isTrue();
    }
    for (Object value : List.of("C-2", 43L, "042", 7L, 2 * NOTE, "a")) {
      assertThat(has(stored, value)).as("%s", value).isFalse();
    }
  }

  @Test
  void theHashesStayAsTheyAre() {
    Found found = new Found();
    found.add(List.of(SHOWN, SHOWN));
    assertThat(found.encode()).isEqualTo(STORED);
  }

  @Test
  void everyValueIsKeptUpToTheLimit() {
    List<Long> numbers = LongStream.range(-1, 1999).boxed().toList();
    Found found = new Found();
    found.add(numbers);
    String stored = found.encode();
    assertThat(numbers).allMatch(number -> has(stored, number));
    found.add(5000L);
    assertThat(found.hasMore()).isTrue();
    assertThat(found.encode()).isEmpty();
  }

  private static boolean has(String stored, Object value) {
    return Found.decode(stored).anyMatch(Found.hashesOf(value)::contains);
  }
}
