package dev.varve.extract;

import dev.varve.api.Bookmark;
import dev.varve.audit.source.StoredSnapshot;
import dev.varve.db.Db;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.db.rights.RightsSchema;
import dev.varve.db.rights.Withheld;
import dev.varve.index.run.ParallelTasks;
import dev.varve.model.Attribute;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.peer.Numbering;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds an extract to a folder. The folder gains all of it or, after any failure, none. */
public final class Extract {
  /** Stands for the end of the folder's newest extract, and for nothing if it has none. */
  public static final String LAST = "last";

  /** Where a whole extract starts, since transaction 0 has the built-in facts. */
  static final long BEGINNING = -1;

  /** For the caches, and the transactions that are not indexed yet. */
  private static final long SHARED_HEAP_BYTES = 512 << 20;

  /**
   * What to extract. A moment is a transaction's number or an instant.
   *
   * @param asOf a moment, or null for all that has been acknowledged
   * @param since a moment, a {@link Bookmark} or {@link #LAST}, or null for a whole extract
   * @param database the identity that the caller names
   * @param decimals for an attribute's name, its column's decimal places, or "text"
   * @param groups those whose rights to use, or null for an admin's
   * @param history whether to write every version of each row
   */
  public record Request(
      Path folder,
      @Nullable Object asOf,
      @Nullable Object since,
      @Nullable UUID database,
      Map<String, String> decimals,
      @Nullable List<String> groups,
      boolean history) {
    public Request {
      groups = groups == null ? null : List.copyOf(new TreeSet<>(groups));
    }

    /** Asks for all that an admin sees. */
    public Request(
        Path folder,
        @Nullable Object asOf,
        @Nullable Object since,
        @Nullable UUID database,
        Map<String, String> decimals) {
      this(folder, asOf, since, database, decimals, null, false);
    }
  }

  /** The extract that was asked for, which the folder may have held already. */
  public record Result(Path path, Manifest manifest, boolean isNew) {}

  private Extract() {}

  /** Blocks. {@code notes} hears of its progress every few seconds. */
  public static Result run(StoredSnapshot source, Request request, Consumer<String> notes)
      throws IOException {
    try (ExtractFolder folder = new ExtractFolder(request.folder())) {
      Manifest last = folder.newest();
      if (last != null) {
        checkSameHistory(last, source.info(), request.folder());
      }
      checkAlone(request, last);
      long t = end(source, request);
      long since = since(source, request, last);
      if (since > t) {
        throw VarveException.invalid(
            "the extract would end at t = %d, before it starts at t = %d".formatted(t, since));
      }
      Decimals decimals = Decimals.of(request.decimals(), source.db().schema(), since, last);
      if (last != null && last.t() == t && (since == t || since == last.start())) {
        checkStillTrue(last, source.db(), decimals, folder.pathOf(last));
        return new Result(folder.pathOf(last), last, false);
      }
      if (last != null && last.t() != since) {
        throw VarveException.invalid(
            "%s has extracts up to t = %d, and the next must start there: give --since last, or a new folder"
                .formatted(request.folder(), last.t()));
      }
      int format = request.history() ? Manifest.HISTORY_FORMAT : Manifest.FORMAT;
      Typing typing = new Typing(last == null ? format : last.format(), decimals);
      // The lost extract may have applied a later withholding, which nothing that is left names.
      boolean restatesAll = last == null && mayBeAnAncestors(request.since(), since, source.info());
      Manifest manifest =
          write(source, request.groups(), t, since, restatesAll, typing, folder, notes);
      if (since == t && manifest.tables().stream().anyMatch(table -> table.rows() > 0)) {
        throw VarveException.invalid(
            "rows have to be written again, after a withholding or a restore, and would not replace those that t = %d has already. Extract up to a later moment, or without --since"
                .formatted(t));
      }
      folder.publish(manifest);
      return new Result(folder.pathOf(manifest), manifest, true);
    }
  }

  /** Tells whether the extract that ended at a moment may have been an earlier database's. */
  private static boolean mayBeAnAncestors(@Nullable Object moment, long t, DatabaseInfo database) {
    return moment instanceof Bookmark saved
        ? database.forkFrom(saved.database()) != null
        : moment instanceof Instant && hasForkedSince(database, t);
  }

  private static boolean hasForkedSince(DatabaseInfo database, long t) {
    return database.forks().stream().anyMatch(fork -> fork.t() >= t);
  }

  /**
   * A record can leave a group's rights with no change of its own, which no later extract would
   * say. A history has other columns.
   */
  private static void checkAlone(Request request, @Nullable Manifest last) {
    boolean isAlone = request.groups() != null || request.history();
    if (isAlone && request.since() != null) {
      throw VarveException.invalid(
          "an extract for groups or with history is always whole: leave out --since");
    }
    if (last != null && (isAlone || last.groups() != null || last.hasHistory())) {
      throw VarveException.invalid(
          "an extract for groups or with history needs a folder of its own, and %s is in use"
              .formatted(request.folder()));
    }
  }

  private static long end(StoredSnapshot source, Request request) {
    if (request.asOf() != null) {
      return source.tAt(request.asOf(), request.database());
    }
    new Numbering(source.info(), null).requireOwn(request.database());
    return source.db().t();
  }

  private static long since(StoredSnapshot source, Request request, @Nullable Manifest last) {
    Object since = request.since();
    if (LAST.equals(since)) {
      return last == null ? BEGINNING : last.t();
    }
    return switch (since) {
      case null -> BEGINNING;
      case Bookmark saved -> loadedT(source, saved.t(), saved.database());
      case Long number -> {
        long t = Ids.number(number);
        yield loadedT(
            source, t, last != null && (t == last.t() || t == last.start()) ? last.db() : null);
      }
      default -> source.tAt(since, request.database());
    };
  }

