package dev.varve.peer;

import dev.varve.api.Bookmark;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Query;
import dev.varve.index.root.ParentEnd;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.Datalog;
import dev.varve.query.GivenNumbers;
import dev.varve.query.Watch;
import dev.varve.tx.Doubt;
import dev.varve.tx.NamedIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a caller's transaction number unless it surely means the transaction that has it here.
 * After a restore, the numbers past the fork were given twice: by the parent, and by this database.
 * So may the ids of entities that were created with an ident since.
 */
public final class Numbering {
  /** A number further than this past a fork is a value of the caller's, and no transaction. */
  private static final long MOST_LOST = 1L << 34;

  private record Checked(ImportItem item, UnaryOperator<TxRequest> check) implements ImportItem {
    @Override
    public TxRequest request() {
      return check.apply(item.request());
    }

    @Override
    public String place(long number) {
      return item.place(number);
    }

    @Override
    public int bytes() {
      return item.bytes();
    }
  }

  private final DatabaseInfo database;
  private final LongSupplier fetchParentEnd;
  private final Supplier<Schema> schema;
  private volatile long parentEnd = ParentEnd.UNKNOWN;
  private volatile boolean hasFetchedParentEnd;

  /**
   * Takes ways to read the {@link ParentEnd} and the newest schema, which only a restored database
   * uses.
   */
  public Numbering(DatabaseInfo database, LongSupplier fetchParentEnd, Supplier<Schema> schema) {
    this.schema = schema;
    this.database = database;
    this.fetchParentEnd = fetchParentEnd;
  }

  Bookmark bookmark(long t) {
    return new Bookmark(database.id(), t);
  }

  /**
   * Returns the number of a transaction that a caller gave by its number or its entity.
   *
   * @param from the database that the caller has it from, if the caller said
   */
  long checked(long transaction, @Nullable UUID from) {
    long t = Ids.number(transaction);
    boolean possible = Ids.isPossible(t);
    if (from == null) {
      if (possible && !database.forks().isEmpty()) {
        checkBare(t, database.forks().getFirst());
      }
    } else if (!from.equals(database.id())) {
      DatabaseInfo.Fork fork = forkFrom(from);
      if (possible && t > fork.t()) {
        throw lostPast(fork);
      }
    }
    return t;
  }

  long checked(Bookmark bookmark) {
    return checked(bookmark.t(), bookmark.database());
  }

  /** Refuses the size of a checkpoint that is not of this log, if a parent may have signed it. */
  void checkForeign(long size) {
    DatabaseInfo.Fork first = database.forks().getFirst();
    if (size > first.t() && size <= parentEnd()) {
      throw lostPast(first);
    }
  }

  /** Returns an import whose transactions are each checked as a write is, when they are made. */
  public Import checked(Import job, @Nullable UUID from) {
    checkOwn(from);
    Iterator<ImportItem> items =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return job.items().hasNext();
          }

