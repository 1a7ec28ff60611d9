package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Sender;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients of every role send lookups, swaps and slow functions until they have an answer, while
 * offers and answers are held up and lost, and copies arrive after the cause of a refusal has gone.
 */
class RandomOffersTest {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Set<String> OPEN = Set.of("unknown-outcome", "unavailable", "overloaded");

  private record Write(String key, String operations, Long attempt) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void noRefusedCopyCommitsNoSavedKeyIsRefusedAndEveryCallerIsAnswered(long seed) {
    Random random = new Random(seed);
    Rig rig = new Rig(seed, false, TransactorConfig.defaults());
    rig.a.commit("open", "{:claim/number \"C\" :claim/count 0}");
    Rig.Client client = rig.new Client(rig.peer);
    Rig.Client proxy = rig.new Client(rig.world.host("proxy", Role.PEER));
    Predicate<SimNetwork.Message> some =
        message -> message.rpc().equals(TxProtocol.SEND.name()) && random.nextInt(6) == 0;
    SimNetwork.Trap losing = rig.world.network().drop(some);
    Map<Write, CompletableFuture<TxResult>> calls = new LinkedHashMap<>();
    Map<Write, CompletableFuture<TxResult>> copies = new LinkedHashMap<>();
    Set<String> followsSaved = new HashSet<>();
    for (int i = 0; i < 60; i++) {
      SimNetwork.Trap held = rig.world.network().hold(some);
      String after = i > 0 && random.nextBoolean() ? "k" + (i - 1) : null;
      String operations =
          operations(rig, random) + (after == null ? "" : "{:db/id [:db/txKey \"" + after + "\"]}");
      Write write = new Write("k" + i, operations, random.nextBoolean() ? 0L : null);
      if (rig.logged(BuiltIns.TX_KEY).contains(after)) {
        followsSaved.add(write.key);
      }
      calls.put(write, settle(rig, client, sender(write, random), write));
      if (write.attempt != null) {
        rig.world.schedule(
            Duration.ofMillis(random.nextInt(30_000)),
            () -> copies.put(write, settle(rig, proxy, sender(write, random), write)));
      }
      rig.run(random.nextInt(400));
      held.disarm();
      rig.world.schedule(Duration.ofMillis(random.nextInt(20_000)), held::close);
      if (i == 30 && seed % 2 == 0) {
        rig.a.host.kill();
        rig.failOver();
      }
    }
    losing.close();
    for (int i = 0; i < 12; i++) {
      client.send("flip-" + i, "{:claim/number \"C\" :claim/count " + i % 2 + "}");
      rig.run(10_000);
    }

    List<Object> saved = rig.logged(BuiltIns.TX_KEY);
    assertThat(saved).doesNotHaveDuplicates();
    Set<String> refusals = new HashSet<>();
    for (Map<Write, CompletableFuture<TxResult>> all : List.of(calls, copies)) {
      all.forEach((write, call) -> {
        assertThat(call).as(write.key).isDone();
        String outcome = rig.outcome(call);
        if (saved.contains(write.key)) {
          assertThat(outcome).as(write.key).isEqualTo("t=" + (saved.indexOf(write.key) + 1));
        } else {
          assertThat(outcome)
              .as(write.key)
              .isIn("cas", "check", "forbidden", "lookup", "refused-before");
          assertThat(outcome.equals("lookup") && followsSaved.contains(write.key))
              .as(write.key)
              .isFalse();
          refusals.add(outcome);
        }
      });
    }
    assertThat(refusals).hasSizeGreaterThan(2);
  }

  private static Sender sender(Write write, Random random) {
    return Rig.sender(random.nextBoolean() ? Rig.ADMIN : null, write.attempt);
  }

  private static String operations(Rig rig, Random random) {
    int wanted = random.nextInt(2);
    Duration work = Duration.ofMillis(random.nextInt(8) == 0 ? 6000 : 0);
    boolean forbids = random.nextBoolean();
    return switch (random.nextInt(4)) {
      case 0 -> "[:db/cas [:claim/number \"C\"] :claim/count %d %d]".formatted(wanted, 1 - wanted);
      case 1 -> "[:db/add :claim/text :db/index %s]".formatted(wanted == 1);
      case 2 ->
          Scripted.call(db -> {
            Host host = rig.b.transactor.active() ? rig.b.host : rig.a.host;
            host.await(host.delay(work));
            if (Scripted.count(db) != wanted) {
              throw new VarveException(
                  forbids ? ErrorCode.FORBIDDEN : ErrorCode.TIMEOUT, "not now");
            }
            return List.of();
          });
      default -> "";
    };
  }

  private static CompletableFuture<TxResult> settle(
      Rig rig, Rig.Client client, Sender sender, Write write) {
    return client
        .send(sender, write.key, write.operations, LIMIT)
        .exceptionallyCompose(failure ->
            OPEN.contains(VarveException.from(failure).code().label())
                ? rig.peer
                    .delay(Duration.ofMillis(Long.parseLong(write.key.substring(1))))
                    .thenCompose(_ -> settle(rig, client, sender, write))
                : CompletableFuture.failedFuture(failure));
  }
}
