package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  private static final String REFUSED = "invalid: ";

  /** C246: for each seed, the rounds whose sound queries are refused. */
  private static final Map<Long, List<Integer>> STILL_REFUSED =
      Map.of(
          1L,
          List.of(12, 18, 49, 87, 145, 166, 191),
          2L,
          List.of(34, 159),
          3L,
          List.of(7, 8, 57, 146, 185, 230));

  /** C325: for each seed, the rounds that are answered in spite of a branch that can never hold. */
  private static final Map<Long, String> STILL_ANSWERED =
      Map.of(
          1L,
          """
          11 15 22 23 28 32 40 44 45 47 50 58 63 70 72 73 76 77 81 84 91 100 107 109 121 127 134
          147 162 167 179 192 194 203 212 220 224 234
          """,
          2L,
          """
          4 26 28 31 33 38 57 68 83 92 101 104 119 123 127 135 143 145 148 149 199 206 211 212
          214 225 232 236 238 239 242 254
          """,
          3L,
          """
          11 29 33 35 40 49 50 54 58 64 80 87 93 103 113 119 120 151 154 157 166 173 176 177 187
          201 210 214 218 224 228 233 236 246 248
          """);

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

    /** Tells whether it could be in an attribute's place, as the keyword :7 or an id could. */
    boolean fits(String other) {
      return in(other) != null
          || List.of("\"7\" status", "500 stage", "days stage")
              .contains((isWritten() ? value : attribute) + " " + other);
    }

    /** Returns what it is in an attribute's place, or null. */
    @Nullable String in(String other) {
      if (isWritten()) {
        return readings(value).get(other);
      }
      if (other.equals("stage") && (isComputed() || attribute.equals("status"))) {
        return value.replace("\"", "");
      }
      if (other.equals("status") && attribute.equals("stage")) {
        return value;
      }
      String own = isComputed() ? "label" : attribute;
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
    boolean isDead() {
      return written.isEmpty()
          ? candidates().filter(k -> !k.isWritten()).noneMatch(reads.and(compares))
          : !written.stream().map(value -> new Candidate("", value)).allMatch(reads.and(compares));
    }
  }

  private record Part(String text, Meaning meaning, List<Way> ways) {
    Part with(String otherText, Meaning otherMeaning) {
      return new Part(otherText, otherMeaning, ways);
    }

    boolean mayGive(Candidate k) {
      return ways.stream()
          .anyMatch(way ->
              k.isWritten()
                  ? way.written().contains(k.value())
                  : way.written().isEmpty() && way.reads().test(k));
    }

    boolean hasClauseFor(Candidate k) {
      return text.contains("[?c _ ?k]")
          || ATTRIBUTES.stream().anyMatch(one -> text.contains(":claim/" + one) && k.fits(one));
    }
  }

  /** What the manual makes of a query's types. It is invalid unless it is sound. */
  private enum Verdict {
    SOUND,
    /** No value of the variable can meet some clause, or an input can meet no clause. */
    MISTAKE,
    /** Each clause can meet some value, but some way through the branches can never hold. */
    DEAD_BRANCH
  }

  private record Outcome(int round, Verdict verdict, boolean isRefused, boolean hasRows) {}

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # Seed, mistakes, refusals for a dead branch, answers with rows
          1, 33, 88, 107
          2, 21, 100, 111
          3, 27, 89, 107
          """)
  void eachQueryHasItsAnswerByAnyPlanOrIsAMistake(long seed, int mistakes, int dead, int withRows) {
    List<Outcome> all = outcomes(seed, 4);

    assertThat(refused(all, Verdict.SOUND)).isEqualTo(STILL_REFUSED.get(seed));
    assertThat(refused(all, Verdict.MISTAKE)).hasSize(mistakes);
    assertThat(refused(all, Verdict.DEAD_BRANCH)).hasSize(dead);
    assertThat(answeredThoughUnsound(all)).isEqualToNormalizingWhitespace(STILL_ANSWERED.get(seed));
    assertThat(all).filteredOn(Outcome::hasRows).hasSize(withRows);
  }

  @Test
  @ExpectedToFail(
      value = "C246: some sound queries are refused for their types",
      withExceptions = AssertionError.class)
  void noSoundQueryIsRefused() {
    assertThat(refused(outcomes(1, 0), Verdict.SOUND)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "C325: some queries are answered though a branch can never hold",
      withExceptions = AssertionError.class)
  void everyUnsoundQueryIsRefused() {
    assertThat(answeredThoughUnsound(outcomes(1, 0))).isEmpty();
  }

  private static String answeredThoughUnsound(List<Outcome> all) {
    return all.stream()
        .filter(one -> !one.isRefused() && one.verdict() != Verdict.SOUND)
        .map(one -> String.valueOf(one.round()))
        .collect(joining(" "));
  }

  private static List<Integer> refused(List<Outcome> all, Verdict verdict) {
    return all.stream()
        .filter(one -> one.isRefused() && one.verdict() == verdict)
        .map(Outcome::round)
        .toList();
  }

  /** Checks that no mistake is answered, that every answer is right, and that all plans agree. */
  private static List<Outcome> outcomes(long seed, int randomPlans) {
    List<Outcome> outcomes = new ArrayList<>();
    Random random = new Random(seed);
    List<Map<String, String>> claims = Stream.generate(() -> claim(random)).limit(CLAIMS).toList();
    Desk desk = filled(claims);
    Datalog planned = desk.datalog(Steering.NONE);
    Datalog forced = desk.datalog(Desk.atRandom(new Random(-seed)));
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
      Verdict verdict = writer.verdict(body);
      boolean isRefused = answer.startsWith(REFUSED);
      if (!isRefused) {
        assertThat(verdict).as(asked).isNotEqualTo(Verdict.MISTAKE);
        assertThat(answer).as(asked).isEqualTo(expected);
      }
      for (int plan = 0; plan < randomPlans; plan++) {
        String other = ask(forced, desk.live.latest(), query, writer);
        assertThat(other).as(asked).startsWith(isRefused ? REFUSED : answer);
      }
      outcomes.add(new Outcome(round, verdict, isRefused, answer.startsWith("[[")));
    }
    return outcomes;
  }

  /** Writes one query. */
  private static final class Writer {
    final List<String> inputs = new ArrayList<>();
    final List<String> arguments = new ArrayList<>();
    final StringBuilder rules = new StringBuilder();
    private final Random random;
    private final List<String> favourites;
    private final List<Part> parts = new ArrayList<>();
    private int names;

    Writer(Random random) {
      this.random = random;
      this.favourites = List.of(any(WRITTEN, random), any(WRITTEN, random));
    }

    Part body() {
      parts.add(random.nextInt(8) == 0 ? late() : source(2));
      if (random.nextInt(4) == 0) {
        parts.add(source(1));
      }
      Stream.generate(() -> reader(2)).limit(random.nextInt(1, 3)).forEach(parts::add);
      return and(parts);
    }

    Verdict verdict(Part body) {
      return isAMistake(body)
          ? Verdict.MISTAKE
          : body.ways().stream().anyMatch(Way::isDead) ? Verdict.DEAD_BRANCH : Verdict.SOUND;
    }

    /** An input need not fit if a second source tests for it, or beside a variable attribute. */
    private boolean isAMistake(Part body) {
      Part source = parts.getFirst();
      List<Part> readers = parts.subList(1, parts.size());
      if (!readers.getFirst().ways().getFirst().written().isEmpty()) {
        return false;
      }
      List<Candidate> values = candidates().filter(source::mayGive).toList();
      return readers.stream()
              .anyMatch(
                  reader -> values.stream().noneMatch(reader::hasClauseFor) && !values.isEmpty())
          || (source.ways().size() == 1
              && !body.text().contains("(is ")
              && !values.stream().allMatch(body::hasClauseFor));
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
          ? match("(is ?c :claim/%s ?k)".formatted(attribute), attribute)
          : match("[?c :claim/%s ?k]".formatted(attribute), attribute);
    }

    private Part compared() {
      String attribute = attribute();
      Part match =
          match("[?c :claim/%s ?x%d] [(= ?x%2$d ?k)]".formatted(attribute, names++), attribute);
      Predicate<Candidate> fits = k -> k.fits(attribute);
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
      String call = any(calls, random);
      Part match = match(("[?c :claim/label ?x%1$d] " + call).formatted(names++), "label");
      return match.with(
          match.text(),
          (claim, k) ->
              match.meaning().of(claim, k.isComputed() ? new Candidate("label", k.value()) : k));
    }

    /** Nothing here needs an entity, so a computed text is no name. */
    private Part anyAttribute() {
      return new Part(
          "[?c _ ?k]",
          (claim, k) ->
              Collections.max(
                  ATTRIBUTES.stream()
                      .filter(one -> !(k.isComputed() && one.equals("stage")))
                      .map(one -> match("", one).meaning().of(claim, k))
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
                  k -> k.fits(attribute) && !(k.isComputed() && text.contains("label ?k")))));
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
                Stream.of(new Candidate("", written), COMPUTED_NAME, OPEN),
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
      boolean isForTypes =
          SharedVariable.caused(e)
              || message.matches(
                  ".*(convert one of them|two types with ==|is not of type|is not an entity|find the entity by).*");
      return (e.code() == ErrorCode.INVALID && isForTypes ? REFUSED : "failed: ") + message;
    }
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
