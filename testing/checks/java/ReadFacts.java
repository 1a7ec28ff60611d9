import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import dev.varve.model.Keyword;
import java.util.*;

/** All that the log has said, and who may see what by the manual. It is naive on purpose. */
final class ReadFacts {
  record Event(long e, String a, Object v, long t, boolean added) {}

  /** A condition's path is empty if it has none, and its value is null for {@code whereGroup}. */
  record Rule(
      String group,
      List<String> read,
      List<String> except,
      List<String> path,
      String value,
      boolean withheld) {}

  record Withheld(long e, long assertedT) {}

  record Policy(List<Rule> rules, Set<Withheld> withheld) {}

  static final Set<String> MANY =
      Set.of("claim/tags", "claim/notes", "claim/medical", "claim/extras", "note/parts");
  static final Set<String> ALWAYS_COMPONENTS =
      Set.of("claim/notes", "claim/medical", "claim/lead", "note/parts");
  static final Set<String> OTHER_REFS =
      Set.of("claim/extras", "claim/party", "note/author", "party/parent");

  final List<Transaction> log = new ArrayList<>();
  final List<List<Event>> events = new ArrayList<>();
  final Map<Long, Map<String, List<Event>>> entities = new HashMap<>();
  final Map<List<Object>, List<Event>> byValue = new HashMap<>();
  final TreeMap<Long, Policy> policies = new TreeMap<>(Map.of(0L, new Policy(null, Set.of())));

  /** The names of claim/amount, and whether claim/extras holds components, from each t on. */
  final TreeMap<Long, String> amountNames = new TreeMap<>(Map.of(0L, "claim/amount"));

  final TreeMap<Long, Boolean> extrasAreParts = new TreeMap<>(Map.of(0L, false));

  long t() {
    return log.size();
  }

  static String canonical(String name) {
    return name.startsWith("claim/amount") ? "claim/amount" : name;
  }

  void add(Transaction transaction) {
    List<Event> own = new ArrayList<>();
    for (Fact fact : transaction.facts()) {
      String a = canonical(fact.a().text());
      if (a.equals("db/ident")
          && fact.added()
          && ((Keyword) fact.v()).text().startsWith("claim/amount")) {
        amountNames.put(fact.t(), ((Keyword) fact.v()).text());
      } else if (a.equals("db/isComponent") && fact.added() && fact.t() > 1) {
        extrasAreParts.put(fact.t(), (Boolean) fact.v());
      } else if (!a.startsWith("db")) {
        Event event = new Event(fact.e(), a, fact.v(), fact.t(), fact.added());
        own.add(event);
        entities
            .computeIfAbsent(fact.e(), _ -> new HashMap<>())
            .computeIfAbsent(a, _ -> new ArrayList<>())
            .add(event);
        byValue.computeIfAbsent(List.of(a, fact.v()), _ -> new ArrayList<>()).add(event);
      }
    }
    log.add(transaction);
    events.add(own);
  }

  String name(String a, long t) {
    return a.equals("claim/amount") ? amountNames.floorEntry(t).getValue() : a;
  }

  boolean isComponent(String a, long t) {
    return ALWAYS_COMPONENTS.contains(a)
        || (a.equals("claim/extras") && extrasAreParts.floorEntry(t).getValue());
  }

  static boolean isRef(String a) {
    return ALWAYS_COMPONENTS.contains(a) || OTHER_REFS.contains(a);
  }

  Set<String> attributes(long e) {
    return entities.getOrDefault(e, Map.of()).keySet();
  }

  List<Event> history(long e, String a) {
    return entities.getOrDefault(e, Map.of()).getOrDefault(a, List.of());
  }

  List<Event> historyOfValue(String a, Object v) {
    return byValue.getOrDefault(List.of(a, v), List.of());
  }

  /** Returns the assertions that hold at t, by entity and value. */
  @SuppressWarnings("unchecked")
  static List<Event> holding(List<Event> history, long t) {
    Set<Event> held =
        new TreeSet<>(
            Comparator.comparingLong(Event::e)
                .thenComparing(event -> (Comparable<Object>) event.v()));
    for (Event event : history) {
      if (event.t() <= t) {
        held.remove(event);
        if (event.added()) {
          held.add(event);
        }
      }
    }
    return List.copyOf(held);
  }

