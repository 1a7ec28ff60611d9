package dev.varve.node;

import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What docs/operating/rights.md says, written naively. Change it only from the manual's words. Ids
 * are only compared for equality.
 *
 * @param history every assertion and retraction
 * @param withheld the assertions that are withheld
 * @param names for each attribute, all the names that it has had, with the present one last
 * @param components the attributes that have {@code db/isComponent} now
 * @param covered each viewer's pairs of a rule and an entity, to be cleared with every change
 */
record ManualRights(
    List<Event> history,
    Set<Event> withheld,
    Map<String, List<String>> names,
    Set<String> components,
    List<Rule> rules,
    Map<Viewer, Set<List<Object>>> covered) {
  static final String COMPOSITE = "pair";
  static final List<String> SOURCES = List.of("region", "body");

  record Event(long e, String a, Object v, long t, boolean added) {
    boolean isOfSameFact(Event other) {
      return e == other.e && a.equals(other.a) && v.equals(other.v);
    }
  }

  /** The path is empty if there is no condition. Only the field {@code where} uses the value. */
  record Rule(
      String group,
      List<String> read,
      List<String> write,
      List<String> except,
      String field,
      List<String> path,
      String value,
      boolean withheld) {}

  enum Right {
    READ,
    WRITE,
    SEE_WITHHELD
  }

  static List<Event> factsAt(List<Event> events, long t) {
    return events.stream()
        .filter(f ->
            f.added
                && f.t <= t
                && events.stream().noneMatch(g -> g.isOfSameFact(f) && g.t > f.t && g.t <= t))
        .toList();
  }

  ManualRights after(List<Event> changes) {
    return new ManualRights(
        Stream.concat(history.stream(), changes.stream()).toList(),
        withheld,
        names,
        components,
        rules,
        new HashMap<>());
  }

  List<Event> current(Predicate<Event> which) {
    return factsAt(history.stream().filter(which).toList(), Long.MAX_VALUE);
  }

  List<Long> entities() {
    return history.stream().map(Event::e).distinct().toList();
  }

  boolean sees(Viewer who, Event f) {
    return may(who, isWithheld(f) ? Right.SEE_WITHHELD : Right.READ, f.e, f.a);
  }

  boolean may(Viewer who, Right right, long e, String a) {
    return (who.admin() && right != Right.SEE_WITHHELD)
        || rulesOf(who).anyMatch(rule -> gives(rule, right, a) && covers(who, rule, e));
  }

  boolean isWithheld(Event f) {
    if (!f.added) {
      return factsAt(history.stream().filter(f::isOfSameFact).toList(), f.t - 1).stream()
          .anyMatch(this::isWithheld);
    }
    return withheld.contains(f)
        || (f.a.equals(COMPOSITE)
            && factsAt(
                    history.stream().filter(g -> g.e == f.e && SOURCES.contains(g.a)).toList(), f.t)
                .stream()
                .anyMatch(withheld::contains));
  }

  boolean exceptsAComponent(Rule rule) {
    return components.stream().anyMatch(a -> excepts(rule, a));
  }

  /** Returns some rules of "Writing" that these changes break, if they break any. */
  List<String> objections(Viewer who, List<Event> changes) {
    ManualRights after = after(changes);
    List<Long> existing = entities();
    boolean limited = isLimited(who);
    List<String> broken = new ArrayList<>();
    for (Event f : changes) {
      if (!limited || f.a.equals(COMPOSITE)) {
        continue;
      }
      if (!(existing.contains(f.e) ? this : after).may(who, Right.WRITE, f.e, f.a)) {
        broken.add("1: " + f);
      }
      if (f.added && f.v instanceof Long target) {
        boolean exists = existing.contains(target);
        if (components.contains(f.a)
            && (exists
                || target == f.e
                || after.ownerRefs(target).size() > 1
                || after.above(target).contains(target))) {
          broken.add("3: " + f);
        }
        if (exists
            && current(g -> g.e == target).stream()
                .noneMatch(g -> sees(who, g) || isBeyondLimitedWriters(g.a))) {
          broken.add("4: " + f);
        }
      }
      if (f.added
          && rules.stream().anyMatch(rule -> rule.path.indexOf(f.a) == 0)
          && current(g -> g.e == f.e && g.a.equals(f.a)).isEmpty()
          && after.history.stream()
              .anyMatch(g -> g.e != f.e && g.a.equals(f.a) && after.above(f.e).contains(g.e))) {
        broken.add("5: " + f);
      }
    }
    if (!broken.isEmpty()) {
      return broken;
    }
    for (long e : existing) {
      boolean mayLose =
          !limited
              || after.isEmpty(e)
              || above(e).stream().anyMatch(o -> !isEmpty(o) && after.isEmpty(o));
      for (Right right : Right.values()) {
        if (right == Right.SEE_WITHHELD ? withheld.stream().anyMatch(f -> f.e == e) : limited) {
          Set<String> had = attributes(who, right, e);
          Set<String> has = after.attributes(who, right, e);
          if (mayLose ? !had.containsAll(has) : !had.equals(has)) {
            broken.add("6: " + right + " of " + e + " goes from " + had + " to " + has);
          }
        }
      }
    }
    return broken;
  }

  private boolean isBeyondLimitedWriters(String a) {
    return !a.equals(COMPOSITE)
        && rules.stream()
            .filter(
                rule -> !(rule.write.contains("*") && rule.except.isEmpty() && rule.path.isEmpty()))
            .noneMatch(rule -> gives(rule, Right.WRITE, a));
  }

  private Set<String> attributes(Viewer who, Right right, long e) {
    return rulesOf(who)
        .filter(rule -> covers(who, rule, e))
        .flatMap(rule -> everyAttribute().filter(a -> gives(rule, right, a)))
        .collect(Collectors.toSet());
  }

  private boolean isEmpty(long e) {
    return current(f -> f.e == e).isEmpty();
  }

  boolean isLimited(Viewer who) {
    return !who.admin()
        && !everyAttribute()
            .allMatch(
                a -> rulesOf(who).anyMatch(rule -> coversAll(rule) && gives(rule, Right.WRITE, a)));
  }

  /** One stands for all that are built in. */
  private Stream<String> everyAttribute() {
    return Stream.concat(names.keySet().stream(), Stream.of("db/doc"));
  }

  private List<String> namesOf(String a) {
    return names.getOrDefault(a, List.of(a));
  }

  private Stream<Rule> rulesOf(Viewer who) {
    return rules.stream()
        .filter(rule -> rule.group.equals("*") || who.groups().contains(rule.group));
  }

  private boolean gives(Rule rule, Right right, String a) {
    return (lists(rule.write, a) || (right != Right.WRITE && lists(rule.read, a)))
        && (right != Right.SEE_WITHHELD || rule.withheld)
        && !excepts(rule, a)
        && (!a.equals(COMPOSITE)
            || SOURCES.stream().allMatch(source -> gives(rule, Right.READ, source)));
  }

  /** docs/guide/data-model.md: renaming keeps the old name as an alias. */
  private boolean lists(List<String> patterns, String a) {
    return matches(patterns, namesOf(a).getLast())
        || namesOf(a).stream().anyMatch(patterns::contains);
  }

  private boolean excepts(Rule rule, String a) {
    return namesOf(a).stream().anyMatch(name -> matches(rule.except, name));
  }

  private static boolean matches(List<String> patterns, String name) {
    return patterns.contains("*")
        || patterns.contains(name)
        || patterns.contains(name.substring(0, name.indexOf('/')) + "/*");
  }

  private boolean coversAll(Rule rule) {
    return rule.path.isEmpty() && !exceptsAComponent(rule);
  }

  /** Starts from nothing, and adds what follows until no more does. So nothing proves itself. */
  private boolean covers(Viewer who, Rule rule, long e) {
    if (coversAll(rule)) {
      return true;
    }
    if (!covered.containsKey(who)) {
      Set<List<Object>> known = new HashSet<>();
      covered.put(who, known);
      int size;
      do {
        size = known.size();
        for (Rule each : rulesOf(who).filter(r -> !coversAll(r)).toList()) {
          for (long other : entities()) {
            if (!known.contains(List.of(each, other)) && follows(who, each, other)) {
              known.add(List.of(each, other));
            }
          }
        }
      } while (known.size() > size);
    }
    return covered.get(who).contains(List.of(rule, e));
  }

  private boolean follows(Viewer who, Rule rule, long e) {
    if (refsAbove(e, _ -> true).stream().anyMatch(ref -> excepts(rule, ref.a))
        || fails(who, rule, e)
        || !(isTop(e)
            || refsAbove(e, o -> !fails(who, rule, o)).stream().anyMatch(ref -> isTop(ref.e)))) {
      return false;
    }
    return (rule.path.isEmpty() ? isTop(e) : leads(who, rule, e, 0))
        || ownerRefs(e).stream()
            .anyMatch(ref -> covers(who, rule, ref.e) && may(who, Right.READ, ref.e, ref.a));
  }

  private boolean leads(Viewer who, Rule rule, Object from, int step) {
    if (step < rule.path.size()) {
      return current(f -> from.equals(f.e) && f.a.equals(rule.path.get(step))).stream()
          .anyMatch(f -> leads(who, rule, f.v, step + 1));
    }
    return switch (rule.field) {
      case "whereGroup" -> who.groups().contains(from) && !from.equals(rule.group);
      case "whereCaller" -> from.equals(who.name());
      default -> from.equals(rule.value);
    };
  }

  private boolean fails(Viewer who, Rule rule, long e) {
    List<Event> values = currentOrLostLast(f -> f.e == e && rule.path.indexOf(f.a) == 0);
    return !values.isEmpty() && values.stream().noneMatch(f -> leads(who, rule, f.v, 1));
  }

  private List<Event> currentOrLostLast(Predicate<Event> which) {
    List<Event> events = history.stream().filter(which).toList();
    List<Event> held = factsAt(events, Long.MAX_VALUE);
    return held.isEmpty()
        ? events.stream().filter(f -> events.stream().noneMatch(g -> g.t > f.t)).toList()
        : held;
  }

  private List<Event> ownerRefs(long e) {
    return currentOrLostLast(
        f -> f.v instanceof Long part && part == e && f.e != e && components.contains(f.a));
  }

  private List<Event> refsAbove(long e, Predicate<Long> through) {
    List<Event> refs = new ArrayList<>();
    List<Long> reached = new ArrayList<>(List.of(e));
    for (int i = 0; i < reached.size(); i++) {
      for (Event ref : ownerRefs(reached.get(i))) {
        if (through.test(ref.e)) {
          refs.add(ref);
          if (!reached.contains(ref.e)) {
            reached.add(ref.e);
          }
        }
      }
    }
    return refs;
  }

  private List<Long> above(long e) {
    return refsAbove(e, _ -> true).stream().map(Event::e).toList();
  }

  private boolean isTop(long e) {
    return above(e).stream().allMatch(o -> above(o).contains(e));
  }
}
