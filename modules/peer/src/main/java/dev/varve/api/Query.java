package dev.varve.api;

import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Datalog query with its arguments and limits.
 *
 * @param query EDN text, or the data that it stands for
 * @param args one for each entry of {@code :in} except {@code $}, which is the database asked. A
 *     further source is a {@link Database} or a list of tuples. Rules and pull patterns are EDN
 *     text or data
 * @param limit the most rows in a page
 * @param cursor the {@link QueryResult#next} of the page before, or null
 * @param maxBytes the most memory that the query may hold while it runs
 */
public record Query(
    Object query,
    List<?> args,
    long limit,
    @Nullable String cursor,
    Duration timeout,
    long maxBytes) {
  public static final long DEFAULT_MAX_BYTES = 64L << 20;

  public Query {
    if (limit < 1 || maxBytes < 1) {
      throw VarveException.invalid((limit < 1 ? "limit" : "maxBytes") + " must be at least 1");
    }
  }

  public static Query of(Object query, Object... args) {
    return new Query(
        query, Arrays.asList(args), Long.MAX_VALUE, null, Basis.DEFAULT_TIMEOUT, DEFAULT_MAX_BYTES);
  }

  public Query page(long rows, @Nullable String after) {
    return new Query(query, args, rows, after, timeout, maxBytes);
  }

  public Query within(Duration newTimeout) {
    return new Query(query, args, limit, cursor, newTimeout, maxBytes);
  }

  public Query withMaxBytes(long bytes) {
    return new Query(query, args, limit, cursor, timeout, bytes);
  }
}
