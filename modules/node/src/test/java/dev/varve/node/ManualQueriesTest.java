package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each query in the manual and the examples. It must find something, or be refused if its line
 * ends with {@code ; invalid}. A page that uses a new attribute or input adds it here.
 */
class ManualQueriesTest {
  private static final String ATTRIBUTES =
      """
      claim/number string one :db/unique :identity
      claim/id long one
      claim/source-at instant one
      claim/status keyword one
      claim/stage ref one
      claim/region string one
      claim/reserve bigdec one
      claim/loss-date date one
      claim/lossDay date one
      claim/lossDate instant one
      claim/reportedAt instant one
      claim/payments ref many
      claim/reserves ref many
      payment/amount bigdec one
      payment/paidAt instant one
      reserve/start date one
      reserve/amount bigdec one
      reserve/key tuple one :db/tupleTypes [:string :string]
      note/body string one :db/fulltext true
      """;
  private static final String CLAIM =
      """
      [{:claim/number "C-1" :claim/status :status/open :claim/stage :stage/new :claim/region "ne"
        :claim/id 7 :claim/source-at "2024-03-04T10:00:00Z"
        :claim/reserve 900M :claim/loss-date "2024-03-01" :claim/lossDay "2024-03-01"
        :claim/lossDate "2024-03-01T10:00:00Z" :claim/reportedAt "2024-03-04T10:00:00Z"
        :claim/payments ["paid"] :claim/reserves ["dated" "undated"] :note/body "Hail broke the skylight."}
       {:db/id "paid" :payment/amount 100M :payment/paidAt "2025-01-05T10:00:00Z"}
       {:db/id "dated" :reserve/start "2024-03-01" :reserve/amount 900M}
       {:db/id "undated" :reserve/key ["C-1" "2024-02-01"]}]
      """;
  private static final Map<String, Object> ARGUMENTS =
      Map.of(
          "?status", "status/open",
          "?s", "status/open",
          "?words", "skylight hail",
          "?day", "2024-03-31",
          "?first", "2024-01-01",
          "?number", "C-1",
          "?name", "new",
          "?id", 7L,
          "?moment", "2024-03-31T00:00:00Z",
          "?claim", List.of("claim/number", "C-1"));

  private static final Pattern QUERY = Pattern.compile("\\[:find\\s");
  private static final Pattern CLAUSES = Pattern.compile("(?m)^(\\[[(?_].*\\]) +; (invalid|right)");
  private static final Pattern INPUTS = Pattern.compile(":in\\s+\\$([^:]*)");

  private static Connection varve;

  @BeforeAll
  static void load(@TempDir Path directory) {
    varve = Embedded.open(directory);
    String attributes =
        ATTRIBUTES.replaceAll(
            "(?m)^(\\S+) (\\w+) (\\w+)(.*)",
            "{:db/ident :$1 :db/valueType :$2 :db/cardinality :$3$4}");
    varve.transact("[{:db/ident :stage/new} " + attributes + "]");
    varve.transact(CLAIM);
  }

  @AfterAll
  static void close() {
    varve.close();
  }

  @TestFactory
  List<DynamicTest> eachRuns() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (Path page : pages()) {
      String text = Files.readString(page);
      for (MatchResult start : QUERY.matcher(text).results().toList()) {
        int end = endOfVector(text, start.start());
        String query = text.substring(start.start(), end);
        tests.add(test(page, query, text.substring(end).matches("(?s) +; invalid.*")));
      }
      for (MatchResult line : CLAUSES.matcher(text).results().toList()) {
        String query = "[:find ?c :in $ ?name :where " + line.group(1) + "]";
        tests.add(test(page, query, line.group(2).equals("invalid")));
      }
    }
    assertThat(tests).hasSizeGreaterThan(15);
    return tests;
  }

  private static DynamicTest test(Path page, String query, boolean isInvalid) {
    return DynamicTest.dynamicTest(
        page.getFileName() + ": " + query,
        () -> {
          if (isInvalid) {
            assertThatThrownBy(() -> ask(query))
                .isInstanceOfSatisfying(
                    VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID));
          } else {
            // The upgrade's queries for parts look for faults, which these facts do not have.
            assertThat(Edn.print(ask(query)).matches("nil|\\[\\]"))
                .as("whether %s finds nothing", query)
                .isEqualTo(query.contains(":db/isComponent"));
          }
        });
  }

  private static Object ask(String query) {
    Object[] arguments =
        INPUTS
            .matcher(query)
            .results()
            .flatMap(inputs -> Edn.parseAll(inputs.group(1)).stream())
            .map(Object::toString)
            .map(name -> name.startsWith("$") ? varve.db() : ARGUMENTS.get(name))
            .toArray();
    return varve.db().query(query, arguments);
  }

  private static int endOfVector(String text, int start) {
    int end = start;
    for (int depth = 0; end == start || depth > 0; end++) {
      depth += text.charAt(end) == '[' ? 1 : text.charAt(end) == ']' ? -1 : 0;
    }
    return end;
  }

  private static List<Path> pages() throws IOException {
    try (Stream<Path> docs = Files.walk(Path.of("../../docs"));
        Stream<Path> examples = Files.walk(Path.of("../../examples"))) {
      return Stream.concat(Stream.of(Path.of("../../README.md")), Stream.concat(docs, examples))
          .filter(path -> path.toString().matches(".*\\.(md|yaml|java)"))
          .sorted()
          .toList();
    }
  }
}
