package dev.varve.db.rights;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One entity and those above it, which may share owners and form cycles. Once {@link Coverage} has
 * read them, this works out which rules cover each. It reads nothing, and is for one thread.
 */
final class Ancestry {
  /**
   * How the narrow rules stand at an entity. The sets do not change once it has been solved.
   *
   * @param barred those that except a ref somewhere above it
   * @param open those for which some chain down to it has no entity that fails the condition
   * @param covering those that cover it, and those that cover everything
   */
  record Verdict(BitSet barred, BitSet open, BitSet covering) {}

  private record Link(Node owner, int a, Node part) {}

  static final class Node {
    final long e;
    final BitSet meets = new BitSet();
    final BitSet fails = new BitSet();
    private final List<Link> links = new ArrayList<>(1);
    private final List<Link> parts = new ArrayList<>(1);
    private Verdict verdict = new Verdict(new BitSet(), new BitSet(), new BitSet());
    private boolean isSettled;
    private boolean isTop;

    private Node(long e) {
      this.e = e;
    }

    /** Takes a verdict that is known already, in place of all that lies above. */
    void settle(Verdict known) {
      verdict = known;
      isSettled = true;
    }

    boolean isSettled() {
      return isSettled;
    }

    Verdict verdict() {
      return verdict;
    }

    /** Tells whether it is a top only together with others. That shows only if all are climbed. */
    boolean isOnTopCycle() {
      return isTop && !links.isEmpty();
    }
  }

  /** In the order in which they were found, so an entity comes before most of its owners. */
  final List<Node> nodes = new ArrayList<>();

  private final Map<Long, Node> byEntity = new HashMap<>();
  private final Grants grants;

  Ancestry(Grants grants, long e) {
    this.grants = grants;
    var unused = node(e);
  }

  void link(Node part, long owner, int a) {
    Node above = node(owner);
    Link link = new Link(above, a, part);
    part.links.add(link);
    above.parts.add(link);
  }

  void solve() {
    markTops();
    spread(this::bar);
    for (Node node : nodes) {
      if (node.isTop && !node.isSettled) {
        var unused = cover(node, grants.narrow, grants.unconditional);
      }
    }
    spread(this::cover);
  }

  private Node node(long e) {
    return byEntity.computeIfAbsent(
        e,
        unused -> {
          nodes.add(new Node(e));
          return nodes.getLast();
        });
  }

  /**
   * Finds the entities that have nothing above them which is not also beneath them. Walks down are
   * started until all are reached. A start that no later walk comes to is a top, with all above it.
   */
  private void markTops() {
    List<Node> starts = new ArrayList<>();
    Set<Node> reached = new HashSet<>();
    for (Node node : nodes.reversed()) {
      if (walk(node, Ancestry::partsOf, reached)) {
        starts.add(node);
      }
    }
    reached.clear();
    Set<Node> tops = new HashSet<>();
    for (Node start : starts.reversed()) {
      if (walk(start, Ancestry::partsOf, reached)) {
        var unused = walk(start, each -> each.links.stream().map(Link::owner).toList(), tops);
      }
    }
    tops.forEach(top -> top.isTop = true);
  }

  /** Adds all that a start leads to, and tells whether the start itself was new. */
  private static boolean walk(Node start, Function<Node, List<Node>> next, Set<Node> reached) {
    if (!reached.add(start)) {
      return false;
    }
    for (Deque<Node> due = new ArrayDeque<>(List.of(start)); !due.isEmpty(); ) {
      for (Node other : next.apply(due.remove())) {
        if (reached.add(other)) {
          due.add(other);
        }
      }
    }
    return true;
  }

  private static List<Node> partsOf(Node node) {
    return node.parts.stream().map(Link::part).toList();
  }

  /** Passes rules down every link, and on from each part that gains one, until none does. */
  private void spread(Predicate<Link> gains) {
    for (SequencedSet<Node> due = new LinkedHashSet<>(nodes.reversed()); !due.isEmpty(); ) {
      for (Link link : due.removeFirst().parts) {
        if (gains.test(link)) {
          due.add(link.part);
        }
      }
    }
  }

  private boolean bar(Link link) {
    BitSet barred = link.part.verdict.barred;
    int before = barred.cardinality();
    barred.or(link.owner.verdict.barred);
    barred.or(grants.excepting.of(link.a));
    return barred.cardinality() > before;
  }

  private boolean cover(Link link) {
    Verdict owner = link.owner.verdict;
    boolean isReadable = owner.covering.intersects(grants.readers.of(link.a));
    return cover(link.part, owner.open, isReadable ? owner.covering : grants.everywhere);
  }

  /** Gives an entity the rules that are open, and that cover, on one more way down to it. */
  private boolean cover(Node node, BitSet open, BitSet covering) {
    Verdict own = node.verdict;
    int before = own.open.cardinality() + own.covering.cardinality();
    own.open.or(open);
    own.open.andNot(node.fails);
    own.covering.or(covering);
    own.covering.or(node.meets);
    own.covering.and(own.open);
    own.covering.andNot(own.barred);
    own.covering.or(grants.everywhere);
    return own.open.cardinality() + own.covering.cardinality() > before;
  }
}