          @Override
          public ImportItem next() {
            return new Checked(job.items().next(), request -> checked(request, from));
          }
        };
    return new Import(job.name(), items, job.from(), job.listener(), job.ordered());
  }

  /** A write may hold entity ids, which mean nothing in another database, a parent included. */
  private void checkOwn(@Nullable UUID from) {
    if (from != null && !from.equals(database.id())) {
      boolean parent = database.forkFrom(from) != null;
      throw new VarveException(
          parent ? ErrorCode.LOST_HISTORY : ErrorCode.INVALID,
          "db: this is database "
              + database.id()
              + (parent ? ", restored from " : ", not ")
              + from);
    }
  }

  /** Checks the transactions that a write names, and returns it with bookmarks as numbers. */
  TxRequest checked(TxRequest request, @Nullable UUID from) {
    checkOwn(from);
    checkNamed(from, true, ids -> ids.operations(request.data()));
    return withDoubt(withCheckedTransactions(request, from), from);
  }

  /** As for a write, but a speculation is a read, and may start from an ancestor's past. */
  TxRequest checkedSpeculation(TxRequest request, @Nullable UUID from) {
    checkNamed(from, ids -> ids.operations(request.data()));
    return withDoubt(withCheckedTransactions(request, from), from);
  }

  /** Leaves the arguments of functions to be checked where they run. */
  private TxRequest withDoubt(TxRequest request, @Nullable UUID from) {
    if (from != null || database.forks().isEmpty() || !Doubt.concerns(request)) {
      return request;
    }
    // An end that is unknown errs towards refusing, and is not worth a read for every write.
    long end = hasFetchedParentEnd ? parentEnd : parentEnd();
    long forkT = database.forks().getFirst().t();
    return end > forkT ? new Doubt(forkT, end).on(request) : request;
  }

  private TxRequest withCheckedTransactions(TxRequest request, @Nullable UUID from) {
    checkEntities(request.data(), from);
    return request.withEachUnchangedSince(given ->
        switch (given) {
          case Bookmark bookmark -> checked(bookmark);
          case Number number -> {
            checked(number.longValue(), from);
            yield number;
          }
          default -> given;
        });
  }

  /** Checks an entity that a read starts from. */
  void checkEntity(@Nullable Object given, @Nullable UUID from) {
    checkEntities(given, from);
    checkNamed(from, ids -> ids.entity(given));
  }

  /** Checks the ids of entities with idents that a search finds in a read's request. */
  void checkNamed(@Nullable UUID from, Consumer<NamedIds> search) {
    checkNamed(from, false, search);
  }

  /** With an ancestor's identity a call reaches only the past that both share. */
  private void checkNamed(@Nullable UUID from, boolean writing, Consumer<NamedIds> search) {
    if (from != null || database.forks().isEmpty()) {
      return;
    }
    long forkT = database.forks().getFirst().t();
    search.accept(
        new NamedIds(
            schema.get(), forkT, writing, e -> new Doubt(forkT, parentEnd()).checkNamed(e)));
  }

  /** Checks the transactions that a caller's data names by their entities. */
  void checkEntities(@Nullable Object given, @Nullable UUID from) {
    if (database.forks().isEmpty() || database.id().equals(from)) {
      return;
    }
    switch (given) {
      case Number number -> {
        long e = number.longValue();
        if (Ids.isTransaction(e) && Ids.t(e) - database.forks().getFirst().t() < MOST_LOST) {
          checked(e, from);
        }
      }
      case Collection<?> items -> items.forEach(item -> checkEntities(item, from));
      case Object[] items -> checkEntities(Arrays.asList(items), from);
      case Map<?, ?> map -> checkEntities(List.of(map.keySet(), map.values()), from);
      case null, default -> {}
    }
  }

  /** As {@link #checkEntities}, for a range that leaves out its end. */
  void checkRange(@Nullable Object start, @Nullable Object end, @Nullable UUID from) {
    checkEntities(start, from);
    checkEntities(end instanceof Number after ? Long.valueOf(after.longValue() - 1) : end, from);
  }

  /**
   * As {@link #checkEntities}, for a query and its rules, which may be text, and for the numbers
   * that it takes for transactions. Returns a watch that checks those which it computes.
   */
  Watch checkQuery(Query query, @Nullable UUID from) {
    if (database.forks().isEmpty() || database.id().equals(from)) {
      return Watch.NONE;
    }
    List<String> inputs = Datalog.readInputs(query.query());
    List<@Nullable Object> arguments = new ArrayList<>(query.args());
    if (arguments.size() < inputs.size() && inputs.contains("$")) {
      arguments.add(Math.min(inputs.indexOf("$"), arguments.size()), null);
    }
    if (arguments.size() != inputs.size()) {
      return Watch.NONE; // Running it says so.
    }
    GivenNumbers given = GivenNumbers.in(query.query(), arguments);
    checkEntities(given.transactions(), from);
    checkNamed(from, ids -> given.entities(ids.schema()).forEach(ids::possible));
    checkEntities(arguments, from);
    checkEntities(read(query.query()), from);
    if (inputs.contains("%")) {
      checkEntities(read(arguments.get(inputs.indexOf("%"))), from);
    }
    return given.watch(
        schema.get(),
        value -> checkEntities(value, from),
        value -> checkNamed(from, ids -> ids.possible(value)));
  }

  private static @Nullable Object read(@Nullable Object textOrData) {
    return textOrData instanceof String edn ? Edn.parseAll(edn) : textOrData;
  }

  /** Returns where this history left an ancestor's, and refuses any other database. */
  DatabaseInfo.Fork forkFrom(UUID ancestor) {
    DatabaseInfo.Fork fork = database.forkFrom(ancestor);
    if (fork == null) {
      throw VarveException.invalid(
          "the request is for database " + ancestor + ", and this is " + database.id());
    }
    return fork;
  }

  VarveException lostPast(DatabaseInfo.Fork fork) {
    return new VarveException(
        ErrorCode.LOST_HISTORY,
        "database %s was restored as %s, which shares its history only up to transaction %d"
            .formatted(fork.parent(), database.id(), fork.t()));
  }

  /** A cursor holds a basis, so a restored database signs its own with its identity. */
  String cursor(String bare) {
    return database.forks().isEmpty() ? bare : bare + "@" + database.id();
  }

  private long parentEnd() {
    if (parentEnd == ParentEnd.UNKNOWN) {
      parentEnd = fetchParentEnd.getAsLong();
      hasFetchedParentEnd = true;
    }
    return parentEnd;
  }

  private void checkBare(long t, DatabaseInfo.Fork first) {
    if (t > first.t()) {
      new Doubt(first.t(), parentEnd()).checkTransaction(t);
    }
  }
}
