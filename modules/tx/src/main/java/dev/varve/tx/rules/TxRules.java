package dev.varve.tx.rules;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.Db;
import dev.varve.db.history.ValueHash;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.FrameTemplate;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.Author;
import dev.varve.tx.Declared;
import dev.varve.tx.Limits;
import dev.varve.tx.Verdicts;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.functions.Calls;
import dev.varve.tx.functions.Extensions;
import dev.varve.tx.functions.FunctionRunner;
import dev.varve.tx.functions.Isolation;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.Reading;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a request into the frame of the next transaction, or throws the error that refuses it.
 * Thread-safe. Methods block while the database fetches what is not cached.
 *
 * <p>{@link #speculate} does it all at once. A writer makes a {@link #plan} on any thread against a
 * recent database, fetches its {@link #firstReads} and {@link #secondReads}, may {@link #rehearse}
 * it against a later one, and then gives it one of its {@link Turns} against the newest. Answering
 * a retry is the writer's business.
 */
public final class TxRules {
  /**
   * A transaction that passed the rules.
   *
   * @param changedRules whether plans that were made before it must be made again
   * @param asRehearsed whether its draft stood, so that the rules did not run again
   */
  public record Outcome(Frame frame, boolean changedRules, boolean asRehearsed) {
    public TxResult result() {
      return TxResult.of(frame);
    }
  }

  /** What the rules made of a plan that passed them. */
  record Judged(List<Change> changes, Resolver resolver, Frame frame, boolean changesRules) {}

  private static final Author ANY_ADMIN = new Author("", true);

  final PolicyCache policies;
  private final Extensions extensions;
  final @Nullable CurrentValueCache present;
  private final IdRanges ranges;
  private final FunctionRunner minder;
  private final @Nullable Host host;
  private volatile Composites recentComposites = new Composites(Schema.BUILT_IN);

  /** Finds the transaction functions and predicates on the class path. */
  public TxRules() {
    this(null);
  }

  /** Makes a writer's rules, which are given only values of this database. */
  public TxRules(@Nullable CurrentValueCache present) {
    this(present, IdRanges.ALL, null, unused -> {});
  }

  /**
   * As {@link #TxRules(Present)}, for a database whose next family lies in these ranges.
   *
   * @param host runs functions and predicates, within their time limit
   * @param missing hears the name of one that is needed and is not on the class path. It may throw
   */
  public TxRules(
      @Nullable CurrentValueCache present,
      IdRanges ranges,
      @Nullable Host host,
      Consumer<String> missing) {
    this.extensions = new Extensions(missing);
    this.minder = new FunctionRunner(extensions, host);
    this.host = host;
    this.policies = new PolicyCache(host);
    this.ranges = ranges;
    this.present = present;
  }

  /**
   * Tells whether a verdict is that functions took too long or too much, which is not worth a
   * second try.
   */
  public static boolean isOverrun(VarveException e) {
    return e.code() == ErrorCode.TOO_LARGE
        && (e.getCause() instanceof TimeoutException
            || e.getCause() instanceof Isolation.OutOfHeap);
  }

  /** Lists the transaction functions and predicates on the class path. */
  public List<String> extensions() {
    return extensions.names();
  }

  /**
   * Returns the frame that a request would become after a database, for {@link Db#with}. Its
   * instant is the one given, or the first that is free.
   *
   * @param live false while the database is importing, when a request may give its own instant
   * @throws KeyIsSaved before any other refusal
   */
  public Frame speculate(
      Db db, TxRequest request, String author, long instantMicros, boolean live) {
    return speculate(db, request, author, instantMicros, live, null);
  }

  /**
   * As {@link #speculate(Db, TxRequest, String, long, boolean)}, within a viewer's rights.
   *
   * @param rights as judged by this very database, or null for all
   */
  public Frame speculate(
      Db db,
      TxRequest request,
      String author,
      long instantMicros,
      boolean live,
      @Nullable Rights rights) {
    PolicyCache tried = new PolicyCache();
    Author anyAdmin =
        new Author(author, true, () -> false, rights == null ? null : rights.viewer());
    return speculate(
        db,
        request,
        anyAdmin,
        instantMicros,
        live,
        before -> new WriteGuard(before, rights, tried, true),
        () -> Long.MAX_VALUE);
  }

  /**
   * As {@link #speculate(Db, TxRequest, String, long, boolean)}, with just the verdict that an
   * author would get from the writer. That can test a guess at a withheld value, so it is only for
   * a process that may read everything. Each database must follow the one before.
   *
   * @param mostUnindexed gives the writer's {@link CurrentValueCache#mostInterimValues}
   */
  public Frame foretell(
      Db db,
      TxRequest request,
      Author author,
      long instantMicros,
      boolean live,
      LongSupplier mostUnindexed) {
    return speculate(
        db,
        request,
        author,
        instantMicros,
        live,
        before -> guard(before, author.viewer()),
        mostUnindexed);
  }

  private Frame speculate(
      Db db,
      TxRequest request,
      Author author,
      long instantMicros,
      boolean live,
      Function<Db, WriteGuard> guards,
      LongSupplier mostUnindexed) {
    EncodedRequest encoded = EncodedRequest.of(request);
    long saved = encoded.key() == null ? Ids.NONE : db.lookup(BuiltIns.TX_KEY, encoded.key());
    if (saved != Ids.NONE) {
      throw new KeyIsSaved(Ids.t(saved));
    }
    Viewer viewer = author.viewer();
    TxRequest decoded = encoded.decode();
    Plan plan =
        parse(db, null, new Plan(db.t(), decoded, encoded.digest(), viewer, guards, null), decoded);
    plan.mostUnindexed = mostUnindexed;
    List<Datom> last =
        db.t() == 0 ? List.of() : db.facts(Ids.transaction(db.t()), BuiltIns.TX_INSTANT);
    long settled =
        last.isEmpty() ? Position.NEVER : Instants.toMicros((Instant) last.getFirst().v());
    Position after = new Position(db.t(), settled, live);
    Stamp stamp = new Stamp(author, after, instantMicros);
    return apply(db, plan, stamp, new RecentChanges(0)).frame();
  }

  /** Decodes a request, reads it against the schema and calls its functions. */
  public Plan plan(Db db, EncodedRequest encoded) {
    return plan(db, encoded, null, null);
  }

  /** Plans a request again on a later database, keeping what an earlier plan of it has read. */
  public Plan plan(Db db, EncodedRequest encoded, @Nullable Plan earlier, @Nullable Viewer viewer) {
    TxRequest request = encoded.decode();
    Plan plan = blank(db, request, encoded.digest(), viewer, earlier);
    return parse(db, beside(db, plan), plan, request);
  }

  /** Plans a request that {@link EncodedRequest#decode} returned, for {@link Author#viewer}. */
  public Plan plan(Db db, TxRequest request, long digest, @Nullable Viewer viewer) {
    Plan plan = blank(db, request, digest, viewer, null);
    return parse(db, beside(db, plan), plan, request);
  }

  Plan blank(
      Db db, TxRequest request, long digest, @Nullable Viewer viewer, @Nullable Plan earlier) {
    return new Plan(db.t(), request, digest, viewer, before -> guard(before, viewer), earlier);
  }

  /** Fills a blank plan in. A refusal that was slow to come is returned as a plan. */
  Plan parse(Db plain, @Nullable Reading reading, Plan plan, TxRequest request) {
    Db db = reading == null ? plain : reading.db();
    if (Parser.callsFunctions(request.data())) {
      restOn(reading, plan);
      AtomicReference<@Nullable Calls> made = new AtomicReference<>();
      try {
        minder.run(
            reading,
            calls -> {
              made.set(calls);
              try {
                new Parser(db, calls, plan).request(request);
              } finally {
                if (reading != null && !calls.isRepeatable()) {
                  reading.markUnrepeatable();
                }
              }
              return Unit.UNIT;
            });
        plan.callsSlowly = wereSlow(made.get(), plan);
      } catch (VarveException e) {
        plan.callsSlowly = wereSlow(made.get(), plan) || isOverrun(e);
        if (!Verdicts.isVerdict(e) || !plan.callsSlowly) {
          throw e;
        }
        return plan.refused(request, e);
      }
    } else {
      new Parser(db, null, plan).request(request);
      if (plan.changesPolicy) {
        restOn(reading, plan);
      }
    }
    plan.asserts.sort(Plan.Assert.ORDER);
    plan.answers.allowFor(plan.size());
    return plan;
  }

  private static void restOn(@Nullable Reading reading, Plan plan) {
    plan.read = reading;
    plan.holdsOnlyAtBasis = reading == null;
  }

  private static boolean wereSlow(@Nullable Calls calls, Plan plan) {
    return calls != null && plan.wasSlow(calls.spentNs());
  }

  /** Returns null unless these are a writer's rules. */
  private @Nullable Reading beside(Db db, Plan plan) {
    return present == null ? null : Reading.beside(db, present.tiered(), plan.answers);
  }

  Reads reads(Db db, @Nullable Reading reading, Plan plan) {
    return new Reads(db, reading, plan, present, ranges);
  }

  @SuppressWarnings("ReferenceEquality")
  private WriteGuard guard(Db db, @Nullable Viewer viewer) {
    Rights rights = viewer == null ? null : policies.rights(db, viewer);
    if (rights != null && viewer == Author.UNDESCRIBED) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "the peer that sent this has not yet heard of the policy");
    }
    return new WriteGuard(db, rights, policies, false);
  }

  /** Returns the entity of the transaction that has a key at the newest t, or {@link Ids#NONE}. */
  public long savedAs(Db newest, String key) {
    long saved =
        present == null ? CurrentValueCache.UNKNOWN : present.holder(BuiltIns.TX_KEY, key, false);
    return saved == CurrentValueCache.UNKNOWN ? newest.lookup(BuiltIns.TX_KEY, key) : saved;
  }

  /** Tells, from memory, that no transaction up to the newest has a key. */
  public boolean isCertainlyUnsaved(String key) {
    return present != null && present.holder(BuiltIns.TX_KEY, key, false) == Ids.NONE;
  }

  /** Returns the entity of the transaction that has a plan's key, or {@link Ids#NONE}. */
  public long savedAs(Db db, Plan plan) {
    return plan.key == null ? Ids.NONE : savedAs(reads(db, null, plan), plan);
  }

  /**
   * Returns what a plan is known to read before any entity is resolved, its key included, to be
   * fetched together. Call it with the database that the plan was made for.
   */
  public List<Scan> firstReads(Db db, Plan plan) {
    return new Needs(db, plan, present).first();
  }

  /** Tells whether a plan has neither {@link #firstReads} nor {@link #secondReads}. */
  public boolean readsOnlyMemory(Db db, Plan plan) {
    return new Needs(db, plan, present).isEmpty();
  }

  /** Overlaps the cache misses that some plans' {@link #firstReads} would take one by one. */
  public void prefetch(List<Plan> plans) {
    LongArrayList held = new LongArrayList(4 * plans.size());
    LongArrayList fresh = new LongArrayList(8 * plans.size());
    for (Plan plan : plans) {
      for (Ref ref : plan.refs) {
        if (ref instanceof Ref.Lookup lookup && Ref.within(lookup.value()).isEmpty()) {
          held.add(ValueHash.of(lookup.attribute().id(), lookup.value()));
        }
      }
      for (Plan.Assert unique : plan.uniques) {
        if (unique.plain()) {
          fresh.add(ValueHash.of(unique.attribute().id(), unique.value()));
        }
      }
      if (plan.key != null) {
        fresh.add(ValueHash.of(BuiltIns.TX_KEY, plan.key));
      }
    }
    if (present != null) {
      present.prefetchValues(fresh);
      present.prefetchHolders(held);
    }
  }

  /** Returns the entities that a plan reads. Call it once its {@link #firstReads} are cached. */
  public List<Scan> secondReads(Db db, Plan plan) {
    return new Needs(db, plan, present).second();
  }

  /** Returns a plan's {@link BusiestFamily}, which before its rehearsal is a guess. */
  public long busiestFamily(Plan plan, RecentChanges recent) {
    return plan.busiestFamily != null && plan.read == null
        ? plan.busiestFamily
        : BusiestFamily.expected(plan, present, recent);
  }

  /**
   * Runs the rules ahead of a plan's turn, so that applying it need hardly read, and often need not
   * run them again.
   *
   * @param db the plan's database or a later one, with the same rules
   * @throws VarveException a refusal, which a later database may not repeat, or a failure to read
   */
  public void rehearse(Db db, Plan plan, RecentChanges recent) {
    rehearse(db, plan, recent, ANY_ADMIN, false);
  }

  /**
   * As {@link #rehearse(Db, Plan, RecentChanges)}.
   *
   * @param author must have the right to a change of the schema before it is surveyed
   * @param mayBeNext whether it could follow this very database. Only then are its predicates
   *     tried, which must see no state that could never be
   */
  public void rehearse(Db db, Plan plan, RecentChanges recent, Author author, boolean mayBeNext) {
    plan.notes.advance(db.t(), recent);
    Reading reading = beside(db, plan);
    Reads reads = reads(db, reading, plan);
    if (plan.refusal != null || savedAs(reads, plan) != Ids.NONE) {
      return;
    }
    Resolver resolver = new Resolver(reads, plan);
    List<Change> changes;
    List<Change> toSchema;
    try {
      changes = Changes.of(reads, plan, resolver, composites(db.schema()), minder);
      plan.busiestFamily = mayBeNext ? BusiestFamily.of(changes, recent) : null;
      toSchema = changes.stream().filter(SchemaRules::covers).toList();
      if (toSchema.isEmpty()) {
        checkDeclared(reads, plan, resolver, changes);
      }
    } catch (VarveException e) {
      if (reading != null && reading.hasGivenUp()) {
        return;
      }
      throw e;
    }
    reads.guard.checkSchema(toSchema);
    if (toSchema.isEmpty()) {
      // This reads what the serial stage will need in order to judge it.
      reads.guard.checkChanges(changes, () -> frame(plan, changes, db.t() + 1, 0, "", Map.of()));
    }
    boolean passed = mayBeNext && tryPredicates(reads, plan, resolver, changes, toSchema.isEmpty());
    if (toSchema.isEmpty()) {
      draft(reads, plan, resolver, changes, passed);
      return;
    }
    SchemaRules rules = new SchemaRules(reads.db, extensions, plan.definesBuiltIns);
    SchemaRights.check(reads.db, toSchema, author);
    rules.check(toSchema);
    long startNs = minder.nowNs();
    try {
      Schema schema = db.schema().with(datoms(changes, db.t() + 1));
      new Declarations(reads, plan, schema, rules, changes).survey(db);
      for (Constraint constraint : rules.newConstraints()) {
        reads.guard.checkConstraint(constraint.attribute());
        constraint.survey(reads(db, null, plan), plan.surveys, changes);
      }
    } finally {
      plan.wasSlow(minder.nowNs() - startNs);
    }
  }

  /** Takes changes that leave the schema alone, and whether their predicates have passed. */
  static void draft(
      Reads reads, Plan plan, Resolver resolver, List<Change> changes, boolean passed) {
    Db db = reads.db;
    if (!plan.changesPolicy
        && !reads.guard.readsRecords()
        && Draft.isPossible(reads, plan, changes, passed)) {
      FrameTemplate frame =
          new FrameTemplate(
              db.t() + 1,
              db.nextFamily(),
              body(changes),
              namesNewIds(db, changes),
              described(plan, db.t() + 1),
              tempids(plan, resolver),
              plan.digest);
      plan.draft = new Draft(reads, plan, changes, frame);
    }
  }

  /**
   * Finds a predicate that runs too long here, where nobody waits behind it, and tells whether all
   * passed. A refusal does not count, since the summary may be ahead of this database.
   *
   * @param keepsSchema if not, there is no database after it until the schema's rules have passed
   */
  private boolean tryPredicates(
      Reads reads, Plan plan, Resolver resolver, List<Change> changes, boolean keepsSchema) {
    try {
      Checks.values(minder, reads, plan, changes);
      if (keepsSchema && !plan.ensures.isEmpty()) {
        long now = host == null ? 0 : host.wallMicros();
        long instant = plan.instant == null ? now : plan.instant.micros();
        Frame frame = frame(plan, changes, reads.db.t() + 1, instant, "", Map.of());
        Checks.specs(minder, reads, plan, resolver, changes, frame);
      }
      return true;
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e) || isOverrun(e)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Applies a plan that holds for this database, reading whatever that takes.
   *
   * @throws KeyIsSaved before any other refusal
   */
  public Outcome apply(Db db, Plan plan, Stamp stamp, RecentChanges recent) {
    plan.surveys.mustBeAhead = false;
    plan.answers.allow(Answers.Room.LARGE);
    return apply(db, beside(db, plan), plan, stamp, recent).orElseThrow();
  }

  static boolean stands(Plan plan, @Nullable Reading now, RecentChanges recent) {
    Draft draft = plan.draft;
    return draft != null
        && draft.stands(plan.basisT, recent)
        && (draft.read == null || (now != null && now.repeats(draft.read)));
  }

  /** Returns nothing if the plan needs a survey, or more than the reading gives. */
  Optional<Outcome> apply(
      Db db, @Nullable Reading reading, Plan plan, Stamp stamp, RecentChanges recent) {
    if (stands(plan, reading, recent) && !hasGivenUp(reading)) {
      return Optional.of(
          requireNonNull(plan.draft)
              .apply(db.t() + 1, db.nextFamily(), db.schema(), stamp, recent));
    }
    plan.notes.advance(db.t(), recent);
    Judged judged = judge(reads(db, reading, plan), plan, stamp);
    if (judged == null || hasGivenUp(reading)) {
      return Optional.empty();
    }
    recent.changed(RecentChanges.hashes(judged.changes, plan.key, Long.MAX_VALUE), db.t() + 1);
    return Optional.of(new Outcome(judged.frame, judged.changesRules, false));
  }

  private static boolean hasGivenUp(@Nullable Reading reading) {
    return reading != null && reading.hasGivenUp();
  }

  private static long savedAs(Reads reads, Plan plan) {
    return plan.key == null ? Ids.NONE : reads.holder(BuiltIns.TX_KEY, plan.key);
  }

  /** Returns null if the plan lacks a survey that {@link Surveys#mustBeAhead must be ahead}. */
  @Nullable Judged judge(Reads reads, Plan plan, Stamp stamp) {
    long saved = savedAs(reads, plan);
    if (saved != Ids.NONE) {
      throw new KeyIsSaved(Ids.t(saved));
    }
    if (!Objects.equals(plan.viewer, stamp.author().viewer())) {
      throw new IllegalArgumentException("the plan was not made for its author");
    }
    if (plan.refusal != null) {
      throw plan.refusal;
    }
    if (plan.changesPolicy && !stamp.author().admin()) {
      throw PolicyOperations.needsAdmin();
    }
    try {
      return runRules(reads, plan, stamp);
    } catch (VarveException e) {
      throw reads.guard.censored(e);
    }
  }

  private @Nullable Judged runRules(Reads reads, Plan plan, Stamp stamp) {
    Db db = reads.db;
    long t = db.t() + 1;
    Resolver resolver = new Resolver(reads, plan);
    List<Change> changes = Changes.of(reads, plan, resolver, composites(db.schema()), minder);
    long instant = stamp.instantMicros(plan.instant, plan.onlyChangesSchema(changes));
    List<Change> toSchema = new ArrayList<>();
    for (Change change : changes) {
      if (SchemaRules.covers(change)) {
        toSchema.add(change);
      }
    }
    Checks.values(minder, reads, plan, changes);
    Frame frame = frame(plan, changes, t, instant, stamp.checkedAuthor(), tempids(plan, resolver));
    Declarations declarations = null;
    if (!toSchema.isEmpty()) {
      SchemaRules rules = new SchemaRules(db, extensions, plan.definesBuiltIns);
      reads.guard.checkSchema(toSchema);
      SchemaRights.check(db, toSchema, stamp.author());
      rules.check(toSchema);
      // Every node will fold these facts into its schema. If that can fail, it must fail here.
      Schema schema = db.schema().with(datoms(changes, t));
      Limits.check(db.schema().size(), schema.size());
      SchemaRights.checkShare(db.schema(), schema, toSchema, stamp.author());
      declarations = new Declarations(reads, plan, schema, rules, changes);
      if (!declarations.checkComposites(resolver)) {
        return null;
      }
      for (Constraint constraint : rules.newConstraints()) {
        reads.guard.checkConstraint(constraint.attribute());
        if (!constraint.check(reads, frame, plan.surveys)) {
          return null;
        }
      }
    }
    reads.guard.checkChanges(changes, () -> frame);
    if (declarations == null) {
      checkDeclared(reads, plan, resolver, changes);
    } else if (!declarations.check(resolver)) {
      return null;
    }
    if (!plan.ensures.isEmpty()) {
      Checks.specs(minder, reads, plan, resolver, changes, frame);
    }
    return new Judged(changes, resolver, frame, !toSchema.isEmpty() || plan.changesPolicy);
  }

  /** Takes changes that leave the schema alone. */
  private static void checkDeclared(
      Reads reads, Plan plan, Resolver resolver, List<Change> changes) {
    Declared declared = reads.declared();
    if (!declared.rules.isEmpty()) {
      new DeclaredChecks(reads, plan, reads.db.schema(), declared, changes).check(resolver);
    }
  }

  private static boolean namesNewIds(Db db, List<Change> changes) {
    long firstNew = Ids.of(db.nextFamily(), 0);
    for (Change change : changes) {
      if (change.e() >= firstNew || (change.attribute().isRef() && (Long) change.v() >= firstNew)) {
        return true;
      }
    }
    return false;
  }

  private static List<Datom> datoms(List<Change> changes, long t) {
    List<Datom> datoms = new ArrayList<>(changes.size() + 5);
    for (Change change : changes) {
      datoms.add(new Datom(change.e(), change.a(), change.v(), t, change.added()));
    }
    return datoms;
  }

  private static Frame.Body body(List<Change> changes) {
    return new Frame.Body(datoms(changes, 0));
  }

  /** Adds the built-in facts to those about the transaction itself, and completes its frame. */
  private static Frame frame(
      Plan plan,
      List<Change> changes,
      long t,
      long instant,
      String author,
      Map<String, Long> tempids) {
    // Data may describe its own transaction, and those facts sort among the built-in ones.
    int about = changes.size();
    while (about > 0 && changes.get(about - 1).e() == Ids.transaction(t)) {
      about--;
    }
    List<Datom> own = datoms(changes.subList(about, changes.size()), t);
    describe(own, t, BuiltIns.TX_INSTANT, Instants.ofMicros(instant));
    describe(own, t, BuiltIns.TX_AUTHOR, author);
    own.addAll(described(plan, t));
    own.sort(Index.EAVT.historyOrder());
    Frame frame = body(changes.subList(0, about)).frame(t, instant, own, tempids, plan.digest);
    Limits.check(frame);
    return frame;
  }

  private static List<Datom> described(Plan plan, long t) {
    List<Datom> described = new ArrayList<>(3);
    describe(described, t, BuiltIns.TX_KEY, plan.key);
    describe(described, t, BuiltIns.TX_USER, plan.user);
    describe(described, t, BuiltIns.TX_REASON, plan.reason);
    return described;
  }

  private static void describe(List<Datom> datoms, long t, int a, @Nullable Object v) {
    if (v != null) {
      datoms.add(new Datom(Ids.transaction(t), a, v, t, true));
    }
  }

  private static Map<String, Long> tempids(Plan plan, Resolver resolver) {
    Map<String, Long> tempids = new TreeMap<>();
    plan.tempids.forEach((name, ref) -> {
      if (resolver.id(ref) != Ids.NONE) {
        tempids.put(name, resolver.id(ref));
      }
    });
    return tempids;
  }

  private Composites composites(Schema schema) {
    Composites composites = recentComposites;
    if (!composites.isFor(schema)) {
      composites = new Composites(schema);
      recentComposites = composites;
    }
    return composites;
  }
}
