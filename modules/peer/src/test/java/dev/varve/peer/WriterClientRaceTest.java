package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Sender;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterClient;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Timer;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.tx.protocol.TxProtocol;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Runs on real threads, since a simulated one never stops between two statements. */
class WriterClientRaceTest {
  private static final Address WRITER = new Address("a", 1);
  private static final Cluster CLUSTER =
      new Cluster(
          new UUID(0, 1),
          List.of(new Cluster.Node("a", Role.TRANSACTOR, WRITER, WRITER, false, false)));

  private final List<CompletableFuture<?>> attempts = new CopyOnWriteArrayList<>();
  private final AtomicLong nowNs = new AtomicLong();
  private final Random random = new Random(1);
  private volatile Runnable timer = () -> {};
  private volatile boolean heapIsFull;

  @Test
  void aTimerThatRacesWithARefusalDoesNotSendTheRequestAgain() throws InterruptedException {
    WriterClient client = new WriterClient(host(), CLUSTER);
    for (int round = 0; round < 2000; round++) {
      attempts.clear();
      CompletableFuture<TxResult> answer =
          client.transact(TxRequest.of(List.of()).withKey("k"), null, Duration.ofDays(10_000));
      // That sets the timer which sends it again.
      attempts.removeFirst().completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, "no"));
      Thread timers =
          Thread.ofPlatform()
              .start(() -> {
                while (!answer.isDone()) {
                  timer.run();
                }
              });
      while (attempts.isEmpty()) {
        LockSupport.parkNanos(1000);
      }
      attempts.getFirst().completeExceptionally(VarveException.invalid("refused"));
      timers.join();
      assertThat(VarveException.from(answer.exceptionNow()).code()).isEqualTo(ErrorCode.INVALID);
      assertThat(attempts).as("attempts in round %d", round).hasSize(1);
    }
  }

  @Test
  void anInterruptedWriteHasAnUnknownOutcomeAndIsNotSentAgain() {
    WriterClient client = new WriterClient(host(), CLUSTER);
    TxRequest request = TxRequest.of(List.of()).withKey("k");
    assertThatThrownBy(() -> client.transactAndWait(Sender.SELF, request, Duration.ofDays(10_000)))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME))
        .hasMessageContaining("\"k\"");
    attempts.getFirst().completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, "gone"));
    for (int i = 0; i < 10; i++) {
      timer.run();
    }
    assertThat(attempts).hasSize(1);
  }

  @Test
  void aWriteEndsInTimeWhileThePeersTimersAreBusy() {
    CompletableFuture<Boolean> free = new CompletableFuture<>();
    try (Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
        WriterClient client = new WriterClient(host, CLUSTER)) {
      host.schedule(Duration.ZERO, free::join);

      assertThat(client.transact(TxRequest.of(List.of()), null, Duration.ofMillis(100)))
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withCauseInstanceOf(VarveException.class);
      free.complete(true);
    }
  }

  @Test
  void writesAreSentAfterOneRanOutOfMemory() {
    WriterClient client = new WriterClient(host(), CLUSTER);
    Duration patient = Duration.ofDays(10_000);
    TxRequest request = TxRequest.of(List.of());
    heapIsFull = true;
    assertThat(client.transact(request.withKey("a"), null, patient).exceptionNow())
        .extracting(failure -> VarveException.from(failure).code())
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    heapIsFull = false;
    client.transact(request.withKey("b"), null, patient);
    assertThat(attempts).hasSize(1);
  }

  /** A second passes whenever its clock is read, so no rest is long enough to hide the race. */
  private Host host() {
    Network network =
        fake(
            Network.class,
            (_, _, arguments) -> {
              if (heapIsFull) {
                throw new OutOfMemoryError("as if");
              }
              CompletableFuture<?> reply = new CompletableFuture<>();
              if (arguments[1].equals(TxProtocol.SEND)) {
                attempts.add(reply);
              }
              return reply;
            });
    return fake(
        Host.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "nowNs" -> nowNs.addAndGet(1_000_000_000);
              case "await" -> throw new VarveException(ErrorCode.TIMEOUT, "interrupted");
              case "random" -> random;
              case "network" -> network;
              case "newLoop" -> fake(Loop.class, (_, _, _) -> (Timer) () -> {});
              case "schedule", "scheduleSurely" -> {
                timer = (Runnable) arguments[1];
                yield (Timer) () -> {};
              }
              case "shared" -> ((Supplier<?>) arguments[1]).get();
              case "metrics" -> new Metrics();
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
