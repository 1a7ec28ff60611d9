package dev.varve.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataFileTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.json  | UTF-8    | [{"a/b": 1.50}]                        | [{"data" [{"a/b" 1.50M}]}]
          a.JSON  | UTF-16   | {"key": "é", "data": []}               | [{"key" "é", "data" []}]
          a.json  | UTF-8    | []                                     | [{"data" []}]
          a.jsonl | UTF-8    | {"data": []} [["db/add"]]              | [{"data" []} {"data" [["db/add"]]}]
          a.json  | UTF-8    | [{"data": []}, {"data": []}]           | [{"data" []} {"data" []}]
          a.edn   | UTF-16   | [[{:a/b 1}] [[:db/add]]]               | [{"data" [{:a/b 1}]} {"data" [[:db/add]]}]
          a.txt   | UTF-8    | {"data": [["db/add"]]}                 | [{"data" [["db/add"]]}]
          """)
  void findsTheTransactions(String name, Charset charset, String text, String found)
      throws IOException {
    assertThat(Edn.print(saved(name, charset, text).transactions())).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.json | UTF-8      | ''          | a.json: the file is empty
          a.json | ISO-8859-1 | ["é"]       | not valid UTF-8 at byte 2
          a.edn  | UTF-16LE   | []          | holds zero bytes
          a.json | UTF-8      | {"a/b": 1}  | a transaction is a list of operations
          a.edn  | UTF-8      | [{:a/b 1}   | line 1, column 1: this bracket is never closed
          a      | UTF-8      | [["a", 1, ]] | give --format edn
          a      | UTF-8      | [[:a 1]]    | give --format edn
          """)
  void namesWhatIsWrong(String name, Charset charset, String text, String message) {
    assertThatThrownBy(() -> saved(name, charset, text).transactions())
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"a\", ]", "[1,,2]", "[\"a\", 1 2]", "[1, 2]; [3]"})
  void anArgumentOfFaultyJsonIsNotReadAsEdn(String argument) {
    assertThatThrownBy(() -> DataFile.readArgument(argument)).hasMessageContaining("JSON");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"a,\" 1]", "[\"a\", 1]", "[:e, 1]", "[* {:a/b [:c]}]"})
  void anArgumentMayBeEither(String argument) {
    assertThat((List<?>) DataFile.readArgument(argument).getFirst()).hasSize(2);
  }

  private DataFile saved(String name, Charset charset, String text) throws IOException {
    return new DataFile(Files.writeString(dir.resolve(name), text, charset).toString());
  }
}
