package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a CSV file, as cells of text. */
final class Rows {
  private static final int LONGEST_ROW = 32_000_000;
  private static final int LONGEST_HEADER = 1 << 20;
  private static final String SEPARATORS = ",;\t|";

  /** Stands for bytes that do not decode, so that their line is known. It is no character. */
  private static final char UNDECODED = '\uFFFF';

  final String file;
  final String separator;
  final List<String> header;

  private final Charset charset;
  private final CSVParser parser;
  private final long skipped;
  private Iterator<CSVRecord> records;
  private long line = 1;
  private long rowChars;

  Rows(String file, InputStream bytes, Mapping mapping) throws IOException {
    this.file = file;
    BOMInputStream plain =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset given = mapping.parsed("encoding", Charset::forName, "an encoding that Java knows");
    charset =
        plain.hasBOM()
            ? Charset.forName(plain.getBOMCharsetName())
            : requireNonNullElse(given, StandardCharsets.UTF_8);
    BufferedReader text = decoded(plain);
    skipped = mapping.count("skip");
    while (line <= skipped && text.readLine() != null) {
      line++;
    }
    String chosen = mapping.text("separator");
    if (chosen != null && !chosen.matches("[^\"\r\n]")) {
      throw mapping.invalid("separator", "give one character, and no quote or line end");
    }
    separator = chosen == null ? separatorOf(text) : chosen;
    String noValue = requireNonNullElse(mapping.text("null"), "");
    parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separator)
            .setNullString(noValue)
            .setQuoteMode(QuoteMode.ALL_NON_NULL) // So that no cell in quotes is null.
            .get()
            .parse(text);
    records = parser.iterator();
    @Nullable String[] first = nextFilled();
    if (first == null) {
      throw fault("the file is empty: it needs a header");
    }
    header = Arrays.stream(first).map(name -> requireNonNullElse(name, noValue)).toList();
  }

  /** Returns the line on which the last row started. */
  long line() {
    return line;
  }

  /** Returns null at the end. After a {@link RowFault} it goes on with the next row, if it can. */
  @Nullable String @Nullable [] next() {
    @Nullable String[] cells = nextFilled();
    if (cells != null && cells.length != header.size()) {
      throw fault(
          "the header has %d cells, and this row has %d".formatted(header.size(), cells.length));
    }
    if (cells != null && isHeader(cells)) {
      throw fault("this row repeats the header");
    }
    return cells;
  }

  RowFault fault(String problem) {
    return new RowFault(file, line, problem);
  }

  /** Files that were joined may have a byte order mark each. */
  private boolean isHeader(@Nullable String[] cells) {
    for (int i = cells.length - 1; i >= 0; i--) {
      String cell = requireNonNullElse(cells[i], "");
      if (!cell.equals(header.get(i)) && !(i == 0 && cell.startsWith("\uFEFF"))) {
        return false;
      }
    }
    return true;
  }

  private @Nullable String @Nullable [] nextFilled() {
    while (true) {
      line = skipped + parser.getCurrentLineNumber() + 1;
      rowChars = 0;
      @Nullable String[] cells;
      try {
        if (!records.hasNext()) {
          return null;
        }
        cells = records.next().values();
      } catch (UncheckedIOException e) {
        records = Collections.emptyIterator();
        throw fault(
            e.getCause() instanceof CSVException
                ? "a quoted cell does not end at its closing quote, or has none. Write a quote inside quotes as \"\""
                : "cannot read on: " + requireNonNullElse(e.getCause(), e).getMessage());
      }
      if (isFilled(cells)) {
        return cells;
      }
    }
  }

  private boolean isFilled(@Nullable String[] cells) {
    boolean isFilled = false;
    for (String cell : cells) {
      if (cell != null && (cell.indexOf(UNDECODED) >= 0 || cell.indexOf(0) >= 0)) {
        throw fault(
            "this is not text in %s. Save the file as UTF-8, or give the mapping an \"encoding\", such as \"windows-1252\""
                .formatted(charset));
      }
      isFilled |= cell != null && !cell.isBlank();
    }
    return isFilled;
  }

  private BufferedReader decoded(InputStream bytes) {
    InputStreamReader text =
        new InputStreamReader(
            bytes,
            charset
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(UNDECODED)));
    return new BufferedReader(
        new ProxyReader(text) {
          @Override
          protected void afterRead(int chars) throws IOException {
            rowChars += chars;
            if (rowChars > LONGEST_ROW) {
              throw new IOException(
                  "this row has over 32 million characters, or a quote is never closed");
            }
          }
        });
  }

  /** Looks ahead at the first row that is not empty. */
  private String separatorOf(BufferedReader text) throws IOException {
    Set<String> found = new HashSet<>();
    boolean isQuoted = false;
    boolean isFilled = false;
    text.mark(LONGEST_HEADER);
    for (int read = 0, c; read < LONGEST_HEADER && (c = text.read()) >= 0; read++) {
      if (c == '"') {
        isQuoted = !isQuoted;
      } else if (!isQuoted && SEPARATORS.indexOf(c) >= 0) {
        found.add(Character.toString(c));
      } else if (!isQuoted && isFilled && (c == '\n' || c == '\r')) {
        break;
      } else {
        isFilled |= !Character.isWhitespace(c);
      }
    }
    text.reset();
    if (found.size() > 1) {
      throw fault(
          "the header has more than one of comma, semicolon, tab and |, so give the mapping a \"separator\". If this is a title, give it \"skip\"");
    }
    return found.isEmpty() ? "," : found.iterator().next();
  }
}
