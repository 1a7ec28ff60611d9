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
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A total is refused, or equals a sum over a model's facts, and so does the query that a refusal
 * advises. {@code -Dseeds=10000} runs more.
 */
class TotalsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 30);
  private static final int QUERIES_A_SEED = 40;
  private static final int MOST_REMEDIES = 6;
  private static final Pattern ADVICE = Pattern.compile("write :with ([ ?\\w]+)$");
  private static final Pattern ALONE =
      Pattern.compile(
          "\\(sum \\?y(\\d)\\) would .* of its own, with (?:no :with|:with ([ ?\\w]+))$");
  private static final Pattern NEEDS_CLAIM = Pattern.compile("\\?n\\b|get-else");
  private static final String SCHEMA =
      """
      [{:db/ident :claim/paid :db/valueType "bigdec" :db/cardinality "one"}
       {:db/ident :claim/fees :db/valueType "bigdec" :db/cardinality "many"}
       {:db/ident :claim/split :db/valueType "tuple" :db/tupleType "bigdec" :db/cardinality "one"}
       {:db/ident :claim/lines :db/valueType "tuple" :db/tupleTypes ["long" "bigdec"] :db/cardinality "many"}
       {:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
       {:db/ident :claim/after :db/valueType "ref" :db/cardinality "one"}
       {:db/ident :claim/marks :db/valueType "string" :db/cardinality "many"}
       {:db/ident :claim/covers :db/valueType "ref" :db/cardinality "many"}
       {:db/ident :cover/tag :db/valueType "string" :db/cardinality "one"}
       {:db/ident :cover/peril :db/valueType "ref" :db/cardinality "one"}
       {:db/ident :peril/name :db/valueType "string" :db/cardinality "one"}
       {:db/ident :peril/code :db/valueType "string" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :open} {:db/ident :closed}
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
       [(depth ?c ?d) [?c :claim/number 1] [(ground 1) ?d]]
       [(depth ?c ?d) [?c :claim/after ?up] (depth ?up ?e) [(inc ?e) ?d]]
       [(flat ?c ?x) [?c :claim/number 1] [(ground 7) ?x]]
       [(flat ?c ?x) [?c :claim/after ?up] (flat ?up ?x)]
       [(grown ?c ?o ?x) [?c :claim/number 1] [?c :claim/paid ?x] [(identity ?c) ?o]]
       [(grown ?c ?o ?x) [?c :claim/after ?up] (grown ?up ?o ?e) [(inc ?e) ?x]]
       [(ours ?c) [?c :claim/status :open]] [(ours ?c) [?c :claim/status :closed]]
       [(line ?n ?i ?x) [?n ?i ?x]]
       [(peril ?c ?v ?g) [?c :claim/status :open] [?c :claim/covers ?v] [?v :cover/peril ?g]]
       [(peril ?c ?v ?g) [?c :claim/status :closed] [?c :claim/covers ?v] [?v :cover/peril ?g]]
       [(tag ?c ?t) [?c :claim/status :open] [?c :claim/covers ?v] [?v :cover/tag ?t]]
       [(tag ?c ?t) [?c :claim/status :closed] [?c :claim/covers ?v] [?v :cover/tag ?t]]
       [(numbered ?k) [?c :claim/number ?k]] [(numbered ?k) [?c :claim/number ?k] [?c :claim/after]]
       [(share ?c ?k ?x) [?c :claim/paid ?r] [(* ?r ?k) ?x]]
       [(double ?c ?x) [?c :claim/status :open] (share ?c 2 ?x)]
       [(double ?c ?x) [?c :claim/status :closed] (share ?c 2 ?x)]
       [(marked ?c ?s) [?c :claim/covers ?v] [?o :claim/covers ?v] [?o :claim/status ?s]]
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
      List<Long> parts,
      List<String> covers) {
    List<String> tags() {
      return covers.stream().distinct().toList();
    }
  }

  /**
   * A way to some amounts, in which {@code #} stands for the number of its column.
   *
   * @param with what keeps them apart, but for the claim. It is null if nothing can
   */
  private record Route(String clauses, String with, Function<Claim, List<Long>> amounts) {}

  /** One aggregate of a query, with the model's result for each group. */
  private record Column(String text, Route route, Map<String, Long> results) {}

  private record Step(String clauses, LongUnaryOperator function) {}

  /** Beside another route, it would count for that one's entities too. */
  private static final Route FLAT_FEE =
      new Route("(ours ?c) [(ground 7) ?x#]", "", c -> List.of(7L));

  private static final List<String> PERILS = List.of("fire", "theft", "hail");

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

  /** Only the user knows which of several entities a constant is for, so each reading is given. */
  @Test
  void aRefusalGivesBothReadings() {
    allEqual = true;
    start(1);
    String parts = "[?c :claim/parts ?p] [(ground 7) ?x]";
    assertThat(ask("(sum ?x)", "", parts))
        .contains("only some of ?c ?p")
        .endsWith("write :with ?c ?p");
    assertThat(ask("(sum ?x) (count ?p)", "?c", parts))
        .contains("alone with :with ?c ?p")
        .endsWith("its own, with :with ?c");
    assertThat(ask("(sum ?x)", "?c", parts)).isEqualTo("" + 7 * claims.size());
    long count = claims.stream().mapToLong(claim -> claim.parts.size()).sum();
    assertThat(ask("(sum ?x)", "?c ?p", parts)).isEqualTo("" + 7 * count);

    assertThat(
            ask("(sum ?x) (count ?c)", "", "[[:claim/number 1] :claim/paid ?x] [?c :claim/paid]"))
        .endsWith("its own, with no :with");

    String rate = "(and [?c :claim/paid ?r] [(* ?r 2) ?x] %s)";
    String both = "(or-join [?c ?x %s] " + rate + rate + ")";
    assertThat(ask("(sum ?x)", "?c", both.formatted("", "", "")))
        .contains("compute it outside them")
        .endsWith("write :with ?c ?label");
    assertThat(
            ask(
                "(sum ?x)",
                "?c ?label",
                both.formatted("?label", "[(ground 1) ?label]", "[(ground 2) ?label]")))
        .isEqualTo("" + 4 * last * claims.size());
    assertThat(ask("(sum ?x)", "", "(flat ?c ?x)")).endsWith("once: write :with ?c");
    assertThat(ask("(sum ?x)", "", "(flat _ ?x)")).contains("would count equal values once");
  }

  private List<Route> routes() {
    Function<Claim, List<Long>> both = c -> List.of(c.reserve, c.paid);
    Function<Claim, List<Long>> fee = c -> List.of(c.open ? openFee : closedFee);
    String two = "[?c :claim/reserve ?a#] [?c :claim/paid ?b#] ";
    String status = "[?c :claim/status ?s#] ";
    String stage = "[?c :claim/stage ?e#] ";
    String overlapping =
        "(or-join [?c ?x#] (and [?c :claim/status] %s) (and [?c :claim/status :open] %s))";
    String rounded = "[?c :claim/paid ?r] [(round ?r 2) ?x#]";
    String orElse = "[(get-else $ ?c :claim/paid 0) ?x#]";
    String twice = "[?c :claim/paid ?r] [(* ?r 2) ?x#]";
    String capped = "[?c :claim/paid ?r] [(min ?r 3) ?x#]";
    String less =
        "[?c :claim/%s ?a] [?c :claim/%s ?b] [(- ?a ?b) ?d] [?c :claim/paid ?p] [(max ?d ?p) ?x#]";
    return List.of(
        new Route(stage + "[?e# :db/ident ?s#] [$fees ?s# ?x#]", "", fee),
        new Route(
            overlapping.formatted("(share ?c 2 ?x#)", "(share ?c 2 ?x#)"),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, 2 * c.paid)),
        new Route(
            overlapping.formatted("(double ?c ?x#)", "(double ?c ?x#)"),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, 2 * c.paid)),
        new Route(
            "[(ground 2) ?k#] "
                + overlapping
                    .replace("[?c ?x#]", "[?c ?k# ?x#]")
                    .formatted("(share ?c ?k# ?x#)", "(share ?c ?k# ?x#)"),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, 2 * c.paid)),
        new Route(
            overlapping.formatted(capped, capped),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, 3L)),
        new Route(
            stage
                + """
                (or (and [?e# :db/ident :open] [(ground %dM) ?x#]) (and [?e# :db/ident :closed] [(ground %dM) ?x#]))\
                """
                    .formatted(openFee, closedFee),
            "",
            fee),
        new Route("(depth ?c ?x#)", "", c -> List.of(depth(c))),
        new Route("(flat ?c ?x#)", "", c -> List.of(7L)),
        new Route("(grown ?c ?o# ?x#)", null, c -> List.of(claims.getLast().paid + depth(c) - 1)),
        new Route(overlapping.formatted(orElse, orElse), "", c -> List.of(c.paid)),
        new Route(overlapping.formatted(orElse, "[?c :claim/paid ?x#]"), "", c -> List.of(c.paid)),
        new Route(
            overlapping.formatted(rounded, rounded.replace("?r ", "?q ").replace("?r]", "?q]")),
            "",
            c -> List.of(c.paid)),
        new Route(
            overlapping.formatted(twice, twice),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, 2 * c.paid)),
        new Route(
            overlapping.formatted(
                less.formatted("paid", "reserve"), less.formatted("reserve", "paid")),
            null,
            c -> Collections.nCopies(c.open ? 2 : 1, c.paid)),
        new Route(
            "(or ($bank line ?n ?i# ?x#) ($again line ?n ?i# ?x#))",
            null,
            c -> concat(c.parts, c.parts)),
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

  /**
   * Draws a fee or a rate for each of a claim's tags or covers: a way to their names, a way to pick
   * by name, and a body to hold them. Beside another route, it could be for the perils alone.
   */
  private Route picked() {
    String covers = "[?c :claim/covers ?v#] ";
    String peril = covers + "[?v# :cover/peril ?g#] ";
    String names =
        pick(
            List.of(
                "[?c :claim/marks ?t#]",
                covers + "[?v# :cover/tag ?t#]",
                peril + "[?g# :peril/name ?t#]",
                peril + "[?g# :peril/code ?t#]",
                peril + "[?g# :peril/name ?u#] [(str ?u#) ?t#]",
                covers + "[?v# :cover/tag ?u#] [?g# :peril/name ?u#] [?g# :peril/code ?t#]",
                covers
                    + "[?v# :cover/tag ?u#] [(ground [[\"fire\" \"fire\"] [\"theft\" \"theft\"] [\"hail\" \"hail\"]]) [[?u# ?t#]]]",
                "(peril ?c ?v# ?g#) [?g# :peril/name ?t#]",
                covers
                    + "[?v# :cover/tag ?u#] [?g# :peril/name ?z#] [(= ?u# ?z#)] [?g# :peril/code ?t#]",
                "(tag ?c ?t#)"));
    String table = "[(ground [[\"fire\" %1$dM] [\"theft\" %1$dM] [\"hail\" %2$dM]]) ";
    String branches = "(or (and [(!= ?t# \"hail\")] %s) (and [(= ?t# \"hail\")] %s))";
    String choice =
        pick(
            List.of(
                table + "[[?t# ?k#]]]",
                table + "[[?j# ?k#]]] [(= ?j# ?t#)]",
                "[(ground %1$dM) ?lo#] [(ground %2$dM) ?hi#] "
                    + branches
                        .replace("(or ", "(or-join [?t# ?lo# ?hi# ?k#] ")
                        .formatted("[(ground ?lo#) ?k#]", "[(identity ?hi#) ?k#]"),
                branches.formatted("[(ground %1$dM) ?k#]", "[(ground %2$dM) ?k#]")));
    boolean isRate = random.nextBoolean();
    String amount =
        !isRate
            ? choice + " [(identity ?k#) ?x#]"
            : random.nextInt(4) == 0
                ? branches.formatted("(share ?c %1$d ?x#)", "(share ?c %2$d ?x#)")
                : choice + " [?c :claim/paid ?r#] [(* ?r# ?k#) ?x#]";
    String filter = pick(List.of("", "", " [?c :claim/marks ?t#]", " [?c :claim/parts ?p#]"));
    String all = names + " " + amount.formatted(openFee, closedFee) + filter;
    boolean isOfTags = names.contains(":claim/marks");
    boolean isHidden = random.nextInt(3) == 0;
    return new Route(
        isHidden
            ? "(or-join [?c ?x#] (and [?c :claim/status :open] %1$s) (and [?c :claim/status :closed] %1$s))"
                .formatted(all)
            : all,
        isHidden ? null : isOfTags ? "?t#" : names.contains("?v#") ? "?v#" : null,
        c ->
            (isOfTags ? c.tags() : c.covers)
                .stream()
                    .map(tag -> (tag.equals("hail") ? closedFee : openFee) * (isRate ? c.paid : 1))
                    .toList());
  }

  @Test
  void aConstantWithNoOwnerIsForEveryMatch() {
    allEqual = true;
    start(1);
    for (String each : List.of("(numbered ?k)", "[(ground [1 2]) [?k ...]]", "[$bank ?k]")) {
      String where = each + " [(< ?k 3)] [(ground 7) ?x]";
      assertThat(ask("(sum ?x)", "", where)).endsWith("once: write :with ?k");
      assertThat(ask("(sum ?x)", "?k", where)).isEqualTo("14");
    }
  }

  /** What only narrows the claims down is not what a rate counts for. */
  @Test
  void aFilterBesideARateIsNotCounted() {
    allEqual = true;
    start(1);
    String where =
        """
        [?c :claim/parts ?p] [?p :part/amount ?a] [?c :claim/status ?s] [$fees ?s ?k] [(* ?a ?k) ?x]
        [?c :claim/marks ?t] [(ground [1 2]) [?i ...]] [?other :claim/status ?s]\
        """;
    long parts = claims.stream().mapToLong(claim -> claim.parts.size()).sum();
    String filtered = where.replace(" [?other :claim/status ?s]", "");
    assertThat(ask("(sum ?x)", "?p", filtered)).isEqualTo("" + parts * last * last);
    assertThat(ask("(sum ?x)", "?p ?c", where)).isEqualTo("" + parts * last * last);
    Matcher fewer =
        Pattern.compile("each of .*\\?other.*, use :with ([ ?\\w]+)\\.")
            .matcher(ask("(sum ?x)", "", where));
    assertThat(fewer.find()).isTrue();
    assertThat(ask("(sum ?x)", fewer.group(1), where)).isEqualTo("" + parts * last * last);
    String signed =
        """
        (or-join [?c ?p ?x]
          (and [?c :claim/status :open] [?c :claim/parts ?p] [?p :part/amount ?a] [(* ?a 2) ?x])
          (and [?c :claim/status :closed] [?c :claim/parts ?p] [?p :part/amount ?a] [(+ ?a 10) ?x]))
        [(ground [1 2]) [?i ...]] [?c :claim/number ?n] [(>= ?i 0)] [?any :claim/number] [(!= ?any ?c)]\
        """;
    assertThat(ask("(sum ?x)", "?p", signed)).isEqualTo("" + parts * 2 * last);
  }

  /** A claim has one status, so no other way to it can pick a second rate. */
  @Test
  void aFilterThatSharesTheOnePickerIsNotCounted() {
    allEqual = true;
    for (int seed = 1; seed <= 5; seed++) {
      start(seed);
      for (String filter :
          List.of(
              "[?c :claim/status ?s] (marked ?c ?s)",
              "[?c :claim/stage ?e] [?e :db/ident ?s] (marked ?c ?s)",
              "[?c :claim/status ?s] [?o :claim/status ?s] [?o :claim/paid ?q] [?c :claim/paid ?q]",
              "[?c :claim/stage ?e] [?e :db/ident ?s] "
                  + "(or (marked ?c ?s) (and (marked ?c ?s) [?c :claim/after]))")) {
        String where = filter + " [$fees ?s ?k] [?c :claim/reserve ?r] [(* ?r ?k) ?x]";
        assertThat(ask("(sum ?x)", "?c", where)).as(filter).isEqualTo("" + 100 * claims.size());
      }
    }
  }

  @Test
  void aRefusalSaysHowNotToCountWhatARuleHides() {
    allEqual = true;
    start(1);
    String where =
        """
        [?c :claim/marks ?t] (tag ?c ?t) [(ground [["fire" 1] ["theft" 2] ["hail" 3]]) [[?t ?k]]]
        [?c :claim/paid ?r] [(* ?r ?k) ?x]\
        """;
    claims.forEach(claim ->
        desk.transact(
            "[{:claim/number %d :claim/covers [{:db/id \"v\" :cover/tag \"%s\"}]}]"
                .formatted(claim.number, claim.covers.getFirst())));
    Matcher fewer =
        Pattern.compile("a rule's matches, use :with ([ ?\\w]+)")
            .matcher(ask("(sum ?x)", "?c", where));
    assertThat(fewer.find()).isTrue();
    long rates =
        claims.stream().flatMap(c -> c.tags().stream()).mapToLong(t -> PERILS.indexOf(t) + 1).sum();
    assertThat(ask("(sum ?x)", fewer.group(1), where)).isEqualTo("" + last * rates);
  }

  /** The rate may be for each cover that the branch hides, but one claim's amount is one. */
  @Test
  void anotherAggregateDoesNotMultiplyARateInABranch() {
    allEqual = true;
    start(1);
    desk.transact(
        """
        [{:claim/number 99 :claim/paid 10M :claim/marks ["ice"]
          :claim/covers [{:db/id "a" :cover/tag "ice" :peril/name "a"}
                         {:db/id "b" :cover/tag "ice" :peril/name "b"}]}]
        """);
    String where =
        """
        (or-join [?c ?name ?x]
          (and [?c :claim/marks ?t] [?c :claim/covers ?v] [?v :cover/tag ?t] [?v :peril/name ?name]
               [?c :claim/paid ?r] [(ground [["ice" 2]]) [[?t ?k]]] [(* ?r ?k) ?x])
          (and [?c :claim/number 1] [?c :claim/paid ?x] [(ground "none") ?name]))
        """;
    String find = "(sum ?x) (count-distinct ?name)";
    assertThat(ask(find, "?c", where)).contains("would count one value several times");
    assertThat(ask(find, "?c", where + "[(!= ?name \"b\")]")).isEqualTo("30 2");
  }

  private void check() {
    boolean byStatus = random.nextBoolean();
    List<Column> columns = new ArrayList<>();
    StringBuilder where = new StringBuilder();
    List<String> right = new ArrayList<>(List.of("?c"));
    int width = random.nextInt(3) == 0 ? 2 : 1;
    for (int i = 1; i <= width; i++) {
      int sort = width == 1 ? random.nextInt(20) : -1;
      Route route = sort == 0 ? FLAT_FEE : sort > 12 ? picked() : pick(routes());
      Step step = pick(STEPS);
      where.append((" " + route.clauses + " " + step.clauses).replace("#", "" + i));
      boolean isSum = i == 1 || random.nextBoolean();
      Map<String, Long> results = new TreeMap<>();
      for (Claim claim : claims) {
        for (long amount : route.amounts.apply(claim)) {
          results.merge(
              group(claim, byStatus),
              step.function.applyAsLong(amount),
              isSum ? Long::sum : Math::max);
        }
      }
      columns.add(new Column((isSum ? "(sum ?y" : "(max ?y") + i + ")", route, results));
      if (route.with != null) {
        Collections.addAll(right, route.with.replace("#", "" + i).split(" "));
      }
    }
    // A pattern of the query's own could hide that a rule's entities are not seen.
    if (byStatus
        || NEEDS_CLAIM.matcher(where).find()
        || !where.toString().contains("?c ")
        || random.nextBoolean()) {
      where.append(" [?c :claim/number ?n] [?c :claim/status ?status]");
    }
    // Leaving the claim out of a :with that has something else asks for another total.
    String some =
        right.stream()
            .filter(with -> with.equals("?c") || random.nextBoolean())
            .collect(joining(" "));
    String all = String.join(" ", right);
    for (String with : List.of("", some, all)) {
      follow(byStatus, columns, with, where.toString(), with.equals(all), MOST_REMEDIES);
    }
  }

  /**
   * Holds a query to the model, or else the query that its refusal advises.
   *
   * @param isComplete whether the :with has all that any can have
   */
  private void follow(
      boolean byStatus,
      List<Column> columns,
      String with,
      String where,
      boolean isComplete,
      int remedies) {
    String find =
        (byStatus ? "?status " : "") + columns.stream().map(Column::text).collect(joining(" "));
    String expected =
        columns.getFirst().results.keySet().stream()
            .map(key ->
                key + columns.stream().map(one -> " " + one.results.get(key)).collect(joining()))
            .map(String::strip)
            .collect(joining(";"));
    String outcome = ask(find, with, where);
    boolean mustAnswer = isComplete && columns.size() == 1 && columns.getFirst().route.with != null;
    Matcher advice = ADVICE.matcher(outcome);
    Matcher alone = ALONE.matcher(outcome);
    if (outcome.equals(expected)) {
      answered += with.contains("?c") ? 1 : 0;
    } else if (mustAnswer || remedies == 0 || !outcome.contains(" would count ")) {
      findings.add(
          "%s :with %s :where %s%n  gave %s, and not %s%n"
              .formatted(find, with, where, outcome, expected));
    } else if (alone.find()) {
      Column column = columns.get(Integer.parseInt(alone.group(1)) - 1);
      follow(
          byStatus,
          List.of(column),
          Objects.requireNonNullElse(alone.group(2), ""),
          where,
          false,
          remedies - 1);
    } else if (advice.find() && !outcome.contains(", and write")) {
      follow(byStatus, columns, advice.group(1), where, true, remedies - 1);
    }
  }

  private static String group(Claim claim, boolean byStatus) {
    return byStatus ? (claim.open ? ":open" : ":closed") : "";
  }

  private String ask(String find, String with, CharSequence where) {
    String query =
        "[:find %s %s :in $ $h %% $bank $again $fees ?lists ?fees :where %s]"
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
              amounts(1),
              Stream.generate(() -> pick(PERILS)).limit(1 + random.nextInt(3)).toList()));
    }
    desk.transact(SCHEMA);
    desk.transact(
        Stream.concat(
                PERILS.stream()
                    .map("{:db/id \"%1$s\" :peril/name \"%1$s\" :peril/code \"%1$s\"}"::formatted),
                claims.stream().map(TotalsTest::opened))
            .collect(joining(" ", "[", "]")));
    desk.transact(
        claims.stream()
            .map(c ->
                "{:claim/number %d :claim/reserve %dM %s}"
                    .formatted(
                        c.number,
                        c.reserve,
                        c.number == 1 ? "" : ":claim/after [:claim/number " + c.number / 2 + "]"))
            .collect(joining(" ", "[", "]")));
  }

  private static String opened(Claim c) {
    return """
    {:claim/number %d :claim/status %s :claim/stage %2$s :claim/reserve %dM :claim/paid %dM :claim/fees %s
     :claim/split %s :claim/lines [%s] :claim/parts [%s] :claim/marks %s :claim/covers [%s]}\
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
            c.parts.stream().map(part -> "{:part/amount " + part + "}").collect(joining()),
            Edn.print(c.tags()),
            IntStream.range(0, c.covers.size())
                .mapToObj(i ->
                    "{:db/id \"%d-%d\" :cover/tag \"%3$s\" :cover/peril \"%3$s\"}"
                        .formatted(c.number, i, c.covers.get(i)))
                .collect(joining()));
  }

  /** The claims make a binary tree under number 1. */
  private static long depth(Claim claim) {
    return Long.toBinaryString(claim.number).length();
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
