package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Fact;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.node.PolicyModel.Rule;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares filtered reads with {@link PolicyModel}, over random histories, policies and bases. */
class RandomPolicyTest {
  private static final List<String> REFS = List.of("claim/notes", "claim/medical", "claim/link");
  private static final List<Viewer> VIEWERS =
      List.of(
          Viewer.of("ann", "staff", "north"),
          Viewer.of("sam", "south"),
          new Viewer("root", List.of("north"), true));

  private final List<Fact> log = new ArrayList<>();
  private final Set<Fact> withheld = new HashSet<>();
  private final Set<String> components = new HashSet<>(REFS.subList(0, 2));
  private List<Rule> policy = List.of();
  private SplittableRandom random;
  private int numbers;
  @AutoClose private Connection varve;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadShowsWhatTheModelDoes(int seed, @TempDir Path dir) {
    random = new SplittableRandom(seed);
    int indexAfter = seed % 2 == 0 ? 20 : 100_000;
    SimWorld world = new SimWorld(seed);
    varve =
        seed % 16 < 12
            ? Embedded.open(
                dir, NodeConfig.embedded().withIndexAfter(indexAfter), PeerConfig.defaults())
            : RelayedRightsTest.connect(world, world.host("app", Role.ADMIN), indexAfter);
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
         {:db/ident :claim/medical :db/valueType :ref :db/cardinality :many :db/index true :db/isComponent true}
         {:db/ident :claim/region :db/valueType :string :db/cardinality :one :db/index true}
         {:db/ident :note/body :db/valueType :string :db/cardinality :one :db/index true :db/fulltext true}
         {:db/ident :claim/notes :db/valueType :ref :db/cardinality :many :db/index true :db/isComponent true}
         {:db/ident :claim/link :db/valueType :ref :db/cardinality :one :db/index true}
         {:db/ident :claim/tags :db/valueType :string :db/cardinality :many :db/index true}]
        """);
    for (int i = 0; i < 12; i++) {
      write(i < 3 ? newEntity(0) : change());
    }
    write(List.of("db/enableRights"));
    for (int round = 0; round < 8; round++) {
      if (round % 2 == 0) {
        setRandomPolicy();
      }
      for (int i = 0; i < 4; i++) {
        write(i == 0 ? withholding() : change());
      }
      VIEWERS.forEach(this::compare);
    }
  }

  private void setRandomPolicy() {
    while (true) {
      policy = Stream.generate(this::rule).limit(random.nextInt(1, 4)).toList();
      try {
        write(List.of("db/setPolicy", policy.stream().map(Rule::data).toList()));
        return;
      } catch (VarveException e) {
        assertThat(e).hasMessageContaining("would cover no component");
      }
    }
  }

  private void compare(Viewer viewer) {
    List<Fact> shown =
        log.stream()
            .filter(new PolicyModel(log, components, policy, withheld, viewer)::shows)
            .toList();
    Connection view = varve.as(viewer);
    long newest = varve.db().t();
    for (long t : List.of(newest, random.nextLong(2, newest))) {
      try {
        ExpectedReads.same(
            "log", factsOf(view, t), shown.stream().filter(fact -> fact.t() >= t).toList());
        ExpectedReads reads =
            new ExpectedReads(view.db(t == newest ? Basis.NEWEST : Basis.NEWEST.asOf(t)), shown);
        reads.scans(random.nextLong(t));
        reads.queries();
        reads.pulls(entities(log));
        IntStream.range(0, numbers).forEach(n -> reads.lookup("C-" + n));
        for (int i = 0; i < 4; i++) {
          reads.changes(any(entities(log)), random.nextLong(1, t));
        }
      } catch (AssertionError e) {
        throw new AssertionError(
            "%s at t = %d under %s: %s".formatted(viewer, t, policy, e.getMessage()), e);
      }
    }
  }

  private void write(Object operation) {
    log.addAll(factsOf(varve, varve.transact(List.of(operation)).t()));
  }

  private static List<Fact> factsOf(Connection connection, long fromT) {
    List<Fact> facts = new ArrayList<>();
    connection
        .log(fromT, Long.MAX_VALUE)
        .forEach(saved -> facts.addAll(ExpectedReads.ordinary(saved.facts())));
    return facts;
  }

  private Object change() {
    List<Fact> held = PolicyModel.holding(log);
    if (held.isEmpty()) {
      return newEntity(0);
    }
    Fact fact = any(held);
    long e = any(entities(held));
    return switch (random.nextInt(13)) {
      case 0, 1 -> newEntity(0);
      case 2 -> Map.of("db/id", e, any(REFS.subList(0, 2)), List.of(newEntity(1)));
      case 3, 4, 5 -> List.of("db/add", e, any(REFS), any(entities(held)));
      case 6 -> List.of("db/add", e, "claim/region", region());
      case 7 -> List.of("db/add", e, "note/body", body());
      case 8 -> List.of("db/retractEntity", e);
      case 9 -> toggleOfLink();
      case 10 -> List.of("db/retract", e, any(REFS));
      default -> List.of("db/retract", fact.e(), fact.a(), fact.v());
    };
  }

  private Object toggleOfLink() {
    boolean exceptsComponent =
        policy.stream().flatMap(rule -> rule.except().stream()).anyMatch(components::contains);
    if (!components.add("claim/link") && !exceptsComponent) {
      components.remove("claim/link");
    }
    return List.of("db/add", ":claim/link", "db/isComponent", components.contains("claim/link"));
  }

  private Object withholding() {
    Fact fact =
        any(log.stream().filter(withheld.size() > 3 ? withheld::contains : Fact::added).toList());
    if (withheld.add(fact)) {
      return List.of("db/withhold", fact.e(), fact.a(), fact.t(), fact.v());
    }
    withheld.remove(fact);
    return List.of("db/release", fact.e(), fact.a(), fact.t(), fact.v());
  }

  private Map<String, Object> newEntity(int depth) {
    Map<String, Object> entity = new TreeMap<>();
    entity.put("claim/number", "C-" + numbers++);
    entity.put("note/body", body());
    entity.put("claim/tags", some(2, "a", "b", "c"));
    if (random.nextInt(4) < (depth == 0 ? 3 : 1)) {
      entity.put("claim/region", region());
    }
    if (depth < 2) {
      some(2 + depth, "claim/notes", "claim/medical")
          .forEach(a -> entity.put(a, List.of(newEntity(depth + 1))));
    }
    return entity;
  }

  private Rule rule() {
    String kind = any(List.of("", "where", "whereGroup", "whereGroup", "whereCaller"));
    List<String> condition = new ArrayList<>(some(5, "claim/link"));
    condition.add("claim/region");
    if (kind.equals("where")) {
      condition.add(region());
    }
    return new Rule(
        any(List.of("*", "*", "staff")),
        some(2, "*", "claim/*", "note/*", "claim/notes", "claim/number"),
        Stream.concat(
                some(2, "claim/medical").stream(),
                some(6, "claim/region", "claim/link", "claim/number", "note/*").stream())
            .toList(),
        kind,
        condition,
        random.nextInt(4) == 0);
  }

  private String region() {
    return any(List.of("north", "north", "south", "ann"));
  }

  private String body() {
    return any(List.of("hail", "flood"));
  }

  private static List<Long> entities(List<Fact> facts) {
    return facts.stream().map(Fact::e).distinct().toList();
  }

  private List<String> some(int oneIn, String... items) {
    return Stream.of(items).filter(_ -> random.nextInt(oneIn) == 0).toList();
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
