package dev.varve.transactor.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Disk;
import dev.varve.simhost.Parts;
import dev.varve.transactor.DistantSegments;
import dev.varve.transactor.Rig;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a transactor that has followed none of the log has loaded before its first request. */
class WarmUpTest {
  private static final int CLAIMS = 100;
  private static final String SWAP = "[:db/cas [:claim/number \"C%s\"] :claim/count %s %s]";

  @Test
  void aNewTransactorFetchesNothingForEntitiesThatWereWrittenBeforeItStarted() {
    Rig rig = written(false);
    Rig.Node fresh = rig.restart("b");
    awaitWarm(rig, fresh);
    rig.world.await(fresh.ask(TxProtocol.TAKE_OVER));

    long loads = fresh.figure("present_loads");
    for (int i = 0; i < CLAIMS; i++) {
      fresh.commit("again " + i, SWAP.formatted(i, 1, 2));
    }
    assertThat(fresh.figure("present_loads")).isEqualTo(loads);
    assertThat(rig.outcome(fresh.send("stale", SWAP.formatted(0, 1, 3)))).isEqualTo("cas");
  }

  @Test
  void aStandbyPlaysATransactionWhoseConstraintNeedsItsKey() {
    Rig rig = written(false);
    Rig.Node standby = rig.restart("b");
    awaitWarm(rig, standby);
    rig.a.commitAsAdmin("enable", "[:db/enableConstraints]");
    rig.a.commit(
        "define",
        "{:db/ident :note/key :db/valueType :uuid :db/cardinality :one :db/unique :identity}");
    rig.a.commitAsAdmin("declare", "{:db/id :claim/notes :db.attr/targetHas :note/key}");
    rig.run(1000);
    long before = standby.figure("transactor_understudied");

    rig.a.commit(
        "note",
        "{:claim/number \"C1\" :claim/notes [{:note/key #uuid \"%s\" :claim/text \"x\"}]}"
            .formatted(new UUID(1, 2)));
    rig.run(1000);
    assertThat(standby.figure("transactor_understudied")).isEqualTo(before + 1);
  }

  @Test
  void itFetchesFamiliesTogetherAndKeepsNoneOfTheirHistories() {
    Rig rig = written(false, TransactorConfig.forHeap(128 << 20));
    for (int i = 0; i < 1100; i++) {
      rig.a.commit("other " + i, "");
    }
    rig.run(5000);
    Rig.Node fresh = rig.restart("b");
    rig.world.runUntil(() -> fresh.host.metrics().values().containsKey("present_families"));
    rig.world.runUntil(() -> fresh.figure("present_families") == CLAIMS);

    assertThat(fresh.figure("db_fetched_keys")).isLessThan(CLAIMS / 4);
    assertThat(fresh.figure("run_fetches")).isLessThan(CLAIMS / 4);
  }

  /** These heaps have 24 and 48 MiB for current values. */
  @ParameterizedTest
  @CsvSource({"64, 24", "128, 48"})
  void withASmallHeapItLoadsFewFamiliesAtATime(int heapMib, int mostFamilies) {
    Rig rig = written(false, TransactorConfig.forHeap(heapMib << 20));
    for (int i = 0; i < 1100; i++) {
      rig.a.commit("other " + i, "");
    }
    rig.run(5000);
    DistantSegments storage = new DistantSegments(rig.peer, rig.segments);
    Rig.Node fresh = restartAndOpenRuns(rig, storage);

    for (long loaded = 0; loaded < CLAIMS; loaded = fresh.figure("present_loads")) {
      long before = loaded;
      rig.world.runUntil(() -> fresh.figure("present_loads") > before);
      assertThat(fresh.figure("present_loads") - before).isLessThanOrEqualTo(mostFamilies);
    }
    assertThat(storage.mostUnderWay).as("fetches at once").isEqualTo(1);
  }

