package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Viewer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Declared constraints. */
class DeclaredTest {
  private static final String MORE =
      """
      {:db/ident :party/id :db/valueType :long :db/cardinality :one :db/unique :identity}
      {:db/ident :party/name :db/valueType :string :db/cardinality :one}
      {:db/ident :claim/claimant :db/valueType :ref :db/cardinality :one}
      {:db/ident :claim/region :db/valueType :ref :db/cardinality :one}
      {:db/ident :claim/day :db/valueType :date :db/cardinality :one}
      {:db/ident :claim/score :db/valueType :double :db/cardinality :one}
      {:db/ident :region/north} {:db/ident :region/south}
      """;
  private static final String RULES =
      """
      {:db/id :claim/amount :db.attr/min 0 :db.attr/max "1000.00"}
      {:db/id :claim/day :db.attr/min #date "2000-01-01"}
      {:db/id :claim/score :db.attr/max 0.5}
      {:db/id :claim/status :db.attr/oneOf [:open "closed"]}
      {:db/id :claim/region :db.attr/oneOf [:region/north]}
      {:db/id :claim/claimant :db.attr/targetHas :party/name}
      {:db/id :claim/number :db.attr/requires [:claim/status :claim/claimant]}
      """;
  private static final String CLAIM = "[:claim/number \"C-1\"]";

  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS + MORE,
          "[:db/enableConstraints]",
          """
          {:db/id "p" :party/id 1 :party/name "Ann"} {:party/id 2 :party/name "Bo"} {:party/id 3}
          {:claim/number "C-1" :claim/status :open :claim/claimant "p" :claim/amount 5}
          """);

  private static String named(String operations) {
    return operations.replace("CLAIM", CLAIM);
  }

  private Frame commit(Ledger.Sent sent) {
    return ledger.commit(
        sent.turn(ledger.db()).or(() -> sent.prepare().turn(ledger.db())).orElseThrow());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/add CLAIM :claim/amount -0.01M]           | min       | -0.01 of entity
          [:db/add CLAIM :claim/amount 1000.001M]        | max       | it is above 1000.00
          [:db/add CLAIM :claim/day "1999-12-31"]        | min       | it is below 2000-01-01
          [:db/add CLAIM :claim/score 0.51]              | max       | it is above 0.5
          [:db/add CLAIM :claim/status :opne]            | oneOf     | :claim/status :opne
          [:db/add CLAIM :claim/region :region/south]    | oneOf     | :claim/region
          [:db/add CLAIM :claim/claimant [:party/id 3]]  | targetHas | would lack :party/name
          {:db/id CLAIM :claim/claimant {:party/id 4}}   | targetHas | would lack :party/name
          [:db/retract [:party/id 1] :party/name]        | targetHas | would lack :party/name
          [:db/retractEntity [:party/id 1]]              | requires  | would lack :claim/claimant
          {:claim/number "C-2" :claim/status :open}      | requires  | would lack :claim/claimant
          [:db/add CLAIM :claim/number "C-9"] [:db/retract CLAIM :claim/status] | requires | "C-9"
          """)
  void aRefusalNamesTheRuleAndTheFact(String operations, String rule, String words) {
    ledger.tx(RULES);
    assertThat(ledger.refusal(named(operations))).startsWith("check").contains(rule, words);
    assertThat(ledger.conflict(named(operations)).expected())
        .isEqualTo(new Keyword("db.attr/" + rule));
  }

  @Test
  void whatKeepsThemPassesAndTheyCanBeSentAgainOrDropped() {
    ledger.tx(RULES);
    assertThat(ledger.tx(RULES)).isEmpty();
    assertThat(ledger.tx("[:db/enableConstraints]")).isEmpty();
    ledger.tx(named("{:db/id CLAIM :claim/amount 1000 :claim/region :region/north}"));
    ledger.tx(
        named("[:db/add CLAIM :claim/claimant [:party/id 2]] [:db/retractEntity [:party/id 1]]"));
    ledger.tx(named("[:db/retract :claim/amount :db.attr/min] [:db/add CLAIM :claim/amount -1]"));
    ledger.tx(named("[:db/retractEntity CLAIM] [:db/retractEntity [:party/id 2]]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/add :claim/status :db.attr/min 0]              | cannot have :db.attr/min
          [:db/add :claim/code :db.attr/min 0.5]              | is not of type long
          [:db/add :claim/status :db.attr/oneOf "open"]       | takes a list
          [:db/add :claim/code :db.attr/oneOf [1 nil]]        | is not of type long
          [:db/add :claim/region :db.attr/oneOf [:region/ne]] | no entity has the ident
          [:db/add :claim/status :db.attr/targetHas :db/ident] | cannot have :db.attr/targetHas
          [:db/add :claim/status :db.attr/requires :claim/x]  | neither an attribute of yours
          [:db/add :claim/status :db.attr/requires :db/txUser] | neither an attribute of yours
          [:db/add CLAIM :db.attr/min 0]                      | only an attribute
          [:db/add :db/doc :db.attr/oneOf []]                 | is built in
          [:db/add :db.attr/min :db.attr/oneOf []]            | is built in
          [:db/enableConstraints] {:db/ident :db/mine}        | must be alone
          """)
  void aDeclarationThatDoesNotFitIsInvalid(String operations, String words) {
    assertThat(ledger.refusal(named(operations))).startsWith("invalid").contains(words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/retract :claim/amount :db.attr/max 1000]              | [:db/add CLAIM :claim/amount 1001]
          [:db/cas :claim/amount :db.attr/max 1000.0M 2000]          | [:db/add CLAIM :claim/amount 1001]
          [:db/retract :claim/status :db.attr/oneOf [:closed :open]] | [:db/add CLAIM :claim/status :lost]
          [:db/retract :claim/claimant :db.attr/targetHas :party/called] | [:db/retract [:party/id 1] :party/called]
          [:db/retract :claim/claimant :db.attr/targetHas :party/name]   | [:db/retract [:party/id 1] :party/called]
          """)
  void oneIsDroppedByWhatItAsksHoweverThatIsSpelt(String drop, String breach) {
    ledger.tx(RULES);
    ledger.tx("{:db/id :party/name :db/ident :party/called}");
    ledger.tx("{:db/id :claim/claimant :db.attr/targetHas [:party/called :party/id]}");
    assertThat(ledger.tx("[:db/retract :claim/amount :db.attr/max 999]")).isEmpty();
    assertThat(ledger.refusal(named(breach))).startsWith("check");
    ledger.tx(drop);
    ledger.tx(named(breach));
    assertThat(
            ledger.refusal(
                named("[:db/add CLAIM :claim/claimant \"p\"] {:db/id \"p\" :party/called \"Di\"}")))
        .contains("would lack :party/id");
  }

  @Test
  void theyNeedEnablingAndAnAdminWhereTheyBindWhatExists() {
    Ledger plain = new Ledger(Ledger.CLAIMS);
    assertThat(plain.refusal(RULES)).contains("db/enableConstraints");
    plain.author = new Author("bo", false);
    assertThat(plain.refusal("[:db/enableConstraints]")).startsWith("forbidden");

    ledger.author = plain.author;
    String attribute = "{:db/ident :a/b :db/valueType :long :db/cardinality :one %s}";
    assertThat(ledger.refusal(RULES)).startsWith("forbidden");
    assertThat(ledger.refusal(attribute.formatted(":db.attr/requires :party/name")))
        .startsWith("forbidden");
    ledger.tx(attribute.formatted(":db.attr/min 1"));
    assertThat(ledger.refusal("{:a/b 0}")).startsWith("check");
    assertThat(ledger.refusal("[:db/retract :a/b :db.attr/min]")).startsWith("forbidden");
  }

  @Test
  void oneIsAcceptedOnlyIfTheDataKeepsItWhichItsTransactionMayMend() {
    String rule = "[:db/add :party/id :db.attr/requires :party/name]";
    assertThat(ledger.refusal(rule)).startsWith("check").contains(":party/id 3 of entity");
    ledger.tx(rule + "[:db/add [:party/id 3] :party/name \"Cy\"]");
    assertThat(ledger.refusal("{:party/id 4}")).startsWith("check");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/add CLAIM :claim/amount -1]
          [:db/retract [:party/id 1] :party/name]
          [:db/add CLAIM :claim/claimant [:party/id 3]]
          {:claim/number "C-2"}
          """)
  void neitherADeclarationNorAWriteSlipsPastTheOther(String write) {
    Ledger.Sent declaration = ledger.send(RULES).rehearse();
    ledger.tx(named(write));
    assertThatThrownBy(() -> commit(declaration)).hasMessageContaining("breaks");

    DeclaredTest other = new DeclaredTest();
    Ledger.Sent sent = other.ledger.send(named(write)).rehearse();
    other.ledger.tx(RULES);
    assertThatThrownBy(() -> other.commit(sent)).hasMessageContaining("breaks");
  }

  @Test
  void aCheckNeitherPassesOnAHiddenFactNorQuotesOne() {
    ledger.tx(RULES);
    ledger.tx("[:db/enableRights]");
    ledger.tx(
        """
        [:db/setPolicy [{"group" "intake" "write" ["claim/*"] "read" ["party/id"]}
                        {"group" "parties" "write" ["party/*"]}
                        {"group" "all" "write" ["*"]}]]
        """);
    long bo = ledger.db().lookup(ledger.db().attribute("party/id").id(), 2L);
    ledger.tx("[:db/withhold %d :party/name 3]".formatted(bo));

    actAs("intake");
    String toParty = named("[:db/add CLAIM :claim/claimant [:party/id %d]]");
    assertThat(ledger.refusal(toParty.formatted(2)))
        .startsWith("forbidden")
        .isEqualTo(ledger.refusal(toParty.formatted(3)));
    ledger.tx(named("[:db/add CLAIM :claim/status :closed]"));

    actAs("parties");
    assertThat(ledger.refusal("[:db/retract [:party/id 1] :party/name]"))
        .startsWith("forbidden")
        .doesNotContain("entity");

    actAs("all");
    assertThat(ledger.refusal(toParty.formatted(2))).startsWith("forbidden");
    assertThat(ledger.refusal(toParty.formatted(3))).startsWith("check");
  }

  private void actAs(String group) {
    ledger.author = new Author("bo", false, () -> false, Viewer.of("bo", group));
  }
}
