package dev.varve.sql.engine;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.varve.api.Database;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.tables.SqlNames;
import dev.varve.db.tables.TableRows;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import dev.varve.peer.FilteredConnection;
import dev.varve.sql.engine.Engine.Column;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/**
 * One of Varve's tables, or its history. Every fact comes from a scan of the viewer's database,
 * which alone decides what is hidden.
 *
 * <p>Column 0 is the entity, and the attributes follow. Then come a transaction's number, in that
 * table alone, and a history's start and end.
 */
final class StoredTable implements Source {
  private static final int FIRST_BATCH_BYTES = 1 << 10;

  /** Of all the columns together. */
  private static final int MOST_BATCH_BYTES = 1 << 20;

  private record Layout(String name, List<Attribute> attributes, List<Column> columns) {}

  private static final LoadingCache<Schema, Map<String, Layout>> LAYOUTS =
      Caffeine.newBuilder().weakKeys().maximumSize(16).build(StoredTable::layouts);

  final String name;
  final List<Column> columns;
  final List<Attribute> attributes;
  private final Run run;
  private final Database db;
  private final boolean isHistory;
  private final boolean isList;
  private final int numberColumn;

  /** For each attribute, the most by which a batch has passed its size. */
  private final AtomicLongArray largest;

  private long mostListed;
  private long batchBytes = FIRST_BATCH_BYTES;

  StoredTable(Run run, Database db, Syntax.Name name, boolean isHistory) {
    Layout layout = LAYOUTS.get(db.schema()).get(name.text());
    if (layout == null || !name.matchesStored(layout.name)) {
      throw new SqlException(
          "42P01", "relation \"%s\" does not exist at t = %d".formatted(name.text(), db.t()));
    }
    this.name = layout.name;
    this.run = run;
    this.db = isHistory ? db.history() : db;
    this.isHistory = isHistory;
    attributes = layout.attributes;
    largest = new AtomicLongArray(attributes.size());
    isList = attributes.getFirst().many();
    columns = new ArrayList<>(layout.columns);
    numberColumn = SqlNames.startsTransactions(attributes.getFirst()) ? columns.size() : -1;
    if (numberColumn > 0) {
      columns.add(new Column(SqlNames.NUMBER, SqlType.INT8));
    }
    if (isHistory) {
      for (int i = 1; i <= attributes.size(); i++) {
        Column own = columns.get(i);
        if (Stream.of(SqlNames.FROM_T, SqlNames.TO_T).anyMatch(own.name()::equalsIgnoreCase)) {
          columns.set(i, new Column(own.name() + "_" + attributes.get(i - 1).id(), own.type()));
        }
      }
      columns.add(new Column(SqlNames.FROM_T, SqlType.INT8));
      columns.add(new Column(SqlNames.TO_T, SqlType.INT8));
    }
  }

  /** Returns every table at the statement's basis. */
  static Stream<StoredTable> all(Run run) {
    Database db = run.context.db();
    return LAYOUTS.get(db.schema()).keySet().stream()
        .map(name -> new StoredTable(run, db, new Syntax.Name(name, true), false));
  }

  private static Map<String, Layout> layouts(Schema schema) {
    Map<String, Layout> layouts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    SqlNames.of(schema)
        .forEach((id, place) -> {
          Column entity = new Column(SqlNames.ID, SqlType.INT8);
          Layout layout =
              layouts.computeIfAbsent(
                  place.table(),
                  name -> new Layout(name, new ArrayList<>(), new ArrayList<>(List.of(entity))));
          Attribute attribute = schema.attributeOf(id);
          layout.attributes.add(attribute);
          layout.columns.add(new Column(place.column(), type(attribute.type())));
        });
    return layouts;
  }

  private static SqlType type(ValueType type) {
    return switch (type) {
      case STRING, KEYWORD, SYMBOL, URI, UUID, TUPLE -> SqlType.TEXT;
      case REF, LONG -> SqlType.INT8;
      case BIGDEC, BIGINT -> SqlType.NUMERIC;
      case INSTANT -> SqlType.TIMESTAMPTZ;
      case DATE -> SqlType.DATE;
      case BOOLEAN -> SqlType.BOOL;
      case DOUBLE -> SqlType.FLOAT8;
      case FLOAT -> SqlType.FLOAT4;
      case BYTES -> SqlType.BYTEA;
    };
  }

  private static Object plain(Object stored) {
    return switch (stored) {
      case Keyword keyword -> keyword.text();
      case Symbol symbol -> symbol.text();
      case BigInteger whole -> new BigDecimal(whole);
      case Bytes bytes -> bytes.toArray();
      case List<?> tuple -> Edn.print(tuple);
      default -> stored;
    };
  }

  @Override
  public int cost(int column) {
    if (column == 0 || column == numberColumn) {
      return isList || isHistory ? 4 : 1;
    } else if (column > attributes.size()) {
      return UNINDEXED;
    }
    Attribute attribute = attributes.get(column - 1);
    boolean isPlain =
        attribute.type() == ValueType.STRING
            || attribute.type() == ValueType.LONG
            || attribute.type() == ValueType.DATE;
    if (attribute.isRef()) {
      return attribute.component() || attribute.isUnique() ? 2 : 10;
    }
    return !isPlain || !attribute.indexed() ? UNINDEXED : attribute.isUnique() ? 2 : 100;
  }

