package dev.varve.server.reply;

import dev.varve.api.QueryResult;
import dev.varve.server.format.CsvWriter;
import dev.varve.server.format.Format;
import dev.varve.server.format.ReplyBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query's answer as CSV with a header. */
public final class CsvReply implements StreamedReply {
  static final String MEDIA_TYPE = "text/csv; charset=utf-8; header=present";

  /** Tells a spreadsheet that the text is UTF-8. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final QueryResult result;
  private final Consumer<@Nullable Object> shown;
  private final Iterator<@Nullable Object> rows;
  private final Map<String, String> headers;
  private boolean hasHeader;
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
    CsvWriter out = new CsvWriter(part);
    if (!hasHeader) {
      out.bare(BYTE_ORDER_MARK);
      out.row(result.columns());
      hasHeader = true;
    }
    while (out.size() < PART_BYTES && rows.hasNext()) {
      Object row = rows.next();
      shown.accept(row);
      if (result.hasRows() && row instanceof Map<?, ?> named) {
        out.row(named.values());
      } else if (result.hasRows() && row instanceof Collection<?> cells) {
        out.row(cells);
      } else {
        out.row(Collections.singletonList(row));
      }
    }
    ended = !rows.hasNext();
    out.drain();
  }

  @Override
  public boolean hasEnded() {
    return ended;
  }

  @Override
  public void close() {
    result.close();
  }
}
