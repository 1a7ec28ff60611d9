package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A list that no read can hold at once is still written to. */
class GiantListTest {
  private static final long CLAIM = Ids.of(1, 0);

  private final Ledger ledger = new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\"}");

  @Test
  void itsValuesAreRetractedAndAssertedOneByOne() {
    for (int i = 0; i < 12; i++) {
      assertThat(change("db/add", i)).containsExactly(true);
    }
    assertThatThrownBy(() -> ledger.db().facts(CLAIM)).hasMessageContaining("memory");

    assertThat(change("db/add", 3)).isEmpty();
    assertThat(change("db/retract", 3)).containsExactly(false);
    assertThat(change("db/retract", 3)).isEmpty();
    assertThat(change("db/add", 3)).containsExactly(true);
    assertThat(ledger.tx("{:claim/number \"C-1\" :claim/code 7}")).hasSize(1);
  }

  /** Returns, for each fact of the claim that this changes, whether it is asserted. */
  private List<Boolean> change(String verb, int document) {
    String text = document + "x".repeat(4_000_000);
    return ledger
        .commit(TxRequest.of(List.of(List.of(verb, CLAIM, "claim/tags", text))))
        .datoms()
        .stream()
        .filter(datom -> datom.e() == CLAIM)
        .map(Datom::added)
        .toList();
  }
}
