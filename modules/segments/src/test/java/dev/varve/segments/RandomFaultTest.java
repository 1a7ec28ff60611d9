package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Reads, puts and deletes under random faults and changes of keepers. A read may be refused but is
 * never wrong, and once the faults stop every segment ends up on exactly its owners.
 */
class RandomFaultTest {
  private static final SegmentConfig BRISK = brisk();

  private static SegmentConfig brisk() {
    SegmentConfig config = SegmentWorld.reading(4000, 4, 64, 1500);
    config = Parts.with(config, "repairPause", Duration.ofSeconds(5));
    config = Parts.with(config, "standInAfter", Duration.ofSeconds(3));
    return Parts.with(config, "scrubPause", Duration.ofSeconds(5));
  }

  @Test
  void noSeedLosesASegment() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      try {
        new Trial(seed).run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void aSeedReplays() {
    assertThat(new Trial(1).run()).isEqualTo(new Trial(1).run());
  }

  private static final class Trial {
    private final SegmentWorld w;
    private final RandomGenerator random;
    private final List<SegmentId> live;
    private boolean stopping;
    private int nextJob = 100;
    private int reads;

    Trial(long seed) {
      w = new SegmentWorld(seed, 3 + (int) (seed % 4), BRISK);
      random = w.world.random();
      live = new ArrayList<>(w.fill(15));
    }

    long run() {
      w.world.network().reorder(true);
      SegmentClient reader = new SegmentClient(w.world.host("peer", Role.PEER), w.cluster, w.refs);
      var load =
          List.of(repeat(() -> read(reader)), repeat(() -> read(reader)), repeat(this::write));
      for (int round = 0; round < 3; round++) {
        destroyOneCopy();
        IntStream.range(0, 8).forEach(_ -> disturb());
        recover();
      }
      stopping = true;
      w.world.await(Unit.all(load));
      w.world.runFor(Duration.ofSeconds(30));
      w.checkPlacement();
      live.forEach(id -> w.check(reader, id));
      assertThat(w.admin.list().all()).noneMatch(Keepers.Keeper::draining);
      assertThat(w.world.await(w.client.fullyCopied(live))).isTrue();
      assertThat(reads).isGreaterThan(200);
      return w.world.traceHash();
    }

    private CompletableFuture<Unit> repeat(Runnable action) {
      return w.world.spawn(() -> {
        while (!stopping) {
          try {
            action.run();
          } catch (VarveException e) {
            assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
          }
          w.world.await(w.indexer.delay(Duration.ofMillis(random.nextInt(300))));
        }
        return Unit.UNIT;
      });
    }

    private void read(SegmentReader reader) {
      List<BlockRequest> requests = new ArrayList<>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        int from = random.nextInt(200);
        requests.add(
            new BlockRequest(
                pick(live),
                SegmentWorld.key(from),
                SegmentWorld.key(from + random.nextInt(200)),
                random.nextInt(3),
                1 << 20));
      }
      w.check(reader, requests, pick(List.of(Priority.values())));
      reads++;
    }

    private void write() {
      if (random.nextInt(8) == 0) {
        live.add(w.put(nextJob++, random.nextInt(20)));
      } else if (random.nextInt(16) == 0) {
        SegmentId doomed = w.put(nextJob++, random.nextInt(20));
        w.model.delete(List.of(doomed.job()));
        w.world.await(w.client.delete(List.of(doomed.job())));
      }
    }

    /** Takes at most one copy of each segment. The faults until the next recovery take none. */
    private void destroyOneCopy() {
      String name = pick(List.copyOf(w.hosts.keySet()));
      SimDisk disk = w.world.disk(name);
      if (random.nextBoolean()) {
        w.hosts.get(name).kill();
        disk.wipe();
        w.start(name);
      } else {
        disk.files()
            .forEach((path, size) -> {
              if (size > 0 && random.nextBoolean()) {
                disk.flipByte(path, random.nextInt(size));
              }
            });
      }
    }

    private void disturb() {
      String name = pick(List.copyOf(w.hosts.keySet()));
      SimHost host = w.hosts.get(name);
      switch (random.nextInt(10)) {
        case 0 -> host.kill();
        case 1 -> host.powerLoss();
        case 2 -> host.pause();
        case 3 -> w.world.network().isolate(name);
        case 4 -> w.world.network().loss(0.05);
        case 5 -> w.world.disk(name).failSyncs(2);
        case 6, 7 -> drain(name);
        case 8 -> add("n" + w.hosts.size());
        default -> w.start(name);
      }
      w.world.runFor(Duration.ofMillis(random.nextInt(2000)));
    }

    private void add(String name) {
      try {
        w.add(name);
      } catch (VarveException probeLost) {
        assertThat(probeLost.code()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }

    private void drain(String name) {
      Keepers keepers = w.admin.list();
      if (keepers.named(name).isPresent() && keepers.takers(0).count() > 3) {
        w.admin.drain(name);
      }
    }

    private void recover() {
      w.world.network().heal();
      w.world.network().loss(0);
      for (String name : List.copyOf(w.hosts.keySet())) {
        w.hosts.get(name).resume();
        if (!w.hosts.get(name).alive()) {
          w.start(name);
        }
      }
      w.world.runFor(Duration.ofSeconds(25));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
