package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.IdRanges;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TupleTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:db/ident :pay/key :db/valueType :tuple :db/cardinality :one :db/unique :identity
           :db/tupleAttrs [:pay/claim :pay/seq]}
          {:db/ident :pay/claim :db/valueType :ref :db/cardinality :one}
          {:db/ident :pay/seq :db/valueType :long :db/cardinality :one}
          {:db/ident :geo/points :db/valueType :tuple :db/cardinality :many :db/tupleType "double"}
          {:db/ident :pay/split :db/valueType :tuple :db/cardinality :one
           :db/tupleTypes ["ref" :db.type/bigdec]}
          """,
          "{:db/id \"c\" :claim/number \"C-1\"} {:pay/claim \"c\" :pay/seq 1}");

  @Test
  void slotsAreReadByTheirTypes() {
    assertThat(
            ledger.tx("{:db/id \"p\" :geo/points [[1 2.5] [3 nil 4]] :pay/split [\"p\" \"0.50\"]}"))
        .containsExactly(
            "+3.0 geo/points [1.0, 2.5]",
            "+3.0 geo/points [3.0, null, 4.0]",
            "+3.0 pay/split [3145728, 0.50]");
    assertThat(ledger.tx("{:geo/points [1 2]}")).containsExactly("+4.0 geo/points [1.0, 2.0]");
    assertThat(ledger.refusal("{:pay/split [1048576]}")).contains("takes a tuple of 2 values");
    assertThat(ledger.refusal("{:geo/points [1 \"x\"]}"))
        .startsWith("invalid data[0].geo/points[1]");
  }

  @Test
  void retractingWhatIsNotHeldGivesAnOlderEntityNoComposite() {
    ledger.tx("{:claim/number \"C-1\" :claim/code 7}");
    ledger.tx(
        """
        {:db/ident :claim/key :db/valueType :tuple :db/cardinality :one
         :db/tupleAttrs [:claim/number :claim/code]}
        """);
    assertThat(ledger.tx("[:db/retract 1048576 :claim/code 99]")).isEmpty();
    assertThat(ledger.tx("[:db/retract 1048576 :claim/code 99] [:db/add 1048576 :claim/code 7]"))
        .containsExactly("+1.0 claim/key [C-1, 7]");
  }

  @Test
  void aListOfLookupRefsIsOneTupleOfRefs() {
    ledger.tx(
        "{:db/ident :claim/pairs :db/valueType :tuple :db/cardinality :many :db/tupleType :ref}");
    ledger.tx("{:db/id 1048576 :claim/code 1} {:db/id 2097152 :claim/code 2}");
    assertThat(ledger.tx("{:claim/pairs [[:claim/code 1] [:claim/code 2]]}"))
        .containsExactly("+3.0 claim/pairs [1048576, 2097152]");
    assertThat(ledger.tx("{:claim/pairs [[1048576 2097152] [[:claim/code 2] 1048576]]}"))
        .containsExactly(
            "+4.0 claim/pairs [1048576, 2097152]", "+4.0 claim/pairs [2097152, 1048576]");
  }

  @Test
  void aCompositeFollowsItsSources() {
    assertThat(ledger.tx("[:db/add [:pay/key [[:claim/number \"C-1\"] 1]] :pay/seq 2]"))
        .startsWith("-2.0 pay/key [1048576, 1]", "+2.0 pay/key [1048576, 2]");
    assertThat(ledger.tx("[:db/retractEntity 1048576]")).contains("+2.0 pay/key [null, 2]");
    assertThat(ledger.tx("[:db/retract 2097152 :pay/seq]"))
        .containsExactly("-2.0 pay/key [null, 2]", "-2.0 pay/seq 2");
  }

  @Test
  void retractingAnEntityRetractsTheTuplesThatReferToIt() {
    ledger.tx("{:db/id 2097152 :pay/split [1048576 \"0.4\"]} {:pay/split [2097152 1048576]}");
    ledger.tx("{:pay/split [1048576 \"0.1\"]}");
    Plan plan =
        ledger.rules.plan(
            ledger.db(), EncodedRequest.of(Ledger.request("[:db/retractEntity 1048576]")));
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    ledger.tx("{:pay/split [1048576 \"0.6\"]} {:db/id 4194304 :pay/split [2097152 \"0.1\"]}");
    assertThat(ledger.show(ledger.commit(plan).datoms()))
        .filteredOn(fact -> fact.contains("pay/split"))
        .containsExactly("-2.0 pay/split [1048576, 0.4]", "-5.0 pay/split [1048576, 0.6]");
  }

  @Test
  void theSearchForThoseTuplesIsMadeWhereItCanBePreempted() {
    Host real = new SimWorld(1).host("writer", Role.TRANSACTOR);
    List<String> calls = new ArrayList<>();
    Host host =
        (Host)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  return method.invoke(real, arguments);
                });
    TxRules rules = new TxRules(null, IdRanges.ALL, host, _ -> {});
    Plan plan =
        rules.plan(ledger.db(), EncodedRequest.of(Ledger.request("[:db/retractEntity 1048576]")));
    rules.rehearse(ledger.db(), plan, ledger.recent);
    assertThat(calls).containsOnlyOnce("spawnHeavy");
  }

  @Test
  void retractingAnEntityRetractsItsComposite() {
    assertThat(ledger.tx("[:db/retractEntity 2097152]"))
        .containsExactly("-2.0 pay/key [1048576, 1]", "-2.0 pay/claim 1.0", "-2.0 pay/seq 1");
  }

  @Test
  void aCompositeIsUniqueAndUpsertsWhenItIsGiven() {
    assertThat(ledger.refusal("{:pay/claim 1048576 :pay/seq 1}")).startsWith("unique");
    assertThat(
            ledger.tx("{:pay/key [\"c\" 1] :note/body \"x\"} {:db/id \"c\" :claim/number \"C-1\"}"))
        .containsExactly("+2.0 note/body x");
    assertThat(ledger.refusal("{:pay/key [1048576 7]}")).contains("is derived");
    assertThat(ledger.refusal("[:db/retract 2097152 :pay/key]")).contains("is derived");
  }

  @Test
  void anOlderEntityGetsACompositeWhenASourceIsAssertedAgain() {
    ledger.tx(
        """
        {:db/ident :claim/pair :db/valueType :tuple :db/cardinality :one
         :db/tupleAttrs [:claim/number :claim/code]}
        """);
    assertThat(ledger.tx("{:claim/number \"C-1\"}")).containsExactly("+1.0 claim/pair [C-1, null]");
  }

  @Test
  void illegalTuplesAreRefused() {
    for (String definition :
        List.of(
            "",
            ":db/tupleType :tuple",
            ":db/tupleType :claim/code",
            ":db/tupleTypes [:long]",
            ":db/tupleTypes [:long nil]",
            ":db/tupleType :long :db/tupleTypes [:long :long]",
            ":db/tupleAttrs [:pay/seq nil]",
            ":db/tupleAttrs [:pay/seq :no/such]",
            ":db/tupleAttrs [:pay/seq :claim/tags]",
            ":db/tupleAttrs [:pay/seq :db/txKey]",
            ":db/tupleAttrs [:pay/seq :a/b]")) {
      assertThat(
              ledger.refusal(
                  "{:db/ident :a/b :db/valueType :tuple :db/cardinality :one " + definition + "}"))
          .startsWith("invalid data[0]");
    }
    assertThat(ledger.refusal("[:db/add :pay/seq :db/cardinality :many]"))
        .endsWith("part of :pay/key");
    assertThat(ledger.refusal("[:db/add :geo/points :db/tupleType :long]")).contains("cannot be");
  }
}
