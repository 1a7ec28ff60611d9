package dev.varve.cli.client;

import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Copies the whole lines of a streamed reply to an output, and fails unless its end arrives. */
public final class LinePrinter {
  private final Format format;
  private final PrintStream out;
  private final byte[] errorStart;
  private final byte[] endStart;
  private byte[] buffer = new byte[64 << 10];
  private int size;
  private boolean ended;

  public LinePrinter(Format format, PrintStream out) {
    this.format = format;
    this.out = out;
    errorStart = start(format, "error");
    endStart = start(format, "end");
  }

  /** Stops early if the output has been closed, as it is by {@code head}. */
  public void print(InputStream in) {
    String problem = "the peer closed the connection";
    try {
      for (int read; (read = in.read(buffer, size, buffer.length - size)) >= 0; ) {
        size += read;
        printLines(lineStart(size, size - read));
        Console.flush(out);
      }
    } catch (IOException e) {
      problem = e.getMessage();
    }
    if (!ended) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the answer is incomplete: " + problem);
    }
  }

  private void printLines(int end) {
    if (end > 0) {
      int last = lineStart(end - 1, 0);
      boolean failed = startsWith(last, errorStart);
      ended = startsWith(last, endStart);
      out.write(buffer, 0, failed ? last : end);
      if (failed) {
        new Client.Answer(format, Arrays.copyOfRange(buffer, last, end)).throwIfError();
      }
      size -= end;
      System.arraycopy(buffer, end, buffer, 0, size);
    }
    if (size == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * size);
    }
  }

  /**
   * Returns the place after the last line break in a stretch of the buffer, or 0 if it has none.
   */
  private int lineStart(int end, int start) {
    for (int at = end; at > start; at--) {
      if (buffer[at - 1] == '\n') {
        return at;
      }
    }
    return 0;
  }

  private boolean startsWith(int at, byte[] start) {
    return Arrays.equals(buffer, at, Math.min(size, at + start.length), start, 0, start.length);
  }

  private static byte[] start(Format format, String field) {
    return ((format == Format.JSON ? "{\"" : "{:") + field).getBytes(StandardCharsets.UTF_8);
  }
}
