package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.ast.Steering;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is settled before a query runs does not multiply its work or its memory. */
class TypedBodiesTest {
  private final Desk desk = new Desk(1, DbConfig.defaults());

  @Test
  void aDecimalThatAnOrBindsIsLookedUpInTheIndex() {
    desk.transact(
        IntStream.range(0, 500)
            .mapToObj(i -> "{:claim/reserve %d.50M %s}".formatted(i, i < 20 ? ":claim/days 1" : ""))
            .collect(Collectors.joining(" ", "[", "]")));

    Answer answer =
        Desk.ask(
            desk.datalog(Steering.NONE),
            desk.live.latest(),
            """
            [:find ?p ?v :where [?c :claim/days 1] [?p :claim/reserve ?v]
             (or [?c :claim/reserve ?v] (and [?c :claim/tags] [?c :claim/reserve ?v]))]
            """);

    assertThat(answer.size()).isEqualTo(20);
    assertThat(answer.plan()).isNotEmpty().noneMatch(step -> step.matches(".* \\d{3,} rows"));
  }

  @Test
  void aListOfTuplesIsNotHeldAgainForEachPattern() {
    List<List<Integer>> rows =
        IntStream.range(0, 12_000).mapToObj(i -> List.of(i / 24, i % 24, i)).toList();
    String where =
        IntStream.range(0, 24)
            .mapToObj(field -> "[$rows ?e %d ?v%d]".formatted(field, field))
            .collect(Collectors.joining(" "));

    Answer answer =
        Desk.ask(
            desk.datalog(Steering.NONE),
            desk.live.latest(),
            "[:find (count ?e) . :in $ $rows :where " + where + "]",
            rows);

    assertThat(answer.toList()).containsExactly(500L);
  }
}
