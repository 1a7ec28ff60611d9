package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import dev.varve.api.Query;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that has memory for only a part of its rows gives what the whole query does. */
class StreamedQueryTest {
  private static final String ROWS =
      " :in [?a ...] [?b ...] :where [(* ?a 1000) ?m] [(+ ?m ?b) ?n] [(str \"a long name \" ?n) ?s] ";
  private static final List<Long> NUMBERS = LongStream.range(0, 300).boxed().toList();

  private static Claims claims;

  @BeforeAll
  static void load(@TempDir Path directory) {
    claims = new Claims(directory);
  }

  @AfterAll
  static void close() {
    claims.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s ?b |",
        "?s ?b | :order-by [?b :desc] :offset 45000 :limit 40000",
        "[?s ...] | :offset 89999",
        "?s . | :offset 89000",
        "[?s ?n] | :offset 89000",
        "?s . | :offset 90000"
      })
  void everyFormOfAnswerIsTheSame(String form) {
    Query query = Query.of("[:find " + form.replace("|", ROWS) + "]", NUMBERS, NUMBERS);
    Database db = claims.varve.db();
    assertThat(db.stream(query.withMaxBytes(4 << 20)).value()).isEqualTo(db.query(query).value());
  }
}
