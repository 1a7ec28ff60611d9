package dev.varve.db.rights;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private record Link(Node owner, int a, Node part) {}

  static final class Node {
    final long e;
    Verdict.Trial trial = Verdict.Trial.NEITHER;
    private final List<Link> links = new ArrayList<>(1);
    private final List<Link> parts = new ArrayList<>(1);
    private Verdict verdict = new Verdict();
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
    spread(link -> link.part.verdict.barBelow(link.owner.verdict, link.a, grants));
    for (Node node : nodes) {
      if (node.isTop && !node.isSettled) {
        node.verdict.coverAsTop(node.trial, grants);
      }
    }
    spread(
        link -> link.part.verdict.coverBelow(link.owner.verdict, link.a, link.part.trial, grants));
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
}
