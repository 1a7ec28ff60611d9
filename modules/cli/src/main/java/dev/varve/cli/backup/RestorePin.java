package dev.varve.cli.backup;

import dev.varve.audit.source.BackupSource;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The manifest with which a restore into a directory began. One that is run again keeps its
 * indexes, and takes whatever the backup has gained since as log.
 */
record RestorePin(ClusterDir dir) {
  private static final String MANIFEST = "restoringManifest";

  BackupSource applyTo(BackupSource newest) {
    String pin = pinned();
    return pin == null ? newest : newest.asPinned(Base64.getDecoder().decode(pin));
  }

  /** As {@link #applyTo}, and fails unless that has all that the backup has by now. */
  BackupSource applyToWhole(BackupSource newest) {
    BackupSource pinned = applyTo(newest);
    if (!pinned.equals(newest)
        && !(Objects.equals(pinned.recordedTree(), newest.recordedTree())
            && pinned.losses().equals(newest.losses()))) {
      throw VarveException.invalid(
          "the backup now ends at t = %d, and what this restore began with does not lead there: restore into a new directory"
              .formatted(newest.lastT()));
    }
    return pinned;
  }

  /** Keeps any pin that is in force. */
  void set(BackupSource backup) throws IOException {
    if (pinned() == null) {
      dir.set(MANIFEST, Base64.getEncoder().encodeToString(backup.pin()));
    }
  }

  void clear() throws IOException {
    dir.set(MANIFEST, null);
  }

  private @Nullable String pinned() {
    return dir.setting(ClusterDir.RESTORING) == null ? null : dir.setting(MANIFEST);
  }
}
