package dev.varve.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run meets a key whose attempt 3 was refused. Its every call takes 100 microseconds. */
class AttemptsTest {
  private final List<Long> attempts = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "5000, 5000, false, saved, 3",
    "5000, , false, saved, 3",
    "5000, 5000, true, conflict, 3",
    "50, 50, false, conflict, 2",
    "50, , false, unavailable, 21",
    ", , false, unavailable, 21"
  })
  void itGoesOnlyPastARefusalThatIsOlder(
      Long minMicros, Long maxMicros, boolean isOvertaken, String outcome, int calls) {
    ConflictException.Age age =
        minMicros == null ? null : new ConflictException.Age(minMicros, maxMicros);
    String heard;
    try {
      heard =
          Attempts.send(
              fields -> answer(fields, isOvertaken ? 4 : 3, age),
              new HashMap<>(),
              () -> 100L * attempts.size(),
              refused -> refused + 1);
    } catch (VarveException e) {
      heard = e.code().label();
    }
    assertThat(heard).isEqualTo(outcome);
    assertThat(attempts).hasSize(calls).allMatch(attempt -> attempt <= (calls == 3 ? 4 : 0));
  }

  @Test
  void itSendsNothingAfterItsUsersOwnInquiry() {
    ConflictException.Age old = new ConflictException.Age(5000, 5000L);
    assertThatThrownBy(() ->
            Attempts.send(
                fields -> answer(fields, 3, old),
                Map.of("attempt", -1L),
                () -> 0,
                refused -> refused + 1))
        .isInstanceOf(ConflictException.class);
    assertThat(attempts).containsExactly(-1L);
  }

  private String answer(Map<String, Object> fields, long lastRefused, ConflictException.Age age) {
    long attempt = (Long) fields.getOrDefault("attempt", 0L);
    attempts.add(attempt);
    if (attempt > lastRefused) {
      return "saved";
    }
    throw new ConflictException(
        "refused before",
        new ConflictException.Detail(
            ConflictException.Reason.REFUSED_BEFORE, List.of(), attempt, Math.max(3, attempt)),
        age);
  }
}
