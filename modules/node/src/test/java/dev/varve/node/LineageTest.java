package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Bookmark;
import dev.varve.api.Change;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.api.Transaction;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A number or a value that a read is given must belong to the value that it reads. */
class LineageTest {
  private static final List<Object> CLAIM = List.of("claim/number", "C-1");

  private Claims claims;
  private Database db;

  @BeforeEach
  void load(@TempDir Path directory) {
    claims = new Claims(directory);
    db = claims.varve.db();
  }

  @AfterEach
  void close() {
    claims.close();
  }

  @Test
  void aSpeculationsCursorServesOnlyValuesWithTheSameFacts() {
    Query numbers = Query.of("[:find [?n ...] :where [_ :claim/number ?n]]");
    TxRequest low = TxRequest.of(List.of(Map.of("claim/number", "A")));
    TxRequest high = TxRequest.of(List.of(Map.of("claim/number", "Z")));
    Query second = numbers.page(1, db.with(low).after().query(numbers.page(1, null)).next());

    assertThat(db.with(low).after().query(second).value()).isEqualTo(List.of("C-1"));
    assertThat(db.with(low).after().with(high).after().query(second).value())
        .isEqualTo(List.of("C-1"));
    assertThatThrownBy(() -> db.with(high).after().query(second))
        .hasMessageContaining("give it to that same value");
  }

  @Test
  void aBookmarkNeverNamesATransactionThatWasNotSaved() {
    Database tried = db.with(TxRequest.of(List.of(Map.of("claim/number", "A")))).after();
    Bookmark saved = claims.varve.bookmark(claims.varve.transact("[]").t());
    TxRequest guarded = TxRequest.of(List.of(List.of("db/unchangedSince", CLAIM, saved)));
    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> tried.asOf(saved), () -> tried.since(saved), () -> tried.with(guarded))) {
      assertThatThrownBy(read).hasMessageContaining("was not saved");
    }
    assertThat(tried.asOf(db.bookmark()).t()).isEqualTo(db.t());
    assertThat(tried.since(db.bookmark()).entity(List.of("claim/number", "A"))).isNotNull();
  }

  @Test
  void aSpeculationTakesAKeyAsAWriteWould() {
    TxRequest note = TxRequest.of(List.of(Map.of("db/doc", "paid"))).withKey("pay");
    TxResult saved = claims.varve.transact(note);
    Database.Speculation imagined = db.with(note);
    assertThat(imagined.after().t()).isEqualTo(db.t() + 1);

    Map.of(claims.varve.db(), saved, imagined.after(), imagined.result())
        .forEach((value, first) -> {
          assertThat(value.with(note)).isEqualTo(new Database.Speculation(value, first));
          assertThatThrownBy(() -> value.with(note.withReason("another")))
              .isInstanceOfSatisfying(
                  ConflictException.class,
                  e -> assertThat(e.detail().reason().label()).isEqualTo("key-reused"));
        });
  }

  @Test
  void theLogWaitsForBothItsEnds() {
    CompletableFuture<Iterable<Transaction>> upTo =
        CompletableFuture.supplyAsync(() -> claims.varve.log(3, 4), Thread::startVirtualThread);
    CompletableFuture<Iterable<Transaction>> after =
        CompletableFuture.supplyAsync(
            () -> claims.varve.log(5, Long.MAX_VALUE), Thread::startVirtualThread);
    assertThatThrownBy(() -> CompletableFuture.anyOf(upTo, after).get(100, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    claims.varve.transact("[]");

    assertThat(upTo.join()).extracting(Transaction::t).containsExactly(3L, 4L);
    assertThat(after.join()).isEmpty();
  }

  @Test
  void aValueRefusesANumberThatItsPeerHadNotReached() {
    assertRefused(ErrorCode.NOT_READY, () -> db.since(4));
    assertRefused(ErrorCode.NOT_READY, () -> db.since(claims.varve.bookmark(4)));
    assertRefused(ErrorCode.NOT_READY, () -> db.history(HistoryRequest.of(CLAIM).from(5)));
    assertRefused(ErrorCode.NOT_READY, () -> db.datoms(Index.EAVT, CLAIM, "claim/days", 0, 4));

    assertThat(db.history(HistoryRequest.of(CLAIM).from(4)).changes()).isEmpty();
    assertThat(db.asOf(2).since(3).datoms(Index.EAVT)).isEmpty();
    assertThat(withDays(db, 1).since(4).datoms(Index.EAVT)).isEmpty();
  }

  @Test
  void aDiffStartsOnlyInTheValuesOwnPast(@TempDir Path elsewhere) {
    Database one = withDays(db, 1);
    assertThat(withDays(one, 2).diff(CLAIM, one))
        .extracting(change -> change.fact().v())
        .containsExactly(1L, 2L);
    assertThat(one.diff(CLAIM, db)).hasSize(2);

    assertRefused(ErrorCode.INVALID, () -> withDays(db, 2).diff(CLAIM, one));
    assertRefused(ErrorCode.INVALID, () -> withDays(db.asOf(2), 2).diff(CLAIM, db));
    assertRefused(ErrorCode.INVALID, () -> db.diff(CLAIM, withDays(db.asOf(2), 2)));
    try (Claims other = new Claims(elsewhere)) {
      assertRefused(ErrorCode.INVALID, () -> db.diff(CLAIM, other.varve.db().asOf(2)));
      assertThat(db.entity(CLAIM)).isNotEqualTo(other.varve.db().entity(CLAIM));
    }
  }

  @Test
  void entitiesAreEqualOnlyInTheSameValue() {
    assertThat(db.entity(CLAIM))
        .isEqualTo(claims.varve.db().entity(CLAIM))
        .isNotEqualTo(db.since(2).entity(CLAIM));
    assertThat(withDays(db, 1).entity(CLAIM)).isNotEqualTo(withDays(db, 2).entity(CLAIM));
  }

  @Test
  void aDiffByALookupRefEndsAtItsLastHolder() {
    claims.varve.transact(List.of(List.of("db/retractEntity", CLAIM)));
    claims.varve.transact("[{:claim/number \"C-1\" :claim/days 9000}]");
    claims.varve.transact(List.of(List.of("db/add", CLAIM, "claim/number", "C-9")));

    assertThat(claims.varve.db().diff(CLAIM, db).stream().map(Change::fact))
        .filteredOn(fact -> fact.added())
        .extracting(fact -> fact.v())
        .containsExactly(9000L, "C-9");
  }

  private static Database withDays(Database before, long days) {
    return before.with(TxRequest.of(List.of(List.of("db/add", CLAIM, "claim/days", days)))).after();
  }

  private static void assertRefused(ErrorCode code, ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void aSinceViewShowsNothingEarlierByAnyWay() {
    Database recent = db.since(2);

    assertThat(recent.since(1).pull("[:claim/days]", CLAIM))
        .isEqualTo(recent.pull("[:claim/days]", CLAIM))
        .isNotEqualTo(db.since(1).pull("[:claim/days]", CLAIM));
    assertThat(recent.diff(CLAIM, db.asOf(1))).hasSize(2).isEqualTo(db.diff(CLAIM, db.asOf(2)));
    assertThat(db.asOf(2).since(3).diff(CLAIM, db.asOf(1))).isEmpty();
  }
}
