package dev.varve.cli;

import static dev.varve.cli.SealFixtureTest.MASTER;
import static dev.varve.cli.SealFixtureTest.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.seal.Erasures;
import dev.varve.seal.Seal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds the next fixture of sealed values. It is no part of the build: run it by name. */
class SealFixtureMaker {
  @Test
  void add(@TempDir Path dir) throws Exception {
    Path fixture = SealFixtureTest.ALL.resolve("%02d".formatted(SealFixtureTest.all().size() + 1));
    try (Postgres postgres = new Postgres();
        Connection varve = Embedded.open(dir.resolve("db"))) {
      Seal seal = new Seal(varve, postgres.source("varve"), MASTER);
      Erasures erasures = seal.erasures();
      erasures.init(Duration.ZERO);
      varve.transact(SealedStores.SCHEMA);
      for (String name : SealFixtureTest.NAMES) {
        varve.transact(SealedStores.party(seal, person(name), name));
      }
      erasures.erase(person("Destroyed"), "R-1", "u-1");
      erasures.sweep();
      erasures.init(Duration.ofDays(100_000));
      erasures.erase(person("Disabled"), "R-2", "u-1");
      erasures.erase(person("Reprieved"), "R-3", "u-1");
      erasures.cancel(person("Reprieved"), "R-3", "u-1");
      erasures.hold(person("Held"), "M-1", "u-2");
      erasures.hold(person("Held"), "M-2", "u-2");
      erasures.lift(person("Held"), "M-1", "u-2");
      postgres.dump(Files.createDirectories(fixture).resolve("keys.dump"));
      // The dump lacks this step, so only its signature in Varve can bring it back.
      erasures.hold(person("Held later"), "M-3", "u-2");
    }
    String backup = fixture.resolve("backup").toAbsolutePath().toString();
    new Shell(dir).ok("backup", "--to", backup);
    Files.deleteIfExists(fixture.resolve("backup/lock"));
    assertThat(SealFixtureTest.all()).endsWith(fixture);
  }
}
