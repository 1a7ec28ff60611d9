package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.NOTES;
import static dev.varve.node.Office.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A policy puts no limit of its own on a record, and makes none stall. */
class LargeRecordsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private final Office office;

  LargeRecordsTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  @Test
  void aCrowdPullsALargeEntity() {
    office.setPolicy(
        RULES
            + "{:group \"adjusters\" :read [\"payment/*\"] :whereGroup [\"payment/claim\" \"claim/region\"]}");
    String text = "x".repeat(300_000);
    office.write(ADMIN, "[:db/add $north :note/body \"" + text + "\"]");
    Runnable pulls =
        () -> {
          for (int i = 0; i < 200; i++) {
            assertThat(office.varve.as(ANN).db().within(PATIENCE).pull("[*]", office.id("north")))
                .containsValue(text);
          }
        };
    CompletableFuture<?>[] crowd =
        Stream.generate(
                () -> CompletableFuture.runAsync(pulls, Thread.ofPlatform().daemon()::start))
            .limit(8)
            .toArray(CompletableFuture<?>[]::new);
    assertThat(CompletableFuture.allOf(crowd)).succeedsWithin(PATIENCE);
  }

  @Test
  void aPartIsSeenAtAnyDepthAndAmongAnyNumberOfOwners() {
    office.write(
        ADMIN,
        "{:db/id \"n0\" :note/body \"First\" :claim/_notes $north} {:db/id \"notice\" :note/body \"Notice\"}"
            + repeated(
                3000,
                n ->
                    "{:db/id \"n%d\" :note/body \"%1$d\" :note/_replies \"n%d\" :note/replies [\"notice\"]}"
                        .formatted(n + 1, n)));
    assertThat(office.varve.as(ANN).db().query(NOTES.within(PATIENCE)))
        .hasSize(3003)
        .contains("Notice");
  }

  @Test
  void pagesGoOnPastWhatAQueryCanHold() {
    office.write(
        ADMIN,
        "{:note/author \""
            + "x".repeat(100_000)
            + "\"}"
            + repeated(598, "{:claim/number \"N-%d\"}"::formatted));
    Query wide =
        Query.of("[:find ?n ?text :where [_ :claim/number ?n] [_ :note/author ?text]]")
            .within(PATIENCE);
    String cursor = null;
    for (int pages = 0; pages < 6; pages++) {
      QueryResult page = office.varve.as(ADMIN).db().query(wide.page(100, cursor));
      assertThat(((List<?>) page.value()).size()).isEqualTo(100);
      cursor = page.next();
    }
    assertThat(cursor).isNull();
  }

  private static String repeated(int count, IntFunction<String> operation) {
    return IntStream.range(0, count).mapToObj(operation).collect(Collectors.joining());
  }
}
