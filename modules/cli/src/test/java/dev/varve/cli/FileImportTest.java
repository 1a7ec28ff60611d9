package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.AutoCloseableSoftAssertions;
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

  @Test
  void keysThatOnlyLookLikeAnImportsHideNoFileFromARestoredDatabase() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1");
      varve.ok("import", file("march", "ab"));
      varve.ok("import", keyed("many", IntStream.range(0, 10_001).mapToObj(i -> i + "/12")));
      varve.ok("import", keyed("before", Stream.of("april.jsonl/1200000", "same.jsonl/1200000")));
      varve.ok("import", file("april", "cd"), file("may", "ef"));
      varve.ok("import", keyed("after", Stream.of("may.jsonl/12")));
      restore(varve);

      try (AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
        for (String copy : List.of("pushed:ab", "preceded:cd", "followed:ef", "same:cd")) {
          int colon = copy.indexOf(':');
          String path = file(copy.substring(0, colon), copy.substring(colon + 1));
          softly
              .assertThat(varve.run("import", path).err())
              .as(copy)
              .contains("starts like", "nothing was saved");
        }
      }
      assertThat(varve.ok("import", file("march", "abg"), file("new", "ah")).out())
          .containsSubsequence("imported 1 ", "imported 2 ", "t = 10013");
      assertThat(varve.ok("import", "pushed.jsonl", "--key", "again").out()).contains("t = 10015");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void aDatabaseThatHasHadTooManyImportsToTellACopyAsksForAKey() throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1");
      varve.ok("import", file("march", "ab"));
      varve.ok("import", keyed("many", IntStream.range(1, 60_000).mapToObj(i -> i + "/1")));
      restore(varve);

      // The list is just full, so the next import overflows it.
      assertThat(varve.run("import", file("copy", "ab")).err()).contains("under another name");
      varve.ok("import", file("april", "cd"));
      assertThat(varve.run("import", "copy.jsonl").err()).contains("too many imports", "--key");
      assertThat(varve.ok("import", "copy.jsonl", "--key", "march.jsonl").out())
          .contains("imported 0 ");
      assertThat(varve.ok("import", file("april", "cde"), file("keyed", "AB")).out())
          .containsSubsequence("imported 1 ", "imported 2 ", "t = 60006");
    } finally {
      varve.run("down");
    }
  }

  private void restore(Shell varve) throws Exception {
    varve.ok("backup", "--to", "backup");
    varve.ok("down");
    Files.move(home.resolve("db"), home.resolve("parent"));
    varve.ok("restore", "--from", "backup", "--port", "0", "--storage", "1");
    varve.ok("up");
  }

  private String keyed(String name, Stream<String> keys) throws IOException {
    Files.write(
        home.resolve(name + ".jsonl"),
        keys.map(key -> "{\"key\": \"%1$s\", \"data\": [{\"db/doc\": \"%1$s\"}]}".formatted(key))
            .toList());
    return name + ".jsonl";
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
