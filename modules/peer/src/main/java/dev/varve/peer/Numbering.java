package dev.varve.peer;

import dev.varve.api.Bookmark;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much of the history a request may touch, from the database that it names. Past a
 * fork, transaction numbers and entity ids may have been given twice: by an ancestor, and by this
 * database. So only a request that names this one may write, or read past a fork. One that names
 * none counts as the first ancestor's.
 *
 * <p>What a request holds plays no part, since any number in it may be an id or an amount.
 */
public final class Numbering {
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
  private final @Nullable UUID configured;
  private final BooleanSupplier isPresent;

  /** Oldest first. */
  final List<DatabaseInfo.Fork> forks;

  /**
   * Takes the identity in the application's settings, if it has one, and refuses any but this
   * database's.
   */
  public Numbering(DatabaseInfo database, @Nullable UUID configured) {
    this(database, configured, () -> true);
  }

  /** Also takes a way to find out, which may block, that no recovery has replaced the database. */
  Numbering(DatabaseInfo database, @Nullable UUID configured, BooleanSupplier isPresent) {
    this.isPresent = isPresent;
    this.database = database;
    this.configured = configured;
    this.forks = database.forks();
    if (configured != null) {
      requireOwn(configured);
    }
  }

  /** Returns the database that a call names: the one that it gives, or else the configured one. */
  @Nullable UUID named(@Nullable UUID given) {
    return given != null ? given : configured;
  }

  /** Returns the newest identity that a caller has shown that it knows, in a call or a setting. */
  @Nullable UUID known(@Nullable UUID given) {
    return configured != null ? configured : given;
  }

  /**
   * Returns the identity for a caller's bookmarks. A bookmark names a database when it comes back,
   * so it never holds a newer one than the caller knows.
   */
  UUID forBookmarks(@Nullable UUID given) {
    DatabaseInfo.Fork fork = forkFrom(known(given));
    return fork == null ? database.id() : fork.parent();
  }

  /** Returns a number of this database's, for the peer's own use. */
  Bookmark own(long t) {
    return new Bookmark(database.id(), t);
  }

  /** Refuses a write, or a read with no end, unless it is meant for this database. */
  public void requireOwn(@Nullable UUID named) {
    DatabaseInfo.Fork fork = forkFrom(named);
    if (fork != null) {
      throw refusal(named, fork);
    }
  }

  /** Returns the number of a transaction that a caller gave by its number or its entity. */
  public long checked(long transaction, @Nullable UUID named) {
    long t = Ids.number(transaction);
    DatabaseInfo.Fork fork = forkFrom(named);
    if (fork != null && t > fork.t()) {
      throw refusal(named, fork);
    }
    return t;
  }

  long checked(Bookmark bookmark) {
    return checked(bookmark.t(), bookmark.database());
  }

  /** Returns a write as it is sent. */
  TxRequest checked(TxRequest request, @Nullable UUID given) {
    requireOwn(named(given));
    return withoutBookmarks(request);
  }

  /** Returns an import as it is sent. */
  Import checked(Import job) {
    UnaryOperator<ImportItem> check = importCheck();
    Iterable<ImportItem> checked =
        () ->
            new Iterator<>() {
              private final Iterator<? extends ImportItem> items = job.items().iterator();

              @Override
              public boolean hasNext() {
                return items.hasNext();
              }

              @Override
              public ImportItem next() {
                return check.apply(items.next());
              }
            };
    return new Import(job.name(), checked, job.from(), job.listener(), job.ordered());
  }

  UnaryOperator<ImportItem> importCheck() {
    requireOwn(configured);
    return item -> new Checked(item, this::withoutBookmarks);
  }

  public void checkDate(Instant date, @Nullable UUID named) {
    DatabaseInfo.Fork fork = forkFrom(named);
    if (fork != null && Instants.toMicros(date) > fork.settledMicros()) {
      throw refusal(named, fork);
    }
  }

  /** Checks the bookmarks in a request's guards, and puts their numbers in their place. */
  private TxRequest withoutBookmarks(TxRequest request) {
    return request.withEachUnchangedSince(
        given -> given instanceof Bookmark bookmark ? (Object) checked(bookmark) : given);
  }

  /** A cursor holds a basis, so a forked database signs its own with its identity. */
  String cursor(String bare) {
    return forks.isEmpty() ? bare : bare + "@" + database.id();
  }

  /** Returns where this history left the named one, or null if they are the same. */
  private DatabaseInfo.@Nullable Fork forkFrom(@Nullable UUID named) {
    if (named == null) {
      return forks.isEmpty() ? null : forks.getFirst();
    }
    if (named.equals(database.id())) {
      return null;
    }
    DatabaseInfo.Fork fork = database.forkFrom(named);
    if (fork == null) {
      String mismatch =
          "db: the request is for database " + named + ", and this is " + database.id();
      throw isPresent.getAsBoolean()
          ? VarveException.invalid(mismatch)
          : new VarveException(
              ErrorCode.UNAVAILABLE,
              mismatch + ", unless this peer has missed a recovery: try again");
    }
    return fork;
  }

  private VarveException refusal(@Nullable UUID named, DatabaseInfo.Fork fork) {
    String cause =
        named == null
            ? "this database was restored or recovered, so a request must name it, unless it only reads as of transaction %d or earlier"
                .formatted(fork.t())
            : "database %s was restored or recovered as this one, which shares its history only up to transaction %d"
                .formatted(named, fork.t());
    return new VarveException(
        ErrorCode.LOST_HISTORY,
        cause
            + ". Discard the ids and numbers that the old database gave after that. Then name database "
            + database.id()
            + ": with \"db\" over HTTP, with --db or VARVE_DB for a command, or in Varve.connect or Embedded.open");
  }
}
