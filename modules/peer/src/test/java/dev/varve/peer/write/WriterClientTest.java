package dev.varve.peer.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Sender;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.protocol.TxProtocol;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterClientTest {
  private static final TxResult SAVED = new TxResult(1, 1, Map.of());
  private static final TxProtocol.Ticket TICKET = new TxProtocol.Ticket(1, 1);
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
  void aFailureThatMayHaveFollowedTheCommitLeavesTheOutcomeOpen() {
    for (ErrorCode code :
        List.of(ErrorCode.INTERNAL, ErrorCode.CORRUPT, ErrorCode.GONE, ErrorCode.NOT_READY)) {
      answer("a", () -> refusal(code), true);
      assertFails(ErrorCode.UNKNOWN_OUTCOME);
    }
  }

  @Test
  void soDoesAHeapThatFillsAsTheRequestLeaves() {
    answer("a", CompletableFuture::new, true);
    WriterClient starved =
        watchedBy((_, rpc) -> {
          if (rpc.equals(TxProtocol.SEND)) {
            throw new StackOverflowError("stands for any error, since JUnit ends at a full heap");
          }
        });
    assertThatThrownBy(() -> world.await(starved.transact(TxRequest.of(List.of()), null, TIMEOUT)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void noHailWaitsBehindALargeRequest() {
    answer("a", () -> CompletableFuture.completedFuture(SAVED), true);
    Map<Object, String> ways = new HashMap<>();
    TxRequest large = TxRequest.of(List.of(Map.of("db/doc", "x".repeat(1 << 20))));
    world.await(watchedBy((way, rpc) -> ways.put(rpc, way)).transact(large, null, TIMEOUT));
    assertThat(ways)
        .containsEntry(TxProtocol.HAIL, "call")
        .containsEntry(TxProtocol.SEND, "callApart");
  }

  /** Makes a client whose network tells of each call that it has made, and by which method. */
  private WriterClient watchedBy(BiConsumer<String, Object> called) {
    Host host = world.host("watched", Role.PEER, new Address("watched", 1));
    ClassLoader loader = Host.class.getClassLoader();
    Object network =
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {Network.class},
            (_, method, given) -> {
              Object result = method.invoke(host.network(), given);
              if (method.getName().startsWith("call")) {
                called.accept(method.getName(), given[1]);
              }
              return result;
            });
    return new WriterClient(
        (Host)
            Proxy.newProxyInstance(
                loader,
                new Class<?>[] {Host.class},
                (_, method, given) ->
                    method.getName().equals("network") ? network : method.invoke(host, given)),
        cluster);
  }

  /** Reads wait for what is noted, so they could be refused over a write that nobody knows of. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteIsNotedOnlyAsItsCallerIsTold(boolean blocks) {
    answer("a", () -> CompletableFuture.completedFuture(SAVED), true);
    Host host = world.host("noting", Role.PEER, new Address("noting", 1));
    List<Long> noted = new ArrayList<>();
    WriterClient noting = new WriterClient(host, cluster, noted::add);
    TxRequest request = TxRequest.of(List.of());
    world.stalls(1, Duration.ofMillis(20));
    CompletableFuture<TxResult> told = new CompletableFuture<>();
    if (blocks) {
      host.spawn(() -> told.complete(noting.transactAndWait(Sender.SELF, request, TIMEOUT)));
    } else {
      noting.transactFor(Sender.SELF, request, TIMEOUT).thenAccept(told::complete);
    }
    world.runUntil(() -> told.isDone() || !noted.isEmpty());
    assertThat(told).isCompletedWithValue(SAVED);
    assertThat(noted).containsExactly(SAVED.t());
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
      Supplier<CompletableFuture<TxResult>> inDoubtThenRefusing =
          () -> keys.size() == before + 1 ? refusal(ErrorCode.UNKNOWN_OUTCOME) : refusal(code);
      answer("a", inDoubtThenRefusing, true);
      answer("b", inDoubtThenRefusing, true);
      assertFails(ErrorCode.UNKNOWN_OUTCOME);
    }
  }

  @Test
  void aConflictSettlesAnUnansweredAttempt() {
    ConflictException conflict =
        new ConflictException(
            "refused",
            new ConflictException.Detail(ConflictException.Reason.CAS, List.of(), 1L, 2L));
    answer(
        "a",
        () ->
            keys.size() == 1
                ? refusal(ErrorCode.UNKNOWN_OUTCOME)
                : CompletableFuture.failedFuture(conflict),
        true);
    assertFails(ErrorCode.CONFLICT);
  }

  @Test
  void requestsThatAreHandedBackAreSentAgainAheadOfNewOnes() {
    answer("a", () -> CompletableFuture.completedFuture(SAVED), true);
    List<String> sent = IntStream.range(0, 200).mapToObj(i -> "k" + i).toList();
    for (String key : sent) {
      client.transact(TxRequest.of(List.of()).withKey(key), null, TIMEOUT);
      world.runFor(Duration.ofNanos(50_000));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(keys).isEqualTo(sent);
  }

  @Test
  void aSlowWriterIsSentARequestOnce() {
    answer("a", CompletableFuture::new, true);
    assertFails(ErrorCode.UNKNOWN_OUTCOME);
    assertThat(keys).hasSize(1);
  }

  @Test
  void aWriterThatFailsEverythingGetsFewResendsAndTheBacklogDrainsOnceItIsWell() {
    Duration trouble = Duration.ofSeconds(3);
    answer(
        "a",
        () ->
            world.elapsed().compareTo(trouble) < 0
                ? refusal(ErrorCode.UNAVAILABLE)
                : CompletableFuture.completedFuture(SAVED),
        true);
    List<CompletableFuture<TxResult>> writes =
        IntStream.range(0, 1000)
            .mapToObj(_ -> client.transact(TxRequest.of(List.of()), null, TIMEOUT))
            .toList();

    world.runFor(trouble);
    assertThat(keys.size()).isLessThan(1300);

    world.runFor(Duration.ofMillis(300));
    assertThat(writes).allMatch(write -> SAVED.equals(write.getNow(null)));
  }

  @Test
  void aWriterThatIsBehindIsSentLittleMoreThanItSavesUntilItHasRoom() {
    Queue<CompletableFuture<TxResult>> admitted = new ArrayDeque<>();
    answer(
        "a",
        () -> {
          if (admitted.size() == 100) {
            return CompletableFuture.failedFuture(VarveException.shed(TxProtocol.WRITER_IS_BEHIND));
          }
          CompletableFuture<TxResult> reply = new CompletableFuture<>();
          admitted.add(reply);
          return reply;
        },
        true);
    List<CompletableFuture<TxResult>> writes = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      for (int i = 0; i < 10; i++) {
        writes.add(client.transact(TxRequest.of(List.of()), null, Duration.ofSeconds(2)));
      }
      world.runFor(Duration.ofMillis(5));
      admitted.remove().complete(SAVED);
    }
    assertThat(keys).hasSizeLessThan(1400);
    assertThat(writes)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeGreaterThan(5000)
        .allMatch(
            write -> VarveException.from(write.exceptionNow()).code() == ErrorCode.OVERLOADED);

    for (int step = 0; step < 200; step++) {
      world.runFor(Duration.ofMillis(5));
      while (!admitted.isEmpty()) {
        admitted.remove().complete(SAVED);
      }
    }
    assertThat(writes).allMatch(CompletableFuture::isDone);
  }

  @Test
  void aNewWriterIsSentAFewWritesAtFirstAndSoonAllIfItIsQuick() {
    List<CompletableFuture<TxResult>> admitted = new ArrayList<>();
    answer(
        "a",
        () -> {
          admitted.add(new CompletableFuture<>());
          return admitted.getLast();
        },
        true);
    for (int i = 0; i < 1000; i++) {
      client.transact(TxRequest.of(List.of()), null, TIMEOUT);
    }
    world.runFor(Duration.ofMillis(100));
    assertThat(keys).hasSize(16);

    for (int trips = 0; trips < 5; trips++) {
      admitted.forEach(reply -> reply.complete(SAVED));
      world.runFor(Duration.ofMillis(10));
    }
    assertThat(keys).hasSize(1000);
  }

  @Test
  void aWriteWithNoKeyIsRefusedAtOnceWhileTheWriterIsBehind() {
    answer("a", WriterClientTest::behind, true);
    assertFails(ErrorCode.OVERLOADED);
    assertThat(client.transact(TxRequest.of(List.of()), null, TIMEOUT)).isCompletedExceptionally();
    assertThat(keys).hasSize(1);
  }

  @Test
  void anOldRefusalHoldsBackNoBurst() {
    answer("a", () -> keys.size() == 1 ? behind() : new CompletableFuture<>(), true);
    assertFails(ErrorCode.OVERLOADED);
    world.runFor(Duration.ofSeconds(15));
    for (int i = 0; i < 10_000; i++) {
      client.transact(TxRequest.of(List.of()), null, TIMEOUT);
    }
    world.runFor(Duration.ofMillis(100));
    assertThat(keys).hasSize(10_001);
  }

  @Test
  void aPatientCallersWriteIsNotPassedOverForAsLongAsAnOverloadLasts() {
    refuseOneInFive();
    assertFails(ErrorCode.OVERLOADED);
    client.transact(TxRequest.of(List.of()).withKey("patient"), null, Duration.ofMinutes(1));
    for (int i = 0; i < 2000; i++) {
      client.transact(TxRequest.of(List.of()).withKey("k" + i), null, TIMEOUT);
      world.runFor(Duration.ofMillis(1));
    }
    assertThat(keys).contains("patient").hasSizeLessThan(1000);
  }

  @Test
  void noOtherWriterIsSoughtWhileOneThatIsBehindAnswers() {
    refuseOneInFive();
    List<Object> calls = new ArrayList<>();
    WriterClient watched = watchedBy((_, rpc) -> calls.add(rpc));
    for (int i = 0; i < 5000; i++) {
      watched.transact(TxRequest.of(List.of()).withKey("k" + i), null, TIMEOUT);
      world.runFor(Duration.ofMillis(1));
    }
    assertThat(calls).filteredOn(TxProtocol.TICKET::equals).hasSizeLessThan(20);
  }

  private void refuseOneInFive() {
    Host timer = world.host("timer", Role.PEER);
    answer(
        "a",
        () ->
            keys.size() % 5 == 1
                ? behind()
                : timer.delay(Duration.ofMillis(20)).thenApply(_ -> SAVED),
        true);
  }

  private static CompletableFuture<TxResult> behind() {
    return CompletableFuture.failedFuture(VarveException.shed(TxProtocol.WRITER_IS_BEHIND));
  }

  @Test
  void aHeldWriteDoesNotCallItsCallersKeyUnsaved() {
    answer("a", WriterClientTest::behind, true);
    assertFails(ErrorCode.OVERLOADED);
    TxRequest keyed = TxRequest.of(List.of()).withKey("k");
    assertThatThrownBy(() -> world.await(client.transact(keyed, null, Duration.ofMillis(50))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_OUTCOME);
    assertThat(keys).hasSize(1);
  }

  @Test
  void aRefusalOfOneWriteHoldsBackNoOther() {
    answer("a", () -> refusal(ErrorCode.OVERLOADED), true);
    for (int i = 0; i < 100; i++) {
      assertFails(ErrorCode.OVERLOADED);
    }
    assertThat(world.elapsed()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void closingEndsEveryCall() {
    answer("a", CompletableFuture::new, true);
    CompletableFuture<TxResult> unanswered =
        client.transact(TxRequest.of(List.of()), null, TIMEOUT);
    world.runFor(Duration.ofMillis(100));
    client.close();
    assertThat(VarveException.from(unanswered.exceptionNow()).code())
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    assertFails(ErrorCode.UNAVAILABLE);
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
        TxProtocol.SEND,
        (_, sent) -> {
          TxProtocol.Offer offer = sent.offer();
          if (active && !offer.ticket().equals(TICKET)) {
            return CompletableFuture.completedFuture(new TxProtocol.Answer(TICKET, null, null));
          }
          keys.add(offer.submit().request().key());
          return reply
              .get()
              .handle((result, failure) -> {
                if (failure != null && !(failure instanceof ConflictException)) {
                  throw VarveException.from(failure);
                }
                return new TxProtocol.Answer(
                    TICKET,
                    result,
                    failure == null ? null : TxProtocol.Refusal.of(VarveException.from(failure)));
              });
        });
    network.serve(
        TxProtocol.TICKET,
        (_, _) ->
            active ? CompletableFuture.completedFuture(TICKET) : refusal(ErrorCode.UNAVAILABLE));
  }

  private static <T> CompletableFuture<T> refusal(ErrorCode code) {
    return CompletableFuture.failedFuture(new VarveException(code, "refused"));
  }

  private static Cluster.Node transactor(String name) {
    return new Cluster.Node(
        name, Role.TRANSACTOR, new Address(name, 1), new Address(name, 2), false, false);
  }
}
