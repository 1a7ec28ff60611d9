package dev.varve.server.reply;

import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.format.ReplyBuffer;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A streamed reply: its head, a line for each row, and a last line that counts them. A stream that
 * fails has an error in place of that line.
 */
public final class Lines implements StreamedReply {
  private final Iterator<? extends @Nullable Object> rows;
  private final Runnable release;
  private @Nullable Reply head;
  private long count;
  private boolean ended;

  public Lines(Reply head, Iterator<? extends @Nullable Object> rows) {
    this(head, rows, () -> {});
  }

  public Lines(Reply head, Iterator<? extends @Nullable Object> rows, Runnable release) {
    this.release = release;
    this.head = head;
    this.rows = rows;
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
    Iterator<Object> some =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return !ended && part.size() < PART_BYTES;
          }

          @Override
          public Object next() {
            return nextLine();
          }
        };
    format.writeLines(() -> some, part);
  }
}
