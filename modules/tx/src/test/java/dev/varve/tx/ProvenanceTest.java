package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProvenanceTest {
  private static String at(String instant) {
    return "[:db/add \"db/tx\" :db/txInstant \"" + instant + "\"]";
  }

  @Test
  void aTransactionRecordsWhoWhenAndWhy() {
    Ledger ledger = new Ledger(Ledger.CLAIMS);
    TxRequest request =
        Ledger.request(
                """
                {:db/id "db/tx" :claim/tags "a"} [:db/add "datomic.tx" :claim/tags "b"]
                [:db/add #db/id[:db.part/tx] :claim/tags "c"]
                """)
            .withKey("k")
            .withUser("bo")
            .withReason("audit");
    assertThat(ledger.show(ledger.commit(request).datoms()))
        .containsExactly(
            "+tx2 db/txInstant 2025-01-01T00:00:00.000001Z",
            "+tx2 db/txAuthor ann",
            "+tx2 db/txKey k",
            "+tx2 db/txUser bo",
            "+tx2 db/txReason audit",
            "+tx2 claim/tags a",
            "+tx2 claim/tags b",
            "+tx2 claim/tags c");
    assertThat(ledger.tx("[:db/add [:db/txKey \"k\"] :note/body \"checked\"]"))
        .containsExactly("+tx2 note/body checked");
  }

  @Test
  void thoseFactsCannotBeForgedRetractedOrAddedLater() {
    Ledger ledger = new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\" :claim/notes \"db/tx\"}");
    long first = Ids.transaction(1);
    for (String attempt :
        List.of(
            "{:db/id \"db/tx\" :db/txAuthor \"eve\"}",
            "{:db/txKey \"k\"}",
            "[:db/add " + first + " :db/txUser \"eve\"]",
            "[:db/add " + first + " 24 \"by id\"]",
            "[:db/add " + first + " :db/txInstant #inst \"2020-01-01T00:00:00Z\"]",
            "[:db/retract " + first + " :db/txAuthor]",
            "[:db/cas " + first + " :db/txAuthor \"ann\" \"eve\"]",
            "[:db/retractEntity " + first + "]",
            "[:db/retractEntity [:claim/number \"C-1\"]]",
            at("2030-01-01T00:00:00Z"))) {
      assertThat(ledger.refusal(attempt)).startsWith("invalid data[0]");
    }
  }

  @Test
  void anImportGivesRisingInstantsFromThePast() {
    Ledger ledger = new Ledger(false);
    ledger.tx("");
    assertThat(ledger.last.instant()).isEqualTo("0001-01-01T00:00:00Z");
    ledger.tx(at("1961-04-12T06:07:00Z"));
    ledger.tx(Ledger.CLAIMS);
    assertThat(ledger.last.instant()).isEqualTo("1961-04-12T06:07:00.000001Z");
    assertThat(ledger.refusal(at("1961-04-12T06:07:00.000001Z"))).contains("must be later");
    assertThat(ledger.refusal(at("2026-01-01T00:00:00Z"))).endsWith("is in the future");
    assertThat(ledger.refusal(at("1999-01-01T00:00:00Z") + at("1998-01-01T00:00:00Z")))
        .startsWith("contradiction");
  }

  @Test
  void speculationChangesNothingAndItsInstantsRise() {
    Ledger ledger = new Ledger(Ledger.CLAIMS);
    Frame frame =
        ledger.rules.speculate(
            ledger.db(), Ledger.request("{:claim/number \"C-1\"}"), "ann", 0, true);
    assertThat(frame.instantMicros()).isEqualTo(Ledger.NOW_MICROS + 1);
    Db after = ledger.db().with(frame);
    Frame next =
        ledger.rules.speculate(after, Ledger.request("{:claim/number \"C-2\"}"), "ann", 0, true);
    assertThat(ledger.show(next.datoms())).startsWith("+2.0 claim/number C-2");
    assertThat(ledger.db().t()).isEqualTo(1);
  }
}
