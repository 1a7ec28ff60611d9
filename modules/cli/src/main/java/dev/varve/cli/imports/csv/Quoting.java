package dev.varve.cli.imports.csv;

import dev.varve.model.Coercion;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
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

  /** Why a writer might quote a cell. One that quotes for some reason does for the later too. */
  private enum Need {
    NONE,
    COMMA,
    QUOTE
  }

  private record Seen(long line, String cell, Need need) {}

  private final String file;
  private final String separator;
  private final String noValue;

  /** The text from {@link #offset} on, which the parser has taken. */
  private final StringBuilder raw = new StringBuilder();

  private long offset;

  /** By column, the quoted cell that least needs it, and the bare one that most does. */
  private @Nullable Seen[] quoted = {};

  private @Nullable Seen[] bare = {};
  private @Nullable Seen escaped;
  private boolean hasNoEscapes;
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
    boolean isHeader = quoted.length == 0;
    if (isHeader) {
      quoted = new Seen[record.size()];
      bare = new Seen[record.size()];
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
  void judge(Consumer<RowFault> faults) {
    if (escaped != null && !hasNoEscapes && !quotesHeader) {
      faults.accept(doubt(escaped, "has escapes, as COPY writes them in its default format"));
    }
    for (int i = 0; i < quoted.length && !quotesHeader; i++) {
      Seen one = quoted[i];
      Seen other = bare[i];
      if (one != null && other != null && one.need().compareTo(other.need()) <= 0) {
        faults.accept(
            doubt(
                one,
                "is in quotes, and line %d has a like cell without, so they may be part of the text"
                    .formatted(other.line())));
      }
    }
  }

  private void seeQuoted(int column, String cell, long line) {
    if (!quotesHeader && holdsRows(column, cell)) {
      throw new RowFault(
          file,
          line,
          "a quote here takes in whole rows, so this file seems to have no quoting. " + EXPORT);
    }
    boolean spans = cell.contains(separator) || cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
    hasNoEscapes |= spans || cell.indexOf('"') >= 0;
    Seen least = quoted[column];
    if (!spans
        && !cell.isEmpty()
        && !cell.equals(noValue)
        && !cell.equals("\\.")
        && cell.indexOf(';') < 0
        && cell.equals(cell.strip())
        && (least == null || need(cell).compareTo(least.need()) < 0)) {
      quoted[column] = new Seen(line, cell, need(cell));
    }
  }

  private void seeBare(int column, String cell, long line) {
    if (!hasNoEscapes && cell.indexOf('\\') >= 0 && !cell.equals("\\N")) {
      hasNoEscapes = !ONLY_ESCAPES.matcher(cell).matches();
      escaped = escaped == null ? new Seen(line, cell, Need.NONE) : escaped;
    }
    Seen most = bare[column];
    // Some writers quote all texts, and no numbers.
    if ((most == null || need(cell).compareTo(most.need()) > 0)
        && cell.chars().anyMatch(c -> c == '"' || Character.isLetter(c))) {
      bare[column] = new Seen(line, cell, need(cell));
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
    found[found.length - 1] += quoted.length - 1 - column;
    return (!separator.equals(",") || quoted.length == 1)
        && Arrays.stream(found).allMatch(count -> count == quoted.length - 1);
  }

  private static Need need(String cell) {
    return cell.indexOf('"') >= 0 ? Need.QUOTE : cell.indexOf(',') >= 0 ? Need.COMMA : Need.NONE;
  }

  private static int count(String text, char sought) {
    int count = 0;
    for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + 1)) {
      count++;
    }
    return count;
  }

  private RowFault doubt(Seen seen, String why) {
    return new RowFault(
        file,
        seen.line(),
        "%s %s. %s. %s".formatted(Coercion.describe(seen.cell()), why, EXPORT, Cells.AS_IT_STANDS));
  }
}
