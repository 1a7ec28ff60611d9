package dev.varve.db.novelty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Ledger;
import dev.varve.db.history.Key;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoveltyTest {
  @Test
  void aFrameThatIsOfferedAgainShiftsNoLaterOne() {
    long claim = Ids.of(1, 0);
    Ledger ledger = new Ledger();
    Frame first = ledger.set(claim, Ledger.NAME, "first").commit();
    Frame second = ledger.set(claim, Ledger.NAME, "second").commit();
    Schema schema = ledger.schema(ledger.t());
    Novelty novelty = Novelty.empty(schema);
    Links links = new Links();

    for (Frame frame : List.of(first, first, second)) {
      links.read(frame, schema, novelty.linked());
      novelty = novelty.append(frame, links, 64);
    }

    Key key = Key.entity(claim);
    assertThat(novelty.read(key, 0, ledger.t()))
        .containsExactlyInAnyOrderElementsOf(ledger.history(key.scan(), 0, ledger.t()));
  }

  @Test
  void aTrickleKeepsNoDocumentsThatHaveBeenIndexed() {
    Ledger ledger = new Ledger();
    Schema schema = ledger.schema(ledger.t());
    Novelty novelty = Novelty.empty(schema);
    Links links = new Links();

    for (String body : List.of("x".repeat(4 << 20), "a", "b", "c")) {
      Frame frame = ledger.set(Ids.of(ledger.t(), 0), Ledger.BODY, body).commit();
      links.read(frame, schema, novelty.linked());
      novelty = novelty.append(frame, links, 64).after(frame.t() - 1);
    }

    assertThat(novelty.heapBytes()).isLessThan(1 << 20);
    assertThat(novelty.holds(ledger.t())).isTrue();
  }
}
