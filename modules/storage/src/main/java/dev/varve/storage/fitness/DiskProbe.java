package dev.varve.storage.fitness;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out whether a node's disk takes writes, by syncing a small file. Thread-safe. */
public final class DiskProbe {
  private static final String PATH = "probe";
  private static final byte[] CONTENT = {0};
  private static final Duration PACE = Duration.ofSeconds(2);

  /** A disk that takes longer over one sync counts as hung. */
  static final Duration PATIENCE = Duration.ofSeconds(4);

  private record Attempt(long sinceNs, CompletableFuture<Unit> done) {}

  private final Host host;
  private final Loop loop;
  private Attempt last = new Attempt(0, Unit.done());
  private volatile @Nullable String failure;

  private DiskProbe(Host host) {
    this.host = host;
    this.loop = host.newLoop("disk-probe");
  }

  /** Returns a node's one probe, which repeats for as long as the node runs. */
  public static DiskProbe of(Host host) {
    return host.shared(
        DiskProbe.class,
        () -> {
          DiskProbe probe = new DiskProbe(host);
          probe.loop.every(PACE, probe::begin);
          return probe;
        });
  }

  /**
   * Returns a sentence if the probe's file is damaged. A crash leaves it whole, empty or absent.
   */
  public static List<String> inspect(Disk disk) {
    try {
      byte[] found = disk.readAllUncached(PATH);
      return found.length == 0 || Arrays.equals(found, CONTENT)
          ? List.of()
          : List.of(PATH + " is damaged");
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException e) {
      return List.of(PATH + " cannot be read: " + e);
    }
  }

  /** Returns why the disk takes no writes, or null if it has just taken one. */
  public @Nullable String trouble() {
    return hangs() ? "its disk has not answered for " + PATIENCE.toSeconds() + " s" : failure;
  }

  public synchronized boolean hangs() {
    return !last.done.isDone() && host.nowNs() - last.sinceNs >= PATIENCE.toNanos();
  }

  /** As {@link #trouble}, after a write that ends later than this call began. Blocks. */
  @Nullable String troubleNow() {
    host.awaitAtMost(PATIENCE, begin());
    return trouble();
  }

  private synchronized CompletableFuture<Unit> begin() {
    if (last.done.isDone()) {
      Attempt next = new Attempt(host.nowNs(), new CompletableFuture<>());
      last = next;
      loop.execute(() -> {
        failure = write();
        next.done.complete(Unit.UNIT);
      });
    }
    return last.done;
  }

  private @Nullable String write() {
    try (Disk.OpenFile file = open()) {
      file.write(0, CONTENT, 0, CONTENT.length);
      file.sync();
      return null;
    } catch (IOException e) {
      return "its disk refuses writes: " + e.getMessage();
    }
  }

  /** A write in place spares the file system a commit, which the log's syncs would wait for. */
  private Disk.OpenFile open() throws IOException {
    try {
      return host.disk().open(PATH);
    } catch (NoSuchFileException first) {
      return host.disk().create(PATH);
    }
  }
}
