package dev.varve.node;

import static dev.varve.node.ManualReads.attribute;
import static dev.varve.node.ManualReads.events;
import static dev.varve.node.ManualReads.only;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.ExportRequest;
import dev.varve.db.Db;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.node.ManualRights.Event;
import dev.varve.node.ManualRights.Right;
import dev.varve.node.ManualRights.Rule;
import dev.varve.tx.TxFunction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares reads and writes with {@link ManualRights} on random graphs. */
class ManualRightsTest {
  private static final int ROUNDS = 12;
  private static final int WRITES_IN_A_ROUND = 40;
  private static final String SCHEMA =
      """
      [{:db/ident :x/region :db/valueType :string :db/cardinality :one :db/index true}
       {:db/ident :x/zones :db/valueType :string :db/cardinality :many}
       {:db/ident :x/key :db/valueType :string :db/cardinality :one :db/unique :identity}
       {:db/ident :y/body :db/valueType :string :db/cardinality :one :db/fulltext true}
       {:db/ident :x/parts :db/valueType :ref :db/cardinality :many :db/isComponent true}
       {:db/ident :x/secrets :db/valueType :ref :db/cardinality :many :db/isComponent true}
       {:db/ident :y/part :db/valueType :ref :db/cardinality :one :db/isComponent true}
       {:db/ident :y/link :db/valueType :ref :db/cardinality :one}]
      """;
  static final List<String> TEXTS = List.of("region", "zones", "key", "body");
  static final List<String> REFS = List.of("parts", "secrets", "part", "link");
  static final List<String> VALUES = List.of("north", "south", "ann");
  private static final List<List<String>> PATHS =
      List.of(
          List.of(),
          List.of(),
          List.of("region"),
          List.of("region"),
          List.of("zones"),
          List.of("link", "region"),
          List.of("parts", "zones"),
          List.of("link", "link", "region"));
  private static final List<Viewer> VIEWERS =
      List.of(
          Viewer.of("ann", "a", "north"),
          Viewer.of("sam", "a", "b", "south"),
          Viewer.of("bea", "b", "north", "south"),
          new Viewer("root", List.of("a", "north"), true));

  private final ManualRights model =
      new ManualRights(
          new ArrayList<>(),
          new HashSet<>(),
          new TreeMap<>(),
          new HashSet<>(Set.of("parts", "secrets", "part")),
          new ArrayList<>(),
          new HashMap<>());
  private final Random random = new Random(0);
  private final List<Object> committed = new ArrayList<>();
  private int accepted;
  @TempDir Path dir;
  @AutoClose private Connection varve;

  /** Reads one attribute of one entity, and changes nothing. */
  public static final class Peek implements TxFunction {
    @Override
    public String name() {
      return "rights/peek";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      before.facts((Long) arguments.getFirst(), before.attribute(arguments.getLast()).id());
      return List.of();
    }
  }

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsAndWritesFollowTheManual(long seed) throws IOException {
    random.setSeed(seed);
    create();
    for (int round = 0; round < ROUNDS; round++) {
      if (round == ROUNDS / 2 && seed % 2 == 0) {
        fork();
      }
      for (int i = 0; i < 4; i++) {
        commit(varve, operations());
      }
      changeSchema();
      withholdOrRelease();
      if (round == 0 || random.nextInt(4) > 0) {
        setPolicy();
      }
      for (int i = 0; i < WRITES_IN_A_ROUND; i++) {
        checkWrite(any(VIEWERS), operations(), i % 8 == 0);
      }
      for (Viewer who : VIEWERS) {
        reads().check(who, any(model.history()).t());
        checkQuestions(who, any(model.history()), any(model.history()).t());
      }
    }
    assertThat(accepted).as("writes that others than admins were allowed").isPositive();
  }

  private ManualReads reads() {
    return new ManualReads(model, varve, this::story);
  }

  private void create() {
    varve = Embedded.open(dir.resolve("parent"));
    varve.transact(SCHEMA);
    varve.transact(
        "[{:db/ident :x/pair :db/valueType :tuple :db/cardinality :one :db/tupleAttrs [:x/region :y/body]}]");
    for (String name :
        List.of(
            "x/region",
            "x/zones",
            "x/key",
            "y/body",
            "x/parts",
            "x/secrets",
            "y/part",
            "y/link",
            "x/pair")) {
      model.names().put(attribute(Keyword.of(name)), new ArrayList<>(List.of(name)));
    }
    for (String region : VALUES) {
      commit(varve, List.of(List.of("db/add", "new", "x/region", region)));
    }
    varve.transact("[[:db/enableRights]]");
    setPolicy();
  }

  private void fork() throws IOException {
    varve.close();
    Fixture.backUp(dir.resolve("parent"), dir.resolve("backup"));
    Embedded.restore(dir.resolve("backup"), dir.resolve("fork"));
    varve = Fixture.openByName(dir.resolve("fork"));
  }

