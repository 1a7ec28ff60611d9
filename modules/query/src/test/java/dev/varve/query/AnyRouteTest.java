package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import dev.varve.query.typing.SharedVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Passes written values to a variable by random routes, and holds the answers of random plans
 * against a naive reading of the rule: the variable holds a written value that some clause gives,
 * which every attribute reads in its own type, or else one stored value, which keeps its type. A
 * stored keyword or a computed text also names its entity where only an entity can be.
 */
class AnyRouteTest {
  private static final int CLAIMS = 12;
  private static final int FIRST_NUMBER = 1000;
  private static final int ROUNDS = Integer.getInteger("rounds", 260);
  private static final String REFUSED = "refused for its types";

  /** C246: for each seed, the rounds whose sound queries are refused. */
  private static final Map<Long, List<Integer>> STILL_REFUSED =
      Map.of(
          1L,
          List.of(51, 52, 57, 63, 119, 215, 246),
          2L,
          List.of(10, 15, 23, 81, 135, 158),
          3L,
          List.of(29, 93, 107, 128, 145, 150, 206, 238));

  /** What each written value means in each attribute that it fits. A ref is given as its ident. */
  private static final Map<String, Map<String, String>> READINGS =
      Map.of(
          "\"hail\"", Map.of("status", ":hail", "label", "\"hail\""),
          "\"7\"", Map.of("label", "\"7\"", "days", "7", "reserve", "7M"),
          "500", Map.of("days", "500", "reserve", "500M", "score", "500.0"),
          "\":stage/new\"",
              Map.of("status", ":stage/new", "label", "\":stage/new\"", "stage", ":stage/new"),
          ":stage/old", Map.of("status", ":stage/old", "stage", ":stage/old"));

  private static final List<String> WRITTEN = READINGS.keySet().stream().sorted().toList();
  private static final List<String> ATTRIBUTES =
      List.of("status", "label", "days", "reserve", "score", "stage");

  /** Marks a status that was found by a variable attribute. */
  private static final String ANY_STATUS = "any";

  private static final Candidate COMPUTED_NAME = new Candidate("computed", "\":stage/new\"");

  private static final Candidate OPEN = new Candidate("open", "true");
  private static final String RULES =
      """
      [(same ?a ?b) [(identity ?a) ?b]] [(same ?a ?b) (same ?a ?m) [(identity ?m) ?b]]
      [(is ?c ?a ?v) [?c ?a ?v]] [(is ?c ?a ?v) [?c :claim/parts ?p] (is ?p ?a ?v)]
      """;

  /** A value of the variable: a written one, or with an attribute one that is stored there. */
  private record Candidate(String attribute, String value) {
    boolean isWritten() {
      return attribute.isEmpty();
    }

    boolean isComputed() {
      return equals(COMPUTED_NAME);
    }

    /** Returns what it is in an attribute's place, or null. */
    @Nullable String in(String other) {
      if (isWritten()) {
        return readings(value).get(other);
      }
      if (other.equals("stage")
          && (isComputed() || List.of("status", ANY_STATUS).contains(attribute))) {
        return value.replace("\"", "");
      }
      if (other.equals("status") && attribute.equals("stage")) {
        return value;
      }
      String own = isComputed() ? "label" : attribute.equals(ANY_STATUS) ? "status" : attribute;
      return other.equals(own) ? value : null;
    }
  }

  /** A clause holds, and may also give the variable its value. */
  private enum Truth {
    FAILS,
    HOLDS,
    GIVES
  }

  private interface Meaning {
    Truth of(Map<String, String> claim, Candidate k);
  }