  /**
   * Checks the number that a warehouse has reached. The request's database does not vouch for it,
   * since that must be the newest, whichever the warehouse was loaded from. Even a number before
   * the fork may be that of another restore.
   */
  private static long loadedT(StoredSnapshot source, long t, @Nullable UUID from) {
    if (from == null && t > 0 && !source.info().forks().isEmpty()) {
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "--since: after a restore or a recovery, %1$d may be another database's number. Give it as %1$d@DB, with the db of the last manifest that was loaded. If that is not known, extract to a new folder, and load the warehouse afresh"
              .formatted(t));
    }
    try {
      return source.tAt(t, from);
    } catch (VarveException e) {
      if (e.code() != ErrorCode.LOST_HISTORY) {
        throw e;
      }
      throw new VarveException(
          e.code(),
          "--since: a restore or a recovery has lost t = %d of database %s. Extract to a new folder, and load the warehouse afresh"
              .formatted(t, from),
          e);
    }
  }

  /** Refuses to give an earlier extract for a request that would now write another. */
  private static void checkStillTrue(Manifest last, Db newest, Decimals decimals, Path path) {
    Db then = newest.asOf(last.t());
    Withheld.changedAfter(newest, last.withheldT())
        .forEach((e, attributes) -> {
          if (attributes.stream().anyMatch(a -> then.scan(Scan.entity(e, a)).hasNext())) {
            throw VarveException.invalid(
                "a fact of entity %d has been withheld or released since %s was written. Extract to a new folder, or with --since last up to a later moment"
                    .formatted(e, path));
          }
        });
    if (!decimals.chosen().equals(last.decimals())) {
      throw VarveException.invalid(
          "--decimal: there is nothing to add, so no extract would remember the choice. Give it to the first run that adds one");
    }
  }

  private static void checkSameHistory(Manifest last, DatabaseInfo database, Path folder) {
    DatabaseInfo.Fork fork = database.forkFrom(last.db());
    if (fork == null && !last.db().equals(database.id())) {
      throw VarveException.invalid(
          "%s has extracts of database %s, and this is %s"
              .formatted(folder, last.db(), database.id()));
    }
    if (fork != null && last.withheldT() > fork.t()) {
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "%s has extracts that rest on t = %d, and a restore or a recovery has lost what came after t = %d. Extract to a new folder, and load the warehouse afresh"
              .formatted(folder, last.withheldT(), fork.t()));
    }
  }

  private static Manifest write(
      StoredSnapshot source,
      @Nullable List<String> groups,
      long t,
      long since,
      boolean restatesAll,
      Typing typing,
      ExtractFolder folder,
      Consumer<String> notes) {
    Db whole = source.db().asOf(t);
    Rights rights =
        groups == null
            ? new PolicyCache().allButWithheld(source.db())
            : new PolicyCache().rights(source.db(), new Viewer("", groups, false));
    if (groups != null && (rights == null || !rights.hasRules())) {
      throw VarveException.invalid(
          "the database has no policy, so --group would leave nothing out");
    }
    if (rights != null && !rights.hasOwnRules()) {
      throw VarveException.invalid("the policy has no rule for " + groups);
    }
    Db db = rights == null ? whole : rights.filter(whole);
    // The extract before may have applied a later release, which a restore has lost.
    boolean crossesFork = hasForkedSince(source.info(), since);
    NavigableMap<Long, Set<Integer>> restated =
        Withheld.changedAfter(source.db(), crossesFork ? BEGINNING : since);
    Tables tables =
        new Tables(db.schema(), db.schema().asOf(since == BEGINNING ? t : since), typing);
    TableFiles files = new TableFiles(folder, source.info().id(), t, since);
    long spareBytes = Runtime.getRuntime().maxMemory() - SHARED_HEAP_BYTES;
    int threads =
        Math.clamp(
            spareBytes / RowWriter.heapBytes(tables),
            1,
            Runtime.getRuntime().availableProcessors());
    long afterT = restatesAll ? BEGINNING : since;
    List<Scan> ranges = EntityRanges.of(whole, afterT, threads);
    Progress progress = new Progress(source.host(), ranges.size(), notes);
    List<Supplier<Unit>> tasks = new ArrayList<>();
    for (Scan range : ranges) {
      tasks.add(() -> {
        RowWriter rows = new RowWriter(tables, files, progress);
        if (typing.hasHistory()) {
          rows.writeHistory(db, range);
        } else if (since == BEGINNING || range.firstE() > Ids.transaction(since)) {
          db.scan(range).forEachRemaining(rows::write);
        } else {
          new ChangedRows(db, afterT, tables, rows)
              .write(range, restated.subMap(range.firstE(), true, range.lastE(), true));
        }
        rows.finish();
        progress.rangeDone();
        return Unit.UNIT;
      });
    }
    ParallelTasks.run(source.host(), threads, tasks);
    return files.finish(tables, typing, progress.facts(), groups, withheldT(source.db(), t));
  }

  /** Returns the last transaction after t that withheld or released a fact, or else t. */
  private static long withheldT(Db newest, long t) {
    Attribute marks = newest.schema().attribute(RightsSchema.WITHHELD);
    long last = t;
    if (marks != null) {
      Scan scan = Scan.entity(newest.schema().entity(RightsSchema.RULES), marks.id());
      for (Iterator<Datom> later = newest.history(scan, t); later.hasNext(); ) {
        last = Math.max(last, later.next().t());
      }
    }
    return last;
  }
}
