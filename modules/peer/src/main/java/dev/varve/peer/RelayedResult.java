package dev.varve.peer;

import dev.varve.api.QueryResult;
import dev.varve.feed.QueryProtocol.Answered;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** An answer that a relay found. What few callers want of it is worked out when they ask. */
final class RelayedResult implements QueryResult {
  /** What it takes another call, or the engine, to tell. */
  interface Details {
    List<String> plan();

    BiPredicate<Integer, List<Integer>> entityColumns();
  }

  private final Answered answer;
  private final List<@Nullable Object> items;
  private final @Nullable String next;
  private final Details details;
  private volatile @Nullable BiPredicate<Integer, List<Integer>> entityColumns;

  RelayedResult(
      Answered answer, List<@Nullable Object> items, @Nullable String next, Details details) {
    this.answer = answer;
    this.items = Collections.<@Nullable Object>unmodifiableList(items);
    this.next = next;
    this.details = details;
  }

  @Override
  public long t() {
    return answer.t();
  }

  @Override
  public boolean isSingle() {
    return answer.isSingle();
  }

  @Override
  public boolean hasRows() {
    return answer.hasRows();
  }

  @Override
  public List<String> columns() {
    return answer.columns();
  }

  @Override
  public boolean holdsEntities(int column, List<Integer> indexes) {
    BiPredicate<Integer, List<Integer>> known =
        Objects.requireNonNullElseGet(entityColumns, details::entityColumns);
    entityColumns = known;
    return known.test(column, indexes);
  }

  @Override
  public @Nullable Object value() {
    return !isSingle() ? items : items.isEmpty() ? null : items.getFirst();
  }

  @Override
  public @Nullable String next() {
    return next;
  }

  @Override
  public List<String> plan() {
    return details.plan();
  }

  @Override
  public void close() {}

  @Override
  public Iterator<@Nullable Object> iterator() {
    return items.iterator();
  }
}
