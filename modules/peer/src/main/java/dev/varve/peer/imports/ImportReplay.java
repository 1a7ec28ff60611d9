package dev.varve.peer.imports;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.runtime.Host;
import dev.varve.runtime.ScratchFile;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an import's saving pass the very transactions that were checked, and no others. */
abstract sealed class ImportReplay implements AutoCloseable {
  private final Deque<Entry> batch = new ArrayDeque<>();

  /** Takes the next {@link ImportEncoder#batch} that has been checked. */
  abstract void keep(List<Entry> checked);

  /** Returns the batches in turn, and then empty ones. */
  abstract List<Entry> nextBatch();

  @Nullable Entry next() {
    if (batch.isEmpty()) {
      batch.addAll(nextBatch());
    }
    return batch.poll();
  }

  @Override
  public void close() {}

  /** Reads the input again, and keeps only a digest of each batch. */
  static final class Reread extends ImportReplay {
    private final Host host;
    private final Import job;
    private final Deque<Import.Mark> digests = new ArrayDeque<>();
    private final long passed;
    private @Nullable ImportEncoder again;

    Reread(Host host, Import job, long passed) {
      this.host = host;
      this.job = job;
      this.passed = passed;
    }

    @Override
    void keep(List<Entry> checked) {
      digests.add(digest(checked));
    }

    @Override
    List<Entry> nextBatch() {
      if (again == null) {
        if (digests.isEmpty()) {
          return List.of();
        }
        again = ImportEncoder.after(passed, host, job);
      }
      List<Entry> read = ImportEncoder.batch(again::nextOrThrow);
      if (!digest(read).equals(digests.isEmpty() ? Import.Mark.START : digests.remove())) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            job.name()
                + " has changed since this import checked it: it must give the same items each time that it is read");
      }
      return read;
    }

    private static Import.Mark digest(List<Entry> entries) {
      Import.Mark digest = Import.Mark.START;
      for (Entry entry : entries) {
        digest = entry.after(digest);
      }
      return digest;
    }
  }

  /** Keeps the batches in a temporary file, for an input that can be read only once. */
  static final class Spool extends ImportReplay {
    private record Row(long number, String where, EncodedRequest encoded) implements ImportItem {
      @Override
      public TxRequest request() {
        return encoded.decode();
      }

      @Override
      public String place(long ignored) {
        return where;
      }
    }

    private record Page(List<Row> rows) {}

    private static final Codec<Page> CODEC = Codec.of(Page.class);

    private final Host host;
    private final Deque<Integer> lengths = new ArrayDeque<>();
    private @Nullable ScratchFile file;
    private long position;

    Spool(Host host) {
      this.host = host;
    }

    @Override
    void keep(List<Entry> checked) {
      List<Row> rows =
          checked.stream().map(e -> new Row(e.number(), e.place(), e.request())).toList();
      byte[] bytes = CODEC.encode(new Page(rows));
      try {
        if (file == null) {
          file = host.scratchFile();
        }
        file.append(bytes, bytes.length);
      } catch (VarveException e) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "the pipe cannot be kept in %s while it is checked: %s. Import from a file, or point java.io.tmpdir at another disk"
                .formatted(
                    System.getProperty("java.io.tmpdir"),
                    e.getCause() == null ? "too little space is left" : e.getCause()),
            e);
      }
      lengths.add(bytes.length);
    }

    @Override
    List<Entry> nextBatch() {
      if (file == null || lengths.isEmpty()) {
        return List.of();
      }
      byte[] bytes = new byte[lengths.remove()];
      file.read(position, bytes, bytes.length);
      position += bytes.length;
      return CODEC.decode(bytes).rows().stream()
          .map(row -> Entry.of(row, row.number(), row.encoded()))
          .toList();
    }

    @Override
    public void close() {
      if (file != null) {
        file.close();
      }
    }
  }
}
