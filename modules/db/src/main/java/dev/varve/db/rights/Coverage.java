package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.history.Field;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out which of a viewer's rules cover each entity of one database value. Thread-safe.
 *
 * <p>An entity that has the first attribute of a rule's condition must meet that condition. That is
 * enough, unless it lies beneath a ref that the rule excepts. Otherwise an entity is covered if an
 * owner is, unless the rule excepts the ref from that owner or the viewer cannot read it. A rule
 * with no condition also covers whatever has no owner. An entity that has lost the attribute
 * follows its owners only if its last value met the condition, so that a deletion shows nothing.
 *
 * <p>The owners of a component are those in its own family, which cost no further fetch. If it has
 * none there, they are those elsewhere, or failing that its last ones.
 */
final class Coverage {
  private static final int KNOWN_SLOTS = 8;
  private static final int MOST_DEPTH = 200;
  private static final int MOST_OWNERS_VISITED = 1000;

  private record Known(long e, long rules) {}

  /** One way up from an entity through its owners. */
  private static final class Climb {
    final List<Long> below = new ArrayList<>();
    int visited;

    /** Whether a cycle or a limit was met, after which an answer holds only for this climb. */
    boolean isCut;
  }

  private final Db db;
  private final Grants grants;
  private final Viewer viewer;

  /** A race only repeats some work. */
  private final @Nullable Known[] known = new Known[KNOWN_SLOTS];

  private FamilyLinks family = FamilyLinks.NONE;

  Coverage(Db db, Grants grants, Viewer viewer) {
    this.db = db;
    this.grants = grants;
    this.viewer = viewer;
  }

  /** Returns the mask of the rules that cover an entity. */
  long of(long e) {
    return of(e, null, 0);
  }

  /** Tells whether the rest of a condition's path, from some step on, holds of an entity. */
  boolean leads(long e, Rule.Condition condition, int step) {
    return leads(db.facts(e, condition.path().get(step).id()), condition, step);
  }

  private boolean leads(List<Datom> facts, Rule.Condition condition, int step) {
    for (Datom fact : facts) {
      if (step + 1 == condition.path().size()
          ? condition.accepts(fact.v(), viewer)
          : leads((Long) fact.v(), condition, step + 1)) {
        return true;
      }
    }
    return false;
  }

  private long of(long e, @Nullable Climb climb, int depth) {
    if (depth > MOST_DEPTH) {
      if (climb != null) {
        climb.isCut = true;
      }
      return Grants.EVERYWHERE;
    }
    if (Ids.member(e) > 0) {
      FamilyLinks links = linksOf(e);
      long owner = links.owner(e);
      if (owner != Ids.NONE) {
        return Grants.EVERYWHERE | passed(of(owner, climb, depth + 1), links.via(e));
      }
    }
    Known last = known[slotOf(e)];
    return last != null && last.e == e
        ? last.rules
        : judge(e, climb == null ? new Climb() : climb, depth);
  }

  private long judge(long e, Climb climb, int depth) {
    long rules = Grants.EVERYWHERE;
    long undecided = 0;
    for (int bit = 0; bit < grants.narrow.size(); bit++) {
      Rule.Condition condition = grants.narrow.get(bit).condition();
      List<Datom> first =
          condition == null ? List.of() : linksOf(e).start(db, e, condition.path().getFirst().id());
      if (condition == null || (first.isEmpty() && !lastFailed(e, condition))) {
        undecided |= 1L << bit;
      } else if (leads(first, condition, 0)) {
        rules |= 1L << bit;
      }
    }
    if ((rules & grants.exceptingAny) != 0) {
      long beneath = rules & exceptingAbove(e);
      rules &= ~beneath;
      undecided |= beneath;
    }
    if (undecided != 0) {
      rules |= undecided & inherited(e, climb, depth);
    }
    if (!climb.isCut) {
      known[slotOf(e)] = new Known(e, rules);
    }
    return rules;
  }

