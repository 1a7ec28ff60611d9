import java.util.*;
import java.util.stream.Stream;

/** The manual's answers to reads as of t, as plain lists and sorted maps. */
record ReadAnswers(ReadFacts facts, ReadFacts.Sight sight, long t) {
  /** An entry of a pull's pattern. */
  record Entry(
      String name, List<Entry> pattern, int offset, int limit, String as, String otherwise) {
    static Entry of(String name, Entry... pattern) {
      return new Entry(name, pattern.length == 0 ? null : List.of(pattern), 0, 0, null, null);
    }

    static String text(List<Entry> pattern) {
      return "[" + String.join(" ", pattern.stream().map(Entry::toString).toList()) + "]";
    }

    @Override
    public String toString() {
      String options =
          (offset > 0 ? " :offset " + offset : "")
              + (limit > 0 ? " :limit " + limit : "")
              + (as == null ? "" : " :as :" + as)
              + (otherwise == null ? "" : " :default \"" + otherwise + "\"");
      String key =
          name.equals("*") ? name : options.isEmpty() ? ":" + name : "[:" + name + options + "]";
      return pattern == null ? key : "{" + key + " " + text(pattern) + "}";
    }
  }

  private static final List<Entry> ALL = List.of(Entry.of("*"));

  ReadAnswers at(long other) {
    return new ReadAnswers(facts, sight, other);
  }

  private Stream<ReadFacts.Event> seen(List<ReadFacts.Event> history) {
    return ReadFacts.holding(history, t).stream().filter(sight::sees);
  }

  List<Object> values(long e, String a) {
    return seen(facts.history(e, a)).map(ReadFacts.Event::v).toList();
  }

  List<Long> holders(String a, Object v) {
    return seen(facts.historyOfValue(a, v)).map(ReadFacts.Event::e).toList();
  }

  Long resolve(Object entity) {
    return entity instanceof List<?> ref
        ? holders((String) ref.get(0), ref.get(1)).stream().findAny().orElse(null)
        : (Long) entity;
  }

  Object pull(List<Entry> pattern, Object entity) {
    Long e = resolve(entity);
    return e == null || facts.attributes(e).stream().allMatch(a -> values(e, a).isEmpty())
        ? null
        : select(pattern, e);
  }

  private Map<String, Object> select(List<Entry> pattern, long e) {
    Map<String, Object> map = new TreeMap<>();
    if (pattern.getFirst().name().equals("*")) {
      map.put("db/id", e);
      for (String a : facts.attributes(e)) {
        if (pattern.stream()
            .noneMatch(
                entry -> entry.as() == null && ReadFacts.canonical(entry.name()).equals(a))) {
          put(map, Entry.of(facts.name(a, t)), e);
        }
      }
    }
    pattern.stream()
        .filter(entry -> !entry.name().equals("*"))
        .forEach(entry -> put(map, entry, e));
    return map;
  }

  private void put(Map<String, Object> map, Entry entry, long e) {
    boolean isReverse = entry.name().contains("/_");
    String a = ReadFacts.canonical(entry.name().replace("/_", "/"));
    boolean isPart = facts.isComponent(a, t);
    boolean isList = isReverse ? !isPart : ReadFacts.MANY.contains(a);
    List<?> all = a.equals("db/id") ? List.of(e) : isReverse ? holders(a, e) : values(e, a);
    List<Object> found = new ArrayList<>();
    for (Object v :
        all.stream()
            .skip(entry.offset())
            .limit(!isList ? 1 : entry.limit() == 0 ? all.size() : entry.limit())
            .toList()) {
      List<Entry> nested =
          entry.pattern() != null
              ? entry.pattern()
              : isPart && !isReverse ? ALL : List.of(Entry.of("db/id"));
      Object item = ReadFacts.isRef(a) ? select(nested, (Long) v) : v;
      if (!item.equals(Map.of())) {
        found.add(item);
      }
    }
    Object value = found.isEmpty() ? entry.otherwise() : isList ? found : found.getFirst();
    if (value != null) {
      map.put(entry.as() == null ? entry.name() : entry.as(), value);
    }
  }

