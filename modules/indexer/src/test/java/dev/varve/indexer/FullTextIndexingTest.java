package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.read.TextLookup;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullTextIndexingTest {
  private static final int BODY = Rig.AMOUNT + 1;

  private final Rig rig = new Rig(1, false);

  @Test
  void aFilledAttributeGainsItsIndexAndTheNextIndexerKeepsItUp() {
    Rig.Node first = rig.start("a");
    rig.write(1);
    commit(
        BODY,
        Map.of(
            BuiltIns.IDENT,
            new Keyword("note/body"),
            BuiltIns.VALUE_TYPE,
            BuiltIns.typeId(ValueType.STRING),
            BuiltIns.CARDINALITY,
            BuiltIns.CARDINALITY_ONE));
    for (int i = 0; i < 7; i++) {
      writeNote();
    }
    rig.settleAndCheck();
    assertThat(indexed()).hasSizeGreaterThan(1).containsOnly(false);

    commit(BODY, Map.of(BuiltIns.FULLTEXT, true));
    rig.settleAndCheck();
    assertThat(indexed()).containsOnly(true);

    first.indexer().close();
    rig.start("b");
    rig.settleAndCheck();
    writeNote();
    assertThat(indexed()).as("as soon as it is flushed").containsOnly(true);
  }

  private void writeNote() {
    rig.write(8);
    commit(Ids.of(1000 + rig.position.t(), 0), Map.of(BODY, "Hail broke the skylight"));
    rig.awaitIndexed();
  }

  private void commit(long e, Map<Integer, Object> facts) {
    long t = rig.position.t() + 1;
    long micros = rig.position.settledMicros() + 10;
    List<Datom> datoms = new ArrayList<>();
    datoms.add(
        new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(micros), t, true));
    facts.forEach((a, v) -> datoms.add(new Datom(e, a, v, t, true)));
    rig.position = new Position(t, micros, true);
    rig.writer
        .append(new Batch(List.of(Frame.of(t, micros, datoms, Map.of(), 0)), rig.position))
        .join();
  }

  /** Tells, for each run that has notes, whether it has their index. */
  private List<Boolean> indexed() {
    RunOpener opener = new RunOpener(rig.server, rig.segments, rig.config.runs());
    return rig.catalog().root().runs().stream()
        .map(opener::openOne)
        .filter(run -> run.stats(BODY) != null)
        .map(run -> TextLookup.isIndexed(run, BODY))
        .toList();
  }
}
