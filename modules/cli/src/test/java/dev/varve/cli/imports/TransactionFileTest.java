package dev.varve.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.DataFile;
import dev.varve.model.text.Edn;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionFileTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.json     | UTF-8  | [{"a/b": "é]\\""}]                        | 1 [{"a/b" "é]\\""}]
          a.json     | UTF-8  | \uFEFF[]                                  | 1 []
          a.jsonl    | UTF-8  | \uFEFF[1]~\uFEFF[2]                       | 1 [1]; 2 [2]
          a.edn      | UTF-16 | [1]~\uFEFF[2]                             | 1 [1]; 2 [2]
          a.jsonl.gz | UTF-8  | {"data": []}~~[["db/add"]]~               | 1 []; 3 [["db/add"]]
          a.JSON     | UTF-16 | [~{"key": "é", "data": []},~[{"a": 1}]~]  | 2 []; 3 [{"a" 1}]
          a.json     | UTF-8  | [[], [[]]] [{"database": 1}]              | 1 []; 1 [[]]; 1 [{"database" 1}]
          a.edn      | UTF-8  | ; ]~#_ #:x{:y [1]}~([#:a{:b 1} ;)~] #_[]) | 3 [{:a/b 1}]
          a.edn      | UTF-8  | [[:db/add]]~[{:data [{:a/b 1}]}]          | 1 [[:db/add]]; 2 [{:a/b 1}]
          a.edn      | UTF-8  | [{:a 1}];[]~#_ #_ [] 1 [];~               | 1 [{:a 1}]; 2 []
          a.edn      | UTF-8  | {:data [[:db/add]]}                       | 1 [[:db/add]]
          """)
  void findsEachTransactionAndItsLine(String name, Charset charset, String text, String found)
      throws IOException {
    assertThat(String.join("; ", read(name, charset, text))).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.json | UTF-8      | ~                       | the file is empty
          a.json | ISO-8859-1 | ["é"]                   | not valid UTF-8
          a.json | UTF-8      | []~~  [1 2]             | JSON at line 3, column 6
          a.edn  | UTF-8      | []~[~{:a/b}]            | EDN at line 3, column 1
          a.json | UTF-8      | ~[{"data": []},         | ends inside the list that starts on line 2
          a.json | UTF-8      | [] ]                    | JSON at line 1, column 4
          a.json | UTF-8      | {"data": [], "usr": ""} | unexpected field "usr"
          a.json | UTF-8      | {"data": [], "key": 1}  | the key must be a string
          a.json | UTF-8      | [];[]                   | line 1 has ";"
          a.json | UTF-8      | [~[[]],~#_[[]]]         | line 3 has "#_"
          a      | UTF-8      | [{"a": 1}];[{"a": 2}]   | line 1 has ";"
          a      | UTF-8      | [["a", 1],];[["a", 2],] | JSON at line 1, column 11
          a.edn  | UTF-8      | []~#_[{:a 1}~[{:a 2}]   | after the #_ on line 2
          a      | UTF-8      | [["a", 1]; ["a", 2]~]   | give --format edn
          a      | UTF-8      | [{:a 1}]                | give --format edn
          a      | UTF-8      | [{"a":true,}]           | JSON at line 1
          a.json | UTF-8      | [1, \uFEFF2]            | byte order mark
          a.edn  | UTF-8      | []~\u001B[0m[]          | colour code
          a.edn  | UTF-8      | [{:a/b\u00A01 2}]       | U+00A0
          a.edn  | UTF-8      | [] #_                   | after the #_ on line 1
          a.edn  | UTF-8      | ^:meta [{:a 1}]         | ^ belongs only in a hint
          a.json | UTF-8      | {"a/b": 1}              | a transaction is a list of operations
          """)
  void namesWhatIsWrong(String name, Charset charset, String text, String message) {
    assertThatThrownBy(() -> read(name, charset, text)).hasMessageContaining(message);
  }

  @Test
  void aWholeFileOfJsonLosesNothingAfterASemicolonEither() throws IOException {
    Path path = Files.writeString(dir.resolve("a.txt"), "; Two\n[[\"a;\", 1]]; [[\"a\", 2]]");
    DataFile file = new DataFile(path.toString());
    assertThatThrownBy(file::transactions).hasMessageContaining("give --format edn");
    Files.writeString(path, "[[\"a\\\";\", 1]] [[:a 2]] ; Two");
    assertThat(new DataFile(file.name(), Format.EDN).transactions()).hasSize(2);
  }

  @Test
  void aCommentOfAnyLengthOrScriptMayOpenTheFirstTransaction() throws IOException {
    for (String comment : List.of(";; Åland~", ";" + "x".repeat(700_000) + "~", "#_ :old~")) {
      assertThat(read("a.edn", StandardCharsets.UTF_8, "[[" + comment + "{:a 1}] [{:a 2}]]"))
          .containsExactly("1 [{:a 1}]", "2 [{:a 2}]");
      assertThat(read("a.edn", StandardCharsets.UTF_8, "[{" + comment + ":data []}]"))
          .containsExactly("1 []");
      assertThat(read("a.edn", StandardCharsets.UTF_8, "[[" + comment + ":db/add]]"))
          .containsExactly("1 [[:db/add]]");
    }
  }

  @Test
  void readsPastItsBuffer() throws IOException {
    String large = "[\"" + "x".repeat(700_000) + "\"]";
    List<String> found = read("a.json", StandardCharsets.UTF_8, "[1]~".repeat(100_000) + large);
    assertThat(found).hasSize(100_001).endsWith("100000 [1]", "100001 " + large);
  }

  /** Takes ~ for the end of a line. */
  private List<String> read(String name, Charset charset, String text) throws IOException {
    Path path = dir.resolve(name);
    try (OutputStream plain = Files.newOutputStream(path);
        OutputStream out = name.endsWith(".gz") ? new GZIPOutputStream(plain) : plain) {
      out.write(text.replace("~", "\r\n").getBytes(charset));
    }
    List<String> found = new ArrayList<>();
    try (ImportInput input = ImportInput.checked(new DataFile(path.toString()))) {
      new TransactionFile(input, null, false)
          .forEachRemaining(item ->
              found.add(
                  item.place(0).replaceAll(".*, line (\\d+) .*", "$1 ")
                      + Edn.print(item.request().data())));
    }
    return found;
  }
}
