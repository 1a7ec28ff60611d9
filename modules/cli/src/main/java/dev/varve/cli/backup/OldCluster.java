package dev.varve.cli.backup;

import dev.varve.audit.source.BackedUpAccess;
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
import dev.varve.storage.RefReader;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;

/**
 * What the storage folders of the cluster that was backed up say.
 *
 * @param access the lines of its access list that its nodes accept, and all that it has revoked
 * @param replacements the certificates that copies of its directory have issued
 */
record OldCluster(AccessList access, List<String> replacements) {
  static final OldCluster UNSEEN = new OldCluster(AccessList.EMPTY, List.of());

  /** Reads who may come in, which does not depend on where a restore ends. */
  static OldCluster of(ClusterDir dir) {
    if (!hasFolders(dir)) {
      return UNSEEN;
    }
    try (Sources sources = new Sources()) {
      Sources.checkStopped(dir);
      StoppedSource folders = sources.folders(dir);
      RefReader.Ref ref = folders.newest(AccessList.REF);
      AccessList all = AccessList.of(ref).merge(folders.remembered(ref.version()));
      return new OldCluster(
          all.withTokens(Set.copyOf(new AccessSeal(dir).accepted(folders::newest))::contains),
          BackedUpAccess.of(folders::newest).replacements());
    } catch (VarveException | IOException | UncheckedIOException e) {
      Console.note(
          "Revoke again whatever other copies of %s have revoked since the backup. Its storage folders were not read: %s"
              .formatted(dir.root(), e.getMessage()));
      return UNSEEN;
    }
  }

  private static boolean hasFolders(ClusterDir dir) {
    return dir.nodes(Role.STORAGE).stream().anyMatch(node -> Files.exists(dir.data(node.name())));
  }

  /**
   * Tells whether the cluster has taken no write since the backup's end, up to now. Throws if the
   * folders have more than the backup. They may be lost after a disaster, and in use during a
   * drill, so only those of a retired cluster must be there to compare.
   */
  static boolean compare(BackupSource backup, ClusterDir dir) {
    if (!dir.isRetired() && !hasFolders(dir)) {
      return false;
    }
    Folders folders;
    try {
      folders = Folders.of(dir);
    } catch (VarveException | IOException | UncheckedIOException e) {
      String doubt = "backup may lack writes of " + dir.root() + ": " + e.getMessage();
      if (dir.isRetired()) {
        throw refusal("the " + doubt, backup);
      }
      Console.note("The " + doubt);
      return false;
    }
    long era = folders.era;
    Position end = folders.end;
    long savedEra = backup.catalog().root().database().era();
    boolean level =
        era == savedEra && end.t() == backup.lastT() && folders.root.equals(root(backup));
    // An idle writer moves only the date on, and may have refused keys meanwhile.
    if (dir.isRetired()
        ? !level || end.isAfter(backup.acknowledged())
        : era > savedEra || (era == savedEra && end.t() > backup.lastT())) {
      throw refusal(
          "%s ends at t = %d, and the backup at t = %d, which is not where that cluster stopped"
              .formatted(dir.root(), end.t(), backup.lastT()),
          backup);
    }
    // Folders that end with the backup may be an old copy, so they alone prove nothing.
    return dir.isRetired() && !folders.areACopy;
  }

  private record Folders(long era, Position end, Hash root, boolean areACopy) {
    static Folders of(ClusterDir dir) throws IOException {
      Sources.checkStopped(dir);
      try (Sources sources = new Sources()) {
        StoppedSource folders = sources.folders(dir);
        return new Folders(
            folders.catalog().root().database().era(),
            folders.acknowledged(),
            OldCluster.root(folders),
            new Copies(dir).hasRunElsewhere());
      }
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
