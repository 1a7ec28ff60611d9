package dev.varve.cli.imports.csv;

import dev.varve.model.ValueType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Watches a file for rows that are no entities: totals, and the lines that SQL clients add. It
 * knows no words, only sums and how a row differs from its neighbours.
 */
final class Totals {
  private static final Pattern FOOTER = Pattern.compile("\\((\\d{1,18})(?: \\p{L}+){1,2}\\)");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** The types that have no total. */
  private static final Set<ValueType> OF_RECORDS =
      Set.of(ValueType.DATE, ValueType.INSTANT, ValueType.UUID);

  private final Table table;

  /** By column. A sum is NaN where there is a text, or the numbers are names. */
  private final double[] sums;

  private final long[] terms;

  /** The columns that have had an empty cell. */
  private final BitSet gaps = new BitSet();

  private long rows;
  private @Nullable Row first;
  private @Nullable Row second;
  private @Nullable Row previous;

  /** Why the last row is a total, if it turns out to be the file's last. */
  private @Nullable RowFault ifLast;

  /** The last decimal place of the number that was read last. */
  private double unit;

  Totals(Table table, int width) {
    this.table = table;
    sums = new double[width];
    terms = new long[width];
    for (int index : new int[] {table.transaction, table.instant, table.user, table.reason}) {
      if (index != Table.NONE) {
        sums[index] = Double.NaN;
      }
    }
    table.columns.stream().filter(Column::names).forEach(one -> sums[one.index()] = Double.NaN);
  }

  /** Throws if a row is a total wherever it stands. */
  void see(Row row) {
    if (rows == 0 && Arrays.stream(row.cells()).allMatch(c -> c != null && c.matches("-{2,}"))) {
      throw row.fault("this row only underlines the header. Remove it");
    }
    Row above = previous;
    previous = row;
    first = rows == 0 ? row : first;
    second = rows == 1 ? row : second;
    boolean hasNewGap = false;
    for (int i = 0; i < sums.length; i++) {
      if (isEmpty(row, i) && !gaps.get(i)) {
        hasNewGap = true;
        gaps.set(i);
      }
    }
    ifLast = null;
    RowFault certain = null;
    boolean lacksKey = hasNewGap && above != null && lacksKey(row, above);
    for (int i = 0; i < sums.length; i++) {
      double value = Double.isNaN(sums[i]) ? 0 : number(row.cells()[i]);
      // Rows that are numbered have 1 + 2 = 3.
      if (above != null
          && value != 0
          && (rows != 2 || value != 3)
          && isSum(value, sums[i], lacksKey ? terms[i] : 0)
          && !isDated(row)) {
        boolean isNamed = isNamedLike(row, above);
        if (!isNamed && (lacksKey ? terms[i] > 1 : hasNewGap && terms[i] > 2 && isBare(row))) {
          certain = total(row, i, "above");
        } else if (terms[i] > 1
            ? rows >= 3 && (hasNewGap || !isNamed)
            : rows == 1 && lacksKey && hasOnlyNumbers(row)) {
          ifLast = total(row, i, "above");
        }
      }
      sums[i] += value;
      terms[i] += value == 0 ? 0 : 1;
    }
    rows++;
    if (certain != null) {
      ifLast = null;
      throw certain;
    }
  }

  /** Reports what only the end of the file shows. */
  void judge(Consumer<RowFault> faults) {
    if (ifLast != null) {
      faults.accept(ifLast);
    }
    if (previous != null && sums.length == 1) {
      Matcher footer = FOOTER.matcher(String.valueOf(previous.cells()[0]));
      if (footer.matches() && Long.parseLong(footer.group(1)) >= rows - 1) {
        faults.accept(
            previous.fault("this is a count of the rows. Remove it, or export with psql --csv"));
      }
    }
    if (first == null || second == null || !isBare(first) || !lacksKey(first, second)) {
      return;
    }
    for (int i = 0; i < sums.length; i++) {
      double value = number(first.cells()[i]);
      if (terms[i] > 3 && value != 0 && isSum(value, sums[i] - value, 0)) {
        faults.accept(total(first, i, "below"));
        return;
      }
    }
  }

