package dev.varve.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Call;
import dev.varve.faults.check.Entry;
import dev.varve.faults.check.Moment;
import dev.varve.faults.check.Outcome;
import dev.varve.model.TxRequest;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The harness against a peer that misbehaves. */
class HarnessTest {
  private static final int TICKS = 500;

  private final Subjects subjects = Subjects.of(1, 100);
  private final StandardLoad load = subjects.load();

  @Test
  void aHungCallIsReportedOnceWithItsStack(@TempDir Path dir) throws InterruptedException {
    Recorder recorder = new Recorder(subjects, _ -> {}, 0);
    Hangs hangs = new Hangs(recorder, Duration.ZERO, dir.resolve("calls"));
    Stub peer = new Stub(new CompletableFuture<>(), new CompletableFuture<>());
    Thread caller =
        Thread.startVirtualThread(
            () -> recorder.read(peer, "0", Listings.WORKLIST, new Moment.Newest()));
    peer.asked().join();
    hangs.look();
    hangs.look();
    peer.rows().complete(List.of());
    caller.join();

    assertThat(hangs.failures()).singleElement().asString().contains("#" + caller.threadId());
    assertThat(dir.resolve("calls.threads-1")).content().contains("Stub.query");
    assertThat(recorder.waitingLongerThan(Duration.ZERO)).isEmpty();
  }

  @Test
  void aPeerThatStaysSlowHasNotRecovered() {
    assertThat(recovers(List.of(10), List.of(290))).isTrue();
    assertThat(recovers(List.of(10), List.of())).as("a silent one").isFalse();
    assertThat(recovers(List.of(400, 400, 400), List.of(900, 900, 900))).as("all slow").isTrue();
    assertThat(recovers(List.of(400, 10), List.of(900, 900, 900))).isFalse();
    assertThat(recovers(List.of(400, 10), List.of(900, 900, 290))).isTrue();
  }

  /** Takes the milliseconds of each of two peers' probes, after which they fail. */
  private static boolean recovers(List<Integer> first, List<Integer> second) {
    Map<String, Queue<Integer>> left =
        Map.of("a", new ArrayDeque<>(first), "b", new ArrayDeque<>(second));
    Probes probes = new Probes(List.of("a", "b"));
    return IntStream.range(0, 5)
        .anyMatch(_ ->
            probes.round(peer ->
                Optional.ofNullable(left.get(peer)).map(Queue::poll).map(Duration::ofMillis)));
  }

  @Test
  void aWorklistMustHaveTheRightClaimsInOrderWithTheirValues() {
    List<List<Object>> rows = new ArrayList<>();
    for (String number : load.reports().worklist(0, load.reports().after(TICKS))) {
      rows.add(row(number, load.schedule().version(Claim.parse(number), TICKS)));
    }
    assertThat(isAccepted(rows)).isTrue();
    assertThat(isAccepted(rows.subList(1, rows.size()))).isFalse();
    assertThat(isAccepted(rows.reversed())).isFalse();

    int checked = TICKS % rows.size();
    List<List<Object>> mixed = new ArrayList<>(rows);
    String number = (String) rows.get(checked).getFirst();
    int version = load.schedule().version(Claim.parse(number), TICKS);
    mixed.set(checked, List.of(number, Map.of("claim/version", version)));
    assertThat(isAccepted(mixed)).isFalse();
    mixed.set(checked, row(number, version + 1));
    assertThat(isAccepted(mixed)).isFalse();
  }

  private List<Object> row(String number, int version) {
    Map<String, Object> view = load.stories().view(Claim.parse(number), version);
    view.keySet().retainAll(List.of("claim/version", "claim/dueAt", "claim/outstanding"));
    return List.of(number, view);
  }

  private boolean isAccepted(List<?> rows) {
    List<Entry> log = LongStream.range(0, TICKS).mapToObj(this::entry).toList();
    Stub peer = new Stub(new CompletableFuture<>(), CompletableFuture.completedFuture(rows));
    Call.Read read =
        new Recorder(subjects, _ -> {}, 0).read(peer, "0", Listings.WORKLIST, new Moment.Newest());
    long expected =
        new Listings(load, log)
            .expected(read, number -> load.schedule().version(Claim.parse(number), TICKS));
    return read.answer() instanceof Answer.Found found
        && found.whole()
        && found.value() == expected;
  }

  private Entry entry(long tick) {
    Write write = load.schedule().at(tick);
    return new Entry(
        tick + 1, tick, "", write.claim().number(), write.version() - 1L, write.version(), 0);
  }

  private record Stub(CompletableFuture<Boolean> asked, CompletableFuture<List<?>> rows)
      implements Target {
    @Override
    public Reply query(String edn, Object argument, Basis basis) {
      asked.complete(true);
      return new Reply(TICKS, rows.join());
    }

    @Override
    public String name() {
      return "stub";
    }

    @Override
    public Outcome transact(TxRequest request, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Reply pull(Object pattern, Object entity, Basis basis) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Reply history(Object entity, String attribute, Basis basis) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isBusy() {
      return false;
    }

    @Override
    public void close() {}
  }
}
