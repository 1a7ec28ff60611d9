package dev.varve.segments;

import static dev.varve.segments.SegmentWorld.key;
import static dev.varve.segments.SegmentWorld.metric;
import static dev.varve.storage.SegmentReader.Priority.SCAN;
import static dev.varve.storage.SegmentReader.Priority.SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.SegmentProtocol;
import dev.varve.storage.segment.SegmentProtocol.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work that a reader causes while keepers are slow. They answer every range with no blocks. */
class SlowKeeperTest {
  private static final SegmentId ID = SegmentWorld.id(1, 0);

  private final SegmentWorld w = new SegmentWorld(1, 3);
  private final List<String> owners = w.owners(ID);
  private final List<CompletableFuture<?>> reads = new ArrayList<>();
  private final List<Duration> waits = new ArrayList<>();
  private final List<ErrorCode> failures = new ArrayList<>();
  private int messages;
  private int ranges;
  private int serial;

  /** Makes a keeper serve one message at a time, and take so long for each range. */
  private void slow(String keeper, Duration aRange) {
    var host = w.hosts.get(keeper);
    long[] freeNs = {host.nowNs()};
    Answer nothing = new Answer(SegmentProtocol.Outcome.COMPLETE, false, 0, new byte[0]);
    host.network()
        .serve(
            SegmentProtocol.READ,
            (_, read) -> {
              int count = read.ranges().size();
              messages += Math.min(1, count);
              ranges += count;
              freeNs[0] = Math.max(freeNs[0], host.nowNs()) + count * aRange.toNanos();
              var answers =
                  new SegmentProtocol.Answers(
                      RefReader.Ref.ABSENT, Collections.nCopies(count, nothing));
              return host.delay(Duration.ofNanos(count == 0 ? 0 : freeNs[0] - host.nowNs()))
                  .thenApply(_ -> answers);
            });
  }

  private CompletableFuture<?> read(int count, Priority priority) {
    List<BlockRequest> requests =
        IntStream.range(0, count)
            .mapToObj(_ -> new BlockRequest(ID, key(serial++), SegmentWorld.LAST, 0, 256 << 10))
            .toList();
    Duration start = w.world.elapsed();
    reads.add(
        w.client
            .read(requests, priority)
            .handle((_, failure) -> {
              waits.add(w.world.elapsed().minus(start));
              return failure != null && failures.add(VarveException.from(failure).code());
            }));
    return reads.getLast();
  }

  /** Offers a thousand small reads a second, and waits for them all. */
  private void offer(int seconds) {
    for (int i = 0; i < 1000 * seconds; i++) {
      read(1, SHORT);
      w.world.runFor(Duration.ofMillis(1));
    }
    finish();
  }

  private void finish() {
    w.world.await(Unit.all(reads));
    w.world.runFor(Duration.ofSeconds(10));
  }

  private Duration percentile(int percent) {
    return waits.stream().sorted().toList().get((waits.size() - 1) * percent / 100);
  }

  @Test
  void readsGoAroundOneKeeperThatIsSlowButAnswers() {
    owners.forEach(keeper -> slow(keeper, Duration.ofNanos(100_000)));
    slow(owners.getFirst(), Duration.ofMillis(5));
    offer(10);

    assertThat(failures).isEmpty();
    assertThat(percentile(100)).isLessThan(Duration.ofSeconds(1));
    assertThat(ranges).isLessThan(11_500);
  }

  @Test
  void whenAllAreTooSlowTheExcessIsRefusedAndCostsThemNothing() {
    owners.forEach(keeper -> slow(keeper, Duration.ofMillis(10)));
    offer(20);

    int answered = reads.size() - failures.size();
    assertThat(failures).containsOnly(ErrorCode.OVERLOADED);
    assertThat(answered).as("of the 6,000 that the keepers can serve").isGreaterThan(5500);
    assertThat(ranges).isLessThan(answered * 11 / 10);
    assertThat(percentile(100)).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void aSmallReadOvertakesLargeReadsAndScans() {
    owners.forEach(keeper -> slow(keeper, Duration.ofNanos(200_000)));
    read(30_000, SHORT);
    IntStream.range(0, 1000).forEach(_ -> read(1, SCAN));
    w.world.runFor(Duration.ofMillis(500));

    w.world.await(read(3, SHORT));
    assertThat(waits.getLast()).isLessThan(Duration.ofMillis(300));
    finish();
    assertThat(failures).isEmpty();
    assertThat(ranges).isLessThan(34_000);
  }

  @Test
  void whatWaitsIsBoundedInBytesAndBulkReadsLeaveRoomForSmallOnes() {
    owners.forEach(keeper -> slow(keeper, Duration.ofNanos(100_000)));
    IntStream.range(0, 20).forEach(_ -> read(10_000, SHORT));

    assertThat(failures).hasSizeGreaterThan(10).containsOnly(ErrorCode.OVERLOADED);
    assertThat(metric(w.indexer, "segment_client_refusals")).isEqualTo(10_000.0 * failures.size());
    int refused = failures.size();
    read(3, SHORT);
    finish();
    w.world.await(read(10_000, SHORT));
    assertThat(failures).hasSize(refused);
  }

  @Test
  void aBurstThatCannotBeServedInTimeIsCutOffAtSixSecondsAndNeverSent() {
    owners.forEach(keeper -> slow(keeper, Duration.ofMillis(10)));
    IntStream.range(0, 5000).forEach(_ -> read(1, SHORT));
    finish();

    assertThat(failures).containsOnly(ErrorCode.OVERLOADED);
    assertThat(percentile(100)).isLessThan(Duration.ofSeconds(7));
    assertThat(ranges).isLessThan((reads.size() - failures.size()) * 11 / 10);
  }

  @Test
  void aReadThatEveryOwnerShedsIsSoonRefusedAndNotSentOnAndOn() {
    for (String keeper : owners) {
      w.hosts
          .get(keeper)
          .network()
          .serve(
              SegmentProtocol.READ,
              (_, _) -> {
                messages++;
                throw new VarveException(ErrorCode.OVERLOADED, "too many reads are waiting");
              });
    }
    read(1, SHORT);
    finish();

    assertThat(failures).containsExactly(ErrorCode.OVERLOADED);
    assertThat(messages).isEqualTo(9);
    assertThat(percentile(100)).isBetween(Duration.ofMillis(150), Duration.ofSeconds(1));
  }
}