  private void changeSchema() {
    if (random.nextInt(3) == 0) {
      String a = any(REFS);
      boolean was = model.components().contains(a);
      if (commit(varve, List.of(List.of("db/add", Keyword.of(name(a)), "db/isComponent", !was)))) {
        if (was) {
          assertThat(model.rules()).as(this::story).noneMatch(model::exceptsAComponent);
          model.components().remove(a);
        } else {
          model.components().add(a);
        }
      }
    } else if (random.nextBoolean()) {
      String a = any(random.nextBoolean() ? REFS : TEXTS);
      String next = any(List.of("x/", "y/")) + a + committed.size();
      if (commit(
          varve, List.of(List.of("db/add", Keyword.of(name(a)), "db/ident", Keyword.of(next))))) {
        model.names().get(a).add(next);
      }
    }
  }

  private void withholdOrRelease() {
    boolean release = !model.withheld().isEmpty() && random.nextInt(4) == 0;
    Event f =
        any(
            only(
                model.history(),
                g ->
                    model.withheld().contains(g) == release
                        && g.added()
                        && !g.a().equals(ManualRights.COMPOSITE)));
    assertThat(
            commit(
                varve,
                List.of(
                    List.of(
                        release ? "db/release" : "db/withhold", f.e(), name(f.a()), f.t(), f.v()))))
        .as(this::story)
        .isTrue();
    if (release) {
      model.withheld().remove(f);
    } else {
      model.withheld().add(f);
    }
  }

  private void setPolicy() {
    List<Rule> rules;
    do {
      rules = Stream.generate(this::rule).limit(1 + random.nextInt(4)).toList();
    } while (!commit(
        varve, List.of(List.of("db/setPolicy", rules.stream().map(this::fields).toList()))));
    model.rules().clear();
    model.rules().addAll(rules);
  }

  private Rule rule() {
    return new Rule(
        any(List.of("a", "a", "b", "*", "north")),
        patterns(),
        random.nextInt(4) == 0 ? List.of() : patterns(),
        random.nextBoolean()
            ? List.of()
            : List.of(any(model.names().get(any(random.nextInt(4) == 0 ? TEXTS : REFS)))),
        any(List.of("where", "whereGroup", "whereGroup", "whereCaller")),
        any(PATHS),
        any(VALUES),
        random.nextInt(4) == 0);
  }

  private List<String> patterns() {
    return Stream.generate(() -> any(List.of("*", "x/*", "y/*", name(any(TEXTS)), name(any(REFS)))))
        .limit(2)
        .distinct()
        .toList();
  }

  private Map<String, Object> fields(Rule rule) {
    Map<String, Object> fields =
        new HashMap<>(
            Map.of(
                "group",
                rule.group(),
                "read",
                rule.read(),
                "write",
                rule.write(),
                "except",
                rule.except(),
                "withheld",
                rule.withheld()));
    if (!rule.path().isEmpty()) {
      Stream<String> value =
          rule.field().equals("where") ? Stream.of(rule.value()) : Stream.empty();
      fields.put(rule.field(), Stream.concat(rule.path().stream().map(this::name), value).toList());
    }
    return fields;
  }

  private List<List<Object>> operations() {
    List<List<Object>> data = new ArrayList<>();
    List<Object> entities = new ArrayList<>(model.entities());
    do {
      Object e = random.nextInt(4) == 0 ? entities.getLast() : any(entities);
      Event f = any(only(model.history(), g -> !g.a().equals(ManualRights.COMPOSITE)));
      switch (random.nextInt(13)) {
        case 0 -> data.add(List.of("db/retractEntity", f.e()));
        case 1 -> data.add(List.of("db/retract", f.e(), name(f.a())));
        case 2 -> data.add(List.of("db/retract", f.e(), name(f.a()), f.v()));
        case 3 ->
            data.add(
                List.of(
                    "db/cas", f.e(), name(f.a()), f.v(), REFS.contains(f.a()) ? e : any(VALUES)));
        case 4, 5 -> data.add(addText(e));
        case 6, 7, 8 -> data.add(List.of("db/add", e, name(any(REFS)), any(entities)));
        default -> {
          String tempid = "new" + data.size();
          data.add(addText(tempid));
          entities.add(tempid);
          if (random.nextInt(4) > 0) {
            data.add(List.of("db/add", e, name(any(REFS)), tempid));
          }
        }
      }
    } while (random.nextInt(5) < 2);
    return data;
  }

  private List<Object> addText(Object e) {
    return List.of("db/add", e, name(any(TEXTS)), any(VALUES));
  }

  /** The plain connection says what the operations would change, and the model judges that. */
  private void checkWrite(Viewer who, List<List<Object>> data, boolean save) {
    TxRequest request = TxRequest.of(data);
    boolean isAllowed = succeeds(() -> varve.as(who).db().with(request));
    if (isAllowed) {
      assertThat(objections(who, data)).as(() -> who + " tried " + data + story()).isEmpty();
      accepted += who.admin() ? 0 : 1;
      if (save) {
        reads()
            .checkOutcome(
                who, varve.as(who).db().with(request).after(), changes(varve.db().with(request)));
      }
    } else if (succeeds(() -> varve.db().with(request))) {
      assertThat(objections(who, data))
          .as(() ->
              who
                  + " was refused "
                  + data
                  + ": "
                  + catchThrowable(() -> varve.as(who).db().with(request))
                  + story())
          .isNotEmpty();
    }
    // Only an admin may save what they cannot try: a change to a withheld value.
    if (save) {
      boolean isSaved = commit(varve.as(who), data);
      assertThat(isSaved)
          .as(() -> who + " sent " + data + story())
          .isEqualTo(isAllowed || (isSaved && who.admin()));
    }
  }

