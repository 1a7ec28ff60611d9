package dev.varve.cli.backup;

import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.cli.directory.AccessSeal;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.output.Console;
import dev.varve.index.root.TreeReader;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;

/**
 * What the storage folders of the cluster that was backed up say, beside its backup.
 *
 * @param hasStoodStill whether it has taken no write since the backup's end, up to now
 * @param tokens the lines of its access list that its nodes accept
 */
record OldCluster(boolean hasStoodStill, List<String> tokens) {
  private static final OldCluster UNSEEN = new OldCluster(false, List.of());

  /**
   * Throws if the folders have more than the backup. They may be lost after a disaster, and in use
   * during a drill, so only those of a retired cluster must be there to compare.
   */
  static OldCluster beside(BackupSource backup, ClusterDir dir) {
    if (!dir.isRetired()
        && dir.nodes(Role.STORAGE).stream()
            .noneMatch(node -> Files.exists(dir.data(node.name())))) {
      return UNSEEN;
    }
    try (Sources sources = new Sources()) {
      StoppedSource folders;
      Position end;
      try {
        Sources.checkStopped(dir);
        folders = sources.folders(dir);
        end = folders.acknowledged();
      } catch (VarveException e) {
        String doubt = "backup may lack writes of " + dir.root() + ": " + e.getMessage();
        if (dir.isRetired()) {
          throw refusal("the " + doubt, backup);
        }
        Console.note("The " + doubt);
        return UNSEEN;
      }
      long era = folders.catalog().root().database().era();
      long savedEra = backup.catalog().root().database().era();
      boolean level =
          era == savedEra && end.t() == backup.lastT() && root(folders).equals(root(backup));
      // An idle writer moves only the date on, and may have refused keys meanwhile.
      if (dir.isRetired()
          ? !level || end.isAfter(backup.acknowledged())
          : era > savedEra || (era == savedEra && end.t() > backup.lastT())) {
        throw refusal(
            "%s ends at t = %d, and the backup at t = %d, which is not where that cluster stopped"
                .formatted(dir.root(), end.t(), backup.lastT()),
            backup);
      }
      // The cluster may have gone on without a copy of its directory.
      boolean isOwn = dir.isRetired() || new Copies(dir).isHome();
      return new OldCluster(level && isOwn, new AccessSeal(dir).accepted(folders::newest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Hash root(DatabaseSource source) {
    return new TreeReader(source.host, source.stored).root(source.lastT());
  }

  private static VarveException refusal(String why, BackupSource backup) {
    return VarveException.invalid(
        "%s. Stop it, back it up, and run this again. To do without the rest, give --as-of %d"
            .formatted(why, backup.lastT()));
  }
}
