package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
}