  private static List<Event> lostLast(List<Event> history, long t) {
    long last =
        history.stream().filter(x -> !x.added() && x.t() <= t).mapToLong(Event::t).max().orElse(-1);
    return history.stream().filter(x -> !x.added() && x.t() == last).toList();
  }

  /** What a caller sees while r is the newest transaction. With null for groups, that is all. */
  final class Sight {
    private final List<String> groups;
    private final long r;
    private final Policy policy;
    private final Map<List<Object>, Boolean> covered = new HashMap<>();

    boolean metWithheld;

    Sight(List<String> groups, long r) {
      this.groups = groups;
      this.r = r;
      this.policy = policies.floorEntry(r).getValue();
    }

    boolean restricts() {
      return policy.rules() != null;
    }

    boolean sees(Event fact) {
      if (groups == null) {
        return true;
      }
      boolean isWithheld =
          fact.a().equals("note/body")
              && policy.withheld().contains(new Withheld(fact.e(), assertedT(fact)));
      metWithheld |= isWithheld;
      return policy.rules() == null || groups.contains("admin")
          ? !isWithheld
          : reads(fact.e(), fact.a(), isWithheld);
    }

    private long assertedT(Event fact) {
      return fact.added()
          ? fact.t()
          : holding(history(fact.e(), fact.a()), fact.t() - 1).getFirst().t();
    }

    private boolean reads(long e, String a, boolean isWithheld) {
      return policy.rules().stream()
          .anyMatch(rule ->
              groups.contains(rule.group())
                  && (rule.withheld() || !isWithheld)
                  && names(rule, a)
                  && covers(rule, e));
    }

    private static boolean names(Rule rule, String a) {
      return !rule.except().contains(a)
          && rule.read().stream()
              .anyMatch(name ->
                  name.endsWith("*") ? a.startsWith(name.replace("*", "")) : name.equals(a));
    }

    private boolean covers(Rule rule, long e) {
      if (rule.path().isEmpty() && rule.except().stream().noneMatch(a -> isComponent(a, r))) {
        return true;
      }
      Boolean known = covered.get(List.of(rule, e));
      if (known == null) {
        List<Event> owners = owners(e);
        known =
            !isExcepted(rule, e)
                && hasChain(rule, e)
                && ((rule.path().isEmpty() ? owners.isEmpty() : leads(rule, e, 0))
                    || owners.stream()
                        .anyMatch(ref -> covers(rule, ref.e()) && reads(ref.e(), ref.a(), false)));
        covered.put(List.of(rule, e), known);
      }
      return known;
    }

    private List<Event> owners(long e) {
      List<Event> all = new ArrayList<>();
      List<Event> held = new ArrayList<>();
      for (String a :
          List.of("claim/notes", "claim/medical", "claim/lead", "note/parts", "claim/extras")) {
        if (isComponent(a, r)) {
          all.addAll(historyOfValue(a, e));
          held.addAll(holding(historyOfValue(a, e), r));
        }
      }
      return held.isEmpty() ? lostLast(all, r) : held;
    }

    private boolean isExcepted(Rule rule, long e) {
      return owners(e).stream()
          .anyMatch(ref -> rule.except().contains(ref.a()) || isExcepted(rule, ref.e()));
    }

    private boolean hasChain(Rule rule, long e) {
      List<Event> owners = owners(e);
      return !fails(rule, e)
          && (owners.isEmpty() || owners.stream().anyMatch(ref -> hasChain(rule, ref.e())));
    }

    private boolean fails(Rule rule, long e) {
      if (rule.path().isEmpty()) {
        return false;
      }
      List<Event> history = history(e, rule.path().getFirst());
      List<Event> held = holding(history, r);
      List<Event> judged = held.isEmpty() ? lostLast(history, r) : held;
      return !judged.isEmpty() && judged.stream().noneMatch(fact -> leads(rule, fact.v(), 1));
    }

    private boolean leads(Rule rule, Object from, int step) {
      if (step == rule.path().size()) {
        return rule.value() == null
            ? groups.contains(from) && !from.equals(rule.group())
            : from.equals(rule.value());
      }
      return holding(history((Long) from, rule.path().get(step)), r).stream()
          .anyMatch(fact -> leads(rule, fact.v(), step + 1));
    }
  }
}
