import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletionException;

/** Random writes, one at a time, of the kinds that could leave a cache wrong. */
final class ReadWrites {
  static final List<String> REGIONS = List.of("north", "south", "west");
  static final int NUMBERS = 40;
  static final int PARTIES = 8;

  private static final List<String> HOLDS =
      List.of(
          "claim/notes",
          "claim/notes",
          "claim/notes",
          "claim/medical",
          "claim/lead",
          "claim/extras");

  final List<Long> claims = new ArrayList<>();
  final List<Long> notes = new ArrayList<>();
  final List<Long> parties = new ArrayList<>();

  private final ReadFacts facts;
  private final Random random;
  private final int shape;
  private final String adminToken;

  /** The policy as it will be if the transaction that was made last is saved. */
  private ReadFacts.Policy policy;

  ReadWrites(ReadFacts facts, long seed, String adminToken) {
    this.facts = facts;
    this.random = new Random(seed);
    this.shape = Math.floorMod(seed, 3);
    this.adminToken = adminToken;
    this.policy = facts.policies.lastEntry().getValue();
  }

  static List<Object> schema() {
    List<Object> schema = new ArrayList<>();
    List<String> names =
        new ArrayList<>(
            List.of(
                "claim/number claim/region claim/status claim/amount claim/tags note/body party/code party/name party/region"
                    .split(" ")));
    names.addAll(new TreeSet<>(ReadFacts.ALWAYS_COMPONENTS));
    names.addAll(new TreeSet<>(ReadFacts.OTHER_REFS));
    for (String a : names) {
      Map<String, Object> map = new HashMap<>(Map.of("db/ident", a));
      map.put(
          "db/valueType",
          ReadFacts.isRef(a) ? "ref" : a.equals("claim/amount") ? "long" : "string");
      map.put("db/cardinality", ReadFacts.MANY.contains(a) ? "many" : "one");
      if (ReadFacts.ALWAYS_COMPONENTS.contains(a)) {
        map.put("db/isComponent", true);
      } else if (a.equals("claim/number") || a.equals("party/code")) {
        map.put("db/unique", "value");
      } else if (a.equals("claim/status")) {
        map.put("db/index", true);
      }
      schema.add(map);
    }
    return schema;
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Prefers the first few and the last few, so that some claims have long histories. */
  static <T> T skewed(List<T> items, Random random) {
    int index = (int) (items.size() * Math.pow(random.nextDouble(), 3));
    return (random.nextBoolean() ? items : items.reversed()).get(index);
  }

  private String text(int longest) {
    StringBuilder text = new StringBuilder("x");
    random.ints(random.nextInt(longest), 'a', 'z').forEach(text::appendCodePoint);
    return text.toString();
  }

  private Map<String, Object> note(int longest) {
    return random.nextInt(5) > 0
        ? Map.of("note/body", text(longest))
        : Map.of(
            "note/body",
            text(longest),
            "note/author",
            any(parties),
            "note/parts",
            List.of(Map.of("note/body", text(20))));
  }

  private List<ReadFacts.Event> now(List<ReadFacts.Event> history) {
    return ReadFacts.holding(history, facts.t());
  }

  /** Takes the number from its holder, if there is one. */
  private List<Object> numbered(Object claim, Object... more) {
    String number = "C-" + random.nextInt(NUMBERS);
    List<Object> data = new ArrayList<>(List.of(more));
    now(facts.historyOfValue("claim/number", number))
        .forEach(held -> data.add(List.of("db/retract", held.e(), held.a(), number)));
    data.add(List.of("db/add", claim, "claim/number", number));
    return data;
  }

  private List<Object> unlinked(long note) {
    List<Object> data = new ArrayList<>();
    HOLDS.stream()
        .distinct()
        .forEach(a ->
            now(facts.historyOfValue(a, note))
                .forEach(ref -> data.add(List.of("db/retract", ref.e(), a, note))));
    return data;
  }

  List<?> next(boolean mayRestrict) {
    policy = facts.policies.lastEntry().getValue();
    if (parties.size() < PARTIES) {
      return List.of(
          Map.of(
              "party/code",
              "P-" + parties.size(),
              "party/name",
              text(9),
              "party/region",
              any(REGIONS)));
    }
    int kind = notes.isEmpty() ? 0 : random.nextInt(100);
    if (kind < 6) {
      return numbered(
          "c",
          Map.of(
              "db/id",
              "c",
              "claim/region",
              any(REGIONS),
              "claim/status",
              "s" + random.nextInt(6),
              "claim/amount",
              1L,
              "claim/party",
              any(parties),
              "claim/notes",
              List.of(note(50))));
    }
    long claim = skewed(claims, random);
    long note = skewed(notes, random);
    if (kind < 60) {
      return List.of(
          switch (kind % 9) {
            case 0 -> List.of("db/add", claim, "claim/status", "s" + random.nextInt(6));
            case 1 -> List.of("db/add", claim, "claim/amount", (long) random.nextInt(50));
            case 2 ->
                List.of(
                    random.nextBoolean() ? "db/add" : "db/retract",
                    claim,
                    "claim/tags",
                    "t" + random.nextInt(6));
            case 3, 4 -> Map.of("db/id", claim, any(HOLDS), note(600));
            case 5 -> List.of("db/add", note, "note/body", text(200));
            case 6 -> List.of("db/add", any(parties), "party/name", text(9));
            case 7 -> List.of("db/add", claim, "claim/region", any(REGIONS));
            default -> List.of("db/add", claim, "claim/party", any(parties));
          });
    }
    if (kind < 70) {
      List<Object> moved = kind < 66 ? unlinked(note) : new ArrayList<>();
      if (kind > 61) {
        moved.add(List.of("db/add", claim, any(HOLDS), note));
      }
      return moved;
    }
    if (kind < 90) {
      return switch (kind % 10) {
        case 0, 1 -> numbered(claim);
        case 2 ->
            List.of(
                List.of(
                    "db/retract",
                    claim,
                    any(List.of("claim/number", "claim/region", "claim/party", "claim/status"))));
        case 3 ->
            List.of(
                List.of(
                    "db/retractEntity",
                    random.nextInt(3) > 0 || claim == claims.getFirst() ? note : claim));
        case 4 -> List.of(List.of("db/add", any(parties), "party/region", any(REGIONS)));
        case 5 -> List.of(List.of("db/add", any(parties), "party/parent", any(parties)));
        case 6 -> List.of(List.of("db/retract", note, "note/body"));
        case 7 -> List.of(Map.of("db/id", note, "note/parts", Map.of("note/body", text(50))));
        case 8 -> grown();
        default ->
            List.of(
                Map.of("db/id", claim, "claim/amount", -1L),
                Map.of("db/id", any(claims), "claim/tags", "both"));
      };
    }
    if (kind < 92) {
      return List.of(
          random.nextBoolean()
              ? List.of("db/add", ":claim/amount", "db/ident", "claim/amount" + facts.t())
              : List.of(
                  "db/add",
                  ":claim/extras",
                  "db/isComponent",
                  !facts.isComponent("claim/extras", facts.t())));
    }
    return mayRestrict ? restriction(note) : List.of();
  }

  /** By the seed, the first claim stays small, gets 300 long notes, or gets 6,000 short ones. */
  private List<?> grown() {
    long giant = claims.getFirst();
    int most = List.of(0, 300, 6000).get(shape);
    int count = facts.history(giant, "claim/notes").size() < most ? most / 10 : 1;
    return List.of(
        Map.of(
            "db/id",
            giant,
            "claim/notes",
            random.ints(count).mapToObj(_ -> note(count == 30 ? 16_000 : 9)).toList()));
  }

  private List<?> restriction(long note) {
    List<ReadFacts.Event> bodies =
        facts.history(note, "note/body").stream().filter(ReadFacts.Event::added).toList();
    if (policy.rules() == null || bodies.isEmpty() || random.nextInt(4) == 0) {
      List<String> most = List.of("claim/*", "note/*");
      List<String> none = List.of();
      List<ReadFacts.Rule> rules =
          List.of(
              new ReadFacts.Rule(
                  "adjusters",
                  most,
                  any(List.of(none, List.of("claim/medical"), List.of("claim/tags"))),
                  List.of("claim/region"),
                  null,
                  false),
              new ReadFacts.Rule(
                  "adjusters",
                  List.of("party/name", "party/code"),
                  none,
                  any(List.of(none, List.of("party/region"))),
                  null,
                  false),
              new ReadFacts.Rule(
                  "nurses",
                  List.of("claim/number", "claim/medical", "note/*"),
                  any(List.of(none, List.of("claim/notes"))),
                  none,
                  null,
                  false),
              new ReadFacts.Rule(
                  "brokers",
                  most,
                  none,
                  List.of("claim/party", "party/region"),
                  any(REGIONS),
                  random.nextBoolean()),
              new ReadFacts.Rule("privacy", List.of("*"), none, none, null, random.nextBoolean()));
      policy = new ReadFacts.Policy(rules, policy.withheld());
      return List.of(List.of("db/setPolicy", rules.stream().map(ReadWrites::written).toList()));
    }
    Set<ReadFacts.Withheld> withheld = new LinkedHashSet<>(policy.withheld());
    ReadFacts.Withheld one =
        withheld.isEmpty() || random.nextInt(3) > 0
            ? new ReadFacts.Withheld(note, any(bodies).t())
            : any(List.copyOf(withheld));
    String verb = withheld.remove(one) || !withheld.add(one) ? "db/release" : "db/withhold";
    policy = new ReadFacts.Policy(policy.rules(), withheld);
    return List.of(List.of(verb, one.e(), "note/body", one.assertedT()));
  }

  private static Map<String, Object> written(ReadFacts.Rule rule) {
    Map<String, Object> map =
        new HashMap<>(
            Map.of(
                "group",
                rule.group(),
                "read",
                rule.read(),
                "except",
                rule.except(),
                "withheld",
                rule.withheld()));
    if (!rule.path().isEmpty()) {
      List<String> path = new ArrayList<>(rule.path());
      if (rule.value() != null) {
        path.add(rule.value());
      }
      map.put(rule.value() == null ? "whereGroup" : "where", path);
    }
    return map;
  }

  /** Returns the transaction's number, or 0 if it was refused. */
  long send(Connection peer, List<?> data) {
    TxRequest request = TxRequest.of(data).withKey(UUID.randomUUID().toString());
    while (true) {
      try {
        return peer.transactAsAdmin(request, null, adminToken, Duration.ofSeconds(10)).join().t();
      } catch (CompletionException e) {
        ErrorCode code = ((VarveException) e.getCause()).code();
        if (!RandomReads.PASSING.contains(code)) {
          return 0;
        }
      }
    }
  }

  /** Notes what the transaction that has just been added to the facts made. */
  void saved() {
    facts.policies.put(facts.t(), policy);
    for (ReadFacts.Event event : facts.events.getLast()) {
      boolean isFirst =
          facts.entities.get(event.e()).values().stream()
              .allMatch(all -> all.getFirst().t() == event.t());
      boolean isLeaf = !facts.historyOfValue("note/parts", event.e()).isEmpty();
      if (isFirst
          && !isLeaf
          && List.of("claim/number", "note/body", "party/code").contains(event.a())) {
        (event.a().equals("claim/number")
                ? claims
                : event.a().equals("note/body") ? notes : parties)
            .add(event.e());
      }
    }
  }
}
