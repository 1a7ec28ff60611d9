package dev.varve.tx.rules;

import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids to new entities. One with an ident joins family 0, a component joins its parent's
 * family, and any other starts a family.
 *
 * <p>The next free id is read from the facts, so an id goes only to an entity that gets one.
 */
final class Allocator {
  private static final long FAMILIES = Ids.family(Ids.FIRST_TRANSACTION);

  private final Reads reads;
  private final Resolver resolver;
  private final BitSet fresh = new BitSet();
  private final BitSet named = new BitSet();
  private final @Nullable Ref[] owners;
  private final long firstNewFamily;
  private long nextFamily;

  /** The last id of each family that gained members. */
  private final Map<Long, Long> lastIds = new HashMap<>();

  /** The family in which each full one continues. */
  private final Map<Long, Long> overflows = new HashMap<>();

  Allocator(Reads reads, Plan plan, Resolver resolver) {
    this.reads = reads;
    this.resolver = resolver;
    this.owners = new Ref[plan.refs.size()];
    this.firstNewFamily = Math.max(1, reads.db.nextFamily());
    this.nextFamily = firstNewFamily;
    for (int slot = 0; (slot = plan.subjects.nextSetBit(slot)) >= 0; slot++) {
      int root = resolver.root(slot);
      if (resolver.idOfRoot(root) == Ids.NONE) {
        fresh.set(root);
      }
    }
    for (Plan.Assert unique : plan.uniques) {
      if (unique.attribute().id() == BuiltIns.IDENT) {
        named.set(resolver.root(unique.slot()));
      }
    }
    checkTempids(plan);
    plan.links.forEach(this::link);
    for (int root = 0; (root = fresh.nextSetBit(root)) >= 0; root++) {
      allocateWithOwners(root);
    }
  }

  /** Tells whether this transaction creates an entity. */
  boolean isNew(Ref ref) {
    return isNewRoot(resolver.root(ref.slot()));
  }

  boolean isNewRoot(int root) {
    return fresh.get(root);
  }

  /** A string of which nothing is asserted is a mistaken ident or id, wherever it stands. */
  private static void checkTempids(Plan plan) {
    for (Ref ref : plan.refs) {
      if (ref instanceof Ref.Temp(int slot, String name, Place place)
          && name != null
          && plan.needed.get(slot)
          && !plan.described.get(slot)) {
        throw place.invalid(
            "the tempid "
                + Coercion.describe(name)
                + " is given no fact of its own. An ident is written with its colon, and an id as a"
                + " number");
      }
    }
  }

  private void link(Plan.Assert link) {
    for (Ref target : Ref.within(link.value())) {
      if (target instanceof Ref.Temp temp && resolver.id(temp) == Ids.NONE) {
        if (!isNew(temp)) {
          throw link.place().invalid("a new entity needs at least one fact of its own");
        }
        int root = resolver.root(temp.slot());
        if (link.attribute().component() && owners[root] == null) {
          owners[root] = link.entity();
        }
      }
    }
  }

  /** Climbs to the topmost owner without an id, cutting any cycle, and allocates downwards. */
  private void allocateWithOwners(int root) {
    if (resolver.idOfRoot(root) != Ids.NONE) {
      return;
    }
    Deque<Integer> chain = new ArrayDeque<>(4);
    long above = Ids.NONE;
    for (int next = root; above == Ids.NONE; ) {
      chain.push(next);
      Ref owner = owners[next];
      owners[next] = null;
      if (owner == null) {
        break;
      }
      next = resolver.root(owner.slot());
      above = resolver.idOfRoot(next);
    }
    for (int next : chain) {
      if (resolver.idOfRoot(next) == Ids.NONE) {
        resolver.assign(next, named.get(next) ? join(Ids.SCHEMA_FAMILY) : under(above));
      }
      above = resolver.idOfRoot(next);
    }
  }

  private long under(long owner) {
    boolean hasFamily =
        owner != Ids.NONE && !Ids.isTransaction(owner) && Ids.family(owner) != Ids.SCHEMA_FAMILY;
    return hasFamily ? join(reads.ranges.growing(Ids.family(owner))) : startFamily();
  }

  static void checkFamilies(long count) {
    Limits.check("the number of families", count, FAMILIES);
  }

  private long startFamily() {
    checkFamilies(nextFamily + 1);
    return Ids.of(nextFamily++, 0);
  }

  private long join(long family) {
    long e = Math.max(lastId(family) + 1, reads.ranges.firstNamed());
    if (Ids.family(e) == family) {
      lastIds.put(Ids.family(e), e);
      return e;
    }
    if (family == Ids.SCHEMA_FAMILY) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "at most "
              + (Ids.MEMBERS_PER_FAMILY - Ids.FIRST_USER_MEMBER)
              + " entities can be created with an ident");
    }
    Long overflow = overflows.get(family);
    if (overflow != null) {
      return join(overflow);
    }
    long first = startFamily();
    overflows.put(family, Ids.family(first));
    return first;
  }

  /** For an annex that is still empty, this is the id before its first. */
  private long lastId(long family) {
    Long last = lastIds.get(family);
    if (last != null) {
      return last;
    }
    return Ids.of(family, 0) + (family >= firstNewFamily ? 0 : reads.nextMember(family) - 1);
  }
}