  /**
   * Tells whether an entity has lost values that start a condition, and the last did not meet it.
   */
  private boolean lastFailed(long e, Rule.Condition condition) {
    List<Datom> changes = new ArrayList<>();
    db.history(Scan.entity(e, condition.path().getFirst().id()), -1).forEachRemaining(changes::add);
    long lastT = changes.stream().mapToLong(Datom::t).max().orElse(0);
    changes.removeIf(change -> change.t() < lastT);
    return !changes.isEmpty() && !leads(changes, condition, 0);
  }

  private long inherited(long e, Climb climb, int depth) {
    if (climb.below.contains(e) || ++climb.visited > MOST_OWNERS_VISITED) {
      climb.isCut = true;
      return 0;
    }
    List<Datom> links = nearest(owners(e));
    long rules = links.isEmpty() ? grants.unconditional : 0;
    climb.below.add(e);
    for (Datom link : links) {
      rules |= passed(of(link.e(), climb, depth + 1), link.a());
    }
    climb.below.removeLast();
    return rules;
  }

  /**
   * Returns the rules that except some ref above an entity. Any entity can become a component
   * without a change to its own family, so even a claim costs a look for its owners.
   */
  private long exceptingAbove(long e) {
    long rules = 0;
    List<Long> found = new ArrayList<>(List.of(e));
    for (int i = 0; i < found.size(); i++) {
      for (Datom link : owners(found.get(i))) {
        rules |= grants.excepting.get(link.a());
        if (!found.contains(link.e())) {
          found.add(link.e());
        }
        if (found.size() > MOST_OWNERS_VISITED) {
          return grants.exceptingAny;
        }
      }
    }
    return rules;
  }

  /** Tells whether an entity was made as a component. */
  private static boolean isMember(long e) {
    return Ids.isOrdinary(e) && Ids.member(e) > 0;
  }

  /** Returns those of an owner's rules that reach the components of one of its attributes. */
  private long passed(long rules, int a) {
    return (rules & grants.readers.get(a)) == 0 ? 0 : rules & ~grants.excepting.get(a);
  }

  private static int slotOf(long e) {
    return (int) (Ids.family(e) + e) & (KNOWN_SLOTS - 1);
  }

  private FamilyLinks linksOf(long e) {
    FamilyLinks links = family;
    if (!links.isOf(e)) {
      links = FamilyLinks.of(db, e, grants.allStarts);
      family = links;
    }
    return links;
  }

  /** Returns the reads that find an entity's owners. */
  List<Scan> ownerScans(long e) {
    // One that was not made as a component may be referred to by millions, in other ways.
    return isMember(e)
        ? List.of(Scan.refsTo(e, Scan.ANY))
        : grants.components.stream().map(link -> Scan.refsTo(e, link.id())).toList();
  }

  /** Returns the refs that hold a component, or failing that the last that did. */
  private List<Datom> owners(long e) {
    List<Scan> scans = ownerScans(e);
    var unused = db.prefetch(scans);
    Map<Field, Datom> last = new HashMap<>();
    for (Scan scan : scans) {
      db.history(scan, -1)
          .forEachRemaining(ref -> {
            if (db.schema().attributeOf(ref.a()).component()) {
              last.merge(new Field(ref.e(), ref.a()), ref, (x, y) -> x.t() > y.t() ? x : y);
            }
          });
    }
    if (last.isEmpty()) {
      return List.of();
    }
    long best = last.values().stream().mapToLong(Coverage::rank).max().orElse(0);
    return last.values().stream().filter(link -> rank(link) == best).toList();
  }

  private static long rank(Datom link) {
    return link.added() ? Long.MAX_VALUE : link.t();
  }

  private static List<Datom> nearest(List<Datom> links) {
    List<Datom> near =
        links.stream()
            .filter(link -> link.added() && Ids.family(link.e()) == Ids.family((Long) link.v()))
            .toList();
    return near.isEmpty() ? links : near;
  }
}
