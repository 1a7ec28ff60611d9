package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Query;
import dev.varve.api.Sender;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a Java application may do with a restored database, by the identity that it gives. */
class ForkedConnectionTest {
  private static final long FORK = 1;
  private static final String CODE = ":code/a";
  private static final String DOCS = "[:find ?doc :where [_ :db/doc ?doc]]";
  private static final TxRequest EMPTY = TxRequest.of(List.of());

  private static final List<Consumer<Database>> READS =
      List.of(
          Database::t,
          Database::schema,
          Database::bookmark,
          db -> db.pull("[*]", CODE),
          db -> db.pullMany("[*]", List.of(CODE, CODE)),
          db -> db.entity(CODE),
          db -> db.query(DOCS),
          db -> db.stream(Query.of(DOCS)).close(),
          db -> db.history().query(DOCS),
          db -> db.since(FORK).within(Duration.ofMinutes(1)).query(DOCS),
          db -> db.asOf(FORK).query("[:find ?e :in $ $other :where [$other ?e :db/doc]]", db),
          db -> db.datoms(Index.EAVT),
          db -> db.indexRange("db/ident", null, null),
          db -> db.history(HistoryRequest.of(CODE)),
          db -> db.diff(CODE, db.asOf(FORK)),
          db -> db.with(EMPTY).after().query(DOCS));

  private static final List<Consumer<Connection>> CALLS =
      List.of(
          varve -> varve.transact(EMPTY),
          varve -> varve.transactAsync(EMPTY).join(),
          varve -> varve.importAll(guarded("plain", FORK)),
          varve -> varve.bookmark(FORK + 1),
          varve -> varve.db().asOf(FORK + 1),
          varve -> varve.db(Basis.NEWEST.atLeast(FORK + 1)),
          varve -> varve.log(1, FORK + 1),
          varve -> varve.log(1, Long.MAX_VALUE),
          varve -> varve.subscribe(0, _ -> {}).close(),
          varve -> varve.checkpoint(Basis.NEWEST),
          varve -> varve.export(Basis.NEWEST, ExportRequest.history(CODE)));

  @TempDir static Path dir;
  private static UUID parent;
  private static UUID child;
  private static Instant shared;
  private static TxResult next;

  @BeforeAll
  static void restoreAndWrite() throws IOException {
    try (Connection varve = Embedded.open(dir.resolve("parent"))) {
      parent = varve.info().id();
      shared = varve.transact("[{:db/ident :code/a}]").instant();
    }
    Fixture.backUp(dir.resolve("parent"), dir.resolve("backup"));
    child = Embedded.restore(dir.resolve("backup"), dir.resolve("db")).id();
    try (Connection varve = Embedded.open(dir.resolve("db"), child)) {
      next = varve.transact("[{:db/doc \"after the fork\"}]");
    }
  }

  @Test
  void aDatabaseThatHasNeverForkedAsksForNothing() {
    try (Connection varve = Embedded.open(dir.resolve("parent"))) {
      READS.forEach(read -> read.accept(varve.db()));
      CALLS.forEach(call -> call.accept(varve));
    }
  }

  @Test
  void theSettingNamesItForEveryCall() {
    try (Connection varve = Embedded.open(dir.resolve("db"), child)) {
      READS.forEach(read -> read.accept(varve.db()));
      CALLS.forEach(call -> call.accept(varve));
    }
  }

  @Test
  void withoutItOnlyTheSharedPastIsRead() {
    try (Connection varve = Embedded.open(dir.resolve("db"))) {
      for (Consumer<Database> read : READS) {
        assertLost(() -> read.accept(varve.db()));
        read.accept(varve.db().asOf(FORK));
        read.accept(varve.db().asOf(shared));
      }
      CALLS.forEach(call -> assertLost(() -> call.accept(varve)));
      assertLost(() -> varve.db().asOf(next.instant()));
      assertThat(varve.log(1, FORK)).hasSize(1);
      assertThat(varve.checkpoint(Basis.NEWEST.asOf(FORK)).size()).isEqualTo(FORK);
    }
  }

