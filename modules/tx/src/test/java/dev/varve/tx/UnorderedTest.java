package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.TxRequest;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set stands for several values, and never for anything whose order counts. */
class UnorderedTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:db/ident :geo/at :db/valueType :tuple :db/cardinality :one :db/tupleType :double :db/unique :value}
          {:db/ident :geo/route :db/valueType :tuple :db/cardinality :many :db/tupleType :double}
          {:db/ident :pay/between :db/valueType :tuple :db/cardinality :many :db/tupleType :ref}
          """,
          "{:claim/code 1 :geo/at [7.4 51.5]} {:claim/code 2 :claim/number \"a-long-claim-number\"}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:geo/at #{52.5 7.4}}",
        "{:geo/route #{52.5 7.4}}",
        "{:claim/tags [] :geo/route [[1 2] #{52.5 7.4}]}",
        "{:pay/between #{[:claim/code 2] [:claim/code 1]}}",
        "[:db/add [:claim/code 1] :geo/at #{52.5 7.4}]",
        "[:db/retract [:claim/code 1] :geo/at #{51.5 7.4}]",
        "[:db/cas [:claim/code 1] :geo/at #{51.5 7.4} [1 2]]",
        "[:db/retractEntity [:geo/at #{51.5 7.4}]]",
        "[:db/retractEntity #{\"a-long-claim-number\" \"claim/number\"}]",
        "#{[:claim/code 1] :db/retractEntity}",
        "[:does {:geo/at #{52.5 7.4}}]",
        "{:db/ident :a/b :db/valueType :tuple :db/cardinality :one :db/tupleTypes #{:string :long}}",
        "{:db/ident :a/b :db/valueType :tuple :db/cardinality :one :db/tupleAttrs #{:claim/status :claim/code}}"
      })
  void aSetIsRefusedWhereOrderCounts(String operations) {
    assertThat(ledger.refusal(operations)).startsWith("invalid").contains("a set has no order");
  }

  @Test
  void soIsAnyOtherCollectionWithoutAnOrder() {
    Object point = Map.of("north", 52.5, "east", 7.4).values();
    assertThat(ledger.failure(TxRequest.of(List.of(Map.of("geo/at", point)))))
        .hasMessageContaining("a set has no order");
  }

  @Test
  void aSetGivesSeveralValues() {
    assertThat(ledger.tx("{:geo/route #{[2 1] [4 3]} :claim/tags #{\"a\" \"b\"}}"))
        .containsExactly(
            "+3.0 claim/tags a",
            "+3.0 claim/tags b",
            "+3.0 geo/route [2.0, 1.0]",
            "+3.0 geo/route [4.0, 3.0]");
    assertThat(ledger.tx("[:does {:claim/related #{:claim/code :claim/number}}]"))
        .containsExactly("+4.0 claim/related :claim/number", "+4.0 claim/related :claim/code");
  }

  /** Earlier releases sent that list, and a resend must be known for the same request. */
  @Test
  void aSetHasTheDigestOfItsSortedList() {
    assertThat(EncodedRequest.of(Ledger.request("{:claim/related #{2 1}}")).digest())
        .isEqualTo(EncodedRequest.of(Ledger.request("{:claim/related [1 2]}")).digest());
  }
}
