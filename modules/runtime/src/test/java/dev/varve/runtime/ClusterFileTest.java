package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  private static final String GOOD =
      """
      {'database': '00000000-0000-0000-0000-00000000000a',
       'nodes': [{'name': 's', 'role': 'storage', 'zone': '1', 'address': 'a:1', 'http': 'a:2',
                  'log': false}]}\
      """;

  @TempDir Path folder;

  @Test
  void readsWhatItWrites() throws IOException {
    Cluster cluster = read(GOOD);
    assertThat(cluster.node("s").log()).isFalse();
    assertThat(cluster.node("s").segments()).isTrue();
    assertThat(cluster.node("s").zone()).isEqualTo("1");
    ClusterFile.write(folder.resolve("copy.json"), cluster);
    assertThat(ClusterFile.read(folder.resolve("copy.json"))).isEqualTo(cluster);
  }

  @Test
  void readsWhatEditorsAndTemplatesSave() throws IOException {
    Cluster cluster = read(GOOD);
    assertThat(read("\uFEFF" + GOOD.replace("\n", "\r\n"))).isEqualTo(cluster);
    assertThat(read(GOOD.replace("'1'", "1"))).isEqualTo(cluster);
    assertThat(read(GOOD.replace("false", "'False'"))).isEqualTo(cluster);
    assertThat(read(GOOD.replace("false", "0, 'segments': null"))).isEqualTo(cluster);
  }

  @Test
  void refusesAFileThatIsCutShortAnywhere() {
    for (int length = 0; length < GOOD.length(); length++) {
      assertRefused(GOOD.substring(0, length), "is not a cluster file");
    }
  }

  @Test
  void namesEachMistake() {
    assertRefused(GOOD.replace("'log'", "'logs'"), "on line 3, a field is named \"logs\"");
    assertRefused(GOOD.replace("'nodes'", "'node'"), "a field is named \"node\"");
    assertRefused(GOOD.replace("false", "'no'"), "\"log\" must be true or false");
    assertRefused(GOOD.replace("'1'", "{'name': 't'}"), "\"zone\" must be a single value");
    assertRefused(GOOD.replace("0a'", "a'"), "\"database\" must be a UUID");
    assertRefused(GOOD.replace("[", "[null, "), "a node must be an object");
    assertRefused(GOOD + GOOD, "nothing may follow");
    assertRefused("{'nodes': {}}", "\"nodes\" must be a list");
    assertRefused("{'nodes': []}", "\"database\" is missing");
  }

  private void assertRefused(String text, String message) {
    assertThatThrownBy(() -> read(text))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(message);
  }

  private Cluster read(String text) throws IOException {
    return ClusterFile.read(
        Files.writeString(folder.resolve("cluster.json"), text.replace('\'', '"')));
  }
}
