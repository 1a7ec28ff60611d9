package dev.varve.node.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Datom;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Entity 0 lists 200 others, and each attribute of those has a text of its own. */
class ReadAheadTest {
  private final ReadAhead ahead = new ReadAhead(this::answer);
  private int trips;

  @Test
  void aWalkThroughAListTakesTwoTripsForEachAttribute() {
    for (Datom ref : ahead.facts(0, 1)) {
      for (int a : List.of(2, 3)) {
        assertThat(ahead.facts((Long) ref.v(), a)).isEqualTo(facts((Long) ref.v(), a).datoms());
      }
    }
    assertThat(trips).isEqualTo(5);
  }

  @Test
  void aLoopKeepsComingToTheNode() {
    ahead.facts(0, 1);
    ahead.facts(1, 2);
    for (int i = 0; i < 10; i++) {
      ahead.facts(2, 2);
    }
    assertThat(trips).isEqualTo(11);
  }

  private Wire.Body answer(Wire.Question question) {
    trips++;
    if (question instanceof Wire.FactsOfEach(List<Long> entities, int a)) {
      return new Wire.FactsOfSome(entities.stream().map(e -> facts(e, a)).toList());
    }
    List<Object> given = ((Wire.OfDb) question).arguments();
    return facts((Long) given.getFirst(), (Integer) given.getLast());
  }

  private static Wire.Facts facts(long e, int a) {
    return new Wire.Facts(
        e == 0
            ? LongStream.rangeClosed(1, 200).mapToObj(v -> new Datom(e, a, v, 1, true)).toList()
            : List.of(new Datom(e, a, e + "/" + a, 1, true)),
        false);
  }
}
