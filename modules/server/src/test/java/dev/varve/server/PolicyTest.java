package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Sender;
import dev.varve.api.Transaction;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.server.TestServer.Answer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTest {
  private static final String FORBIDDEN = "403 forbidden";
  private static final String NOTES = "'query': '[:find [?v ...] :where [_ :note/body ?v]]'";
  private static final Viewer ANN = Viewer.of("ann", "adjusters", "north");

  @AutoClose private final GuardedClaims claims;

  PolicyTest(@TempDir Path dir) {
    claims = new GuardedClaims(dir, "secret");
  }

  @Test
  void aCallerSeesTheirOwnRecordsAndHearsThatAPolicyAppliesToThem() {
    Answer own =
        claims
            .as("ann")
            .ok(
                "pull",
                "{'entity': ['claim/number', 'C-1'], 'pattern': ['claim/tags', 'claim/ssn', {'claim/notes': ['note/body']}, {'claim/party': ['party/name', 'party/bank']}]}");
    assertThat(own.at("result"))
        .isEqualTo(
            TestServer.json(
                "{'claim/tags': ['a'], 'claim/notes': [{'note/body': 'Hail'}, {'note/body': 'card'}], 'claim/party': {'party/name': 'Pat'}}"));
    assertThat(own.at("policy")).isEqualTo(true);
    assertThat(claims.transact("ann", "").at("policy")).isEqualTo(true);
    assertThat(claims.as("pia").get("/v1/schema").at("policy")).isEqualTo(true);
    assertThat(notes("nobody", "")).isEmpty();
  }

  @Test
  void aWholeClaimGoesOnPastAHiddenAttribute() {
    claims.admin(
        """
        ['db/setPolicy', [{'group': '*', 'read': ['*'], 'except': ['claim/status']}]]
        """);
    String whole = GuardedClaims.withIds("{'entity': FOREIGN, 'pattern': ['*']}");
    assertThat(claims.as("sam").ok("pull", whole).at("result"))
        .isEqualTo(
            TestServer.json(
                GuardedClaims.withIds(
                    "{'db/id': FOREIGN, 'claim/number': 'C-2', 'claim/region': 'south', 'claim/notes': [{'db/id': FOREIGN_NOTE, 'note/body': 'secret', 'note/pair': [null, 'secret']}]}")));
  }

  @Test
  void theNewestFactsAndRulesDecideAtEveryBasis() {
    claims.admin("['db/retractEntity', NOTE]");
    assertThat(notes("ann", ", 'asOf': 2")).containsExactly("Hail");
    claims.admin("['db/add', OWN, 'claim/region', 'south']");
    assertThat(notes("ann", ", 'asOf': 2")).isEmpty();
    assertThat(notes("sam", ", 'asOf': 2")).containsExactly("Hail", "secret");
    claims.admin("['db/setPolicy', []]");
    assertThat(notes("sam", ", 'asOf': 2")).isEmpty();
  }

  @Test
  void anAdjusterWorksOnTheirOwnClaims() {
    for (String change :
        List.of(
            "['db/cas', OWN, 'claim/status', 'open', 'closed']",
            "{'claim/number': 'C-1', 'claim/notes': [{'note/body': 'More'}]}",
            "['db/retractEntity', NOTE]",
            "['db/add', CORRECTED, 'note/body', 'Paid']",
            "{'claim/number': 'C-9', 'claim/region': 'north', 'claim/party': PARTY, 'claim/notes': [{'note/body': 'New'}]}",
            "{'payment/claim': ['claim/number', 'C-1'], 'payment/memo': 'Roof'}",
            "['db/retractEntity', ['claim/number', 'C-9']]",
            "{'db/ident': 'claim/status', 'db/valueType': 'string', 'db/cardinality': 'one'}")) {
      claims.as("ann").ok("transact", GuardedClaims.data(change));
    }
    assertThat(notes("ann", "")).containsExactly("More", "Paid");
    assertThat(
            notes(
                "ann", ", 'with': [{'claim/number': 'C-1', 'claim/notes': [{'note/body': 'If'}]}]"))
        .containsExactly("If", "More", "Paid");
  }

  @Test
  void andOnNothingElse() {
    for (String change :
        List.of(
            "['db/add', FOREIGN, 'claim/status', 'closed']",
            "['test/expand', {'claim/number': 'C-2', 'claim/status': 'closed'}]",
            "['db/add', OWN, 'claim/number', 'C-2']",
            "['db/add', OWN, 'claim/region', 'south']",
            "{'claim/number': 'C-9', 'claim/region': 'south'}",
            "{'note/body': 'Loose'}",
            "{'payment/claim': FOREIGN, 'payment/memo': 'x'}",
            "['db/add', PARTY, 'party/name', 'Other']",
            "['db/retract', PARTY, 'party/name']",
            "['db/add', OWN, 'claim/notes', PARTY]",
            "['db/retractEntity', OWN]",
            "{'db/ident': 'claim/more', 'db/valueType': 'string', 'db/cardinality': 'one'}")) {
      assertThat(claims.transact("ann", change).outcome()).as(change).isEqualTo(FORBIDDEN);
    }
    assertThat(claims.transact("abe", "['db/add', OWN, 'claim/status', 'x']").outcome())
        .isEqualTo(FORBIDDEN);
  }

  @Test
  void noWriteGainsItsAuthorARight() {
    claims.admin(
        """
        ['db/setPolicy', [
          {'group': 'north', 'write': ['claim/region', 'party/name']},
          {'group': 'north', 'read': ['claim/*'], 'where': ['claim/region', 'east']},
          {'group': 'north', 'read': ['claim/*', 'note/*'], 'whereCaller': ['claim/party', 'party/name']}]]
        """);
    for (String change :
        List.of(
            "['db/add', FOREIGN, 'claim/region', 'east']",
            "['db/add', PARTY, 'party/name', 'ann']")) {
      assertThat(claims.transact("ann", change).text()).contains("gain rights");
    }
    assertThat(claims.transact("ann", "['db/add', PARTY, 'party/name', 'bob']").status())
        .isEqualTo(200);
    assertThat(notes("ann", "")).isEmpty();
    claims.admin("['db/add', PARTY, 'party/name', 'ann']");
    assertThat(notes("ann", "")).contains("Hail");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['db/add', NOTE, 'claim/region', 'north']",
        "{'claim/region': 'north', 'claim/notes': [NOTE]}",
        "{'db/id': OWN, 'claim/notes': [{'db/id': 'n', 'note/body': 'x'}]}, {'claim/region': 'north', 'claim/notes': ['n']}"
      })
  void norARightThatWouldOutlastTheClaimsMove(String change) {
    claims.admin(
        "['db/setPolicy', [{'group': '*', 'write': ['claim/*', 'note/*'], 'whereGroup': ['claim/region']}]]");
    assertThat(claims.transact("ann", change).outcome()).isEqualTo(FORBIDDEN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['db/retract', OWN, 'claim/notes', NOTE], {'claim/region': 'north', 'claim/notes': [NOTE]}",
        "['db/retract', OWN, 'claim/notes', NOTE], {'db/id': OWN, 'claim/notes': [{'claim/region': 'north', 'claim/notes': [NOTE]}]}",
        "['db/add', OWN, 'claim/notes', ['claim/number', 'C-3']]",
        "['db/add', ['claim/number', 'C-3'], 'claim/notes', ['claim/number', 'C-3']]"
      })
  void anAdjusterGivesNoExistingEntityAnOwner(String change) {
    claims
        .as("ann")
        .ok("transact", GuardedClaims.data("{'claim/number': 'C-3', 'claim/region': 'north'}"));
    assertThat(claims.transact("ann", change).text()).contains("forbidden", "ask an admin");
    claims.admin(change);
  }

  @Test
  void norMakesHerTransactionAComponent() {
    assertThat(claims.transact("ann", "['db/add', OWN, 'claim/notes', 'db/tx']").outcome())
        .isEqualTo(FORBIDDEN);
  }

  @Test
  void theOwnerOfATransactionCanBeDeletedOnceThatRefIsGone() {
    Object tx = claims.admin("['db/add', FOREIGN, 'claim/notes', 'db/tx']").at("tempids", "db/tx");
    claims.admin("['db/retract', FOREIGN, 'claim/notes', " + tx + "]");
    claims.admin("['db/retractEntity', FOREIGN]");
    assertThat(claims.connection.db().entity(GuardedClaims.FOREIGN)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['db/add', ':claim/tags', 'db/cardinality', 'one']",
        "['db/add', CORRECTED, 'note/kind', 'x'], ['db/add', FOREIGN, 'claim/number', 'C-1']"
      })
  void whoeverSeesWhatIsWithheldHearsTheReasonForARefusal(String change) {
    assertThat(claims.transact("admin", change).text()).contains("involves hidden values");
    claims.admin(
        "['db/setPolicy', [{'group': '*', 'read': ['*'], 'withheld': true, 'where': ['claim/region', 'south']}]]");
    assertThat(claims.transact("admin", change).text()).contains("involves hidden values");
    claims.admin("['db/setPolicy', [{'group': '*', 'read': ['*'], 'withheld': true}]]");
    assertThat(claims.transact("admin", change).outcome()).isEqualTo("409 conflict");
  }

  @Test
  void aDeletionShowsNothingThatWasHidden() {
    claims.admin(
        "['db/add', NOTE, 'claim/region', 'south'], ['db/add', OWN, 'claim/notes', FOREIGN]");
    claims.admin("['db/retract', OWN, 'claim/notes', FOREIGN]");
    claims.admin("['db/add', CORRECTED, 'claim/region', 'north']");
    claims.admin(
        "['db/retractEntity', FOREIGN], ['db/retractEntity', NOTE], ['db/retractEntity', CORRECTED]");
    assertThat(notes("ann", ", 'history': true")).containsExactly("card");
  }

  @Test
  void aNurseMakesNoClaimAComponent() {
    claims.admin("['db/setPolicy', [{'group': '*', 'write': ['claim/medical', 'note/*']}]]");
    assertThat(claims.transact("ann", "['db/add', OWN, 'claim/medical', FOREIGN]").outcome())
        .isEqualTo(FORBIDDEN);
  }

  @Test
  void aRetractionDoesNotPutAClaimOutOfReach() {
    assertThat(claims.transact("ann", "['db/retract', OWN, 'claim/region']").outcome())
        .isEqualTo(FORBIDDEN);
  }

  @Test
  void anExceptionHidesAComponentThatMeetsTheConditionItself() {
    claims.admin(
        """
        {'db/id': MEDICAL, 'claim/region': 'north', 'claim/notes': [{'claim/region': 'north', 'note/body': 'Scan'}]},
        ['db/add', NOTE, 'claim/region', 'north']
        """);
    assertThat(notes("ann", "")).containsExactly("Hail", "card");
  }

  @Test
  void evenIfItBecameAComponentLater() {
    Object note =
        claims
            .admin("{'db/id': 'n', 'claim/region': 'north', 'note/body': 'Scan'}")
            .at("tempids", "n");
    claims.admin("['db/add', OWN, 'claim/medical', " + note + "]");
    assertThat(notes("ann", "")).doesNotContain("Scan");
    claims.admin("['db/retract', OWN, 'claim/medical', " + note + "]");
    assertThat(notes("ann", "")).doesNotContain("Scan");
    claims.admin("['db/add', OWN, 'claim/notes', " + note + "]");
    claims.admin("['db/retract', OWN, 'claim/notes', " + note + "]");
    assertThat(notes("ann", "")).contains("Scan");
  }

  @Test
  void aWhereNeedsItsEntityOnlyWhenItIsSet() {
    claims.admin(
        "{'db/ident': 'claim/role', 'db/valueType': 'tuple', 'db/tupleTypes': ['long', 'ref'], 'db/cardinality': 'one'}");
    String policy = "['db/setPolicy', [{'group': '*', 'read': ['*'], 'where': [%s]}]]";
    for (String where : List.of("'claim/party', 99999999", "'claim/role', [7777777, 99999999]")) {
      assertThat(claims.transact("admin", policy.formatted(where)).text())
          .contains("invalid", "rule 1", "99999999, which does not exist");
    }
    claims.admin(policy.formatted("'claim/party', PARTY"));
    assertThat(notes("ann", "")).contains("Hail");
    claims.admin("['db/retractEntity', PARTY]");
    claims.admin("{'db/ident': 'claim/more', 'db/valueType': 'long', 'db/cardinality': 'one'}");
    assertThat(notes("ann", "")).isEmpty();
  }

  @Test
  void aWriteMayFollowTheKeyOfAnEarlierOne() {
    claims.as("ann").ok("transact", "{'key': 'first', 'data': []}");
    assertThat(claims.transact("ann", "{'db/id': ['db/txKey', 'first']}").outcome())
        .isEqualTo("200");
  }

  @Test
  void norTheRightToWhatIsWithheld() {
    claims.admin(
        "['db/setPolicy', [{'group': '*', 'write': ['*']}, {'group': '*', 'read': ['party/*'], 'withheld': true}, {'group': '*', 'read': ['note/*'], 'withheld': true, 'where': ['claim/region', 'east']}]]");
    assertThat(claims.transact("ann", "['db/add', OWN, 'claim/region', 'east']").text())
        .contains("gain rights");
    Answer renamed =
        claims
            .as("admin")
            .ok(
                "query",
                "{"
                    + NOTES
                    + ", 'history': true, 'with': [['db/add', ':note/body', 'db/ident', 'party/body']]}");
    assertThat(renamed.text()).contains("Hail").doesNotContain("card secret");
  }

  @Test
  void theWriterRefusesATokenThatComesWithoutItsGroups() {
    Sender bare = new Sender("ann", null, null, Duration.ZERO, 0L, "00");
    TxRequest change = TxRequest.of(List.of(Map.of("claim/number", "C-2", "claim/status", "x")));
    assertThatThrownBy(claims.connection.transactFor(bare, change, Duration.ofSeconds(2))::join)
        .hasMessageContaining("not yet heard of the policy");
  }

  @Test
  void aComponentGoesWithItsOwnerEvenOutOfItsFamilyOrRoundACycle() {
    claims.admin(
        "['db/retract', OWN, 'claim/notes', NOTE], ['db/add', FOREIGN, 'claim/notes', NOTE]");
    assertThat(notes("ann", "")).containsExactly("card");
    assertThat(notes("sam", "")).containsExactly("Hail", "secret");
    claims.admin(
        "['db/retract', FOREIGN, 'claim/notes'], ['db/add', NOTE, 'claim/notes', FOREIGN_NOTE], ['db/add', FOREIGN_NOTE, 'claim/notes', NOTE]");
    assertThat(notes("sam", "")).isEmpty();
  }

  @Test
  void aHiddenChangeForbidsUnchangedSince() {
    claims.admin("['db/add', OWN, 'claim/diagnosis', 'x'], ['db/add', MEDICAL, 'note/body', 'y']");
    assertThat(claims.transact("ann", "['db/unchangedSince', OWN, 5]").outcome()).isEqualTo("200");
    assertThat(claims.transact("ann", "['db/unchangedSince', OWN, 4]").outcome())
        .isEqualTo(FORBIDDEN);
    assertThat(claims.transact("ann", "['db/unchangedSince', OWN, 3]").outcome())
        .isEqualTo("409 conflict");
  }

  @Test
  void aRefusalIsNotRepeatedToAnotherCaller() {
    String swap =
        GuardedClaims.withIds(
            "{'key': 'k', 'data': [['db/cas', FOREIGN, 'claim/status', 'x', 'y']]}");
    assertThat(claims.as("sam").post("transact", swap).text()).contains("secret");
    assertThat(claims.as("ann").post("transact", swap).text()).doesNotContain("secret");
  }

  @Test
  void aWithheldFactNeedsItsOwnRightAndKeepsItsProofs() {
    String export = "{'transactions': [2], 'asOf': 2}";
    assertThat(notes("pia", ", 'asOf': 2")).contains("card secret");
    assertThat(notes("admin", ", 'history': true")).doesNotContain("card secret");
    assertThat(claims.as("abe").post("export", export).outcome()).isEqualTo(FORBIDDEN);
    String proof = claims.as("pia").ok("export", export).text();
    assertThat(
            claims
                .as("abe")
                .ok("history", "{'entity': ':db.rights/rules', 'attribute': 'db.rights/withheld'}")
                .column("author"))
        .hasSize(2)
        .allMatch(author -> author.toString().endsWith("/admin"));

    claims.admin("['db/retract', OWN, 'claim/tags']");
    claims.admin("['db/release', CORRECTED, 'note/body', 2], ['db/release', OWN, 'claim/tags', 2]");
    assertThat(notes("ann", ", 'asOf': 2")).contains("card secret");
    assertThat(claims.as("abe").ok("export", export).text()).isEqualTo(proof);

    claims.admin("['db/withhold', %d, 'db/txReason', 2]".formatted(Ids.transaction(2)));
    assertThat(claims.as("abe").get("/v1/log").text())
        .contains("user secret")
        .doesNotContain("reason secret");
    assertThat(claims.as("abe").ok("history", "{'entity': ['claim/number', 'C-1']}").text())
        .contains("user secret")
        .doesNotContain("reason secret");
  }

  @Test
  void aCursorIsRefusedOnceItsRowsHaveMoved() {
    claims.admin(
        "{'claim/number': 'C-3', 'claim/region': 'north'}, {'claim/number': 'C-4', 'claim/region': 'north'}");
    String query = "{'query': '[:find ?n :where [_ :claim/number ?n]]', 'limit': 1%s}";
    String second =
        query.formatted(
            ", 'cursor': '" + claims.as("ann").ok("query", query.formatted("")).at("next") + "'");
    assertThat(claims.as("ann").ok("query", second).at("result", 0, 0)).isEqualTo("C-3");
    claims.admin("['db/add', OWN, 'claim/region', 'south']");
    assertThat(claims.as("ann").post("query", second).text()).contains("start again");
  }

  @Test
  void evenIfTheRowsAtThePagesEndAreEqual() {
    int number = 3;
    for (String status : List.of("paid", "paid", "void")) {
      claims.admin(
          "{'claim/number': 'C-%d', 'claim/region': 'north', 'claim/status': '%s'}"
              .formatted(number++, status));
    }
    String query =
        "{'query': '[:find [?s ...] :with ?c :where [?c :claim/status ?s]]', 'limit': 1%s}";
    String cursor = "";
    for (String status : List.of("open", "paid")) {
      Answer page = claims.as("ann").ok("query", query.formatted(cursor));
      assertThat(page.at("result", 0)).isEqualTo(status);
      cursor = ", 'cursor': '" + page.at("next") + "'";
    }
    assertThat(claims.as("ann").ok("query", query.formatted(cursor)).at("result", 0))
        .isEqualTo("paid");
    claims.admin("['db/add', OWN, 'claim/region', 'south']");
    assertThat(claims.as("ann").post("query", query.formatted(cursor)).text())
        .contains("start again");
  }

  @Test
  void soIsThatOfAHistory() {
    String history = GuardedClaims.withIds("{'entity': OWN, 'limit': 2%s}");
    Object next = claims.as("ann").ok("history", history.formatted("")).at("next");
    String second = history.formatted(", 'cursor': '" + next + "'");
    assertThat(claims.as("ann").ok("history", second).column("a"))
        .containsExactly("claim/status", "claim/tags");
    claims.admin("['db/withhold', OWN, 'claim/number', 2]");
    assertThat(claims.as("ann").post("history", second).text()).contains("start again");
  }

  @Test
  void callsWaitWhileTheTokensAreRenewedAfterALeapOfTheClock() {
    claims.http.renewal = new CompletableFuture<>();
    assertThat(notes("ann", "")).contains("Hail");
    claims.http.renewal = new CompletableFuture<>();
    claims.admin("['db/add', OWN, 'claim/status', 'closed']");
  }

  @Test
  void mistakenRulesAreRefused() {
    Map.of(
            "{'group': 'a', 'read': ['*'], 'exept': []}", "unknown field exept",
            "{'group': 'a', 'read': ['*'], 'except': ['claim/sn']}", "unknown attribute",
            "{'group': 'a', 'read': ['*'], 'except': ['clam/*']}", "no attribute matches",
            "{'group': 'a', 'read': ['*'], 'where': null}", "where is null",
            "{'group': 'a', 'read': ['*'], 'where': ['claim/region']}", "and then a value",
            "{'group': 'a', 'read': ['*'], 'where': ['claim/region', 'north', 'south']}",
                "not a ref",
            "{'group': 'a', 'read': ['*'], 'whereGroup': ['claim/party']}", "of type string",
            "{'group': 'a', 'read': ['*'], 'except': ['db/txAuthor']}", "everybody sees",
            "{'read': ['*']}", "needs a group")
        .forEach((rule, message) ->
            assertThat(claims.transact("admin", "['db/setPolicy', [" + rule + "]]").text())
                .contains("invalid", "rule 1", message));
  }

  @Test
  void anApplicationTakesOneUsersView() throws Exception {
    Connection ann = claims.connection.as(ANN);
    BlockingQueue<Transaction> heard = new LinkedBlockingQueue<>();
    try (var _ = ann.subscribe(1, heard::add)) {
      assertThat(heard.take().toString()).contains("Hail").doesNotContain("secret");
    }
    assertThat(
            ann.db()
                .pullMany(
                    "[*]",
                    List.of(
                        GuardedClaims.OWN, GuardedClaims.FOREIGN, List.of("claim/ssn", "secret"))))
        .filteredOn(Objects::nonNull)
        .singleElement()
        .asString()
        .contains("Hail")
        .doesNotContain("secret");
    assertThat(ann.db().entity(GuardedClaims.FOREIGN)).isNull();
    assertThat(ann.db().entity(GuardedClaims.PARTY).attributes())
        .containsExactly(Keyword.of("party/name"));
    assertThatThrownBy(() -> ann.transact("[{:claim/number \"C-2\" :claim/status \"x\"}]"))
        .hasMessageContaining("does not let this caller");
    assertThatThrownBy(() -> ann.as(Viewer.of("sam"))).hasMessageContaining("cannot act as");
    assertThat(claims.connection.db().pull("[*]", GuardedClaims.FOREIGN).toString())
        .contains("secret");
  }

  private List<Object> notes(String caller, String more) {
    return List.copyOf(
        (List<?>) claims.as(caller).ok("query", "{" + NOTES + more + "}").at("result"));
  }
}
