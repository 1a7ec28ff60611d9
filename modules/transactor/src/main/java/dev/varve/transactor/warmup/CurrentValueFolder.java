package dev.varve.transactor.warmup;

import dev.varve.model.ByteWriter;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.flow.PacedFile;
import dev.varve.tx.cache.CurrentValueFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a {@link CurrentValueFile} lies in a transactor's data directory. Its methods block. */
final class CurrentValueFolder {
  private static final String INDEX = "present";
  private static final String DRAFT = INDEX + ".tmp";
  private static final String CHUNKS = "families";

  /** Throws if the work is no longer needed. */
  interface Guard {
    void check() throws IOException;
  }

  private final Host host;
  private final Disk disk;

  CurrentValueFolder(Host host) {
    this.host = host;
    this.disk = host.disk();
  }

  private static String chunkPath(String name) {
    return CHUNKS + "/" + name;
  }

  /** Reads part of the index, or of the chunk with a name. */
  byte[] read(@Nullable String chunk, long position, int length) throws IOException {
    if (chunk != null && !chunk.matches("[0-9a-f]+")) {
      throw new IOException("no chunk has that name");
    }
    try (Disk.OpenFile file = disk.open(chunk == null ? INDEX : chunkPath(chunk))) {
      return file.read(position, length);
    }
  }

  CurrentValueFile.Source source() {
    return new CurrentValueFile.Source() {
      @Override
      public byte[] index(long position, int length) throws IOException {
        return read(null, position, length);
      }

      @Override
      public Contents chunk(String name, int bytes) throws IOException {
        return disk.contents(chunkPath(name));
      }

      @Override
      public boolean isOwn() {
        return true;
      }
    };
  }

  Draft draft(Guard guard, boolean isUrgent) throws IOException {
    return new Draft(guard, isUrgent);
  }

  /** Deletes every chunk but those named. */
  void keepOnly(List<String> chunks, Guard guard) throws IOException {
    Set<String> kept = new HashSet<>(chunks);
    for (String name : disk.list(CHUNKS)) {
      if (!kept.contains(name)) {
        guard.check();
        PacedFile.delete(host, chunkPath(name));
      }
    }
  }

  /** The files of one save. Unless it is published, closing it deletes its chunks. */
  final class Draft implements CurrentValueFile.Sink, AutoCloseable {
    private final Guard guard;
    private final boolean isUrgent;
    private final Set<String> earlier;
    private final PacedFile index;
    private final List<String> made = new ArrayList<>();
    private @Nullable PacedFile chunk;

    private Draft(Guard guard, boolean isUrgent) throws IOException {
      this.guard = guard;
      this.isUrgent = isUrgent;
      this.earlier = new HashSet<>(disk.list(CHUNKS));
      this.index = create(DRAFT);
    }

    @Override
    public void index(ByteWriter bytes) throws IOException {
      guard.check();
      index.append(bytes.buffer(), bytes.size());
    }

    @Override
    public void chunk(String name, ByteWriter bytes) throws IOException {
      guard.check();
      if (chunk == null || !name.equals(made.getLast())) {
        finishChunk();
        made.add(name);
        chunk = create(chunkPath(name));
      }
      chunk.append(bytes.buffer(), bytes.size());
    }

    @Override
    public boolean has(String name) {
      return earlier.contains(name);
    }

    /** Puts the new index in the place of the old. */
    void publish() throws IOException {
      finishChunk();
      index.sync();
      disk.rename(DRAFT, INDEX);
      made.clear();
    }

    private PacedFile create(String path) throws IOException {
      PacedFile file = PacedFile.create(host, path);
      return isUrgent ? file.withoutRests() : file;
    }

    private void finishChunk() throws IOException {
      if (chunk != null) {
        chunk.sync();
        chunk.close();
        chunk = null;
      }
    }

    @Override
    public void close() throws IOException {
      index.close();
      if (chunk != null) {
        chunk.close();
      }
      for (String name : made) {
        disk.delete(chunkPath(name));
      }
    }
  }
}
