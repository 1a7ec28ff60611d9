package dev.varve.cli.imports;

import dev.varve.cli.client.DataFile;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file to import. A gzipped one gives none until all its checksums have passed,
 * since damage can turn one well-formed value into another. A gzipped pipe is copied to disk for
 * that.
 */
final class ImportInput implements Closeable {
  private static final int GZIP_MAGIC = 0x1F8B;

  /** Bytes that are there when it looks may have waited since it last found none. */
  private static final class Arrivals extends FilterInputStream {
    OptionalLong lastNs = OptionalLong.empty();

    Arrivals(InputStream bytes) {
      super(bytes);
    }

    @Override
    public int read(byte[] to, int start, int most) throws IOException {
      Wait wait = new Wait(System::nanoTime);
      if (in.available() > 0) {
        return in.read(to, start, most);
      }
      Thread watcher = Thread.startVirtualThread(wait::watch);
      try {
        int count = in.read(to, start, most);
        lastNs = count > 0 ? OptionalLong.of(wait.look()) : lastNs;
        return count;
      } finally {
        watcher.interrupt();
      }
    }
  }

  private final DataFile file;
  private final Arrivals arrivals;
  private final InputStream raw;
  private final boolean gzipped;

  /** Is null for a pipe that is read as it arrives. */
  private @Nullable FileChannel stored;

  private @Nullable SteadyFile steady;

  private ImportInput(DataFile file) throws IOException {
    this.file = file;
    this.arrivals = new Arrivals(file.open());
    this.raw = new BufferedInputStream(arrivals);
    this.gzipped = firstTwo(raw) == GZIP_MAGIC;
  }

  static ImportInput checked(DataFile file) throws IOException {
    return open(file, false);
  }

  /** As {@link #checked}, but any pipe is copied, so that it can be read again. */
  static ImportInput stored(DataFile file) throws IOException {
    return open(file, true);
  }

  private static ImportInput open(DataFile file, boolean copiesPipe) throws IOException {
    ImportInput input = new ImportInput(file);
    try {
      input.check(copiesPipe);
      return input;
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  /** Looks at the start of a stream that can be marked. */
  static int firstTwo(InputStream bytes) throws IOException {
    bytes.mark(2);
    int two = bytes.read() << 8 | bytes.read();
    bytes.reset();
    return two;
  }

  DataFile file() {
    return file;
  }

  /** Returns when a pipe that is read as it arrives was last waited for. */
  OptionalLong arrivedNs() {
    return stored == null ? arrivals.lastNs : OptionalLong.empty();
  }

  /** Starts from the beginning, which a pipe can do only once. Closing this closes the stream. */
  InputStream read() throws IOException {
    if (steady == null) {
      return raw;
    }
    InputStream bytes = new BufferedInputStream(Channels.newInputStream(steady.read()), 1 << 16);
    // The JDK's reader would take whatever is no sound header, after a member, for the end.
    return gzipped
        ? new BufferedInputStream(
            GzipCompressorInputStream.builder()
                .setInputStream(bytes)
                .setDecompressConcatenated(true)
                .get())
        : bytes;
  }

  @Override
  public void close() throws IOException {
    try (raw) {
      if (stored != null) {
        stored.close();
      }
    }
  }

  private void check(boolean copiesPipe) throws IOException {
    if (file.isRegular()) {
      stored = FileChannel.open(Path.of(file.name()));
    } else if (gzipped || copiesPipe) {
      stored =
          FileChannel.open(
              Files.createTempFile("varve-import-", ".pipe"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      raw.transferTo(Channels.newOutputStream(stored));
    }
    steady = stored == null ? null : new SteadyFile(file.name(), stored);
    if (gzipped) {
      try {
        read().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        throw file.invalid(
            "the gzip file is damaged, cut short or followed by other data, so nothing was taken from it"
                + (e.getMessage() == null ? "" : ": " + e.getMessage()));
      }
    }
  }
}
