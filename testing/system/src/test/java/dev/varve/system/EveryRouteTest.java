package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.feed.QueryProtocol;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Crosses every type and every spelling of a value with every route by which the two can meet. A
 * route gives the rows of the plain pattern, and is invalid if that is. Queries run in a relay and
 * in a peer.
 */
class EveryRouteTest {
  /**
   * The checksum of all outcomes, for each {@link QueryProtocol#ENGINE} from 3. Never change one.
   */
  private static final List<Long> OUTCOMES =
      List.of(
          3367440460L,
          3367440460L,
          3367440460L,
          3367440460L,
          3367440460L,
          187579958L,
          187579958L,
          187579958L,
          187579958L,
          187579958L,
          187579958L,
          141182820L,
          141182820L);

  private static final String INVALID = "invalid";
  private static final Set<String> NUMBERS =
      Set.of("long", "bigint", "bigdec", "double", "float", "ref");

  /** A type, the values of claims 1 and 2, and other spellings of the first. */
  private static final List<List<String>> TYPES =
      table(
          """
          string | "12" | "other"
          long | 12 | 7 | 12.0M
          bigint | 12N | 7N
          bigdec | 12.00M | 7.5M | "12.00" | 12.5M
          double | 12.0 | 7.5
          float | 12.0 | 7.5
          boolean | true | false | "true"
          keyword | :stage/new | :stage/old | "stage/new"
          symbol | stage/new | stage/old
          ref | :stage/new | :stage/old | ":stage/new" | [:db/ident :stage/new] | :stage/intake
          date | #date "2024-03-01" | #date "2024-10-07" | "2024-03-01" | "2024-3-1"
          instant | #inst "2024-03-01T00:00:00Z" | #inst "2024-10-07T00:00:00Z" | "2024-03-01T01:00:00+01:00"
          uuid | #uuid "00000000-0000-0000-0000-000000000001" | #uuid "00000000-0000-0000-0000-000000000002" | "00000000-0000-0000-0000-000000000001"
          uri | "http://a/" | "http://b/" | "no value at all"
          bytes | "AQ==" | "Ag=="
          """);

  /** Entries of :in and their arguments, the clauses that give ?x, and rules. */
  private static final List<List<String>> INPUTS =
      table(
          """
          ?x | VALUE | |
          [?x ...] | [VALUE] | |
          ?m | {"k" VALUE} | [(get ?m "k") ?x] |
          $t | [[VALUE]] | [$t ?x] |
           | | [(first [VALUE]) ?x] |
           | | (listed ?x) | [(listed ?x) [(ground VALUE) ?x]] [(listed ?x) [(ground [VALUE]) [?x ...]]]
          ?y | VALUE | (same ?y ?x) |
          """);

  private static final String RULES =
      """
      [(same ?a ?b) [(identity ?a) ?b]] [(same ?a ?b) (same ?a ?m) [(identity ?m) ?b]]
      [(value ?c ?v) [?c ATTR ?v]] [(value ?c ?v) [?c :c/above ?p] (value ?p ?v)]
      [(has ?c ?a ?v) [?c ?a ?v]] [(has ?c ?a ?v) [?c :c/above ?p] [?p ?a ?v]]
      [(equal ?a ?b) [(= ?a ?b)]] [(equal ?a ?b) [(= ?b ?a)]]
      """;

  /** Ways to test that ?v is ?x. */
  private static final List<String> TESTS =
      """
      [(= ?v ?x)]
      (not [(!= ?x ?v)])
      (equal ?v ?x)
      [(identity ?x) ?v]
      [(vector ?x) ?all] [(contains? ?all ?v)]
      [(tuple ?n ?x) ?p] [(tuple ?n ?v) ?q] [(= ?p ?q)]
      """
          .lines()
          .toList();

  /** Ways to find the claims ?c whose attribute has the value ?x. */
  private static final List<String> ROUTES =
      """
      [?c ATTR ?x]
      [?c :indexed/TYPE ?x]
      (not [?c :c/n] (not [?c ATTR ?x]))
      (or [?c ATTR ?x] [?c :unused/TYPE ?x])
      (value ?c ?x)
      (has ?c ATTR ?x)
      [(tuple ?n ?x) ?key] [?c :key/TYPE ?key]
      [?c :key/TYPE ?key] [(untuple ?key) [_ ?x]]
      [(get-some $ ?c :unused/TYPE ATTR) [_ ?x]]
      [(get-else $ ?c ATTR SECOND) ?v] [(= ?v ?x)]
      (value ?c ?v) [(= ?v ?x)]
      (has ?c ATTR ?v) [(= ?v ?x)]
      """
          .lines()
          .toList();

