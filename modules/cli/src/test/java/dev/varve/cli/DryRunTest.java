package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DryRunTest {
  private static final String SCHEMA =
      """
      [{:db/ident :x/id :db/valueType "long" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :x/code :db/valueType "long" :db/cardinality "one" :db/unique "value"}
       {:db/ident :x/n :db/valueType "long" :db/cardinality "one"}
       {:db/ident :x/friend :db/valueType "ref" :db/cardinality "one"}
       {:db/ident :x/parts :db/valueType "ref" :db/cardinality "many" :db/isComponent true}]
      """;

  /** A and B are numbers, and C is 0 or 1. */
  private static final List<String> FORMS =
      List.of(
          "[{:x/id A :x/n C}]",
          "[{:x/id A :x/code B}]",
          "[{:x/id A :x/parts [{:x/id B}]}]",
          "[{:x/id A :x/friend [:x/id B]}]",
          "[{:x/id A :x/_parts [:x/code B]}]",
          "[[:db/cas [:x/id A] :x/n C 0]]",
          "[[:db/cas [:x/id A] :x/friend nil [:x/id B]]]",
          "[[:db/retract [:x/id A] :x/code]]",
          "[[:db/unchangedSince [:x/id A] 1A0]]",
          "[[:db/retractEntity [:x/id A]]]");

  @TempDir Path home;
  private Shell varve;

  @BeforeEach
  void start() throws Exception {
    varve = new Shell(home);
    varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
    varve.ok("transact", file("schema.edn", List.of(SCHEMA)));
  }

  @AfterEach
  void stop() throws Exception {
    varve.run("down");
  }

  /** Each fault stops a real import, at the same line and with the same words. */
  @Test
  void itFindsWhatTheWriterRefuses() throws Exception {
    Random random = new Random(59);
    for (String round : List.of("empty", "filled")) {
      List<String> lines = new ArrayList<>();
      IntStream.range(0, 10).forEach(i -> lines.add("[{:x/id %d :x/n 0}]".formatted(i)));
      Stream.generate(() ->
              FORMS
                  .get(random.nextInt(FORMS.size()))
                  .replace("A", "" + random.nextInt(10))
                  .replace("B", "" + random.nextInt(10))
                  .replace("C", "" + random.nextInt(2)))
          .limit(150)
          .forEach(lines::add);
      lines.add("[[:db/add :x/n :db/unique :db.unique/value]]");
      lines.add(
          "[{:db/ident :y/%s :db/valueType \"long\" :db/cardinality \"one\"}]".formatted(round));
      lines.add("[{:y/%s 1}]".formatted(round));
      List<String> faults = dryRun(round, file("all.edn", lines)).out().lines().toList();
      assertThat(faults).hasSizeBetween(20, 99);

      Set<Integer> faulty = faults.stream().map(DryRunTest::line).collect(Collectors.toSet());
      for (int i = 0; i < faults.size(); i += 8) {
        String fault = faults.get(i);
        int line = line(fault);
        assertThat(varve.run("import", "--key", round, without(lines, faulty, line)).err())
            .contains("line " + line + " ", fault.substring(fault.indexOf("): ")));
      }
      String sound = without(lines, faulty, 0);
      String foretold = dryRun(round, sound).out().replaceAll("(?s).*would save (.*facts).*", "$1");
      assertThat(varve.ok("import", "--key", round, sound).out()).contains("imported " + foretold);
    }
  }

  @Test
  void itListsTheFirstHundredFaultsInOrderAndLeavesNoTrace() throws Exception {
    List<String> rows =
        new ArrayList<>(List.of("x/id,x/n,x/friend by x/id", "1,1,", "a,b,", "2,2,1"));
    IntStream.range(3, 3000).forEach(i -> rows.add(i + (i % 2 == 0 ? ",?," : ",1,0")));
    Shell.Result tried = dryRun("k", file("a.csv", rows));
    assertThat(tried.status()).isEqualTo(1);
    assertThat(tried.err()).contains("stopped at 100 faults");
    assertThat(tried.out().lines().map(DryRunTest::line))
        .containsExactlyElementsOf(
            IntStream.concat(IntStream.of(3, 3), IntStream.range(5, 103)).boxed().toList());

    String keyed = "{:key \"own\" :data [{:x/id %d}]}";
    file("keyed.edn", List.of(keyed.formatted(1), keyed.formatted(1), keyed.formatted(2)));
    assertThat(dryRun("k", "keyed.edn").out().lines())
        .singleElement()
        .asString()
        .contains("line 3", "\"own\"");

    // An import would have shut this key out.
    assertThat(varve.ok("transact", "--key", "k", file("one.edn", List.of("[{:x/id 1}]"))).out())
        .contains("\"t\":2");
    varve.ok("import", "--key", "l", file("b.csv", List.of("x/id", "5")));
    assertThat(dryRun("l", file("b.csv", List.of("x/id", "6"))).out()).contains("has changed");
  }

  @Test
  void transactTriesItsInputTooAndBothKeepToConstraints() throws Exception {
    List<String> rules =
        List.of(
            "[[:db/enableConstraints]]",
            "[{:db/id :x/n :db.attr/min 0} {:db/id :x/friend :db.attr/targetHas :x/n}]",
            "[{:x/id 1 :x/n 1}]",
            "[{:x/id 2 :x/friend [:x/id 1]}]");
    List<String> bad = List.of("[{:x/n -1}]", "[[:db/retract [:x/id 1] :x/n]]");
    file("rules.edn", rules);
    file("bad.edn", bad);
    for (String command : List.of("transact", "import")) {
      assertThat(
              varve.run(command, "--dry-run", "--key", "r", "rules.edn", "bad.edn").out().lines())
          .satisfiesExactly(
              first -> assertThat(first).contains("bad.edn", "breaks :db.attr/min"),
              second -> assertThat(second).contains("bad.edn", "breaks :db.attr/targetHas"));
    }
    // A real run of several would have shut this key out.
    assertThat(varve.ok("transact", "--key", "r", file("one.edn", List.of("[]"))).out())
        .contains("\"t\":2");
    varve.ok("import", "--key", "rules", "rules.edn");

    file("a.csv", List.of("x/id,x/n", "3,3", "4,four", "5,-5"));
    assertThat(varve.run("transact", "--dry-run", "a.csv").out().lines().map(DryRunTest::line))
        .containsExactly(3, 4);
    varve.ok("transact", "--key", "a", file("a.csv", List.of("x/id,x/n", "3,3", "4,4")));
    file("a.csv", List.of("x/id,x/n", "3,3", "4,4", "5,5"));
    assertThat(varve.ok("transact", "--dry-run", "--key", "a", "a.csv").out())
        .contains("would save 1 transaction ", "2 were saved before");
    assertThat(varve.run("import", "--key", "bad", "bad.edn").err()).contains("breaks");
  }

  @Test
  void transactIsJudgedAsItsRealRequestsWouldBe() throws Exception {
    varve.ok("transact", file("one.edn", List.of("[{:db/id \"a\" :x/id 1 :x/n 4111 :x/code 77}]")));
    String sound = "[{:x/id 2}]";
    assertAlike("{:data [] :reasn \"x\"}", "reasn");
    assertAlike("{:data [] :db \"%s\"}".formatted(new UUID(0, 1)), "");
    assertAlike("[{:db/doc \"%s\"}]".formatted("\\n".repeat(9 << 20)), "too-large");
    varve.ok("rights enable");
    List<String> policy =
        List.of(
            "[[:db/setPolicy [{:group \"clerks\" :write [\"x/id\"]}]]]",
            "[[:db/withhold [:x/id 1] :x/n 2]]");
    varve.ok("transact", file("policy.edn", policy));
    assertAlike("[[:db/cas [:x/id 1] :x/n 0 1]]", "forbidden");
    assertAlike("[[:db/add [:x/id 1] :x/n 1]]", null);

    String clerk = varve.ok("token add", "ann", "--role", "write", "--group", "clerks").out();
    String reader = varve.ok("token add", "bo", "--role", "read").out();
    varve.export(Map.of("VARVE_TOKEN", clerk));
    assertAlike(sound, null);
    assertAlike("[[:db/cas [:x/id 1] :x/code 0 1]]", "forbidden");
    assertAlike("[{:db/id :x/n :db/index true}]", "forbidden");
    varve.export(Map.of("VARVE_TOKEN", reader));
    assertAlike(sound, "role read");
  }

  /** Takes what the real run's error says, or null if it has none. */
  private void assertAlike(String transaction, @Nullable String error) throws Exception {
    String input = file("t.edn", List.of(transaction));
    Shell.Result dry = varve.run("transact", "--dry-run", input);
    Shell.Result real = varve.run("transact", input);
    assertThat(real.status()).as(real.err()).isEqualTo(error == null ? 0 : 1);
    assertThat(real.err()).contains(Objects.requireNonNullElse(error, ""));
    assertThat(dry.status()).as(dry.out() + dry.err()).isEqualTo(real.status());
    assertThat(dry.out()).doesNotContain("is 4111", "is 77");
  }

  private Shell.Result dryRun(String key, String file) throws Exception {
    return varve.run("import", "--dry-run", "--key", key, file);
  }

  private static int line(String fault) {
    return Integer.parseInt(fault.replaceAll("^[^ ]* line (\\d+).*", "$1"));
  }

  /** Blanks the faulty lines but one. */
  private String without(List<String> lines, Set<Integer> faulty, int kept) throws IOException {
    return file(
        "all.edn",
        IntStream.rangeClosed(1, lines.size())
            .mapToObj(line -> faulty.contains(line) && line != kept ? "" : lines.get(line - 1))
            .toList());
  }

  private String file(String name, List<String> lines) throws IOException {
    Files.write(home.resolve(name), lines);
    return name;
  }
}
