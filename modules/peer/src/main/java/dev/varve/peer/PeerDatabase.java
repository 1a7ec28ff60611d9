package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Database;
import dev.varve.api.Diff;
import dev.varve.api.Entity;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.api.Records;
import dev.varve.db.Db;
import dev.varve.db.Lookups;
import dev.varve.db.Snapshot;
import dev.varve.db.ViewDb;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Allowance;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.db.rights.FilteredDb;
import dev.varve.db.rights.Rights;
import dev.varve.feed.Follower;
import dev.varve.feed.QueryProtocol;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.peer.relayed.EntityRead;
import dev.varve.peer.relayed.RelayFollower;
import dev.varve.peer.relayed.RelayedDb;
import dev.varve.peer.relayed.RelayedQueries;
import dev.varve.query.ast.Source;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.KeyIsSaved;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Database} over the engine's {@link Db}.
 *
 * <p>A value as of a date learns its t when it is first read, so that a pull looks up its date and
 * its claim in the same round trip.
 */
final class PeerDatabase implements Database {
  /**
   * What all of one peer's values have in common.
   *
   * @param numbersFrom the database that the caller has said its numbers come from, if any
   * @param filter whose view it is, if anybody's
   */
  record Shared(
      Host host,
      Bases bases,
      Patterns patterns,
      Queries queries,
      @Nullable RelayFollower relayed,
      TxRules rules,
      LongFunction<Frame> saved,
      Viewers viewers,
      LongConsumer readNs,
      @Nullable UUID numbersFrom,
      @Nullable ViewRights filter) {
    Shared withFilter(ViewRights other) {
      return new Shared(
          host,
          bases,
          patterns,
          queries,
          relayed,
          rules,
          saved,
          viewers,
          readNs,
          numbersFrom,
          other);
    }

    Shared withNumbersFrom(@Nullable UUID database) {
      return database == null
          ? this
          : new Shared(
              host, bases, patterns, queries, relayed, rules, saved, viewers, readNs, database,
              filter);
    }
  }

  /**
   * What tells one value from another.
   *
   * @param speculative its last transactions, which were not saved
   */
  record Lineage(Bookmark end, List<Frame> speculative, long sinceT) {}

  private static final long NOT_SINCE = -1;

  private final Shared shared;
  private final TimeLimit time;

  /** The value that this one was cut from, with the dates that were settled then. */
  private final Follower.View origin;

  private final Cut cut;
  private final long sinceT;
  private final boolean history;

  private PeerDatabase(
      Shared shared, TimeLimit time, Follower.View origin, Cut cut, long sinceT, boolean history) {
    this.shared = shared;
    this.time = time;
    this.origin = origin;
    this.cut = cut;
    this.sinceT = sinceT;
    this.history = history;
  }

  static PeerDatabase of(Shared shared, Follower.View view) {
    Db db = ((Snapshot) view.db()).withToday(shared.bases().laterNames(shared.numbersFrom()));
    return new PeerDatabase(
        shared,
        TimeLimit.usual(shared.host()),
        new Follower.View(db, view.position()),
        Cut.newest(db),
        NOT_SINCE,
        false);
  }

  Host host() {
    return shared.host();
  }

  @Override
  public long t() {
    return db().t();
  }

  @Override
  public Schema schema() {
    return db().schema();
  }

  @Override
  public Database asOf(long t) {
    return cutAt(unchecked().asOf(numbering().checked(t, shared.numbersFrom())));
  }

  @Override
  public Database asOf(Bookmark bookmark) {
    Snapshot earlier = (Snapshot) unchecked().asOf(numberOf(bookmark));
    UUID named = Objects.requireNonNullElse(shared.numbersFrom(), bookmark.database());
    Cut at = new Cut(earlier.withToday(shared.bases().laterNames(named)));
    return new PeerDatabase(shared.withNumbersFrom(named), time, origin, at, sinceT, history);
  }

  @Override
  public Bookmark bookmark() {
    if (!speculative(db()).isEmpty()) {
      throw VarveException.invalid(
          "a transaction that was not saved has no bookmark: its number would name a real one");
    }
    return new Bookmark(numbering().forBookmarks(shared.numbersFrom()), t());
  }

