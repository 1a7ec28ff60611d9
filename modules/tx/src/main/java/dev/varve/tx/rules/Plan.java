package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.tx.Place;
import dev.varve.tx.functions.FunctionRunner;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.Reading;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A request read against a schema: flat operations with typed values, whose entities are not
 * resolved yet. It can be applied to a later database than it was made for. One thread at a time
 * may use it.
 */
public final class Plan {
  /**
   * An assertion, with what the serial stage asks of each one kept at hand.
   *
   * @param plain whether the value holds no {@link Ref}
   * @param upserts whether it gives a tempid an identity value that finds its entity
   */
  record Assert(
      int slot,
      Ref entity,
      Attribute attribute,
      Object value,
      boolean plain,
      boolean upserts,
      Place place) {
    /** New entities take ids in the order of their slots, so this is nearly a frame's order. */
    static final Comparator<Assert> ORDER =
        (x, y) ->
            x.slot != y.slot
                ? Integer.compare(x.slot, y.slot)
                : Integer.compare(x.attribute.id(), y.attribute.id());

    Assert(Ref entity, Attribute attribute, Object value, boolean upserts, Place place) {
      this(entity.slot(), entity, attribute, value, Ref.within(value).isEmpty(), upserts, place);
    }
  }

  /** Without a value, it retracts every value. */
  record Retract(Ref entity, Attribute attribute, @Nullable Object value, Place place) {}

  record RetractEntity(Ref entity, Place place) {}

  /** The comparing half of a swap. */
  record Expect(Ref entity, Attribute attribute, @Nullable Object value, Place place) {}

  record UnchangedSince(Ref entity, long t, Place place) {}

  record Ensure(Ref entity, Ref spec, Place place) {}

  record ExplicitInstant(long micros, Place place) {}

  final long basisT;
  final long digest;
  final @Nullable String key;
  final @Nullable String user;
  final @Nullable String reason;

  final List<Ref> refs = new ArrayList<>();
  final Map<String, Ref> tempids = new HashMap<>();
  final List<Assert> asserts = new ArrayList<>();
  final List<Retract> retracts = new ArrayList<>();
  final List<RetractEntity> retractEntities = new ArrayList<>();
  final List<Expect> expects = new ArrayList<>();
  final List<UnchangedSince> unchanged = new ArrayList<>();
  final List<Ensure> ensures = new ArrayList<>();

  @Nullable KeyedRows rows;

  /** The assertions of unique attributes. */
  final List<Assert> uniques = new ArrayList<>();

  /** The assertions that may have a tempid in their value. */
  final List<Assert> links = new ArrayList<>();

  /** The slots of the entities that something is asserted of. */
  final BitSet subjects = new BitSet();

  /** Those of them that have a fact besides what a reverse key gives them. */
  final BitSet described = new BitSet();

  /** The slots of the entities that are named anywhere but as the id of a map. */
  final BitSet needed = new BitSet();

  /** The slots of the components that are looked for only once their owners are fetched. */
  final BitSet postponed = new BitSet(0);

  boolean mayPostpone = true;

  final Reads.Notes notes;

  @Nullable Draft draft;

  /** Its {@link BusiestFamily}, once a rehearsal has worked out its changes. */
  @Nullable Long busiestFamily;

  /** These two rest on facts alone, and pass from one plan of a request to the next. */
  public final Surveys surveys;

  final Answers answers;

  @Nullable ExplicitInstant instant;

  /** Whether it rests on facts that no reading has noted. */
  boolean holdsOnlyAtBasis;

  /** Is set if making it took facts, as functions and changes of the policy do. */
  @Nullable Reading read;

  /** Is made once it has a predicate. */
  @Nullable Checked checked;

  /** The verdict that planning met, if that was slow or final. It then has no operations. */
  @Nullable VarveException refusal;

  /** A verdict that it met beside the serial stage, on a database that it could have followed. */
  @Nullable VarveException verdict;

  /** Whether its functions were slow when they last ran. */
  boolean callsSlowly;

  /** Whether it has been {@link Turns#prepare prepared} since its turn sent it back. */
  boolean isPrepared;

  /** Gives the writer's limit to rules that are not a writer's. A speculation has none. */
  LongSupplier mostUnindexed = () -> Long.MAX_VALUE;

  boolean wasSlow;
  boolean changesPolicy;

  /** Whether it enables rights or constraints, and so does nothing else. */
  boolean definesBuiltIns;

  /** Whether a constraint or a row has made it read the refs to an entity. */
  boolean readsRefs;

  /** Whether it sets the policy, withholds or releases, even if that changes nothing. */
  boolean usesRights;

  /** Whose rights it has, or null if it has all. */
  final @Nullable Viewer viewer;

  private final Function<Db, WriteGuard> guards;

