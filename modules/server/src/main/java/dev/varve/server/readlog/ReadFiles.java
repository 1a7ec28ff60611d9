package dev.varve.server.readlog;

import dev.varve.model.Instants;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The folder of a {@link ReadLog}. One thread at a time may append or sync, and any may read.
 *
 * <p>Each client has a series of files, with its lines in order of time. A file's name is a number
 * of microseconds since 1970 that is no later than its first line, and then the client's name, if
 * it has one. When the folder is full the largest series loses its oldest file, so no client can
 * crowd out those that log less. A file is a small part of a client's share, however many there
 * are.
 */
public final class ReadFiles {
  private static final int LARGEST_FILE_BYTES = 8 << 20;
  private static final String SUFFIX = ".jsonl";

  /** One file. */
  public record Part(Path path, Instant start, String client) {
    static Part of(Path path) {
      String name = path.getFileName().toString();
      String[] words = name.substring(0, name.length() - SUFFIX.length()).split("-", 2);
      return new Part(
          path, Instants.ofMicros(Long.parseLong(words[0])), words.length > 1 ? words[1] : "");
    }

    /**
     * Goes through the lines from the newest back, for as long as the reader wants more. A crash,
     * or a write in progress, may have cut the last line short, which is left out.
     */
    void read(Predicate<String> reader) throws IOException {
      byte[] bytes;
      try {
        bytes = Files.readAllBytes(path);
      } catch (NoSuchFileException justDeleted) {
        return;
      }
      for (int end = lineEndBefore(bytes, bytes.length); end >= 0; ) {
        int first = lineEndBefore(bytes, end) + 1;
        if (!reader.test(new String(bytes, first, end - first, StandardCharsets.UTF_8))) {
          return;
        }
        end = first - 1;
      }
    }

    private static int lineEndBefore(byte[] bytes, int end) {
      int at = end - 1;
      while (at >= 0 && bytes[at] != '\n') {
        at--;
      }
      return at;
    }
  }

  private record Open(Path path, long bytes) {}

  private final Path folder;
  private final long maxBytes;
  private final long fileBytes;
  private final Map<String, Open> open = new HashMap<>();
  private final Set<Path> unsynced = new HashSet<>();
  private long bytesSinceTrim;
  private int clients;

  public ReadFiles(Path folder, long maxBytes) {
    this.folder = folder;
    this.maxBytes = maxBytes;
    this.fileBytes = Math.min(LARGEST_FILE_BYTES, maxBytes / 8);
    this.bytesSinceTrim = fileBytes;
  }

  /** After a failure, which may have left part of a line, the client gets a new file. */
  public void append(String client, byte[] lines, long firstMicros) throws IOException {
    Open file = open.remove(client);
    if (file == null
        || file.bytes() >= Math.min(fileBytes, maxBytes / 8 / Math.max(clients, open.size() + 1))) {
      file =
          new Open(
              folder.resolve(firstMicros + (client.isEmpty() ? "" : "-") + client + SUFFIX), 0);
      unsynced.add(folder);
    }
    if (bytesSinceTrim >= fileBytes) {
      trim();
    }
    try {
      Files.write(file.path(), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      // A full disk leaves an empty file at each try.
      bytesSinceTrim = fileBytes;
      throw e;
    }
    open.put(client, new Open(file.path(), file.bytes() + lines.length));
    bytesSinceTrim += lines.length;
    unsynced.add(file.path());
  }

  /** Makes what has been appended, and the names in the folder, outlast a loss of power. */
  void sync(Executor others) throws IOException {
    List<Path> written = List.copyOf(unsynced);
    unsynced.clear();
    // The last is done on this thread, so that a lone file needs no other.
    List<CompletableFuture<?>> syncs = new ArrayList<>();
    for (Path file : written) {
      syncs.add(
          CompletableFuture.runAsync(
              () -> force(file), file.equals(written.getLast()) ? Runnable::run : others));
    }
    try {
      syncs.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      open.clear();
      throw new IOException(e.getCause());
    }
  }

  /** Fails unless a file can be written and synced. */
  void probe() throws IOException {
    Path file = folder.resolve(".probe");
    Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    Files.delete(file);
  }

  private static void force(Path path) {
    try (FileChannel channel = FileChannel.open(path)) {
      // That covers the length of a file and the names in a folder, and leaves out only times.
      channel.force(false);
    } catch (NoSuchFileException _) {
      // It was the oldest, and has been deleted.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lists each client's files, newest first. */
  public Collection<List<Part>> series() throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(one -> one.getFileName().toString().matches("\\d{1,18}(-.+)?\\" + SUFFIX))
          .map(Part::of)
          .sorted(Comparator.comparing(Part::start).reversed())
          .collect(Collectors.groupingBy(Part::client))
          .values();
    }
  }

  private void trim() throws IOException {
    List<Series> all = new ArrayList<>();
    for (List<Part> parts : series()) {
      all.add(new Series(parts));
    }
    while (all.stream().mapToLong(series -> series.bytes).sum() > maxBytes) {
      Collections.max(all, Comparator.comparingLong(series -> series.bytes)).dropOldest();
    }
    bytesSinceTrim = 0;
    clients = all.size();
  }

  private static final class Series {
    final List<Open> files = new ArrayList<>();
    long bytes;

    Series(List<Part> parts) throws IOException {
      for (Part part : parts) {
        long size = Files.size(part.path());
        if (size == 0) {
          Files.delete(part.path());
        } else {
          files.add(new Open(part.path(), size));
          bytes += size;
        }
      }
    }

    void dropOldest() throws IOException {
      Open oldest = files.removeLast();
      Files.delete(oldest.path());
      bytes -= oldest.bytes();
    }
  }
}
