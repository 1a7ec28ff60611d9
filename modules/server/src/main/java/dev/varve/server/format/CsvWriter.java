package dev.varve.server.format;

import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.ValueCodec;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as RFC 4180 text, and never holds a whole one. Numbers, booleans, dates and instants
 * are bare, text is quoted, and null is an empty field. A pull or a collection is JSON text. What
 * {@link Spreadsheets} would run or alter is text with a leading apostrophe.
 */
public final class CsvWriter {
  private static final int BUFFER_BYTES = 4096;

  private final ReplyBuffer out;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int buffered;

  /** Takes a line of JSON, whose only raw line end is its last byte. */
  private final OutputStream jsonCell =
      new OutputStream() {
        @Override
        public void write(int b) {
          if (b != '\n') {
            putEscaped(b);
          }
        }
      };

  public CsvWriter(ReplyBuffer out) {
    this.out = out;
  }

  public void row(Collection<?> cells) {
    long start = size();
    String separator = "";
    for (Object cell : cells) {
      bare(separator);
      cell(cell);
      separator = ",";
    }
    // Most readers of CSV skip a blank line.
    bare(size() == start ? "\"\"\r\n" : "\r\n");
  }

  public void bare(String text) {
    for (byte b : text.getBytes(StandardCharsets.UTF_8)) {
      put(b);
    }
  }

  /** Returns the bytes of the reply so far, with those that {@link #drain} has yet to hand over. */
  public long size() {
    return (long) out.size() + buffered;
  }

  public void drain() {
    out.write(buffer, 0, buffered);
    buffered = 0;
  }

  private void cell(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case String string -> quote(string);
      case Long number -> exact(BigDecimal.valueOf(number));
      case BigInteger number -> exact(new BigDecimal(number));
      case BigDecimal number -> exact(number);
      case Keyword keyword -> quote(keyword.text());
      case Instant instant -> bare(Instants.format(instant));
      case Number _, Boolean _, LocalDate _ -> bare(value.toString());
      case Map<?, ?> _, Collection<?> _ -> {
        put('"');
        Format.JSON.write(value, jsonCell);
        put('"');
      }
      default -> quote(value.toString());
    }
  }

  private void exact(BigDecimal number) {
    if (Spreadsheets.wouldRound(number)) {
      quote(JsonWriter.plain(number), true);
    } else {
      bare(JsonWriter.plain(number));
    }
  }

  private void quote(String string) {
    quote(string, Spreadsheets.wouldAlter(string));
  }

  private void quote(String string, boolean guarded) {
    bare(guarded ? "\"'" : "\"");
    for (byte b : ValueCodec.wellFormed(string).getBytes(StandardCharsets.UTF_8)) {
      putEscaped(b);
    }
    put('"');
  }

  private void putEscaped(int b) {
    if (b == '"') {
      put(b);
    }
    put(b);
  }

  private void put(int b) {
    if (buffered == buffer.length) {
      drain();
    }
    buffer[buffered++] = (byte) b;
  }
}
