package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  final List<String> header;
  final String separator;

  /** Whether the file starts with a byte order mark, and whether its header does with a quote. */
  final boolean hasMark;

  final boolean startsQuoted;

  private final Set<String> names;
  private final boolean isLiteral;
  private final Charset charset;
  private final CSVParser parser;
  private final long skipped;
  private final @Nullable Quoting quoting;
  private Iterator<CSVRecord> records;
  private long line = 1;
  private long rowChars;

  /** Takes whether this pass is the one that checks the file. */
  Rows(String file, InputStream bytes, Mapping mapping, boolean checks) throws IOException {
    this.file = file;
    BOMInputStream plain =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset given = mapping.parsed("encoding", Charset::forName, "an encoding that Java knows");
    hasMark = plain.hasBOM();
    charset =
        hasMark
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
    StringBuilder start = new StringBuilder();
    Set<String> found = readSeparators(text, start);
    if (chosen == null && found.size() > 1) {
      throw fault(
          "the header has more than one of comma, semicolon, tab and |, so give the mapping a \"separator\". If this is a title, give it \"skip\"");
    }
    separator = chosen != null ? chosen : found.isEmpty() ? "," : found.iterator().next();
    String noValue = requireNonNullElse(mapping.text("null"), "");
    isLiteral = "".equals(mapping.text("null"));
    startsQuoted = start.indexOf("\"") == 0;
    PushbackReader whole = new PushbackReader(text, start.length() + 1);
    whole.unread(start.toString().toCharArray());
    boolean mayBePlain =
        "\t|".contains(separator)
            || noValue.equals("\\N")
            || (found.isEmpty() && file.matches("(?is).*\\.tsv(\\.gz)?"));
    quoting = checks && mayBePlain ? new Quoting(whole, file, separator, noValue) : null;
    parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separator)
            .setNullString(noValue)
            .setQuoteMode(QuoteMode.ALL_NON_NULL) // So that no cell in quotes is null.
            .get()
            .parse(quoting == null ? whole : quoting);
    records = parser.iterator();
    CSVRecord first = nextFilled();
    if (first == null) {
      throw fault("the file is empty: it needs a header");
    }
    header = first.stream().map(name -> requireNonNullElse(name, noValue)).toList();
    names = header.stream().map(Rows::folded).collect(Collectors.toSet());
    if (quoting != null) {
      quoting.see(first, line);
    }
  }

  /** Returns the line on which the last row started. */
  long line() {
    return line;
  }

  /** Returns null at the end. After a {@link RowFault} it goes on with the next row, if it can. */
  @Nullable String @Nullable [] next() {
    CSVRecord record = nextFilled();
    if (record == null) {
      return null;
    }
    @Nullable String[] cells = record.values();
    if (cells.length != header.size()) {
      throw fault(
          "the header has %d cells, and this row has %d".formatted(header.size(), cells.length));
    }
    if (quoting != null) {
      quoting.see(record, line);
    }
    if (isHeader(cells)) {
      throw fault("this row repeats the header. If files were joined, give each by itself");
    }
    if (requireNonNullElse(cells[0], "").startsWith("\uFEFF")) {
      throw fault(
          "this row starts with a byte order mark. If files were joined, give each by itself");
    }
    if (requireNonNullElse(cells[cells.length - 1], "").endsWith("\u001A")) {
      throw fault("this row ends with Ctrl-Z, as DOS ends a file. Remove that character");
    }
    return cells;
  }

  /** Reports what the whole file has left in doubt. */
  void judge(Consumer<RowFault> faults) {
    if (quoting != null) {
      quoting.judge(isLiteral, faults);
    }
  }

  RowFault fault(String problem) {
    return new RowFault(file, line, problem);
  }

  /** Files that were joined may have their columns in another order. */
  private boolean isHeader(@Nullable String[] cells) {
    for (String cell : cells) {
      if (!names.contains(folded(cell))) {
        return false;
      }
    }
    return Arrays.stream(cells).map(Rows::folded).distinct().count() == names.size();
  }

  private static String folded(@Nullable String cell) {
    return cell == null ? "" : cell.strip().toLowerCase(Locale.ROOT);
  }

  private @Nullable CSVRecord nextFilled() {
    while (true) {
      line = skipped + parser.getCurrentLineNumber() + 1;
      rowChars = 0;
      CSVRecord record;
      try {
        if (!records.hasNext()) {
          return null;
        }
        record = records.next();
      } catch (UncheckedIOException e) {
        records = Collections.emptyIterator();
        throw fault(
            e.getCause() instanceof CSVException
                ? "a quoted cell does not end at its closing quote, or has none. Write a quote inside quotes as \"\""
                : "cannot read on: " + requireNonNullElse(e.getCause(), e).getMessage());
      }
      if (isFilled(record.values())) {
        return record;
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

  /** Reads to the end of the first row that is not empty, and keeps that text. */
  private static Set<String> readSeparators(Reader text, StringBuilder read) throws IOException {
    Set<String> found = new HashSet<>();
    boolean isQuoted = false;
    boolean isFilled = false;
    for (int c; read.length() < LONGEST_HEADER && (c = text.read()) >= 0; ) {
      read.append((char) c);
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
    return found;
  }
}
