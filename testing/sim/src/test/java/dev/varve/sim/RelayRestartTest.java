package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.relay.load.CacheChunk;
import dev.varve.runtime.Role;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** A relay, r1, starts again. A new peer on its machine, p1, then reads every claim through it. */
class RelayRestartTest {
  private static final String FILE = "families";

  @Test
  void itsOldFileAndTheLogAreEnough() {
    alone(stage -> {
      SimDisk.Image old = saved(stage);
      stage.rig.host("r1").kill();
      stage.trial.write("p3", Claims.file(IntStream.range(0, Claims.CLAIMS + 3), 1, "open"));
      changeAndIndex(stage);
      start(stage, old);

      assertThat(stage.rig.figure("r1", "relay_restores_from_file")).isEqualTo(1);
      assertThat(stage.rig.figure("r1", "relay_loaded_families")).isZero();
      askEveryClaim(stage);
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(Claims.CLAIMS + 2))).isTrue();
    });
  }

  @Test
  void aFileThatIsAheadOfTheRootTakesNoTransactionTwice() {
    alone(stage -> {
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).pause());
      start(stage, saved(stage));

      assertThat(stage.rig.figure("r1", "relay_restores_from_file")).isEqualTo(1);
      askEveryClaim(stage);
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).resume());
    });
  }

  @Test
  void withNoFileItCopiesAnotherRelayWhileThatChanges() {
    Stage.play(
        2,
        () -> Setup.plain(2),
        stage -> {
          stage.until(() -> stage.rig.figure("r2", "relay_warm") == 1);
          stage.rig.host("r1").kill();
          stage.world.disk("r1").wipe();
          stage.rig.start("r1");
          for (int i = 0; i < 100 && stage.rig.figure("r1", "relay_warm") != 1; i++) {
            try (var _ = stage.network.hold(SimNetwork.replies(CacheChunk.COPY.name()))) {
              stage.changeClaims(2);
            }
          }

          assertThat(stage.rig.figure("r1", "relay_restores_from_relay")).isEqualTo(1);
          askEveryClaim(stage);
        });
  }

  /** The few families of a simulation are one stripe, which r1 owns. */
  @Test
  void aRelayThatMustLoadTakesFamiliesFromTheirOwnerAndAddsWhatCameSince() {
    Stage.play(stage -> {
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      stage.network.drop(Stage.from("r2", CacheChunk.COPY.name()).and(message -> !message.reply()));
      stage.rig.host("r2").kill();
      stage.world.disk("r2").wipe();
      try (var late = stage.network.hold(SimNetwork.replies(CacheChunk.PICK.name()))) {
        stage.rig.start("r2");
        stage.until(() -> late.caught() > 0);
        stage.changeClaims(2 * Claims.CLAIMS);
      }
      stage.until(() -> stage.rig.figure("r2", "relay_warm") == 1);
      assertThat(stage.rig.figure("r2", "relay_copied_families"))
          .isGreaterThan(Claims.CLAIMS / 2.0);
      assertThat(stage.rig.figure("r2", "relay_loaded_families")).isZero();

      start(stage, new SimDisk.Image(Map.of()));
      assertThat(stage.rig.figure("r1", "relay_restores_from_relay")).isEqualTo(1);
      askEveryClaim(stage);
    });
  }

  @Test
  void familiesThatAreNotRecentAreReadByOneRelayAndKeptByNone() {
    Stage.play(
        2,
        () -> {
          Setup setup = Parts.with(Setup.plain(2), "nodes.relay.recentTransactions", 3L);
          return Parts.with(setup, "nodes.relay.cacheBytes", 32L << 10);
        },
        stage -> {
          stage.changeClaims(20 * Claims.CLAIMS);
          stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).pause());
          stage.changeClaims(Claims.CLAIMS);
          stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).resume());
          stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
          // A merge between two starts would give the relays different runs to search.
          stage.world.runFor(Duration.ofSeconds(10));
          stage.network.drop(message -> message.rpc().equals(CacheChunk.COPY.name()));
          // Either may own the one stripe. The other's last start follows one of the owner's.
          for (String relay : List.of("r1", "r2", "r1")) {
            stage.rig.host(relay).kill();
            stage.world.disk(relay).wipe();
            stage.rig.start(relay);
            stage.until(() -> stage.rig.figure(relay, "relay_warm") == 1);
          }

          double held = stage.rig.figure("r1", "relay_families");
          double first = stage.rig.figure("r1", "relay_loaded_families");
          double second = stage.rig.figure("r2", "relay_loaded_families");
          assertThat(held).isPositive().isLessThan(Math.max(first, second));
          assertThat(stage.rig.figure("r2", "relay_families")).isEqualTo(held);
          assertThat(Math.min(first, second)).isZero();
          askEveryClaim(stage);
        });
  }

  @Test
  void aDamagedOrShortFileIsPassedOver() {
    alone(stage -> {
      byte[] whole = Objects.requireNonNull(saved(stage).files().get(FILE));
      for (int i = 0; i < 12; i++) {
        int at = i < 4 ? 4 * i : stage.world.random().nextInt(whole.length);
        byte[] flipped = whole.clone();
        flipped[at] = (byte) ~flipped[at];
        startsCold(stage, i < 9 ? flipped : Arrays.copyOf(whole, at));
      }
    });
  }

  @Test
  void aFileOfAnotherDatabaseIsPassedOver() {
    alone(stage -> {
      byte[] bytes = Objects.requireNonNull(saved(stage).files().get(FILE));
      // The first chunk starts with the database's id, after its length and checksum.
      ByteBuffer file = ByteBuffer.wrap(bytes).put(20, (byte) ~bytes[20]);
      CRC32C crc = new CRC32C();
      crc.update(bytes, 16, file.getInt(8));
      file.putInt(12, (int) crc.getValue());
      startsCold(stage, bytes);
    });
  }

  /** Every simulated database has the same id, as copies of one cluster's disks would. */
  @Test
  void aFileOfAnotherHistoryIsPassedOverWhetherOrNotTheLogIsAsLong() {
    AtomicReference<byte[]> foreign = new AtomicReference<>();
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          stage.world.runFor(Duration.ofMillis(1234));
          foreign.set(Objects.requireNonNull(saved(stage).files().get(FILE)));
        });
    alone(stage -> {
      startsCold(stage, Objects.requireNonNull(foreign.get()));
      stage.changeClaims(150);
      startsCold(stage, Objects.requireNonNull(foreign.get()));
    });
  }

  private static void alone(Consumer<Stage> race) {
    Stage.play(2, () -> Setup.plain(1), race);
  }

  /** Returns r1's disk, once it has saved some more changes. */
  private static SimDisk.Image saved(Stage stage) {
    stage.until(() -> stage.rig.figure("r1", "relay_saves") > 0);
    stage.changeClaims(Claims.CLAIMS);
    double saves = stage.rig.figure("r1", "relay_saves");
    stage.changeClaims(20);
    stage.until(() -> stage.rig.figure("r1", "relay_saves") > saves);
    return stage.world.disk("r1").copy();
  }

  private static void changeAndIndex(Stage stage) {
    stage.changeClaims(40);
    stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
  }

  private static void startsCold(Stage stage, byte[] file) {
    start(stage, new SimDisk.Image(Map.of(FILE, file)));
    assertThat(stage.rig.figure("r1", "relay_restores_from_file")).isZero();
    assertThat(stage.rig.figure("r1", "relay_loaded_families")).isPositive();
    askEveryClaim(stage);
  }

  private static void start(Stage stage, SimDisk.Image disk) {
    stage.rig.host("r1").kill();
    stage.world.disk("r1").restore(disk);
    stage.rig.start("r1");
    stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
  }

  private static void askEveryClaim(Stage stage) {
    stage.restart("p1");
    double reads = stage.rig.figure("r1", "relay_entities_rounds_0");
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      assertThat(stage.answers("p1", Basis.NEWEST.synced(), Question.claim(claim))).isTrue();
      assertThat(stage.answers("p1", Basis.NEWEST, Question.history(Claims.claim(claim)))).isTrue();
    }
    assertThat(stage.rig.figure("r1", "relay_entities_rounds_0")).isGreaterThan(reads);
  }
}
