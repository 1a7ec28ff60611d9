package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Storage nodes that lose their segments, on the whole cluster. */
class StorageRaceTest {
  @ParameterizedTest
  @EnumSource
  void disksAreWipedInTurnEachAsSoonAsTheClusterAllowsIt(Rotation.Signal signal) {
    Stage.play(stage -> {
      stage.trial.startLoad();
      new Rotation(stage.trial).play(Duration.ofSeconds(9), signal);
    });
  }

  @Test
  void anIndexerThatCannotFlushFailsItsHealth() {
    Stage.play(stage -> {
      List<String> indexers = stage.rig.setup.names(Role.INDEXER);
      String active = stage.active(Role.INDEXER);
      String standby = stage.standby(Role.INDEXER);
      stage.rig.host(standby).kill();
      try (var _ =
          stage.network.drop(m -> indexers.contains(m.from()) && m.rpc().startsWith("segments."))) {
        stage.changeClaims(1);
        stage.world.runFor(Duration.ofSeconds(30));
        assertThat(stage.rig.host(active).metrics().troubles())
            .anyMatch(trouble -> trouble.contains("unable to index"));
      }
      stage.until(() -> stage.rig.host(active).metrics().troubles().isEmpty());
      stage.rig.start(standby);
    });
  }

  @Test
  void everyCopyOfEveryRunIsLost() {
    Stage.play(stage -> {
      stage.changeClaims(100);
      stage.trial.recovery.demand();
      stage.rig.setup.everyone().forEach(name -> stage.rig.host(name).kill());
      for (String node : stage.trial.operator.storage()) {
        var image = stage.world.disk(node).copy();
        // The jobs of runs have even numbers.
        image.files().keySet().removeIf(path -> path.matches("segments/\\w+-\\w*[02468ace]-.*"));
        stage.world.disk(node).restore(image);
      }
      stage.rig.setup.everyone().forEach(stage.rig::start);
    });
  }
}
