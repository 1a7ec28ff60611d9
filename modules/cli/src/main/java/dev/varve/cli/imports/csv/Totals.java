package dev.varve.cli.imports.csv;

import dev.varve.model.ValueType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a file for rows that are no entities: totals, and the lines that SQL clients add. It
 * knows no words, only sums and how a row differs from its neighbours.
 */
final class Totals {
  private static final Pattern FOOTER = Pattern.compile("\\((\\d{1,18})(?: \\p{L}+){1,2}\\)");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private static final int SMALL_COUNT = 20;

  /** The types that have no total. */
  private static final Set<ValueType> OF_RECORDS =
      Set.of(ValueType.DATE, ValueType.INSTANT, ValueType.UUID);

  private final Table table;

  /** By column. A sum is NaN where there is a text, or the numbers are names. */
  private final double[] sums;

  private final long[] terms;
  private final double[] largest;

  /** The numbers of the row that is being read, and the last decimal place of each. */
  private final double[] values;

  private final double[] units;
  private final int[] keys;

  /** The columns that have had an empty cell. */
  private final BitSet gaps = new BitSet();

  /** Whether a row has had no digit in its keys. */
  private boolean hadWord;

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
    largest = new double[width];
    values = new double[width];
    units = new double[width];
    keys = table.columns.stream().filter(Column::identifies).mapToInt(Column::index).toArray();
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
      values[i] = Double.isNaN(sums[i]) ? 0 : number(row.cells()[i]);
      units[i] = unit;
    }
    boolean isFirstWord = !hadWord && hasNoDigit(row);
    hadWord |= isFirstWord;
    ifLast = null;
    RowFault certain = above == null ? null : weigh(row, above, hasNewGap, isFirstWord);
    for (int i = 0; i < sums.length; i++) {
      sums[i] += values[i];
      terms[i] += values[i] == 0 ? 0 : 1;
      largest[i] = Math.max(largest[i], Math.abs(values[i]));
    }
    rows++;
    if (certain != null) {
      ifLast = null;
      throw certain;
    }
  }

  /** Returns the fault of a row that is a total wherever it stands, and sets {@link #ifLast}. */
  private @Nullable RowFault weigh(Row row, Row above, boolean hasNewGap, boolean isFirstWord) {
    boolean lacksKey =
        (hasNewGap || (isFirstWord && hasOnlyNumbers(row) && (rows > 2 || hasGap(row))))
            && lacksKey(row, above);
    for (int i = 0; i < sums.length; i++) {
      // Rows that are numbered have 1 + 2 = 3.
      if (values[i] == 0
          || (rows == 2 && values[i] == 3)
          || !isSum(values[i], units[i], sums[i], lacksKey ? terms[i] : 0)
          || isDated(row)) {
        continue;
      }
      boolean isNamed = isNamedLike(row, above);
      boolean isTelling = isTelling(i);
      boolean isBare = terms[i] > 2 && labels(row) <= 1;
      // A word among numbered keys is unlike them, whatever other texts its row has.
      boolean isWord = isFirstWord && Math.abs(values[i]) > SMALL_COUNT && lacksKey(row, above);
      boolean isStranger = isWord && hasOnlySums();
      if (!isNamed
          && ((isStranger && terms[i] > 2)
              || (lacksKey ? terms[i] > 1 : isBare && (hasNewGap || (isTelling && hasGap(row)))))) {
        return total(row, i, "above");
      }
      boolean isUnlike =
          hasNewGap
              ? isTelling || hasOnlySums()
              : !isNamed && (isTelling || (isBare && hasOnlySums()) || (isWord && terms[i] > 2));
      if (terms[i] > 1
          ? (rows > 2 && isUnlike) || (!isNamed && (isTelling || isStranger))
          : rows == 1 && lacksKey && hasOnlyNumbers(row)) {
        ifLast = total(row, i, "above");
      }
    }
    return null;
  }

  /** Counts, round amounts and amounts that cancel are often sums by chance. Others are not. */
  private boolean isTelling(int index) {
    double size = Math.abs(values[index]);
    long digits = Math.round(size / units[index]);
    while (digits > 0 && digits % 10 == 0) {
      digits /= 10;
    }
    return digits > 100 && size > largest[index];
  }

  private boolean hasOnlySums() {
    return IntStream.range(0, sums.length)
        .filter(i -> Math.abs(values[i]) > 0)
        .allMatch(i -> isSum(values[i], units[i], sums[i], terms[i]));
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
    if (first == null
        || second == null
        || !hasGap(first)
        || labels(first) > 1
        || !lacksKey(first, second)) {
      return;
    }
    for (int i = 0; i < sums.length; i++) {
      double value = number(first.cells()[i]);
      if (terms[i] > 3 && value != 0 && isSum(value, unit, sums[i] - value, 0)) {
        faults.accept(total(first, i, "below"));
        return;
      }
    }
  }

  /** A spreadsheet adds exact values, and then rounds each as it is shown. */
  private static boolean isSum(double value, double unit, double sum, long rounded) {
    double slack = unit < 1 ? unit * Math.sqrt((double) rounded) : 0;
    return Math.abs(value - sum) <= slack + Math.abs(sum) * 1e-12;
  }

  /** Tells whether it has no key, or a mere word where its neighbour has one such as C-3. */
  private boolean lacksKey(Row row, Row neighbour) {
    return keys.length > 0
        && Arrays.stream(keys)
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

  private boolean hasNoDigit(Row row) {
    for (int key : keys) {
      if (hasDigit(row, key)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasDigit(Row row, int index) {
    String cell = row.cells()[index];
    for (int at = 0; cell != null && at < cell.length(); at++) {
      if (Character.isDigit(cell.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  private static String shape(Row row, int index) {
    return DIGITS.matcher(String.valueOf(row.cells()[index])).replaceAll("0");
  }

  private boolean hasGap(Row row) {
    return IntStream.range(0, sums.length).anyMatch(i -> isEmpty(row, i));
  }

  /** Counts its cells that are no amounts. */
  private long labels(Row row) {
    return IntStream.range(0, sums.length).filter(i -> isLabel(row, i)).count();
  }

  /** Tells whether it has no text outside the columns of keys. */
  private boolean hasOnlyNumbers(Row row) {
    return labels(row) == Arrays.stream(keys).filter(i -> isLabel(row, i)).count();
  }

  private boolean isLabel(Row row, int index) {
    return !isEmpty(row, index) && Double.isNaN(sums[index]);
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
