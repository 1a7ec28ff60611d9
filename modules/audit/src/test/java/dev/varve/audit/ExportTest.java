package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.model.merkle.SigningKey;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTest {
  private final Rig rig = Rig.withClaims(2, 45);
  private final Connection peer = rig.peer();
  private final PublicKey key = rig.key.publicKey();

  @Test
  void anExportProvesJustWhatTheHistoryLists() {
    peer.transact("[[:db/add :note/body :db/ident :note/text]]");
    peer.transact(
        "[{:claim/number \"C-3\" :claim/reserve 5} {:claim/number \"C-4\" :claim/reserve 6}]");
    for (long t : new long[] {10, 46, 48}) {
      Basis basis = Basis.NEWEST.asOf(t);
      Export export =
          Export.fromJson(peer.export(basis, ExportRequest.history(Rig.claim(3))).toJson());
      Export.Proven proven = export.check(key);
      assertThat(proven.changes())
          .isNotEmpty()
          .isEqualTo(
              peer.db(basis).history(HistoryRequest.of(Rig.claim(3)).withComponents()).changes());
      assertThat(proven.otherFacts()).isEqualTo(t == 48 ? 2 : 0);
    }
  }

  @Test
  void everyProofHoldsSealedOrNotAndIsTheSameForever() {
    rig.settle();
    rig.write(2);
    long size = peer.db().t();
    List<byte[]> first = new ArrayList<>();
    for (long t = 1; t <= size; t++) {
      Checkpoint earlier = peer.checkpoint(Basis.NEWEST.asOf(t));
      Export export = peer.export(Basis.NEWEST, ExportRequest.inclusion(t).since(earlier));
      assertThat(export.check(key).changes().getLast().fact().t()).isEqualTo(t);
      export.checkExtends(earlier);
      first.add(export.toJson());
    }
    rig.write(20);
    rig.settle();
    for (long t = 1; t <= size; t++) {
      assertThat(
              peer.export(Basis.NEWEST.asOf(size), new ExportRequest(null, List.of(t), t)).toJson())
          .isEqualTo(first.get((int) t - 1));
    }
  }

  @Test
  void noChangedByteOfTheFileProvesAFalsehood() {
    byte[] file = peer.export(Basis.NEWEST.asOf(9), ExportRequest.history(Rig.claim(2))).toJson();
    List<Change> truth = Export.fromJson(file).check(key).changes();
    int refused = 0;
    for (int i = 0; i < file.length; i += 3) {
      byte[] changed = file.clone();
      changed[i] ^= (byte) (1 << (i % 7));
      try {
        assertThat(Export.fromJson(changed).check(key).changes()).isSubsetOf(truth);
      } catch (VarveException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(file.length / 3 - 10);
  }

  @Test
  void aTransactionThatIsLeftOutGoesUnnoticed() {
    Export whole = peer.export(Basis.NEWEST, ExportRequest.history(Rig.claim(3)));
    List<Export.Inclusion> some = whole.transactions().subList(0, 3);
    Export partial = new Export(whole.checkpoint(), whole.entity(), some, null);
    assertThat(partial.check(key).changes()).hasSizeLessThan(whole.check(key).changes().size());
  }

  @Test
  void aNotaryRefusesARewrittenHistoryAndAKeptCheckpointOutlivesItsMemory() {
    rig.settle();
    Checkpoint kept = peer.checkpoint(Basis.NEWEST);
    rig.host("indexer-2").kill();
    List<Frame> forged = Rig.withAnotherReserve(rig.frames(), 44);
    rig.host("indexer-1").pause();
    rig.forge(forged, forged, forged);
    rig.host("indexer-1").resume();
    assertThatThrownBy(() -> peer.checkpoint(Basis.NEWEST))
        .hasMessageContaining("no longer agrees with the checkpoint");

    rig.start(Role.INDEXER);
    rig.write(3);
    Export export = peer.export(Basis.NEWEST, ExportRequest.consistency(kept));
    export.check(key);
    assertThatThrownBy(() -> export.checkExtends(kept))
        .hasMessageContaining("history has been rewritten");
  }

  @Test
  void oneIndexerIsEnoughAndNoneIsNamed() {
    rig.host("indexer-1").pause();
    key.check(peer.checkpoint(Basis.NEWEST));
    rig.host("indexer-2").kill();
    assertThatThrownBy(() -> peer.checkpoint(Basis.NEWEST))
        .hasMessageContaining("no indexer signed");
  }

  @Test
  void whatCannotBeProvedIsRefused() {
    assertThatThrownBy(() -> peer.export(Basis.NEWEST, ExportRequest.history(Rig.claim(99))))
        .hasMessageContaining("has no history");
    assertThatThrownBy(() -> peer.export(Basis.NEWEST, ExportRequest.inclusion(47)))
        .hasMessageContaining("no transaction 47");
  }

  @Test
  void anIndependentCheckerAgrees(@TempDir Path dir) throws Exception {
    Files.writeString(dir.resolve("key"), key.toString());
    for (long since : new long[] {0, 16, 21, 46}) {
      Checkpoint kept = peer.checkpoint(Basis.NEWEST.asOf(since));
      Export export = peer.export(Basis.NEWEST, ExportRequest.history(Rig.claim(3)).since(kept));
      Files.writeString(dir.resolve("kept"), kept.toString());
      assertThat(python(dir, export))
          .containsExactlyElementsOf(
              export.check(key).changes().stream()
                  .map(Change::fact)
                  .map(f ->
                      "[%d,%d,\"%s\",%s,%b]"
                          .formatted(f.t(), f.e(), f.a().text(), Edn.print(f.v()), f.added()))
                  .toList());
    }
    Export export = peer.export(Basis.NEWEST, ExportRequest.history(Rig.claim(3)));
    rig.settle();
    Frame forged = Rig.withAnotherReserve(rig.frames(), 3).get(2);
    List<Export.Inclusion> changed =
        List.of(new Export.Inclusion(forged, export.transactions().get(1).proof()));
    assertThat(python(dir, new Export(export.checkpoint(), null, changed, null)))
        .containsExactly("not sound: transaction 3");
    Checkpoint other =
        SigningKey.generate(rig.cluster.database()).sign(46, export.checkpoint().root());
    assertThat(python(dir, new Export(other, null, List.of(), null)))
        .singleElement()
        .asString()
        .contains("not signed with this key");
  }

  private static List<String> python(Path dir, Export export) throws Exception {
    Files.write(dir.resolve("export"), export.toJson());
    String script = Path.of("src/test/python/check_export.py").toAbsolutePath().toString();
    Process process =
        new ProcessBuilder("python3", script, "export", "key", "kept")
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
        .lines()
        .toList();
  }
}
