package dev.varve.quorum.journal;

import dev.varve.model.ByteWriter;
import dev.varve.quorum.journal.JournalFormat.Found;
import dev.varve.quorum.protocol.Registers;
import dev.varve.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes files out of the journal, and keeps them as {@code *.given-up}. A member gives them up on
 * the word of other nodes, which may be on old disks, so it never changes or deletes them. Blocks.
 */
public final class GivenUp {
  private static final Logger LOG = LoggerFactory.getLogger(GivenUp.class);
  private static final String SUFFIX = ".given-up";
  private static final String COPY = ".salvaged";

  private GivenUp() {}

  /** Leaves the journal empty. */
  public static void everything(Disk disk) throws IOException {
    for (long file : JournalFormat.files(disk)) {
      moveAside(disk, JournalFormat.path(file));
    }
    disk.syncDirectory(JournalFormat.DIRECTORY);
  }

  /** Leaves the journal with only a state. Until that is in place, the last file stays. */
  static void allBut(Disk disk, Entry.State state) throws IOException {
    List<Long> files = JournalFormat.files(disk);
    if (files.isEmpty()) {
      return;
    }
    ByteWriter content = new ByteWriter();
    JournalFormat.write(content, files.getLast(), 0, 1, state);
    disk.replace(JournalFormat.path(files.getLast()) + COPY, content.toArray());
    for (long file : files) {
      moveAside(disk, JournalFormat.path(file));
      disk.syncDirectory(JournalFormat.DIRECTORY);
    }
    finish(disk);
  }

  /** Replaces each file that has an unreadable sector with a copy of what can be read. */
  public static void unreadable(Disk disk) throws IOException {
    List<Long> files = JournalFormat.files(disk);
    long states = 0;
    for (long file : files) {
      String path = JournalFormat.path(file);
      Salvage content = Salvage.read(disk, path);
      List<Found> entries = JournalFormat.scan(file, 0, content.bytes());
      states = entries.stream().mapToLong(Found::states).reduce(states, Math::max);
      if (content.lastLost() >= 0) {
        int end = JournalFormat.untornEnd(entries);
        boolean endIsLost = file == files.getLast() && content.lastLost() >= end;
        disk.replace(
            path + COPY,
            endIsLost ? withLostEnd(file, content.bytes(), end, states) : content.bytes());
        String aside = moveAside(disk, path);
        LOG.warn("{} cannot be read whole, and is kept as {}", path, aside);
        disk.syncDirectory(JournalFormat.DIRECTORY);
        finish(disk);
      }
    }
  }

  /** Puts each copy in place whose original has been moved aside, and drops any other. */
  public static void finish(Disk disk) throws IOException {
    List<String> paths = paths(disk);
    for (String copy : paths.stream().filter(path -> path.endsWith(COPY)).toList()) {
      String original = copy.substring(0, copy.length() - COPY.length());
      if (paths.contains(original)) {
        disk.delete(copy);
      } else {
        disk.rename(copy, original);
      }
      disk.syncDirectory(JournalFormat.DIRECTORY);
    }
  }

  /**
   * A torn write can be read. An end that cannot may have been acknowledged, and may have held
   * anything. So the copy ends in an entry that counts one state more than the journal has.
   */
  private static byte[] withLostEnd(long file, byte[] bytes, int end, long states) {
    ByteWriter last = new ByteWriter();
    JournalFormat.write(last, file, end, states + 1, new Entry.Stored(Registers.Value.ABSENT));
    return new ByteWriter().writeRaw(Arrays.copyOf(bytes, end)).writeRaw(last.toArray()).toArray();
  }

  /** Numbers begin again in an empty journal, so the plain name may be taken. */
  private static String moveAside(Disk disk, String path) throws IOException {
    List<String> taken = paths(disk);
    String aside = path + SUFFIX;
    for (int count = 2; taken.contains(aside); count++) {
      aside = path + "." + count + SUFFIX;
    }
    disk.rename(path, aside);
    return aside;
  }

  private static List<String> paths(Disk disk) throws IOException {
    return disk.list(JournalFormat.DIRECTORY).stream()
        .map(name -> JournalFormat.DIRECTORY + "/" + name)
        .toList();
  }
}
