package dev.varve.cli.imports.csv;

import dev.varve.model.Coercion;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Watches a file for signs that it has no quoting, as when {@code COPY} wrote it without {@code
 * CSV}, or {@code psql -A} did. Read as CSV, such a file loses quotes and rows, and keeps escapes.
 * The parser does not tell which cells were quoted, so this stands in front of it.
 */
final class Quoting extends FilterReader {
  private static final Pattern ONLY_ESCAPES = Pattern.compile("(?:[^\\\\]++|\\\\[\\\\bfnrtv])*+");
  private static final String EXPORT =
      "Export it again as CSV with commas, as COPY does with CSV, and psql with --csv";

  // Why a writer might quote a cell: a spreadsheet for a comma, DuckDB for #, and SQLite for a
  // blank, an apostrophe or a character beyond ASCII. All do for a quote.
  private static final int COMMA = 1;
  private static final int HASH = 2;
  private static final int BLANK = 4;
  private static final int QUOTE = 8;

  private record Seen(long line, String cell) {}

  private record Quoted(int column, int reasons) {}

  private final String file;
  private final String separator;
  private final String noValue;

  /** The text from {@link #offset} on, which the parser has taken. */
  private final StringBuilder raw = new StringBuilder();

  private long offset;

  /** The first cell of each sort that could have done without its quotes. */
  private final Map<Quoted, Seen> quoted = new LinkedHashMap<>();

  /** By column, the line of a text with no quotes, or 0. */
  private long[] bare = {};

  /** The reasons for which this file's writer does not quote. */
  private int ignored;

  private @Nullable Seen escaped;
  private @Nullable Seen nullMark;
  private boolean hasOtherBackslash;
  private boolean neededQuotes;
  private boolean quotesForeignWord;
  private boolean quotesHeader;

  Quoting(Reader text, String file, String separator, String noValue) {
    super(text);
    this.file = file;
    this.separator = separator;
    this.noValue = noValue;
  }

  @Override
  public int read(char[] to, int start, int most) throws IOException {
    int count = in.read(to, start, most);
    raw.append(to, start, Math.max(0, count));
    return count;
  }

  /** Takes the header, and then each row that has as many cells. */
  void see(CSVRecord record, long line) {
    boolean isHeader = bare.length == 0;
    if (isHeader) {
      bare = new long[record.size()];
    }
    int at = (int) (record.getCharacterPosition() - offset);
    if (at > raw.length() / 2) {
      raw.delete(0, at);
      offset += at;
      at = 0;
    }
    for (int i = 0; i < record.size(); i++) {
      String cell = record.get(i);
      if (at < raw.length() && raw.charAt(at) == '"') {
        at = raw.indexOf(separator, at + cell.length() + count(cell, '"') + 2) + 1;
        quotesHeader |= isHeader;
        seeQuoted(i, cell, line);
      } else {
        at += (cell == null ? noValue : cell).length() + 1;
        if (cell != null && !isHeader) {
          seeBare(i, cell, line);
        }
      }
    }
  }

  /** Reports what the whole file has left in doubt. */
  void judge(boolean isLiteral, Consumer<RowFault> faults) {
    if (quotesHeader) {
      return;
    }
    Seen ofCopy = isLiteral ? nullMark : escaped;
    if (ofCopy != null && !hasOtherBackslash && !neededQuotes) {
      faults.accept(
          doubt(
              ofCopy,
              "has escapes, as COPY writes them in its default format",
              isLiteral ? "" : ". " + Cells.AS_IT_STANDS));
    }
    if (isLiteral) {
      return;
    }
    // Quotations have blanks too, in any number of columns, so blanks alone show no habit.
    int unheeded = ignored | (neededQuotes || quotesForeignWord ? 0 : BLANK);
    quoted.entrySet().stream()
        .filter(one -> bare[one.getKey().column()] > 0 && (one.getKey().reasons() & ~unheeded) == 0)
        .findFirst()
        .ifPresent(one ->
            faults.accept(
                doubt(
                    one.getValue(),
                    "is in quotes, and line %d has a text without, so they may be part of the text"
                        .formatted(bare[one.getKey().column()]),
                    ". If they are only CSV's quoting, as SQLite's are, give the mapping \"null\": \"\"")));
  }

  private void seeQuoted(int column, String cell, long line) {
    if (!quotesHeader && holdsRows(column, cell)) {
      throw new RowFault(
          file,
          line,
          "a quote here takes in whole rows, so this file seems to have no quoting. " + EXPORT);
    }
    boolean spans = cell.contains(separator) || cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
    neededQuotes |= spans || cell.indexOf('"') >= 0;
    quotesForeignWord |= cell.indexOf(' ') < 0 && cell.chars().anyMatch(c -> c > '~');
    if (!spans
        && !cell.isEmpty()
        && !cell.equals(noValue)
        && !cell.equals("\\.")
        && cell.indexOf(';') < 0
        && cell.equals(cell.strip())) {
      quoted.putIfAbsent(new Quoted(column, reasons(cell)), new Seen(line, cell));
    }
  }

  private void seeBare(int column, String cell, long line) {
    if (cell.equals("\\N")) {
      nullMark = nullMark == null ? new Seen(line, cell) : nullMark;
    } else if (!hasOtherBackslash && cell.indexOf('\\') >= 0) {
      hasOtherBackslash = !ONLY_ESCAPES.matcher(cell).matches();
      escaped = escaped == null ? new Seen(line, cell) : escaped;
    }
    int reasons = reasons(cell);
    // Some writers quote all texts, and no numbers.
    if ((bare[column] == 0 || (reasons & ~ignored) != 0)
        && cell.chars().anyMatch(c -> c == '"' || Character.isLetter(c))) {
      bare[column] = line;
      ignored |= (reasons & QUOTE) == 0 ? reasons : -1;
    }
  }

  /** Tells whether its lines would be rows of the right length, if quotes were text. */
  private boolean holdsRows(int column, String cell) {
    if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
      return false;
    }
    int[] found =
        Arrays.stream(cell.split("[\r\n]+", -1))
            .mapToInt(line -> count(line, separator.charAt(0)))
            .toArray();
    found[0] += column;
    found[found.length - 1] += bare.length - 1 - column;
    return (!separator.equals(",") || bare.length == 1)
        && Arrays.stream(found).allMatch(count -> count == bare.length - 1);
  }

  private static int reasons(String cell) {
    int reasons = 0;
    for (int at = 0; at < cell.length(); at++) {
      char c = cell.charAt(at);
      reasons |=
          switch (c) {
            case ',' -> COMMA;
            case '#' -> HASH;
            case '"' -> QUOTE;
            default -> c <= ' ' || c == '\'' || c > '~' ? BLANK : 0;
          };
    }
    return reasons;
  }

  private static int count(String text, char sought) {
    int count = 0;
    for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + 1)) {
      count++;
    }
    return count;
  }

  private RowFault doubt(Seen seen, String why, String otherwise) {
    return new RowFault(
        file,
        seen.line(),
        "%s %s. %s".formatted(Coercion.describe(seen.cell()), why, EXPORT) + otherwise);
  }
}
