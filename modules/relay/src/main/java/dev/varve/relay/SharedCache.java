package dev.varve.relay;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.linux.MappedFile;
import dev.varve.model.DatabaseInfo;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's {@link CacheFile}. Each part is reserved before it is first touched, so a folder that
 * fills up stops the cache from growing and does no other harm. Thread-safe.
 */
final class SharedCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedCache.class);
  private static final ValueLayout.OfInt CHECKSUM =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  final CacheFile layout;
  final SharedTable table;
  final SharedNews news;
  private final MappedFile file;
  private final LongAdder refusals;
  private final Set<Network.Caller> told = ConcurrentHashMap.newKeySet();
  private volatile boolean damaged;

  SharedCache(MappedFile file, LongSupplier accessVersion, Metrics metrics) {
    this.file = file;
    refusals =
        metrics.counter("relay_shared_refusals", "Times that the cache's folder had no more room");
    layout = new CacheFile(file.memory().byteSize());
    table = new SharedTable(this, metrics);
    news =
        new SharedNews(
            this, file.memory().asSlice(CacheFile.NEWS, layout.newsBytes()), accessVersion);
  }

  /** Makes the file, or says why it cannot and returns null. */
  static @Nullable SharedCache create(Host host, DatabaseInfo database, RelayConfig config) {
    SharedCache made =
        config.cacheBytes() < CacheFile.LEAST_BYTES ? null : tryCreate(host, database, config);
    host.metrics()
        .gauge(
            "relay_shared",
            "1 if the peers on this machine can read the cache without a call",
            () -> made == null ? 0 : 1);
    return made;
  }

  private static @Nullable SharedCache tryCreate(
      Host host, DatabaseInfo database, RelayConfig config) {
    try {
      MappedFile file =
          MappedFile.Factory.of(host)
              .create(
                  CacheFile.FORMAT,
                  database.id(),
                  host.name(),
                  config.cacheBytes(),
                  config.group());
      if (!file.reserve(0, new CacheFile(config.cacheBytes()).bucket(0))) {
        file.close();
        throw new IOException("there is no room for " + file.handle().path());
      }
      LOG.info("Sharing the cache in {}", folderOf(file));
      return new SharedCache(file, AccessVersion.of(host)::heard, host.metrics());
    } catch (IOException e) {
      LOG.warn(
          "Keeping the cache in private memory, so the peers on this machine will read more slowly: {}",
          e.toString());
      return null;
    }
  }

  /** The file's own name lets a group read it, and so stays out of the log. */
  private static String folderOf(MappedFile file) {
    String path = file.handle().path();
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  /** Notes a caller that is about to be told the file's name. */
  void tell(Network.Caller caller) {
    told.add(caller);
  }

  /** Tells whether somebody who knows its name has been revoked, so that it may take no more. */
  boolean isExposed() {
    return !told.isEmpty() && told.stream().anyMatch(caller -> caller.isRevoked().getAsBoolean());
  }

  CacheFile.Offer offer() {
    return new CacheFile.Offer(file.handle(), layout.bytes());
  }

  /** Returns a part of the file, or null if there is no room for it. */
  @Nullable MemorySegment reserve(long offset, long length) {
    if (file.reserve(offset, length)) {
      return file.memory().asSlice(offset, length);
    }
    if (refusals.sum() == 0) {
      LOG.warn("The cache cannot grow, since {} is full", folderOf(file));
    }
    refusals.increment();
    return null;
  }

  /** Copies a cell that was last stored with a checksum, and tells whether it is as it was then. */
  boolean load(long offset, int checksum, Cell cell) {
    try {
      MemorySegment.copy(file.memory(), JAVA_BYTE, offset, cell.bytes, 0, Cell.START);
      int end = Math.clamp(cell.end(), 0, cell.bytes.length);
      MemorySegment.copy(file.memory(), JAVA_BYTE, offset, cell.bytes, 0, end);
      if (cell.isWhole(end) && cell.checksum() == checksum) {
        return true;
      }
      markDamaged();
    } catch (IllegalStateException _) {
      // The file is unmapped as the relay stops.
    }
    return false;
  }

  /**
   * Tells whether a cell still has the checksum with which it was last stored. An earlier copy that
   * has been put back is whole, so only this finds it.
   */
  boolean holds(long offset, int checksum) {
    try {
      if (file.memory().get(CHECKSUM, offset) == checksum) {
        return true;
      }
      markDamaged();
    } catch (IllegalStateException _) {
      // As above.
    }
    return false;
  }

  void markDamaged() {
    damaged = true;
  }

  /** Tells whether something other than this relay has changed the file. */
  boolean isDamaged() {
    return damaged || file.isTruncated() || !table.isAsWritten();
  }

  /** Seals a cell and writes it to a reserved place, where it shows after all earlier writes. */
  void store(long offset, Cell cell, int end) {
    cell.seal(end);
    VarHandle.storeStoreFence();
    try {
      MemorySegment.copy(cell.bytes, 0, file.memory(), JAVA_BYTE, offset, end);
    } catch (IllegalStateException _) {
      // As above, and nobody reads it any more.
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
