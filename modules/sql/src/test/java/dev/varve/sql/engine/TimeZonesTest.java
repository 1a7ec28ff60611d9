package dev.varve.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.query.value.TimeZones;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeZonesTest {
  /** The JDK's rules differ from these for many regions in 1930, and for some in years to come. */
  @Test
  void everyRegionFollowsTheRulesThatDatalogUses(@TempDir Path dir) {
    TimeZones pinned = TimeZones.of(null);
    try (Connection varve = Embedded.open(dir)) {
      for (String day : List.of("1930-07-01", "2024-07-01", "2040-01-01")) {
        Instant noon = Instant.parse(day + "T12:00:00Z");
        List<String> regions =
            pinned.regions.getAvailableIDs().stream().filter(id -> id.contains("/")).toList();
        String sql =
            """
            SELECT zone || ' ' || (extract(epoch FROM at AT TIME ZONE zone) - extract(epoch FROM at))::int
            FROM (VALUES ('%s')) regions (zone), (SELECT timestamptz '%s' AS at) noon
            """
                .formatted(String.join("'), ('", regions), noon);
        assertThat(Books.ask(varve.db(), sql))
            .containsExactlyInAnyOrderElementsOf(
                regions.stream()
                    .map(id -> id + " " + pinned.zone(id).getOffset(noon.toEpochMilli()) / 1000)
                    .toList());
      }
    }
  }
}
