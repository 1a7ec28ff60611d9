package dev.varve.cli.imports.csv;

import dev.varve.model.Coercion;
import dev.varve.server.format.Spreadsheets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Watches for cells with two readings, which are faults unless another of their column decides. */
final class Doubts {
  private static final Predicate<String> YEAR =
      Pattern.compile("'\\d\\d(?:[/-]\\d\\d)?").asMatchPredicate();
  private static final Predicate<String> LONG_NUMBER =
      Pattern.compile("'(?:\\+\\d|\\d{3})[^']*").asMatchPredicate();
  private static final String MARKED =
      "has the apostrophe that keeps a spreadsheet from altering a text, as in Varve's own CSV. Remove one from each cell that starts with one. "
          + Cells.AS_IT_STANDS;
  private static final Predicate<String> HEX =
      Pattern.compile("\\s*(?:0[xX])?\\p{XDigit}++\\s*").asMatchPredicate();

  private static final class Doubt {
    final int index;
    final Predicate<String> raises;
    final Predicate<String> settles;
    final String why;
    @Nullable RowFault first;

    Doubt(Column column, Predicate<String> raises, Predicate<String> settles, String why) {
      this.index = column.index();
      this.raises = raises;
      this.settles = settles;
      this.why = why;
    }
  }

  private final List<Doubt> open = new ArrayList<>();

  Doubts(Rows rows, Table table) {
    for (Column column : table.columns) {
      switch (column.type()) {
        case BIGDEC, DOUBLE, FLOAT -> {
          if (table.reader.asksColumn) {
            open.add(
                new Doubt(
                    column,
                    Cells::mayHaveThousands,
                    cell -> cell.indexOf('.') >= 0,
                    "may have a thousands separator, and no cell of this column shows otherwise. Export it without. If the point is a decimal one, give the mapping \"decimal\": \".\""));
          }
        }
        case BYTES ->
            open.add(
                new Doubt(
                    column,
                    HEX,
                    cell -> !cell.isBlank() && cell.indexOf('\\') < 0,
                    "may be hexadecimal or Base64, and no cell of this column shows which. Write these bytes as \\x and hexadecimal digits"));
        case STRING -> {
          if (!table.reader.isLiteral) {
            watchApostrophes(rows, column);
          } else if (column.names()) {
            int[] seen = {0};
            open.add(
                new Doubt(
                    column,
                    cell -> Cells.isRounded(cell) && ++seen[0] == 2,
                    _ -> false,
                    Cells.HAS_LOST_DIGITS));
          }
        }
        default -> {}
      }
    }
  }

  /** A row that was added in a spreadsheet has none, so it settles only what people do write. */
  private void watchApostrophes(Rows rows, Column column) {
    Predicate<String> isMarked =
        cell -> cell.startsWith("'") && Spreadsheets.wouldAlter(cell.substring(1));
    Predicate<String> isSure =
        rows.hasMark && rows.startsQuoted
            ? _ -> true
            : column.names() ? YEAR.negate() : LONG_NUMBER;
    open.add(new Doubt(column, isMarked.and(isSure), _ -> false, MARKED));
    if (column.names() || rows.hasMark || rows.startsQuoted) {
      open.add(
          new Doubt(
              column,
              isMarked.and(isSure.negate()),
              cell -> !cell.startsWith("'") && Spreadsheets.wouldAlter(cell),
              MARKED));
    }
  }

  void see(Row row) {
    for (int i = open.size() - 1; i >= 0; i--) {
      Doubt doubt = open.get(i);
      String cell = row.cells()[doubt.index];
      if (cell != null && doubt.raises.test(cell)) {
        if (doubt.first == null) {
          doubt.first =
              row.table().fault(row, doubt.index, Coercion.describe(cell) + " " + doubt.why);
        }
      } else if (cell != null && doubt.settles.test(cell)) {
        open.remove(i);
      }
    }
  }

  /** Reports those that the whole file has left open. */
  void judge(Consumer<RowFault> faults) {
    for (Doubt doubt : open) {
      if (doubt.first != null) {
        faults.accept(doubt.first);
      }
    }
  }
}
