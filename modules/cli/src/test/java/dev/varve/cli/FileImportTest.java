package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Import;
import dev.varve.audit.ImportMarks;
import dev.varve.runtime.Host;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  void aFileThatMayHaveBeenImportedNeedsAKey() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      varve.ok("import", file("march", "abc"), file("keyed", "AB"));
      assertThat(varve.ok("import", "march.jsonl").out()).contains("imported 0 ");
      Files.createDirectory(home.resolve("next"));
      for (String copy :
          List.of("copy:abc", "start:a", "end:zc", "next/march:abcd", "march:abcd")) {
        Shell.Result refused = varve.run("import", file(copy.split(":", 2)));
        assertThat(refused.status()).as(copy).isOne();
        assertThat(refused.err()).as(copy).contains("nothing was saved", "give --key march.jsonl");
      }
      assertThat(varve.ok("import", "march.jsonl", "--key", "march.jsonl").out())
          .contains("imported 1 ", "t = 6");
      assertThat(varve.ok("import", file("april", "ef"), file("keyed-more", "ABC")).out())
          .containsSubsequence("imported 2 ", "imported 1 ", "t = 9");
      assertThat(varve.run("import", file("inserted", "ADB")).err()).contains("--any-order");
      assertThat(varve.ok("import", "copy.jsonl", "--key", "again").out()).contains("t = 12");
      assertThat(varve.run("import", "/dev/stdin").err()).contains("give --key");

      assertThat(varve.run("import", file("bad", "gh\"i")).err()).contains("1 to 2 are saved");
      assertThat(varve.run("import", file("bad", "ghe")).err()).contains("imported as april.jsonl");
      assertThat(varve.ok("import", file("bad", "ghi")).out()).contains("imported 1 ", "t = 15");

      // A run was killed before it had saved anything, and the file went in under another name.
      ClusterDir dir = new ClusterDir(home.resolve("db"));
      varve.ok("import", file("killed", "mn"), "--key", "meanwhile");
      try (Host admin = dir.admin()) {
        ImportMarks marks = new ImportMarks(admin, dir.cluster());
        long origin = Objects.requireNonNull(marks.find("meanwhile")).origin();
        marks.put(new ImportMarks.Entry("killed.jsonl", Import.Mark.START, origin));
      }
      assertThat(varve.run("import", "killed.jsonl").err()).contains("imported as meanwhile");

      List<Process> together = new ArrayList<>();
      for (String name : List.of("one", "other")) {
        together.add(varve.builder("import", file(name, "w".repeat(3000))).start());
      }
      assertThat(together.get(0).waitFor() + together.get(1).waitFor())
          .as("one is refused")
          .isOne();

      Path elsewhere =
          Files.createDirectories(home.resolve("elsewhere/db/credentials")).getParent();
      for (String name : List.of("cluster.json", "credentials/admin.pem")) {
        Files.copy(dir.root().resolve(name), elsewhere.resolve(name));
      }
      String here = file("here", "v".repeat(3000));
      String there = home.resolve(file("there", "v".repeat(3000))).toString();
      Process one = varve.builder("import", here).start();
      Shell.Result other = new Shell(elsewhere.getParent()).run("import", there);
      assertThat(one.waitFor() + other.status()).as("so is one from another copy").isOne();
      assertThat(other.err() + one.errorReader().lines().toList()).contains("was imported as");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void aPipeIsSavedAsItArrives() throws Exception {
    Shell varve = new Shell(home);
    varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
    Process importing =
        varve.builder("import", "--key", "k", "-").redirectInput(Redirect.PIPE).start();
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
  void aRestoredDatabaseKnowsTheFilesThatItsBackupHolds() throws Exception {
    Shell varve = new Shell(home);
    String hundreds = "xyz".repeat(100);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      varve.ok("import", file("march", "ab"), file("mixed", "McNd"), file("long", hundreds));
      varve.ok("backup", "--to", "backup");
      varve.ok("import", file("lost", "ef"));
      varve.ok("down");
      Files.move(home.resolve("db"), home.resolve("parent"));
      varve.ok("restore", "--from", "backup", "--port", "0", "--storage", "1");
      varve.ok("up", "--transactors", "1", "--peers", "1");
      assertThat(varve.run("import", "lost.jsonl").err()).contains("lost-history", "VARVE_DB");
      varve.name(new ClusterDir(home.resolve("db")).cluster().database());

      assertThat(varve.run("import", file("march", "qq")).err()).contains("other data");
      for (String copied : List.of("march:ab", "mixed:McNd", "long:" + hundreds)) {
        String[] parts = copied.split(":", 2);
        assertThat(varve.run("import", file("copy", parts[1])).err())
            .contains("imported as " + parts[0] + ".jsonl");
      }
      assertThat(varve.ok("import", file("march", "abg"), "--key", "march.jsonl").out())
          .contains("imported 1 ");
      assertThat(varve.ok("import", "lost.jsonl").out()).contains("imported 2 ", "t = 309");
    } finally {
      varve.run("down");
    }
  }

  private String file(String[] nameAndLetters) throws IOException {
    return file(nameAndLetters[0], nameAndLetters[1]);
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
