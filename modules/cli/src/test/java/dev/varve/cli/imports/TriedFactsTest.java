package dev.varve.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TriedFactsTest {
  private static final long E = Ids.of(1, 0);

  @Test
  void aReadOfThePresentPassesNoValueThatWasReplaced() throws IOException {
    try (ScratchStore store = new ScratchStore()) {
      TriedFacts tried = new TriedFacts(store);
      for (long t = 1; t <= 100; t++) {
        tried.add(List.of(doc(t - 1, t, false), doc(t, t, true)));
      }
      assertThat(read(tried, 100, false)).containsExactly(doc(0, 1, false), doc(100, 100, true));
      assertThat(read(tried, 100, true)).hasSize(200);
      assertThat(read(tried, 50, false)).hasSize(100);
    }
  }

  private static List<Datom> read(TriedFacts tried, long t, boolean isWhole) {
    List<Datom> all = new ArrayList<>();
    tried
        .read(Scan.entity(E, BuiltIns.DOC), -1, t, Schema.BUILT_IN, isWhole)
        .forEach(part -> part.forEachRemaining(all::add));
    return all;
  }

  private static Datom doc(long number, long t, boolean added) {
    return new Datom(E, BuiltIns.DOC, "text " + number, t, added);
  }
}