  Plan(
      long basisT,
      TxRequest request,
      long digest,
      @Nullable Viewer viewer,
      Function<Db, WriteGuard> guards,
      @Nullable Plan earlier) {
    this.surveys = earlier == null ? new Surveys() : earlier.surveys;
    this.answers = earlier == null ? new Answers() : earlier.answers;
    this.wasSlow = earlier != null && earlier.wasSlow;
    this.viewer = viewer;
    this.guards = guards;
    this.basisT = basisT;
    this.notes = new Reads.Notes(basisT);
    this.digest = digest;
    this.key = request.key();
    this.user = request.user();
    this.reason = request.reason();
  }

  /** Returns one with no operations, since functions that have overrun may still add to this. */
  Plan refused(TxRequest request, VarveException why) {
    Plan refused = new Plan(basisT, request, digest, viewer, guards, this);
    refused.refusal = why;
    refused.holdsOnlyAtBasis = holdsOnlyAtBasis;
    refused.read = read;
    refused.callsSlowly = callsSlowly;
    return refused;
  }

  /**
   * Tells whether this plan still says what its request means.
   *
   * @param now of the database that it would follow
   * @param rulesT the last transaction that {@link TxRules.Outcome#changedRules changed the rules}
   */
  public boolean holdsAt(Reading now, long rulesT) {
    return basisT >= now.t()
        || (hasRulesOf(rulesT) && !holdsOnlyAtBasis && (read == null || now.repeats(read)));
  }

  /** Returns what applying it will throw, for any database at which it {@link #holdsAt holds}. */
  public @Nullable VarveException refusal() {
    return refusal;
  }

  /** Tells whether its turn will probably find that its draft stands, and so be short. */
  public boolean mayStand(long rulesT, RecentChanges recent) {
    return (read == null || read.isRepeatable()) && draft != null && draft.stands(rulesT, recent);
  }

  /** Tells whether its predicates were slow when they last ran. */
  public boolean checksSlowly() {
    return checked != null && checked.isSlow();
  }

  /** Tells whether its functions or its predicates were slow when they last ran. */
  public boolean isSlow() {
    return callsSlowly || checksSlowly();
  }

  Checked checked() {
    checked = checked == null ? new Checked() : checked;
    return checked;
  }

  /**
   * Tells whether some work was slow, and notes it if so. A resend then hears this plan's verdict,
   * so ask only if a function, a predicate or a survey ran: any thread can stall.
   */
  boolean wasSlow(long tookNs) {
    boolean isSlow = tookNs >= FunctionRunner.QUICK.toNanos();
    wasSlow |= isSlow;
    return isSlow;
  }

  /** Returns the room that it needs for what it reads, as far as that is known. */
  public Answers.Room wantedRoom() {
    return answers.wanted();
  }

  /** Tells whether it has been refused beside the serial stage. */
  public boolean hasVerdict() {
    return verdict != null;
  }

  /** Tells whether its functions, its predicates or a survey took long. */
  public boolean wasSlow() {
    return wasSlow;
  }

  /** Returns what its last rehearsal left, if that can go on without this plan. */
  public @Nullable Draft draft() {
    return holdsOnlyAtBasis || read != null || draft == null || draft.read != null ? null : draft;
  }

  /** Tells whether the schema that this plan was read against still holds. */
  public boolean hasRulesOf(long rulesT) {
    return basisT >= rulesT;
  }

  /** Returns what holds it to its sender's rights, if it is to follow a database. */
  WriteGuard guard(Db db) {
    return guards.apply(db);
  }

  /**
   * Tells whether it writes to the schema and to nothing else. A write that changes nothing counts,
   * as when a schema or a payment is sent again.
   */
  boolean onlyChangesSchema(List<Change> changes) {
    for (Change change : changes) {
      if (Ids.family(change.e()) != Ids.SCHEMA_FAMILY || !isOfSchema(change.attribute())) {
        return false;
      }
    }
    return !usesRights
        && (changesPolicy
            || definesBuiltIns
            || !changes.isEmpty()
            || !asserts.isEmpty()
            || !retracts.isEmpty())
        && asserts.stream().allMatch(add -> isOfSchema(add.attribute()))
        && retracts.stream().allMatch(drop -> isOfSchema(drop.attribute()));
  }

  private static boolean isOfSchema(Attribute attribute) {
    return attribute.id() <= BuiltIns.ATTR_PREDS || ConstraintKind.named(attribute.ident()) != null;
  }

  int size() {
    return asserts.size()
        + retracts.size()
        + retractEntities.size()
        + unchanged.size()
        + ensures.size();
  }

  /** Ends a round of fetching, and tells whether that has left reads for another. */
  public boolean needsAnotherRound() {
    boolean needed = !postponed.isEmpty();
    postponed.clear();
    mayPostpone = false;
    return needed;
  }

  /** Tells whether it has operations that read the database itself, and not current values. */
  public boolean readsWholeEntities() {
    return readsRefs || !retractEntities.isEmpty() || !unchanged.isEmpty() || !ensures.isEmpty();
  }
}
