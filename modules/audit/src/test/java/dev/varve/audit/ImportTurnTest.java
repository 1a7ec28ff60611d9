package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.TxRequest;
import dev.varve.peer.Importer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportTurnTest {
  private final Rig rig = Rig.created(1, false);
  private final Host elsewhere = rig.world.host("elsewhere", Role.ADMIN);

  private CompletableFuture<ImportTurn> take(Host host, String directory) {
    return host.spawn(() -> ImportTurn.take(host, rig.cluster, directory, () -> {}));
  }

  private void run(Host host, Runnable step) {
    rig.world.await(
        host.spawn(() -> {
          step.run();
          return Unit.UNIT;
        }));
  }

  @Test
  void anotherCopyWaitsUntilItIsGivenBackEvenThroughAnOutage() {
    ImportTurn first = rig.world.await(take(elsewhere, "one"));
    CompletableFuture<ImportTurn> second = take(rig.admin, "other");
    rig.world.runFor(Duration.ofSeconds(60));
    try (var _ = rig.world.network().drop(m -> m.rpc().startsWith("ref."))) {
      rig.world.runFor(Duration.ofSeconds(60));
    }
    rig.world.runFor(Duration.ofSeconds(20));
    run(elsewhere, first::check);
    assertThat(second).isNotDone();
    run(elsewhere, first::close);
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(second).isCompleted();
  }

  @Test
  void oneThatIsCutOffLosesItAndLearnsThat() {
    ImportTurn first = rig.world.await(take(elsewhere, "one"));
    ImportTurn second;
    try (var _ = rig.world.network().drop(m -> m.from().equals("elsewhere"))) {
      second = rig.world.await(take(rig.admin, "other"));
    }
    assertThatThrownBy(() -> run(elsewhere, first::check)).hasMessageContaining("taken its turn");
    run(elsewhere, first::close);
    rig.world.runFor(Duration.ofSeconds(20));
    run(rig.admin, second::check);
  }

  @Test
  @ExpectedToFail("W125: an import that has lost its turn still saves the calls that it had begun")
  void oneThatHasLostItSavesNothingMore() {
    ImportTurn first = rig.world.await(take(elsewhere, "one"));
    ImportItem payment = () -> TxRequest.of(List.of(Map.of("db/doc", "payment")));
    Import job = Import.of("march", List.of(payment).iterator()).withListener(_ -> first.check());
    CompletableFuture<?> importing;
    try (var _ = rig.world.network().drop(m -> m.from().equals("elsewhere"))) {
      importing = elsewhere.spawn(() -> Importer.run(elsewhere, rig.cluster, job));
      rig.world.await(take(rig.admin, "other"));
    }
    rig.world.await(importing.exceptionally(_ -> null));
    assertThat(rig.peer().db(Basis.NEWEST.synced()).t()).isZero();
  }

  @Test
  void aRunThatFollowsAKilledOneInItsDirectoryDoesNotWait() {
    for (Host host : List.of(elsewhere, rig.admin)) {
      CompletableFuture<ImportTurn> turn = take(host, "one");
      rig.world.runFor(Duration.ofSeconds(3));
      assertThat(turn).isCompleted();
    }
  }
}
