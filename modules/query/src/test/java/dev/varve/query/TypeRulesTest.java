package dev.varve.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of types in docs/guide/queries.md, case by case. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TypeRulesTest {
  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Db withoutClaims;
  private final Db then;

  TypeRulesTest() throws IOException {
    List<Object> transactions = Edn.parseAll(resource("facts.edn"));
    desk.transact(Edn.print(transactions.get(0)));
    withoutClaims = desk.live.latest();
    desk.transact(Edn.print(transactions.get(1)));
    then = desk.live.latest();
    desk.transact(Edn.print(transactions.get(2)));
  }

  static Stream<String> cases() throws IOException {
    return resource("cases.txt").lines().filter(line -> !line.startsWith("#"));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void eachIsAnsweredByAnyPlanOrRefusedWithNoRows(String line) {
    String[] parts = line.split(" *\\| *", -1);
    Datalog planned = desk.datalog(Steering.NONE);
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));

    if (parts[2].startsWith("!")) {
      for (Db db : List.of(desk.live.latest(), withoutClaims)) {
        assertThat(outcome(planned, db, parts))
            .startsWith("invalid: ")
            .contains(parts[2].substring(1));
      }
    } else {
      for (Datalog datalog : List.of(planned, planned, forced, forced, forced)) {
        assertThat(outcome(datalog, desk.live.latest(), parts)).isEqualTo(parts[2]);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(pull $then ?c [*]) :in $ $then ?c :where [?c :claim/reserve]",
        "?r :in $ $then ?c :where [?c :claim/reserve ?r] [$then ?c :claim/days]",
        "?r :in $ $then ?c :where [?c :claim/reserve ?r] (not [$then ?c :claim/days])",
        "?d :in $ $then ?c :where [?c :claim/reserve] [(get-else $then ?c :claim/days 0) ?d]"
      })
  void aLookupRefThatNamesTwoEntitiesIsRefused(String query) {
    Desk moved = new Desk(1, DbConfig.defaults());
    moved.transact("[{:claim/number 1 :claim/days 7}]");
    Db before = moved.live.latest();
    moved.transact("[[:db/add [:claim/number 1] :claim/number 2]]");
    moved.transact("[{:claim/number 1 :claim/reserve 5M}]");

    assertThatThrownBy(() ->
            Desk.ask(
                moved.datalog(Steering.NONE),
                moved.live.latest(),
                "[:find " + query + "]",
                new Source.Facts(before, false),
                List.of("claim/number", 1L)))
        .hasMessageContaining("pass it twice");
  }

  private String outcome(Datalog datalog, Db db, String[] parts) {
    String query = "[:find " + parts[0] + "]";
    Iterator<?> given =
        ((List<?>) Objects.requireNonNull(Edn.parse("[" + parts[1] + "]"))).iterator();
    List<@Nullable Object> arguments = new ArrayList<>();
    for (String input : Datalog.readInputs(query)) {
      arguments.add(
          switch (input) {
            case "$", "$h" -> new Source.Facts(db, input.equals("$h"));
            case "$then" -> new Source.Facts(then, false);
            default -> given.next();
          });
    }
    try {
      Datalog.Limits limits =
          new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 16 << 20);
      return Edn.print(datalog.run(query, arguments, limits).toList());
    } catch (VarveException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.INVALID);
      return "invalid: " + e.getMessage();
    }
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = TypeRulesTest.class.getResourceAsStream("/types/" + name)) {
      return new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
    }
  }
}
