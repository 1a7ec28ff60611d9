package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.TxRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockTest {
  private static final Instant MARCH = Instant.parse("2024-03-31T09:00:00Z");
  private static final Instant QUARTER_END = Instant.parse("2024-03-31T23:59:59Z");
  private static final Instant APRIL = Instant.parse("2024-04-02T09:00:00Z");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;
  private final AtomicReference<Instant> now = new AtomicReference<>(MARCH);

  @Test
  void aTestCanMakeTheEndOfAQuarter() {
    try (Connection connection = Embedded.open(dir, now::get)) {
      assertThat(describe(connection, "March")).isBetween(MARCH, MARCH.plusMillis(1));
      assertThatThrownBy(() -> connection.db().asOf(QUARTER_END))
          .hasMessageContaining("not settled");
      now.set(APRIL);
      assertThat(description(connection, QUARTER_END)).isEqualTo("March");
      assertThat(describe(connection, "April")).isBetween(APRIL, APRIL.plusMillis(1));
      assertThat(description(connection, QUARTER_END)).isEqualTo("March");
    }
    try (Connection connection = Embedded.open(dir)) {
      assertThat(description(connection, APRIL.plusSeconds(1))).isEqualTo("April");
    }
  }

  @Test
  void aDateBeyondAValueIsRefusedAndNotClamped() {
    try (Connection connection = Embedded.open(dir, now::get)) {
      describe(connection, "March");
      now.set(APRIL);
      Instant changed = describe(connection, "April");
      Database newest = connection.db(Basis.NEWEST.asOf(changed).within(PATIENCE));
      Database march = newest.asOf(QUARTER_END);

      assertThat(march.asOf(QUARTER_END.plusSeconds(1)).t()).isEqualTo(march.t());
      for (Database earlier :
          List.of(march, newest.asOf(march.t()), march.with(TxRequest.of(List.of())).after())) {
        assertThatThrownBy(() -> earlier.asOf(changed).t())
            .hasMessageContaining("outside this database value");
      }
    }
  }

  @Test
  void aClockThatGoesBackChangesNoPastAnswer() {
    now.set(APRIL);
    try (Connection connection = Embedded.open(dir, now::get)) {
      Instant first = describe(connection, "April");
      now.set(MARCH);
      assertThat(describe(connection, "March")).isAfter(first);
      assertThat(description(connection, first)).isEqualTo("April");
    }
  }

  private static Instant describe(Connection connection, String text) {
    return connection.transact(List.of(Map.of("db/ident", "book/main", "db/doc", text))).instant();
  }

  private static Object description(Connection connection, Instant date) {
    return connection
        .db(Basis.NEWEST.asOf(date).within(PATIENCE))
        .entity(":book/main")
        .get("db/doc");
  }

  @Test
  void everyWayOfOpeningDoubtsAJumpSinceTheLastRun() throws IOException {
    UUID identity;
    try (Connection connection = Embedded.open(dir)) {
      identity = connection.info().id();
    }
    // The last run saw a clock that was a year earlier, and has doubted this one for an hour.
    Path file = dir.resolve("clock");
    String[] kept = Files.readString(file).split(" ", -1);
    Duration year = Duration.ofDays(365);
    Files.writeString(
        file,
        "%s %s %s %s"
            .formatted(
                kept[0],
                Instant.parse(kept[1]).minus(year),
                Instant.parse(kept[2]).minus(year),
                Duration.ofNanos(System.nanoTime()).minusHours(1)));

    assertThatThrownBy(() -> Embedded.open(dir, identity).close())
        .hasMessageContaining("clock has jumped");
    assertThatThrownBy(() -> Embedded.open(dir).close()).hasMessageContaining("clock has jumped");
    Files.delete(file);
    Embedded.open(dir, identity).close();
  }
}
