package dev.varve.quorum.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.quorum.Rig;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LeaseTest {
  enum Loss {
    KILLED,
    PAUSED,
    CUT_OFF,
    DEAF,
    MUTE
  }

  private static final List<String> NODES = List.of("s1", "s2", "s3");

  private final Rig rig = Rig.of(3);
  private final SimNetwork network = rig.world.network();
  private final List<String> writers = new ArrayList<>();
  private final Map<String, LogWriter> latest = new HashMap<>();

  /** Stands by, and once it is the writer appends its clock as a watermark. */
  private void transactor(String name) {
    LogStore log = rig.client(name, Role.TRANSACTOR).log();
    Host host = rig.host(name);
    Position[] end = {Position.start(false)};
    Loop loop = host.newLoop("transactor");
    loop.every(
        Duration.ofMillis(100),
        () -> {
          LogWriter writer = latest.get(name);
          if (writer == null || writer.ended().isDone()) {
            log.acquire(name, false)
                .thenAccept(acquired -> {
                  end[0] = acquired.start();
                  latest.put(name, acquired);
                  writers.add(name);
                });
          } else {
            end[0] = end[0].max(new Position(0, host.wallMicros(), true));
            writer.append(Batch.watermark(end[0]));
          }
        });
  }

  @BeforeEach
  void startAWriterAndTwoStandbys() {
    transactor("a");
    rig.run(1000);
    transactor("b");
    transactor("c");
    rig.run(1000);
  }

  @ParameterizedTest
  @EnumSource
  void aLostWriterIsReplacedOnce(Loss loss) {
    switch (loss) {
      case KILLED -> rig.host("a").kill();
      case PAUSED -> rig.host("a").pause();
      case CUT_OFF -> network.isolate("a");
      case DEAF -> NODES.forEach(node -> network.cut(node, "a"));
      case MUTE -> NODES.forEach(node -> network.cut("a", node));
    }
    rig.world.runUntil(() -> writers.size() == 2, Duration.ofMillis(1400));
    rig.run(3000);
    network.heal();
    rig.host("a").resume();
    rig.run(3000);
    assertThat(writers).hasSize(2);
  }

  @Test
  void aWriterIsReplacedThoughAMemberIsPausedToo() {
    rig.host("s1").pause();
    rig.host("a").kill();
    rig.world.runUntil(() -> writers.size() == 2, Duration.ofMillis(1400));
  }

  @Test
  void closingHandsOverAtOnce() {
    Objects.requireNonNull(latest.get("a")).close();
    rig.world.runUntil(() -> writers.size() == 2, Duration.ofMillis(300));
  }

  @Test
  void aHealthyWriterOutlastsCutOffStandbysAndTroubledMembers() {
    network.isolate("b");
    network.cut("a", "s3");
    rig.run(3000);
    network.heal();
    rig.run(1000);
    rig.restartAll();
    rig.run(2000);
    NODES.forEach(node -> rig.host(node).pause());
    rig.run(2000);
    NODES.forEach(node -> rig.host(node).resume());
    rig.run(2000);
    NODES.forEach(node -> rig.world.disk(node).slow(600));
    rig.run(10_000);
    assertThat(writers).containsExactly("a");
    assertThat(Objects.requireNonNull(latest.get("a")).ended()).isNotDone();
  }

  @Test
  void aWriterWhoseClockJumpsAheadStepsDownAndSpoilsNoDate() {
    rig.host("a").jumpClock(Duration.ofHours(1));
    rig.run(3000);
    assertThat(Objects.requireNonNull(latest.get("a")).ended().resultNow())
        .hasMessageContaining("check the clock of a");
    Position end = rig.await(rig.admin().log().read(0, 1)).end();
    assertThat(end.settledMicros()).isLessThan(rig.host("s1").wallMicros());
  }

  @Test
  void oneWrongStorageClockStopsNothingEvenWithAMemberDown() {
    rig.host("s3").kill();
    rig.host("s1").jumpClock(Duration.ofHours(-1));
    rig.run(70_000);
    rig.host("s1").jumpClock(Duration.ofHours(2));
    rig.run(3000);
    assertThat(writers).containsExactly("a");
  }

  @Test
  void writesGoOnWhenEveryClockHasJumpedBack() {
    Stream.of("s1", "s2", "s3", "a", "b", "c")
        .forEach(name -> rig.host(name).jumpClock(Duration.ofHours(-1)));
    rig.run(1000);
    Stream.of("a", "b", "c").forEach(name -> rig.host(name).kill());
    LogWriter writer = rig.writer("d");
    long micros = writer.start().settledMicros() + 1;
    Batch next = new Batch(List.of(Rig.frame(1, micros, "x")), new Position(1, micros, true));
    assertThat(rig.failure(writer.append(next))).isNull();
  }
}
