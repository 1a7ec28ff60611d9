package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileImportTest {
  private static final String KEYS = "[:find ?k :where [_ :db/txKey ?k]]";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path home;

  @Test
  void theKeyIsTheOnlyIdentityOfTransactionsThatHaveNone() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      assertThat(varve.run("import", file("keyed", "AB"), file("march", "abc")).err())
          .contains("march.jsonl, line 1", "--key NAME", "saved nothing");
      assertThat(varve.ok("import", "march.jsonl", "--key", "march").out()).contains("t = 3");
      assertThat(varve.ok("import", file("copy", "abcd"), "--key", "march").out())
          .contains("imported 1 ", "t = 4", "3 were saved before");
      Files.writeString(home.resolve("march.edn"), "[{:db/doc \"a\"}]");
      for (String changed : List.of("march.edn", file("edited", "axcde"))) {
        assertThat(varve.run("import", changed, "--key", "march").err())
            .contains("has changed", "saved nothing");
      }
      assertThat(varve.ok("import", "march.jsonl", "--key", "april").out()).contains("t = 7");

      assertThat(varve.ok("import", "keyed.jsonl", file("more", "ABC")).out())
          .contains("imported 3 ", "t = 10");
      assertThat(varve.run("import", file("inserted", "ADB")).err()).contains("--any-order");
      assertThat(varve.ok("import", "inserted.jsonl", "--any-order").out()).contains("t = 11");

      assertThat(varve.run("import", file("bad", "gh\"i"), "--key", "bad").err())
          .contains("line 3", "saved nothing");
      assertThat(varve.ok("import", file("bad", "ghi"), "--key", "bad").out())
          .contains("imported 3 ", "t = 14");

      List<Process> together = new ArrayList<>();
      for (String name : List.of("one", "other")) {
        together.add(varve.builder("import", file(name, "w".repeat(3000)), "--key", "w").start());
      }
      assertThat(together.get(0).waitFor() + together.get(1).waitFor()).isZero();
      assertThat(piped(varve, "[{:db/doc \"e\"}]", "--key", "e", "--format", "edn"))
          .contains("t = 3015");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void anOrderedPipeIsCheckedFirstIfAnythingElseIsSaved() throws Exception {
    Shell varve = new Shell(home);
    String plain = "[{\"db/doc\": \"a\"}]\n";
    String keyed = "{\"key\": \"Z\", \"data\": []}\n";
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      assertThat(piped(varve, plain + "[", "--key", "k")).contains("1 to 1 are saved");
      assertThat(piped(varve, plain + keyed + "[", "--key", "k")).contains("1 to 2 are saved");
      assertThat(piped(varve, plain + "[", "--key", "l")).contains("saved nothing");
      assertThat(piped(varve, plain.repeat(72_000) + keyed, "--key", "l"))
          .contains("this is not saved", "saved nothing");
      assertThat(piped(varve, plain + "[{\"no/such\": 1}]", "--key", "l"))
          .contains("line 2", "1 to 1 are saved");
      assertThat(piped(varve, plain.repeat(3), "--key", "l")).contains("imported 2 ", "t = 5");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void inAnyOrderAPipeIsSavedAsItArrives() throws Exception {
    Shell varve = new Shell(home);
    varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
    Process importing =
        varve
            .builder("import", "--key", "k", "--any-order", "-")
            .redirectInput(Redirect.PIPE)
            .start();
    try (Writer pipe = importing.outputWriter()) {
      // The second write ends inside a transaction.
      for (String text :
          List.of("[{\"db/doc\": \"1\"}]", "\n[{\"db/doc\": \"2\"}]\n[{\"db", "/doc\": \"3\"}]")) {
        String before = varve.ok("query", KEYS).at("result").toString();
        pipe.append(text).flush();
        long startNs = System.nanoTime();
        while (varve.ok("query", KEYS).at("result").toString().equals(before)) {
          assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(PATIENCE);
        }
      }
      pipe.append("\n[{\"no/such\": 1}]").flush();
      assertThat(importing.waitFor(PATIENCE)).as("it ends while the pipe is open").isTrue();
      assertThat(importing.errorReader().lines()).anyMatch(l -> l.contains("1 to 3 are saved"));
    } finally {
      importing.destroy();
      varve.run("down");
    }
  }

  @Test
  void aRestoredDatabaseKnowsTheImportsThatItsBackupHolds() throws Exception {
    Shell varve = new Shell(home);
    String hundreds = "xyz".repeat(100);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      varve.ok("import", file("march", "ab"), "--key", "march");
      varve.ok("import", file("long", hundreds), file("mixed", "cdMN"), "--key", "two");
      varve.ok("backup", "--to", "backup");
      varve.ok("import", file("lost", "ef"), "--key", "lost");
      varve.ok("down");
      Files.move(home.resolve("db"), home.resolve("parent"));
      varve.ok("restore", "--from", "backup", "--port", "0", "--storage", "1");
      varve.ok("up", "--transactors", "1", "--peers", "1");
      assertThat(varve.run("import", "lost.jsonl").err()).contains("lost-history", "VARVE_DB");
      varve.name(new ClusterDir(home.resolve("db")).cluster().database());

      assertThat(varve.run("import", file("march", "qq"), "--key", "march").err())
          .contains("other data");
      assertThat(varve.ok("import", file("copy", hundreds + "cdMN"), "--key", "two").out())
          .contains("imported 0 ");
      assertThat(varve.ok("import", file("march", "abg"), "--key", "march").out())
          .contains("imported 1 ");
      assertThat(varve.ok("import", "lost.jsonl", "--key", "lost").out())
          .contains("imported 2 ", "t = 309");
    } finally {
      varve.run("down");
    }
  }

  /** Returns all that the command says. */
  private static String piped(Shell varve, String text, String... options) throws IOException {
    ProcessBuilder command = varve.builder("import", "-");
    command.command().addAll(List.of(options));
    Process importing = command.redirectInput(Redirect.PIPE).redirectErrorStream(true).start();
    try (Writer pipe = importing.outputWriter()) {
      pipe.write(text);
    }
    return importing.inputReader().readAllAsString();
  }

  /** A capital is a transaction with that key, and a small letter one with none. */
  private String file(String name, String letters) throws IOException {
    Files.writeString(
        home.resolve(name + ".jsonl"),
        letters
            .chars()
            .mapToObj(c ->
                "{%s\"data\": [{\"db/doc\": \"%c\"}]}\n"
                    .formatted(Character.isUpperCase(c) ? "\"key\": \"%c\", ".formatted(c) : "", c))
            .collect(Collectors.joining()));
    return name + ".jsonl";
  }
}
