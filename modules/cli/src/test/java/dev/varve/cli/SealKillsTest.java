package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.seal.Opened;
import dev.varve.seal.Seal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes a person from a first write to a destroyed key, and kills a store at each step on the way.
 */
class SealKillsTest {
  private static final Opened ANN = new Opened.Clear("Ann");
  private static final Opened ERASED = new Opened.Erased();
  private static final int ERASING = 3;

  private static SealedStores stores;

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    stores = new SealedStores(home);
  }

  @AfterAll
  static void stop() throws Exception {
    stores.stop();
  }

  /**
   * A kill within a transaction undoes it all, so the steps are its two ends and lone statements.
   */
  @Test
  void theKeyStoreIsKilledAtEachStep() throws Exception {
    int kills = 0;
    for (boolean killed = true; killed; kills++) {
      AtomicInteger left = new AtomicInteger(kills);
      AtomicInteger modes = new AtomicInteger();
      DataSource keys =
          SealedStores.watched(
              DataSource.class,
              stores.keys,
              (method, call) -> {
                if (method.equals("getConnection")) {
                  modes.set(0);
                }
                // Every second call of setAutoCommit begins a transaction.
                boolean inTransaction =
                    modes.addAndGet(method.equals("setAutoCommit") ? 1 : 0) % 2 == 0;
                boolean isStep =
                    method.equals("commit") || (method.equals("execute") && !inTransaction);
                if (isStep && left.getAndDecrement() == 0) {
                  stores.postgres.kill();
                }
                Object result = call.call();
                if (method.equals("commit") && left.getAndDecrement() == 0) {
                  stores.postgres.kill();
                }
                return result;
              });
      killed =
          live(
              stores.varve,
              keys,
              left,
              () -> {
                stores.postgres.start();
                return null;
              });
    }
    assertThat(kills).isGreaterThanOrEqualTo(16);
  }

  /** Each write is on its way when every node dies, and the application gives it up. */
  @Test
  void varveIsKilledAtEachStep() throws Exception {
    int kills = 0;
    for (boolean killed = true; killed; kills++) {
      AtomicInteger left = new AtomicInteger(kills);
      List<ProcessHandle> nodes =
          ((List<?>) stores.shell.ok("status", "--json").at("nodes"))
              .stream()
                  .map(node -> ((Number) ((Map<?, ?>) node).get("pid")).longValue())
                  .map(pid -> ProcessHandle.of(pid).orElseThrow())
                  .toList();
      Connection varve =
          SealedStores.watched(
              Connection.class,
              stores.varve,
              (method, call) -> {
                if (!method.equals("transact") || left.getAndDecrement() != 0) {
                  return call.call();
                }
                Thread.currentThread().interrupt();
                nodes.forEach(ProcessHandle::destroyForcibly);
                try {
                  return call.call();
                } finally {
                  Thread.interrupted();
                  nodes.forEach(node -> node.onExit().join());
                }
              });
      killed = live(varve, stores.keys, left, () -> stores.shell.ok("up"));
    }
    assertThat(kills).isEqualTo(6);
  }

  /** Returns whether a store was killed. The call that it broke is made again after the restart. */
  private static boolean live(
      Connection varve, DataSource keys, AtomicInteger left, Callable<?> restart) throws Exception {
    List<BiConsumer<Seal, UUID>> calls =
        List.of(
            (seal, it) ->
                varve.transact(TxRequest.of(SealedStores.party(seal, it, "Ann")).withKey("" + it)),
            (seal, it) -> seal.erasures().hold(it, "M-1", "u"),
            (seal, it) -> seal.erasures().lift(it, "M-1", "u"),
            (seal, it) -> seal.erasures().erase(it, "R-1", "u"),
            (seal, _) -> seal.erasures().sweep());
    UUID person = UUID.randomUUID();
    Seal seal = new Seal(varve, keys, stores.master);
    boolean killed = false;
    for (int i = 0; i < calls.size(); i++) {
      boolean done = true;
      try {
        calls.get(i).accept(seal, person);
      } catch (VarveException e) {
        assertThat(e.code()).as("%s", e).isIn(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_OUTCOME);
        assertThat(!killed && left.get() < 0).as("%s comes of the kill", e).isTrue();
        done = false;
      }
      if (!killed && left.get() < 0) {
        killed = true;
        if (!stores.keys.equals(keys) && (done || i > 0)) {
          assertThat(stores.name(person)).isInstanceOf(Opened.Unavailable.class);
        }
        restart.call();
        stores.varve.db(Basis.NEWEST.synced().within(Duration.ofMinutes(1)));
      }
      Opened after = i < ERASING ? ANN : ERASED;
      if (!done) {
        Opened before = i == 0 ? null : i <= ERASING ? ANN : ERASED;
        assertThat(stores.name(person)).isIn(before, after);
        calls.get(i).accept(seal, person);
      }
      assertThat(stores.name(person)).isEqualTo(after);
    }
    assertThat(SealTest.actions(stores.varve, person))
        .containsExactly("HOLD", "LIFT", "ERASE", "DESTROY");
    assertThat(
            stores.postgres.admin(
                "SELECT subject FROM varve_seal.keys WHERE wrapped IS NOT NULL OR NOT scrubbed"))
        .isEmpty();
    return killed;
  }
}
