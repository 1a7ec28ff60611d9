package dev.varve.quorum.journal;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.Chain.Span;
import dev.varve.quorum.journal.JournalFormat.Found;
import dev.varve.quorum.journal.JournalFormat.Place;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol.Copy;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.ReplyRoom;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailProtocol;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads records back from the journal, off the acceptor's loop. Damage fails the journal. */
public final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
  private static final int MAX_RUNNING = 4;
  private static final int MAX_WAITING = 4096;
  private static final int SCRUB_BYTES_PER_TICK = 64 << 10;

  private interface Loader {
    List<LogRecord> load(Disk disk, Span span) throws IOException;
  }

  private final Host host;
  private final Executor loop;
  private final Store store;
  private final Chain chain;
  private final Queue<CompletableFuture<Unit>> waiting = new ArrayDeque<>();
  private int running;
  private boolean scrubbing;
  private long scrubbedT;
  private long scrubDebtBytes;

  public LogReader(Host host, Executor loop, Store store) {
    this.host = host;
    this.loop = loop;
    this.store = store;
    this.chain = store.chain();
  }

  /** Peers are many, and wait for the other roles, so their large reads go last. */
  public CompletableFuture<TailProtocol.Frames> read(TailProtocol.Read request, Role caller) {
    Group group = store.group();
    Position committed = chain.committed().position();
    long afterT = request.afterT();
    if (store.damage().isFormer()) {
      return CompletableFuture.completedFuture(
          new TailProtocol.Frames(group, Batch.watermark(Mark.ORIGIN.position())));
    }
    if (afterT < store.trimmedT()) {
      return CompletableFuture.completedFuture(new TailProtocol.Frames(group, null));
    }
    if (afterT >= committed.t()) {
      return CompletableFuture.completedFuture(
          new TailProtocol.Frames(group, Batch.watermark(committed)));
    }
    int maxBytes = Math.min(request.maxBytes(), TailProtocol.MAX_READ_BYTES);
    return reply(
        afterT,
        chain.spans(afterT, committed.t(), maxBytes),
        caller != Role.PEER,
        records -> new TailProtocol.Frames(group, batch(records, afterT, maxBytes, committed)));
  }

  public CompletableFuture<Copy> copy(long afterT, int maxBytes) {
    Mark mark = chain.mark();
    Mark committed = chain.committed();
    Mark base = chain.base();
    return reply(
        afterT,
        chain.spans(afterT, mark.t(), maxBytes),
        true,
        records -> new Copy(mark, committed, base, records));
  }

  /** A large read waits for room before it takes a turn, so that small ones pass it. */
  private <T> CompletableFuture<T> reply(
      long afterT, List<Span> spans, boolean ahead, Function<List<LogRecord>, T> then) {
    long bytes = spans.stream().mapToLong(span -> span.place().length()).sum();
    Supplier<CompletableFuture<T>> read = () -> records(afterT, spans, LogReader::load, then);
    return ReplyRoom.isNeededFor(bytes)
        ? ReplyRoom.of(host)
            .make(bytes, ahead, () -> Unit.done().thenComposeAsync(_ -> read.get(), loop))
        : read.get();
  }

  /** Checks the next span, so that damage is healed before the other copies are needed. */
  public void scrub() {
    scrubDebtBytes = Math.max(0, scrubDebtBytes - SCRUB_BYTES_PER_TICK);
    if (scrubbing || scrubDebtBytes > 0) {
      return;
    }
    List<Span> next = chain.spans(scrubbedT, chain.committed().t(), 0);
    scrubbedT = next.isEmpty() ? 0 : next.getLast().last().t();
    if (!next.isEmpty()) {
      scrubbing = true;
      scrubDebtBytes = next.getLast().place().length();
      records(0, next, LogReader::checkOnDevice, List::size)
          .whenCompleteAsync((_, _) -> scrubbing = false, loop);
    }
  }

  static Batch batch(List<LogRecord> records, long afterT, int maxBytes, Position last) {
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    for (LogRecord record : records) {
      for (Frame frame : record.decode()) {
        if (frame.t() <= afterT) {
          continue;
        }
        bytes += frame.bytes().length;
        if (bytes > maxBytes && !frames.isEmpty()) {
          Frame end = frames.getLast();
          return new Batch(
              frames,
              end.t() == record.after().t()
                  ? record.after()
                  : new Position(end.t(), end.instantMicros(), record.after().live()));
        }
        frames.add(frame);
      }
    }
    Position end = records.getLast().mark().position();
    return new Batch(frames, end.t() == last.t() ? last : end);
  }

  private <T> CompletableFuture<T> records(
      long afterT, List<Span> spans, Loader loader, Function<List<LogRecord>, T> then) {
    if (waiting.size() >= MAX_WAITING) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.OVERLOADED, host.name() + " has too many reads of the log waiting"));
    }
    CompletableFuture<Unit> turn = new CompletableFuture<>();
    waiting.add(turn);
    admit();
    // What was written before a failure can still be read.
    CompletableFuture<Unit> written = store.journal().durable().exceptionally(_ -> Unit.UNIT);
    CompletableFuture<T> result =
        Unit.all(List.of(turn, written))
            .thenCompose(_ -> host.spawn(() -> then.apply(load(afterT, spans, loader))));
    result.whenCompleteAsync(
        (_, _) -> {
          running--;
          admit();
        },
        loop);
    return result;
  }

  /** Only a few reads hold records at once, however many peers start together. */
  private void admit() {
    while (running < MAX_RUNNING && !waiting.isEmpty()) {
      running++;
      waiting.remove().complete(Unit.UNIT);
    }
  }

  private List<LogRecord> load(long afterT, List<Span> spans, Loader loader) {
    List<LogRecord> records = new ArrayList<>();
    for (Span span : spans) {
      try {
        loader.load(host.disk(), span).stream()
            .filter(record -> record.mark().t() > afterT)
            .forEach(records::add);
      } catch (IOException e) {
        String cause = "cannot read " + JournalFormat.path(span.place().file()) + ": " + e;
        loop.execute(() -> {
          if (chain.filesInUse().contains(span.place().file())) {
            store.journal().fail(cause);
          }
        });
        throw new VarveException(ErrorCode.UNAVAILABLE, cause, e);
      }
    }
    return records;
  }

  static List<LogRecord> load(Disk disk, Span span) throws IOException {
    try (Disk.OpenFile file = disk.open(JournalFormat.path(span.place().file()))) {
      return decode(file::read, span);
    }
  }

  /** The page cache may have the only sound copy, so it is written back before it is given up. */
  private static List<LogRecord> checkOnDevice(Disk disk, Span span) throws IOException {
    try {
      return loadUncached(disk, span);
    } catch (IOException damage) {
      return writeBack(disk, span);
    }
  }

  private static List<LogRecord> writeBack(Disk disk, Span span) throws IOException {
    Place place = span.place();
    String path = JournalFormat.path(place.file());
    try (Disk.OpenFile file = disk.open(path)) {
      try {
        byte[] cached = file.read(place.offset(), place.length());
        decode((_, _) -> cached, span);
        LOG.warn(
            "{} is damaged near byte {}, and is written again from memory", path, place.offset());
        file.write(place.offset(), cached, 0, cached.length);
        file.sync();
        return loadUncached(disk, span);
      } catch (IOException e) {
        // The journal is opened again next, and must then see what the device holds.
        file.evictBefore(file.size());
        throw e;
      }
    }
  }

  private static List<LogRecord> loadUncached(Disk disk, Span span) throws IOException {
    try (Disk.LookupFile file = disk.openUncached(JournalFormat.path(span.place().file()))) {
      return decode(file::read, span);
    }
  }

  /** Follows the hashes back from the end of a span, which passes over displaced records. */
  private static List<LogRecord> decode(Salvage.Source file, Span span) throws IOException {
    Place place = span.place();
    byte[] bytes = Salvage.read(file, place.offset(), place.length()).bytes();
    List<LogRecord> records = new ArrayList<>();
    long wanted = span.last().hash();
    for (Found found : JournalFormat.scan(place.file(), place.offset(), bytes).reversed()) {
      if (found.entry() instanceof Entry.Logged(LogRecord record, _)
          && !record.isWatermark()
          && record.mark().hash() == wanted) {
        records.add(record);
        wanted = record.previousHash();
        if (record.after().t() == span.afterT()) {
          return records.reversed();
        }
      }
    }
    throw new IOException("a record after transaction " + span.afterT() + " fails its checksum");
  }
}
