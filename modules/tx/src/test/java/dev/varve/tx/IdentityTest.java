package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ConflictException;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:claim/number "C-1" :claim/code 1} {:claim/number "C-2" :claim/alias "two" :claim/code 2}
          """);

  @Test
  void tempidsAreStringsNegativeNumbersAndLiterals() {
    assertThat(
            ledger.tx(
                """
                [:db/add "a" :claim/related -7]
                [:db/add #db/id[:db.part/user -7] :note/body "seven"]
                [:db/add #db/id[:db.part/user] :note/body "x"]
                [:db/add #db/id[:db.part/user] :note/body "y"]
                """))
        .containsExactly(
            "+3.0 claim/related 4.0",
            "+4.0 note/body seven",
            "+5.0 note/body x",
            "+6.0 note/body y");
    assertThat(ledger.last.tempids()).isEqualTo(Map.of("a", Ids.of(3, 0), "-7", Ids.of(4, 0)));
  }

  @Test
  void anIdentityValueUpserts() {
    assertThat(ledger.tx("{:db/id \"c\" :claim/number \"C-1\" :claim/status :open}"))
        .containsExactly("+1.0 claim/status :open");
    assertThat(ledger.last.tempids()).isEqualTo(Map.of("c", Ids.of(1, 0)));
  }

  @Test
  void tempidsThatShareAnIdentityValueAreOneEntity() {
    assertThat(
            ledger.tx(
                """
                {:db/id "a" :claim/number "C-3"} {:db/id "b" :claim/alias "three" :claim/status :open}
                {:claim/number "C-3" :claim/alias "three"}
                """))
        .containsExactly(
            "+3.0 claim/number C-3", "+3.0 claim/alias three", "+3.0 claim/status :open");
    assertThat(ledger.last.tempids()).isEqualTo(Map.of("a", Ids.of(3, 0), "b", Ids.of(3, 0)));
  }

  @Test
  void upsertsChainThroughRefsInAnyOrder() {
    ledger.tx("{:db/id \"r\" :review/of 1048576} {:review/of \"r\"}");
    assertThat(
            ledger.tx(
                """
                {:review/of "r" :note/body "deep"} {:db/id "r" :review/of "c"}
                {:db/id "c" :claim/number "C-1"}
                """))
        .containsExactly("+4.0 note/body deep");
  }

  @Test
  void mergingSpreadsToEntitiesIdentifiedByTheMerged() {
    assertThat(
            ledger.tx(
                """
                {:review/of "a" :claim/tags "x"} {:review/of "b" :claim/tags "y"}
                {:db/id "a" :claim/number "C-3"} {:db/id "b" :claim/number "C-3"}
                """))
        .hasSize(4);
    assertThat(ledger.db().nextFamily()).isEqualTo(5);
  }

  @Test
  void aLongChainWrittenBackwardsResolves() {
    StringBuilder chain = new StringBuilder();
    for (int i = 20_000; i > 0; i--) {
      chain.append("{:db/id \"r%d\" :review/of \"r%d\"}".formatted(i, i - 1));
    }
    chain.append("{:db/id \"r0\" :claim/number \"C-1\"}");
    assertThat(ledger.tx(chain.toString())).hasSize(20_000);
    assertThat(ledger.tx(chain.toString())).isEmpty();
  }

  @Test
  void oneTempidCannotBeTwoEntities() {
    assertThat(ledger.refusal("{:claim/number \"C-1\" :claim/alias \"two\"}"))
        .isEqualTo(
            "unique data[0].claim/number: :claim/number \"C-1\" identifies entity 1048576, but"
                + " another value identifies the same tempid as 2097152");
  }

  @Test
  void aUniqueValueHasOneHolder() {
    assertThat(ledger.refusal("{:claim/code 1}"))
        .isEqualTo("unique data[0].claim/code: :claim/code 1 is unique, and entity 1048576 has it");
    assertThat(ledger.refusal("[:db/add 1048576 :claim/alias \"two\"]")).startsWith("unique");
    assertThat(ledger.refusal("{:claim/code 5} {:claim/code 5}"))
        .endsWith("this transaction gives it to two entities");
    assertThat(ledger.refusal("{:db/id 1048576 :claim/alias \"n\"} {:claim/alias \"n\"}"))
        .endsWith("this transaction gives it to two entities");
  }

  @Test
  void uniqueValuesCanChangePlacesInOneTransaction() {
    assertThat(
            ledger.tx(
                "[:db/add [:claim/code 1] :claim/code 2] [:db/add [:claim/code 2] :claim/code 1]"))
        .containsExactly(
            "-1.0 claim/code 1", "+1.0 claim/code 2", "-2.0 claim/code 2", "+2.0 claim/code 1");
    assertThat(ledger.tx("[:db/retractEntity [:claim/code 2]] {:claim/code 2}"))
        .contains("+3.0 claim/code 2");
  }

  @Test
  void aLookupRefSeesOnlyTheStateBefore() {
    assertThat(
            ledger.conflict(
                "{:claim/number \"C-9\"} {:db/id [:claim/number \"C-9\"] :claim/status :open}"))
        .isEqualTo(
            new ConflictException.Detail(
                ConflictException.Reason.LOOKUP,
                List.of("data", 1L, "db/id"),
                List.of(Keyword.of("claim/number"), "C-9"),
                null));
  }

  @Test
  void aManyValuedRefTakesALookupRefOrAListOfEntities() {
    assertThat(ledger.tx("{\"db/id\" 1048576 \"claim/related\" [\"claim/number\" \"C-2\"]}"))
        .containsExactly("+1.0 claim/related 2.0");
    assertThat(ledger.tx("{:db/id 2097152 :claim/related [[:claim/code 1] \":claim/tags\"]}"))
        .containsExactly("+2.0 claim/related :claim/tags", "+2.0 claim/related 1.0");
  }

  @Test
  void idsThatWereNeverGivenOutAreRefused() {
    for (long e :
        new long[] {0, 100, 5000, Ids.of(1, 1), Ids.of(3, 0), Ids.transaction(3), Long.MAX_VALUE}) {
      assertThat(ledger.refusal("[:db/add " + e + " :note/body \"x\"]")).contains("never existed");
      assertThat(ledger.refusal("[:db/add 1048576 :claim/related " + e + "]"))
          .contains("never existed");
    }
    assertThat(ledger.refusal("{:claim/number \"C-1\" :claim/related \"typo\"}"))
        .startsWith(
            "invalid data[0].claim/related: the tempid \"typo\" is given no fact of its own");
  }

  /** Java's own URIs call these two equal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :uri                               | "a://h/%2F"     | "a://h/%2f"
          :uri                               | "a://H/x"       | "a://h/x"
          :tuple :db/tupleTypes [:uri :long] | ["a://H/x" 1]   | ["a://h/x" 1]
          """)
  void aFreeValueDoesNotHideTheHolderOfASimilarOne(String type, String free, String taken) {
    ledger.tx(
        "{:db/ident :doc/url :db/cardinality :one :db/index true :db/valueType " + type + "}");
    ledger.tx("{:doc/url " + taken + "}");
    String both = "{:doc/url " + free + "} {:doc/url " + taken + "}";
    String unique = "[:db/add :doc/url :db/unique :db.unique/value]";
    assertThat(ledger.refusal(both + unique)).startsWith("unique");
    ledger.tx(unique);
    assertThat(ledger.refusal(both)).startsWith("unique");
    assertThat(ledger.tx("{:doc/url " + free + "}")).hasSize(1);
  }

  @Test
  void theIdOfARetractedEntityIsNotGivenOutAgain() {
    ledger.tx("[:db/retractEntity 2097152]");
    assertThat(ledger.tx("{:claim/number \"C-2\"}")).containsExactly("+3.0 claim/number C-2");
  }
}
