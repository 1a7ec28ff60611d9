package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.model.merkle.PublicKey;
import org.junit.jupiter.api.Test;

/** One export, checked against a later one. */
class TwoExportsTest {
  private final Rig rig = Rig.withClaims(3, 10);

  @Test
  void aWholeExportPassesThoughItHasExcerpts() {
    rig.peer().transact("[{:claim/number \"C-2\" :claim/reserve 1} {:claim/number \"other\"}]");
    Export old = rig.peer().export(Basis.NEWEST, ExportRequest.history(Rig.claim(2)));
    rig.write(Rig.CLAIMS);
    Export newer =
        rig.peer()
            .export(Basis.NEWEST, ExportRequest.history(Rig.claim(2)).since(old.checkpoint()));

    PublicKey key = rig.key.publicKey();
    assertThat(old.checkAgainst(key, newer, key)).isEqualTo(old.check(key));
  }
}
