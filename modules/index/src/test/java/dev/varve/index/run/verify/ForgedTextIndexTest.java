package dev.varve.index.run.verify;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.PageSink;
import dev.varve.index.run.format.PostingWriter;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.run.write.Inverter;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ForgedTextIndexTest {
  private static final List<String> TEXTS = List.of("hail damage", "suspected fraud", "wind");

  @Test
  void anIndexThatHidesAWordOrATextIsCaught() {
    assertThatCode(() -> verify(TEXTS, out -> out)).doesNotThrowAnyException();
    for (List<String> claimed :
        List.of(
            List.of("hail damage", "suspected", "wind"),
            List.of("hail damage fraud", "suspected", "wind"),
            TEXTS.subList(0, 2),
            List.<String>of())) {
      assertThatThrownBy(() -> verify(claimed, out -> out)).hasMessageContaining("full-text index");
    }
  }

  @Test
  void soAreKeysThatLeadASearchPastAWord() {
    UnaryOperator<PageSink> startingLate =
        out ->
            new PageSink() {
              @Override
              public void add(byte[] firstKey, byte[] lastKey, byte[] payload, int rows) {
                out.add(lastKey, lastKey, payload, rows);
              }

              @Override
              public void finish() {
                out.finish();
              }
            };
    assertThatThrownBy(() -> verify(TEXTS, startingLate)).hasMessageContaining("full-text index");
  }

  /** Verifies a run of the true texts that has the index of others. */
  private static void verify(List<String> claimed, UnaryOperator<PageSink> keys) {
    RunConfig config = RunConfig.defaults();
    History history = new History();
    int a = history.define(ValueType.STRING, false);
    history.commit();
    Inverter inverter = new Inverter();
    for (int i = 0; i < TEXTS.size(); i++) {
      history.set(Ids.of(i + 1, 0), a, TEXTS.get(i));
      inverter.add(Ids.of(i + 1, 0), i < claimed.size() ? claimed.get(i) : "");
    }
    history.commit();
    Shelf shelf = new Shelf(1, config);
    RunRef run = shelf.flush(history);
    Forgery forgery = new Forgery(shelf, config, run);
    forgery.addPages(pages -> {
      try (PostingWriter out =
          new PostingWriter(new TextPartition(a, 0), 4096, keys.apply(pages))) {
        inverter.forEach(out::add);
        out.finish();
      }
    });
    RunVerifier.verify(forgery.store(), run);
  }
}
