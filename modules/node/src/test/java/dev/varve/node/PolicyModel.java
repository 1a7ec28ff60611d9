package dev.varve.node;

import dev.varve.api.Fact;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a policy shows one viewer, worked out from a list of all facts, with no short cuts. */
final class PolicyModel {
  /** A rule whose kind of condition is empty if it has none. */
  record Rule(
      String group,
      List<String> read,
      List<String> except,
      String kind,
      List<String> condition,
      boolean withheld) {
    Map<String, Object> data() {
      Map<String, Object> data =
          new HashMap<>(
              Map.of("group", group, "read", read, "except", except, "withheld", withheld));
      if (!kind.isEmpty()) {
        data.put(kind, condition);
      }
      return data;
    }

    boolean reads(Fact fact) {
      return names(read, fact) && !names(except, fact);
    }
  }

  private record Cover(Rule rule, long e) {}

  private final List<Fact> log;
  private final List<Fact> now;
  private final Set<String> components;
  private final Set<Fact> withheld;
  private final Viewer viewer;
  private final List<Rule> rules;
  private final Set<Cover> covered = new HashSet<>();

  PolicyModel(
      List<Fact> log,
      Set<String> components,
      List<Rule> policy,
      Set<Fact> withheld,
      Viewer viewer) {
    this.log = log;
    this.now = holding(log);
    this.components = components;
    this.withheld = withheld;
    this.viewer = viewer;
    rules =
        policy.stream()
            .filter(rule -> rule.group.equals("*") || viewer.groups().contains(rule.group))
            .toList();
    for (int size = -1; size < covered.size(); ) {
      size = covered.size();
      for (long e : log.stream().map(Fact::e).distinct().toList()) {
        rules.stream()
            .filter(rule -> covers(rule, e))
            .forEach(rule -> covered.add(new Cover(rule, e)));
      }
    }
  }

  /** Returns the assertions that still stand at the end of a log. */
  static List<Fact> holding(List<Fact> log) {
    List<Fact> held = new ArrayList<>();
    for (Fact fact : log) {
      if (fact.added()) {
        held.add(fact);
      } else {
        held.removeIf(other -> isSame(fact, other));
      }
    }
    return held;
  }

  boolean shows(Fact fact) {
    Fact assertion =
        log.stream()
            .filter(other -> other.added() && other.t() <= fact.t() && isSame(fact, other))
            .toList()
            .getLast();
    boolean isOpen = !withheld.contains(assertion);
    return (viewer.admin() && isOpen)
        || rules.stream().anyMatch(rule -> grants(rule, fact) && (isOpen || rule.withheld));
  }

  private boolean grants(Rule rule, Fact fact) {
    return rule.reads(fact) && covered.contains(new Cover(rule, fact.e()));
  }

  private boolean covers(Rule rule, long e) {
    if (rule.kind.isEmpty() && components.stream().noneMatch(rule.except::contains)) {
      return true;
    }
    if (isBeneathException(rule, e, new HashSet<>()) || !isOpen(rule, e, new HashSet<>())) {
      return false;
    }
    return (rule.kind.isEmpty() ? isTop(e) : meets(rule, values(e, rule.condition.getFirst())))
        || owners(e).stream()
            .anyMatch(ref ->
                covered.contains(new Cover(rule, ref.e()))
                    && (viewer.admin() || rules.stream().anyMatch(any -> grants(any, ref))));
  }

  private boolean isOpen(Rule rule, long e, Set<Long> met) {
    return met.add(e)
        && !fails(rule, e)
        && (isTop(e) || owners(e).stream().anyMatch(ref -> isOpen(rule, ref.e(), met)));
  }

  private boolean fails(Rule rule, long e) {
    String a = rule.condition.getFirst();
    List<Object> own = values(e, a).isEmpty() ? lastValues(e, a) : values(e, a);
    return !rule.kind.isEmpty() && !own.isEmpty() && !meets(rule, own);
  }

  private boolean isTop(long e) {
    return above(e, new HashSet<>()).stream()
        .allMatch(other -> above(other, new HashSet<>()).contains(e));
  }

  private Set<Long> above(long e, Set<Long> met) {
    for (Fact ref : owners(e)) {
      if (met.add(ref.e())) {
        above(ref.e(), met);
      }
    }
    return met;
  }

  private List<Object> lastValues(long e, String a) {
    List<Fact> ever =
        log.stream().filter(fact -> fact.e() == e && fact.a().text().equals(a)).toList();
    return ever.stream().filter(fact -> fact.t() == ever.getLast().t()).map(Fact::v).toList();
  }

  private boolean meets(Rule rule, List<Object> first) {
    List<String> path = rule.condition;
    List<Object> ends = first;
    for (String a : path.subList(1, path.size() - (rule.kind.equals("where") ? 1 : 0))) {
      ends = ends.stream().flatMap(from -> values((Long) from, a).stream()).toList();
    }
    return switch (rule.kind) {
      case "where" -> ends.contains(path.getLast());
      case "whereCaller" -> ends.contains(viewer.name());
      default -> viewer.groups().stream().anyMatch(ends::contains);
    };
  }

  private boolean isBeneathException(Rule rule, long e, Set<Long> met) {
    return met.add(e)
        && owners(e).stream()
            .anyMatch(ref -> names(rule.except, ref) || isBeneathException(rule, ref.e(), met));
  }

  private List<Fact> owners(long e) {
    List<Fact> held = refs(now, e);
    List<Fact> ever = refs(log, e);
    return held.isEmpty()
        ? ever.stream().filter(ref -> ref.t() == ever.getLast().t()).toList()
        : held;
  }

  private List<Fact> refs(List<Fact> facts, long e) {
    return facts.stream()
        .filter(fact -> fact.v().equals(e) && fact.e() != e && components.contains(fact.a().text()))
        .toList();
  }

  private List<Object> values(long e, String a) {
    return now.stream()
        .filter(fact -> fact.e() == e && fact.a().text().equals(a))
        .map(Fact::v)
        .toList();
  }

  private static boolean isSame(Fact one, Fact other) {
    return one.e() == other.e() && one.a().equals(other.a()) && one.v().equals(other.v());
  }

  private static boolean names(List<String> patterns, Fact fact) {
    return patterns.contains("*")
        || patterns.contains(fact.a().text())
        || patterns.contains(fact.a().namespace() + "/*");
  }
}
