package dev.varve.index.run.cache;

import dev.varve.index.run.RunRef;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.flow.PacedFile;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.BlockDirectory;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A segment on a reader's own disk, which answers as a keeper would. Thread-safe.
 *
 * <p>It is a {@link SegmentFile} that names its run in place of the database. So every block's
 * checksum covers the run's stretch of t and the digest of its datoms, and a file from another
 * history fails it, even if the segments have the same name.
 */
final class SegmentCopy implements AutoCloseable {
  static final String DIRECTORY = "segment-cache";

  /** A smaller run is replaced within minutes, perhaps before the system has written its files. */
  private static final long LASTING_RUN_BYTES = 256 << 20;

  final long bytes;
  private final Disk.LookupFile file;
  private final SegmentFile format;
  private final SegmentFile.Head head;

  private SegmentCopy(Disk.LookupFile file, SegmentFile format) throws IOException {
    this.file = file;
    this.format = format;
    this.bytes = file.size();
    this.head = format.readHead(file::read, bytes);
  }

  static String path(RunRef run, SegmentId id) {
    return DIRECTORY
        + "/"
        + run.afterT()
        + "-"
        + run.lastT()
        + "-"
        + identity(run)
        + "-"
        + id.part();
  }

  /** Blocks. A power loss may leave any part of the file, which its checksums then show. */
  static void write(Host host, RunRef run, SegmentId id, List<Block> blocks) throws IOException {
    byte[] whole = new SegmentFile(identity(run), id).encode(blocks);
    if (run.bytes() >= LASTING_RUN_BYTES) {
      try (PacedFile file = PacedFile.create(host, path(run, id))) {
        file.append(whole, whole.length);
        file.sync();
      }
    } else {
      try (Disk.OpenFile file = host.disk().create(path(run, id))) {
        file.write(0, whole, 0, whole.length);
      }
    }
  }

  /** Blocks, and throws unless the file has a sound head for this segment of this run. */
  static SegmentCopy open(Disk disk, RunRef run, SegmentId id) throws IOException {
    Disk.LookupFile file = disk.openForLookups(path(run, id));
    try {
      return new SegmentCopy(file, new SegmentFile(identity(run), id));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  int heapBytes() {
    return head.directory().heapBytes();
  }

  /** Returns null unless the page cache has all of the reply. Does not block. */
  BlockRequest.@Nullable Reply readIfCached(BlockRequest request) throws IOException {
    BlockDirectory.Extent found = find(request);
    byte[] blocks =
        found.blocks() == 0 ? new byte[0] : file.readIfCached(position(found), found.bytes());
    return blocks == null ? null : reply(found, blocks);
  }

  void prefetch(BlockRequest request) {
    BlockDirectory.Extent found = find(request);
    file.prefetch(position(found), found.bytes());
  }

  /** Blocks. */
  BlockRequest.Reply read(BlockRequest request) throws IOException {
    BlockDirectory.Extent found = find(request);
    return reply(found, file.read(position(found), found.bytes()));
  }

  @Override
  public void close() {
    file.close();
  }

  private BlockDirectory.Extent find(BlockRequest request) {
    return head.directory()
        .select(request.fromKey(), request.toKey(), request.firstBlock(), request.maxBytes());
  }

  private long position(BlockDirectory.Extent found) {
    return (long) head.bytes() + found.offset();
  }

  private BlockRequest.Reply reply(BlockDirectory.Extent found, byte[] blocks) {
    return new BlockRequest.Reply(format.decodeBlocks(found.firstBlock(), blocks), found.more());
  }

  private static UUID identity(RunRef run) {
    ByteWriter out = new ByteWriter().writeLong(run.job().epoch()).writeLong(run.job().number());
    out.writeLong(run.afterT()).writeLong(run.lastT());
    out.writeLong(run.datoms()).writeLong(run.digest()).writeLong(run.bytes());
    return UUID.nameUUIDFromBytes(out.toArray());
  }
}
