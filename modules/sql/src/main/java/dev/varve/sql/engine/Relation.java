package dev.varve.sql.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterators;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One mention of a table in a query. H2 joins only by looking rows up, so this turns many look-ups
 * into a hash join.
 *
 * <p>No table's size is known. So once look-ups are many, each also reads a few rows of a scan into
 * a hash table, which serves the rest when it is whole. That costs at most about twice what the
 * better of the two ways would. A table that outgrows the memory to spare is dropped. Repeated
 * scans are served likewise, as look-ups of no column.
 */
final class Relation {
  private static final int COLUMN_BYTES = 512;
  private static final int FREE_LOOK_UPS = 100;
  private static final int ROWS_PER_LOOK_UP = 16;

  /** H2's indexes take memory by the square of their number. */
  private static final int MAX_KEYS = 16;

  final String name;
  final List<SqlType> types = new ArrayList<>();
  final BitSet used = new BitSet();

  /** The columns that the query equates with something. */
  final BitSet keys = new BitSet();

  /** The outer query's values that its rows depend on. With any, no scan may serve for another. */
  List<Term> imports = List.of();

  final Run run;
  final Source source;
  private final Map<BitSet, Hashed> hashed = new HashMap<>();
  private Value[] current = {};

  Relation(Run run, String name, List<SqlType> types, Source source) {
    this.run = run;
    this.name = name;
    types.forEach(this::addColumn);
    this.source = source;
  }

  /** Returns a query of all its columns, as some types. */
  String query(List<SqlType> wanted) {
    List<Term> all = IntStream.range(0, types.size()).mapToObj(this::column).toList();
    return "SELECT " + Expressions.join(run.casts.cast(all, wanted), ", ") + " FROM " + name;
  }

  Term column(int index) {
    used.set(index);
    return new Term(name + ".C" + index, types.get(index));
  }

  /** Returns its index. */
  int addColumn(SqlType type) {
    run.memory.add(COLUMN_BYTES);
    types.add(type);
    return types.size() - 1;
  }

  /** Returns which of these columns a term is, or -1. */
  int columnOf(Term term) {
    String prefix = name + ".C";
    return term.sql().startsWith(prefix)
        ? Integer.parseInt(term.sql().substring(prefix.length()))
        : -1;
  }

  /** Lets H2 look rows up by a term, if that is one of these columns, and costs no more. */
  boolean offerKey(Term term, int mostCost) {
    int column = columnOf(term);
    if (column >= 0 && source.cost(column) <= mostCost && keys.cardinality() < MAX_KEYS) {
      keys.set(column);
    }
    return column >= 0 && source.cost(column) <= mostCost;
  }

  /** Notes the row that H2 is about to read. */
  Value[] visit(Value[] row) {
    run.check();
    current = row;
    return row;
  }

  long currentBytes() {
    return Memory.bytes(current);
  }

  /** Returns exactly the rows that have the given values. NULL equals none. */
  Iterator<Value[]> find(@Nullable Value[] wanted) {
    run.check();
    BitSet given = new BitSet();
    int best = -1;
    for (int column = 0; column < wanted.length; column++) {
      Value value = wanted[column];
      if (value != null) {
        if (Run.isNull(value)) {
          return Collections.emptyIterator();
        }
        given.set(column);
        best = best < 0 || source.cost(column) < source.cost(best) ? column : best;
      }
    }

    Value indexed = best >= 0 && source.cost(best) < Source.UNINDEXED ? wanted[best] : null;
    List<@Nullable Object> key = key(given, wanted);
    Hashed table = hashed.computeIfAbsent(given, Hashed::new);
    if (imports.isEmpty() && table.grow(indexed != null)) {
      return table.rows.getOrDefault(key, List.of()).iterator();
    }
    if (given.isEmpty()) {
      return source.scan(used);
    }
    Iterator<Value[]> some = indexed == null ? source.scan(used) : source.find(best, indexed, used);
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(some, 0), false)
        .filter(row -> key(given, row).equals(key))
        .iterator();
  }

  private List<@Nullable Object> key(BitSet given, @Nullable Value[] row) {
    run.check();
    List<@Nullable Object> key = new ArrayList<>(given.cardinality());
    for (int column = given.nextSetBit(0); column >= 0; column = given.nextSetBit(column + 1)) {
      key.add(Carrier.key(types.get(column), Objects.requireNonNull(row[column])));
    }
    return key;
  }

  private final class Hashed {
    private final BitSet given;
    private Map<List<@Nullable Object>, List<Value[]>> rows = new HashMap<>();
    private @Nullable Iterator<Value[]> scan;
    private boolean isDropped;
    private long lookUps;
    private long bytes;

    Hashed(BitSet given) {
      this.given = given;
    }

    /** Counts a look-up, and tells whether the table is whole. */
    boolean grow(boolean hasIndex) {
      if (isDropped || ++lookUps <= (hasIndex ? FREE_LOOK_UPS : 1)) {
        return false;
      }
      Iterator<Value[]> rest = scan == null ? source.scan(used) : scan;
      scan = rest;
      for (int read = 0; rest.hasNext(); read++) {
        if (hasIndex && read == ROWS_PER_LOOK_UP) {
          return false;
        } else if ((hasIndex || given.isEmpty()) && !run.memory.hasRoom()) {
          isDropped = true;
          rows = Map.of();
          scan = null;
          run.memory.add(-bytes);
          return false;
        }
        Value[] row = rest.next();
        List<Value[]> alike = rows.computeIfAbsent(key(given, row), _ -> new ArrayList<>(1));
        long more = Memory.bytes(row) + (alike.isEmpty() ? 2 * Memory.ROW_BYTES : 0);
        alike.add(row);
        bytes += more;
        run.memory.add(more);
      }
      scan = Collections.emptyIterator();
      return true;
    }
  }
}
