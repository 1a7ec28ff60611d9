package dev.varve.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StrandTest {
  private final Host host = new LocalNetwork().host("a", Role.PEER, new Address("a", 1), null);
  private final Loop strand = host.newStrand("test");

  @AfterEach
  void close() {
    host.close();
  }

  @Test
  void aTaskThatMayBlockNeverGetsABorrowedThread() {
    CompletableFuture<Thread> ran = new CompletableFuture<>();
    strand.execute(() -> strand.executeBlocking(() -> ran.complete(Thread.currentThread())));
    assertThat(ran.join()).isNotSameAs(Thread.currentThread());
  }

  @Test
  void anIdleStrandRunsATaskAtOnceAndItsOwnTasksAfterIt() {
    List<String> order = new ArrayList<>();
    strand.execute(() -> {
      strand.execute(() -> order.add("inner"));
      order.add("outer");
      throw new IllegalStateException("a failure stops nothing");
    });
    strand.close();
    strand.execute(() -> order.add("late"));
    assertThat(order).containsExactly("outer", "inner");
  }

  @Test
  void tasksFromManyThreadsRunOneAtATimeInEachThreadsOrder() {
    List<List<Integer>> seen = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int[] total = {0};
    List<CompletableFuture<Unit>> givers = new ArrayList<>();
    for (List<Integer> mine : seen) {
      givers.add(
          host.spawnHeavy(
              "giver",
              () -> {
                IntStream.range(0, 50_000)
                    .forEach(i ->
                        strand.execute(() -> {
                          mine.add(i);
                          total[0]++;
                        }));
                return Unit.UNIT;
              }));
    }
    int run = host.await(Unit.all(givers).thenApplyAsync(_ -> total[0], strand));
    assertThat(run).isEqualTo(150_000);
    assertThat(seen).allSatisfy(mine -> assertThat(mine).hasSize(50_000).isSorted());
  }
}
