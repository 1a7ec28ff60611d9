package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.TxResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Slow and long requests get their answers while another client changes the claim C and makes new
 * claims, and that client keeps its pace.
 */
class BesideOtherWritesTest {
  private static final String PAYMENT = "{:payment/claim \"c\" :payment/number 1}";

  private final Rig rig = new Rig();
  private int runs;
  private int writes;

  BesideOtherWritesTest() {
    rig.a.commitAsAdmin(
        "more schema",
        """
        {:db/ident :claim/score :db/valueType :long :db/cardinality :one
         :db.attr/preds test/scriptedCheck}
        {:db/ident :claim/policy :db/valueType :ref :db/cardinality :one :db/unique :value}
        {:db/ident :claim/limits :db/valueType :tuple :db/cardinality :one
         :db/tupleTypes [:db.type/long :db.type/long]}
        {:db/ident :payment/claim :db/valueType :ref :db/cardinality :one}
        {:db/ident :payment/number :db/valueType :long :db/cardinality :one}
        {:db/ident :payment/id :db/valueType :tuple :db/cardinality :one :db/unique :identity
         :db/tupleAttrs [:payment/claim :payment/number]}
        """);
    rig.a.commit(
        "claims", "{:claim/number \"C\" :claim/count 0} {:claim/number \"Q\" :claim/count 7}");
    Scripted.check(score -> work(2000) && (Long) score > 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:db/id \"c\" :claim/score 1}" + PAYMENT,
        "{:claim/score 1 :claim/policy {:claim/number \"P\"}}",
        "{:claim/score 1 :claim/limits [1000000000 10000000000]}",
        "{:claim/number \"C\" :claim/score 1 :claim/count -1}"
      })
  void aSlowAttributePredicateRunsOnce(String operations) {
    assertThat(outcomeBesideOthers(operations)).startsWith("t=");
    assertThat(runs).isOne();
  }