  @Test
  void withASmallHeapItFetchesForOnePlayedTransactionAtATime() {
    Rig rig = written(false, TransactorConfig.forHeap(128 << 20));
    DistantSegments storage = new DistantSegments(rig.peer, rig.segments);
    Rig.Node fresh = restartAndOpenRuns(rig, storage);

    rig.world.runUntil(() -> fresh.figure("present_families") == CLAIMS);
    assertThat(storage.mostUnderWay).as("fetches at once").isEqualTo(1);
  }

  @Test
  void itWarmsUpDuringAnImportButSavesNoFileUntilThatEnds() {
    Rig rig = written(true, TransactorConfig.defaults().withDisk());
    Rig.Node fresh = rig.restart("b");
    awaitWarm(rig, fresh);
    rig.a.commit("imported", SWAP.formatted(0, 1, 2));
    rig.run(2000);
    assertThat(fresh.figure("present_families")).isEqualTo(CLAIMS);
    assertThat(files(fresh)).doesNotContain("present");

    rig.world.await(rig.a.ask(TxProtocol.GO_LIVE));
    rig.run(2000);
    assertThat(files(fresh)).contains("present");
  }

  @Test
  void aStandbyThatAnImportHasLeftBehindCatchesUpAndStaysWarm() {
    Rig rig = written(true);
    Rig.Node standby = rig.restart("b");
    awaitWarm(rig, standby);
    standby.host.pause();
    String text = "x".repeat(50_000);
    for (int i = 0; i < 400; i++) {
      rig.a.commit("long " + i, "{:claim/number \"L%s\" :claim/text \"%s\"}".formatted(i, text));
    }
    rig.run(5000);
    standby.host.resume();
    rig.run(2000);

    assertThat(standby.figure("t")).isEqualTo(rig.a.figure("t"));
    assertThat(standby.figure("feed_jumps")).isZero();
    assertThat(standby.figure("present_families")).isEqualTo(CLAIMS + 400);
  }

