package dev.varve.quorum.journal;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.fitness.DiskProbe;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks every byte of a node's journal and probe, running or not, and changes nothing. */
public final class LogFiles {
  /** Has a running node do so. */
  public static final Rpc<Unit, Damaged> INSPECT =
      Rpc.restricted("log.inspect", Unit.class, Damaged.class);

  /** A sentence for each damaged file. */
  public record Damaged(List<String> files) {}

  private LogFiles() {}

  public static Damaged inspect(Disk disk) throws IOException {
    List<String> damaged = new ArrayList<>(DiskProbe.inspect(disk));
    List<Long> files = JournalFormat.files(disk);
    for (long file : files) {
      String damage = damageIn(disk, file, file == files.getLast());
      // A running node may just have deleted it, and be emptying it.
      if (damage != null && JournalFormat.files(disk).contains(file)) {
        damaged.add(damage);
      }
    }
    return new Damaged(damaged);
  }

  private static @Nullable String damageIn(Disk disk, long file, boolean last) {
    String path = JournalFormat.path(file);
    try {
      int at = JournalFormat.firstDamage(file, disk.readAllUncached(path), last);
      return at < 0 ? null : path + " is damaged in the entry at byte " + at;
    } catch (NoSuchFileException moved) {
      return null;
    } catch (IOException e) {
      return path + " cannot be read: " + e;
    }
  }
}
