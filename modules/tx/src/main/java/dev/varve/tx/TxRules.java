package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.Bytes;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a request into the frame of the next transaction, or throws the error that refuses it.
 * Thread-safe. Methods block while the database fetches what is not cached.
 *
 * <p>{@link #speculate} does it all at once. A writer calls {@link #plan} and {@link #warm} on any
 * thread against a recent database, and then {@link #apply} against the newest. Answering a retry
 * is the writer's business.
 */
public final class TxRules {
  /**
   * A transaction that passed the rules.
   *
   * @param changedRules whether plans that were made before it must be made again
   */
  public record Outcome(Frame frame, TxResult result, boolean changedRules) {}

  private final Extensions extensions = new Extensions();
  private volatile Composites recentComposites = new Composites(Schema.BUILT_IN);

  /** Finds the transaction functions and predicates on the class path. */
  public TxRules() {}

  /**
   * Returns the frame that a request would become after a database, for {@link Db#with}. Its
   * instant is the one given, or the first that is free. Its key is not recorded.
   */
  public Frame speculate(Db db, TxRequest request, String author, long instantMicros) {
    Plan plan = plan(db, EncodedRequest.of(request.withKey(null)));
    List<Datom> last =
        db.t() == 0 ? List.of() : db.facts(Ids.transaction(db.t()), BuiltIns.TX_INSTANT);
    long settled =
        last.isEmpty() ? Position.NEVER : Instants.toMicros((Instant) last.getFirst().v());
    Position after = new Position(db.t(), settled, plan.instant == null);
    return apply(db, plan, new Stamp(author, after, instantMicros), new RecentChanges(0)).frame();
  }

  /** Decodes a request, reads it against the schema and calls its functions. */
  public Plan plan(Db db, EncodedRequest encoded) {
    return plan(db, encoded.decode(), encoded.digest());
  }

  /** Plans a request that {@link EncodedRequest#decode} returned. */
  public Plan plan(Db db, TxRequest request, long digest) {
    Plan plan = new Plan(db.t(), request, digest);
    new Parser(db, extensions, plan).operations(request.data(), Place.DATA);
    plan.asserts.sort(Plan.Assert.ORDER);
    return plan;
  }

  /** Returns what a plan is known to read before any entity is resolved, to be fetched together. */
  public static List<Scan> firstReads(Plan plan) {
    List<Scan> scans = new ArrayList<>();
    for (Ref ref : plan.refs) {
      if (ref instanceof Ref.Lookup lookup && Ref.within(lookup.value()).isEmpty()) {
        scans.add(Scan.value(lookup.attribute().id(), lookup.value()));
      } else if (ref instanceof Ref.Id id
          && Ids.family(id.e()) != Ids.SCHEMA_FAMILY
          && !Ids.isTransaction(id.e())
          && (Ids.member(id.e()) != 0 || plan.subjects.get(id.slot()))) {
        scans.add(Scan.entity(id.e(), Scan.ANY));
      }
    }
    for (Plan.Assert unique : plan.uniques) {
      if (unique.plain()) {
        scans.add(Scan.value(unique.attribute().id(), unique.value()));
      }
    }
    return scans;
  }

  /**
   * Rehearses a plan, so that applying it need hardly read. Call it once its {@link #firstReads}
   * are cached. The database is the one that the plan was made for.
   *
   * @throws VarveException a refusal, which a later database may not repeat, or a failure to read
   */
  public void warm(Host host, Db db, Plan plan) {
    Reads reads = new Reads(db, plan, null);
    BitSet read = (BitSet) plan.subjects.clone();
    plan.retracts.forEach(retract -> read.set(retract.entity().slot()));
    plan.ensures.forEach(ensure -> read.set(ensure.entity().slot()));
    // What is not found may be in flight, and must not keep the rest from being fetched.
    List<Scan> scans = new ArrayList<>();
    for (Ref ref : plan.refs) {
      if (ref instanceof Ref.Lookup lookup) {
        long e = holder(reads, lookup.attribute().id(), lookup.value());
        if (e != Ids.NONE && read.get(ref.slot())) {
          scans.add(Scan.entity(e, Scan.ANY));
        }
      } else if (read.get(ref.slot()) && ref instanceof Ref.Id id) {
        scans.add(Scan.entity(id.e(), Scan.ANY));
      }
    }
    for (Plan.Assert unique : plan.uniques) {
      long e = holder(reads, unique.attribute().id(), unique.value());
      if (e != Ids.NONE && unique.upserts()) {
        scans.add(Scan.entity(e, Scan.ANY));
      }
    }
    if (plan.key != null) {
      holder(reads, BuiltIns.TX_KEY, plan.key);
    }
    host.await(db.prefetch(scans));
    List<Change> changes =
        Changes.of(reads, plan, new Resolver(reads, plan), composites(db.schema()));
    List<Change> toSchema = changes.stream().filter(SchemaRules::covers).toList();
    if (!toSchema.isEmpty()) {
      SchemaRules rules = new SchemaRules(db, extensions);
      rules.check(toSchema);
      for (Constraint constraint : rules.newConstraints()) {
        if (constraint.holdsIn(db)) {
          plan.surveyed.add(constraint);
        }
      }
    }
  }

  /** Applies a plan that {@link Plan#holdsAt holds} for this database. */
  public Outcome apply(Db db, Plan plan, Stamp stamp, RecentChanges recent) {
    long t = db.t() + 1;
    long instant = stamp.instantMicros(plan.instant);
    Reads reads = new Reads(db, plan, recent);
    if (plan.key != null && reads.holder(BuiltIns.TX_KEY, plan.key) != Ids.NONE) {
      throw new IllegalStateException("the key " + plan.key + " is saved already");
    }
    Resolver resolver = new Resolver(reads, plan);
    List<Change> changes = Changes.of(reads, plan, resolver, composites(db.schema()));
    List<Datom> datoms = new ArrayList<>(changes.size() + 5);
    List<Change> toSchema = new ArrayList<>();
    for (Change change : changes) {
      datoms.add(new Datom(change.e(), change.a(), change.v(), t, change.added()));
      recent.familyChanged(Ids.family(change.e()), t);
      if (change.attribute().isUnique()) {
        recent.changed(new UniqueValue(change.a(), change.v()), t);
      }
      if (SchemaRules.covers(change)) {
        toSchema.add(change);
      }
      if (change.added() && !plan.predicates.isEmpty()) {
        Checks.value(extensions, plan.predicates.getOrDefault(change.a(), List.of()), change);
      }
    }
    Limits.check("the length of the author", stamp.author().length(), Limits.NAME_LENGTH);
    describe(datoms, t, BuiltIns.TX_INSTANT, Instants.ofMicros(instant));
    describe(datoms, t, BuiltIns.TX_AUTHOR, stamp.author());
    describe(datoms, t, BuiltIns.TX_KEY, plan.key);
    describe(datoms, t, BuiltIns.TX_USER, plan.user);
    describe(datoms, t, BuiltIns.TX_REASON, plan.reason);
    if (plan.key != null) {
      recent.changed(new UniqueValue(BuiltIns.TX_KEY, plan.key), t);
    }
    Map<String, Long> tempids = tempids(plan, resolver);
    Frame frame = encode(t, instant, datoms, tempids, plan.digest);
    if (!toSchema.isEmpty()) {
      SchemaRules rules = new SchemaRules(db, extensions);
      rules.check(toSchema);
      // Every node will fold these facts into its schema. If that can fail, it must fail here.
      db.schema().with(datoms);
      for (Constraint constraint : rules.newConstraints()) {
        if (plan.surveyed.contains(constraint)) {
          constraint.checkSince(db.with(frame), plan.basisT);
        } else {
          constraint.check(db.with(frame));
        }
      }
    }
    if (!plan.ensures.isEmpty()) {
      Db after = db.with(frame);
      for (Plan.Ensure ensure : plan.ensures) {
        long e = resolver.id(ensure.entity());
        Checks.entity(extensions, after, e, resolver.id(ensure.spec()), ensure.place());
      }
    }
    return new Outcome(frame, new TxResult(t, instant, tempids), !toSchema.isEmpty());
  }

  private static long holder(Reads reads, int a, Object value) {
    return Ref.within(value).isEmpty() ? reads.holder(a, value) : Ids.NONE;
  }

  private static Frame encode(
      long t, long instant, List<Datom> datoms, Map<String, Long> tempids, long digest) {
    // A short request can retract more long values than fit in memory, so count before encoding.
    long atLeast = 0;
    for (Datom datom : datoms) {
      atLeast += length(datom.v());
    }
    Limits.check("the size of the transaction in bytes", atLeast, Limits.TRANSACTION_BYTES);
    Frame frame = Frame.of(t, instant, datoms, tempids, digest);
    Limits.check(
        "the size of the transaction in bytes", frame.bytes().length, Limits.TRANSACTION_BYTES);
    return frame;
  }

  private static long length(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length();
    } else if (value instanceof Bytes bytes) {
      return bytes.length();
    }
    return value instanceof ArrayList<?> tuple
        ? tuple.stream().mapToLong(TxRules::length).sum()
        : 0;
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
