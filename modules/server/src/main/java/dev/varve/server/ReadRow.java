package dev.varve.server;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of the {@link ReadLog}, in bounded memory whatever a request holds. */
final class ReadRow {
  /** A longer row keeps only the start of its request. */
  static final int MAX_BYTES = 4 << 20;

  /** How such a row ends. */
  static final String CUT = "\"cut\":true}";

  private static final int USUAL_BYTES = 64 << 10;
  private static final int KEPT_BYTES = 4 << 10;

  /** A short request can make a long row, so those are made one at a time. */
  private static final Object LONG_ROWS = new Object();

  private ReadRow() {}

  /** Returns a line of JSON with a row's fields and a request. */
  static byte[] encode(Reply row, Map<String, @Nullable Object> request) {
    Object whole = row.with("request", request).build();
    byte[] line = new Bounded(USUAL_BYTES).fit(whole);
    if (line == null) {
      synchronized (LONG_ROWS) {
        line = new Bounded(MAX_BYTES).fit(whole);
      }
    }
    if (line != null) {
      return line;
    }
    Bounded start = new Bounded(KEPT_BYTES);
    var _ = start.fit(request);
    return encode(row.with("cut", true), Map.of("text", start.toString(StandardCharsets.UTF_8)));
  }

  private static final class Bounded extends ByteArrayOutputStream {
    private final int maxBytes;

    Bounded(int maxBytes) {
      super(256);
      this.maxBytes = maxBytes;
    }

    /** Returns some data as JSON, or else null, and then holds as much of it as fits. */
    byte @Nullable [] fit(Object data) {
      try {
        Format.JSON.write(data, this);
        return toByteArray();
      } catch (VarveException tooLarge) {
        return null;
      }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      int room = maxBytes - count;
      super.write(bytes, offset, Math.min(length, room));
      if (length > room) {
        throw new VarveException(ErrorCode.TOO_LARGE, "the row is too long");
      }
    }
  }
}
