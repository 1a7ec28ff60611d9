package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Provenance;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java interface, as an application meets it. */
class EmbeddedTest {
  private static final List<Object> CLAIM = List.of("claim/number", "C-1");

  @TempDir Path directory;
  private Connection varve;
  private TxResult opened;
  private TxResult closed;

  @BeforeEach
  void openAndCloseAClaim() {
    varve = Embedded.open(directory);
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
         {:db/ident :claim/status :db/valueType :db.type/keyword :db/cardinality :db.cardinality/one :db/index true}
         {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
         {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]\
        """);
    opened =
        varve.transact(
            List.of(
                Map.of(
                    "db/id",
                    "c",
                    "claim/number",
                    "C-1",
                    "claim/status",
                    "open",
                    "claim/notes",
                    List.of(Map.of("note/body", "Hail")))));
    closed =
        varve.transact(
            TxRequest.of(List.of(List.of("db/cas", CLAIM, "claim/status", "open", "closed")))
                .withKey("close-1")
                .withUser("adjuster-7")
                .withReason("paid"));
  }

  @AfterEach
  void close() {
    varve.close();
  }

  @Test
  void aFolderThatHasLostItsEmptyFileKeepsItsSigningKey() throws IOException {
    varve.close();
    String key = Files.readString(directory.resolve(KeyFiles.SECRET));
    Files.delete(directory.resolve("created"));
    varve = Embedded.open(directory);
    assertThat(varve.db().t()).isEqualTo(closed.t());
    assertThat(directory.resolve(KeyFiles.SECRET)).hasContent(key);
  }

  @Test
  void aCloseOnAnInterruptedThreadGivesTheFolderUp() {
    Thread.currentThread().interrupt();
    varve.close();
    assertThat(Thread.interrupted()).isTrue();
    varve = Embedded.open(directory);
    assertThat(varve.db().t()).isEqualTo(closed.t());
  }

  @Test
  void theNewestBasisIncludesItsOwnImport() {
    for (int i = 0; i < 20; i++) {
      TxRequest request = TxRequest.of(List.of(Map.of("claim/number", "I-" + i)));
      Import job = Import.of("job-" + i, List.<ImportItem>of(() -> request));
      long savedT = varve.importAll(job).t();
      assertThat(varve.db().t()).isEqualTo(savedT);
    }
  }

  @Test
  void pullsNowAndInThePast() {
    assertThat(status(varve.db())).isEqualTo(":closed");
    assertThat(status(varve.db().asOf(opened.t()))).isEqualTo(":open");
    assertThat(status(varve.db(Basis.NEWEST.asOf(closed.instant().minusNanos(1)))))
        .isEqualTo(":open");
    assertThat(varve.db().asOf(closed.instant()).t()).isEqualTo(3);
    assertThat(varve.db().asOf(1).pull("[*]", CLAIM)).isNull();
    assertThat(varve.db().asOf(Instant.EPOCH).pull("[*]", CLAIM)).isNull();
  }

  @Test
  void aValueNeverChanges() {
    Database before = varve.db();
    varve.transact("[[:db/add [:claim/number \"C-1\"] :claim/status :reopened]]");
    assertThat(status(before)).isEqualTo(":closed");
    assertThat(status(varve.db())).isEqualTo(":reopened");
  }

  @Test
  void aBasisAheadIsWaitedForAndNeverClamped() {
    Basis brief = Basis.NEWEST.within(Duration.ofMillis(50));
    assertThatThrownBy(() -> varve.db(brief.asOf(4)))
        .hasMessage("transaction 4 has not been reached: this peer is at 3");
    assertThatThrownBy(() -> varve.db(brief.atLeast(4).asOf(2)))
        .hasMessageStartingWith("transaction 4 has not been reached");
    assertThatThrownBy(() -> varve.db(brief.asOf(closed.instant().plusSeconds(3600))))
        .hasMessageContaining("is not settled yet");
    assertThatThrownBy(() -> varve.db(brief.of(UUID.randomUUID())))
        .hasMessageContaining("and this is " + varve.info().id());
    assertThat(varve.db(Basis.NEWEST.asOf(Instant.now()).within(Duration.ofSeconds(30))).t())
        .isEqualTo(3);
  }

  @Test
  void navigatesEntities() {
    Entity claim = varve.db().entity(CLAIM);
    Entity note = (Entity) ((List<?>) claim.get("claim/notes")).getFirst();
    assertThat(claim.id()).isEqualTo(opened.tempids().get("c"));
    assertThat(note.get("note/body")).isEqualTo("Hail");
    assertThat(note.get("claim/_notes")).isEqualTo(claim);
    assertThat(note.attributes()).containsExactly(Keyword.of("note/body"));
    assertThat(varve.db().entity(":claim/status").get("db/valueType"))
        .isEqualTo(Keyword.of("db.type/keyword"));
  }

  @Test
  void readsIndexes() {
    Database db = varve.db();
    assertThat(rows(db.datoms(Index.EAVT, CLAIM, "claim/status"))).containsExactly("+:closed@3");
    assertThat(rows(db.datoms(Index.AVET, "claim/status", "open"))).isEmpty();
    assertThat(rows(db.history().datoms(Index.AEVT, "claim/status")))
        .containsExactly("+:open@2", "-:open@3", "+:closed@3");
    assertThat(rows(db.history().datoms(Index.AVET, "claim/status", "open", CLAIM, 3)))
        .containsExactly("-:open@3");
    assertThat(rows(db.since(2).datoms(Index.EAVT, CLAIM))).containsExactly("+:closed@3");
    assertThat(rows(db.indexRange("claim/number", "C-1", "C-2"))).containsExactly("+C-1@2");
    assertThat(rows(db.indexRange("claim/number", null, "C-1"))).isEmpty();
    assertThat(db.datoms(Index.VAET, opened.tempids().get("c") + 1))
        .extracting(Fact::e)
        .containsExactly(opened.tempids().get("c"));
  }

  @Test
  void historySaysWhoChangedWhatAndItsCursorKeepsItsBasis() {
    HistoryRequest request = HistoryRequest.of(CLAIM).only("claim/status");
    HistoryRequest.Page first = varve.db().history(request.page(2, null));
    varve.transact(List.of(List.of("db/add", CLAIM, "claim/status", "reopened")));
    HistoryRequest.Page second = varve.db().history(request.page(2, first.next()));
    assertThat(rows(first.changes().stream().map(Change::fact).toList()))
        .containsExactly("+:open@2", "-:open@3");
    assertThat(rows(second.changes().stream().map(Change::fact).toList()))
        .containsExactly("+:closed@3");
    assertThat(second.next()).isNull();
    assertThat(second.changes().getFirst().provenance())
        .isEqualTo(new Provenance(closed.instant(), "embedded", "adjuster-7", "paid"));
  }

  @Test
  void aRetractedClaimStillHasAHistoryAndADiff() {
    varve.transact(List.of(List.of("db/retractEntity", CLAIM)));
    assertThat(varve.db().history(HistoryRequest.of(CLAIM).withComponents().from(4)).changes())
        .hasSize(4)
        .noneMatch(change -> change.fact().added());
    assertThat(varve.db().diff(CLAIM, varve.db().asOf(3))).hasSize(4);
    assertThat(varve.db().diff(List.of("claim/number", "C-2"), varve.db().asOf(1))).isEmpty();
  }

  @Test
  void aSubscriptionResumesFromAnyTransaction() throws InterruptedException {
    BlockingQueue<Long> heard = new LinkedBlockingQueue<>();
    Subscription subscription = varve.subscribe(1, transaction -> heard.add(transaction.t()));
    varve.transact(List.of());
    assertThat(List.of(heard.take(), heard.take(), heard.take())).containsExactly(2L, 3L, 4L);
    subscription.close();
    assertThat(subscription.ended().join()).isEqualTo(4);
  }

  @Test
  void closingASubscriptionWaitsForAListenerThatIsAtWork() throws InterruptedException {
    BlockingQueue<String> steps = new LinkedBlockingQueue<>();
    Subscription subscription =
        varve.subscribe(
            1,
            _ -> {
              steps.add("began");
              steps.add(
                  new CompletableFuture<String>()
                      .completeOnTimeout("handled", 300, TimeUnit.MILLISECONDS)
                      .join());
            });
    assertThat(steps.take()).isEqualTo("began");

    subscription.close();

    List<String> atClose = List.copyOf(steps);
    subscription.ended().join();
    assertThat(atClose).endsWith("handled").containsExactlyElementsOf(steps);
  }

  @Test
  void reopensWithTheSameIdentityLogAndKeys() {
    UUID id = varve.info().id();
    assertThatThrownBy(() -> Embedded.open(directory)).hasMessageContaining("already open");
    varve.close();
    varve = Embedded.open(directory);
    assertThat(varve.info().id()).isEqualTo(id);
    assertThat(varve.log(2, Long.MAX_VALUE)).extracting(Transaction::t).containsExactly(2L, 3L);
    assertThat(
            varve.transact(
                TxRequest.of(List.of(List.of("db/cas", CLAIM, "claim/status", "open", "closed")))
                    .withKey("close-1")
                    .withUser("adjuster-7")
                    .withReason("paid")))
        .isEqualTo(closed);
  }

  private static String status(Database db) {
    return db.pull("[:claim/status]", CLAIM).get(Keyword.of("claim/status")).toString();
  }

  private static List<String> rows(Iterable<Fact> facts) {
    return StreamSupport.stream(facts.spliterator(), false)
        .map(fact -> (fact.added() ? "+" : "-") + fact.v() + "@" + fact.t())
        .toList();
  }
}
