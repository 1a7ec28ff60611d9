package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WriterClientTest {
  private static final TxResult SAVED = new TxResult(1, 1, Map.of());
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(new UUID(0, 1), List.of(transactor("a"), transactor("b")));
  private final WriterClient client =
      new WriterClient(world.host("peer", Role.PEER, new Address("peer", 1)), cluster);
  private final List<String> keys = new ArrayList<>();

  @Test
  void findsTheWriterBehindAStandby() {
    answer("a", () -> refusal(ErrorCode.UNAVAILABLE), false);
    answer("b", () -> CompletableFuture.completedFuture(SAVED), true);
    assertThat(send()).isEqualTo(SAVED);
  }

  @Test
  void resendsTheSameKeyWhenTheWriterFreezes() {
    answer("a", CompletableFuture::new, false);
    answer("b", () -> CompletableFuture.completedFuture(SAVED), true);
    assertThat(send()).isEqualTo(SAVED);
    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @Test
  void withNoWriterNothingWasSaved() {
    answer("a", () -> refusal(ErrorCode.UNAVAILABLE), false);
    assertFails(ErrorCode.UNAVAILABLE);
  }

  @Test
  void backPressureIsPassedOn() {
    answer("a", () -> refusal(ErrorCode.OVERLOADED), true);
    assertFails(ErrorCode.OVERLOADED);
  }

  @Test
  void afterAnUnansweredAttemptNoRefusalSaysNotSaved() {
    for (ErrorCode code : List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.INVALID)) {
      int before = keys.size();
      Supplier<CompletableFuture<TxResult>> silentThenRefusing =
          () -> keys.size() == before + 1 ? new CompletableFuture<>() : refusal(code);
      answer("a", silentThenRefusing, true);
      answer("b", silentThenRefusing, true);
      assertFails(ErrorCode.UNKNOWN_OUTCOME);
    }
  }

  private TxResult send() {
    return world.await(client.transact(TxRequest.of(List.of()), null, TIMEOUT));
  }

  private void assertFails(ErrorCode code) {
    assertThatThrownBy(this::send)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private void answer(String name, Supplier<CompletableFuture<TxResult>> reply, boolean active) {
    Network network = world.host(cluster.node(name)).network();
    network.serve(
        TxProtocol.TRANSACT,
        (_, submit) -> {
          keys.add(submit.request().key());
          return reply.get();
        });
    network.serve(
        TxProtocol.SYNC,
        (_, _) ->
            active
                ? CompletableFuture.completedFuture(Position.start(true))
                : refusal(ErrorCode.UNAVAILABLE));
  }

  private static <T> CompletableFuture<T> refusal(ErrorCode code) {
    return CompletableFuture.failedFuture(new VarveException(code, "refused"));
  }

  private static Cluster.Node transactor(String name) {
    return new Cluster.Node(
        name, Role.TRANSACTOR, new Address(name, 1), new Address(name, 2), false, false);
  }
}