  private Bookmark number() {
    return numbering().own(t());
  }

  @Override
  public Database asOf(Instant instant) {
    numbering().checkDate(instant, shared.numbersFrom());
    long micros = Instants.toMicros(instant);
    if (micros > origin.position().settledMicros()) {
      throw Bases.notReady(origin.position(), new Position(0, micros, false));
    }
    shared.bases().checkNotLost(instant, origin.db(), time);
    Db db = unchecked();
    long savedT = db.t() - speculative(db).size();
    if (savedT < origin.db().t()) {
      long t = time.read(() -> shared.host().await(origin.db().tAt(micros)));
      if (t > savedT) {
        throw VarveException.invalid(
            "%s is outside this database value, which ends at t = %d: by then transaction %d had been saved"
                .formatted(Instants.format(instant), savedT, t));
      }
    }
    return new PeerDatabase(shared, time, origin, new Cut(db, micros), sinceT, history);
  }

  @Override
  public Database within(Duration limit) {
    if (limit.isNegative()) {
      throw VarveException.invalid("the time limit cannot be negative");
    }
    return new PeerDatabase(
        shared, new TimeLimit(shared.host(), limit), origin, cut, sinceT, history);
  }

  @Override
  public Database as(Viewer viewer) {
    if (shared.filter() != null || !speculative(cut.uncut()).isEmpty()) {
      throw VarveException.invalid("only a saved value that is nobody's view yet can be filtered");
    }
    return viewOf(viewer);
  }

  /**
   * As {@link #as}, for a value that its caller has not been given yet. One of the newest basis
   * moves on to that of its rights, so that a transaction can be tried on it.
   */
  PeerDatabase openedFor(Viewer viewer, Duration limit) {
    Viewers.Taken taken = shared.viewers().take(viewer, new TimeLimit(shared.host(), limit));
    return (cut.isNewest() && taken.rights() != null ? of(shared, taken.view()) : this)
        .under(new ViewRights(shared.viewers(), viewer, taken));
  }

  private PeerDatabase viewOf(Viewer viewer) {
    return under(new ViewRights(shared.viewers(), viewer, shared.viewers().take(viewer, time)));
  }

  private PeerDatabase under(ViewRights rights) {
    return new PeerDatabase(shared.withFilter(rights), time, origin, cut, sinceT, history);
  }

  /** Returns this value with rights that stay as they are, for a read of several steps. */
  PeerDatabase fixed() {
    ViewRights filter = shared.filter();
    return filter == null ? this : under(filter.fixed(time));
  }

  private static Query withFixedSources(Query query) {
    List<@Nullable Object> args = new ArrayList<>(query.args());
    args.replaceAll(arg -> arg instanceof PeerDatabase source ? source.fixed() : arg);
    return new Query(
        query.query(), args, query.limit(), query.cursor(), query.timeout(), query.maxBytes());
  }

  @Override
  public boolean isFiltered() {
    return rights() != null;
  }

  Allowance longAllowance() {
    Allowance memory = shared.bases().held().allowance();
    memory.markLong();
    return memory;
  }

  /** Returns a view's rights, if there is a policy. It may block, or fail, to renew them. */
  @Nullable Rights rights() {
    ViewRights filter = shared.filter();
    return filter == null ? null : filter.get(time);
  }

  /** Tells whether this view's rights are certainly the same as some that were taken later. */
  boolean hasRights(Rights later) {
    ViewRights filter = shared.filter();
    return filter != null && filter.areStill(later);
  }

  @Override
  public Database history() {
    return new PeerDatabase(shared, time, origin, cut, sinceT, true);
  }

  @Override
  public Database since(long t) {
    if (t < 0) {
      throw VarveException.invalid("since cannot be negative");
    }
    return after(numbering().checked(t, shared.numbersFrom()));
  }

  @Override
  public Database since(Bookmark bookmark) {
    return after(numberOf(bookmark));
  }

  /** A bookmark names a saved transaction, whose number a speculation may have given to another. */
  private long numberOf(Bookmark bookmark) {
    long t = numbering().checked(bookmark);
    List<Frame> unsaved = speculative(cut.uncut());
    if (!unsaved.isEmpty() && t >= unsaved.getFirst().t()) {
      throw VarveException.invalid(
          "the bookmark of t = %d is outside this database value, whose transaction %d was not saved"
              .formatted(t, unsaved.getFirst().t()));
    }
    return t;
  }