  @Test
  void aStandbyThatHasJumpedWarmsUpAgain() {
    TransactorConfig usual = TransactorConfig.defaults();
    // A follower jumps only if what it lacks would not fit its novelty.
    Rig rig =
        written(
            false, Parts.with(usual, "feed", usual.feed().forRelay(usual.feed().pace(), 16 << 20)));
    Rig.Node standby = rig.restart("b");
    awaitWarm(rig, standby);
    standby.host.pause();
    String text = "x".repeat(50_000);
    for (int i = 0; i < 1000; i++) {
      rig.a.commit("long " + i, "{:claim/number \"C0\" :claim/text \"%s%s\"}".formatted(i, text));
    }
    rig.run(5000);
    standby.host.resume();
    rig.world.runUntil(() -> standby.figure("feed_jumps") > 0, Duration.ofSeconds(5));
    assertThat(standby.figure("transactor_warm")).isZero();

    awaitWarm(rig, standby);
    assertThat(standby.figure("present_families")).isEqualTo(CLAIMS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void itTakesItsOwnFileOrAnothersAndCatchesUpFromTheLog(String name) {
    Rig rig = written(false, TransactorConfig.defaults().withDisk());
    rig.a.commit("new", "{:claim/number \"new\" :claim/count 5}");
    rig.run(5000);
    Rig.Node fresh = replace(rig, name);

    for (int i = 0; i < CLAIMS; i++) {
      fresh.commit("again " + i, SWAP.formatted(i, 1, 2));
    }
    fresh.commit("newer", "[:db/cas [:claim/number \"new\"] :claim/count 5 6]");
    assertThat(fresh.figure("present_families")).isEqualTo(CLAIMS + 1);
    // The first claim was made before anyone had read its count.
    assertThat(fresh.figure("present_loads")).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"a, 1", "a, 30", "b, 1", "b, 30"})
  void aFileOutlastsStorageThatIsStillStarting(String name, int seconds) {
    Rig rig = written(false, TransactorConfig.defaults().withDisk());
    if (name.equals("a")) {
      rig.a.host.kill();
    }
    DistantSegments storage = new DistantSegments(rig.peer, rig.segments);
    Rig.Node fresh = rig.restart(name, storage);
    rig.world.runUntil(() -> fresh.host.metrics().values().containsKey("present_loads"));
    storage.isDown = true;
    rig.run(1000L * seconds);
    assertThat(fresh.figure("transactor_warm")).isZero();

    storage.isDown = false;
    rig.run(500);
    assertThat(fresh.figure("transactor_warm")).isEqualTo(1);
    assertThat(fresh.figure("present_families")).isEqualTo(CLAIMS);
    assertThat(fresh.figure("present_loads")).isLessThanOrEqualTo(1);
  }

  @Test
  void aDamagedFileIsPassedOver() throws IOException {
    Rig rig = written(false, TransactorConfig.defaults().withDisk());
    try (Disk.OpenFile file = rig.a.host.disk().open("present")) {
      long at = file.size() / 2;
      file.write(at, new byte[] {(byte) ~file.read(at, 1)[0]}, 0, 1);
    }
    Rig.Node fresh = replace(rig, "a");

    assertThat(fresh.figure("present_loads")).isGreaterThanOrEqualTo(CLAIMS);
    fresh.commit("again", SWAP.formatted(0, 1, 2));
  }

  @Test
  void whatTheOtherNoLongerHasIsReadFromStorageWhenItIsNeeded() throws IOException {
    Rig rig = written(false, TransactorConfig.defaults().withDisk());
    for (String chunk : rig.a.host.disk().list("families")) {
      rig.a.host.disk().delete("families/" + chunk);
    }
    Rig.Node fresh = replace(rig, "b");

    assertThat(rig.outcome(fresh.send("stale", SWAP.formatted(1, 0, 3)))).isEqualTo("cas");
    for (int i = 0; i < CLAIMS; i++) {
      fresh.commit("again " + i, SWAP.formatted(i, 1, 2));
    }
    assertThat(fresh.figure("present_loads")).isPositive();
  }

  @Test
  void aWriterSavesNothingThatHasNotCommitted() {
    Rig rig = new Rig(1, false, TransactorConfig.defaults().withDisk());
    rig.startIndexer();
    rig.a.commit("open", "{:claim/number \"C0\" :claim/count 0}");
    rig.a.commit("count", SWAP.formatted(0, 0, 1));
    rig.a.link.calls.hold();
    rig.a.send("lost", SWAP.formatted(0, 1, 7));
    rig.run(1000);
    rig.a.host.kill();
    assertThat(files(rig.restart("a"))).contains("present.tmp").doesNotContain("present");
  }

  private static List<String> files(Rig.Node node) {
    try {
      return node.host.disk().list("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Rig.Node restartAndOpenRuns(Rig rig, DistantSegments storage) {
    Rig.Node fresh = rig.restart("b", storage);
    rig.world.runUntil(() -> fresh.host.metrics().values().containsKey("present_loads"));
    storage.mostUnderWay = 0;
    return fresh;
  }

  /** Starts a transactor afresh, and makes it the writer once it is warm. */
  private static Rig.Node replace(Rig rig, String name) {
    if (name.equals("a")) {
      rig.a.host.kill();
    }
    Rig.Node fresh = rig.restart(name);
    awaitWarm(rig, fresh);
    rig.world.await(fresh.ask(TxProtocol.TAKE_OVER));
    return fresh;
  }

  private static Rig written(boolean importing) {
    return written(importing, TransactorConfig.defaults());
  }

  /** Returns a rig whose claims are all indexed, and whose standby is dead. */
  private static Rig written(boolean importing, TransactorConfig config) {
    Rig rig = new Rig(1, importing, config);
    rig.b.host.kill();
    rig.startIndexer();
    for (int i = 0; i < CLAIMS; i++) {
      rig.a.commit("open " + i, "{:claim/number \"C%s\" :claim/count 0}".formatted(i));
      rig.a.commit("count " + i, SWAP.formatted(i, 0, 1));
    }
    rig.run(5000);
    return rig;
  }

  private static void awaitWarm(Rig rig, Rig.Node node) {
    rig.run(100);
    rig.world.runUntil(() -> node.figure("transactor_warm") == 1, Duration.ofSeconds(20));
  }
}
