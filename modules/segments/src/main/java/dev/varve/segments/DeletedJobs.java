package dev.varve.segments;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Disk;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that this node was most recently told to delete. Knowing them lets one keeper tell a
 * reader for certain that a segment is gone, and keeps late puts and repair from bringing it back.
 * Forgetting one is safe: readers then ask every keeper, and the indexer deletes it again.
 *
 * <pre>
 * file = magic:i32 version:u8 database:uuid jobs [era doubted keepers [generation:i64]] crc32c:i32
 * </pre>
 *
 * <p>The file also marks the directory as one database's, so that a node started on another's
 * directory does not repair or collect what it finds there. And it has what a recovery may put
 * back: the era of the deletions, and the last keeper list.
 */
final class DeletedJobs {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedJobs.class);
  static final String PATH = LocalSegmentStore.DIRECTORY + "/deleted";
  private static final int MAGIC = 0x5644454C; // VDEL
  private static final int VERSION = 1;
  private static final int REMEMBERED = 16_384;
  private static final Codec<Content> CONTENT = Codec.of(Content.class);
  private static final Codec<Setting> SETTING = Codec.of(Setting.class);

  private record Content(UUID database, List<SegmentId.Job> jobs) {}

  /** Files of 0.4.0 and earlier lack this. */
  private record Setting(
      long era, List<SegmentId.Job> doubted, long keepersVersion, byte[] keepers) {}

  private final Disk disk;
  private final UUID database;
  private final LinkedHashSet<SegmentId.Job> jobs = new LinkedHashSet<>();

  /** Those that were deleted in an earlier era or generation, and that the catalog may list. */
  private final Set<SegmentId.Job> doubted = new LinkedHashSet<>();

  private long era;
  private long generation;
  private RefReader.Ref keepers = RefReader.Ref.ABSENT;

  DeletedJobs(Disk disk, UUID database) {
    this.disk = disk;
    this.database = database;
  }

  synchronized boolean contains(SegmentId.Job job) {
    return jobs.contains(job);
  }

  /** Returns whether any was new. */
  synchronized boolean addAll(List<SegmentId.Job> more) {
    boolean changed = jobs.addAll(more);
    for (SegmentId.Job job : more) {
      changed |= doubted.remove(job);
    }
    while (jobs.size() > REMEMBERED) {
      doubted.remove(jobs.removeFirst());
    }
    return changed;
  }

  synchronized long era() {
    return era;
  }

  synchronized boolean isNews(long heardEra, long heardGeneration) {
    return heardEra > era || heardGeneration > generation;
  }

  /**
   * Doubts every deletion so far if the log group's era or generation is new, and tells whether it
   * was. In an earlier generation, the deletion may have been a former group's.
   */
  synchronized boolean enter(long heardEra, long heardGeneration) {
    if (!isNews(heardEra, heardGeneration)) {
      return false;
    }
    era = Math.max(era, heardEra);
    generation = Math.max(generation, heardGeneration);
    doubted.addAll(jobs);
    return true;
  }

  synchronized boolean isDoubted(SegmentId.Job job) {
    return doubted.contains(job);
  }

  /** Forgets a deletion, if it is doubted. */
  synchronized void withdraw(SegmentId.Job job) {
    if (doubted.remove(job)) {
      jobs.remove(job);
    }
  }

  synchronized RefReader.Ref keepers() {
    return keepers;
  }

  /** Returns whether the list was newer. */
  synchronized boolean remember(RefReader.Ref list) {
    boolean newer = list.version() > keepers.version();
    keepers = newer ? list : keepers;
    return newer;
  }

  void load() throws IOException {
    byte[] file;
    try {
      file = disk.readAllUncached(PATH);
    } catch (NoSuchFileException fresh) {
      claim();
      return;
    }
    if (isDamaged(file)) {
      claim();
      LOG.warn("{} is damaged, and starts again empty", PATH);
      return;
    }
    ByteReader in = new ByteReader(file, 0, file.length - 4);
    if (in.readInt() != MAGIC || in.readByte() != VERSION) {
      throw VarveException.invalid(PATH + " has a format that this release does not read");
    }
    Content content = CONTENT.read(in);
    if (!content.database.equals(database)) {
      throw belongsTo(content.database);
    }
    addAll(content.jobs);
    if (in.remaining() > 0) {
      restore(SETTING.read(in), in.remaining() > 0 ? in.readLong() : 0);
    }
  }

  private synchronized void restore(Setting setting, long savedGeneration) {
    generation = savedGeneration;
    era = setting.era;
    doubted.addAll(setting.doubted);
    keepers = new RefReader.Ref(setting.keepersVersion, setting.keepers);
  }

  /** Marks the directory as this database's, unless its segments name only others. */
  private void claim() throws IOException {
    UUID owner = database;
    for (String name : disk.list(LocalSegmentStore.DIRECTORY)) {
      SegmentId id = LocalSegmentStore.parse(name);
      if (id == null) {
        continue;
      }
      try (Disk.OpenFile file = disk.open(LocalSegmentStore.path(id))) {
        owner = SegmentFile.<IOException>databaseOf(id, file::read, file.size());
        if (owner.equals(database)) {
          break;
        }
      } catch (IOException | VarveException e) {
        LOG.debug("{} does not say whose it is: {}", name, e.toString());
      }
    }
    if (!owner.equals(database)) {
      throw belongsTo(owner);
    }
    save();
  }

  private VarveException belongsTo(UUID other) {
    return VarveException.invalid("its segments belong to database " + other + ", not " + database);
  }

  /** Writes the file if the disk allows. A full disk must not stop reads or deletions. */
  void save() {
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    synchronized (this) {
      CONTENT.write(out, new Content(database, List.copyOf(jobs)));
      SETTING.write(
          out, new Setting(era, List.copyOf(doubted), keepers.version(), keepers.bytes()));
      out.writeLong(generation);
    }
    try {
      disk.replace(PATH, out.writeInt(crc(out.buffer(), out.size())).toArray());
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", PATH, e.toString());
    }
  }

  static boolean isDamaged(byte[] file) {
    int end = file.length - 4;
    return end < 0 || new ByteReader(file, end, file.length).readInt() != crc(file, end);
  }

  private static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
