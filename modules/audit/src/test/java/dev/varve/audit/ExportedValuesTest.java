package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.ExportRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportedValuesTest {
  private static final List<String> TWINS =
      List.of("https://Docs.example/a", "https://docs.example/a", "x:/%2F", "x:/%2f");

  private final Rig rig = Rig.withClaims(2, 2);
  private final Connection peer = rig.peer();

  @Test
  void urisThatDifferOnlyInCaseAreAllExportedWhetherAssertedOrBroughtAlong() {
    peer.transact(
        "[{:db/ident :scan/links :db/valueType :db.type/uri :db/cardinality :db.cardinality/many}]");
    String links = ":scan/links [\"" + String.join("\" \"", TWINS) + "\"]";
    peer.transact("[{:claim/number \"C-50\" " + links + "}]");
    long scan = peer.transact("[{:db/id \"s\" " + links + "}]").tempids().get("s");
    peer.transact("[{:claim/number \"C-51\" :claim/notes [" + scan + "]}]");
    for (int claim : new int[] {50, 51}) {
      assertThat(
              peer
                  .export(Basis.NEWEST, ExportRequest.history(Rig.claim(claim)))
                  .check(rig.key.publicKey())
                  .changes()
                  .stream()
                  .filter(change -> change.fact().a().text().equals("scan/links"))
                  .map(change -> change.fact().v().toString()))
          .containsExactlyInAnyOrderElementsOf(TWINS);
    }
  }
}
