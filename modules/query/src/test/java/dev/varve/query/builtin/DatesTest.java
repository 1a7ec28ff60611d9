package dev.varve.query.builtin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.query.ast.Builtin;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatesTest {
  @ParameterizedTest
  @CsvSource({
    "2024-04-01T03:59:59.999999Z, America/New_York, 2024-03-31",
    "2024-04-01T04:00:00Z, America/New_York, 2024-04-01",
    "2024-01-01T04:59:59Z, US/Eastern, 2023-12-31",
    "2024-03-31T18:30:00Z, +05:30, 2024-04-01",
    "2024-03-31T22:00:00Z, UTC+2, 2024-04-01",
    "2024-03-31T22:00:00Z, Etc/GMT+2, 2024-03-31",
    "1969-12-31T23:59:59.999999Z, Z, 1969-12-31"
  })
  void aZoneIsARegionOrAnOffset(String instant, String zone, String date) {
    assertThat(dateOf(instant, zone)).isEqualTo(date);
  }

  @Test
  void theRulesOfThisJdkPlayNoPart() {
    ZoneRules rules = ZoneOffset.UTC.getRules();
    ZoneRulesProvider.registerProvider(
        new ZoneRulesProvider() {
          @Override
          protected Set<String> provideZoneIds() {
            return Set.of("Only/Here");
          }

          @Override
          protected ZoneRules provideRules(String zone, boolean forCaching) {
            return rules;
          }

          @Override
          protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
            return new TreeMap<>(Map.of("1", rules));
          }
        });

    assertThatThrownBy(() -> dateOf("2024-03-31T00:00:00Z", "Only/Here"))
        .hasMessageContaining("is not a time zone");
  }

  private static String dateOf(String instant, String zone) {
    return Dates.of(new Builtin.Arguments(Arrays.asList(instant, zone), null, _ -> {}, _ -> {}))
        .toString();
  }
}
