package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.TimeZoneVersions;
import dev.varve.query.value.TimeZones;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** These tests' second version is 2018e, in which Mexico City still had summer time in 2024. */
class TimeZonesTest {
  private static final String ADOPT = "[[:db/adoptTimeZones \"2018e\"]]";

  private final Desk desk = new Desk(1, DbConfig.defaults());

  @Test
  void aReadUsesTheRulesOfItsBasis() {
    long before = desk.live.latest().t();
    assertThat(day(desk.live.latest())).containsExactly(30L);
    desk.transact(ADOPT);
    desk.transact(ADOPT);
    desk.index();
    Db restarted = desk.cold(DbConfig.defaults());
    assertThat(day(restarted)).containsExactly(1L);
    assertThat(day(restarted.asOf(before))).containsExactly(30L);
  }

  @Test
  void onlyNewerRulesThatThisReleaseHoldsAreAdopted() {
    assertRefused("[[:db/adoptTimeZones \"2099a\"]]", "is not among");
    assertRefused("[{:db/ident :db.timeZones/v3}]", "kept for built-in names");
    desk.transact(ADOPT);
    assertRefused("[[:db/adoptTimeZones \"2026f\"]]", "has the newer");
    assertRefused("[[:db/retractEntity :db.timeZones/v2]]", "cannot change");
  }

  @Test
  void rulesFromALaterReleaseAreNotReplacedByOlderOnes() {
    Schema later =
        Schema.BUILT_IN.with(
            List.of(
                new Datom(200, BuiltIns.IDENT, new Keyword("db.timeZones/v2"), 1, true),
                new Datom(201, BuiltIns.IDENT, new Keyword("db.timeZones/v3"), 1, true)));
    assertThatThrownBy(() -> TimeZoneVersions.of(later)).hasMessageContaining("upgrade this peer");
  }

  @Test
  void theReleasedRulesNeverChange() throws IOException {
    CRC32 sum = new CRC32();
    TimeZones first = TimeZones.of(null);
    for (String region : first.regions.getAvailableIDs()) {
      String file = TimeZoneVersions.RESOURCES + "2026f/" + first.zone(region).getID();
      try (InputStream rules = ClassLoader.getSystemResourceAsStream(file)) {
        sum.update(rules == null ? new byte[1] : rules.readAllBytes());
      }
    }
    assertThat(sum.getValue()).isEqualTo(2889467477L);
  }

  private Answer day(Db db) {
    return Desk.ask(
        desk.datalog(Desk.atRandom(new Random(1))),
        db,
        "[:find [?d ...] :where [(day #inst \"2024-07-01T05:30:00Z\" \"America/Mexico_City\") ?d]]");
  }

  private void assertRefused(String edn, String cause) {
    assertThatThrownBy(() -> desk.speculate(edn)).hasMessageContaining(cause);
  }
}
