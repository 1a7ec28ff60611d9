package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.EncodedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SlowAnswersTest {
  private static final long MS = 1_000_000;

  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("a", Role.TRANSACTOR);
  private final List<String> reports = new ArrayList<>();
  private final SlowAnswers slow = new SlowAnswers(host, () -> "", reports::add);

  @Test
  void oneReportNamesTheStageOfTheSlowestAndAStopOfTheProcess() {
    host.pause();
    world.runFor(Duration.ofMillis(750));
    host.resume();
    answer(199);
    answer(700);
    answer(300);
    world.runFor(Duration.ofSeconds(3));

    assertThat(reports).hasSize(1);
    assertThat(reports.getFirst())
        .contains(
            "2 requests", "700 ms: 1 queued, 2 being prepared, 3 for the serial stage and 694")
        .containsPattern("up to 7\\d\\d ms late");
  }

  @Test
  void aRequestThatWasPreparedAsItArrivedDidNotQueue() {
    long arrivedNs = host.nowNs() - 700 * MS;
    Attempt attempt = attempt(arrivedNs);
    attempt.startedNs = OptionalLong.empty();
    slow.answered(attempt, arrivedNs);
    world.runFor(Duration.ofSeconds(3));

    assertThat(reports.getFirst()).contains("700 ms: 3 queued, 0 being prepared");
  }

  private void answer(long tookMs) {
    long arrivedNs = host.nowNs() - tookMs * MS;
    slow.answered(attempt(arrivedNs), arrivedNs);
  }

  private static Attempt attempt(long arrivedNs) {
    Attempt attempt =
        new Attempt(
            new EncodedRequest(null, new byte[0]), new Author("p", false), new Origin.Numbered(0));
    attempt.startedNs = OptionalLong.of(arrivedNs + MS);
    attempt.preparedNs = OptionalLong.of(arrivedNs + 3 * MS);
    attempt.judgedNs = OptionalLong.of(arrivedNs + 6 * MS);
    return attempt;
  }
}
