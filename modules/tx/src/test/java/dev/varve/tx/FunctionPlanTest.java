package dev.varve.tx;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.model.Scan;
import dev.varve.model.Viewer;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** For which later databases the result of a function holds. */
class FunctionPlanTest {
  private static final long CLAIM = 1048576;

  private final Ledger ledger =
      new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\" :claim/tags [\"a\" \"b\"]}");
  private final int tags = ledger.db().attribute("claim/tags").id();

  @Test
  void aLookUpThatFoundNothingHoldsUntilTheValueIsTaken() {
    List<Object> name = new ArrayList<>(List.of("claim/number", "C-2"));
    Plan reads = read(db -> db.resolve(name));
    name.set(1, "changed by the function");
    holdsUntil(reads, "{:claim/number \"C-2\"}");
  }

  @Test
  void aScanToItsEndHoldsUntilThereIsMore() {
    holdsUntil(
        read(db -> db.scan(Scan.attribute(tags)).forEachRemaining(unused -> {})),
        "{:claim/tags \"z\"}");
  }

  @Test
  void theStartOfAScanHoldsUntilAnotherValueIsThere() {
    holdsUntil(
        read(db -> db.scan(Scan.attribute(tags)).next()),
        "[:db/retract 1048576 :claim/tags \"a\"]");
  }

  @Test
  void aScanThatIsTooLongToKeepHoldsAllTheSame() {
    ledger.tx(
        IntStream.range(0, 5000).mapToObj("{:claim/tags \"%s\"}"::formatted).collect(joining()));
    holdsUntil(
        read(db -> db.scan(Scan.attribute(tags)).forEachRemaining(unused -> {})),
        "[:db/retract 2097152 :claim/tags]");
  }

  @Test
  void aReadOfADerivedDatabaseIsMadeOfThatAgain() {
    holdsUntil(
        read(db -> {
          db.asOf(1).facts(CLAIM);
          db.facts(CLAIM);
        }),
        "[:db/add 1048576 :claim/tags \"c\"]");
  }

  @Test
  void underAPolicyAFunctionsResultHoldsUntilWhatItReadIsChangedOrHidden() {
    ledger.tx("[:db/add 1048576 :claim/amount 5M]");
    ledger.tx("[:db/enableRights]");
    ledger.tx("[:db/withhold 1048576 :claim/tags 2 \"a\"]");
    EncodedRequest raise = EncodedRequest.of(Ledger.request("[:claim/raise 1048576 1M]"));
    for (String change :
        List.of("[:db/add 1048576 :claim/amount 6M]", "[:db/withhold 1048576 :claim/amount 7]")) {
      Plan plan = ledger.rules.plan(ledger.db(), raise, null, Viewer.of("abe"));
      ledger.tx("{:note/body \"other\"}");
      assertThat(ledger.holds(plan, 0)).isTrue();
      ledger.tx(change);
      assertThat(ledger.holds(plan, change.contains("withhold") ? ledger.db().t() : 0))
          .as(change)
          .isFalse();
    }
  }

  @Test
  void theBasisAFailureAndTooManyReadsHoldForNoLaterDatabase() {
    List<Plan> sets =
        List.of(
            read(Db::t),
            read(db -> assertThatThrownBy(() -> db.attribute("no/such"))),
            read(db -> {
              for (int i = 0; i < 10_000; i++) {
                db.facts(CLAIM + i);
              }
            }));
    ledger.tx("{:claim/number \"other\"}");
    assertThat(sets).noneMatch(reads -> ledger.holds(reads, 0));
  }

  private void holdsUntil(Plan reads, String change) {
    ledger.tx("{:claim/number \"other\"}");
    assertThat(ledger.holds(reads, 0)).isTrue();
    ledger.tx(change);
    assertThat(ledger.holds(reads, 0)).isFalse();
  }

  private Plan read(Consumer<Db> function) {
    return ledger.send(Reader.call(function)).plan;
  }
}