  @Test
  void soDoesOneThatRefusesAChangeToABusyClaim() {
    assertThat(outcomeBesideOthers("{:claim/number \"C\" :claim/score -1}")).isEqualTo("check");
    assertThat(runs).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andASlowSpecOfANewClaimWithAComposite(boolean passes) {
    String spec = Scripted.spec(rig, (after, e) -> work(2000) && after.exists(e) == passes);
    String claim = "{:db/id \"c\" :claim/text \"new\" :db/ensure " + spec + "}";
    assertThat(outcomeBesideOthers(claim + PAYMENT)).startsWith(passes ? "t=" : "check");
    assertThat(runs).isOne();
  }

  @Test
  void aSlowSpecRunsAgainIfWhatItReadHasChanged() {
    String spec = Scripted.spec(rig, (after, _) -> countOf(after, "Q") == 7 && work(2000));
    rig.peer.schedule(
        Duration.ofSeconds(1), () -> rig.a.send("change", "{:claim/number \"Q\" :claim/count 8}"));
    String claim = "{:db/id \"c\" :claim/text \"new\" :db/ensure " + spec + "}";
    assertThat(outcomeBesideOthers(claim + PAYMENT)).isEqualTo("check");
  }

  @Test
  void orIfItsTransactionHasBecomeAnother() {
    long firstNew = rig.a.commit("probe", "{:db/id \"p\" :claim/count 1}").tempids().get("p");
    String spec = Scripted.spec(rig, (after, e) -> work(2000) && e < firstNew);
    rig.a.commit("named", "{:claim/number \"Q\" :claim/text \"old\"}");
    rig.peer.schedule(
        Duration.ofSeconds(1),
        () -> rig.a.send("rename", "[:db/add [:claim/number \"Q\"] :claim/number \"R\"]"));
    assertThat(outcomeBesideOthers("{:claim/number \"Q\" :claim/count 9 :db/ensure " + spec + "}"))
        .isEqualTo("check");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSlowSpecThatIsAlwaysStaleIsSavedWithAComposite(boolean asksForT) {
    String spec =
        Scripted.spec(
            rig, (after, _) -> (asksForT ? after.t() : countOf(after, "C")) >= 0 && work(100));
    String claim = "{:db/id \"c\" :claim/text \"new\" :db/ensure " + spec + "}";
    assertThat(outcomeBesideOthers(claim + PAYMENT)).startsWith("t=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", PAYMENT})
  void aSlowSpecThatAsksForTIsSavedWhileNobodyElseWrites(String more) {
    String spec = Scripted.spec(rig, (after, _) -> after.t() > 0 && work(100));
    String claim = "{:db/id \"c\" :claim/text \"new\" :db/ensure " + spec + "}";
    assertThat(rig.outcome(rig.a.send("k", claim + more))).startsWith("t=");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowWritesToOneClaimAreAllSaved(boolean areFunctions) {
    String spec = Scripted.spec(rig, (after, _) -> countOf(after, "C") > 0 && work(400));
    String raise =
        Scripted.call(db -> {
          long count = countOf(db, "C");
          work(400);
          return List.of(Map.of("claim/number", "C", "claim/count", count + 1));
        });
    List<CompletableFuture<TxResult>> calls = new ArrayList<>();
    for (int n = 1; n <= 10; n++) {
      String set = "{:claim/number \"C\" :claim/count %s :db/ensure %s}".formatted(n, spec);
      calls.add(rig.a.send("slow " + n, areFunctions ? raise : set));
    }
    assertThat(calls).allSatisfy(call -> assertThat(rig.outcome(call)).startsWith("t="));
  }

  @Test
  void aSlowFunctionThatReadsThePastIsSaved() {
    long instant = rig.log.frames().get(1).instantMicros();
    rig.a.commit("later", "");
    String call =
        Scripted.call(db -> {
          work(150);
          Db then = db.asOf(db.tAt(instant).join() + 1);
          return List.of(Map.of("claim/count", countOf(then, "C") + then.t()));
        });
    assertThat(outcomeBesideOthers(call)).startsWith("t=");
    assertThat(runs).isOne();
  }

  @Test
  void aLongRequestWithAQuickFunctionIsSaved() {
    String call =
        Scripted.call(db -> {
          long count = countOf(db, "C");
          // That outlasts what the serial stage waits for a preparation.
          work(45);
          return List.of(Map.of("claim/number", "Q", "claim/count", count));
        });
    String claims = ("{:claim/text \"" + "x".repeat(1000) + "\"}").repeat(300);
    assertThat(outcomeBesideOthers(claims + call)).startsWith("t=");
  }

  @Test
  void aLongTextIsReplacedWhileASlowFunctionKeepsBeingOvertaken() {
    String text = "{:claim/number \"Q\" :claim/text \"%s\"}";
    rig.a.commit("text", text.formatted("x".repeat(400_000)));
    List<CompletableFuture<TxResult>> replaced = new ArrayList<>();
    rig.peer.schedule(
        Duration.ofMillis(3500), () -> replaced.add(rig.a.send("short", text.formatted("y"))));
    rig.peer.schedule(Duration.ofMillis(3700), () -> replaced.getFirst().cancel(false));
    String call =
        Scripted.call(db -> {
          long count = countOf(db, "C");
          work(1500);
          return List.of(Map.of("claim/count", count));
        });
    assertThat(outcomeBesideOthers(call)).isEqualTo("overloaded");
    assertThat(replaced.getFirst()).isCompleted();
  }

  private String outcomeBesideOthers(String operations) {
    CompletableFuture<TxResult> call = rig.a.send("k", operations);
    while (!call.isDone()) {
      String data = "{:claim/number \"C\" :claim/count %s} {:claim/count 0}".formatted(++writes);
      Duration sent = rig.world.elapsed();
      rig.a.commit("beside " + writes, data);
      assertThat(rig.world.elapsed().minus(sent)).isLessThan(Duration.ofMillis(150));
      rig.run(10);
    }
    return rig.outcome(call);
  }

  private boolean work(int millis) {
    runs++;
    rig.a.host.await(rig.a.host.delay(Duration.ofMillis(millis)));
    return true;
  }

  private static long countOf(Db db, String number) {
    long claim = db.resolve(List.of("claim/number", number));
    return (Long) db.facts(claim, db.attribute("claim/count").id()).getFirst().v();
  }
}
