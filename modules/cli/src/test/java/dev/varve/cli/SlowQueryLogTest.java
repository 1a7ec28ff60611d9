package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class SlowQueryLogTest {
  private static final String PRODUCT =
      """
      [:find ?a :in $ ?n ?name
       :where [(range ?n) [?a ...]] [(range ?n) [?b ...]] [(str ?a ?b) ?both] [(= ?both ?name)]]
      """;

  @Test
  void aSlowQueryIsLoggedWithItsPlanAndWithoutItsArguments(@TempDir Path dir) {
    Logger logger = (Logger) LoggerFactory.getLogger("dev.varve.query.Datalog");
    ListAppender<ILoggingEvent> lines = new ListAppender<>();
    lines.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(lines);
    try (Connection connection = Embedded.open(dir)) {
      Query endless =
          new Query(
              PRODUCT,
              List.of(100_000, "Mrs Smith"),
              Long.MAX_VALUE,
              null,
              Duration.ofSeconds(3),
              Query.DEFAULT_MAX_BYTES);
      assertThatThrownBy(() -> connection.db().query(endless)).hasMessageContaining("ms");
    } finally {
      logger.detachAppender(lines);
      logger.setLevel(null);
    }
    assertThat(lines.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .anySatisfy(line ->
            assertThat(line)
                .contains("failed with timeout", "[(range ?n) [?a ...]]  call")
                .doesNotContain("Smith"));
  }
}
