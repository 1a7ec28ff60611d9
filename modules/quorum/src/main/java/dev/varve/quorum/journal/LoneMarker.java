package dev.varve.quorum.journal;

import dev.varve.runtime.Disk;
import java.io.IOException;

/**
 * An empty file that a member keeps while its group has shrunk to itself. It then knows that it has
 * the only copy, even if the journal's word for that cannot be read. Blocks.
 */
public final class LoneMarker {
  private static final String PATH = "alone";

  private LoneMarker() {}

  public static boolean isSet(Disk disk) throws IOException {
    return disk.list("").contains(PATH);
  }

  static void set(Disk disk, boolean alone) throws IOException {
    if (alone) {
      disk.create(PATH).close();
      disk.syncDirectory("");
    } else if (isSet(disk)) {
      disk.delete(PATH);
      disk.syncDirectory("");
    }
  }
}
