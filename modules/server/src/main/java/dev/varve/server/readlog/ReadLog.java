package dev.varve.server.readlog;

import dev.varve.model.ConflictException;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Metrics;
import dev.varve.server.auth.Person;
import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's record of who read what over HTTP. Thread-safe.
 *
 * <p>It keeps a line of JSON for each read in {@link ReadFiles}. Lines are written in batches, so
 * that a read waits for no disk. A second thread syncs them, so that no batch waits for that.
 */
public final class ReadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadLog.class);

  private static final Duration PACE = Duration.ofMillis(100);
  private static final Duration SYNC_PACE = Duration.ofSeconds(1);
  private static final int MAX_UNWRITTEN_BYTES = 32 << 20;

  /** What each client may have unwritten, however much the others have. */
  private static final int OWN_UNWRITTEN_BYTES = 256 << 10;

  private static final int EARLY_FLUSH_BYTES = 4 << 20;
  private static final String NO_CLIENT = "";
  private static final String START = "{\"at\":\"";
  private static final Keyword T = new Keyword("t");

  /** One client's unwritten lines. */
  private static final class Batch {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final long firstMicros;
    int lines;

    Batch(long firstMicros) {
      this.firstMicros = firstMicros;
    }
  }

  private final Path folder;
  private final String peer;
  private final ReadFiles files;
  private final LongAdder lost;
  private final ScheduledExecutorService writer =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("read-log").factory());

  /**
   * Guards appends to the files, and the fields after it. It is taken before this object's lock.
   */
  private final Object disk = new Object();

  private final LostReads unreported;

  /** How much of {@link #lost} the log tells of. It starts below 0 if an earlier life left some. */
  private long lostBefore;

  private boolean crashUnreported;
  private volatile @Nullable String trouble;

  private Map<String, Batch> unwritten = new HashMap<>();
  private long unwrittenBytes;
  private long lastMicros;

  /** Opens a folder that only its owner can enter, and keeps about so many bytes in it. */
  public ReadLog(Path folder, String peer, long maxBytes, Metrics metrics) {
    this.folder = folder;
    this.peer = peer;
    this.files = new ReadFiles(folder, maxBytes);
    this.lost = metrics.counter("read_log_lost", "Reads that could not be written to the read log");
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.delete(Files.createTempFile(folder, "probe", null));
      unreported = new LostReads(folder);
      lostBefore = -unreported.recorded();
      crashUnreported = !files.open();
    } catch (IOException e) {
      throw VarveException.invalid(
          "cannot keep the read log in " + folder + ": " + e + ". --read-log names another folder");
    }
    metrics.watch(() -> trouble);
    writer.scheduleWithFixedDelay(this::flush, 0, PACE.toMillis(), TimeUnit.MILLISECONDS);
    writer.scheduleWithFixedDelay(this::sync, 0, SYNC_PACE.toMillis(), TimeUnit.MILLISECONDS);
  }

  String peer() {
    return peer;
  }

  /** Returns a route that also logs each call, answered or refused, if it shows data. */
  public Route watch(Route route) {
    if (route.kind() != Route.Kind.READ) {
      return watchConflicts(route);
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

  /** A write that fails may show a value, and leaves no trace of that in the database. */
  private Route watchConflicts(Route route) {
    return route.withHandler(request -> {
      try {
        return route.handler().apply(request);
      } catch (RuntimeException e) {
        if (VarveException.from(e) instanceof ConflictException conflict) {
          Map<String, @Nullable Object> shown =
              ShownByConflict.describe(conflict.detail(), request.fields().get("data"));
          if (shown != null) {
            Reply row = describe(route, request).with("error", conflict.code().label());
            add(seriesOf(request.client().name()), ReadRow.encode(row, shown));
          }
        }
        throw e;
      }
    });
  }

  /**
   * Finds the newest lines before an instant that pass a test. It looks through at least one file
   * of each client, and through more while there is time.
   */
  ReadPage search(Instant before, Predicate<String> wanted, int limit, BooleanSupplier inTime) {
    flush();
    ReadPage page = new ReadPage(limit);
    try {
      for (List<ReadFiles.Part> series : files.series()) {
        for (ReadFiles.Part file : series) {
          if (file.start().isBefore(before)) {
            file.read(line -> {
              try {
                return offer(LineChecksum.checked(line), wanted, before, page);
              } catch (VarveException | DateTimeException | IndexOutOfBoundsException _) {
                page.noteDamage(file.path());
                return true;
              }
            });
            if (!inTime.getAsBoolean() && !file.equals(series.getLast())) {
              page.endAt(file.start());
            }
            if (!page.reachesBefore(file.start())) {
              break;
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return page;
  }

  @Override
  public void close() {
    writer.close();
    synchronized (disk) {
      flush();
      try {
        if (!crashUnreported) {
          files.close();
        }
      } catch (IOException e) {
        LOG.error("Cannot close the read log in {}: {}", folder, e.toString());
      }
    }
  }

  private void sync() {
    try {
      files.sync();
    } catch (IOException e) {
      LOG.error("Cannot sync the read log in {}: {}", folder, e.toString());
    }
  }

  private Reply describe(Route route, Request request) {
    return new Reply()
        .with("peer", peer)
        .with("client", request.client().name())
        .with("call", route.path())
        .with("durationMicros", request.elapsedMicros())
        .withOptional("traceparent", request.traceparent());
  }

  private void add(Reply row, Request request) {
    add(seriesOf(request.client().name()), ReadRow.encode(row, request.fields()));
  }

  /** A subject cannot name a file, so a person's series has its hash. */
  private static String seriesOf(String client) {
    return Person.isNamed(client)
        ? new Person(client).provider()
            + "+"
            + HexFormat.of()
                .formatHex(Hash.of(client.getBytes(StandardCharsets.UTF_8)).bytes(), 0, 16)
        : client;
  }

  private synchronized void add(String client, byte[] row) {
    Batch batch = unwritten.get(client);
    int ownBytes = row.length + (batch == null ? 0 : batch.bytes.size());
    if (unwrittenBytes > MAX_UNWRITTEN_BYTES && ownBytes > OWN_UNWRITTEN_BYTES) {
      lost.increment();
      return;
    }
    lastMicros = Math.max(lastMicros + 1, Instants.toMicros(Instant.now()));
    batch = unwritten.computeIfAbsent(client, _ -> new Batch(lastMicros));
    String start = START + Instants.format(Instants.ofMicros(lastMicros)) + "\",";
    LineChecksum.write(start, row, batch.bytes);
    batch.lines++;
    boolean wasSmall = unwrittenBytes < EARLY_FLUSH_BYTES;
    unwrittenBytes += row.length;
    if (wasSmall && unwrittenBytes >= EARLY_FLUSH_BYTES && !writer.isShutdown()) {
      writer.execute(this::flush);
    }
  }

  /** Reads go on while the disk fails. The log then gets a line that says how many it lacks. */
  private void flush() {
    synchronized (disk) {
      long missing = lost.sum() - lostBefore;
      if (missing > 0 || crashUnreported) {
        ByteArrayOutputStream gap = new ByteArrayOutputStream();
        Format.JSON.write(
            new Reply()
                .with("peer", peer)
                .with("lost", missing)
                .withOptional("crashed", crashUnreported ? true : null)
                .build(),
            gap);
        add(NO_CLIENT, gap.toByteArray());
      }
      Map<String, Batch> batches;
      synchronized (this) {
        batches = unwritten;
        unwritten = new HashMap<>();
        unwrittenBytes = 0;
      }
      batches.forEach((client, batch) -> {
        boolean isGap = client.equals(NO_CLIENT);
        try {
          files.append(client, batch.bytes.toByteArray(), batch.firstMicros);
          lostBefore += isGap ? missing : 0;
          crashUnreported &= !isGap;
        } catch (IOException e) {
          if (!isGap && (missing == 0 || lost.sum() == 0)) {
            LOG.error("Reads are not being logged in {}: {}", folder, e.toString());
          }
          lost.add(isGap ? 0 : batch.lines);
          trouble = "reads are not being logged: " + e;
        }
      });
      unreported.record(lost.sum() - lostBefore);
      if (lost.sum() == lostBefore && !crashUnreported) {
        trouble = null;
      }
    }
  }

  /** Tells whether older lines are still wanted. Throws if this one is damaged. */
  private static boolean offer(
      String line, Predicate<String> wanted, Instant before, ReadPage page) {
    if (!line.startsWith(START) || !line.endsWith("}") || line.indexOf('\0') >= 0) {
      throw VarveException.invalid("the line is damaged");
    }
    Instant at = wanted.test(line) ? instant(line) : before;
    if (at.isBefore(before)) {
      page.offer(at, line);
    }
    return !at.isBefore(before) || page.reachesBefore(at);
  }

  private static Instant instant(String line) {
    return Instant.parse(line.substring(START.length(), line.indexOf('"', START.length())));
  }
}