  private Set<Long> family(long e, boolean components) {
    Set<Long> family = new HashSet<>(Set.of(e));
    for (String a : components ? facts.attributes(e) : Set.<String>of()) {
      if (facts.isComponent(a, t)) {
        values(e, a).forEach(part -> family.addAll(family((Long) part, true)));
      }
    }
    return family;
  }

  private Set<String> factsOf(Collection<Long> entities, String only) {
    Set<String> all = new HashSet<>();
    for (long e : entities) {
      for (String a : facts.attributes(e)) {
        if (only == null || only.equals(a)) {
          values(e, a).forEach(v -> all.add(e + " " + a + " " + v));
        }
      }
    }
    return all;
  }

  private static Stream<String> changes(Set<String> before, Set<String> after, String prefix) {
    return Stream.concat(
        before.stream().filter(fact -> !after.contains(fact)).map(fact -> prefix + fact + " false"),
        after.stream().filter(fact -> !before.contains(fact)).map(fact -> prefix + fact + " true"));
  }

  List<String> datoms(long e, long since) {
    return facts.attributes(e).stream()
        .flatMap(a -> seen(facts.history(e, a)))
        .filter(fact -> fact.t() > since)
        .map(fact -> fact.t() + " " + e + " " + fact.a() + " " + fact.v() + " true")
        .sorted()
        .toList();
  }

  /** Returns the names of a party and of those above it, to a depth or until one comes twice. */
  List<Object> lineage(long party, int depth) {
    List<Object> names = new ArrayList<>();
    Set<Long> met = new HashSet<>();
    for (Long e = party; e != null && names.size() <= depth; ) {
      names.add(values(e, "party/name").stream().findAny().orElse("none"));
      e = met.add(e) ? (Long) values(e, "party/parent").stream().findAny().orElse(null) : null;
    }
    return names;
  }

  List<String> diff(long e, long from) {
    ReadAnswers then = at(from);
    return changes(then.factsOf(then.family(e, true), null), factsOf(family(e, true), null), "")
        .sorted()
        .toList();
  }

  /** Returns the value's holder, or else its last. */
  Long subject(Object entity) {
    Long now = resolve(entity);
    return now != null || !(entity instanceof List<?> ref)
        ? now
        : facts.historyOfValue((String) ref.get(0), ref.get(1)).reversed().stream()
            .filter(fact -> fact.t() <= t && fact.added() && sight.sees(fact))
            .map(ReadFacts.Event::e)
            .findFirst()
            .orElse(null);
  }

  List<Long> otherHolders(Object entity) {
    Long subject = subject(entity);
    return !(entity instanceof List<?> ref)
        ? List.of()
        : facts.historyOfValue((String) ref.get(0), ref.get(1)).stream()
            .filter(fact -> fact.t() <= t && !Objects.equals(fact.e(), subject) && sight.sees(fact))
            .map(ReadFacts.Event::e)
            .distinct()
            .sorted()
            .toList();
  }

  /** Each transaction's rows are what it changed in the facts of the entity and its parts. */
  List<String> history(long e, boolean components, String only, long from) {
    List<String> rows = new ArrayList<>();
    long first = Math.max(1, from);
    Set<Long> before = at(first - 1).family(e, components);
    for (long step = first; step <= t; step++) {
      Set<Long> was = before;
      Set<Long> touched = new HashSet<>();
      facts.events.get((int) step - 1).stream()
          .map(ReadFacts.Event::e)
          .filter(was::contains)
          .forEach(touched::add);
      if (touched.isEmpty() && !facts.extrasAreParts.containsKey(step)) {
        continue;
      }
      Set<Long> now = at(step).family(e, components);
      List<Long> left =
          was.stream().filter(part -> touched.contains(part) || !now.contains(part)).toList();
      List<Long> came =
          now.stream().filter(part -> touched.contains(part) || !was.contains(part)).toList();
      String prefix =
          "%06d %s ".formatted(step, facts.log.get((int) step - 1).provenance().instant());
      changes(at(step - 1).factsOf(left, only), at(step).factsOf(came, only), prefix)
          .forEach(rows::add);
      before = now;
    }
    return rows.stream().sorted().toList();
  }
}