  /** Tries the calls that are refused, where a read would leave a fact out. */
  private void checkQuestions(Viewer who, Event f, long t) {
    Database db = varve.as(who).db();
    List<Event> own = only(model.history(), g -> g.e() == f.e());
    List<?> guard = List.of("db/unchangedSince", f.e(), t);
    checkVerdict(
        who, guard, own.stream().anyMatch(g -> model.sees(who, g)) && passes(varve.db(), guard));
    checkVerdict(
        who,
        List.of("rights/peek", f.e(), name(f.a())),
        model.current(g -> g.e() == f.e() && g.a().equals(f.a())).stream()
            .allMatch(g -> model.sees(who, g)));
    for (Event key : model.current(g -> g.a().equals("key"))) {
      checkVerdict(
          who,
          List.of("db/unchangedSince", List.of(name("key"), key.v()), db.t()),
          model.sees(who, key));
      checkVerdict(who, Map.of(name("key"), key.v()), model.sees(who, key));
    }
    checkVerdict(
        who, List.of("db/add", Ids.transaction(t), name("zones"), "north"), !model.isLimited(who));
    if (random.nextInt(4) == 0 && !own.stream().allMatch(g -> model.sees(who, g))) {
      assertThat(succeeds(() -> varve.as(who).export(Basis.NEWEST, ExportRequest.history(f.e()))))
          .as(() -> who + " exported " + f.e() + story())
          .isFalse();
    }
  }

  private void checkVerdict(Viewer who, Object operation, boolean isAllowed) {
    assertThat(passes(varve.as(who).db(), operation))
        .as(() -> who + " asked " + operation + story())
        .isEqualTo(isAllowed);
  }

  private static boolean passes(Database db, Object operation) {
    return succeeds(() -> db.with(TxRequest.of(List.of(operation))));
  }

  private List<String> objections(Viewer who, List<List<Object>> data) {
    Database.Speculation tried = varve.db().with(TxRequest.of(data));
    List<Event> changes = changes(tried);
    List<String> broken = new ArrayList<>();
    for (List<Object> operation : data) {
      List<Event> met;
      if (operation.getFirst().equals("db/retractEntity")) {
        List<Event> reached = changes(varve.db().with(TxRequest.of(List.of(operation))));
        met = model.current(f -> reached.stream().anyMatch(f::isOfSameFact));
      } else {
        long e =
            operation.get(1) instanceof Long id
                ? id
                : tried.result().tempids().get(operation.get(1));
        String a = attribute(Keyword.of((String) operation.get(2)));
        if (!(model.entities().contains(e) ? model : model.after(changes))
            .may(who, Right.READ, e, a)) {
          broken.add(operation + " names a hidden attribute");
        }
        boolean assertsKey = a.equals("key") && !operation.getFirst().equals("db/retract");
        boolean addsToList =
            List.of("parts", "secrets").contains(a)
                && operation.size() == 4
                && operation.getLast() instanceof String tempid
                && !model.entities().contains(tried.result().tempids().get(tempid));
        met =
            model.current(f ->
                f.a().equals(a)
                    && ((f.e() == e && !addsToList)
                        || (assertsKey && f.v().equals(operation.getLast()))));
      }
      only(met, f -> !model.sees(who, f)).forEach(f -> broken.add(operation + " meets " + f));
    }
    return broken.isEmpty() ? model.objections(who, changes) : broken;
  }

  private static List<Event> changes(Database.Speculation tried) {
    return events(tried.after().history().since(tried.result().t() - 1).datoms(Index.EAVT));
  }

  private boolean commit(Connection connection, List<?> data) {
    if (!succeeds(() -> connection.transact(data))) {
      return false;
    }
    Database db = varve.db();
    model.covered().clear();
    committed.add(db.t() + " " + data);
    model.history().addAll(events(db.history().since(db.t() - 1).datoms(Index.EAVT)));
    return true;
  }

  private static boolean succeeds(Runnable write) {
    try {
      write.run();
      return true;
    } catch (VarveException refusal) {
      if (!Set.of(ErrorCode.FORBIDDEN, ErrorCode.CONFLICT, ErrorCode.INVALID)
          .contains(refusal.code())) {
        throw refusal;
      }
      return false;
    }
  }

  private String story() {
    return committed.stream()
        .map(Object::toString)
        .collect(Collectors.joining("\n", " after\n", "\n"));
  }

  private String name(String attribute) {
    return model.names().get(attribute).getLast();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
