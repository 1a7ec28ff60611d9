package dev.varve.tx.rules;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.tx.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Judges a plan's uses of {@code db/unchangedSince}. */
final class UnchangedChecks {
  private final Db db;
  private final Reads reads;
  private final Plan plan;
  private final Resolver resolver;

  /** The entities that have been watched. */
  private final LongHashSet seen = new LongHashSet();

  /** The identity values of tempids, by root, once a check has needed them. */
  private final Map<Integer, List<Scan>> identities = new HashMap<>();

  /** The t of the last check, and the attributes that have held components since. */
  private long holdersT = Long.MIN_VALUE;

  private final BitSet holders = new BitSet();

  private @Nullable Datom lastChange;
  private boolean hidesChange;

  private UnchangedChecks(Reads reads, Plan plan, Resolver resolver) {
    this.db = reads.db;
    this.reads = reads;
    this.plan = plan;
    this.resolver = resolver;
  }

  /** Takes the earliest t first, so that no entity need be looked at twice. */
  static void check(Reads reads, Plan plan, Resolver resolver, Predicate<Ref> existed) {
    if (!plan.unchanged.isEmpty()) {
      UnchangedChecks checks = new UnchangedChecks(reads, plan, resolver);
      plan.unchanged.stream()
          .sorted(Comparator.comparingLong(Plan.UnchangedSince::t))
          .forEachOrdered(check -> checks.check(check, existed.test(check.entity())));
    }
  }

  private void check(Plan.UnchangedSince check, boolean existed) {
    if (check.t() > db.t()) {
      throw check.place().invalid("there is no transaction " + check.t() + " yet");
    }
    if (existed) {
      reads.guard.checkWatched(resolver.id(check.entity()), check.place());
      watch(resolver.id(check.entity()), check.t());
    } else {
      identities(check).forEach(scan -> db.history(scan, check.t()).forEachRemaining(this::note));
    }
    Datom last = lastChange;
    if (last != null) {
      throw check
          .place()
          .conflict(
              ConflictException.Reason.CHANGED,
              "transaction %s changed %s of entity %s after t = %s"
                  .formatted(
                      last.t(), db.schema().attributeOf(last.a()).ident(), last.e(), check.t()),
              check.t(),
              last.t());
    }
    if (hidesChange) {
      throw reads.guard.hiddenChange(check.t(), check.place());
    }
  }

  private void note(Datom change) {
    if (!reads.guard.shows(change)) {
      hidesChange = true;
    } else if (lastChange == null || change.t() > lastChange.t()) {
      lastChange = change;
    }
  }

  /**
   * Notes the changes of an entity and of its components at any depth, leaving out those already
   * seen. Its own family is read as a whole, where that takes fewer reads than one for each member.
   */
  private void watch(long top, long sinceT) {
    if (!seen.add(top)) {
      return;
    }
    findHolders(sinceT);
    long family = Ids.family(top);
    boolean isWhole =
        Ids.isOrdinary(top)
            && Ids.member(top) == 0
            && reads.nextMember(family) > holders.cardinality();
    Map<Long, List<Datom>> links = isWhole ? linksOf(family) : Map.of();
    LongArrayList entities = LongArrayList.from(top);
    for (int i = 0; i < entities.size(); i++) {
      long e = entities.get(i);
      boolean isRead = isWhole && Ids.family(e) == family;
      for (Datom fact : isRead ? links.getOrDefault(e, List.of()) : db.facts(e)) {
        if (holders.get(fact.a()) && seen.add((Long) fact.v())) {
          entities.add((Long) fact.v());
        }
      }
      Limits.check("the number of components", entities.size(), Limits.FACTS);
      if (!isRead) {
        db.history(Scan.entity(e, Scan.ANY), sinceT).forEachRemaining(this::note);
      }
    }
    if (isWhole) {
      // Those that an earlier check has seen have not changed since an earlier t.
      db.history(Scan.family(family), sinceT)
          .forEachRemaining(change -> {
            if (seen.contains(change.e())) {
              note(change);
            }
          });
    }
  }

  /** Returns the facts by which a family's members hold components. */
  private Map<Long, List<Datom>> linksOf(long family) {
    Map<Long, List<Datom>> links = new HashMap<>();
    holders.stream()
        .forEach(a ->
            db.scan(within(family, a))
                .forEachRemaining(link ->
                    links.computeIfAbsent(link.e(), unused -> new ArrayList<>()).add(link)));
    return links;
  }

  /** A sender may have read a part under an attribute that has since ceased to be a component's. */
  private void findHolders(long sinceT) {
    if (sinceT == holdersT) {
      return;
    }
    holdersT = sinceT;
    holders.clear();
    for (Attribute attribute : db.schema().attributes()) {
      holders.set(attribute.id(), attribute.component());
    }
    Iterator<Datom> flags = db.history(within(Ids.SCHEMA_FAMILY, BuiltIns.IS_COMPONENT), sinceT);
    flags.forEachRemaining(flag -> {
      Attribute attribute = db.schema().attribute(flag.e());
      if (flag.v().equals(true) && attribute != null && attribute.isRef()) {
        holders.set(attribute.id());
      }
    });
  }

  private static Scan within(long family, int a) {
    Scan all = Scan.family(family);
    return new Scan(Index.AEVT, a, all.firstE(), all.lastE(), null, null);
  }

  /**
   * Returns the values by which an upsert found nothing. Its entity may have been deleted or
   * renumbered since the check's t.
   */
  private List<Scan> identities(Plan.UnchangedSince check) {
    if (identities.isEmpty()) {
      for (Plan.Assert unique : plan.uniques) {
        if (unique.upserts()) {
          identities
              .computeIfAbsent(resolver.root(unique.slot()), unused -> new ArrayList<>())
              .add(Scan.value(unique.attribute().id(), resolver.value(unique.value())));
        }
      }
    }
    List<Scan> values = identities.get(resolver.root(check.entity().slot()));
    if (values == null) {
      throw check
          .place()
          .invalid(
              "db/unchangedSince is asked of an entity that this transaction creates. An id is"
                  + " written as a number");
    }
    return values;
  }
}
