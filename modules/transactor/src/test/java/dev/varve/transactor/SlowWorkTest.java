package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.ImportWriter;
import dev.varve.api.Sender;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.peer.imports.ImportQueue;
import dev.varve.peer.imports.Importer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow work is done once for a request, on a database that it could follow, while others write. */
class SlowWorkTest {
  private static final String MEND = "{:claim/number \"C\" :claim/count 1}";

  private final Rig rig = new Rig();
  private final Rig.Client client = rig.new Client(rig.peer);
  private int runs;

  SlowWorkTest() {
    rig.a.commit("open", "{:claim/number \"C\" :claim/count 0}");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(longs = 0)
  void aSlowRefusalReachesACallerWhoResendsAndHoldsUpNobody(Long attempt) {
    String request =
        Scripted.call(_ -> {
          work(12);
          throw new IllegalStateException("over the limit");
        });
    CompletableFuture<TxResult> call = resending(Rig.sender(null, attempt), request);
    for (int i = 0; i < 40; i++) {
      CompletableFuture<TxResult> other = rig.a.send("other-" + i, "");
      rig.run(500);
      assertThat(other).isCompleted();
    }
    assertThat(call).isDone();
    assertThat(rig.outcome(call)).isEqualTo("check");
    assertThat(runs).isOne();
  }

  /** A call that began between the refusal and the copy would go past that refusal. */
  @Test
  void aCopyThatComesAfterASlowVerdictDoesNotHearIt() {
    String request =
        Scripted.call(_ -> {
          work(1);
          throw new IllegalStateException("over the limit");
        });
    Sender sender = Rig.sender(null, 0L);
    Duration limit = Duration.ofMinutes(1);
    CompletableFuture<TxResult> first = client.send(sender, "k", request, limit);
    rig.run(500);
    CompletableFuture<TxResult> early = client.send(sender, "k", request, limit);
    rig.run(450);
    rig.a.link.answers.hold();
    rig.run(100);
    assertThat(first).isNotDone();
    CompletableFuture<TxResult> late = client.send(sender, "k", request, limit);
    rig.run(10);
    rig.a.link.answers.release();
    assertThat(List.of(first, early, late))
        .map(rig::outcome)
        .containsExactly("check", "check", "refused-before");
    assertThat(runs).isOne();
  }

  @Test
  void anAdminsSlowChangeIsSavedThoughEveryCallTimesOut() {
    String request = Scripted.call(_ -> work(12)) + "[:db/add :claim/count :db/unique :value]";
    CompletableFuture<TxResult> call = resending(Rig.sender(Rig.ADMIN, 0L), request);
    rig.run(14_000);
    assertThat(call).isCompleted();
    assertThat(runs).isOne();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"INVALID", "CONFLICT", "TOO_LARGE", "FORBIDDEN"})
  void aFunctionRefusesWhateverCodeItThrows(ErrorCode code) {
    String request =
        Scripted.call(_ -> {
          throw new VarveException(code, "no rate");
        });
    assertThat(rig.a.relay("k", request, 0)).isEqualTo("check");
  }

  @Test
  void aHigherAttemptDoesNotInheritAnOverrun() {
    String request = endlessUntilMended();
    CompletableFuture<TxResult> first =
        client.send(Rig.sender(null, 0L), "k", request, Duration.ofMinutes(2));
    rig.run(1000);
    rig.a.commit("mend", MEND);
    CompletableFuture<TxResult> second =
        client.send(Rig.sender(null, 1L), "k", request, Duration.ofMinutes(2));
    assertThat(List.of(first, second)).map(rig::outcome).containsExactly("too-large", "t=4");
  }

  @Test
  void anImportIsNotRefusedForAnOverrunAheadOfItsTurn() {
    assertThat(rig.world.await(load(rig.peer, MEND, endlessUntilMended())).t()).isEqualTo(4);
  }

  @Test
  void anImportIsRefusedForAnOverrunInItsTurn() {
    assertThat(rig.outcome(load(rig.peer, "", endlessUntilMended()))).isEqualTo("too-large");
  }

  @Test
  void anImportWaitsForACallThatOutlastsItsLimitAndItsPatience() {
    String[] requests = new String[10];
    Arrays.fill(requests, Scripted.call(_ -> work(25)));
    assertThat(rig.world.await(load(rig.peer, requests)).t()).isEqualTo(12);
    assertThat(runs).isEqualTo(10);
  }

  @Test
  void aNewRunOfAnImportJoinsTheWorkOfOneThatDied() {
    String request = Scripted.call(_ -> work(25));
    SimHost dying = rig.world.host("dying", Role.PEER);
    load(dying, request);
    rig.run(1000);
    dying.kill();
    assertThat(rig.world.await(load(rig.peer, request)).repeated()).isOne();
    assertThat(runs).isOne();
  }

  @Test
  void importsThatShareANameDoNotEndOneAnothersSessions() {
    List<CompletableFuture<Import.Progress>> flushes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      TxRequest request = TxRequest.of(List.of()).withKey("payment-" + i);
      flushes.add(
          rig.peer.spawn(() -> {
            try (ImportWriter writer =
                ImportQueue.ofKeyed(rig.peer, rig.cluster, "f", item -> item, _ -> {})) {
              writer.add(() -> request);
              return writer.flush();
            }
          }));
    }
    rig.run(200);
    assertThat(flushes).allSatisfy(flush -> assertThat(flush).isCompleted());
  }

  @Test
  void anImportMayRepairADuplicateAndThenAddTheConstraint() {
    rig.world.await(
        rig.a.send(
            rig.admin, "index", "[:db/add :claim/count :db/index true] {:claim/count 0}", null));
    assertThat(
            rig.world.await(load(rig.admin, MEND, "[:db/add :claim/count :db/unique :value]")).t())
        .isEqualTo(5);
  }

  private String endlessUntilMended() {
    return Scripted.call(db -> work(Scripted.count(db) == 0 ? 40 : 0));
  }

  private List<?> work(int seconds) {
    runs++;
    rig.a.host.await(rig.a.host.delay(Duration.ofSeconds(seconds)));
    return List.of();
  }

  private CompletableFuture<TxResult> resending(Sender sender, String request) {
    return client
        .send(sender, "k", request, Duration.ofSeconds(5))
        .exceptionallyCompose(failure ->
            VarveException.from(failure).code() == ErrorCode.UNKNOWN_OUTCOME
                ? resending(sender, request)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Import.Progress> load(Host from, String... requests) {
    List<ImportItem> items =
        Stream.of(requests)
            .<ImportItem>map(text -> () -> TxRequest.of(Edn.parseAll(text)))
            .toList();
    return from.spawn(() -> Importer.run(from, rig.cluster, Import.of("f", items)));
  }
}
