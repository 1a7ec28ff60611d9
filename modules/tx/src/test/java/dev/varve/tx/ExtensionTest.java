package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Its nested classes are listed in META-INF/services. */
public class ExtensionTest {
  /** Adds to a claim's amount. */
  public static final class Raise implements TxFunction {
    @Override
    public String name() {
      return "claim/raise";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      long claim = before.resolve(arguments.get(0));
      Attribute amount = before.attribute("claim/amount");
      BigDecimal by = (BigDecimal) before.coerce(amount, arguments.get(1));
      if (by.signum() < 0) {
        throw new IllegalArgumentException("a raise cannot be negative");
      }
      BigDecimal old = (BigDecimal) before.facts(claim, amount.id()).getFirst().v();
      return List.of(List.of("db/add", claim, "claim/amount", old.add(by)));
    }
  }

  /** Returns its arguments as operations. */
  public static final class Does implements TxFunction {
    @Override
    public String name() {
      return "does";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return arguments;
    }
  }

  /** Makes an entity with a text of the longest length. */
  public static final class Bulky implements TxFunction {
    @Override
    public String name() {
      return "bulky";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return List.of(Map.of("db/doc", "x".repeat(Limits.VALUE_LENGTH)));
    }
  }

  /** Calls itself for ever. */
  public static final class Again implements TxFunction {
    @Override
    public String name() {
      return "again";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return List.of(List.of("again"));
    }
  }

  /** Makes light of a read that fails, or throws an Error of its own. */
  public static final class Careless implements TxFunction {
    @Override
    public String name() {
      return "careless";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      if (arguments.size() == 2) {
        before
            .scan(Scan.attribute(BuiltIns.IDENT))
            .forEachRemaining(_ -> {
              throw new ServiceConfigurationError("no provider");
            });
      }
      if (!arguments.isEmpty()) {
        throw new ServiceConfigurationError("no provider");
      }
      try {
        return List.of(Map.of("claim/code", before.facts(1048576).size()));
      } catch (RuntimeException e) {
        return List.of(Map.of("claim/code", 0));
      }
    }
  }

  /** Accepts a claim with at most two tags. */
  public static final class FewTags implements EntityPredicate {
    @Override
    public String name() {
      return "claim/few-tags";
    }

    @Override
    public boolean test(Db after, long entity) {
      return after.facts(entity, after.attribute("claim/tags").id()).size() <= 2;
    }
  }

  /** Accepts an amount above zero. */
  public static final class Positive implements AttributePredicate {
    @Override
    public String name() {
      return "amount/positive";
    }

    @Override
    public boolean test(Object value) {
      return ((BigDecimal) value).signum() > 0;
    }
  }

  /** Accepts a pair whose first is not above its second. */
  public static final class InOrder implements AttributePredicate {
    @Override
    public String name() {
      return "pair/in-order";
    }

    @Override
    public boolean test(Object value) {
      List<?> pair = (List<?>) value;
      return pair.get(0) instanceof Long from && pair.get(1) instanceof Long to && from <= to;
    }
  }

