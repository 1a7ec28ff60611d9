package dev.varve.transactor.refusals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.refusal.RefusalRefs;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.transactor.Rig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The resource has the refs that commit 8a3900f3 wrote when it refused this swap under the keys
 * old-0 to old-599, as attempts 0, 1 and 2 in turn.
 */
class OldRefusalsTest {
  private static final String SWAP = "[:db/cas [:claim/number \"C\"] :claim/count 1 2]";

  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 5000})
  void theyStayFinalAndTheirValuesAreErased(int firstTermMillis) throws IOException {
    rig.a.commit("open", "{:claim/number \"C\" :claim/count 1}");
    rig.a.host.kill();
    List<String> names = plantOldRefs();
    rig.failOver();
    rig.run(firstTermMillis);
    rig.b.host.kill();
    rig.log.expireLease();
    Rig.Node next = rig.restart("a");
    next.awaitWriting();

    for (int i = 0; i < 600; i++) {
      assertThat(next.relay("old-" + i, SWAP, i % 3)).isEqualTo("refused-before");
    }
    rig.run(10_000);
    for (int i = 0; i < 600; i++) {
      assertThat(next.relay("old-" + i, SWAP, i % 3)).isEqualTo("refused-before");
    }
    assertThat(next.relay("old-2", SWAP, 3)).isEqualTo("t=3");
    assertThat(rig.refs.read(Refs.PURGE).join().version()).isPositive();
    assertThat(names)
        .hasSize(4)
        .map(name -> rig.refs.read(name).join())
        .allMatch(ref -> ref.bytes().length == 2 && RefusalRefs.Start.of(ref).format() == 2);
  }

  private List<String> plantOldRefs() throws IOException {
    List<String> names = new ArrayList<>();
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("/refusals-format-1.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        names.add(entry.getName());
        rig.refs.putBack(entry.getName(), new RefReader.Ref(7, zip.readAllBytes()));
      }
    }
    return names;
  }
}
