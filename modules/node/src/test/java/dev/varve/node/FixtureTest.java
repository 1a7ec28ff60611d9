package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.audit.verify.Verifier;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.Viewer;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what earlier releases wrote. If this fails, fix the reader: fixtures are only added. */
class FixtureTest {
  @ParameterizedTest
  @MethodSource("dev.varve.node.Fixture#all")
  void theDatabaseIsSoundGivesItsAnswersAndTakesWrites(Path fixture, @TempDir Path dir)
      throws IOException {
    Path database = dir.resolve("database");
    Fixture.copy(fixture.resolve("database"), database);
    Checkpoint checkpoint = checkpoint(fixture);
    Verifier.Report report =
        Fixture.stopped(database, source -> Verifier.verify(source, List.of(checkpoint), _ -> {}));
    assertThat(report.problems()).isEmpty();
    assertThat(report.runs()).isGreaterThan(2);
    assertThat(report.t()).isEqualTo(checkpoint.size()).isGreaterThan(report.indexedT());
    assertThat(report.database().forks()).hasSize(1);
    checkAnswers(fixture, database);
  }

  @ParameterizedTest
  @MethodSource("dev.varve.node.Fixture#all")
  void theBackupRestores(Path fixture, @TempDir Path dir) throws IOException {
    assertThat(Embedded.restore(fixture.resolve("backup"), dir.resolve("restored")).forks())
        .hasSize(2);
    checkAnswers(fixture, dir.resolve("restored"));
  }

  @ParameterizedTest
  @MethodSource("dev.varve.node.Fixture#all")
  void theExportChecks(Path fixture) throws IOException {
    PublicKey key =
        PublicKey.parse(Files.readString(fixture.resolve("database").resolve(KeyFiles.PUBLIC)));
    Export export = Export.fromJson(Files.readAllBytes(fixture.resolve("export.json")));
    assertThat(export.checkpoint()).isEqualTo(checkpoint(fixture));
    assertThat(
            export.checkTransactions(key).changes().stream()
                .map(change -> Edn.print(change.fact().v())))
        .contains("\"C-1\"", "1250.50M", "[1 nil]", "-9223372036854775808");
  }

  @ParameterizedTest
  @ValueSource(strings = {"01", "02"})
  void anOldExportIsProvedWholeOnlyByANewOne(String name, @TempDir Path dir) throws IOException {
    Path fixture = Path.of("src/test/fixtures", name);
    PublicKey key =
        PublicKey.parse(Files.readString(fixture.resolve("database").resolve(KeyFiles.PUBLIC)));
    Export old = Export.fromJson(Files.readAllBytes(fixture.resolve("export.json")));
    assertThatThrownBy(() -> old.check(key)).hasMessageContaining("none was left out");

    Embedded.restore(fixture.resolve("backup"), dir.resolve("db"));
    PublicKey newKey =
        PublicKey.parse(Files.readString(dir.resolve("db").resolve(KeyFiles.PUBLIC)));
    Export newer;
    try (Connection varve = Fixture.openByName(dir.resolve("db"))) {
      varve.transact("[{:claim/number \"C-1\" :is/long 77}]");
      newer =
          varve.export(Basis.NEWEST, ExportRequest.history(old.entity()).since(old.checkpoint()));
    }
    Export.Proven proven = old.checkAgainst(key, newer, newKey);
    assertThat(proven.complete()).isTrue();

    long last = proven.changes().getLast().fact().t();
    List<Export.Inclusion> rest =
        old.transactions().stream().filter(one -> one.frame().t() != last).toList();
    Export cut = new Export(old.checkpoint(), old.entity(), rest, null, null);
    assertThat(cut.checkTransactions(key).complete()).isFalse();
    assertThatThrownBy(() -> cut.checkAgainst(key, newer, newKey))
        .hasMessageContaining("transaction " + last + " changed the entity, and was left out");
    assertThatThrownBy(() -> cut.checkAgainst(key, old, key)).hasMessageContaining("left out");
  }

  @ParameterizedTest
  @MethodSource("dev.varve.node.Fixture#all")
  void anOldBackupIsBroughtUpToDate(Path fixture, @TempDir Path dir) throws IOException {
    Fixture.copy(fixture.resolve("backup"), dir.resolve("backup"));
    Fixture.backUp(fixture.resolve("database"), dir.resolve("backup"));
    assertThat(dir.resolve("backup/manifest")).doesNotExist();

    Embedded.restore(dir.resolve("backup"), dir.resolve("db"));
    checkAnswers(fixture, dir.resolve("db"));
  }

  private static void checkAnswers(Path fixture, Path database) throws IOException {
    long t = checkpoint(fixture).size();
    try (Connection varve = Fixture.openByName(database)) {
      assertThat(Fixture.answers(varve, t))
          .isEqualTo(Files.readAllLines(fixture.resolve("answers.edn")));
      Set<ValueType> used = EnumSet.noneOf(ValueType.class);
      Schema schema = varve.db().schema();
      for (Change change : varve.db().history(HistoryRequest.of(Fixture.CLAIM)).changes()) {
        used.add(Objects.requireNonNull(schema.attribute(change.fact().a())).type());
      }
      assertThat(used).hasSizeGreaterThanOrEqualTo(15);
      assertThat(varve.transact("[{:claim/number \"C-1\" :is/long 1}]").t()).isEqualTo(t + 1);

      varve.transact("[[:db/enableConstraints]]");
      assertThatThrownBy(() -> varve.transact("[[:db/add :is/long :db.attr/max 0]]"))
          .hasMessageContaining("breaks :db.attr/max");
      varve.transact("[[:db/add :is/long :db.attr/requires :claim/number]]");
      assertThatThrownBy(() -> varve.transact("[{:is/long 2}]"))
          .hasMessageContaining("breaks :db.attr/requires");
      varve.transact("[[:db/enableRights]]");
      varve.transact("[[:db/setPolicy [{:group \"clerks\" :read [:claim/number]}]]]");
      assertThat(varve.as(Viewer.of("cy", "clerks")).db().asOf(t).pull("[*]", Fixture.CLAIM))
          .containsOnlyKeys(Keyword.of("db/id"), Keyword.of("claim/number"));
    }
  }

  private static Checkpoint checkpoint(Path fixture) throws IOException {
    return Checkpoint.parse(Files.readString(fixture.resolve("checkpoint")));
  }
}
