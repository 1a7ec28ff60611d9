package dev.varve.memstore;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A log in a list, with fencing. It has no clock: a lease lasts until its writer closes or {@link
 * #expireLease} is called. A replaced writer learns so at its next call, as it would in a cluster.
 */
public final class MemoryLog implements LogStore {
  private final List<Frame> frames = new ArrayList<>();
  private final List<Position> positions = new ArrayList<>();
  private Position end = Position.start(false);
  private long trimmedT;
  private long currentEpoch;
  private boolean leased;

  @Override
  public synchronized CompletableFuture<LogWriter> acquire(String writer, boolean force) {
    if (leased && !force) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.UNAVAILABLE, "another writer holds the lease"));
    }
    leased = true;
    return CompletableFuture.completedFuture(new Writer(++currentEpoch, end));
  }

  /** Lets the next writer in unforced, as if the present one had fallen silent. */
  public synchronized void expireLease() {
    leased = false;
  }

  /** Returns where the committed log ends. */
  public synchronized Position end() {
    return end;
  }

  /** Returns every transaction ever committed, trimmed ones too. */
  public synchronized List<Frame> frames() {
    return List.copyOf(frames);
  }

  public synchronized long trimmedT() {
    return trimmedT;
  }

  @Override
  public synchronized CompletableFuture<Unit> trim(long t) {
    trimmedT = Math.max(trimmedT, Math.min(t, end.t()));
    return Unit.done();
  }

  @Override
  public synchronized CompletableFuture<Batch> read(long afterT, int maxBytes) {
    if (afterT < trimmedT) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.GONE, "the log tail is trimmed up to " + trimmedT));
    }
    if (afterT >= end.t()) {
      return CompletableFuture.completedFuture(Batch.watermark(end));
    }
    int from = Math.toIntExact(afterT);
    int to = from + 1;
    long bytes = frames.get(from).bytes().length;
    for (; to < frames.size(); to++) {
      bytes += frames.get(to).bytes().length;
      if (bytes > maxBytes) {
        break;
      }
    }
    Position reached = to == frames.size() ? end : positions.get(to - 1);
    return CompletableFuture.completedFuture(
        new Batch(List.copyOf(frames.subList(from, to)), reached));
  }

  /** Commits a batch, if one is given, or returns why the writer may not. */
  private synchronized @Nullable VarveException commit(long epoch, @Nullable Batch batch) {
    if (epoch != currentEpoch) {
      return new VarveException(
          ErrorCode.FENCED, "epoch " + epoch + " was replaced by " + currentEpoch);
    }
    if (batch == null) {
      return null;
    }
    if (batch.afterT() != end.t() || end.isAfter(batch.end())) {
      return VarveException.invalid("a batch ending at " + batch.end() + " cannot follow " + end);
    }
    for (Frame frame : batch.frames()) {
      frames.add(frame);
      positions.add(new Position(frame.t(), frame.instantMicros(), end.live()));
    }
    end = batch.end();
    leased = true;
    return null;
  }

  private synchronized void release(long epoch) {
    leased &= epoch != currentEpoch;
  }

  private final class Writer implements LogWriter {
    private final long epoch;
    private final Position start;
    private final CompletableFuture<VarveException> ended = new CompletableFuture<>();

    Writer(long epoch, Position start) {
      this.epoch = epoch;
      this.start = start;
    }

    @Override
    public long epoch() {
      return epoch;
    }

    @Override
    public Position start() {
      return start;
    }

    @Override
    public CompletableFuture<Unit> append(Batch batch) {
      return attempt(batch);
    }

    /** Its lease lapses only when a test says so. */
    @Override
    public void renew() {}

    @Override
    public CompletableFuture<Unit> confirm() {
      return attempt(null);
    }

    private CompletableFuture<Unit> attempt(@Nullable Batch batch) {
      VarveException refusal = ended.isDone() ? ended.join() : commit(epoch, batch);
      if (refusal == null) {
        return Unit.done();
      }
      ended.complete(refusal);
      return CompletableFuture.failedFuture(refusal);
    }

    @Override
    public CompletableFuture<VarveException> ended() {
      return ended;
    }

    @Override
    public void close() {
      release(epoch);
      ended.complete(new VarveException(ErrorCode.UNAVAILABLE, "the log writer was closed"));
    }
  }
}
