package dev.varve.simhost;

import dev.varve.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A machine's disk, which outlives its processes, and the faults that it can have. */
public final class SimDisk {
  /** A copy of every file, as a backup tool would take it. */
  public record Image(Map<String, byte[]> files) {}

  /** A creation (no old path), deletion (no new path) or rename that is not durable yet. */
  private record Move(SimFile file, @Nullable String from, @Nullable String to, String directory) {
    void apply(Map<String, SimFile> names) {
      if (from != null && to == null) {
        names.remove(from);
      } else if (from != null) {
        names.remove(from, file);
      }
      if (to != null) {
        names.put(to, file);
      }
    }
  }

  private final class Mount implements Disk {
    private final SimHost host;

    Mount(SimHost host) {
      this.host = host;
    }

    private void take(long typicalNs) throws IOException {
      scheduler.sleep(slowness * scheduler.random.nextLong(typicalNs / 2, typicalNs * 3 / 2));
      while (hung && host.alive()) {
        scheduler.sleep(HANG_STEP_NS);
      }
      if (!host.alive()) {
        throw new IOException(host.name() + " has stopped");
      }
    }

    @Override
    public OpenFile open(String path) throws IOException {
      take(CALL_NS);
      return new Handle(this, find(path));
    }

    @Override
    public LookupFile openForLookups(String path) throws IOException {
      take(CALL_NS);
      return new Handle(this, find(path));
    }

    @Override
    public LookupFile openUncached(String path) throws IOException {
      take(CALL_NS);
      Handle handle = new Handle(this, find(path));
      handle.uncached = true;
      return handle;
    }

    @Override
    public OpenFile create(String path) throws IOException {
      take(CALL_NS);
      SimFile file = new SimFile();
      file.onSynced = bytes -> watcher.accept(path, bytes);
      move(new Move(file, null, path, parent(path)));
      return new Handle(this, file);
    }

    @Override
    public List<String> list(String directory) throws IOException {
      take(CALL_NS);
      String prefix = directory.isEmpty() ? "" : directory + "/";
      return visible.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
          .map(path -> path.substring(prefix.length()).split("/", 2)[0])
          .distinct()
          .sorted()
          .toList();
    }

    @Override
    public void rename(String from, String to) throws IOException {
      take(CALL_NS);
      move(new Move(find(from), from, to, parent(to)));
    }

    @Override
    public void delete(String path) throws IOException {
      take(CALL_NS);
      SimFile file = visible.get(path);
      if (file != null) {
        move(new Move(file, path, null, parent(path)));
      }
    }

    @Override
    public Room room() {
      return new Room(
          capacity, capacity == Long.MAX_VALUE ? capacity : Math.max(0, capacity - usedBytes()));
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
      List<Move> covered = unsynced.stream().filter(m -> m.directory().equals(directory)).toList();
      take(SYNC_NS);
      if (syncFails()) {
        throw new IOException("Input/output error");
      }
      covered.stream().filter(unsynced::remove).forEach(move -> move.apply(durable));
    }
  }

  private final class Handle implements Disk.OpenFile, Disk.LookupFile {
    private final Mount mount;
    private final SimFile file;
    private boolean closed;
    private boolean uncached;

    Handle(Mount mount, SimFile file) {
      this.mount = mount;
      this.file = file;
    }

    private void take(long typicalNs) throws IOException {
      mount.take(typicalNs);
      if (closed) {
        throw new java.nio.channels.ClosedChannelException();
      }
    }

    @Override
    public long size() throws IOException {
      take(CALL_NS);
      return file.size();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      take(CALL_NS);
      if (position + length > file.size()) {
        throw new EOFException("the file ends at " + file.size());
      }
      if (!file.isReadable((int) position, length)) {
        throw new IOException("Input/output error");
      }
      return uncached
          ? file.readUncached((int) position, length)
          : file.read((int) position, length);
    }

    /** Half of all reads find their bytes in memory, and none while the disk is slow. */
    @Override
    public byte @Nullable [] readIfCached(long position, int length) throws IOException {
      if (closed) {
        throw new java.nio.channels.ClosedChannelException();
      }
      return slowness == 1
              && position + length <= file.size()
              && file.isReadable((int) position, length)
              && scheduler.random.nextBoolean()
          ? file.read((int) position, length)
          : null;
    }

