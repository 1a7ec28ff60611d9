package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.quorum.journal.LogFiles;
import dev.varve.simhost.SimDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes of a journal that hold no transaction go bad under a running member. */
class ScrubTest {
  private static final String VALUE = "a value that is set once";

  private static void spoilTheValue(SimDisk disk) {
    disk.copy()
        .files()
        .forEach((path, bytes) -> {
          int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(VALUE);
          if (at >= 0) {
            disk.flipByteBelowCache(path, at);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRefThatGoesBadOnEachDiskInTurnOutlastsAPowerCut(int members) {
    Rig rig = Rig.of(members);
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes(VALUE)));
    rig.run(500);
    for (int member = 1; member <= members; member++) {
      spoilTheValue(rig.world.disk("s" + member));
      rig.run(10_000);
    }
    rig.restartAll();
    rig.run(1000);
    assertThat(rig.votes("s1")).isTrue();
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:" + VALUE);
  }

  @Test
  void aDamagedFileIsGoneWithoutARestartOnceItsTransactionsAreSealed() throws IOException {
    Rig rig = Rig.of(3);
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes(VALUE + " ".repeat(200_000))));
    rig.write(rig.writer("a"), 1, 2);
    rig.await(rig.admin().log().trim(2));
    rig.run(10_000);
    List<String> sound = List.copyOf(rig.world.disk("s2").files().keySet());
    spoilTheValue(rig.world.disk("s1"));
    rig.run(10_000);
    assertThat(LogFiles.inspect(rig.host("s1").disk()).files()).isEmpty();
    assertThat(rig.world.disk("s2").files().keySet()).containsExactlyElementsOf(sound);
  }
}
