package dev.varve.server;

import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's record of who read what over HTTP. Thread-safe.
 *
 * <p>It is a folder of files with a line of JSON for each read, in order of time. A file's name is
 * a number of microseconds since 1970 that is no later than its first line. Lines are written in
 * batches, so that a read waits for no disk. When the folder is full its oldest file goes.
 */
public final class ReadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadLog.class);
  private static final Duration PACE = Duration.ofMillis(100);
  private static final int LARGEST_FILE_BYTES = 8 << 20;
  private static final int MAX_UNWRITTEN_BYTES = 32 << 20;
  private static final String SUFFIX = ".jsonl";
  private static final String START = "{\"at\":\"";
  private static final Keyword T = new Keyword("t");

  /**
   * Some lines, newest first.
   *
   * @param next what to look before for more, or null if the log has none
   */
  record Page(List<String> lines, @Nullable Instant next) {}

  private final Path folder;
  private final String peer;
  private final long maxBytes;
  private final LongAdder lost;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("read-log").factory());

  /** Guards the files, and the three fields after it. It is taken before this object's lock. */
  private final Object disk = new Object();

  private @Nullable Path file;
  private long fileBytes;
  private long lostBefore;

  private ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private int unwrittenLines;
  private long firstUnwrittenMicros;
  private long lastMicros;

  /** Opens a folder that only its owner can enter, and keeps about so many bytes in it. */
  public ReadLog(Path folder, String peer, long maxBytes, Metrics metrics) {
    this.folder = folder;
    this.peer = peer;
    this.maxBytes = maxBytes;
    this.lost = metrics.counter("read_log_lost", "Reads that could not be written to the read log");
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.delete(Files.createTempFile(folder, "probe", null));
    } catch (IOException e) {
      throw VarveException.invalid(
          "cannot keep the read log in " + folder + ": " + e + ". --read-log names another folder");
    }
    writer.scheduleWithFixedDelay(this::flush, 0, PACE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns a route that also logs each call, answered or refused, if it is a read. */
  Route watch(Route route) {
    if (route.kind() != Route.Kind.READ) {
      return route;
    }
    return route.withHandler(request -> {
      Object reply;
      try {
        reply = route.handler().apply(request);
      } catch (RuntimeException e) {
        add(describe(route, request).with("error", VarveException.from(e).code().label()), request);
        throw e;
      }
      add(
          describe(route, request)
              .withOptional("t", reply instanceof Map<?, ?> map ? map.get(T) : null),
          request);
      return reply;
    });
  }

  /**
   * Finds the newest lines before an instant that pass a test. It looks through at least one file,
   * and through more while there is time.
   */
  Page search(Instant before, Predicate<String> wanted, int limit, BooleanSupplier inTime) {
    flush();
    List<String> found = new ArrayList<>();
    try {
      List<Path> files = files().stream().filter(one -> start(one).isBefore(before)).toList();
      for (Path one : files) {
        for (String line : lines(one).reversed()) {
          if (wanted.test(line) && instant(line).isBefore(before)) {
            if (found.size() == limit) {
              return new Page(found, instant(found.getLast()));
            }
            found.add(line);
          }
        }
        if (!inTime.getAsBoolean() && !one.equals(files.getLast())) {
          return new Page(found, start(one));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Page(found, null);
  }

  @Override
  public void close() {
    writer.close();
    flush();
  }

  private Reply describe(Route route, Request request) {
    return new Reply()
        .with("peer", peer)
        .with("client", request.client().name())
        .with("call", route.path());
  }

  private void add(Reply row, Request request) {
    add(ReadRow.encode(row, request.fields()), MAX_UNWRITTEN_BYTES);
  }

  private void add(byte[] rest, int maxUnwrittenBytes) {
    synchronized (this) {
      if (unwritten.size() > maxUnwrittenBytes) {
        lost.increment();
        return;
      }
      lastMicros = Math.max(lastMicros + 1, Instants.toMicros(Instant.now()));
      firstUnwrittenMicros = unwrittenLines++ == 0 ? lastMicros : firstUnwrittenMicros;
      String start = START + Instants.format(Instants.ofMicros(lastMicros)) + "\",";
      unwritten.writeBytes(start.getBytes(StandardCharsets.UTF_8));
      unwritten.write(rest, 1, rest.length - 1);
    }
  }

  /** Reads go on while the disk fails. The log then gets a line that says how many it lacks. */
  private void flush() {
    synchronized (disk) {
      long missing = lost.sum() - lostBefore;
      if (missing > 0) {
        ByteArrayOutputStream gap = new ByteArrayOutputStream();
        Format.JSON.write(new Reply().with("peer", peer).with("lost", missing).build(), gap);
        add(gap.toByteArray(), Integer.MAX_VALUE);
      }
      ByteArrayOutputStream batch;
      int lines;
      long firstMicros;
      synchronized (this) {
        if (unwrittenLines == 0) {
          return;
        }
        batch = unwritten;
        lines = unwrittenLines;
        firstMicros = firstUnwrittenMicros;
        unwritten = new ByteArrayOutputStream();
        unwrittenLines = 0;
      }
      try {
        append(batch.toByteArray(), firstMicros);
        lostBefore += missing;
      } catch (IOException e) {
        if (missing == 0) {
          LOG.error("Reads are not being logged in {}: {}", folder, e.toString());
        }
        lost.add(missing > 0 ? lines - 1 : lines);
        file = null;
      }
    }
  }

  private void append(byte[] batch, long firstMicros) throws IOException {
    if (file == null || fileBytes >= Math.min(LARGEST_FILE_BYTES, maxBytes / 8)) {
      long kept = 0;
      for (Path one : files()) {
        long size = Files.size(one);
        kept += size;
        if (kept > maxBytes || size == 0) {
          Files.delete(one);
        }
      }
      file = folder.resolve(firstMicros + SUFFIX);
      fileBytes = 0;
    }
    Files.write(file, batch, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    fileBytes += batch.length;
  }

  /** Lists the files, newest first. */
  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(one -> one.getFileName().toString().matches("\\d{1,18}\\" + SUFFIX))
          .sorted(Comparator.comparing(ReadLog::start).reversed())
          .toList();
    }
  }

  private static List<String> lines(Path file) throws IOException {
    try {
      // A crash, or a write in progress, may have cut the last line short.
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    } catch (NoSuchFileException justDeleted) {
      return List.of();
    }
  }

  private static Instant start(Path file) {
    return Instants.ofMicros(Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")));
  }

  private static Instant instant(String line) {
    return Instant.parse(line.substring(START.length(), line.indexOf('"', START.length())));
  }
}
