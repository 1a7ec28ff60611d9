package dev.varve.linux;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Contents;
import dev.varve.runtime.DataDirectory;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real directory, which one holder at a time may write, or any number may read. */
public final class DirectoryDisk implements DataDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryDisk.class);
  private static final String LOCK = "lock";

  /** The JDK copies through a native buffer as large as the call, and keeps one for each thread. */
  private static final int MAX_TRANSFER = 256 << 10;

  private final Path root;
  private final boolean writable;
  private final @Nullable NativeLock lock;
  private final Set<FileChannel> channels = ConcurrentHashMap.newKeySet();
  private final Set<NativeFile> lookupFiles = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Makes the directory if need be, and locks it. */
  public static DirectoryDisk forWriting(Path directory) {
    return new DirectoryDisk(directory, true, true);
  }

  /** Keeps writers out, and changes nothing. A directory that is missing reads as empty. */
  public static DirectoryDisk forReading(Path directory) {
    return new DirectoryDisk(directory, false, Files.exists(directory.resolve(LOCK)));
  }

  /** As {@link #forReading}, for files that are safe to read while another process writes. */
  public static DirectoryDisk withoutLock(Path directory) {
    return new DirectoryDisk(directory, false, false);
  }

  private DirectoryDisk(Path directory, boolean writable, boolean lockable) {
    this.writable = writable;
    try {
      if (writable) {
        makeDirectories(directory.toAbsolutePath());
      }
      root = Files.exists(directory) ? directory.toRealPath() : directory.toAbsolutePath();
      lock = lockable ? NativeLock.take(root.resolve(LOCK), writable) : null;
      if (lockable && lock == null) {
        throw VarveException.invalid(
            directory + " is in use by another process, or is already open in this process");
      }
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot use " + directory + " for data: " + e, e);
    }
  }

  @Override
  public OpenFile open(String path) throws IOException {
    return new Channel(
        track(FileChannel.open(resolve(path), READ, writable ? WRITE : READ)), resolve(path));
  }

  @Override
  public LookupFile openForLookups(String path) throws IOException {
    NativeFile file = new NativeFile(resolve(path), lookupFiles::remove);
    lookupFiles.add(file);
    return file;
  }

  @Override
  public LookupFile openUncached(String path) throws IOException {
    NativeFile file = NativeFile.uncached(resolve(path), lookupFiles::remove);
    lookupFiles.add(file);
    return file;
  }

  @Override
  public Contents contents(String path) throws IOException {
    // The JDK closes a channel that has become unreachable.
    Channel file = new Channel(FileChannel.open(resolve(path), READ), resolve(path));
    long size = file.size();
    return new Contents() {
      @Override
      public long size() {
        return size;
      }

      @Override
      public byte[] read(long position, int length) throws IOException {
        return file.read(position, length);
      }

      @Override
      public void read(long position, byte[] into, int offset, int length) throws IOException {
        file.read(position, into, offset, length);
      }
    };
  }

  @Override
  public OpenFile create(String path) throws IOException {
    Path file = toChange(path);
    requireRoot();
    makeDirectories(Objects.requireNonNull(file.getParent()));
    return new Channel(track(FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE)), file);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> entries = Files.list(resolve(directory))) {
      return entries
          .filter(entry -> !entry.equals(root.resolve(LOCK)))
          .map(entry -> String.valueOf(entry.getFileName()))
          .sorted()
          .toList();
    } catch (NoSuchFileException e) {
      requireRoot();
      return List.of();
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(toChange(from), resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(toChange(path));
  }

  @Override
  public boolean hasOtherNames(String path) throws IOException {
    return Files.isSymbolicLink(resolve(path))
        || (int) Files.getAttribute(resolve(path), "unix:nlink") > 1;
  }

  @Override
  public Room room() {
    return new Room(root.toFile().getTotalSpace(), root.toFile().getUsableSpace());
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    sync(resolve(directory));
  }

  @Override
  public Path path() {
    return root;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      channels.forEach(this::release);
      lookupFiles.forEach(NativeFile::close);
      try {
        if (lock != null) {
          lock.release();
        }
      } catch (IOException e) {
        LOG.warn("Unlocking {} failed", root, e);
      }
    }
  }

  /** A directory that was moved or unmounted must not pass for an empty one, nor be made again. */
  private void requireRoot() throws IOException {
    if (writable && !Files.isDirectory(root)) {
      throw new IOException(root + " has been moved or removed while it was in use");
    }
  }

  private Path toChange(String path) throws IOException {
    if (!writable) {
      throw new IOException(root + " is open only for reading");
    }
    return resolve(path);
  }

  private Path resolve(String path) throws IOException {
    if (closed.get()) {
      throw new IOException(root + " has been closed");
    }
    return root.resolve(path);
  }

  private FileChannel track(FileChannel channel) {
    channels.add(channel);
    return channel;
  }

  private void release(FileChannel channel) {
    channels.remove(channel);
    try {
      channel.close();
    } catch (IOException e) {
      LOG.warn("Closing a file under {} failed", root, e);
    }
  }

  /**
   * Synchronized so that nobody sees a new directory before its entry is durable. Only its owner
   * may enter it, since its files hold every fact in the clear.
   */
  private static synchronized void makeDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      makeDirectories(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private final class Channel implements OpenFile {
    private final FileChannel channel;
    private final Path path;
    private volatile @Nullable Object key;

    Channel(FileChannel channel, Path path) {
      this.channel = channel;
      this.path = path;
    }

    /** The first call learns which file this is. */
    @Override
    public void checkInPlace() throws IOException {
      Object found = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      if (key == null) {
        key = found;
      } else if (!found.equals(key)) {
        throw new IOException(path + " has been replaced by another file");
      }
    }

    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      byte[] bytes = new byte[length];
      read(position, bytes, 0, length);
      return bytes;
    }

    void read(long position, byte[] into, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int read =
            channel.read(
                ByteBuffer.wrap(into, offset + done, Math.min(length - done, MAX_TRANSFER)),
                position + done);
        if (read < 0) {
          throw new EOFException("the file ends before byte " + (position + length));
        }
        done += read;
      }
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        done +=
            channel.write(
                ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, MAX_TRANSFER)),
                position + done);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void evictBefore(long position) throws IOException {
      try (NativeFile same = new NativeFile(path, _ -> {})) {
        same.evictBefore(position);
      }
    }

    @Override
    public void close() {
      release(channel);
    }
  }
}