  @Test
  void noBookmarkGivesTheIdentityToACallerThatHasNotNamedIt() {
    try (Connection varve = Embedded.open(dir.resolve("db"))) {
      for (Bookmark kept :
          List.of(
              varve.bookmark(FORK),
              varve.db().asOf(FORK).bookmark(),
              varve.log(FORK, FORK).iterator().next().bookmark())) {
        assertThat(kept).isEqualTo(new Bookmark(parent, FORK));
        assertLost(() -> varve.db(Basis.NEWEST.atLeast(kept)));
        assertLost(() -> varve.subscribe(kept, _ -> {}));
        assertLost(() -> varve.log(kept.database(), FORK, Long.MAX_VALUE));
      }
    }
  }

  @Test
  void aSingleCallMayNameIt() {
    try (Connection varve = Embedded.open(dir.resolve("db"))) {
      Bookmark own = Bookmark.parse(next.t() + "@" + child);
      READS.forEach(read -> read.accept(varve.db(Basis.NEWEST.atLeast(own))));
      assertThat(varve.db().asOf(own).bookmark()).isEqualTo(own);
      assertThat(firstAfter(varve, new Bookmark(child, FORK))).isEqualTo(own);
      assertThat(transactFor(varve, child).t()).isGreaterThan(next.t());
    }
  }

  @Test
  void theSettingDoesNotOverruleTheParentsIdentityInACall() {
    try (Connection varve = Embedded.open(dir.resolve("db"), child)) {
      Bookmark kept = new Bookmark(parent, FORK);
      Bookmark lost = new Bookmark(parent, FORK + 1);

      assertThat(firstAfter(varve, kept)).isEqualTo(varve.bookmark(FORK + 1));
      assertThat(varve.log(parent, FORK + 1, Long.MAX_VALUE)).isNotEmpty();
      varve.transact(guard(kept));
      varve.importAll(guarded("kept", kept));
      assertLost(() -> varve.transact(guard(lost)));
      assertLost(() -> varve.importAll(guarded("lost", lost)));
      assertLost(() -> transactFor(varve, parent));
      assertLost(() -> varve.subscribe(lost, _ -> {}));
      assertLost(() -> varve.db().asOf(lost));
      assertLost(() -> varve.db().since(lost));
      assertLost(() -> varve.db(Basis.NEWEST.of(parent)));
      assertLost(() -> varve.log(parent, 1, FORK + 1));
    }
  }

  @Test
  void aSettingThatNamesAnotherDatabaseFailsAtOnce() {
    assertLost(() -> Embedded.open(dir.resolve("db"), parent));
    assertThatThrownBy(() -> Embedded.open(dir.resolve("parent"), child))
        .hasMessageContaining("is for database " + child + ", and this is " + parent);
    assertThatThrownBy(() -> Embedded.open(dir.resolve("none"), child))
        .hasMessageContaining("does not hold database " + child);
    assertThat(dir.resolve("none")).doesNotExist();
  }

  private static TxResult transactFor(Connection varve, UUID database) {
    Sender sender = new Sender(null, null, database, Duration.ZERO);
    return varve.transactFor(sender, EMPTY, Duration.ofMinutes(1)).join();
  }

  private static TxRequest guard(Object since) {
    return TxRequest.of(List.of(List.of("db/unchangedSince", CODE, since)));
  }

  private static Import guarded(String name, Object since) {
    return Import.of(name, List.<ImportItem>of(() -> guard(since)));
  }

  private static Bookmark firstAfter(Connection varve, Bookmark after) {
    CompletableFuture<Transaction> first = new CompletableFuture<>();
    try (Subscription _ = varve.subscribe(after, first::complete)) {
      return first.join().bookmark();
    }
  }

  private static void assertLost(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
  }
}
