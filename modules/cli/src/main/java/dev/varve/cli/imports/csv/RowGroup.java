package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNull;

import dev.varve.cli.imports.csv.Table.Change;
import dev.varve.model.Coercion;
import dev.varve.model.TxRequest;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.peer.imports.RevisedItem;
import dev.varve.tx.protocol.RowKeys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of one transaction. */
record RowGroup(List<Row> rows, @Nullable Instant instant, int bytes) implements RevisedItem {
  private static final int MOST_FAULTS = 100;
  private static final Pattern OPERATION = Pattern.compile("data\\[(\\d+)]");

  /** A row whose cells have been read, by their columns' indexes. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  private record Read(Row row, Change change, Object entity, @Nullable Object[] values) {}

  private record Unique(long attribute, Object value) {
    static Unique of(Column.Named attribute, Object value) {
      return new Unique(attribute.id(), Values.key(value));
    }
  }

  private record Field(Unique key, long attribute) {}

  /** Throws the first fault of a cell, with the others as suppressed. */
  @Override
  public TxRequest request() {
    return request(new Operations().data);
  }

  private TxRequest request(List<Object> data) {
    try {
      return new TxRequest(data, null, agreed(table -> table.user), agreed(table -> table.reason));
    } catch (RowFault fault) {
      throw fault.refusal();
    }
  }

  /** It has no {@link RowKeys}, which a writer of 0.7.0 would count in the digest. */
  @Override
  public @Nullable TxRequest formerRequest() {
    List<Row> former =
        rows.stream()
            .map(row -> new Row(row.table(), row.line(), row.cells(), row.table().reader.isOfSheet))
            .toList();
    try {
      List<Object> data = new RowGroup(former, instant, bytes).request().data();
      return request(data.subList(RowKeys.of(data) == null ? 0 : 1, data.size()));
    } catch (VarveException e) {
      return null;
    }
  }

  @Override
  public String place(long number) {
    return rows.getFirst().place();
  }

  @Override
  public String place(long number, VarveException fault) {
    if (fault.getCause() instanceof RowFault own) {
      return own.place;
    }
    Matcher operation = OPERATION.matcher(fault.getMessage());
    if (!operation.lookingAt()) {
      return place(number);
    }
    List<Row> sources = new Operations().sources;
    int index = Integer.parseInt(operation.group(1));
    return index < sources.size() ? sources.get(index).place() : place(number);
  }

  /** Returns what a column holds in all the rows whose files have it. */
  private @Nullable String agreed(ToIntFunction<Table> column) {
    Row first = null;
    Object agreed = null;
    for (Row row : rows) {
      int index = column.applyAsInt(row.table());
      Object own = row.table().value(row, index, ValueType.STRING);
      if (index != Table.NONE && first == null) {
        first = row;
        agreed = own;
      } else if (index != Table.NONE && !Objects.equals(own, agreed)) {
        throw row.table()
            .fault(
                row,
                index,
                "this has %s, and %s has %s for the same transaction"
                    .formatted(
                        Coercion.describe(own),
                        requireNonNull(first).place(),
                        Coercion.describe(agreed)));
      }
    }
    return (String) agreed;
  }

  private final class Operations {
    final List<Object> data = new ArrayList<>();

    /** The row of each operation. */
    final List<Row> sources = new ArrayList<>();

    /** The rows' entities by their unique values, since a lookup ref finds only saved ones. */
    private final Map<Unique, Object> own = new HashMap<>();

    private final List<RowFault> faults = new ArrayList<>();

    Operations() {
      List<Read> read = new ArrayList<>(rows.size());
      for (Row row : rows) {
        try {
          read.add(read(row, Integer.toString(read.size())));
        } catch (RowFault fault) {
          note(fault);
        }
      }
      if (read.size() > 1) {
        noteValuesEmptiedLater(read);
      }
      if (!faults.isEmpty()) {
        VarveException first = faults.getFirst().refusal();
        faults.stream().skip(1).forEach(fault -> first.addSuppressed(fault.refusal()));
        throw first;
      }
      for (Read one : read) {
        write(one);
        while (sources.size() < data.size()) {
          sources.add(one.row());
        }
      }
      if (instant != null) {
        data.add(List.of("db/add", "db/tx", "db/txInstant", instant));
      }
      if (needsMinding()) {
        List<@Nullable String> keys = new ArrayList<>(data.size());
        for (int i = 0; i < data.size(); i++) {
          Column key = i < sources.size() ? sources.get(i).table().key : null;
          keys.add(key == null ? null : key.name());
        }
        data.addFirst(RowKeys.operation(keys));
        sources.addFirst(rows.getFirst());
      }
    }