  private final Ledger ledger =
      new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\" :claim/amount 10.00M :claim/tags \"a\"}");

  @Test
  void aFunctionReadsTheStateBefore() {
    assertThat(ledger.tx("[claim/raise [:claim/number \"C-1\"] \"2.5\"]"))
        .containsExactly("-1.0 claim/amount 10.00", "+1.0 claim/amount 12.50");
  }

  @Test
  void callsEndOnceTheyHaveReturnedTooMuchInAll() {
    assertThat(ledger.tx("[bulky]".repeat(7))).hasSize(7);
    VarveException refusal = ledger.failure(Ledger.request("[bulky]".repeat(34)));
    assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(refusal)
        .hasMessageStartingWith("data[31]")
        .hasMessageContaining("the size in bytes of what functions have returned");
  }

  @Test
  void twoCallsOrSwapsThatChangeOneSingleValueConflictEvenIfTheyAgree() {
    String raise = "[claim/raise 1048576 5]";
    String swap = "[:db/cas [:claim/number \"C-1\"] :claim/amount 10 15]";
    String clear = "[does [:db/retract 1048576 :claim/amount]]";
    String delete = "[does [:db/retractEntity 1048576]]";
    for (String both :
        List.of(
            raise + raise,
            swap + swap,
            raise + swap,
            clear + clear,
            clear + raise,
            delete + delete,
            raise + delete,
            "[does " + raise + raise + "]",
            "[does [:db/add 1048576 :claim/amount 15]" + raise + "]",
            raise + "[does {:claim/number \"C-1\" :claim/amount 15}]")) {
      assertThat(ledger.refusal(both))
          .as(both)
          .startsWith("contradiction")
          .contains("is changed by a second call or swap");
    }
  }

  @Test
  void aCallThatRetractsAnEntityConflictsWithOneThatChangesWhatThatReaches() {
    ledger.tx("{:db/id 1048576 :claim/notes [{:claim/amount 600}]} {:review/of 1048576}");
    String delete = "[does [:db/retractEntity 1048576]]";
    for (String other :
        List.of(
            "[claim/raise 1048577 50]",
            "[:db/cas 1048577 :claim/amount 600 650]",
            "[does [:db/retractEntity 1048577]]",
            "[:db/cas 2097152 :review/of 1048576 2097152]")) {
      for (String both :
          List.of(delete + other, other + delete, "[:db/retractEntity 1048576]" + delete + other)) {
        assertThat(ledger.refusal(both)).as(both).contains("is changed by a second call or swap");
      }
    }
  }

  @Test
  void twoCallsThatRetractOneEntityConflictThoughAllItsAttributesAreManyValued() {
    ledger.tx("{:claim/tags \"only\"}");
    assertThat(ledger.refusal("[does [:db/retractEntity 2097152]]".repeat(2)))
        .contains("is changed by a second call or swap");
  }

  @Test
  void callsMayShareAnEntityAndAManyValuedAttribute() {
    String tag = "[does {:claim/number \"C-1\" :claim/tags \"b\"}]";
    assertThat(ledger.tx(tag + tag + "[claim/raise 1048576 5] [:db/add 1048576 :claim/amount 15]"))
        .hasSize(3);
    ledger.tx("[does [:db/retract 1048576 :claim/amount] [:db/add 1048576 :claim/amount 1]]");
    ledger.tx("{:review/of 1048576}");
    assertThat(ledger.tx("[does [:db/retractEntity 1048576]] [does [:db/retractEntity 2097152]]"))
        .contains("-2.0 review/of 1.0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[:db/add 1048576 :claim/amount 77]", "[:db/retract 1048576 :claim/tags \"a\"]"})
  void underAPolicyAPlanHoldsUntilWhatItReadChangesOrIsHidden(String change) {
    ledger.tx("[:db/enableRights]");
    ledger.tx("[:db/setPolicy [{:group \"*\" :write [*] :where [:claim/tags \"a\"]}]]");
    long rulesT = ledger.db().t();
    EncodedRequest call = EncodedRequest.of(Ledger.request("[:claim/raise 1048576 1]"));
    Plan called = ledger.rules.plan(ledger.db(), call, null, Viewer.of("ann"));
    ledger.tx("[:db/add 1048576 :claim/alias \"unread\"]");
    assertThat(ledger.holds(called, rulesT)).isTrue();
    ledger.tx(change);
    assertThat(ledger.holds(called, rulesT)).isFalse();
  }

  @Test
  void aPlanThatCalledAFunctionHoldsUntilWhatItReadChanges() {
    EncodedRequest call = EncodedRequest.of(Ledger.request("[:claim/raise 1048576 1]"));
    Plan called = ledger.rules.plan(ledger.db(), call);
    Plan plain = ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request("{}")));
    ledger.tx("[:db/add 1048576 :claim/tags \"unread\"]");
    assertThat(ledger.holds(called, 1)).isTrue();
    assertThat(ledger.holds(called, 3)).isFalse();

    ledger.tx("[:db/add 1048576 :claim/amount 77]");
    assertThat(ledger.holds(called, 1)).isFalse();
    assertThat(ledger.holds(plain, 1)).isTrue();
    assertThat(ledger.holds(plain, 3)).isFalse();
  }

  @Test
  void anAttributeThatGainsAPredicateGetsNoMoreDrafts() {
    for (boolean checked : List.of(false, true)) {
      Plan plan =
          ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request("{:claim/amount -1}")));
      ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
      assertThat(plan.draft() == null).isEqualTo(checked);
      ledger.tx("[:db/add :claim/amount :db.attr/preds amount/positive]");
    }
  }

  @Test
  void aFunctionThatMisbehavesRefusesOnlyItsTransaction() {
    assertThat(ledger.refusal("[:claim/raise 1048576 -1]"))
        .isEqualTo(
            "check data[0]: claim/raise refused: java.lang.IllegalArgumentException: a raise cannot"
                + " be negative");
    assertThat(ledger.refusal("[:again]")).startsWith("too-large");
    assertThat(ledger.refusal("[java.lang.System/exit 1]")).startsWith("invalid data[0]: unknown");
  }

  @Test
  void anErrorOfAFunctionsOwnIsARefusalButAFailedReadIsNoVerdict() {
    assertThat(ledger.refusal("[careless 1]")).startsWith("check data[0]: careless refused");
    assertThat(ledger.refusal("[careless 1 2]")).startsWith("check data[0]: careless refused");
    Db failing =
        (Db)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Db.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("facts")) {
                    throw new VarveException(ErrorCode.UNAVAILABLE, "storage is away");
                  }
                  return method.invoke(ledger.db(), arguments);
                });
    assertThatThrownBy(
            () -> ledger.rules.plan(failing, EncodedRequest.of(Ledger.request("[careless]"))))
        .hasMessage("storage is away");
  }

  @Test
  void ensureChecksTheStateAfter() {
    ledger.tx(
        """
        {:db/ident :claim/valid :db.entity/attrs [:claim/number :claim/status]
         :db.entity/preds claim/few-tags}
        """);
    assertThat(ledger.refusal("{:claim/number \"C-1\" :db/ensure :claim/valid}"))
        .isEqualTo(
            "check data[0].db/ensure: the entity lacks :claim/status, which :claim/valid requires");
    String open = "{\"claim/number\" \"C-1\" :claim/status :open \"db/ensure\" \"claim/valid\" ";
    assertThat(ledger.refusal(open + ":claim/tags [\"b\" \"c\"]}"))
        .contains("fails claim/few-tags");
    assertThat(ledger.tx(open + "}")).containsExactly("+1.0 claim/status :open");
    assertThat(ledger.refusal("[:db/add 1048576 :db/ensure :note/body]")).startsWith("invalid");
  }

  @Test
  void aSpecLetsGoOfAnAttributeByAnyOfItsNames() {
    ledger.tx("[:db/add :claim/status :db/ident :claim/state]");
    for (String held : List.of(":claim/status", ":claim/state", ":claim/status :claim/state")) {
      for (String name : List.of(":claim/status", ":claim/state")) {
        ledger.tx("{:db/ident :claim/valid :db.entity/attrs [:claim/number " + held + "]}");
        String claim = "{:claim/number \"C-1\" :db/ensure :claim/valid}";
        assertThat(ledger.refusal(claim)).startsWith("check");
        ledger.tx("[:db/retract :claim/valid :db.entity/attrs " + name + "]");
        if (held.contains(" ") && name.equals(":claim/status")) {
          assertThat(ledger.refusal(claim))
              .as("the former name was tidied away")
              .startsWith("check");
          ledger.tx("[:db/retract :claim/valid :db.entity/attrs :claim/state]");
        }
        assertThat(ledger.tx(claim)).isEmpty();
      }
    }
  }

  @Test
  void aSpecCanSwapANameForTheNewOneTwice() {
    ledger.tx("{:db/ident :claim/valid :db.entity/attrs [:claim/number :claim/status]}");
    ledger.tx("[:db/add :claim/status :db/ident :claim/state]");
    String swap =
        "[:db/add :claim/valid :db.entity/attrs :claim/state] [:db/retract :claim/valid :db.entity/attrs :claim/status]";
    assertThat(ledger.tx(swap)).hasSize(2);
    assertThat(ledger.tx(swap)).isEmpty();
    assertThat(ledger.refusal("{:claim/number \"C-1\" :db/ensure :claim/valid}"))
        .startsWith("check");
  }

  @Test
  void anAttributePredicateChecksNewValues() {
    ledger.tx("[:db/add :claim/amount :db.attr/preds amount/positive]");
    assertThat(ledger.refusal("{:claim/amount 0}"))
        .isEqualTo("check data[0].claim/amount: :claim/amount 0 fails amount/positive");
    assertThat(ledger.tx("{:claim/amount 1}")).containsExactly("+2.0 claim/amount 1");
    assertThat(ledger.refusal("[:db/add :claim/amount :db.attr/preds no/such]"))
        .endsWith("no AttributePredicate named no/such is on the class path");
  }

  @Test
  void aCompositeIsCheckedWhenOnlyItsSourcesAreWritten() {
    ledger.tx(
        """
        {:db/ident :cover/from :db/valueType :long :db/cardinality :one}
        {:db/ident :cover/to :db/valueType :long :db/cardinality :one}
        {:db/ident :cover/period :db/valueType :tuple :db/cardinality :one
         :db/tupleAttrs [:cover/from :cover/to] :db.attr/preds pair/in-order}
        """);
    ledger.tx("{:db/id 1048576 :cover/from 2024 :cover/to 2025}");
    for (String bad :
        List.of(
            "{:cover/from 2025 :cover/to 2024}",
            "[:db/add 1048576 :cover/to 1999]",
            "[:db/retract 1048576 :cover/to]")) {
      Plan plan = ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(bad)));
      ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
      assertThatThrownBy(() -> ledger.commit(plan)).hasMessageEndingWith("fails pair/in-order");
    }
  }
}