  /**
   * One way through the branches that give values.
   *
   * @param reads whether each of its clauses has a reading of a value
   * @param compares whether each comparison has, even in a branch that only reads
   */
  private record Way(
      List<String> written, Predicate<Candidate> reads, Predicate<Candidate> compares) {
    Way(List<String> written, Predicate<Candidate> reads) {
      this(written, reads, _ -> true);
    }

    Way and(Way other) {
      return new Way(
          Stream.concat(written.stream(), other.written.stream()).toList(),
          reads.and(other.reads),
          compares.and(other.compares));
    }

    /** Tells whether a value meets a clause that can never have its type. */
    boolean isAMistake() {
      return written.isEmpty()
          ? candidates().filter(k -> !k.isWritten()).noneMatch(reads.and(compares))
          : !written.stream().map(value -> new Candidate("", value)).allMatch(reads.and(compares));
    }
  }

  private record Part(String text, Meaning meaning, List<Way> ways) {
    Part with(String otherText, Meaning otherMeaning) {
      return new Part(otherText, otherMeaning, ways);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachQueryHasItsAnswerByAnyPlanOrIsAMistake(long seed) {
    assertThat(soundButRefused(seed, 4)).containsOnlyKeys(STILL_REFUSED.get(seed));
  }

  @Test
  @ExpectedToFail(
      value = "C246: some sound queries are refused for their types",
      withExceptions = AssertionError.class)
  void onlyMistakesAreRefused() {
    assertThat(soundButRefused(1, 0)).isEmpty();
  }

  /** Checks every answer, and returns the refused queries that are no mistakes, by their rounds. */
  private static Map<Integer, String> soundButRefused(long seed, int randomPlans) {
    Map<Integer, String> refused = new TreeMap<>();
    Random random = new Random(seed);
    List<Map<String, String>> claims = Stream.generate(() -> claim(random)).limit(CLAIMS).toList();
    Desk desk = filled(claims);
    Datalog planned = desk.datalog(Steering.NONE);
    Datalog forced = desk.datalog(Desk.atRandom(random));
    int found = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Writer writer = new Writer(random);
      Part body = writer.body();
      String query =
          "[:find ?n (count ?c) :in $ %% %s :where [?c :claim/number ?n] %s]"
              .formatted(String.join(" ", writer.inputs), body.text());
      String expected =
          IntStream.range(0, CLAIMS)
              .filter(n ->
                  candidates().anyMatch(k -> body.meaning().of(claims.get(n), k) == Truth.GIVES))
              .mapToObj(n -> "[" + (FIRST_NUMBER + n) + " 1]")
              .collect(joining(" ", "[", "]"));
      String answer = ask(planned, desk.live.latest(), query, writer);
      String asked = query + " " + writer.rules + " " + writer.arguments;
      if (!answer.equals(REFUSED)) {
        assertThat(answer).as(asked).isEqualTo(expected);
        found += expected.equals("[]") ? 0 : 1;
      } else if (body.ways().stream().noneMatch(Way::isAMistake)) {
        refused.put(round, asked);
      }
      for (int plan = 0; plan < randomPlans; plan++) {
        assertThat(ask(forced, desk.live.latest(), query, writer)).as(asked).isEqualTo(answer);
      }
    }
    assertThat(found).isGreaterThan(ROUNDS / 4);
    return refused;
  }

  /** Writes one query. */
  private static final class Writer {
    final List<String> inputs = new ArrayList<>();
    final List<String> arguments = new ArrayList<>();
    final StringBuilder rules = new StringBuilder();
    private final Random random;
    private final List<String> favourites;
    private int names;

    Writer(Random random) {
      this.random = random;
      this.favourites = List.of(any(WRITTEN, random), any(WRITTEN, random));
    }

    Part body() {
      List<Part> parts = new ArrayList<>(List.of(random.nextInt(8) == 0 ? late() : source(2)));
      if (random.nextInt(4) == 0) {
        parts.add(source(1));
      }
      Stream.generate(() -> reader(2)).limit(random.nextInt(1, 3)).forEach(parts::add);
      return and(parts);
    }

