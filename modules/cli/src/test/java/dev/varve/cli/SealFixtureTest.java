package dev.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.seal.Erasures;
import dev.varve.seal.Opened.Clear;
import dev.varve.seal.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens what earlier releases sealed. If this fails, fix the reader: fixtures are only added. */
class SealFixtureTest {
  static final Path ALL = Path.of("src/test/sealed");
  static final byte[] MASTER = "A fixture's key.".repeat(4).getBytes(UTF_8);
  static final List<String> NAMES =
      List.of("Zoë 屋根", "Destroyed", "Disabled", "Reprieved", "Held", "Held later");

  static List<Path> all() throws IOException {
    try (Stream<Path> fixtures = Files.list(ALL)) {
      return fixtures.sorted().toList();
    }
  }

  static UUID person(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  @ParameterizedTest
  @MethodSource("all")
  void valuesOpenAndAreFoundAndEveryStepStands(Path fixture, @TempDir Path dir) throws Exception {
    UUID identity = Embedded.restore(fixture.resolve("backup"), dir.resolve("db")).id();
    try (Postgres postgres = new Postgres();
        Connection varve = Embedded.open(dir.resolve("db"), identity)) {
      postgres.load(fixture.resolve("keys.dump"));
      Seal seal = new Seal(varve, postgres.source("varve"), MASTER);
      assertThat(NAMES.stream().map(name -> SealedStores.name(seal, varve.db(), person(name))))
          .hasToString("[Zoë 屋根, [erased], [erased], Reprieved, Held, Held later]");
      assertThat(NAMES.stream().map(name -> seal.find(varve.db(), "party/name", name).size()))
          .containsExactly(1, 0, 0, 1, 1, 1);
      assertThat(varve.db().pull("[*]", List.of("party/person", person("Held"))))
          .containsValue(seal.seal(person("Held"), "party/name", "Held"));

      Erasures erasures = seal.erasures();
      assertThat(erasures.sweep()).as("the grace is not over").isZero();
      assertThat(NAMES.stream().map(name -> erasures.status(person(name))))
          .map(standing -> standing.state() + " " + standing.holds())
          .containsExactly(
              "LIVE []", "DESTROYED []", "DISABLED []", "LIVE []", "LIVE [M-2]", "LIVE [M-3]");
      assertThat(SealTest.actions(varve, person("Held"))).containsExactly("HOLD", "HOLD", "LIFT");
      erasures.cancel(person("Disabled"), "R-2", "u-1");
      assertThat(SealedStores.name(seal, varve.db(), person("Disabled")))
          .isEqualTo(new Clear("Disabled"));
    }
  }
}
