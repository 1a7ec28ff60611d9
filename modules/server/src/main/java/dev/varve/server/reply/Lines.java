package dev.varve.server.reply;

import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.format.ReplyBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A streamed reply: its head, a line for each row, and a last line that counts them. A stream that
 * fails has an error in place of that line.
 */
public final class Lines implements StreamedReply {
  private static final long SHORTEST_PULSE_NS = Duration.ofMillis(10).toNanos();

  private final Iterator<? extends @Nullable Object> rows;
  private final Runnable release;
  private @Nullable Reply head;
  private long count;
  private boolean ended;
  private @Nullable BooleanSupplier seek;
  private long pulseNs;
  private long partBeganNs;

  public Lines(Reply head, Iterator<? extends @Nullable Object> rows) {
    this(head, rows, () -> {});
  }

  public Lines(Reply head, Iterator<? extends @Nullable Object> rows, Runnable release) {
    this.release = release;
    this.head = head;
    this.rows = rows;
  }

  /**
   * Has a part sent after so long, whatever its size, so that the client can tell a long search
   * from a peer that is frozen. Takes a short step, which tells whether the search has ended.
   */
  public void pulse(Duration every, BooleanSupplier step) {
    pulseNs = Math.max(every.toNanos(), SHORTEST_PULSE_NS);
    seek = step;
  }

  private boolean isPulseDue() {
    return seek != null && System.nanoTime() - partBeganNs > pulseNs;
  }

  @Override
  public String mediaType(Format format) {
    return format.linesMediaType();
  }

  @Override
  public void close() {
    release.run();
  }

  @Override
  public boolean hasEnded() {
    return ended;
  }

  private Object nextLine() {
    Reply line = head;
    head = null;
    while (line == null && seek != null && !seek.getAsBoolean()) {
      line = isPulseDue() ? new Reply().with("wait", true) : null;
    }
    if (line == null && rows.hasNext()) {
      line = new Reply().with("row", rows.next());
      count++;
    } else if (line == null) {
      line = new Reply().with("end", true).with("rows", count);
      ended = true;
    }
    return line.build();
  }

  @Override
  public void fill(ReplyBuffer part, Format format) {
    partBeganNs = System.nanoTime();
    Iterator<Object> some =
        new Iterator<>() {
          private boolean isLate;

          @Override
          public boolean hasNext() {
            return !ended && !isLate && part.size() < PART_BYTES;
          }

          @Override
          public Object next() {
            Object line = nextLine();
            isLate = isPulseDue();
            return line;
          }
        };
    format.writeLines(() -> some, part);
  }
}
