package dev.varve.api;

import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.Viewer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The database as of one transaction: an immutable value that gives the same answers on every peer,
 * forever. Thread-safe. A method blocks while it fetches what is not cached, and fails with {@code
 * TIMEOUT} if that outlasts {@link #within its limit}.
 *
 * <p>An entity is given as an id, an ident (a keyword, or a string that starts with a colon) or a
 * lookup ref: a list of a unique attribute and its value. An attribute is a keyword or a string.
 *
 * <p>A transaction is given as a {@link Bookmark}, or by its number or its entity. Those count as
 * coming from the database that this value's {@link Basis} named, if it named one.
 */
public interface Database {
  /** Returns the last transaction that this value includes. */
  long t();

  /**
   * Returns {@link #t} in the form to keep, or to hand to another process. A speculation has none.
   */
  Bookmark bookmark();

  /** Returns the attributes and idents as of {@link #t}. */
  Schema schema();

  /** Returns the database as of a transaction. One beyond this value is invalid. */
  Database asOf(long t);

  Database asOf(Bookmark bookmark);

  /**
   * Returns the database as of an instant. One that this value has not settled is not ready, and
   * one at which a transaction beyond this value had been saved is invalid.
   */
  Database asOf(Instant instant);

  /**
   * Returns this value with another time limit than {@link Basis#DEFAULT_TIMEOUT}. That holds for
   * each read of it and of what comes from it, and for each step of an iterator. A query has its
   * own.
   */
  Database within(Duration limit);

  /**
   * Returns what one user may see of this value, by the newest policy that the peer has now. See
   * {@link Connection#as}, which covers writes too.
   */
  Database as(Viewer viewer);

  /** Tells whether a policy applies to this view, whether or not it hides anything. */
  boolean isFiltered();

  /**
   * Returns a view whose {@link #datoms} are every assertion and retraction. It cannot pull, and a
   * lookup ref whose value has had several holders is invalid in it.
   */
  Database history();

  /**
   * Returns a view with only the facts added after a transaction. One that the peer had not reached
   * when it gave this value is not ready: ask for it with {@link Basis#atLeast}. A view of such a
   * view is never wider, and its history and diffs start no earlier.
   */
  Database since(long t);

  Database since(Bookmark bookmark);

  /**
   * Reads an entity as a tree of maps and lists. A map's {@code get} also takes a key as a string.
   *
   * @param pattern Datomic's pull grammar, as EDN text or as lists and maps
   * @return null if the entity has no facts
   */
  @Nullable Map<Keyword, Object> pull(Object pattern, Object entity);

  /**
   * Reads an entity as a record, whose components say what to pull. See {@link Records}.
   *
   * @return null if the entity has no facts
   */
  <R extends Record> @Nullable R pull(Class<R> type, Object entity);

  /** Pulls several entities, fetching them together. */
  List<@Nullable Map<Keyword, Object>> pullMany(Object pattern, List<?> entities);

  /** Returns an entity, or null if it has no facts. */
  @Nullable Entity entity(Object entity);

  /** Streams an index, narrowed by its leading components in the order that its name spells. */
  Iterable<Fact> datoms(Index index, Object... components);

  /**
   * Streams an attribute's facts by value, from {@code start} up to but not including {@code end}.
   */
  Iterable<Fact> indexRange(Object attribute, @Nullable Object start, @Nullable Object end);

  /** Lists who changed what in an entity, up to {@link #t}. */
  HistoryRequest.Page history(HistoryRequest request);

  /**
   * Returns the net change in an entity and its components between an earlier value and this one. A
   * value that is no part of this one's past, such as another speculation, is invalid.
   */
  Diff diff(Object entity, Database earlier);

  /** Runs a Datalog query in which {@code $} is this value. */
  QueryResult query(Query query);

  /**
   * Runs a query whose answer may be larger than memory, to be iterated once, by one thread. It
   * holds a part of the rows at a time and runs again for each, with fresh limits. It has no
   * cursor.
   */
  QueryResult stream(Query query);

  /** Runs a query with the default limits, and returns its {@link QueryResult#value}. */
  default @Nullable Object query(String edn, Object... args) {
    return query(Query.of(edn, args)).value();
  }

  /** Runs a query with the default limits, and reads each row as a record. See {@link Records}. */
  <R extends Record> List<R> query(Class<R> type, String edn, Object... args);

  /**
   * Applies a transaction to this value without saving it. Nobody else sees the outcome.
   * Transaction functions and checks must be on this process's class path. If this value already
   * has the request's key, it stays as it is, and the reply is the first one or a conflict.
   */
  Speculation with(TxRequest request);

  /** The value after a transaction that was not saved, and the reply that it would have had. */
  record Speculation(Database after, TxResult result) {}
}
