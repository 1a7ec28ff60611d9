package dev.varve.db.rights;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.History;
import dev.varve.db.memory.Allowance;
import dev.varve.db.rights.Ancestry.Node;
import dev.varve.db.rights.FamilyTree.Judged;
import dev.varve.db.rights.Verdict.Trial;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out which of a viewer's rules cover each entity of one database value, as
 * docs/operating/rights.md defines that. Thread-safe.
 *
 * <p>Nearly every family is judged whole, as a {@link FamilyTree}. Otherwise this climbs from an
 * entity through all its owners, as far as those that it has lately judged. Only a read's memory
 * limits a climb, and that refuses.
 */
final class Coverage {
  private static final int FEWEST_KNOWN = 64;
  private static final int MOST_KNOWN = 1 << 14;
  private static final int NODE_BYTES = 640;
  private static final int FEWEST_FAMILIES = 16;
  private static final int MOST_FAMILIES = 1 << 10;
  private static final @Nullable Verdict[] NO_VERDICTS = new Verdict[0];

  /** An entity's verdict. Where it says all about what lies above, it {@code isFinal}. */
  record Known(long e, Verdict verdict, boolean isFinal) {}

  /** An entity's values of an attribute, or failing that its last ones. */
  private record Values(List<Datom> facts, boolean areHeld) {}

  final Owners owners;

  private final Db db;
  private final Grants grants;
  private final Viewer viewer;

  /** A race only repeats some work. */
  private volatile @Nullable Known[] known = new Known[0];

  private volatile @Nullable Judged[] families = new Judged[FEWEST_FAMILIES];

  Coverage(Db db, Grants grants, Viewer viewer) {
    this.db = db;
    this.grants = grants;
    this.viewer = viewer;
    this.owners = new Owners(db, grants.components);
  }

  /** Returns the rules that cover an entity. */
  BitSet of(long e) {
    Verdict inTree = inTree(e);
    return (inTree != null ? inTree : climbFrom(e).verdict).covering();
  }

  Known judge(long e) {
    Verdict inTree = inTree(e);
    return inTree != null ? new Known(e, inTree, true) : climbFrom(e);
  }

  @Nullable Verdict inTree(long e) {
    Judged family = recallFamily(Ids.family(e));
    return family != null ? family.of(e) : takesFamily(e) ? judgeFamily(Ids.family(e)).of(e) : null;
  }

  /** A family may be large, so none is fetched for this unless a condition would read it anyway. */
  private boolean takesFamily(long e) {
    return Ids.isOrdinary(e)
        && db instanceof Snapshot whole
        && (!grants.conditionals.isEmpty() || whole.isInMemory(e));
  }

  private Judged judgeFamily(long family) {
    History history = ((Snapshot) db).enclosed(family);
    if (history.isGiant() || history.entities() > FamilyTree.MOST_MEMBERS) {
      return keep(new Judged(family, NO_VERDICTS));
    }
    FamilyTree tree = new FamilyTree(family);
    for (Datom datom : history.changes(grants.judged, db.t())) {
      if (grants.tried.get(datom.a())) {
        tree.tryBy(datom);
      }
      if (grants.owning.get(datom.a())) {
        tree.link(datom.e(), datom.a(), (Long) datom.v());
      }
    }
    return judge(tree);
  }

  /** Judges a family whose datoms have been gathered, and keeps the verdicts for a while. */
  Judged judge(FamilyTree tree) {
    return keep(tree.judge(grants, own -> tryConditions(a -> valuesAmong(own, a))));
  }

  private @Nullable Judged recallFamily(long family) {
    @Nullable Judged[] slots = families;
    Judged last = slots[(int) family & (slots.length - 1)];
    return last != null && last.family() == family ? last : null;
  }

  private Judged keep(Judged family) {
    @Nullable Judged[] slots = families;
    slots[(int) family.family() & (slots.length - 1)] = family;
    return family;
  }

  /** Makes room for the verdicts of a batch's families. */
  void expectMany() {
    if (families.length < MOST_FAMILIES) {
      families = new Judged[MOST_FAMILIES];
    }
  }

  private Known climbFrom(long e) {
    Known last = recall(e);
    if (last != null) {
      return last;
    }
    Ancestry ancestry = new Ancestry(grants, e);
    try (Allowance memory = owners.allowance()) {
      climb(ancestry, memory);
      ancestry.solve();
    }
    return remember(ancestry.nodes);
  }

  /** Fetches together what judging some entities will first read. */
  void prefetch(List<?> entities) {
    Set<Long> unjudged = new LinkedHashSet<>();
    for (int i = 0; i < entities.size(); i++) {
      long e = (Long) entities.get(i);
      if (recallFamily(Ids.family(e)) == null && takesFamily(e)) {
        unjudged.add(Ids.family(e));
      }
    }
    if (unjudged.size() > FEWEST_FAMILIES / 2) {
      expectMany();
    }
    if (!unjudged.isEmpty()) {
      ((Snapshot) db).prefetchEnclosed(unjudged);
    }
    Set<Long> tangled = new LinkedHashSet<>();
    for (int i = 0; i < entities.size(); i++) {
      if (inTree((Long) entities.get(i)) == null) {
        tangled.add((Long) entities.get(i));
      }
    }
    if (!tangled.isEmpty()) {
      prefetchClimbs(tangled);
    }
  }