  private Database after(long t) {
    return new PeerDatabase(shared, time, origin, cut, Math.max(sinceT, reached(t)), history);
  }

  @Override
  public @Nullable Map<Keyword, Object> pull(Object pattern, Object entity) {
    RelayFollower relayed = shared.relayed();
    VarveException refusal =
        relayed != null && relayed.db().isShedding() ? refusal(relayed.db(), entity) : null;
    if (refusal != null) {
      // Each frame that it unwinds costs microseconds, so it is thrown in the first.
      throw refusal;
    }
    return counted(time, () -> pullInTime(pattern, entity));
  }

  /** Judges a pull that is no part of another read, and would begin with a call. */
  private @Nullable VarveException refusal(RelayedDb relayed, Object entity) {
    Db later = cut.soFar();
    if (shared.host().deadline() != null
        || isView()
        || !whole(later).isSaved()
        || !relayed.callsForReads()) {
      return null;
    }
    Key value = Lookups.value(later, entity);
    Key key = entity instanceof Long e && Ids.isOrdinary(e) ? Key.holding(e) : value;
    return key == null ? null : relayed.refusal(key, value != null, later.t(), cut.unknownMicros());
  }

  /** Makes a read whose wait, answered or not, goes into the peer's histogram. */
  private <T extends @Nullable Object> T counted(TimeLimit limit, Supplier<T> work) {
    long startNs = shared.host().nowNs();
    try {
      return limit.read(work);
    } finally {
      shared.readNs().accept(shared.host().nowNs() - startNs);
    }
  }

  /**
   * Through relays, one call brings the date, the entity and those that it names, as far as rights
   * need them. Keep this method whole: see {@link dev.varve.peer.relayed}.
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Map<Keyword, Object> pullInTime(Object given, Object entity) {
    requireReadable();
    PullPattern pattern = shared.patterns().parse(given);
    long micros = cut.unknownMicros();
    Db later = cut.soFar();
    RelayFollower relayed = shared.relayed();
    if (relayed != null && (isView() || !whole(later).isSaved() || !relayed.db().callsForReads())) {
      relayed = null;
    }
    Key value = relayed != null || micros != Position.NEVER ? Lookups.value(later, entity) : null;
    long e = entity instanceof Long ? later.resolve(entity) : Ids.NONE;
    if (relayed == null || (value == null && e == Ids.NONE)) {
      Db db = cut.db(shared.host(), value == null ? List.of() : List.of(value.scan()));
      e = filtered(db).resolve(entity);
      return Pull.pull(present("pull"), pattern, e);
    }
    Rights rights = rights();
    EntityRead read =
        relayed
            .db()
            .start(
                value != null ? value : Key.holding(e),
                value != null,
                rights != null ? rights.t() : later.t(),
                micros,
                rights != null && rights.followsRecords());
    cut.foundAt(Math.min(read.t(), later.t()));
    Db db = rights == null ? cut.soFar() : rights.filter(cut.soFar());
    // The name may have meant something else on the date, or not have been unique.
    if (value != null
        && rights == null
        && (db.schema() == later.schema() || value.equals(Lookups.value(db, entity)))) {
      e = read.holder(value, db.t(), db.schema());
    }
    return read.pull(db, rights, pattern, e != Ids.NONE ? e : db.resolve(entity));
  }

  @Override
  public <R extends Record> @Nullable R pull(Class<R> type, Object entity) {
    return time.read(() -> {
      Map<Keyword, Object> pulled = pull(patternOf(type), entity);
      return pulled == null ? null : Records.read(type, pulled, schema(), schema());
    });
  }

  @Override
  public <R extends Record> List<R> query(Class<R> type, String edn, Object... args) {
    List<R> records = new ArrayList<>();
    Schema newest = names(origin.db().schema());
    for (Object row : query(Query.of(edn, args))) {
      try {
        records.add(Records.read(type, row, schema(), newest));
      } catch (VarveException ignored) {
        // The record may use names that are newer than this value, or that only a source has.
        newest = schemaFor(type, row, args);
        records.add(Records.read(type, row, schema(), newest));
      }
    }
    return records;
  }

  /** Returns the schema of a source among the arguments that knows a row's names, or today's. */
  private Schema schemaFor(Class<? extends Record> type, @Nullable Object row, Object[] args) {
    for (Object arg : args) {
      if (arg instanceof PeerDatabase source) {
        try {
          Records.read(type, row, schema(), source.schema());
          return source.schema();
        } catch (VarveException ignored) {
          // The row may be from another source.
        }
      }
    }
    return names(time.read(shared.bases()::today));
  }

