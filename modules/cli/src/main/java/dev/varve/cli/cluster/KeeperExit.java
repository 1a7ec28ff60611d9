package dev.varve.cli.cluster;

import dev.varve.audit.verify.RedundancyCheck;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.output.Console;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.segments.KeeperAdmin;
import dev.varve.storage.segment.Keepers;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Takes a storage node off the list of keepers, and gives its duty to an heir. */
final class KeeperExit {
  /** The start of the setting that marks a node which has kept segments. */
  private static final String KEPT = "kept.";

  private final ClusterDir dir;
  private final Host host;
  private final KeeperAdmin keepers;
  private final Cluster.Node old;

  KeeperExit(ClusterDir dir, Members.Admin admin, Cluster.Node old) {
    this.dir = dir;
    this.host = admin.host();
    this.keepers = admin.keepers().checkingDepartures(KeeperExit::checkZones);
    this.old = old;
  }

  void run(Cluster.@Nullable Node heir) throws IOException {
    if (keepers.list().named(old.name()).isEmpty()) {
      // An earlier command may have been cut short after the node had left the list.
      if (heir != null && (old.segments() || dir.setting(KEPT + old.name()) != null)) {
        keepers.add(heir.name(), heir.address());
      }
      return;
    }
    dir.set(KEPT + old.name(), true);
    Keepers list =
        heir != null
            ? keepers.replace(old.name(), heir.name(), heir.address(), this::checkHoldsNoLastCopy)
            : keepers.release(old.name(), this::checkHoldsNoLastCopy);
    if (list.named(old.name()).isPresent()) {
      Console.note("Waiting for " + old.name() + " to hand over its segments");
      keepers.awaitDrain(old.name(), this::checkHoldsNoLastCopy);
    }
  }

  private void checkHoldsNoLastCopy() {
    new RedundancyCheck(host, dir.cluster()).checkHoldsNoLastCopy(old.name());
  }

  private static void checkZones(Keepers next) {
    if (next.hasZones()) {
      Zones.checkSpread(
          "segments",
          next.all().stream()
              .filter(k -> !k.draining())
              .map(Keepers.Keeper::zone)
              .distinct()
              .toList());
    }
  }
}
