package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.BlockDirectory;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Segment files in one directory, with no node to serve them: a stopped node's. Thread-safe. Its
 * calls block, and their futures are complete when they return.
 */
public final class SegmentFolder implements SegmentReader {
  /** The directory in which a storage node keeps its segments. */
  public static final String OF_NODE = LocalSegmentStore.DIRECTORY;

  /** Has a running node list every segment that it holds. */
  public static final Rpc<Unit, Ids> LIST = Rpc.restricted("segments.list", Unit.class, Ids.class);

  /** As {@link #LIST}, once the node has marked as damaged the files that its disk has lost. */
  public static final Rpc<Unit, Ids> LIST_CHECKED =
      Rpc.restricted("segments.listChecked", Unit.class, Ids.class);

  /** Has a running node {@link #inspect} a few segments, and mend those that are damaged. */
  public static final Rpc<Ids, Copies> INSPECT =
      Rpc.restricted("segments.inspect", Ids.class, Copies.class);

  /** Has a running node {@link #inspectDeleted}. */
  public static final Rpc<Unit, Damaged> INSPECT_DELETED =
      Rpc.restricted("segments.inspectDeleted", Unit.class, Damaged.class);

  /** A sentence for each damaged file. */
  public record Damaged(List<String> files) {}

  public record Ids(List<SegmentId> ids) {}

  /**
   * A file that has been read whole.
   *
   * @param hash its SHA-256, which all copies of a segment share, or null if it is damaged
   * @param damage what is wrong with it, or empty
   */
  public record Copy(SegmentId id, long bytes, @Nullable Hash hash, String damage) {}

  public record Copies(List<Copy> copies) {}

  private interface Action<T> {
    T run() throws IOException;
  }

  private final Disk disk;
  private final String directory;
  private final UUID database;

  public SegmentFolder(Disk disk, String directory, UUID database) {
    this.disk = disk;
    this.directory = directory;
    this.database = database;
  }

  public static String fileName(SegmentId id) {
    return LocalSegmentStore.fileName(id);
  }

  /** Returns null if a file of this name is no segment. */
  public static @Nullable SegmentId parse(String fileName) {
    return LocalSegmentStore.parse(fileName);
  }

  public List<SegmentId> list() {
    return io(directory, () -> disk.list(directory)).stream()
        .map(LocalSegmentStore::parse)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Checks every byte of these files. Those that are absent are left out. */
  public List<Copy> inspect(List<SegmentId> ids) {
    List<Copy> copies = new ArrayList<>();
    for (SegmentId id : ids) {
      try {
        byte[] file = disk.readAllUncached(path(id));
        new SegmentFile(database, id).verify(file);
        copies.add(new Copy(id, file.length, Hash.of(file), ""));
      } catch (NoSuchFileException absent) {
        // The caller counts the copies.
      } catch (IOException | VarveException e) {
        copies.add(new Copy(id, 0, null, cause(id, e)));
      }
    }
    return copies;
  }

  /** Checks a node's list of deleted jobs, which it need not have. */
  public static Damaged inspectDeleted(Disk disk) {
    try {
      boolean damaged = DeletedJobs.isDamaged(disk.readAllUncached(DeletedJobs.PATH));
      return new Damaged(damaged ? List.of(DeletedJobs.PATH + " is damaged") : List.of());
    } catch (NoSuchFileException absent) {
      return new Damaged(List.of());
    } catch (IOException e) {
      return new Damaged(List.of(DeletedJobs.PATH + " cannot be read: " + e));
    }
  }

  public List<Block> readAll(SegmentId id) {
    return blocks(id, new byte[0], null, 0, Integer.MAX_VALUE).blocks();
  }

  /**
   * Returns what can still be read of a damaged file: nothing, if it is absent or its head is bad.
   */
  public List<Block> soundBlocks(SegmentId id) {
    SegmentFile format = new SegmentFile(database, id);
    List<Block> sound = new ArrayList<>();
    try (Disk.OpenFile file = disk.open(path(id))) {
      int count =
          format
              .<IOException>readHead(file::read, file.size())
              .directory()
              .select(new byte[0], null, 0, Integer.MAX_VALUE)
              .blocks();
      for (int number = 0; number < count; number++) {
        try {
          sound.addAll(blocks(id, new byte[0], null, number, 1).blocks());
        } catch (VarveException _) {
          // Each block has a checksum of its own.
        }
      }
    } catch (IOException | VarveException _) {
      return List.of();
    }
    return sound;
  }

  /** Nothing is collected meanwhile, so a missing file is corrupt and never gone. */
  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority) {
    return attempt(() ->
        requests.stream()
            .map(r -> blocks(r.segment(), r.fromKey(), r.toKey(), r.firstBlock(), r.maxBytes()))
            .toList());
  }

  private BlockRequest.Reply blocks(
      SegmentId id, byte[] fromKey, byte @Nullable [] toKey, int firstBlock, int maxBytes) {
    SegmentFile format = new SegmentFile(database, id);
    try (Disk.OpenFile file = disk.open(path(id))) {
      SegmentFile.Head head = format.<IOException>readHead(file::read, file.size());
      BlockDirectory.Extent found = head.directory().select(fromKey, toKey, firstBlock, maxBytes);
      byte[] bytes = file.read((long) head.bytes() + found.offset(), found.bytes());
      return new BlockRequest.Reply(format.decodeBlocks(found.firstBlock(), bytes), found.more());
    } catch (IOException | VarveException e) {
      throw new VarveException(ErrorCode.CORRUPT, cause(id, e), e);
    }
  }

  private String cause(SegmentId id, Exception e) {
    return path(id)
        + switch (e) {
          case NoSuchFileException _ -> " is missing";
          case VarveException damage ->
              " is damaged: " + damage.getMessage().replace(id + " is damaged: ", "");
          default -> " cannot be read: " + e;
        };
  }

  private String path(SegmentId id) {
    return directory + "/" + fileName(id);
  }

  private static <T> T io(String path, Action<T> action) {
    try {
      return action.run();
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "cannot use " + path + ": " + e, e);
    }
  }

  private static <T> CompletableFuture<T> attempt(Supplier<T> step) {
    try {
      return CompletableFuture.completedFuture(step.get());
    } catch (VarveException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
