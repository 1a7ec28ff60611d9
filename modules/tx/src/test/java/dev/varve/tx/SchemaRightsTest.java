package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRightsTest {
  private static final String SPEC =
      "{:db/ident :claim/valid :db.entity/attrs [:claim/number] :db.entity/preds claim/few-tags}";

  private final Ledger ledger = new Ledger(Ledger.CLAIMS, SPEC);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:db/adoptTimeZones \"2026f\"]",
        "[:db/retract :claim/code :db/unique]",
        "[:db/add :note/body :db/unique :db.unique/value]",
        "[:db/add :claim/status :db/ident :claim/state]",
        "{:db/ident :claim/amount :db/cardinality :db.cardinality/many}",
        "[:db/add :claim/related :db/isComponent true]",
        "[:db/add :claim/status :db/index true]",
        "[:db/cas :claim/notes :db/isComponent true false]",
        "[:db/retract :claim/valid :db.entity/attrs :claim/number]",
        "[:db/add :claim/valid :db.entity/attrs :claim/status]",
        "[:db/retract :claim/valid :db.entity/preds claim/few-tags]",
        "[:db/add :claim/valid :db/ident :claim/sound]",
        "[:db/retractEntity :claim/valid]",
        "{:db/ident :claim/pair :db/valueType :tuple :db/cardinality :one :db/tupleAttrs [:claim/status :claim/code]}"
      })
  void onlyAnAdminChangesAnAttributeOrACheck(String change) {
    ledger.author = new Author("app", false);
    assertThat(ledger.failure(Ledger.request(change)))
        .hasMessageContaining("needs the admin role, which this caller does not have")
        .matches(e -> e.code() == ErrorCode.FORBIDDEN);
    ledger.author = new Author("chief", true);
    assertThat(ledger.tx(change)).isNotEmpty();
  }

  @Test
  void anyWriterAddsAndResends() {
    ledger.author = new Author("app", false);
    assertThat(ledger.tx(Ledger.CLAIMS + SPEC)).isEmpty();
    assertThat(
            ledger.tx(
                """
                {:db/ident :claim/ref :db/valueType :db.type/long :db/cardinality :db.cardinality/one
                 :db/unique :db.unique/value}
                {:db/ident :claim/paid :db.entity/attrs [:claim/amount]}
                {:db/ident :status/open}
                [:db/add :claim/status :db/doc "Open or closed"]
                """))
        .hasSize(8);
  }
}