  @Override
  public Iterator<Value[]> scan(BitSet used) {
    return rows(attribute -> facts(attribute, Scan.attribute(attribute.id())), used);
  }

  @Override
  public Iterator<Value[]> find(int column, Value value, BitSet used) {
    if (column == 0 || column == numberColumn) {
      return ofEntity(column == 0 ? value.getLong() : Ids.transaction(value.getLong()), used);
    }
    Attribute attribute = attributes.get(column - 1);
    Object v = Objects.requireNonNull(Carrier.unpack(columns.get(column).type(), value));
    if ((attribute.isRef() && !isId((Long) v))
        || (v instanceof LocalDate day && (day.getYear() < 0 || day.getYear() > 9999))) {
      return Collections.emptyIterator();
    }
    Iterator<Datom> holders =
        facts(
            attribute,
            attribute.isRef()
                ? Scan.refsTo((Long) v, attribute.id())
                : Scan.value(attribute.id(), v));
    if (isList) {
      return rows(_ -> holders, used);
    }
    // A history names a holder once for each time that it gained or lost the value.
    return new Iterator<>() {
      private Iterator<Value[]> rows = Collections.emptyIterator();
      private long last = Ids.NONE;

      @Override
      public boolean hasNext() {
        while (!rows.hasNext() && holders.hasNext()) {
          long e = holders.next().e();
          rows = e == last ? rows : ofEntity(e, used);
          last = e;
        }
        return rows.hasNext();
      }

      @Override
      public Value[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return rows.next();
      }
    };
  }

  private static boolean isId(long e) {
    return e >= 0 && e < Ids.LIMIT;
  }

  private Iterator<Value[]> ofEntity(long e, BitSet used) {
    if (!isId(e)) {
      return Collections.emptyIterator();
    }
    Function<Attribute, Iterator<Datom>> read = each -> facts(each, Scan.entity(e, each.id()));
    if (!isHistory && !isList) {
      // The other columns matter only if they alone give the entity a row.
      Iterator<Value[]> narrow =
          rows(
              each ->
                  used.get(attributes.indexOf(each) + 1)
                      ? read.apply(each)
                      : Collections.emptyIterator(),
              used);
      if (narrow.hasNext()) {
        return narrow;
      }
    }
    return rows(read, used);
  }

  private Iterator<Datom> facts(Attribute attribute, Scan scan) {
    return new Facts(
        run,
        () -> FilteredConnection.batches(db, scan),
        this::largerBatch,
        bytes -> countLarge(attribute, bytes));
  }

  /** A column holds a value in its row, and the next both decoded and as it is stored. */
  private void countLarge(Attribute attribute, long bytes) {
    if (bytes > FIRST_BATCH_BYTES) {
      long before = largest.getAndAccumulate(attributes.indexOf(attribute), bytes, Math::max);
      if (bytes > before) {
        run.memory.addForScan(2 * (bytes - before));
      }
    }
  }

  /** A list's history holds all of one entity's values, until it has read that entity's last. */
  private Iterator<Datom> countingListed(Iterator<Datom> changes) {
    return new Datoms.Source() {
      private long entity = Ids.NONE;
      private long listed;

      @Override
      public @Nullable Datom advance() {
        Datom change = Datoms.poll(changes);
        if (change != null) {
          long bytes = HeapSize.ofDatom(change) + 2L * Memory.ROW_BYTES;
          listed = (change.e() == entity ? listed : 0) + (change.added() ? bytes : -bytes);
          entity = change.e();
          run.memory.add(Math.max(0, listed - mostListed));
          mostListed = Math.max(listed, mostListed);
        }
        return change;
      }
    };
  }

  /** Batches grow while scans go on and memory is to spare. Each column may hold two. */
  private long largerBatch(long last) {
    long all = batchBytes * attributes.size();
    if (last == batchBytes && 2 * all <= MOST_BATCH_BYTES && run.memory.hasRoom()) {
      run.memory.add(2 * all);
      batchBytes *= 2;
    }
    return Math.clamp(2 * last, FIRST_BATCH_BYTES, batchBytes);
  }

  private Iterator<Value[]> rows(Function<Attribute, Iterator<Datom>> read, BitSet used) {
    var scans =
        attributes.stream().map(isHistory && isList ? read.andThen(this::countingListed) : read);
    TableRows rows = new TableRows(scans.toList(), isHistory, isList);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public Value[] next() {
        return values(rows.next(), used);
      }
    };
  }

  private Value[] values(TableRows.Row row, BitSet used) {
    Value[] values = new Value[columns.size()];
    Arrays.fill(values, ValueNull.INSTANCE);
    values[0] = ValueBigint.get(row.e());
    for (int column = 1; column <= attributes.size(); column++) {
      @Nullable Datom fact = row.facts()[column - 1];
      if (fact != null && used.get(column)) {
        values[column] = Carrier.pack(columns.get(column).type(), plain(fact.v()));
      }
    }
    if (numberColumn > 0 && Ids.isTransaction(row.e())) {
      values[numberColumn] = ValueBigint.get(Ids.t(row.e()));
    }
    if (isHistory) {
      values[values.length - 2] = ValueBigint.get(row.fromT());
      if (row.toT() != TableRows.OPEN) {
        values[values.length - 1] = ValueBigint.get(row.toT());
      }
    }
    return values;
  }
}
