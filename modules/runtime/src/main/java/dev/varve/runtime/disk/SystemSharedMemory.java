package dev.varve.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.varve.runtime.SharedMemory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shared memory as files on a tmpfs. A file's maker holds a lock on it, so a file that has a size
 * and no lock was left by a process that died.
 */
public final class SystemSharedMemory implements SharedMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SystemSharedMemory.class);

  /** A sweep touches only what is named exactly as this class names it. */
  private static final String ANY_UUID =
      "????????-????-????-????-????????????".replace("?", "[0-9a-f]");

  private static final String FOLDERS = "varve-[0-9]*-" + ANY_UUID;
  private static final String FILES = "*-" + ANY_UUID;
  private static final int WRITABLE_BY_OTHERS = 0b000_010_010;
  private static final int TYPE_BITS = 0xF000;
  private static final int FOLDER = 0x4000;
  private static final int FILE = 0x8000;

  private final Path root;

  /** Keeps its folders where Linux has shared memory. */
  public SystemSharedMemory() {
    this(Path.of("/dev/shm"));
  }

  /** Keeps its folders in one that lies on a tmpfs. */
  public SystemSharedMemory(Path root) {
    this.root = root;
  }

  /** Makes an empty file where there is room for so many bytes. Lock it before giving it a size. */
  public Handle createEmpty(
      int format, UUID database, String name, long bytes, @Nullable String group)
      throws IOException {
    sweep();
    long room = Files.getFileStore(root).getUsableSpace();
    if (room < bytes) {
      throw new IOException(
          "%s has room for %d MiB, not %d".formatted(root, room >> 20, bytes >> 20));
    }
    Path parent = root.resolve("varve-" + format + "-" + database);
    Path path = parent.resolve(name + "-" + UUID.randomUUID());
    createWithFolder(path);
    try {
      if (group != null) {
        // The group cannot list the folder, so only those who are told the name can open it.
        grant(parent, group, "rwx--x---");
        grant(path, group, "rw-r-----");
      }
      return new Handle(path.toString(), user());
    } catch (IOException | RuntimeException e) {
      remove(path);
      throw e;
    }
  }

  private static void createWithFolder(Path file) throws IOException {
    int user = user();
    while (true) {
      try {
        Files.createDirectory(folderOf(file), permitting("rwx------"));
      } catch (FileAlreadyExistsException ignored) {
        // Its owner is checked next.
      }
      try {
        requireOwned(folderOf(file), FOLDER, user);
        Files.createFile(file, permitting("rw-------"));
        return;
      } catch (NoSuchFileException ignored) {
        // Another process has just removed the folder with its own last file.
      }
    }
  }

  private static FileAttribute<?> permitting(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }

  @Override
  public Reader open(Handle handle) throws IOException {
    Path path = Path.of(handle.path()).normalize();
    if (!path.startsWith(root) || path.getNameCount() != root.getNameCount() + 2) {
      throw new IOException(path + " is not in a folder of " + root);
    }
    return new SharedFileReader(() -> {
      requireOwned(folderOf(path), FOLDER, handle.owner());
      requireOwned(path, FILE, handle.owner());
      return FileChannel.open(path, StandardOpenOption.READ, NOFOLLOW_LINKS);
    });
  }

  @Override
  public void sweep() {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(root, FOLDERS)) {
      folders.forEach(SystemSharedMemory::sweep);
    } catch (IOException e) {
      LOG.debug("Cannot list {}", root, e);
    }
  }

  private static void sweep(Path folder) {
    try {
      requireOwned(folder, FOLDER, user());
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, FILES)) {
        for (Path file : files) {
          if (Files.size(file) > 0 && !isLocked(file)) {
            remove(file);
            LOG.info("Removed {}, whose process had died", file);
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Leaving {} alone: {}", folder, e.toString());
    }
  }

  /** Synchronized since the JDK lets one thread of a process at a time try a file's lock. */
  private static synchronized boolean isLocked(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  /** Empties a file too, since a paused reader would otherwise keep its memory. */
  public static void remove(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      Files.delete(path);
      channel.truncate(0);
    }
    try {
      Files.deleteIfExists(folderOf(path));
    } catch (DirectoryNotEmptyException ignored) {
      // Another process has a file in it.
    }
  }

  private static void grant(Path path, String group, String permissions) throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(path, PosixFileAttributeView.class);
    try {
      view.setGroup(
          path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByGroupName(group));
    } catch (IOException e) {
      throw new IOException("there is no group " + group + " that this user is in", e);
    }
    view.setPermissions(PosixFilePermissions.fromString(permissions));
  }

  private static void requireOwned(Path path, int type, int owner) throws IOException {
    Map<String, Object> found = Files.readAttributes(path, "unix:uid,mode", NOFOLLOW_LINKS);
    if (!(found.get("mode") instanceof Integer mode)
        || (mode & (TYPE_BITS | WRITABLE_BY_OTHERS)) != type
        || !Integer.valueOf(owner).equals(found.get("uid"))) {
      throw new IOException(
          "%s is not a %s that only user %d can change"
              .formatted(path, type == FILE ? "file" : "folder", owner));
    }
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private static int user() throws IOException {
    return (Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }
}
