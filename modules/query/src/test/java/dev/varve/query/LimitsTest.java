package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Steering;
import dev.varve.query.budget.Lanes;
import dev.varve.runtime.Unit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/**
 * Queries that would fill the heap. The simulated clock stands still, so only memory can stop them.
 */
class LimitsTest {
  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Datalog datalog = desk.datalog(Steering.NONE);

  @Test
  void productsOfArgumentsAndOfResults() {
    List<Integer> many = IntStream.range(0, 20_000).boxed().toList();
    assertTooLarge("[:find ?a ?b :in $ [[?a ...] [?b ...]]]", List.of(many, many));
    for (int n : new int[] {1000, 20_000}) {
      assertTooLarge(
          "[:find ?a ?b :in $ ?n :where [(range ?n) ?r] [(tuple ?r ?r) [[?a ...] [?b ...]]]]", n);
    }
  }

  @Test
  void anArgumentWhosePartsAreShared() {
    Object doubled = 1;
    for (int i = 0; i < 40; i++) {
      doubled = List.of(doubled, doubled);
    }
    assertTooLarge("[:find ?a :in $ ?a]", doubled);
  }

  @Test
  void tuplesThatDouble() {
    assertThatThrownBy(() ->
            Desk.ask(
                datalog,
                desk.live.latest(),
                "[:find ?x :in $ % :where (grow ?x)]",
                "[[(grow ?x) [(ground 1) ?x]] [(grow ?x) (grow ?y) [(tuple ?y ?y) ?x]]]"))
        .hasMessageMatching(".*(memory|MiB).*");
  }

  @Test
  void pullsThatAreHeldTogetherThoughNotThoseThatAreStreamed() {
    desk.transact(
        "[{:claim/number 1 :claim/tags " + IntStream.range(0, 500).boxed().toList() + "}]");
    Answer answer =
        Desk.ask(
            datalog,
            desk.live.latest(),
            "[:find ?i (pull ?c [*]) :where [?c :claim/number 1] [(range 2000) [?i ...]]]");
    assertThatThrownBy(answer::toList).hasMessageContaining("bytes of memory");
    assertThat(StreamSupport.stream(answer.spliterator(), false).count()).isEqualTo(2000);
  }

  @Test
  void aPatternStreamsAnEntityThatNoReadCanHold() {
    Desk small = new Desk(1, new DbConfig(1 << 20, 1 << 20, 16, 1 << 15, 1 << 14, 2 << 20));
    small.transact("[{:claim/number 1 :claim/tags [1 2 3]}]");
    for (int i = 0; i < 40; i++) {
      small.transact(
          "[{:db/ident :page/p%d :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]"
              .formatted(i));
      small.transact("[{:claim/number 1 :page/p%d \"%s\"}]".formatted(i, "x".repeat(100_000)));
    }
    small.index();
    Map<String, Long> answers =
        Map.of(
            "(count ?a) :where [?c ?a]", 42L,
            "(count ?a) :with ?tx :where [?c ?a _ ?tx]", 42L,
            "(sum ?v) :with ?c ?a :where [?c ?a ?v] [(number? ?v)] [?a :db/ident :claim/tags]", 6L,
            "(max ?n) :where [?c _ ?v] [(str ?v) ?s] [(count ?s) ?n]", 100_000L);

    answers.forEach((rest, answer) ->
        assertThat(
                Desk.ask(
                        small.datalog(Steering.NONE),
                        small.live.latest(),
                        2 << 20,
                        false,
                        "[:find " + rest + " [?c :claim/number 1]]")
                    .toList())
            .as(rest)
            .containsExactly(List.of(answer)));
  }

  @Test
  void aTextTooLongToParseUntimed() {
    assertTooLarge("[:find ?c :in $ ?n :where " + "[?c :claim/number ?n]".repeat(4000) + "]", 1);
  }

  @Test
  void aLaneGoesToTheLightestWaiterThatHasNotGivenUp() {
    Lanes lanes = new Lanes(1);
    assertThat(lanes.enter(5)).isDone();
    CompletableFuture<Unit> heavy = lanes.enter(30);
    CompletableFuture<Unit> light = lanes.enter(20);
    lanes.enter(10).cancel(false);
    lanes.leave();
    assertThat(light).isDone();
    assertThat(heavy).isNotDone();
    lanes.leave();
    assertThat(heavy).isDone();
  }

  /** The next query would be refused, or wait for ever, if this one kept its memory or its lane. */
  private void assertTooLarge(String query, Object argument) {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> Desk.ask(datalog, desk.live.latest(), query, argument))
          .isInstanceOfSatisfying(
              VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }
  }
}
