package dev.varve.sim;

import java.time.Duration;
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