  private void prefetchClimbs(Collection<Long> entities) {
    List<Scan> scans = new ArrayList<>();
    for (long e : entities) {
      if (!grants.conditionals.isEmpty()) {
        scans.add(Scan.entity(e, Scan.ANY));
      }
      scans.addAll(owners.scans(e));
    }
    var unused = db.prefetch(scans);
  }

  /** Tells whether the rest of a condition's path, from some step on, holds of an entity. */
  boolean leads(long e, Rule.Condition condition, int step) {
    return leads(db.facts(e, condition.path().get(step).id()), condition, step, new HashSet<>());
  }

  /** Takes the entities that have been tried at each step, since paths may join again. */
  private boolean leads(
      List<Datom> facts, Rule.Condition condition, int step, Set<List<Object>> tried) {
    int next = step + 1;
    for (Datom fact : facts) {
      if (next == condition.path().size()
          ? condition.accepts(fact.v(), viewer)
          : tried.add(List.of(next, fact.v()))
              && leads(
                  db.facts((Long) fact.v(), condition.path().get(next).id()),
                  condition,
                  next,
                  tried)) {
        return true;
      }
    }
    return false;
  }

  private void climb(Ancestry ancestry, Allowance memory) {
    for (int next = 0; next < ancestry.nodes.size(); ) {
      List<Node> batch = new ArrayList<>();
      while (next < ancestry.nodes.size() && batch.size() < Batches.SIZE) {
        Node node = ancestry.nodes.get(next++);
        memory.take(NODE_BYTES);
        Known last = recall(node.e);
        if (last != null && last.isFinal) {
          node.settle(last.verdict);
        } else {
          batch.add(node);
        }
      }
      prefetchClimbs(batch.stream().map(node -> node.e).toList());
      for (Node node : batch) {
        node.trial = tryConditions(a -> valuesOf(node.e, a));
        owners.of(node.e, memory).forEach(link -> ancestry.link(node, link.e(), link.a()));
      }
    }
  }

  /** Takes the entity's values of each attribute. */
  private Trial tryConditions(IntFunction<Values> values) {
    Trial trial = new Trial(new BitSet(), new BitSet());
    for (Grants.Conditional rule : grants.conditionals) {
      Values own = values.apply(rule.condition().path().getFirst().id());
      if (own.facts.isEmpty()) {
        continue;
      }
      if (!leads(own.facts, rule.condition(), 0, new HashSet<>())) {
        trial.fails().set(rule.bit());
      } else if (own.areHeld) {
        trial.meets().set(rule.bit());
      }
    }
    return trial;
  }

  private Values valuesOf(long e, int a) {
    List<Datom> held = db.facts(e, a);
    return held.isEmpty() ? lost(db.history(Scan.entity(e, a), -1)) : new Values(held, true);
  }

  /** As {@link #valuesOf}, from an entity's datoms. */
  private static Values valuesAmong(List<Datom> datoms, int a) {
    List<Datom> changes = new ArrayList<>(datoms);
    changes.removeIf(datom -> datom.a() != a);
    List<Datom> held = new ArrayList<>(changes);
    Datoms.keepHolding(held, 0);
    return held.isEmpty() ? lost(changes.iterator()) : new Values(held, true);
  }

  /** Takes the history of a field that has no value. */
  private static Values lost(Iterator<Datom> changes) {
    List<Datom> last = new ArrayList<>();
    changes.forEachRemaining(change -> {
      if (!last.isEmpty() && change.t() > last.getFirst().t()) {
        last.clear();
      }
      if (last.isEmpty() || change.t() == last.getFirst().t()) {
        last.add(change);
      }
    });
    return new Values(last, false);
  }

  private @Nullable Known recall(long e) {
    @Nullable Known[] slots = known;
    Known last = slots.length == 0 ? null : slots[slotOf(e, slots)];
    return last != null && last.e == e ? last : null;
  }

  /** Returns the first. A long climb makes more room, so that its neighbours need not repeat it. */
  private Known remember(List<Node> nodes) {
    @Nullable Known[] slots = known;
    int wanted = Math.clamp(4L * Integer.highestOneBit(nodes.size()), FEWEST_KNOWN, MOST_KNOWN);
    if (slots.length < wanted) {
      slots = new Known[wanted];
      known = slots;
    }
    for (Node node : nodes.reversed()) {
      slots[slotOf(node.e, slots)] = known(node);
    }
    return known(nodes.getFirst());
  }

  private static Known known(Node node) {
    return new Known(node.e, node.verdict(), !node.isOnTopCycle());
  }

  private static int slotOf(long e, @Nullable Known[] slots) {
    return BitMixer.mixPhi(e) & (slots.length - 1);
  }
}