    private Part source(int depth) {
      return switch (random.nextInt(depth == 0 ? 1 : 6)) {
        case 1 -> or(source(depth - 1), source(depth - 1));
        case 2 -> or(source(depth - 1), binder());
        case 3 -> or(and(List.of(source(depth - 1), reader(1))), binder());
        case 4 -> or(source(depth - 1), and(List.of(binder(), binder())));
        default -> giver();
      };
    }

    private Part reader(int depth) {
      return switch (random.nextInt(depth == 0 ? 4 : 8)) {
        case 0 -> random.nextBoolean() ? compared() : computed();
        case 1 -> anyAttribute();
        case 4 -> not(reader(depth - 1));
        case 5, 6 -> or(reader(depth - 1), reader(depth - 1));
        case 7 -> or(and(List.of(reader(depth - 1), reader(depth - 1))), binder());
        default -> binder();
      };
    }

    private Part giver() {
      String a = value();
      String b = value();
      String x = "?x" + names++;
      List<Supplier<Part>> routes =
          List.of(
              () -> gives("[(identity " + input(a) + ") ?k]", a),
              () -> gives("[(first " + input("[" + a + "]") + ") ?k]", a),
              () -> gives("[(last " + input("[true " + a + "]") + ") ?k]", a),
              () -> gives("[(first " + input("[[" + a + "]]") + ") [?k]]", a),
              () -> gives("[(identity " + input("[" + a + " " + b + "]") + ") [?k ...]]", a, b),
              () -> gives("[(identity " + input("#{" + a + "}") + ") [?k ...]]", a),
              () -> gives("[(identity " + input("{" + a + " 1}") + ") [[?k " + x + "]]]", a),
              () -> gives("[(identity " + input("{1 " + a + "}") + ") [[" + x + " ?k]]]", a),
              () -> gives("[(get " + input("{:key " + a + "}") + " :key) ?k]", a),
              () -> gives("[(get {} ?c " + input(a) + ") ?k]", a),
              () -> orBoolean(gives("[(get-else $ ?c :claim/open " + input(a) + ") ?k]", a)),
              () -> gives("[(tuple ?c %s) %s] [(untuple %2$s) [_ ?k]]".formatted(input(a), x), a),
              () -> gives("(same " + input(a) + " ?k)", a),
              () -> gives("[" + list("[[" + a + "] [" + b + "]]") + " ?k]", a, b),
              () -> gives(rule("[(ground " + a + ") ?k]", "[(ground " + b + ") ?k]"), a, b));
      return any(routes, random).get();
    }

    /** A giver that needs a variable of a clause that reads what it gives. */
    private Part late() {
      String a = value();
      String attribute = attribute();
      Part pattern = match("[?c :claim/" + attribute + " ?k ?tx]", attribute);
      String other = attribute();
      Part second = match("[?c :claim/" + other + " ?k ?tx]", other);
      Part both = and(List.of(pattern, binder()));
      Part first =
          random.nextBoolean()
              ? pattern
              : or("?c ?k ?tx", random.nextBoolean() ? both : pattern, second);

      return and(List.of(first, gives("[(get {} ?tx " + input(a) + ") ?k]", a)));
    }

    private Part binder() {
      String attribute = attribute();
      return random.nextInt(4) == 0
          ? byVariable("(is ?c :claim/%s ?k)".formatted(attribute), attribute)
          : match("[?c :claim/%s ?k]".formatted(attribute), attribute);
    }

    private Part compared() {
      String attribute = attribute();
      Part match =
          match("[?c :claim/%s ?x%d] [(= ?x%2$d ?k)]".formatted(attribute, names++), attribute);
      Predicate<Candidate> fits = k -> k.in(attribute) != null;
      return new Part(
          match.text(),
          (claim, k) -> atMost(Truth.HOLDS, match.meaning().of(claim, k)),
          List.of(new Way(List.of(), fits, fits)));
    }