  /** A spreadsheet adds exact values, and then rounds each as it is shown. */
  private boolean isSum(double value, double sum, long rounded) {
    double slack = unit < 1 ? unit * Math.sqrt((double) rounded) : 0;
    return Math.abs(value - sum) <= slack + Math.abs(sum) * 1e-12;
  }

  /** Tells whether it has no key, or a mere word where its neighbour has one such as C-3. */
  private boolean lacksKey(Row row, Row neighbour) {
    return table.columns.stream().anyMatch(Column::identifies)
        && table.columns.stream()
            .filter(Column::identifies)
            .map(Column::index)
            .allMatch(i -> isEmpty(row, i) || (hasDigit(neighbour, i) && !hasDigit(row, i)));
  }

  /** Tells whether it has a name such as C-4 where its neighbour has C-3. */
  private boolean isNamedLike(Row row, Row neighbour) {
    return table.columns.stream()
        .filter(Column::names)
        .map(Column::index)
        .anyMatch(i -> hasDigit(row, i) && shape(row, i).equals(shape(neighbour, i)));
  }

  private boolean isDated(Row row) {
    return table.instant != Table.NONE
        || (table.transaction != Table.NONE && hasDigit(row, table.transaction))
        || table.columns.stream()
            .anyMatch(
                column -> OF_RECORDS.contains(column.type()) && !isEmpty(row, column.index()));
  }

  private static boolean hasDigit(Row row, int index) {
    return shape(row, index).contains("0");
  }

  private static String shape(Row row, int index) {
    return DIGITS.matcher(String.valueOf(row.cells()[index])).replaceAll("0");
  }

  /** Tells whether it has an empty cell, and besides numbers at most a label. */
  private boolean isBare(Row row) {
    int labels = 0;
    boolean hasGap = false;
    for (int i = 0; i < sums.length; i++) {
      hasGap |= isEmpty(row, i);
      labels += !isEmpty(row, i) && Double.isNaN(sums[i]) ? 1 : 0;
    }
    return hasGap && labels <= 1;
  }

  /** Tells whether it has no text outside the columns of keys. */
  private boolean hasOnlyNumbers(Row row) {
    BitSet texts = new BitSet();
    for (int i = 0; i < sums.length; i++) {
      texts.set(i, !isEmpty(row, i) && Double.isNaN(sums[i]));
    }
    table.columns.stream().filter(Column::identifies).forEach(key -> texts.clear(key.index()));
    return texts.isEmpty();
  }

  private static boolean isEmpty(Row row, int index) {
    String cell = row.cells()[index];
    return cell == null || cell.isBlank();
  }

  /** Returns 0 for an empty cell, and NaN for a text. It is only evidence, so it may round. */
  private double number(@Nullable String cell) {
    double digits = 0;
    double scale = 0;
    for (int at = 0; cell != null && at < cell.length(); at++) {
      char c = cell.charAt(at);
      if (c >= '0' && c <= '9') {
        digits = 10 * digits + (c - '0');
        scale *= 10;
      } else if ((c == '.' || c == ',') && scale == 0) {
        scale = 1;
      } else if (c != ' ' && ((c != '-' && c != '+') || digits != 0)) {
        return Double.NaN;
      }
    }
    unit = scale == 0 ? 1 : 1 / scale;
    return (cell != null && cell.indexOf('-') >= 0 ? -digits : digits) * unit;
  }

  private RowFault total(Row row, int index, String where) {
    return table.fault(
        row,
        index,
        "this is the sum of the rows %s, so it seems to be a row of totals. Remove it. If it is data, give it and any later rows in a file of their own"
            .formatted(where));
  }
}