  @Override
  public List<@Nullable Map<Keyword, Object>> pullMany(Object pattern, List<?> entities) {
    return counted(
        time,
        () -> {
          requireReadable();
          PullPattern parsed = shared.patterns().parse(pattern);
          boolean prefetches = entities.size() > 1 || !cut.isKnown();
          List<Scan> lookups = prefetches ? Lookups.scans(origin.db(), entities) : List.of();
          Db db = filtered(cut.db(shared.host(), entities.size() == 1 ? lookups : List.of()));
          if (entities.size() > 1) {
            shared.host().await(whole(db).prefetch(lookups));
          }
          long[] ids = new long[entities.size()];
          for (int i = 0; i < ids.length; i++) {
            ids[i] = db.resolve(Objects.requireNonNull(entities.get(i)));
          }
          return Pull.pullMany(present("pull"), parsed, ids);
        });
  }

  @Override
  public @Nullable Entity entity(Object entity) {
    return time.read(() -> {
      Db db = present("read an entity");
      long e = db.resolve(entity);
      return e == Ids.NONE || !db.exists(e)
          ? null
          : new PeerEntity(this::visible, lineage(), time, e);
    });
  }

  @Override
  public Iterable<Fact> datoms(Index index, Object... components) {
    return time.read(() -> {
      return facts(Scans.of(visible(), index, components));
    });
  }

  @Override
  public Iterable<Fact> indexRange(Object attribute, @Nullable Object start, @Nullable Object end) {
    return time.read(() -> {
      return facts(Scans.range(visible(), attribute, start, end));
    });
  }

  @Override
  public HistoryRequest.Page history(HistoryRequest request) {
    return counted(
        time,
        () -> {
          long afterT = numbering().checked(request.fromT() - 1, shared.numbersFrom());
          if (request.cursor() == null) {
            reached(afterT);
          }
          return Histories.page(fixed(), request.from(Math.max(request.fromT(), sinceT + 1)));
        });
  }

  @Override
  public Diff diff(Object entity, Database earlier) {
    return counted(
        time,
        () -> {
          long fromT = numbering().checked(((PeerDatabase) earlier).number());
          if (fromT > t()) {
            throw VarveException.invalid(
                "a diff goes forward in time, not from t = " + fromT + " to " + t());
          }
          Db from = db().asOf(fromT);
          if (!speculative(from).equals(speculative(((PeerDatabase) earlier).db()))) {
            throw VarveException.invalid(
                "a diff starts in this value's own past, and a transaction that was not saved sets the two apart: compare each with the value that both came from");
          }
          return Histories.diff(
              sinceT > fromT ? db().asOf(Math.min(sinceT, t())) : from, db(), entity);
        });
  }

  @Override
  public QueryResult query(Query query) {
    return counted(
        new TimeLimit(shared.host(), query.timeout()),
        () -> shared.queries().run(fixed(), withFixedSources(query)));
  }

  @Override
  public QueryResult stream(Query query) {
    return new TimeLimit(shared.host(), query.timeout())
        .read(() -> shared.queries().stream(fixed(), withFixedSources(query)));
  }

  @Override
  public Speculation with(TxRequest request) {
    return time.read(() -> fixed().speculate(request));
  }

