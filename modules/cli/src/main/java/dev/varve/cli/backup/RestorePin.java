package dev.varve.cli.backup;

import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupSource;
import dev.varve.cli.directory.ClusterDir;
import java.io.IOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Where a backup stood when a restore into a directory began. One that is run again goes on from
 * that, though the backup has grown since.
 */
record RestorePin(ClusterDir dir) {
  private static final String MANIFEST = "restoringManifest";
  private static final String LAST_T = "restoringT";

  BackupSource applyTo(BackupSource newest) {
    String pin = pinned(MANIFEST);
    return pin == null ? newest : newest.asPinned(Base64.getDecoder().decode(pin));
  }

  RestorePoint endOf(BackupSource backup) {
    RestorePoint latest = RestorePoint.latest(backup);
    String t = pinned(LAST_T);
    return t == null
        ? latest
        : RestorePoint.asOf(backup, Math.min(Long.parseLong(t), backup.lastT()));
  }

  /** Keeps any pin that is in force. */
  void set(BackupSource backup) throws IOException {
    if (pinned(MANIFEST) == null) {
      dir.set(LAST_T, backup.lastT());
      dir.set(MANIFEST, Base64.getEncoder().encodeToString(backup.pin()));
    }
  }

  void clear() throws IOException {
    dir.set(MANIFEST, null);
    dir.set(LAST_T, null);
  }

  private @Nullable String pinned(String setting) {
    return dir.setting(ClusterDir.RESTORING) == null ? null : dir.setting(setting);
  }
}
