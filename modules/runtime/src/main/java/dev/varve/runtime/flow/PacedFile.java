package dev.varve.runtime.flow;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A large file that nobody waits for, such as a saved cache. A log's syncs on the same disk queue
 * behind whatever is being written or freed, so it does both in small steps, and rests after each.
 * Its methods block. See journal/slowest-requests.md.
 */
public final class PacedFile implements AutoCloseable {
  private static final int WRITTEN_AT_ONCE = 1 << 20;
  private static final int FREED_AT_ONCE = 2 << 20;

  /** It rests so many times as long as a step took, with the making of its bytes. */
  private static final int REST = 2;

  /** A step that took longer was paused, which says nothing of the next. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(50).toNanos();

  private final Host host;
  private final Disk.OpenFile file;
  private long size;
  private long restedNs;
  private boolean rests = true;

  private PacedFile(Host host, Disk.OpenFile file) {
    this.host = host;
    this.file = file;
    this.restedNs = host.nowNs();
  }

  /** Creates an empty file, replacing any of that name. */
  public static PacedFile create(Host host, String path) throws IOException {
    return new PacedFile(host, host.disk().create(path));
  }

  /** Deletes a file if it exists. Those who have it open see it shrink to nothing. */
  public static void delete(Host host, String path) throws IOException {
    try (PacedFile old = toFree(host, path)) {
      host.disk().delete(path);
      if (old != null) {
        old.free();
      }
    }
  }

  /**
   * Renames a file durably, in the top directory. One that it replaces is as if {@link #delete}d.
   */
  public static void replace(Host host, String from, String to) throws IOException {
    try (PacedFile old = toFree(host, to)) {
      host.disk().rename(from, to);
      host.disk().syncDirectory("");
      if (old != null) {
        old.free();
      }
    }
  }

  /** Keeps the small steps, but takes them one straight after another. */
  public PacedFile withoutRests() {
    rests = false;
    return this;
  }

  public void append(byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int step = Math.min(length - done, WRITTEN_AT_ONCE - (int) (size % WRITTEN_AT_ONCE));
      file.write(size, bytes, done, step);
      size += step;
      done += step;
      if (size % WRITTEN_AT_ONCE == 0) {
        syncAndRest();
      }
    }
  }

  /** Makes all that was appended durable. */
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  /**
   * Opens a file that is about to be deleted or replaced, so that its room is kept until {@link
   * #free}. Returns null for one that cannot be opened, or whose bytes are also another file's.
   */
  public static @Nullable PacedFile toFree(Host host, String path) {
    try {
      return host.disk().hasOtherNames(path) ? null : new PacedFile(host, host.disk().open(path));
    } catch (IOException e) {
      return null;
    }
  }

  /** Empties it. A file system with a journal frees nothing until a sync, and then everything. */
  public void free() throws IOException {
    for (size = file.size(); size > 0; ) {
      size = Math.max(0, size - FREED_AT_ONCE);
      file.truncate(size);
      syncAndRest();
    }
  }

  private void syncAndRest() throws IOException {
    file.sync();
    if (rests) {
      long tookNs = Math.min(host.nowNs() - restedNs, MOST_COUNTED_NS);
      host.await(host.delay(Duration.ofNanos(REST * tookNs)));
      restedNs = host.nowNs();
    }
  }
}
