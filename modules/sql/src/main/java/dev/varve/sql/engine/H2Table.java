package dev.varve.sql.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.h2.command.query.AllColumnsForPlan;
import org.h2.engine.SessionLocal;
import org.h2.index.Cursor;
import org.h2.index.Index;
import org.h2.index.IndexCondition;
import org.h2.index.VirtualTableIndex;
import org.h2.result.Row;
import org.h2.result.SearchRow;
import org.h2.result.SortOrder;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.TableFilter;
import org.h2.table.VirtualTable;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** A relation as H2 sees it: a table with a hash index on each of its keys. */
final class H2Table extends VirtualTable {
  /** Varve does not count rows, so every table is taken to be as large as any other. */
  private static final long ROWS = 100_000;

  private final Relation relation;
  private final List<Index> indexes = new ArrayList<>();

  H2Table(SessionLocal session, Relation relation) {
    super(session.getDatabase().getMainSchema(), 0, relation.name);
    this.relation = relation;
    setColumns(
        IntStream.range(0, relation.types.size())
            .mapToObj(i -> new Column("C" + i, Carrier.of(relation.types.get(i)).info))
            .toArray(Column[]::new));
    indexes.add(new Path(this, new int[0]));
    // H2 tells an index the equalities on all its columns, and an IN on its first alone.
    relation.keys.stream()
        .mapToObj(first ->
            IntStream.concat(IntStream.of(first), relation.keys.stream().filter(c -> c != first)))
        .forEach(columns -> indexes.add(new Path(this, columns.toArray())));
  }

  @Override
  public Index getScanIndex(SessionLocal session) {
    return indexes.getFirst();
  }

  @Override
  public List<Index> getIndexes() {
    return indexes;
  }

  @Override
  public long getMaxDataModificationId() {
    return 0;
  }

  /** Otherwise H2 would run a subquery again for each row. */
  @Override
  public boolean isDeterministic() {
    return relation.imports.isEmpty();
  }

  @Override
  public boolean canGetRowCount(SessionLocal session) {
    return false;
  }

  @Override
  public long getRowCount(SessionLocal session) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getRowCountApproximation(SessionLocal session) {
    return ROWS;
  }

  @Override
  public void removeChildrenAndResources(SessionLocal session) {}

  private static final class Path extends VirtualTableIndex {
    private final Relation relation;
    private final int[] keys;

    Path(H2Table table, int[] keys) {
      super(
          table,
          table.getName() + "_" + table.indexes.size(),
          IndexColumn.wrap(Arrays.stream(keys).mapToObj(table::getColumn).toArray(Column[]::new)));
      relation = table.relation;
      this.keys = keys;
    }

    /** Otherwise H2 would take its rows to be sorted. */
    @Override
    public @Nullable String getCreateSQL() {
      return null;
    }

    @Override
    public boolean canScan() {
      return keys.length == 0;
    }

    @Override
    public double getCost(
        SessionLocal session,
        int @Nullable [] masks,
        TableFilter[] filters,
        int filter,
        SortOrder order,
        AllColumnsForPlan columns,
        boolean isSelect) {
      // H2 may try thousands of orders of the tables, each over every condition.
      relation.run.check();
      if (keys.length == 0) {
        return ROWS;
      }
      boolean isGiven = masks != null && (masks[keys[0]] & IndexCondition.EQUALITY) != 0;
      return isGiven ? relation.source.cost(keys[0]) : Long.MAX_VALUE;
    }

    @Override
    public Cursor find(
        SessionLocal session,
        @Nullable SearchRow first,
        @Nullable SearchRow last,
        boolean reverse) {
      @Nullable Value[] wanted = new Value[relation.types.size()];
      for (int key : keys) {
        Value value = first == null || last == null ? null : first.getValue(key);
        wanted[key] =
            value != null && last != null && value.equals(last.getValue(key)) ? value : null;
      }
      Iterator<Value[]> rows = relation.find(wanted);
      return new Cursor() {
        private @Nullable Row row;

        @Override
        public boolean next() {
          row = rows.hasNext() ? Row.get(relation.visit(rows.next()), 0) : null;
          return row != null;
        }

        @Override
        public Row get() {
          return Objects.requireNonNull(row);
        }

        @Override
        public SearchRow getSearchRow() {
          return get();
        }

        @Override
        public boolean previous() {
          throw new UnsupportedOperationException();
        }
      };
    }
  }
}
