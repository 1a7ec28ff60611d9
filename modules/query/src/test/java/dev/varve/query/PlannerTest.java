package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.ast.Steering;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose cost depends on the plan by orders of magnitude. */
class PlannerTest {
  private static final String UNDER =
      "[[(under ?a ?b) [?a :desk/above ?b]] [(under ?a ?b) [?a :desk/above ?m] (under ?m ?b)]]";

  private final Desk desk = new Desk(1, DbConfig.defaults());

  @ParameterizedTest
  @ValueSource(strings = {"", "[(info ?c ?n ?k) [?c :claim/tags ?n] [?c :claim/days ?k]]"})
  void aFilterWithNoIndexGoesBeforeARuleThatSelectsNothing(String otherBody) {
    addClaims();
    String rules =
        "[[(info ?c ?n ?k) [?c :claim/number ?n] [?c :claim/adjuster ?d] [?d :desk/number ?k]]%s]"
            .formatted(otherBody);
    Answer answer = ask("[:find ?n ?k :in $ % :where [?c :claim/days 77] (info ?c ?n ?k)]", rules);
    assertThat(answer.toList()).containsExactly(List.of(77L, 77L));
    assertThat(answer.plan().getFirst()).startsWith("[?c :claim/days 77]");
  }

  @Test
  void transactionsAreNotScannedToNarrowAPatternThatHasNoIndexOfThem() {
    addClaims();
    IntStream.range(0, 100).forEach(_ -> desk.transact("[]"));
    Answer answer =
        ask("[:find (count ?i) . :where [?e :desk/number 7] [_ _ ?e ?tx] [?tx :db/txInstant ?i]]");
    assertThat(answer.toList()).containsExactly(1L);
    assertThat(answer.plan().getLast()).startsWith("[?tx :db/txInstant ?i]");
  }

  @Test
  void aReportStartsFromItsClaimsAndNotFromTheFewDesksThatTheyReferTo() {
    add(300, i -> "{:desk/number " + i + "}");
    add(90_000, i -> "{:claim/days %d :claim/adjuster [:desk/number %d]}".formatted(i, i % 300));
    desk.index();
    Answer answer =
        ask(
            "[:find ?n (sum ?k) :with ?c"
                + " :where [?d :desk/number ?n] [?c :claim/adjuster ?d] [?c :claim/days ?k]]");
    assertThat(answer.size()).isEqualTo(300);
    assertThat(answer.plan().getFirst()).startsWith("[?c ");
  }

  @Test
  void aRuleThatEndsInItselfFollowsALongChainInLittleMemory() {
    addChain(5000);
    assertThat(
            ask("[:find (count ?b) . :in $ % :where [?a :desk/number 4999] (under ?a ?b)]", UNDER)
                .toList())
        .containsExactly(4999L);
  }

  @Test
  void theWholeClosureOfAChainNeedNotFitInMemory() {
    addChain(600);
    assertThat(ask("[:find (count ?a) . :with ?b :in $ % :where (under ?a ?b)]", UNDER).toList())
        .containsExactly(600L * 599 / 2);
  }

  @Test
  void aChainThatIsACycleEnds() {
    addChain(50);
    desk.transact("[[:db/add [:desk/number 0] :desk/above [:desk/number 30]]]");
    assertThat(
            ask("[:find (count ?b) . :in $ % :where [?a :desk/number 40] (under ?a ?b)]", UNDER)
                .toList())
        .containsExactly(40L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[?c :claim/code 1]", "[?c :claim/code ?k] [(> ?k 0)]"})
  void aFilterDoesNotMultiplyAJoinByValue(String filter) {
    desk.transact("[{:db/ident :claim/code :db/valueType \"long\" :db/cardinality \"one\"}]");
    int claims = 0;
    for (int size : List.of(1000, 4000)) {
      int first = claims;
      add(size - first, i -> "{:claim/days %d :claim/code %d}".formatted(first + i, i % 2));
      claims = size;
      desk.index();
      Answer answer =
          ask(
              "[:find (count ?c) . :in $ [?d ...] :where [?c :claim/days ?d] " + filter + "]",
              IntStream.range(0, size / 10).boxed().toList());

      assertThat(answer.toList()).containsExactly(size / 20L);
      assertThat(answer.plan())
          .allSatisfy(step ->
              assertThat(Long.parseLong(step.replaceAll(".* -> | rows", "")))
                  .isLessThanOrEqualTo(size));
    }
  }

  private void addClaims() {
    add(80, i -> "{:desk/number " + i + "}");
    add(
        4000,
        i ->
            "{:claim/number %d :claim/days %d :claim/adjuster [:desk/number %d]}"
                .formatted(i, i, i % 80));
    desk.index();
  }

  private void addChain(int length) {
    add(
        length,
        i ->
            "{:db/id \"%d\" :desk/number %d %s}"
                .formatted(i, i, i == 0 ? "" : ":desk/above \"" + (i - 1) + "\""));
  }

  private void add(int count, IntFunction<String> entity) {
    desk.transact(IntStream.range(0, count).mapToObj(entity).collect(joining(" ", "[", "]")));
  }

  private Answer ask(String query, Object... args) {
    return Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, args);
  }
}
