package dev.varve.index.run.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.read.RunOpener;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.simhost.SimDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two runs, each with one filter that is large enough for a file. */
final class FilterFilesTest {
  private static final int CLAIMS = 4000;
  private static final RunConfig CONFIG =
      RunConfig.defaults().withPreloadedFilters().withFilterFiles(1000);

  private final History history = new History();
  private final Shelf shelf = new Shelf(1, CONFIG);
  private final SimDisk disk = shelf.world.disk(shelf.host.name());
  private final int number = history.define(ValueType.STRING, false);

  FilterFilesTest() {
    history.add(number, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY);
    history.commit();
    for (int i = 1; i <= CLAIMS; i++) {
      history.add(Ids.of(i, 0), number, "C-" + i);
      if (i % (CLAIMS / 2) == 0) {
        history.commit();
        shelf.flush(history);
      }
    }
  }

  @Test
  void aNewRootWaitsForItsFilesAndTheyTakeNoHeap() {
    RunOpener opener = shelf.opener(CONFIG);
    shelf.host.await(opener.open(List.of()));
    assertFiltered(shelf.host.await(opener.open(shelf.runs)));
    assertThat(disk.files()).hasSize(2);
    assertThat(shelf.host.metrics().values().get("run_filter_bytes")).isLessThan(1000);
  }

  @Test
  void aProcessThatStartsAgainHasThemWithItsFirstRoot() {
    settled(shelf.open(CONFIG));
    assertFiltered(shelf.open(CONFIG));
  }

  @Test
  void aDamagedFileHidesNoValueAndIsCopiedAgain() {
    settled(shelf.open(CONFIG));
    disk.files()
        .forEach((path, size) -> {
          for (int position = 0; position < size; position += 11) {
            disk.flipByte(path, position);
          }
        });
    Runs runs = shelf.open(CONFIG);
    assertThat(passing(runs, "C-")).isEqualTo(CLAIMS);
    assertThat(passing(runs, "D-")).isEqualTo(CLAIMS);
    assertFiltered(settled(runs));
  }

  @Test
  void theFilesOfMergedRunsAreDeletedEvenAcrossARestart() {
    RunOpener opener = shelf.opener(CONFIG);
    settled(shelf.host.await(opener.open(shelf.runs)));
    shelf.merge(0, 2, history.schema);
    shelf.host.await(opener.open(shelf.runs));
    assertFiltered(settled(shelf.host.await(opener.open(shelf.runs))));
    Set<String> before = disk.files().keySet();
    assertThat(before).hasSize(1);

    shelf.merge(0, 1, history.schema);
    assertFiltered(settled(shelf.open(CONFIG)));
    assertThat(disk.files().keySet()).hasSize(1).doesNotContainAnyElementsOf(before);
  }

  @Test
  void withAFullDiskTheyAreKeptInTheHeap() {
    disk.capacity(100);
    RunOpener opener = shelf.opener(CONFIG);
    settled(shelf.host.await(opener.open(shelf.runs)));
    assertFiltered(shelf.host.await(opener.open(shelf.runs)));
    assertThat(disk.files()).isEmpty();
  }

  @Test
  void aFileThatCannotBeReadHidesNoValueAndGivesWayToTheHeap(@TempDir Path folder)
      throws IOException {
    try (DirectoryDisk real = DirectoryDisk.forWriting(folder)) {
      Host host =
          (Host)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Host.class},
                  (_, method, arguments) ->
                      method.getName().equals("disk")
                          ? real
                          : method.invoke(shelf.host, arguments));
      RunOpener opener = new RunOpener(host, shelf.store, CONFIG);
      Runs runs = settled(shelf.host.await(opener.open(shelf.runs)));
      assertThat(real.list("filters")).hasSize(2);
      for (String name : real.list("filters")) {
        real.create("filters/" + name).close();
      }
      assertThat(passing(runs, "C-")).isEqualTo(CLAIMS);
      assertThat(passing(runs, "D-")).isEqualTo(CLAIMS);
      // A probe stops at the first run that may hold a value, so each root finds out one file.
      assertThat(passing(settled(shelf.host.await(opener.open(shelf.runs))), "C-"))
          .isEqualTo(CLAIMS);
      assertFiltered(settled(shelf.host.await(opener.open(shelf.runs))));
    }
  }

  @Test
  void aRootDoesNotWaitForADiskThatHangs() {
    RunOpener opener = shelf.opener(CONFIG);
    shelf.host.await(opener.open(List.of()));
    disk.slow(100_000_000);
    CompletableFuture<Runs> opening = opener.open(shelf.runs);
    shelf.world.runFor(Duration.ofSeconds(3));
    assertThat(opening).isCompleted();
    assertThat(passing(opening.join(), "C-")).isEqualTo(CLAIMS);
  }

  private Runs settled(Runs runs) {
    shelf.world.runFor(Duration.ofSeconds(1));
    return runs;
  }

  private void assertFiltered(Runs runs) {
    assertThat(passing(runs, "C-")).isEqualTo(CLAIMS);
    assertThat(passing(runs, "D-")).isLessThan(CLAIMS / 100);
  }

  private long passing(Runs runs, String prefix) {
    return IntStream.rangeClosed(1, CLAIMS)
        .filter(i -> runs.mayHoldValue(number, prefix + i, 0, Long.MAX_VALUE))
        .count();
  }
}
