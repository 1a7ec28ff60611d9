package dev.varve.datomic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.model.text.Edn;
import dev.varve.node.Embedded;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays {@code golden-past.txt}, and asks each of its reads again after all that follows. */
class GoldenPastTest {
  private static final Path GOLDEN = Path.of("src/test/resources/golden-past.txt");
  private static final Path ACTUAL = Path.of("target/golden-past.txt");

  private record Read(long t, List<Object> request, List<String> answer) {}

  @Test
  void aPastAnswerNeverChanges(@TempDir Path directory) throws IOException {
    List<Read> reads = new ArrayList<>();
    List<String> transcript = new ArrayList<>();
    try (Connection varve =
        Embedded.open(directory, NodeConfig.defaults().withIndexAfter(10), PeerConfig.defaults())) {
      long t = 0;
      for (String line : Files.readAllLines(GOLDEN)) {
        if (!line.startsWith(" ")) {
          transcript.add(line);
        }
        List<Object> request = line.startsWith(">") ? Edn.parseAll(line.substring(1)) : List.of();
        if (line.startsWith("> transact")) {
          t = varve.transact((List<?>) request.get(1)).t();
          transcript.add("  t = " + t);
          askAgain(varve.db(Basis.NEWEST.atLeast(t)), reads);
        } else if (!request.isEmpty()) {
          boolean dated = line.startsWith("> as-of");
          Database db =
              dated ? varve.db().asOf((Long) request.get(1)) : varve.db(Basis.NEWEST.atLeast(t));
          request = request.subList(dated ? 2 : 0, request.size());
          reads.add(new Read(db.t(), request, answer(db, request)));
          reads.getLast().answer().forEach(row -> transcript.add("  " + row));
        }
      }
    }
    Files.write(ACTUAL, transcript);
    assertThat(ACTUAL)
        .usingCharset(StandardCharsets.UTF_8)
        .hasSameTextualContentAs(GOLDEN, StandardCharsets.UTF_8);

    try (Connection reopened = Embedded.open(directory)) {
      askAgain(reopened.db(), reads);
    }
  }

  private static void askAgain(Database now, List<Read> reads) {
    for (Read read : reads) {
      assertThat(answer(now.asOf(read.t()), read.request()))
          .as("%s as of %d, asked at %d", Edn.print(read.request()), read.t(), now.t())
          .isEqualTo(read.answer());
    }
  }

  private static List<String> answer(Database db, List<Object> request) {
    Object first = request.get(1);
    Object[] rest = request.subList(2, request.size()).toArray();
    return switch (request.getFirst().toString()) {
      case "pull" -> List.of(Edn.print(db.pull(first, rest[0])));
      case "query" -> List.of(Edn.print(db.query(Edn.print(first), rest)));
      case "query-history" -> List.of(Edn.print(db.history().query(Edn.print(first), rest)));
      case "history" ->
          db.history(HistoryRequest.of(first).withComponents()).changes().stream()
              .map(change -> Edn.print(Answers.row(change.fact())))
              .toList();
      default -> throw new IllegalArgumentException("unknown request " + request);
    };
  }
}