    @Override
    public void prefetch(long position, int length) {}

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      take(CALL_NS);
      long free = capacity == Long.MAX_VALUE ? capacity / 2 : Math.max(0, capacity - usedBytes());
      int fits = Math.clamp(file.size() + free - position, 0, length);
      if (fits > 0) {
        file.change(Math.toIntExact(position), Arrays.copyOfRange(bytes, offset, offset + fits));
      }
      if (fits < length) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      take(CALL_NS);
      if (size < file.size()) {
        file.change((int) size, null);
      }
    }

    @Override
    public void sync() throws IOException {
      long covered = file.changes();
      take(SYNC_NS);
      boolean fails = syncFails();
      file.sync(covered, !fails);
      if (fails) {
        throw new IOException("Input/output error");
      }
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private static final long CALL_NS = 20_000;
  private static final long SYNC_NS = 900_000;
  private static final long HANG_STEP_NS = 50_000_000;

  private final Scheduler scheduler;
  private final TreeMap<String, SimFile> visible = new TreeMap<>();
  private final TreeMap<String, SimFile> durable = new TreeMap<>();
  private final List<Move> unsynced = new ArrayList<>();
  private long capacity = Long.MAX_VALUE;
  private int slowness = 1;
  private int syncsToFail;
  private boolean hung;
  private BiConsumer<String, byte[]> watcher = (_, _) -> {};

  SimDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Fails writes, part way, that would take the disk past a size. */
  public void capacity(long bytes) {
    capacity = bytes;
  }

  /** Multiplies the time of every call. At 1, a sync takes about 0.9 ms. */
  public void slow(int factor) {
    slowness = factor;
  }

  /** Holds up every call that may block, or lets them go on. */
  public void hang(boolean hangs) {
    hung = hangs;
  }

  /** Fails the next so many syncs. As on Linux, a later sync does not save what they dropped. */
  public void failSyncs(int count) {
    syncsToFail = count;
  }

  /** Shows each write once it is synced, with the path at which its file was created. */
  public void watch(BiConsumer<String, byte[]> synced) {
    watcher = synced;
  }

  /** Returns the size of every file, by path. */
  public Map<String, Integer> files() {
    Map<String, Integer> sizes = new TreeMap<>();
    visible.forEach((path, file) -> sizes.put(path, file.size()));
    return sizes;
  }

  public long usedBytes() {
    return visible.values().stream().mapToLong(SimFile::size).sum();
  }

  public void flipByte(String path, int position) {
    SimFile file = Objects.requireNonNull(visible.get(path), path);
    file.flip(Objects.checkIndex(position, file.size()));
  }

  /** Damages a synced byte, which only an uncached read shows until the power fails. */
  public void flipByteBelowCache(String path, int position) {
    Objects.requireNonNull(visible.get(path), path).flipBelowCache(position);
  }

  /** Fails every read that touches the sector at a position, or lets them succeed again. */
  public void setReadable(String path, int position, boolean readable) {
    SimFile file = Objects.requireNonNull(visible.get(path), path);
    file.setReadable(Objects.checkIndex(position, file.size()), readable);
  }

  public Image copy() {
    Map<String, byte[]> files = new TreeMap<>();
    visible.forEach((path, file) -> files.put(path, file.read(0, file.size())));
    return new Image(files);
  }

  /** Replaces everything on the disk. */
  public void restore(Image image) {
    wipe();
    image.files().forEach((path, content) -> visible.put(path, new SimFile(content)));
    durable.putAll(visible);
  }

  public void wipe() {
    visible.clear();
    durable.clear();
    unsynced.clear();
  }

  Disk mount(SimHost host) {
    return new Mount(host);
  }

  void powerLoss() {
    unsynced.stream().filter(_ -> scheduler.random.nextBoolean()).forEach(m -> m.apply(durable));
    unsynced.clear();
    durable.values().forEach(file -> file.powerLoss(scheduler.random));
    visible.clear();
    visible.putAll(durable);
  }

  private boolean syncFails() {
    if (syncsToFail == 0) {
      return false;
    }
    syncsToFail--;
    return true;
  }

  private void move(Move move) {
    move.apply(visible);
    unsynced.add(move);
  }

  private SimFile find(String path) throws NoSuchFileException {
    SimFile file = visible.get(path);
    if (file == null) {
      throw new NoSuchFileException(path);
    }
    return file;
  }

  private static String parent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
