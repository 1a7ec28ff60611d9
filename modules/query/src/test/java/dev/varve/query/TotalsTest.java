package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A total is refused, or equals a sum over a model's facts, also with the {@code :with} that a
 * refusal advises. {@code -Dseeds=10000} runs more.
 */
class TotalsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 30);
  private static final int QUERIES_A_SEED = 25;
  private static final Pattern ADVICE = Pattern.compile("write :with ([ ?\\w]+)$");
  private static final String SCHEMA =
      """
      [{:db/ident :claim/paid :db/valueType "bigdec" :db/cardinality "one"}
       {:db/ident :claim/fees :db/valueType "bigdec" :db/cardinality "many"}
       {:db/ident :claim/split :db/valueType "tuple" :db/tupleType "bigdec" :db/cardinality "one"}
       {:db/ident :claim/lines :db/valueType "tuple" :db/tupleTypes ["long" "bigdec"] :db/cardinality "many"}
       {:db/ident :part/amount :db/valueType "bigdec" :db/cardinality "one"}]
      """;
  private static final String RULES =
      """
      [[(cost ?c ?x) [?c :claim/reserve ?x]] [(cost ?c ?x) [?c :claim/paid ?x]]
       [(deep ?c ?x) (cost ?c ?x)] [(deep ?c ?x) [?c :claim/fees ?x]]
       [(owed ?c ?p ?x) (cost ?c ?x) [(identity ?c) ?p]]
       [(owed ?c ?p ?x) [?c :part/amount ?x] [(identity ?c) ?p]]
       [(owed ?c ?p ?x) [?c :claim/parts ?m] (owed ?m ?p ?x)]
       [(either ?x ?y) [(pos? ?x)] [(identity ?x) ?y]] [(either ?x ?y) [(neg? ?x)] [(- ?x) ?y]]
       [(same ?x ?y) [(identity ?x) ?y]]]
      """;

  private record Claim(
      long number,
      boolean open,
      long before,
      long reserve,
      long paid,
      List<Long> fees,
      List<Long> split,
      List<Long> parts) {}

  /**
   * A way to some amounts, in which {@code #} stands for the number of its column.
   *
   * @param with what keeps them apart, but for the claim. It is null if nothing can
   */
  private record Route(String clauses, String with, Function<Claim, List<Long>> amounts) {}

  private record Step(String clauses, LongUnaryOperator function) {}

  private static final List<Step> STEPS =
      List.of(
          new Step("[(identity ?x#) ?y#]", x -> x),
          new Step("(either ?x# ?y#)", x -> x),
          new Step("(same ?x# ?y#)", x -> x),
          new Step("[(* ?x# 2) ?y#]", x -> 2 * x),
          new Step("[(min ?x# 5) ?y#]", x -> Math.min(x, 5)),
          new Step("[(tuple 1 ?x#) ?w#] [(untuple ?w#) [_ ?y#]]", x -> x));

  private final List<String> findings = new ArrayList<>();
  private Random random;
  private boolean allEqual;
  private long last;
  private Desk desk;
  private Datalog datalog;
  private List<Claim> claims;
  private long openFee;
  private long closedFee;
  private int answered;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTotalIsRightOrRefused(boolean allEqual) {
    this.allEqual = allEqual;
    for (int seed = 1; seed <= SEEDS && findings.size() < 5; seed++) {
      start(seed);
      IntStream.range(0, QUERIES_A_SEED).forEach(unused -> check());
    }
    assertThat(findings).isEmpty();
    assertThat(answered).isGreaterThan(SEEDS * QUERIES_A_SEED / 3);
  }

  private List<Route> routes() {
    Function<Claim, List<Long>> both = c -> List.of(c.reserve, c.paid);
    Function<Claim, List<Long>> fee = c -> List.of(c.open ? openFee : closedFee);
    String two = "[?c :claim/reserve ?a#] [?c :claim/paid ?b#] ";
    String status = "[?c :claim/status ?s#] ";
    return List.of(
        new Route("[?c :claim/reserve ?x#]", "", c -> List.of(c.reserve)),
        new Route("[(get-else $ ?c :claim/paid 0) ?x#]", "", c -> List.of(c.paid)),
        new Route(
            "[?c :claim/reserve ?x#] [$h ?c :claim/reserve ?x#]", "", c -> List.of(c.reserve)),
        new Route("[?c :claim/parts ?p#] [?p# :part/amount ?x#]", "?p#", Claim::parts),
        new Route("[?c :claim/fees ?x#]", "?x#", Claim::fees),
        new Route("[?c ?fees ?x#]", "?x#", Claim::fees),
        new Route("[?c :claim/lines ?l#] [(untuple ?l#) [_ ?x#]]", "?l#", Claim::split),
        new Route("[?c :claim/split ?l#] [(untuple ?l#) [?x# ...]]", null, Claim::split),
        new Route(
            "[?c :claim/split ?l#] [(count ?l#) ?k#] [(range ?k#) [?i# ...]] [(nth ?l# ?i#) ?x#]",
            "?i#",
            Claim::split),
        new Route("(or [?c :claim/reserve ?x#] [?c :claim/paid ?x#])", null, both),
        new Route("(cost ?c ?x#)", null, both),
        new Route(two + "[(vector ?a# ?b#) [?x# ...]]", null, both),
        new Route(
            two + "(or-join [?a# ?b# ?x#] [(identity ?a#) ?x#] [(identity ?b#) ?x#])", null, both),
        new Route("[(ground [:claim/reserve :claim/paid]) [?a# ...]] [?c ?a# ?x#]", "?a#", both),
        new Route(
            """
            (or (and [?c :claim/reserve ?x#] [(ground 1) ?k#]) (and [?c :claim/paid ?x#] [(ground 2) ?k#]))\
            """,
            "?k#",
            both),
        new Route(
            """
            (or (and [?c :claim/paid ?x#] [?c :claim/status]) (and [?c :claim/paid ?x#] [?c :claim/status :open]))\
            """,
            "",
            c -> List.of(c.paid)),
        new Route(two + "(or-join [?a# ?b# ?x#] (either ?a# ?x#) (either ?b# ?x#))", null, both),
        new Route("(deep ?c ?x#)", null, c -> concat(both.apply(c), c.fees)),
        new Route("(owed ?c ?p# ?x#)", null, c -> concat(both.apply(c), c.parts)),
        new Route(
            "(or [?c :claim/reserve ?x#] [$h ?c :claim/paid ?x#] [?c :claim/fees ?x#])",
            null,
            c -> concat(both.apply(c), c.fees)),
        new Route(
            "[$h ?c :claim/reserve ?x# ?t# ?added#]",
            "?t# ?added#",
            c -> List.of(c.before, c.before, c.reserve)),
        new Route("[?c :claim/paid _ ?t#] [(tx->t ?t#) ?x#]", "", c -> List.of(3L)),
        new Route("[$bank ?n ?line# ?x#]", "?line#", Claim::parts),
        new Route("[$bank ?n _ ?x#]", null, Claim::parts),
        new Route("[(get ?lists ?n) [?x# ...]]", null, Claim::parts),
        new Route(status + "[$fees ?s# ?x#]", "", fee),
        new Route(status + "[$fees ?k# ?x#] [(= ?k# ?s#)]", "", fee),
        new Route(
            status
                + "[(ground [[:open %dM] [:closed %dM]]) [[?s# ?x#]]]"
                    .formatted(openFee, closedFee),
            "",
            fee),
        new Route(
            """
            (or (and [?c :claim/status :open] [(ground %dM) ?x#]) (and [?c :claim/status :closed] [(ground %dM) ?x#]))\
            """
                .formatted(openFee, closedFee),
            "",
            fee),
        new Route(
            "[?c :claim/paid ?a#] [$fees ?k# ?b#] [(* ?a# ?b#) ?x#]",
            "?k#",
            c -> List.of(c.paid * openFee, c.paid * closedFee)));
  }

  private void check() {
    boolean byStatus = random.nextBoolean();
    List<String> columns = new ArrayList<>();
    StringBuilder where = new StringBuilder("[?c :claim/number ?n] [?c :claim/status ?status]");
    List<String> right = new ArrayList<>(List.of("?c"));
    List<Map<String, Long>> sums = new ArrayList<>();
    boolean canBeAsked = true;
    List<Route> drawn = new ArrayList<>();
    List<Step> steps = new ArrayList<>();
    for (int i = random.nextInt(3) == 0 ? 2 : 1; i > 0; i--) {
      Route route = pick(routes());
      Step step = pick(STEPS);
      drawn.add(route);
      steps.add(step);
      where.append((" " + route.clauses + " " + step.clauses).replace("#", "" + i));
      columns.add((columns.isEmpty() || random.nextBoolean() ? "(sum ?y" : "(max ?y") + i + ")");
      canBeAsked &= route.with != null;
      if (route.with != null) {
        Collections.addAll(right, route.with.replace("#", "" + i).split(" "));
      }
    }
    for (int i = 0; i < columns.size(); i++) {
      Map<String, Long> sum = new TreeMap<>();
      boolean isSum = columns.get(i).startsWith("(sum");
      for (Claim claim : claims) {
        for (long amount : drawn.get(i).amounts.apply(claim)) {
          sum.merge(
              byStatus ? (claim.open ? ":open" : ":closed") : "",
              steps.get(i).function.applyAsLong(amount),
              isSum ? Long::sum : Math::max);
        }
      }
      sums.add(sum);
    }
    String expected =
        sums.getFirst().keySet().stream()
            .map(key -> key + sums.stream().map(sum -> " " + sum.get(key)).collect(joining()))
            .map(String::strip)
            .collect(joining(";"));
    String find = (byStatus ? "?status " : "") + String.join(" ", columns);
    // Leaving the claim out of a :with that has something else asks for another total.
    String some =
        right.stream()
            .filter(with -> with.equals("?c") || random.nextBoolean())
            .collect(joining(" "));
    for (String with : List.of("", some, String.join(" ", right))) {
      String outcome = ask(find, with, where);
      boolean mustAnswer =
          canBeAsked && columns.size() == 1 && with.equals(String.join(" ", right));
      for (int tries = 0; tries < 3 && outcome.startsWith("invalid") && !mustAnswer; tries++) {
        Matcher advice = ADVICE.matcher(outcome);
        if (!advice.find() || outcome.contains(", and write")) {
          break;
        }
        mustAnswer = canBeAsked && columns.size() == 1;
        with = advice.group(1);
        outcome = ask(find, with, where);
      }
      if (!outcome.equals(expected) && (mustAnswer || !outcome.contains(" would count "))) {
        findings.add(
            "%s :with %s :where %s%n  gave %s, and not %s%n"
                .formatted(find, with, where, outcome, expected));
      }
      answered += outcome.equals(expected) && with.contains("?c") ? 1 : 0;
    }
  }

  private String ask(String find, String with, CharSequence where) {
    String query =
        "[:find %s %s :in $ $h %% $bank $fees ?lists ?fees :where %s]"
            .formatted(find, with.isBlank() ? "" : ":with " + with, where);
    List<List<?>> bank = new ArrayList<>();
    Map<Long, List<BigDecimal>> lists = new TreeMap<>();
    for (Claim claim : claims) {
      lists.put(claim.number, claim.parts.stream().map(BigDecimal::valueOf).toList());
      claim.parts.forEach(part -> bank.add(List.of(claim.number, bank.size(), part + ".00")));
    }
    List<Object> arguments =
        List.of(
            new Source.Facts(desk.live.latest(), false),
            new Source.Facts(desk.live.latest(), true),
            RULES,
            bank,
            List.of(List.of("open", openFee + ".0"), List.of("closed", closedFee + ".0")),
            lists,
            "claim/fees");
    try {
      Datalog.Limits limits = new Datalog.Limits(0, 100, Duration.ofMinutes(1), 16 << 20);
      return datalog.run(query, arguments, limits).toList().stream()
          .map(row -> ((List<?>) row).stream().map(TotalsTest::text).collect(joining(" ")))
          .collect(joining(";"));
    } catch (VarveException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.INVALID);
      return "invalid: " + e.getMessage();
    }
  }

  private void start(long seed) {
    random = new Random(seed);
    desk = new Desk(seed, DbConfig.defaults());
    datalog = desk.datalog(seed % 2 == 0 ? Steering.NONE : Desk.atRandom(new Random(seed)));
    last = 10;
    openFee = amount();
    closedFee = amount();
    claims = new ArrayList<>();
    for (int n = 2 + random.nextInt(3); n > 0; n--) {
      long reserve = amount();
      // The values of a many-valued attribute differ, and so does a value from the one before it.
      List<Long> fees =
          amounts(1).stream()
              .map(fee -> allEqual ? fee + random.nextInt(2) : fee)
              .distinct()
              .toList();
      claims.add(
          new Claim(
              n,
              random.nextBoolean(),
              reserve + 1000,
              reserve,
              amount(),
              fees,
              amounts(2),
              amounts(1)));
    }
    desk.transact(SCHEMA);
    desk.transact(claims.stream().map(TotalsTest::opened).collect(joining(" ", "[", "]")));
    desk.transact(
        claims.stream()
            .map(c -> "{:claim/number %d :claim/reserve %dM}".formatted(c.number, c.reserve))
            .collect(joining(" ", "[", "]")));
  }

  private static String opened(Claim c) {
    return """
    {:claim/number %d :claim/status %s :claim/reserve %dM :claim/paid %dM :claim/fees %s
     :claim/split %s :claim/lines [%s] :claim/parts [%s]}\
    """
        .formatted(
            c.number,
            c.open ? ":open" : ":closed",
            c.before,
            c.paid,
            Edn.print(c.fees),
            Edn.print(c.split),
            IntStream.range(0, c.split.size())
                .mapToObj(i -> "[%d %d]".formatted(i, c.split.get(i)))
                .collect(joining()),
            c.parts.stream().map(part -> "{:part/amount " + part + "}").collect(joining()));
  }

  private long amount() {
    return allEqual ? last : ++last;
  }

  private List<Long> amounts(int least) {
    return Stream.generate(this::amount).limit(least + random.nextInt(3)).toList();
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  private static List<Long> concat(List<Long> a, List<Long> b) {
    return Stream.concat(a.stream(), b.stream()).toList();
  }

  private static String text(Object value) {
    return value instanceof Keyword
        ? value.toString()
        : new BigDecimal(value.toString()).stripTrailingZeros().toPlainString();
  }
}