    private Part computed() {
      List<String> calls =
          List.of(
              "[(str ?x%1$d) ?k]",
              "[(clojure.string/split ?x%1$d \"-\") [?k]]",
              "[(clojure.string/split ?x%1$d \"-\") [?k ...]]",
              "[(str ?x%1$d) ?k] [(subs ?x%1$d 0) ?k]",
              "(or [(str ?x%1$d) ?k] [(subs ?x%1$d 0) ?k])");
      // Drawing the form would change the queries of every seed.
      String call = calls.get(names % calls.size());
      Part match = match(("[?c :claim/label ?x%1$d] " + call).formatted(names++), "label");
      return match.with(
          match.text(),
          (claim, k) ->
              match.meaning().of(claim, k.isComputed() ? new Candidate("label", k.value()) : k));
    }

    private Part anyAttribute() {
      return new Part(
          "[?c _ ?k]",
          (claim, k) ->
              Collections.max(
                  ATTRIBUTES.stream()
                      .map(one -> byVariable("", one).meaning().of(claim, k))
                      .toList()),
          List.of(new Way(List.of(), _ -> true)));
    }

    private Part or(Part one, Part other) {
      return or("?c ?k", one, other);
    }

    private Part or(String shared, Part one, Part other) {
      List<Way> ways = Stream.concat(one.ways().stream(), other.ways().stream()).toList();
      // A value has to suit only one of the branches that read it.
      Way either =
          new Way(
              List.of(),
              k -> ways.stream().anyMatch(way -> way.reads().test(k)),
              k -> ways.stream().allMatch(way -> way.compares().test(k)));
      return new Part(
          "(or-join [%s] (and %s) (and %s))"
              .formatted(shared + inputsOf(one.text() + other.text()), one.text(), other.text()),
          (claim, k) ->
              Collections.max(List.of(one.meaning().of(claim, k), other.meaning().of(claim, k))),
          ways.stream().allMatch(way -> way.written().isEmpty()) ? List.of(either) : ways);
    }

    private static Part not(Part part) {
      return part.with(
          "(not-join [?c ?k] " + part.text() + ")",
          (claim, k) -> part.meaning().of(claim, k) == Truth.FAILS ? Truth.HOLDS : Truth.FAILS);
    }

    private static Part and(List<Part> parts) {
      return new Part(
          parts.stream().map(Part::text).collect(joining(" ")),
          (claim, k) -> {
            List<Truth> all = parts.stream().map(part -> part.meaning().of(claim, k)).toList();
            return all.contains(Truth.FAILS) ? Truth.FAILS : Collections.max(all);
          },
          parts.stream()
              .map(Part::ways)
              .reduce((some, others) ->
                  some.stream().flatMap(way -> others.stream().map(way::and)).toList())
              .orElseThrow());
    }

    private static Part match(String text, String attribute) {
      return new Part(
          text,
          (claim, k) -> {
            String wanted = k.in(attribute);
            return wanted == null || !wanted.equals(claim.get(attribute))
                ? Truth.FAILS
                : k.attribute().equals(attribute) ? Truth.GIVES : Truth.HOLDS;
          },
          List.of(
              new Way(
                  List.of(),
                  k -> k.in(attribute) != null && !(k.isComputed() && text.contains("label ?k")))));
    }

    /** Where the attribute may be any, so may the value, and only an input names an entity. */
    private static Part byVariable(String text, String attribute) {
      Part part = match(text, attribute);
      Meaning match = part.meaning();
      return part.with(
          text,
          (claim, k) -> {
            if (text.isEmpty()
                && attribute.equals("stage")
                && !k.isWritten()
                && !k.attribute().equals(attribute)) {
              return Truth.FAILS;
            }
            return switch (k.attribute()) {
              case "status" -> atMost(Truth.HOLDS, match.of(claim, k));
              case ANY_STATUS -> match.of(claim, new Candidate("status", k.value()));
              default -> match.of(claim, k);
            };
          });
    }

