package dev.varve.audit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Varve's own checker and check_export.py accept and refuse the same files. */
class CheckersTest {
  private static final JsonMapper JSON = new JsonMapper();
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final Rig rig = Rig.withClaims(2, 4);
  private final Connection peer = rig.peer();
  private final PublicKey key = rig.key.publicKey();
  private final Checkpoint kept = peer.checkpoint(Basis.NEWEST.asOf(5));
  @TempDir private Path dir;

  @BeforeEach
  void writeKeyAndKept() throws IOException {
    peer.transact(
        "[{:claim/number \"C-3\" :claim/reserve 8} {:claim/number \"C-4\" :claim/reserve 9}]");
    Files.writeString(dir.resolve("key"), key.toString());
    Files.writeString(dir.resolve("kept"), kept.toString());
  }

  @Test
  void bothRefuseEveryChangeOfEveryField() throws Exception {
    Export export = history();
    assertThat(export.transactions()).isNotEmpty();
    assertThat(export.attestation().excerpts()).isNotEmpty();
    assertBothAccept(export.toJson());
    List<JsonNode> changed = changesOf(JSON.readTree(export.toJson()));
    assertThat(changed).hasSizeGreaterThan(100);
    for (JsonNode file : changed) {
      assertBothRefuse(JSON.writeValueAsString(file));
    }
  }