  /** A type, and calls that make the value of claim 1 in it. */
  private static final List<List<String>> CALLS =
      table(
          """
          long | + 5 7 | - 13 1 | * 3 4 | / 24 2 | quot 25 2 | rem 25 13 | mod 25 13 | inc 11 | dec 13 | abs -12
          long | long 12.5 | Math/round 11.5 | Long/parseLong "12" | inst-ms "1970-01-01T00:00:00.012Z"
          long | count "123456789012" | .indexOf "123456789012x" "x" | year "0012-01-01" | month "2024-12-01" | day "2024-01-12"
          bigdec | * 24M 0.5M | * 24M 0.5 | bigdec "12" | Math/floor 12.5M | Math/ceil 11.5 | double 12 | Math/sqrt 144 | Math/pow 12 1
          bigint | + 5N 7
          string | str 1 2 | subs "012" 1 | name "12" | re-pattern "12" | .trim " 12" | .replace "1-2" "-" "" | clojure.string/trim "12 "
          string | clojure.string/lower-case "12" | clojure.string/upper-case "12" | clojure.string/join [1 2] | re-find "12" "123" | re-matches "12" "12"
          boolean | < 1 2 | = 1 1 | != 1 2 | not false | some? 1 | pos? 1 | boolean 1 | contains? [1] 1 | .matches "a" "a" | missing? $ ?c :c/above
          boolean | not= 1 2 | == 1 1.0 | <= 1 1 | > 2 1 | >= 1 1 | nil? nil | true? true | false? false | string? "a" | keyword? :a | number? 1
          boolean | int? 1 | integer? 1N | boolean? false | inst? #inst "2024-03-01T00:00:00Z" | uuid? #uuid "00000000-0000-0000-0000-000000000001"
          boolean | empty? "" | zero? 0 | neg? -1 | even? 2 | odd? 1 | clojure.string/blank? " " | .equalsIgnoreCase "a" "A"
          boolean | clojure.string/starts-with? "ab" "a" | clojure.string/ends-with? "ab" "b" | clojure.string/includes? "ab" "b"
          long | tx->t 4503599627370508
          keyword | keyword "stage" "new" | ident $ :stage/new
          ref | entid $ :stage/new
          date | date "2024-03-01" | date "2024-03-01T10:00:00Z" "UTC"
          """);

  private final TwoPlaces places = new TwoPlaces();
  private final CRC32C outcomes = new CRC32C();

  /** The first wrong outcome of each route. */
  private final Map<String, String> wrong = new TreeMap<>();

  private final Basis basis;
  private String refusal = "";
  private int refusals;

  /** All is read as of a moment before an ident was renamed. */
  EveryRouteTest() {
    Connection peer = places.alone;
    peer.transact(
        """
        [{:db/ident :c/n :db/valueType "long" :db/cardinality "one" :db/unique "identity"}
         {:db/ident :c/above :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/old}]
        """);
    for (List<String> type : TYPES) {
      for (String transaction :
          List.of(
              """
              [{:db/ident ATTR :db/valueType "TYPE" :db/cardinality "one"}
               {:db/ident :unused/TYPE :db/valueType "TYPE" :db/cardinality "one"}
               {:db/ident :indexed/TYPE :db/valueType "TYPE" :db/cardinality "one" :db/index true}]
              """,
              "[{:db/ident :key/TYPE :db/valueType \"tuple\" :db/tupleAttrs [:c/n ATTR] :db/cardinality \"one\"}]",
              "[{:c/n 1 ATTR FIRST :indexed/TYPE FIRST} {:c/n 2 ATTR SECOND :indexed/TYPE SECOND}]")) {
        peer.transact(filled(transaction, type));
      }
    }
    long renamed = peer.transact("[[:db/add :stage/new :db/ident :stage/intake]]").t();
    basis = Basis.NEWEST.atLeast(renamed).asOf(renamed - 1);
    places.world.runFor(Duration.ofMinutes(2));
  }

  @Test
  void everyRouteGivesWhatThePlainPatternDoes() {
    List<String> values =
        TYPES.stream()
            .flatMap(type -> Stream.concat(Stream.of(type.get(1)), type.stream().skip(3)))
            .distinct()
            .toList();
    List<String> routes = new ArrayList<>(ROUTES);
    TESTS.forEach(test -> routes.add("[?c ATTR ?v] " + test));
    for (List<String> type : TYPES) {
      for (String value : values) {
        String plain = ask(type, INPUTS.getFirst(), value, ROUTES.getFirst());
        for (List<String> input : INPUTS) {
          routes.forEach(route -> expect(plain, type, input, value, route));
        }
      }
    }
    for (List<String> calls : CALLS) {
      List<String> type = type(calls.getFirst());
      for (String call : calls.subList(1, calls.size())) {
        crossComputed(type, "[(" + call + ") ?v]", values, routes);
      }
    }

    assertThat(String.join("\n", wrong.values())).isEmpty();
    assertThat(places.count(Role.RELAY, "relay_queries")).isGreaterThan(5000);
    assertThat(outcomes.getValue())
        .as("outcomes have changed, so raise QueryProtocol.ENGINE and add their checksum")
        .isEqualTo(OUTCOMES.get(QueryProtocol.ENGINE - 3));
  }