  private Speculation speculate(TxRequest request) {
    Snapshot db = whole(db()).forTrying();
    Rights rights = rightsToSpeculate(db);
    TxRequest checked =
        request.withEachUnchangedSince(
            given -> given instanceof Bookmark bookmark ? (Object) numberOf(bookmark) : given);
    try (Allowance allowance = db.allowance()) {
      Frame frame =
          shared
              .rules()
              .speculate(
                  db.keptIn(allowance.hold()),
                  checked,
                  shared.host().name(),
                  shared.host().wallMicros(),
                  origin.position().live(),
                  rights);
      Db after = db.with(frame);
      ViewRights filter = shared.filter();
      Shared judged =
          filter == null
              ? shared
              : shared.withFilter(filter.imagined(rights == null ? null : rights.after(after)));
      return new Speculation(
          new PeerDatabase(judged, time, origin, new Cut(after), sinceT, history),
          TxResult.of(frame));
    } catch (KeyIsSaved e) {
      Frame first =
          speculative(db).stream()
              .filter(frame -> frame.t() == e.t())
              .findAny()
              .orElseGet(() -> shared.saved().apply(e.t()));
      ConflictException reuse =
          KeyIsSaved.reuse(request.key(), EncodedRequest.of(checked).digest(), first);
      if (reuse != null) {
        throw reuse;
      }
      return new Speculation(this, TxResult.of(first));
    }
  }

