package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Scan;
import dev.varve.model.TxResult;
import dev.varve.transactor.DistantSegments;
import dev.varve.transactor.Rig;
import dev.varve.transactor.Scripted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that the serial stage cannot judge from memory, on a writer far from its storage. */
class MissedTurnsTest {
  private static final int TASKS = 200;
  private static final String BUMP = "{:claim/number \"C\" :claim/count %s}";

  private final Rig rig = new Rig();
  private final DistantSegments storage = new DistantSegments(rig.peer, rig.segments);
  private final Rig.Node writer;
  private int writes;

  MissedTurnsTest() {
    rig.b.host.kill();
    rig.startIndexer();
    rig.a.commit(
        "more schema",
        """
        {:db/ident :task/due :db/valueType :long :db/cardinality :one :db/index true}
        {:db/ident :task/party :db/valueType :ref :db/cardinality :one}
        {:db/ident :task/share :db/valueType :tuple :db/cardinality :one
         :db/tupleTypes [:db.type/ref :db.type/long]}
        """);
    rig.a.commit("parties", BUMP.formatted(0) + "{:claim/number \"P\"} {:claim/number \"Q\"}");
    rig.a.commit("tasks", each(TASKS, "{:task/due # :task/share [[:claim/number \"C\"] #]}"));
    rig.a.commit("of P", each(40_000, "{:task/party [:claim/number \"P\"]}"));
    rig.a.commit("of Q", each(40_000, "{:task/party [:claim/number \"Q\"]}"));
    rig.run(5000);
    rig.a.host.kill();
    rig.log.expireLease();
    storage.roundTrip = Duration.ofMillis(2);
    writer = rig.new Node("a", storage, RunConfig.defaults());
    writer.awaitWriting();
    rig.run(5000);
    writer.commit("warm", BUMP.formatted(-1));
  }

  @Test
  void callersWhoEachDeleteTheOldestTaskAllGetOne() {
    String call = Scripted.call(MissedTurnsTest::deleteOldest);
    List<CompletableFuture<TxResult>> calls =
        IntStream.range(0, 16).mapToObj(i -> writer.send("take " + i, call)).toList();
    assertThat(longestWaitBeside(calls, () -> BUMP.formatted(writes))).isLessThan(100);
    assertThat(calls)
        .map(reply -> reply.join().t())
        .map(t -> rig.log.frames().get((int) (t - 1)).datoms().getFirst().v())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 16).mapToObj(i -> (Object) (long) i).toList());
  }

  @Test
  void partiesThatKeepGainingRefsAreDeletedWithAllOfThem() {
    storage.roundTrip = Duration.ofMillis(200);
    long p = Long.parseLong(id("P"));
    List<CompletableFuture<TxResult>> calls =
        List.of(
            writer.send("P", "[:db/retractEntity " + p + "]"),
            writer.send("Q", "[:db/retractEntity " + id("Q") + "]"));
    int before = rig.log.frames().size();
    assertThat(longestWaitBeside(calls, () -> "{:task/party " + p + "}")).isLessThan(100);
    long t = calls.getFirst().join().t();
    long added = t - 1 - before - (calls.getLast().join().t() < t ? 1 : 0);
    assertThat(added).isGreaterThan(10);
    assertThat(rig.log.frames().get((int) (t - 1)).datoms())
        .filteredOn(fact -> fact.v().equals(p))
        .hasSize(40_000 + (int) added);
    assertThat(writer.figure("transactor_sent_back")).isBetween(2L, 6L);
  }

  @Test
  void aSlowFunctionThatIsAlwaysOvertakenIsToldSoAndHoldsUpNobody() {
    String call =
        Scripted.call(db -> {
          long count = Scripted.count(db);
          writer.host.await(writer.host.delay(Duration.ofMillis(300)));
          return List.of(List.of("db/add", List.of("claim/number", "P"), "claim/count", count));
        });
    CompletableFuture<TxResult> slow = writer.send("slow", call);
    assertThat(longestWaitBeside(List.of(slow), () -> BUMP.formatted(writes))).isLessThan(100);
    assertThat(rig.outcome(slow)).isEqualTo("overloaded");

    CompletableFuture<TxResult> again = writer.send("slow", call);
    assertThat(longestWaitBeside(List.of(again), () -> "{:claim/count 1}")).isLessThan(100);
    assertThat(rig.outcome(again)).startsWith("t=");
  }

  private String id(String number) {
    return String.valueOf(
        writer
            .commit("id " + number, "{:db/id \"it\" :claim/number \"" + number + "\"}")
            .tempids()
            .get("it"));
  }

  private static List<?> deleteOldest(Db db) {
    long oldest = db.scan(Scan.range(db.attribute("task/due").id(), null, null)).next().e();
    return List.of(List.of("db/retractEntity", oldest));
  }

  /** Writes every 10 ms until some calls have ended. Returns the longest wait, in milliseconds. */
  private long longestWaitBeside(List<CompletableFuture<TxResult>> calls, Supplier<String> write) {
    List<CompletableFuture<Long>> waits = new ArrayList<>();
    while (!calls.stream().allMatch(CompletableFuture::isDone)) {
      Duration sent = rig.world.elapsed();
      waits.add(
          writer
              .send("beside " + ++writes, write.get())
              .thenApply(_ -> rig.world.elapsed().minus(sent).toMillis()));
      rig.run(10);
    }
    return waits.stream().mapToLong(rig.world::await).max().orElseThrow();
  }

  private static String each(int count, String operation) {
    return IntStream.range(0, count)
        .mapToObj(i -> operation.replace("#", "" + i))
        .collect(Collectors.joining());
  }
}
