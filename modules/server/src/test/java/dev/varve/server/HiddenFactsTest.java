package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.server.TestServer.Answer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Makes every call of the OpenAPI file on two databases that differ only in what is hidden. The
 * caller must not be able to tell them apart, even by a right guess.
 */
class HiddenFactsTest {
  private static final JsonNode PATHS =
      new YAMLMapper().readTree(Path.of("../../docs/openapi.yaml")).get("paths");

  /** These differ between any two databases, so they are only searched for the secret. */
  private static final Set<String> UNREPEATABLE = Set.of("/v1/checkpoint", "/health", "/metrics");

  private record Probe(String path, String text) {}

  @AutoClose private final GuardedClaims guessed;
  @AutoClose private final GuardedClaims other;

  HiddenFactsTest(@TempDir Path one, @TempDir Path two) {
    guessed = new GuardedClaims(one, "sesame");
    other = new GuardedClaims(two, "swordfish");
  }

  @Test
  void everyCallHasAProbe() throws IOException {
    assertThat(probes().stream().map(Probe::path)).hasSameElementsAs(PATHS.propertyNames());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "nobody"})
  void noCallDependsOnWhatIsHidden(String caller) throws IOException {
    // The second round reads whatever the writes of the first may have brought into view.
    for (int round = 0; round < 2; round++) {
      for (Probe probe : probes()) {
        String reply = reply(other, caller, probe);
        assertThat(reply).as("%s", probe).doesNotContain("swordfish").doesNotStartWith("5");
        if (!UNREPEATABLE.contains(probe.path())) {
          assertThat(reply(guessed, caller, probe)).as("%s", probe).isEqualTo(reply);
        }
      }
    }
  }

  @Test
  void theReadsDoTellThemApartForOneWhoSeesAll() throws IOException {
    Set<String> reads =
        Set.of(
            "/v1/pull",
            "/v1/query",
            "/v1/datoms",
            "/v1/history",
            "/v1/diff",
            "/v1/log",
            "/v1/export");
    for (Probe probe : probes()) {
      if (reads.contains(probe.path()) && !probe.text().matches(".*'(with|vaet)'.*")) {
        assertThat(reply(guessed, "pia", probe))
            .as("%s", probe)
            .startsWith("200")
            .isNotEqualTo(reply(other, "pia", probe));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"abe", "admin"})
  void norDoesAPlanOrASpeculationConfirmAWithheldValue(String caller) {

    for (String field :
        List.of(
            "'explain': true",
            "'with': [['db/add', OWN, 'claim/tags', 'sesame']]",
            "'with': [['db/release', OWN, 'claim/tags', 2]]",
            "'with': [['db/withhold', OWN, 'claim/tags', 2, 'sesame']]",
            "'with': [['db/add', FOREIGN, 'claim/tags', 'sesame'], ['db/add', ':claim/tags', 'db/unique', 'value']]",
            "'with': [['db/add', ':claim/tags', 'db/cardinality', 'one']]",
            "'with': [['db/retractEntity', OWN]], 'history': true")) {
      Probe probe =
          new Probe(
              "/v1/query",
              "{'query': '[:find ?e :in $ ?v :where [?e :claim/tags ?v]]', 'args': ['sesame'], %s}"
                  .formatted(field));
      assertThat(reply(guessed, caller, probe)).as(field).isEqualTo(reply(other, caller, probe));
    }
    Probe search =
        new Probe(
            "/v1/query",
            "{'query': '[:find ?e :in $ ?w ?none :where [(fulltext $ :note/body ?w) [[?e]]] [(fulltext $ :note/body ?none) [[?e]]]]', 'args': ['card ses*', 'zzz'], 'asOf': 2, 'explain': true}");
    assertThat(reply(guessed, caller, search))
        .contains("plan")
        .isEqualTo(reply(other, caller, search));
    assertThat(other.transact(caller, "['db/add', ':claim/tags', 'db/cardinality', 'one']").text())
        .contains("error")
        .doesNotContain("swordfish");
  }

  private static List<Probe> probes() throws IOException {
    List<Probe> probes = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("src/test/resources/probes.txt"))) {
      String[] parts = (line + " ").split(" ", 2);
      String text = parts[1].strip();
      if (parts[0].equals("/v1/transact")) {
        probes.add(
            new Probe(
                "/v1/query",
                "{'query': '[:find ?e ?a ?v :where [?e ?a ?v]]', 'history': true, 'with': [%s]}"
                    .formatted(text)));
        probes.add(new Probe(parts[0], GuardedClaims.data(text)));
      } else if (!line.startsWith("#")) {
        probes.add(new Probe(parts[0], text));
      }
    }
    return probes;
  }

  private static String reply(GuardedClaims claims, String caller, Probe probe) {
    String text = GuardedClaims.withIds(probe.text()).replace('\'', '"');
    Answer answer =
        PATHS.get(probe.path()).has("get")
            ? claims.as(caller).get(probe.path() + "?" + text)
            : claims.as(caller).send("POST", probe.path(), text.getBytes(StandardCharsets.UTF_8));
    return answer.status()
        + answer
            .text()
            .replaceAll("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z|\\p{XDigit}{8}-[\\p{XDigit}-]{27}", "");
  }
}
