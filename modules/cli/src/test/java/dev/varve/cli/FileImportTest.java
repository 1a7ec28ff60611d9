package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileImportTest {
  @TempDir Path home;

  @Test
  void aRenamedFileIsNotSavedAgainUnlessItIsGivenAKey() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1");
      varve.ok("import", file("march", "ab"), file("keyed", "AB"));
      assertThat(varve.run("import", file("copy", "ab")).err()).contains("imported as march.jsonl");
      assertThat(varve.run("import", file("more", "abc")).err())
          .contains("imported as march.jsonl");
      assertThat(varve.ok("import", "more.jsonl", "--key", "march.jsonl").out())
          .contains("imported 1 ", "t = 5");
      assertThat(varve.ok("import", file("april", "ad"), file("keyed-more", "ABC")).out())
          .containsSubsequence("imported 2 ", "imported 1 ", "t = 8");
      assertThat(varve.run("import", file("inserted", "ADB")).err()).contains("--any-order");
      assertThat(varve.ok("import", file("again", "abc"), "--key", "again").out())
          .contains("t = 11");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void aRestoredDatabaseKnowsTheFilesThatItsBackupHolds() throws Exception {
    Shell varve = new Shell(home);
    String hundreds = "xyz".repeat(100);
    try {
      varve.ok("up", "--port", "0", "--storage", "1");
      varve.ok("import", file("march", "ab"), file("mixed", "McNd"), file("long", hundreds));
      assertThat(varve.run("import", file("cut", hundreds.substring(0, 280) + "e")).err())
          .contains("imported as long.jsonl");
      varve.ok("backup", "--to", "backup");
      varve.ok("import", file("lost", "ef"));
      varve.ok("down");
      Files.move(home.resolve("db"), home.resolve("parent"));
      varve.ok("restore", "--from", "backup", "--port", "0", "--storage", "1");
      varve.ok("up");

      assertThat(varve.run("import", file("march", "zz")).err()).contains("other data");
      for (String copied : List.of("march:ab", "mixed:McNd", "long:" + hundreds)) {
        String name = copied.substring(0, copied.indexOf(':'));
        assertThat(varve.run("import", file("copy", copied.substring(name.length() + 1))).err())
            .contains("imported as " + name + ".jsonl");
      }
      assertThat(varve.ok("import", file("march", "abg"), file("found", "ef")).out())
          .containsSubsequence("imported 1 ", "imported 2 ", "t = 309");
    } finally {
      varve.run("down");
    }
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