  /** A transaction that followed the past would have to be judged by the rights of the past. */
  private @Nullable Rights rightsToSpeculate(Snapshot db) {
    Rights rights = rights();
    if (rights != null && db.t() != rights.t() && !(cut.isNewest() && rights.heldAt(db.t()))) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "under a policy, a transaction can be tried only on the newest basis: take that from the user's connection");
    }
    return rights == null ? null : rights.after(db);
  }

  @SuppressWarnings("ReferenceEquality") // Views share the very cut.
  boolean isViewOf(PeerDatabase other) {
    return cut == other.cut;
  }

  /** Returns the relays, if there are any and this value shows all that was saved up to some t. */
  @Nullable RelayedQueries relays() {
    requireReadable();
    return shared.relayed() != null
            && shared.relayed().db().callsForReads()
            && !isFiltered()
            && cut.uncut() instanceof Snapshot whole
            && whole.isSaved()
        ? shared.relayed().queries()
        : null;
  }

  boolean isView() {
    return sinceT != NOT_SINCE || history;
  }

  /** Names this value to a relay. */
  QueryProtocol.At forRelay() {
    return cut.at(names(origin.db().schema()).t());
  }

  /** Takes the t at which a relay has found this value. */
  void foundAt(long t) {
    cut.foundAt(t);
  }

  Source source() {
    return new Source.Facts(visible(), history);
  }

  /**
   * Returns this view at the basis that a cursor names, which another peer may have reached first.
   */
  PeerDatabase at(Cursor cursor) {
    long t = numbering().checked(cursor.t(), cursor.database());
    Db db = whole(db());
    if (t > db.t() && !cut.isNewest() && !cursor.unsaved()) {
      throw VarveException.invalid(
          "the cursor keeps the basis t = %d, which is later than asOf (t = %d): start again without it"
              .formatted(t, db.t()));
    }
    Basis reaching =
        Basis.NEWEST
            .atLeast(numbering().own(t))
            .within(Duration.ofNanos(Math.max(0, shared.host().timeLeftNs())));
    Db basis =
        (t <= db.t() || cursor.unsaved()
                ? db
                : of(shared, shared.bases().reach(reaching)).unfiltered())
            .asOf(t);
    cursor.checkIsOf(basis);
    ViewRights filter = shared.filter();
    return filter != null && t > db.t() ? cutAt(basis).viewOf(filter.viewer).fixed() : cutAt(basis);
  }

  Numbering numbering() {
    return shared.bases().numbering;
  }

  /**
   * Refuses a number that a read presents, if this value was taken before the peer had reached it.
   */
  private long reached(long t) {
    if (Ids.isPossible(t) && t > origin.db().t() && t > t()) {
      throw new VarveException(
          ErrorCode.NOT_READY,
          "transaction %d had not been reached when this database value was taken, at %d: take one with Basis.atLeast"
              .formatted(t, origin.db().t()));
    }
    return t;
  }

  /** A record may use names that are newer than this value. */
  private Object patternOf(Class<? extends Record> type) {
    Schema then = schema();
    try {
      return Records.pattern(type, then, names(origin.db().schema()));
    } catch (VarveException ignored) {
      return Records.pattern(type, then, names(shared.bases().today()));
    }
  }

  private Schema names(Schema later) {
    return shared.bases().shared(later, shared.numbersFrom());
  }

  private Lineage lineage() {
    return new Lineage(number(), speculative(db()), sinceT);
  }

  private static List<Frame> speculative(Db db) {
    return whole(db).imaginedFrames();
  }

  private static Snapshot whole(Db db) {
    return (Snapshot) (db instanceof FilteredDb filtered ? filtered.whole() : db);
  }

  private PeerDatabase cutAt(Db db) {
    return new PeerDatabase(shared, time, origin, new Cut(db), sinceT, history);
  }

  @Override
  public String toString() {
    return "database as of " + unchecked().t();
  }

  Db db() {
    return filtered(unfiltered());
  }

  private Db filtered(Db whole) {
    Rights rights = rights();
    return rights == null ? whole : rights.filter(whole);
  }

  private Db unfiltered() {
    requireReadable();
    return unchecked();
  }

  /** Any other value was checked as it was cut. */
  private void requireReadable() {
    if (cut.isNewest()) {
      numbering().requireOwn(shared.numbersFrom());
    }
  }

  private Db unchecked() {
    return cut.isKnown()
        ? cut.db(shared.host(), List.of())
        : time.read(() -> cut.db(shared.host(), List.of()));
  }

  /** Returns what holds, which a history view does not say. */
  private Db present(String purpose) {
    if (history) {
      throw VarveException.invalid("a history view cannot " + purpose);
    }
    return visible();
  }

  private Db visible() {
    return sinceT == NOT_SINCE && !history ? db() : new ViewDb(db(), sinceT, history);
  }

  /** Opens a scan that has the hidden datoms too. */
  private Iterator<Datom> unjudged(Db db, Scan scan) {
    Snapshot all = whole(db);
    Function<Scan, Iterator<Datom>> open =
        part -> history ? all.history(part, sinceT) : all.scan(part);
    return all.resumable(
        scan, db instanceof FilteredDb filtered ? part -> filtered.unjudged(part, open) : open);
  }

  /** See {@link FilteredConnection#batches}. */
  FilteredConnection.Batches batches(Scan scan) {
    PeerDatabase view = fixed();
    Iterator<Datom> datoms = time.read(() -> unjudged(view.db(), scan));
    return (bytes, batch) ->
        time.read(() -> {
          Rights rights = view.rights();
          long walked = 0;
          while (walked < bytes) {
            Datom datom = Datoms.poll(datoms);
            if (datom == null) {
              break;
            }
            walked += HeapSize.ofDatom(datom);
            if (datom.t() > sinceT && (rights == null || rights.shows(datom))) {
              batch.add(datom);
            }
          }
          return walked;
        });
  }

  private Iterable<Fact> facts(Scans.@Nullable Narrowed narrowed) {
    if (narrowed == null) {
      return List.of();
    }
    if (narrowed.t() != null) {
      reached(numbering().checked(narrowed.t(), shared.numbersFrom()));
    }
    return () -> {
      PeerDatabase view = fixed();
      Db db = view.db();
      FilteredDb filtered = db instanceof FilteredDb some ? some : null;
      // Each datom that is passed over is a step too, since there may be any number of those.
      Iterator<Datom> datoms = time.steps(() -> unjudged(db, narrowed.scan()));
      // A stream's iterator would keep the last fact, which may be large.
      return new Seeking() {
        private @Nullable Datom unjudged;
        private @Nullable Fact due;

        @Override
        public boolean hasNext() {
          while (!seek()) {}
          return due != null;
        }

        @Override
        public boolean seek() {
          for (int left = 64; due == null && (unjudged != null || datoms.hasNext()); left--) {
            if (left == 0) {
              return false;
            }
            Datom datom = unjudged == null ? datoms.next() : unjudged;
            unjudged = datom;
            due =
                datom.t() > sinceT
                        && narrowed.admits(datom)
                        && (filtered == null || time.read(() -> filtered.rights().shows(datom)))
                    ? FactRows.fact(db.schema(), datom)
                    : null;
            unjudged = null;
          }
          return true;
        }

        @Override
        public Fact next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          var unused = view.rights();
          Fact next = Objects.requireNonNull(due);
          due = null;
          return next;
        }
      };
    };
  }
}