    /** Each giver names the claim too, so that it can be a branch alone. */
    private static Part gives(String text, String... written) {
      return new Part(
          "[?c :claim/number] " + text,
          (_, k) ->
              k.isWritten() && List.of(written).contains(k.value()) ? Truth.GIVES : Truth.FAILS,
          List.of(new Way(List.of(written), _ -> true)));
    }

    private static Part orBoolean(Part giver) {
      Way stored = new Way(List.of(), OPEN::equals);
      return new Part(giver.text(), giver.meaning(), List.of(giver.ways().getFirst(), stored));
    }

    private static Truth atMost(Truth most, Truth truth) {
      return Collections.min(List.of(most, truth));
    }

    private String inputsOf(String text) {
      return inputs.stream()
          .filter(name -> name.startsWith("?") && text.contains(name))
          .map(name -> " " + name)
          .collect(joining());
    }

    private String input(String value) {
      return add("?in" + inputs.size() + "_", value);
    }

    private String list(String tuples) {
      return add("$list" + inputs.size(), tuples);
    }

    private String add(String name, String value) {
      inputs.add(name);
      arguments.add(value);
      return name;
    }

    private String rule(String one, String other) {
      String use = "(rule" + names++ + " ?k)";
      rules.append("[%s %s] [%s %s]".formatted(use, one, use, other));
      return use;
    }

    private String value() {
      return any(favourites, random);
    }

    private String attribute() {
      List<String> fitting =
          ATTRIBUTES.stream().filter(readings(favourites.getFirst())::containsKey).toList();
      return any(random.nextInt(6) == 0 ? ATTRIBUTES : fitting, random);
    }
  }

  private static Map<String, String> readings(String written) {
    return Objects.requireNonNull(READINGS.get(written));
  }

  private static Stream<Candidate> candidates() {
    return WRITTEN.stream()
        .flatMap(written ->
            Stream.concat(
                Stream.of(
                    new Candidate("", written),
                    COMPUTED_NAME,
                    OPEN,
                    new Candidate(ANY_STATUS, readings(written).getOrDefault("status", ":hail"))),
                readings(written).entrySet().stream()
                    .map(stored -> new Candidate(stored.getKey(), stored.getValue()))));
  }

  /** Mostly a claim has one written value in all the attributes that it fits. */
  private static Map<String, String> claim(Random random) {
    Map<String, String> claim = new HashMap<>();
    for (int i = 0; i < 3; i++) {
      Map<String, String> readings = readings(any(WRITTEN, random));
      ATTRIBUTES.stream()
          .filter(attribute -> readings.containsKey(attribute) && random.nextInt(4) > 0)
          .forEach(
              attribute -> claim.put(attribute, Objects.requireNonNull(readings.get(attribute))));
    }
    return claim;
  }

  private static Desk filled(List<Map<String, String>> claims) {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :claim/label :db/valueType "string" :db/cardinality "one"}
         {:db/ident :claim/score :db/valueType "double" :db/cardinality "one"}
         {:db/ident :claim/open :db/valueType "boolean" :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/old}]
        """);
    for (int n = 0; n < CLAIMS; n++) {
      desk.transact(
          claims.get(n).entrySet().stream()
              .map(fact -> " :claim/" + fact.getKey() + " " + fact.getValue())
              .collect(joining("", "[{:claim/number " + (FIRST_NUMBER + n), "}]")));
    }
    return desk;
  }

  private static String ask(Datalog datalog, Db db, String query, Writer writer) {
    List<Object> arguments = new ArrayList<>(List.of("[" + RULES + writer.rules + "]"));
    arguments.addAll(Edn.parseAll(String.join(" ", writer.arguments)));
    try {
      return Edn.print(Desk.ask(datalog, db, query, arguments.toArray()).toList());
    } catch (VarveException e) {
      String message = String.valueOf(e.getMessage());
      return SharedVariable.caused(e)
              || message.matches(
                  ".*(convert one of them|two types with ==|is not of type|is not an entity|find the entity by).*")
          ? REFUSED
          : message;
    }
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
