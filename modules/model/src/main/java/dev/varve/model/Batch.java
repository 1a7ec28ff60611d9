package dev.varve.model;

import java.util.List;

/**
 * Consecutive transactions and the position that they lead to: the unit of the log and the feed.
 *
 * <p>A batch without frames is a watermark. It counts only for a reader that holds {@code end.t()}.
 */
public record Batch(List<Frame> frames, Position end) {
  public Batch {
    long t = end.t() - frames.size();
    for (Frame frame : frames) {
      if (frame.t() != ++t || frame.instantMicros() > end.settledMicros()) {
        throw VarveException.corrupt(
            "transaction "
                + frame.t()
                + " does not belong in a batch of "
                + frames.size()
                + " that ends at "
                + end);
      }
    }
  }

  public static Batch watermark(Position end) {
    return new Batch(List.of(), end);
  }

  /** Returns the transaction that this batch follows. */
  public long afterT() {
    return end.t() - frames.size();
  }

  /** Returns the part of this batch after t, which must lie between its two ends. */
  public Batch after(long t) {
    return t == afterT()
        ? this
        : new Batch(frames.subList(Math.toIntExact(t - afterT()), frames.size()), end);
  }

  /** Returns the size of the frames in bytes. */
  public long size() {
    long size = 0;
    for (Frame frame : frames) {
      size += frame.bytes().length;
    }
    return size;
  }
}
