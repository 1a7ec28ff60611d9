package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TxRequest;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BadInputTest {
  private final Ledger ledger = new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\"}");

  @Test
  void anErrorNamesTheCauseAndThePlace() {
    assertThat(ledger.refusal("{} {:claim/notes [{:note/body \"a\"} {:note/body 7}]}"))
        .isEqualTo(
            "invalid data[1].claim/notes[1].note/body: bad value for :note/body: 7 is not of type"
                + " string");
    assertThat(ledger.refusal("{:claim/numbr 1}"))
        .startsWith("invalid data[0].claim/numbr: unknown attribute \"claim/numbr\"");
    assertThat(ledger.refusal("[:db/add 1048576 :note/body]"))
        .isEqualTo(
            "invalid data[0]: the form is [db/add entity attribute value], and this has 3 parts");
  }

  @Test
  void malformedOperationsAreInvalid() {
    for (String attempt :
        List.of(
            "7",
            "[]",
            "[nil]",
            "{:note/body nil}",
            "{:db/id nil}",
            "{:db/id 1.5}",
            "{[1] 2}",
            "{:claim/code 1.5M}",
            "{:claim/code 9223372036854775808N}",
            "{:claim/status \"a b\"}",
            "{:claim/tags [[\"a\"]]}",
            "{:note/_body 1048576}",
            "{:claim/related :no/such}",
            "[:db/retract 1048576 :note/body nil]",
            "[:db/add [:note/body \"a\"] :claim/code 1]",
            "[:db/add [:review/of \"temp\"] :claim/code 1]",
            "[:db/unchangedSince 1048576 \"1\"]")) {
      assertThat(ledger.refusal(attempt)).startsWith("invalid data[0]");
    }
  }

  @Test
  void aNameThatKeepsItsColonIsNotSavedButCanBeRetracted() {
    ledger.tx(
        """
        {:db/ident :claim/mark :db/valueType :db.type/symbol :db/cardinality :db.cardinality/one}
        {:db/ident :claim/pair :db/valueType :db.type/tuple :db/cardinality :db.cardinality/one
         :db/tupleTypes [:db.type/long :db.type/keyword]}
        """);
    Keyword keyword = new Keyword(":status/open");
    for (Map<String, ?> entity :
        List.<Map<String, ?>>of(
            Map.of("claim/status", keyword),
            Map.of("claim/mark", new Symbol(":open")),
            Map.of("claim/pair", List.of(1, keyword)))) {
      assertThat(ledger.failure(TxRequest.of(List.of(entity))))
          .hasMessageContaining("starts with a colon");
    }
    ledger.commit(TxRequest.of(List.of(List.of("db/retract", 1048576, "claim/status", keyword))));
  }

  @Test
  void textThatUtf8CannotHoldIsRefusedRatherThanChanged() {
    String half = String.valueOf((char) 0xD800);
    assertThat(ledger.failure(TxRequest.of(List.of(Map.of("note/body", half)))).code())
        .isEqualTo(ErrorCode.INVALID);
    assertThat(ledger.failure(TxRequest.of(List.of()).withKey(half)).code())
        .isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void limitsAreStated() {
    TxRequest longest = TxRequest.of(List.of(Map.of("note/body", "x".repeat(Limits.VALUE_LENGTH))));
    for (int i = 0; i < 9; i++) {
      ledger.commit(longest);
    }
    assertThat(ledger.failure(TxRequest.of(List.of(Map.of("note/body", "x".repeat(5 << 20))))))
        .hasMessageEndingWith("its length is 5242880, and the limit is 4194304");
    List<?> retractAll =
        LongStream.range(2, 11).mapToObj(f -> List.of("db/retractEntity", Ids.of(f, 0))).toList();
    assertThat(ledger.failure(TxRequest.of(retractAll)).code()).isEqualTo(ErrorCode.TOO_LARGE);
    List<Object> endless = new ArrayList<>();
    endless.add(endless);
    assertThat(ledger.failure(TxRequest.of(endless)))
        .hasMessage("data[0]: the depth of nesting is 201, and the limit is 200");
  }

  @Test
  void theDigestIgnoresTheOrderOfMapsAndSetsAndNothingElse() {
    assertThat(digest("{:a 1 :b #{1 2 3}}")).isEqualTo(digest("{:b #{3 1 2} :a 1}"));
    assertThat(digest("{:a [1 2]}")).isNotEqualTo(digest("{:a [2 1]}"));
    assertThat(digest("{:a 1.0M}")).isNotEqualTo(digest("{:a 1.00M}"));
    assertThat(EncodedRequest.of(Ledger.request("{:a 1}").withReason("why")).digest())
        .isNotEqualTo(digest("{:a 1}"));
  }

  private static long digest(String operations) {
    return EncodedRequest.of(Ledger.request(operations)).digest();
  }

  @Test
  void aStringThatMakesNoEntityIsRefusedWhereverItStands() {
    ledger.tx("{:db/ident :flag/fraud}");
    for (String attempt :
        List.of(
            "[:db/retract 1048576 :claim/related \"flag/fraud\"]",
            "[:db/retract \"1048576\" :claim/number]",
            "[:db/retract \"1048576\" :claim/number \"C-1\"]",
            "[:db/retractEntity \"1048576\"]",
            "[:db/unchangedSince \"1048576\" 1]",
            "[:db/cas 1048576 :review/of \"flag/fraud\" 1048576]")) {
      assertThat(ledger.refusal(attempt))
          .startsWith("invalid data[0]")
          .contains("is given no fact of its own");
    }
  }

  @Test
  void aGuardOrADeletionOfANewEntityIsRefused() {
    String write = "[:db/add \"1048576\" :claim/amount 1]";
    for (String attempt :
        List.of("[:db/unchangedSince \"1048576\" 1]", "[:db/retractEntity \"1048576\"]")) {
      assertThat(ledger.refusal(attempt + write))
          .startsWith("invalid data[0]")
          .contains("an entity that this transaction creates");
    }
  }

  @Test
  void aGuardOnAnUpsertSeesThatItsEntityWasDeleted() {
    ledger.tx("[:db/retractEntity 1048576]");
    String upsert = "{:db/id \"c\" :claim/number \"C-1\"}";
    assertThat(ledger.refusal("[:db/unchangedSince \"c\" 2]" + upsert)).startsWith("changed");
    assertThat(ledger.tx("[:db/unchangedSince \"c\" 3]" + upsert)).hasSize(1);
  }

  @Test
  void aLookupRefThatCannotBeOneInventsNoParents() {
    ledger.tx("{:db/ident :status/open}");
    for (String parent :
        List.of(
            "[\"claim/numbr\" \"C-1\"]",
            "[\"note/body\" \"C-1\"]",
            "[:note/body \"C-1\"]",
            "[:claim/status :status/open]",
            "\"1048576\"")) {
      assertThat(ledger.refusal("{:note/body \"a\" :claim/_notes " + parent + "}"))
          .startsWith("invalid data[0].claim/_notes");
    }
    assertThat(ledger.refusal("{:claim/related [:claim/amount 1048576]}")).contains("not unique");
    assertThat(ledger.tx("{:note/body \"a\" :claim/_notes [:claim/number \"C-1\"]}"))
        .contains("+1.0 claim/notes 1.1");
    assertThat(ledger.tx("{:note/body \"b\" :claim/_notes \"c\"} {:db/id \"c\" :claim/code 1}"))
        .contains("+2.0 claim/notes 2.1");
  }

  @Test
  void aSpeculationOnThePastTakesLaterNamesButNotLaterEntities() {
    ledger.tx("{:claim/number \"C-2\"} [:db/add :claim/amount :db/ident :claim/reserve]");
    Function<String, Frame> speculate =
        operations ->
            new TxRules()
                .speculate(ledger.db().asOf(2), Ledger.request(operations), "ann", 0, true);
    assertThat(ledger.show(speculate.apply("{:db/id 1048576 :claim/reserve 1}").datoms()))
        .contains("+1.0 claim/reserve 1");
    assertThatThrownBy(() -> speculate.apply("[:db/add 2097152 :claim/amount 1]"))
        .hasMessageContaining("has never existed");
  }

  @Test
  void anAmountWithThousandsSeparatorsIsRefused() {
    int id = ledger.db().attribute("claim/code").id();
    assertThat(ledger.refusal("{:claim/amount 1," + id + ",500}"))
        .startsWith("invalid")
        .contains("thousands separators");
  }

  @Test
  void anEmptyKeyIsRefused() {
    for (String key : List.of("", " ")) {
      assertThat(ledger.failure(Ledger.request("").withKey(key)))
          .hasMessageContaining("key is empty");
    }
  }
}
