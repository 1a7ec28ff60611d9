package dev.varve.server.readlog;

import dev.varve.model.ConflictException;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.server.auth.Person;
import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One peer's record of who read what. Thread-safe.
 *
 * <p>It keeps a line of JSON for each read in {@link ReadFiles}. A reply waits until its line is on
 * the disk, and is not sent if that fails.
 */
public final class ReadLog implements AutoCloseable {
  private static final String NO_CLIENT = "";
  private static final Keyword T = new Keyword("t");

  private final String peer;
  private final ReadFiles files;
  private final RowWriter rows;

  /** Opens a folder that only its owner can enter, and keeps about so many bytes in it. */
  public ReadLog(Path folder, String peer, long maxBytes, Metrics metrics) {
    this.peer = peer;
    this.files = new ReadFiles(folder, maxBytes);
    EarlierGap gap;
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.delete(Files.createTempFile(folder, "probe", null));
      gap = EarlierGap.in(folder);
    } catch (IOException e) {
      throw VarveException.invalid(
          "cannot keep the read log in " + folder + ": " + e + ". --read-log names another folder");
    }
    this.rows = new RowWriter(files);
    metrics.watch(() -> {
      String why = rows.trouble();
      return why == null ? null : "reads are not being logged, and so are refused: " + why;
    });
    gap.row(peer)
        .map(row -> rows.add(NO_CLIENT, Format.JSON.encode(row.build())))
        .orElseGet(Unit::done)
        .thenRun(gap::forget);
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
      rows.requireAnsweringDisk();
      request.startAgain();
      Object reply;
      try {
        reply = route.handler().apply(request);
      } catch (RuntimeException e) {
        log(route, request, "error", VarveException.from(e).code().label());
        throw e;
      }
      log(route, request, "t", reply instanceof Map<?, ?> map ? map.get(T) : null);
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
            request.beforeReply(() -> add(request, row, shown));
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
    rows.close();
  }

  private Reply describe(Route route, Request request) {
    return new Reply()
        .with("peer", peer)
        .with("client", request.client().name())
        .with("call", route.path())
        .with("durationMicros", request.elapsedMicros())
        .withOptional("traceparent", request.traceparent());
  }

  /**
   * Has {@link Request#mayReply} log a read, whose outcome is its t or its error. The row is made
   * once the reply has been encoded, since only that runs a query's pulls.
   */
  public void log(Route route, Request request, String outcome, @Nullable Object value) {
    request.beforeReply(() ->
        add(
            request,
            ReadRow.withFound(
                describe(route, request).withOptional(outcome, value), request.found()),
            request.fields()));
  }

  private CompletableFuture<Unit> add(
      Request request, Reply row, Map<String, @Nullable Object> asked) {
    return rows.add(
        seriesOf(request.client().name()), ReadRow.encode(row, asked, request.escaped()));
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

  /** Tells whether older lines are still wanted. Throws if this one is damaged. */
  private static boolean offer(
      String line, Predicate<String> wanted, Instant before, ReadPage page) {
    if (!line.startsWith(RowWriter.START) || !line.endsWith("}") || line.indexOf('\0') >= 0) {
      throw VarveException.invalid("the line is damaged");
    }
    Instant at = wanted.test(line) ? instant(line) : before;
    if (at.isBefore(before)) {
      page.offer(at, ReadRow.withoutFound(line));
    }
    return !at.isBefore(before) || page.reachesBefore(at);
  }

  private static Instant instant(String line) {
    int from = RowWriter.START.length();
    return Instant.parse(line.substring(from, line.indexOf('"', from)));
  }
}