    /** Only the writer knows whether the keys of different files name one entity. */
    private boolean needsMinding() {
      Table first = rows.getFirst().table();
      boolean empties = false;
      boolean hasSeveral = false;
      for (Row row : rows) {
        if (row.table().needsMinding) {
          return true;
        }
        empties |= row.table().emptyRetracts;
        hasSeveral |= !row.table().equals(first);
      }
      return empties && hasSeveral;
    }

    private Read read(Row row, String tempid) {
      Table table = row.table();
      table.requireNothingNameless(row);
      Change change = table.change(row);
      @Nullable Object[] values = new Object[row.cells().length];
      Object entity = tempid;
      Column key = table.key;
      if (key != null) {
        Object value = table.required(row, key.index(), key.type());
        if (change == Change.DELETE) {
          table.value(row, key);
        }
        if (change == Change.UPDATE || change == Change.DELETE) {
          entity = List.of(key.name(), value);
        }
      }
      for (Column column : change == Change.DELETE ? List.<Column>of() : table.columns) {
        try {
          Object value = table.value(row, column);
          values[column.index()] = value;
          if (value != null && column.identifies()) {
            own.putIfAbsent(Unique.of(column.attribute(), value), entity);
          }
        } catch (RowFault fault) {
          note(fault);
        }
      }
      return new Read(row, change, entity, values);
    }

    /** Rows apply all at once, so an earlier row's value would outlive a later row's empty cell. */
    private void noteValuesEmptiedLater(List<Read> all) {
      Map<Field, Row> given = new HashMap<>();
      for (Read read : all) {
        Table table = read.row().table();
        Column keyColumn = table.key;
        if (keyColumn == null || read.change() == Change.DELETE) {
          continue;
        }
        Unique key =
            Unique.of(keyColumn.attribute(), requireNonNull(read.values()[keyColumn.index()]));
        for (Column column : table.columns) {
          Field field = new Field(key, column.attribute().id());
          Row earlier = given.get(field);
          if (earlier != null && isEmptied(read, column)) {
            note(
                table.fault(
                    read.row(),
                    column.index(),
                    "this is empty, and %s gives it a value in the same transaction. Keep only a row's last state"
                        .formatted(earlier.place())));
          } else if (read.values()[column.index()] != null
              && !column.retracts()
              && !column.isReverse()) {
            given.put(field, read.row());
          }
        }
      }
    }

    private void note(RowFault fault) {
      if (faults.size() < MOST_FAULTS) {
        faults.add(fault);
      }
    }

    private void write(Read read) {
      Table table = read.row().table();
      Object entity = read.entity();
      if (read.change() == Change.DELETE) {
        data.add(List.of("db/retractEntity", entity));
        return;
      }
      Map<String, Object> map = new HashMap<>();
      map.put("db/id", entity);
      for (Column column : table.columns) {
        Object value = value(read, column);
        if (value == null) {
          if (isEmptied(read, column)) {
            data.add(List.of("db/retract", entity, column.name()));
          }
        } else if (column.retracts()) {
          retract(read, column, value);
        } else if (read.change() == Change.INSERT && column.equals(table.key)) {
          data.add(Arrays.asList("db/cas", entity, column.name(), null, value));
        } else if (map.putIfAbsent(column.name(), value) != null) {
          data.add(Map.of("db/id", entity, column.name(), value));
        }
      }
      data.add(map);
    }

    private boolean isEmptied(Read read, Column column) {
      return read.row().table().emptyRetracts
          && read.change() != Change.INSERT
          && !column.retracts()
          && !column.isReverse()
          && asserted(read, column).isEmpty();
    }

    private void retract(Read read, Column column, Object value) {
      if (asserted(read, column).stream().noneMatch(one -> Values.compare(one, value) == 0)) {
        data.add(
            column.isReverse()
                ? List.of("db/retract", value, column.attribute().name(), read.entity())
                : List.of("db/retract", read.entity(), column.name(), value));
      }
    }

    /** Returns the values that a row asserts for a column's attribute, in any column. */
    private List<Object> asserted(Read read, Column column) {
      List<Object> values = new ArrayList<>(0);
      for (Column other : read.row().table().columns) {
        Object value =
            !other.retracts() && other.name().equals(column.name()) ? value(read, other) : null;
        if (value != null) {
          values.add(value);
        }
      }
      return values;
    }

    private @Nullable Object value(Read read, Column column) {
      Object value = read.values()[column.index()];
      Column.Named by = column.by();
      return value == null || by == null
          ? value
          : own.getOrDefault(Unique.of(by, value), List.of(by.name(), value));
    }
  }
}