  /** Format 1 cannot prove a whole history, for which the script has a status of its own. */
  @ParameterizedTest
  @MethodSource("fixtures")
  void theScriptChecksTheExportsOfEarlierReleases(Path fixture) throws Exception {
    Files.copy(fixture.resolve("database/checkpoint.pub"), dir.resolve("key"), REPLACE_EXISTING);
    Files.copy(fixture.resolve("checkpoint"), dir.resolve("kept"), REPLACE_EXISTING);
    String file = Files.readString(fixture.resolve("export.json"));
    PythonChecker python = PythonChecker.run(dir, file.getBytes(StandardCharsets.UTF_8));
    assertThat(python.status())
        .as("%s", python.lines())
        .isEqualTo(file.contains("varve-export/1") ? 3 : 0);
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> all = Files.list(Path.of("../node/src/test/fixtures"))) {
      return all.filter(Files::isDirectory).sorted().toList();
    }
  }

  @Test
  void bothReadADate() throws Exception {
    peer.transact("[{:db/ident :claim/loss :db/valueType :date :db/cardinality :one}]");
    peer.transact("[{:claim/number \"C-3\" :claim/loss \"1969-12-30\"}]");
    byte[] file = history().toJson();
    assertBothAccept(file);
    assertThat(PythonChecker.run(dir, file).lines())
        .anyMatch(line -> line.endsWith("\"claim/loss\",\"1969-12-30\",true]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000-02-29T00:00:00.000Z",
        "1969-12-31T23:59:59.999999Z",
        "9999-12-31T10:00:00.120Z"
      })
  void theScriptSpellsAnInstantAsVarveDoes(String instant) throws Exception {
    peer.transact("[{:db/ident :claim/at :db/valueType :instant :db/cardinality :one}]");
    peer.transact("[{:claim/number \"C-3\" :claim/at \"" + instant + "\"}]");
    assertThat(PythonChecker.run(dir, history().toJson()).lines())
        .anyMatch(line -> line.contains("\"claim/at\",\"" + instant + "\""));
  }

  @Test
  void bothRefuseARepeatedFieldAndAnythingAfterTheEnd() throws Exception {
    String file = new String(history().toJson(), StandardCharsets.UTF_8);
    assertBothRefuse("{\"entity\": 5, " + file.substring(1));
    assertBothRefuse(file + " {\"result\": []}");
  }

  @Test
  void chosenTransactionsNeverPassForAWholeHistory() throws Exception {
    Export chosen =
        peer.export(Basis.NEWEST, new ExportRequest(null, List.of(2L, 4L), kept.size()));
    assertThat(chosen.check(key).complete()).isFalse();
    assertThat(PythonChecker.run(dir, chosen.toJson()).lines().getLast())
        .contains("chosen transactions");
    assertBothRefuse(
        ((ObjectNode) JSON.readTree(chosen.toJson())).put("entity", "none").toString());
  }

  @Test
  void theScriptTakesFilesAsEditorsSaveThemAndAnExportAsTheKeptCheckpoint() throws Exception {
    Files.writeString(dir.resolve("key"), "\uFEFF" + key + "\r\n");
    byte[] earlier = peer.export(Basis.NEWEST.asOf(5), ExportRequest.inclusion(2)).toJson();
    Files.write(dir.resolve("kept"), earlier);
    String pretty = JSON.readTree(history().toJson()).toPrettyString();
    assertBothAccept(pretty.getBytes(StandardCharsets.UTF_8));
    assertThat(PythonChecker.run(dir, pretty.getBytes(StandardCharsets.UTF_16)).status()).isZero();
  }

  @Test
  void theScriptRefusesAKeptCheckpointWithAChangedOrigin() throws Exception {
    Files.writeString(dir.resolve("kept"), kept.toString().replaceFirst("varve/", "varve/0"));
    PythonChecker python = PythonChecker.run(dir, history().toJson());
    assertThat(python.status()).isOne();
    assertThat(python.lines()).singleElement().asString().contains("no signature of its origin");
  }

  @Test
  void theScriptSaysWhenItCannotCheckAKeptCheckpointsSignature() throws Exception {
    byte[] file = history().toJson();
    assertThat(PythonChecker.run(dir, file).lines()).noneMatch(one -> one.contains("not checked"));

    Files.writeString(dir.resolve("kept"), kept.toString().replace("varve/", "varve/0"));
    PythonChecker python = PythonChecker.run(dir, file);
    assertThat(python.status()).isZero();
    assertThat(python.lines()).anyMatch(one -> one.contains("signature is not checked"));
  }

  private Export history() {
    return peer.export(Basis.NEWEST, ExportRequest.history(Rig.claim(3)).since(kept));
  }

  private void check(byte[] file) {
    Export export = Export.fromJson(file);
    export.check(key);
    export.checkExtends(kept);
  }

  private void assertBothAccept(byte[] file) throws Exception {
    check(file);
    assertThat(PythonChecker.run(dir, file).status()).isZero();
  }

  private void assertBothRefuse(String file) throws Exception {
    byte[] bytes = file.getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> check(bytes), "%s", file).isInstanceOf(VarveException.class);
    PythonChecker python = PythonChecker.run(dir, bytes);
    assertThat(python.status()).as("%s", file).isEqualTo(1);
    assertThat(python.lines()).singleElement().asString().startsWith("not sound");
  }

  /** Returns copies of a value that each differ from it in one place, at any depth. */
  private static List<JsonNode> changesOf(JsonNode value) {
    List<JsonNode> changed = new ArrayList<>(List.of(NODES.nullNode()));
    if (value instanceof ObjectNode object) {
      changed.add(object.deepCopy().put("result", "no fraud"));
      for (String name : object.propertyNames()) {
        changed.add(edited(object, copy -> copy.remove(name)));
        changed.add(edited(object, copy -> copy.set("0" + name, copy.remove(name))));
        changesOf(object.get(name))
            .forEach(other -> changed.add(object.deepCopy().set(name, other)));
      }
    } else if (value instanceof ArrayNode array) {
      changed.add(array.deepCopy().add(array.get(0)));
      changed.add(edited(array, copy -> copy.remove(0)));
      changesOf(array.get(0)).forEach(other -> changed.add(edited(array, c -> c.set(0, other))));
    } else if (value.isNumber()) {
      changed.add(NODES.numberNode(value.longValue() + 1));
      changed.add(NODES.numberNode(value.doubleValue()));
      changed.add(NODES.stringNode(value.toString()));
    } else {
      String text = value.stringValue();
      changed.add(NODES.stringNode((text.charAt(0) == 'a' ? "b" : "a") + text.substring(1)));
      changed.add(NODES.stringNode(text + "\n"));
      changed.add(NODES.stringNode(text.substring(0, text.length() - 1)));
    }
    return changed;
  }

  @SuppressWarnings("unchecked")
  private static <T extends JsonNode> T edited(T original, Consumer<T> edit) {
    T copy = (T) original.deepCopy();
    edit.accept(copy);
    return copy;
  }
}
