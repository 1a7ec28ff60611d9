package dev.varve.db.tables;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Merges one scan for each column of a table into rows, in the order of their entities. It holds
 * one entity's present values at most. For one thread.
 */
public final class TableRows implements Iterator<TableRows.Row> {
  /** The end of a row that still holds when the scans end. */
  public static final long OPEN = Long.MAX_VALUE;

  /**
   * A history's row holds from {@code fromT} up to but not including {@code toT}.
   *
   * @param facts each column's, or null where it has no value
   */
  public record Row(long e, @Nullable Datom[] facts, long fromT, long toT) {}

  private final List<Iterator<Datom>> scans;
  private final boolean isHistory;
  private final boolean isList;
  private final boolean blanksSeveral;
  private final @Nullable Datom[] heads;
  private final Queue<Row> due = new ArrayDeque<>();

  // The entity whose history is being read, and its values so far.
  private long entity = Ids.NONE;
  private long fromT;
  private final @Nullable Datom[] held;
  private final Map<Object, Datom> listed = new LinkedHashMap<>();

  /** The values of each column that has several, from when its attribute had many. */
  private final Map<Integer, Map<Object, Datom>> several = new HashMap<>();

  /**
   * Each scan is of one attribute, in the order of AEVT.
   *
   * @param isHistory whether the scans have every assertion and retraction
   * @param isList whether the table is of one attribute with many values
   */
  public TableRows(List<Iterator<Datom>> scans, boolean isHistory, boolean isList) {
    this(scans, isHistory, isList, false);
  }

  /**
   * Reads a history for a caller that has another place for the values of an attribute that once
   * had many. A column is null while it has several, where other histories are refused.
   */
  public static TableRows historyBesideLists(List<Iterator<Datom>> scans, boolean isList) {
    return new TableRows(scans, true, isList, true);
  }

  private TableRows(
      List<Iterator<Datom>> scans, boolean isHistory, boolean isList, boolean blanksSeveral) {
    this.blanksSeveral = blanksSeveral;
    this.scans = scans;
    this.isHistory = isHistory;
    this.isList = isList;
    heads = new Datom[scans.size()];
    held = new Datom[scans.size()];
    for (int column = 0; column < heads.length; column++) {
      advance(column);
    }
  }

  @Override
  public boolean hasNext() {
    while (due.isEmpty()) {
      Datom first = first();
      if (entity != Ids.NONE && (first == null || first.e() != entity)) {
        endEntity();
      } else if (first == null) {
        return false;
      } else if (!isHistory) {
        readState(first.e());
      } else if (isList) {
        changeList(first);
      } else {
        changeRow(first.e(), first.t());
      }
    }
    return true;
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return due.remove();
  }

  private @Nullable Datom first() {
    Datom first = null;
    for (Datom head : heads) {
      if (head != null
          && (first == null
              || head.e() < first.e()
              || (head.e() == first.e() && head.t() < first.t()))) {
        first = head;
      }
    }
    return first;
  }

  private void advance(int column) {
    Iterator<Datom> scan = scans.get(column);
    heads[column] = scan.hasNext() ? scan.next() : null;
  }

  private void readState(long e) {
    @Nullable Datom[] facts = new Datom[heads.length];
    for (int column = 0; column < heads.length; column++) {
      Datom head = heads[column];
      if (head != null && head.e() == e) {
        facts[column] = head;
        advance(column);
      }
    }
    due.add(new Row(e, facts, 0, OPEN));
  }

  private void changeList(Datom change) {
    entity = change.e();
    if (change.added()) {
      listed.put(Values.key(change.v()), change);
    } else {
      Datom ended = listed.remove(Values.key(change.v()));
      if (ended != null) {
        due.add(new Row(entity, new Datom[] {ended}, ended.t(), change.t()));
      }
    }
    advance(0);
  }

  private void changeRow(long e, long t) {
    entity = e;
    endRow(t);
    fromT = t;
    for (int column = 0; column < heads.length; column++) {
      for (Datom change = heads[column];
          change != null && change.e() == e && change.t() == t;
          change = heads[column]) {
        changeColumn(column, change);
        advance(column);
      }
    }
  }

  /** A transaction's retractions come before its assertions. */
  private void changeColumn(int column, Datom change) {
    Datom sole = held[column];
    if (change.added() && sole != null) {
      if (!blanksSeveral) {
        throw VarveException.invalid(
            "entity %d had several values of attribute %d at t = %d, which one column of a history cannot hold. Read it as of a moment"
                .formatted(change.e(), change.a(), change.t()));
      }
      several.put(column, new HashMap<>(Map.of(Values.key(sole.v()), sole)));
    }
    Map<Object, Datom> values = several.get(column);
    if (values == null) {
      held[column] = change.added() ? change : null;
      return;
    }
    values.compute(Values.key(change.v()), (key, old) -> change.added() ? change : null);
    held[column] = null;
    if (values.size() == 1) {
      held[column] = values.values().iterator().next();
      several.remove(column);
    }
  }

  private void endRow(long toT) {
    if (!several.isEmpty() || Arrays.stream(held).anyMatch(Objects::nonNull)) {
      due.add(new Row(entity, held.clone(), fromT, toT));
    }
  }

  private void endEntity() {
    endRow(OPEN);
    listed.values().forEach(fact -> due.add(new Row(entity, new Datom[] {fact}, fact.t(), OPEN)));
    Arrays.fill(held, null);
    listed.clear();
    several.clear();
    entity = Ids.NONE;
  }
}
