package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code varve check} makes of a kept checkpoint for which it was given no key. */
class KeptCheckpointTest {
  private static final Path FIXTURE = Path.of("../node/src/test/fixtures/05").toAbsolutePath();

  @TempDir private Path home;

  @Test
  void aChangedOriginIsRefused() throws Exception {
    Shell.Result result = check(kept -> kept.replaceFirst("varve/", "varve/0"));
    assertThat(result.status()).isOne();
    assertThat(result.err()).contains("corrupt", "no signature of its origin");
  }

  @Test
  void itSaysWhenItCannotCheckTheSignature() throws Exception {
    Shell.Result anothers = check(kept -> kept.replace("varve/", "varve/0"));
    assertThat(anothers.status()).isZero();
    assertThat(anothers.err()).contains("The signature in kept is not checked");

    Shell.Result own = check(kept -> kept);
    assertThat(own.status()).isZero();
    assertThat(own.err()).doesNotContain("not checked");
  }

  private Shell.Result check(UnaryOperator<String> change) throws Exception {
    Files.writeString(
        home.resolve("kept"), change.apply(Files.readString(FIXTURE.resolve("checkpoint"))));
    return new Shell(home)
        .run(
            "check",
            FIXTURE.resolve("export.json").toString(),
            "--key=" + FIXTURE.resolve("database/checkpoint.pub"),
            "--checkpoint=kept");
  }
}