  /** Has a computed ?v meet every given value, and every attribute that can hold it. */
  private void crossComputed(
      List<String> type, String call, List<String> values, List<String> routes) {
    for (String value : values) {
      String plain = ask(type, INPUTS.getFirst(), value, "[?c :c/n 1] [?c ATTR ?x]");
      for (String test : TESTS) {
        expect(plain, type, INPUTS.getFirst(), value, "[?c :c/n 1] " + call + " " + test);
      }
    }
    List<String> computed = List.of("", "", call.replace("?v", "?x"), "");
    for (List<String> other : TYPES) {
      String from = type.getFirst();
      String to = other.getFirst();
      if (from.equals(to)
          || (NUMBERS.contains(from)
              && NUMBERS.contains(to)
              && !from.equals("ref")
              && !to.equals("ref"))) {
        routes.forEach(route -> expect("[1]", other, computed, "", route));
      }
    }
  }

  private void expect(
      String plain, List<String> type, List<String> input, String value, String route) {
    String outcome = ask(type, input, value, route);
    if (value.equals(":stage/intake") && route.startsWith("(has ")) {
      // Beside a variable attribute, only the idents of the basis need count.
      return;
    }
    if (!outcome.equals(plain)
        && !(plain.equals(INVALID) && outcome.equals(byValue(type, value)))) {
      wrong.putIfAbsent(
          route + input + outcome,
          "%s of %s, given %s by %s: %s, not %s"
              .formatted(
                  route,
                  type.getFirst(),
                  value,
                  input.subList(0, 3),
                  outcome.equals(INVALID) ? refusal : outcome,
                  plain));
    }
  }

  /** A pattern refuses some numbers of another type, which a route may also match by value. */
  private String byValue(List<String> type, String value) {
    return NUMBERS.contains(type.getFirst())
        ? ask(type, INPUTS.getFirst(), value, "[?c ATTR ?v] [(bigdec ?x) ?y] [(== ?v ?y)]")
        : INVALID;
  }

  private String ask(List<String> type, List<String> input, String value, String route) {
    String query =
        "[:find [?n ...] :in $ %% %s :where [?c :c/n ?n] %s %s]"
            .formatted(input.get(0), input.get(2).replace("VALUE", value), filled(route, type));
    List<Object> arguments = new ArrayList<>(Edn.parseAll(input.get(1).replace("VALUE", value)));
    arguments.addFirst(
        "["
            + filled(
                RULES
                    .lines()
                    .filter(rule -> query.contains(rule.substring(1, rule.indexOf(' '))))
                    .collect(Collectors.joining()),
                type)
            + input.get(3).replace("VALUE", value)
            + "]");
    String outcome = outcome(places.alone, query, arguments);
    // Most are refused, and a relay hands those back to the peer.
    if (!outcome.equals(INVALID) || ++refusals % 7 == 0) {
      assertThat(outcome(places.relayed, query, arguments))
          .as("%s %s", query, arguments)
          .isEqualTo(outcome);
    }
    outcomes.update(outcome.getBytes(StandardCharsets.UTF_8));
    return outcome;
  }

  private String outcome(Connection peer, String query, List<Object> arguments) {
    try {
      return Edn.print(peer.db(basis).query(query, arguments.toArray()));
    } catch (VarveException e) {
      assertThat(e.code()).as("%s: %s", query, e).isEqualTo(ErrorCode.INVALID);
      refusal = String.valueOf(e.getMessage());
      return INVALID;
    }
  }

  private static String filled(String template, List<String> type) {
    return template
        .replace("ATTR", ":plain/TYPE")
        .replace("TYPE", type.get(0))
        .replace("FIRST", type.get(1))
        .replace("SECOND", type.get(2));
  }

  private static List<String> type(String name) {
    return TYPES.stream().filter(type -> type.getFirst().equals(name)).findFirst().orElseThrow();
  }

  private static List<List<String>> table(String text) {
    return text.lines().map(line -> List.of(line.split(" ?\\| ?", -1))).toList();
  }
}
