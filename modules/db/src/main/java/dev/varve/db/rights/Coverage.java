package dev.varve.db.rights;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.db.rights.Ancestry.Node;
import dev.varve.db.rights.Ancestry.Verdict;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out which of a viewer's rules cover each entity of one database value, as docs/rights.md
 * defines that. Thread-safe.
 *
 * <p>It climbs from an entity through all its owners, as far as those that it has lately judged.
 * Only a read's memory limits a climb, and that refuses.
 */
final class Coverage {
  private static final int FEWEST_KNOWN = 64;
  private static final int MOST_KNOWN = 1 << 14;
  private static final int NODE_BYTES = 640;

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

  Coverage(Db db, Grants grants, Viewer viewer) {
    this.db = db;
    this.grants = grants;
    this.viewer = viewer;
    this.owners = new Owners(db, grants.components);
  }

  /** Returns the rules that cover an entity. */
  BitSet of(long e) {
    return judge(e).verdict.covering();
  }

  Known judge(long e) {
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

  /** Starts to fetch together what judging some entities will first read. */
  void prefetch(Collection<Long> entities) {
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
      prefetch(batch.stream().map(node -> node.e).toList());
      for (Node node : batch) {
        tryConditions(node);
        owners.of(node.e, memory).forEach(link -> ancestry.link(node, link.e(), link.a()));
      }
    }
  }

  private void tryConditions(Node node) {
    Map<Integer, Values> byAttribute = new HashMap<>();
    for (Grants.Conditional rule : grants.conditionals) {
      Values own =
          byAttribute.computeIfAbsent(
              rule.condition().path().getFirst().id(), a -> valuesOf(node.e, a));
      if (own.facts.isEmpty()) {
        continue;
      }
      if (!leads(own.facts, rule.condition(), 0, new HashSet<>())) {
        node.fails.set(rule.bit());
      } else if (own.areHeld) {
        node.meets.set(rule.bit());
      }
    }
  }

  private Values valuesOf(long e, int a) {
    List<Datom> held = db.facts(e, a);
    if (!held.isEmpty()) {
      return new Values(held, true);
    }
    List<Datom> last = new ArrayList<>();
    db.history(Scan.entity(e, a), -1)
        .forEachRemaining(change -> {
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
