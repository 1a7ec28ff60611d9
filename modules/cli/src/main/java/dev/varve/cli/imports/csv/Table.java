package dev.varve.cli.imports.csv;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the columns of one file stand for. Immutable once made. */
final class Table {
  /** What a row does to its entity. */
  enum Change {
    UPSERT,
    INSERT,
    UPDATE,
    DELETE
  }

  /** The index of a column that the mapping does not name. */
  static final int NONE = -1;

  final String file;
  final List<Column> columns = new ArrayList<>();
  final @Nullable Column key;
  final boolean emptyRetracts;

  /** Whether its rows could reach another entity than their key's, unless the writer minds that. */
  final boolean needsMinding;

  final int transaction;
  final int instant;
  final int user;
  final int reason;
  final Cells reader;

  private final List<String> header;
  private final int change;
  private final Map<String, Change> changes = new HashMap<>();
  private final List<Integer> nameless = new ArrayList<>();

  /** The headers that settings have named. */
  private final Set<String> named = new HashSet<>();

  Table(Rows rows, Mapping mapping, Function<String, Column.Named> schema) {
    file = rows.file;
    header = rows.header;
    reader = new Cells(mapping, rows.separator);
    emptyRetracts = "retract".equals(mapping.oneOf("empty", "ignore", "retract"));
    transaction = find(mapping.text("transaction"), rows);
    instant = find(mapping.text("instant"), rows);
    user = find(mapping.text("user"), rows);
    reason = find(mapping.text("reason"), rows);
    change = readChanges(mapping, rows);
    readColumns(mapping.object("columns"), rows, schema);
    key = readKey(mapping, rows);
    needsMinding =
        key != null
            && columns.stream()
                .anyMatch(one ->
                    one.attribute().isComponent()
                        || (!one.equals(key)
                            && one.attribute().uniqueness() == Attribute.Uniqueness.IDENTITY));
  }

  /** Reads a cell, which has no value if its column is {@link #NONE}. */
  @Nullable Object value(Row row, int index, ValueType type) {
    String cell = index == NONE ? null : row.cells()[index];
    try {
      return reader.isOfSheet && "".equals(cell) && !row.asFormerly()
          ? null
          : reader.value(type, cell);
    } catch (VarveException e) {
      throw fault(row, index, e.getMessage());
    }
  }

  @Nullable Object value(Row row, Column column) {
    Object value = value(row, column.index(), column.type());
    try {
      if (value != null && column.names() && !row.asFormerly()) {
        reader.requireName(column, row.cells()[column.index()]);
      }
      return value;
    } catch (VarveException e) {
      throw fault(row, column.index(), e.getMessage());
    }
  }

  Object required(Row row, int index, ValueType type) {
    Object value = value(row, index, type);
    if (value == null || (value instanceof String text && text.isBlank())) {
      throw fault(row, index, "this needs a value");
    }
    return value;
  }

  Change change(Row row) {
    if (change == NONE) {
      return Change.UPSERT;
    }
    Object text = required(row, change, ValueType.STRING);
    Change found = changes.get(text);
    if (found == null) {
      throw fault(row, change, Coercion.describe(text) + " is no change that the mapping names");
    }
    return found;
  }

  void requireNothingNameless(Row row) {
    for (int index : nameless) {
      String cell = row.cells()[index];
      if (cell != null && !cell.isBlank()) {
        throw row.fault("cell %d has a value, and its column has no header".formatted(index + 1));
      }
    }
  }

  RowFault fault(Row row, int index, String problem) {
    return row.fault("column " + Coercion.describe(header.get(index)) + ": " + problem);
  }

  private int find(@Nullable String name, Rows rows) {
    if (name == null) {
      return NONE;
    }
    if (!header.contains(name)) {
      throw rows.fault(
          "the mapping names the column %s, which the header lacks: it has %s. If this is a title, give the mapping \"skip\""
              .formatted(
                  Coercion.describe(name),
                  header.stream().limit(30).map(Coercion::describe).toList()));
    }
    named.add(name);
    return header.indexOf(name);
  }

  private int readChanges(Mapping mapping, Rows rows) {
    Mapping given =
        mapping.object("change").allowing(List.of("column", "insert", "update", "delete"));
    for (Change kind : List.of(Change.INSERT, Change.UPDATE, Change.DELETE)) {
      String text = given.text(kind.name().toLowerCase(Locale.ROOT));
      if (text != null && changes.put(text, kind) != null) {
        throw mapping.invalid("change", Coercion.describe(text) + " stands for two changes");
      }
    }
    if (changes.isEmpty() != (given.text("column") == null)) {
      throw mapping.invalid("change", "give its column, and any of insert, update and delete");
    }
    return find(given.text("column"), rows);
  }

  private void readColumns(Mapping given, Rows rows, Function<String, Column.Named> schema) {
    Set<String> mapped = given.names();
    mapped.forEach(name -> find(name, rows));
    for (int i = 0; i < header.size(); i++) {
      String name = header.get(i);
      String meaning =
          mapped.contains(name) ? given.text(name) : named.contains(name) ? null : name;
      if (name.isBlank() && !named.contains(name)) {
        nameless.add(i);
      } else if (header.indexOf(name) != i) {
        throw rows.fault("the header has %s twice".formatted(Coercion.describe(name)));
      } else if (meaning != null) {
        try {
          columns.add(Column.parse(i, meaning, schema));
        } catch (VarveException e) {
          String advice =
              mapped.contains(name)
                  ? ""
                  : ". A --mapping can give a header an attribute, leave its column out, or skip a title";
          throw e.code() == ErrorCode.INVALID
              ? rows.fault("column " + Coercion.describe(name) + ": " + e.getMessage() + advice)
              : e;
        }
      }
    }
  }

  private @Nullable Column readKey(Mapping mapping, Rows rows) {
    int index = find(mapping.text("key"), rows);
    if (index == NONE) {
      if (emptyRetracts || change != NONE || columns.stream().anyMatch(Column::retracts)) {
        throw rows.fault("to change or retract, the mapping must name this file's \"key\"");
      }
      return null;
    }
    return columns.stream()
        .filter(column -> column.index() == index && column.identifies())
        .filter(column -> column.attribute().uniqueness() == Attribute.Uniqueness.IDENTITY)
        .findAny()
        .orElseThrow(() ->
            rows.fault(
                "the key %s must hold the values of an attribute whose db/unique is identity"
                    .formatted(Coercion.describe(header.get(index)))));
  }
}
