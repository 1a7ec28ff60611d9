package dev.varve.server.reply;

import dev.varve.api.QueryResult;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.ValueCodec;
import dev.varve.server.format.Format;
import dev.varve.server.format.JsonWriter;
import dev.varve.server.format.ReplyBuffer;
import dev.varve.server.format.Spreadsheets;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A query's answer as RFC 4180 text with a header. Numbers, booleans, dates and instants are bare,
 * text is quoted, and null is an empty field. A pull or a collection is JSON text. What {@link
 * Spreadsheets} would run or alter is text with a leading apostrophe.
 */
public final class CsvReply implements StreamedReply {
  static final String MEDIA_TYPE = "text/csv; charset=utf-8; header=present";

  /** Tells a spreadsheet that the text is UTF-8. */
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private final QueryResult result;
  private final Consumer<@Nullable Object> shown;
  private final Iterator<@Nullable Object> rows;
  private final Map<String, String> headers;
  private final StringBuilder text = new StringBuilder().append(BYTE_ORDER_MARK);
  private boolean ended;

  /** Hands each row to {@code shown} as it is encoded. */
  public CsvReply(
      QueryResult result,
      Consumer<@Nullable Object> shown,
      long t,
      UUID database,
      boolean isFiltered) {
    this.shown = shown;
    this.result = result;
    this.rows = result.iterator();
    this.headers =
        new HashMap<>(Map.of("Varve-T", Long.toString(t), "Varve-Db", database.toString()));
    if (isFiltered) {
      headers.put("Varve-Policy", "true");
    }
    row(result.columns());
  }

  @Override
  public String mediaType(Format format) {
    return MEDIA_TYPE;
  }

  @Override
  public Map<String, String> headers() {
    return headers;
  }

  @Override
  public void fill(ReplyBuffer part, Format format) {
    while (text.length() < PART_BYTES && rows.hasNext()) {
      Object row = rows.next();
      shown.accept(row);
      if (result.hasRows() && row instanceof Map<?, ?> named) {
        row(named.values());
      } else if (result.hasRows() && row instanceof Collection<?> cells) {
        row(cells);
      } else {
        row(Collections.singletonList(row));
      }
    }
    ended = !rows.hasNext();
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    text.setLength(0);
    part.write(bytes, 0, bytes.length);
  }

  @Override
  public boolean hasEnded() {
    return ended;
  }

  @Override
  public void close() {
    result.close();
  }

  private void row(Collection<?> cells) {
    int start = text.length();
    for (Object cell : cells) {
      cell(cell);
      text.append(',');
    }
    text.setLength(text.length() - 1);
    // Most readers of CSV skip a blank line.
    text.append(text.length() == start ? "\"\"\r\n" : "\r\n");
  }

  private void cell(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case String string -> quote(string);
      case Long number -> exact(BigDecimal.valueOf(number));
      case BigInteger number -> exact(new BigDecimal(number));
      case BigDecimal number -> exact(number);
      case Keyword keyword -> quote(keyword.text());
      case Instant instant -> text.append(Instants.format(instant));
      case Number _, Boolean _, LocalDate _ -> text.append(value);
      case Map<?, ?> _, Collection<?> _ ->
          quote(
              new String(Format.JSON.encode(value), StandardCharsets.UTF_8).stripTrailing(), false);
      default -> quote(value.toString());
    }
  }

  private void exact(BigDecimal number) {
    if (Spreadsheets.wouldRound(number)) {
      quote(JsonWriter.plain(number), true);
    } else {
      text.append(JsonWriter.plain(number));
    }
  }

  private void quote(String string) {
    quote(string, Spreadsheets.wouldAlter(string));
  }

  private void quote(String string, boolean guarded) {
    String escaped = ValueCodec.wellFormed(string).replace("\"", "\"\"");
    text.append(guarded ? "\"'" : "\"").append(escaped).append('"');
  }
}
