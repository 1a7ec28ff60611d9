package dev.varve.datomic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code differences.txt} on both systems, and holds the manual's table to it. */
class DifferencesTest {
  private static final String ATTRIBUTES =
      """
      name string one :db/unique :db.unique/identity
      code long one :db/unique :db.unique/value
      n long one
      serial long one :db/unique :db.unique/identity
      big bigint many
      tags long many
      kind keyword one
      open boolean one
      amount bigdec one
      bytes bytes one
      link ref one
      part ref one :db/isComponent true
      """;
  private static final String DATA =
      """
      [{:db/id "a" :name "a" :n 1 :serial 1 :tags [1 2] :kind :n :amount 1.50M :bytes #bytes "AQI=" :link "b"}
       {:db/id "b" :name "b" :n 2 :bytes #bytes "AQI=" :link "b"}]\
      """;

  private static Twins twins;

  @BeforeAll
  static void load(@TempDir Path directory) {
    twins = new Twins(directory, false);
    twins.save(
        ATTRIBUTES
            .lines()
            .map(line ->
                Edn.parse(
                    line.replaceFirst(
                        "(\\w+) (\\w+) (\\w+)(.*)",
                        "{:db/ident :$1 :db/valueType :db.type/$2 :db/cardinality :db.cardinality/$3 $4}")))
            .toList());
    twins.save((List<?>) Edn.parse(DATA));
  }

  @AfterAll
  static void close() {
    twins.close();
  }

  @TestFactory
  Stream<DynamicTest> bothAnswerAsRecorded() throws IOException {
    return cases().stream()
        .map(lines ->
            DynamicTest.dynamicTest(
                lines.getFirst(),
                () -> {
                  check(lines, "datomic", Outcome.ofDatomic(() -> inDatomic(lines)));
                  check(lines, "varve", Outcome.ofVarve(() -> inVarve(lines)));
                  assertThat(parts(lines, "datomic")).isNotEqualTo(parts(lines, "varve"));
                }));
  }

  @Test
  void theManualListsExactlyThese() throws IOException {
    String manual = Files.readString(Path.of("../../docs/reference/datomic.md"));
    String table = manual.substring(manual.indexOf("## Differences"), manual.indexOf("## How"));
    assertThat(
            table
                .lines()
                .filter(line -> line.startsWith("| "))
                .skip(2)
                .map(row -> row.split("\\|", -1)[1].strip()))
        .containsExactlyElementsOf(cases().stream().map(List::getFirst).distinct().toList());
  }

  private static void check(List<String> lines, String system, Outcome outcome) {
    String expected = parts(lines, system).getFirst();
    for (String key : parts(lines, "count")) {
      outcome =
          outcome.map(answer ->
              key.equals("*")
                  ? ((Map<?, ?>) answer).size()
                  : ((List<?>) ((Map<?, ?>) answer).get(Keyword.of(key))).size());
    }
    if (expected.startsWith("refused ")) {
      assertThat(outcome.toString())
          .as("%s in %s", lines.getFirst(), system)
          .startsWith("refused")
          .contains(expected.substring("refused ".length()));
    } else {
      assertThat(outcome.toString()).as("%s in %s", lines.getFirst(), system).isEqualTo(expected);
    }
  }

  private static Object inDatomic(List<String> lines) {
    Translator translator = twins.translator();
    BiFunction<datomic.Database, String, datomic.Database> with =
        (db, data) ->
            (datomic.Database)
                db.with((List<?>) translator.toDatomic(data(data)))
                    .get(datomic.Connection.DB_AFTER);
    datomic.Database start = twins.view(twins.t(), 0, false).datomic();
    datomic.Database db = start;
    for (String data : parts(lines, "given")) {
      db = with.apply(db, data);
    }
    for (String view : parts(lines, "view")) {
      db =
          view.equals("as-of")
              ? db.asOf(start.basisT())
              : view.equals("since") ? db.since(start.basisT()) : db.history();
    }
    List<Object> inputs = new ArrayList<>(List.of(db));
    parts(lines, "other").forEach(data -> inputs.add(with.apply(start, data)));
    parts(lines, "arg").forEach(arg -> inputs.add(translator.read(arg)));
    for (String pull : parts(lines, "pull")) {
      List<?> request = (List<?>) translator.read("[" + pull + "]");
      return translator.toVarve(db.pull(request.get(0), request.get(1)));
    }
    for (String query : parts(lines, "query")) {
      Object answer = datomic.Peer.query(translator.read(query), inputs.toArray());
      return query.contains(" . ")
          ? translator.toVarve(answer)
          : new Answers.Bag(Translator.each((Collection<?>) answer, translator::toVarve));
    }
    return "accepted";
  }

  private static Object inVarve(List<String> lines) {
    Database start = twins.varve();
    Database db = start;
    for (String data : parts(lines, "given")) {
      db = db.with(TxRequest.of(data(data))).after();
    }
    for (String view : parts(lines, "view")) {
      db =
          view.equals("as-of")
              ? db.asOf(start.t())
              : view.equals("since") ? db.since(start.t()) : db.history();
    }
    List<Object> inputs = new ArrayList<>();
    parts(lines, "other").forEach(data -> inputs.add(start.with(TxRequest.of(data(data))).after()));
    parts(lines, "arg").forEach(arg -> inputs.add(Edn.parse(arg)));
    for (String pull : parts(lines, "pull")) {
      return db.pull(Edn.parseAll(pull).get(0), Edn.parseAll(pull).get(1));
    }
    for (String query : parts(lines, "query")) {
      return db.query(query, inputs.toArray());
    }
    return "accepted";
  }

  private static List<?> data(String text) {
    return (List<?>)
        Edn.parse(
            text.replace(
                    "NOW", "#inst \"" + Instant.ofEpochMilli(System.currentTimeMillis()) + "\"")
                .replace("THOUSANDS", Edn.print(LongStream.range(0, 1500).boxed().toList())));
  }

  private static List<String> parts(List<String> lines, String word) {
    return lines.stream()
        .filter(line -> line.startsWith(word + " "))
        .map(line -> line.substring(word.length() + 1))
        .toList();
  }

  private static List<List<String>> cases() throws IOException {
    return Stream.of(
            Files.readString(Path.of("src/test/resources/differences.txt")).split("\n== ", -1))
        .skip(1)
        .map(text -> text.lines().toList())
        .toList();
  }
}
