package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions with no date, while a database is importing. */
class UndatedTest {
  private static final String DATE = " [:db/add \"db/tx\" :db/txInstant \"%s-03-01T00:00:00Z\"]";

  private final Ledger ledger = new Ledger(false);

  UndatedTest() {
    ledger.tx(Ledger.CLAIMS + "{:db/ident :kind/motor} {:db/ident :kind/unused}");
    ledger.tx("[:db/enableRights]");
    ledger.tx("{:claim/number \"C-1\" :claim/code 1 :claim/related :kind/motor}");
  }

  private Plan rehearsed(String operations) {
    Plan plan = ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(operations)));
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    return plan;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:claim/number \"C-2\"}",
        "{:claim/number \"C-1\"}",
        "",
        "[:db/retract 1048576 :claim/code 7]",
        "[:db/retractEntity 1048576]",
        "[:db/retractEntity :kind/motor]",
        "{:db/doc \"a note\"}",
        "{:db/id 1048576 :db/ident :claim/first}",
        "{:db/ident :kind/home :note/body \"Home\"}",
        "{:db/ident :kind/home} {:claim/number \"C-2\"}",
        "{:db/ident :kind/home} {:db/id \"db/tx\" :note/body \"approved\"}",
        "[:db/setPolicy [{:group \"all\" :read [\"*\"]}]]",
        "[:db/withhold 1048576 :claim/code 3]",
        "{:db/ident :kind/home} [:db/release 1048576 :claim/code 3]"
      })
  void afterTheFirstDateDataNeedsOne(String operations) {
    Plan early = rehearsed(operations);
    ledger.tx(DATE.formatted(2019));
    assertThat(ledger.refusal(operations))
        .startsWith("invalid")
        .contains("db/txInstant after 2019-03-01", "varve import --finish");
    assertThatThrownBy(() -> ledger.commit(early)).hasMessageContaining("needs a date");
    assertThatThrownBy(
            () -> ledger.rules.speculate(ledger.db(), Ledger.request(operations), "ann", 0, false))
        .hasMessageContaining("needs a date");
    ledger.tx(operations + DATE.formatted(2020));
    assertThat(ledger.last.instant()).isEqualTo("2020-03-01T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        Ledger.CLAIMS,
        "{:db/ident :claim/day :db/valueType :date :db/cardinality :one :db/doc \"The day\"}",
        "{:db/id :claim/amount :db/index true :db/doc \"In euros\"}",
        "[:db/retract :claim/code :db/unique]",
        "{:db/ident :claim/valid :db.entity/attrs [:claim/number]}",
        "[:db/enableRights]",
        "[:db/adoptTimeZones \"2026f\"]"
      })
  void aChangeOfTheSchemaNeedsNoneEvenIfItIsSentAgain(String operations) {
    ledger.tx(DATE.formatted(2019));
    ledger.tx(operations);
    ledger.commit(rehearsed(operations));
    assertThat(ledger.last.instant()).isEqualTo("2019-03-01T00:00:00.000002Z");
    assertThat(ledger.refusal("{:claim/code 2}")).contains("needs a date");
  }

  @Test
  void beforeTheFirstDateNothingNeedsOne() {
    ledger.tx("{:claim/code 2}");
    assertThat(ledger.last.instant()).isEqualTo("0001-01-01T00:00:00.000003Z");
  }
}
