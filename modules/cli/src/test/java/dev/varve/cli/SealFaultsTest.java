package dev.varve.cli;

import static dev.varve.cli.SealTest.fails;
import static dev.varve.model.ErrorCode.INVALID;
import static dev.varve.model.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Bytes;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.peer.Varve;
import dev.varve.seal.Clocked;
import dev.varve.seal.Erasures;
import dev.varve.seal.Opened;
import dev.varve.seal.Opened.Clear;
import dev.varve.seal.Opener;
import dev.varve.seal.Seal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.ds.PGSimpleDataSource;

/** What the manual promises while the key store's server, or the peer, is in trouble. */
class SealFaultsTest {
  private static final byte[] MASTER = SealFixtureTest.MASTER;
  private static final String WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  private Postgres postgres;
  private DataSource keys;
  private Connection varve;
  private Seal seal;
  private Erasures erasures;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    postgres = new Postgres();
    keys = postgres.source("varve");
    varve = Embedded.open(dir);
    varve.transact(SealedStores.SCHEMA);
    seal = new Seal(varve, keys, MASTER);
    erasures = seal.erasures();
    erasures.init(Duration.ZERO);
  }

  @AfterEach
  void stop() throws Exception {
    varve.close();
    postgres.close();
  }

  @Test
  void aCommitThatTheStandbyLacksFailsAndLeavesNoSessionBehind() throws Exception {
    postgres.admin("ALTER ROLE varve SET client_min_messages = error");
    postgres.addStandby();
    UUID early = add("Ann");
    postgres.killStandby();

    CompletableFuture<?> cancelled = elsewhere(() -> add("Bo"));
    postgres.await("SELECT pg_cancel_backend(pid) " + WAITING);
    fails(UNAVAILABLE, "may not be durable", () -> join(cancelled));

    fails(UNAVAILABLE, "key store failed", () -> add("Cy"));
    postgres.await("SELECT 1 WHERE NOT EXISTS (SELECT " + WAITING + ")");

    postgres.kill();
    postgres.start();
    assertThat(seal.find(varve.db(), "party/name", "Ann")).hasSize(1);
    postgres.failOver();
    assertThat(name(early)).isEqualTo(new Clear("Ann"));
  }

  /** Over TLS, the driver waits a second time while it closes a silent socket. */
  @Test
  void aCallEndsAtItsLimitWhateverTheDriverWaitsFor() {
    UUID ann = add("Ann");
    CountDownLatch ended = new CountDownLatch(1);
    DataSource silent =
        SealedStores.watched(
            DataSource.class,
            keys,
            (method, call) -> {
              if (method.equals("execute")) {
                ended.await();
              }
              return call.call();
            });
    assertThat(SealedStores.name(new Seal(varve, silent, MASTER), varve.db(), ann))
        .isEqualTo(new Opened.Unavailable("the key store failed: it did not answer within 5 s"));
    ended.countDown();
  }

  @Test
  void noSweepSucceedsBesideTheCopyThatACrashHasLeft() throws Exception {
    UUID ann = add("Ann");
    String table =
        "" + postgres.admin("SELECT tableoid::regclass::text FROM varve_seal.keys").getFirst();
    String beside =
        "SELECT u FROM (SELECT gen_random_uuid() u FROM generate_series(1, 9000)) s WHERE satisfies_hash_partition('varve_seal.keys'::regclass, 32, %s, u)"
            .formatted(table.replaceAll("\\D", ""));
    UUID bo = (UUID) postgres.admin(beside).getFirst();
    varve.transact(SealedStores.party(seal, bo, "Bo"));
    byte[] key = postgres.keyOf(bo);
    // This index holds a rewrite up once it has copied the table.
    postgres.admin(
        """
        CREATE FUNCTION public.slow(uuid) RETURNS int IMMUTABLE LANGUAGE sql AS $$
          SELECT 1 FROM pg_sleep(CASE WHEN current_query() ~ 'CLUSTER|VACUUM' THEN 600 ELSE 0 END) $$;
        CREATE INDEX ON %s (public.slow(subject))\
        """
            .formatted(table));
    erasures.erase(ann, "R-1", "u");
    CompletableFuture<?> crashed = elsewhere(erasures::sweep);
    postgres.await(
        "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'CLUSTER|VACUUM'");
    postgres.kill();
    fails(UNAVAILABLE, "key store failed", () -> join(crashed));
    postgres.start();
    postgres.admin("SET synchronous_commit = on; DROP FUNCTION public.slow CASCADE");

    erasures.erase(bo, "R-2", "u");
    postgres.admin("REVOKE EXECUTE ON FUNCTION " + Postgres.LISTERS + " FROM varve");
    postgres.admin(refusal().replaceAll(".*(GRANT)", "$1"));
    String refusal = refusal();
    assertThat(postgres.filesWith(key)).isNotEmpty();
    for (var file : Pattern.compile("base/\\S+").matcher(refusal).results().toList()) {
      Files.delete(postgres.data.resolve(file.group()));
    }
    assertThat(erasures.sweep()).isEqualTo(2);
    assertThat(postgres.filesWith(key)).isEmpty();
    assertThat(postgres.admin("SELECT count(*) FROM " + table)).containsExactly(2L);
  }

  @Test
  void aKeyLeavesLogFilesThatWereRecycled() throws Exception {
    UUID ann = add("Ann");
    byte[] key = recycleLogWithKeyOf(ann);
    erasures.erase(ann, "R-1", "u");
    assertThat(erasures.sweep()).isEqualTo(1);
    assertThat(postgres.filesWith(key)).isEmpty();
  }

  @Test
  void noSweepSucceedsWhileTheServerKeepsItsLog() throws Exception {
    postgres.admin("SELECT pg_create_physical_replication_slot('behind', true)::text");
    UUID ann = add("Ann");
    byte[] key = postgres.keyOf(ann);
    erasures.erase(ann, "R-1", "u");
    fails(UNAVAILABLE, "may still be in pg_wal", erasures::sweep);
    postgres.admin("SELECT pg_drop_replication_slot('behind')");
    assertThat(erasures.sweep()).isEqualTo(1);
    assertThat(postgres.filesWith(key)).isEmpty();
  }

  @Test
  void aSweepWaitsForTheFeedbackOfAStandby() throws Exception {
    postgres.addStandby("--hot-standby-feedback=on", "--wal-receiver-status-interval=6");
    postgres.await("SELECT 1 FROM pg_stat_replication WHERE backend_xmin IS NOT NULL");
    erasures.erase(add("Ann"), "R-1", "u");
    assertThat(erasures.sweep()).isEqualTo(1);
  }

  @Test
  void aRoleThatMayNotListFilesStillSweeps() throws Exception {
    postgres.admin("REVOKE EXECUTE ON FUNCTION " + Postgres.LISTERS + " FROM varve");
    UUID ann = add("Ann");
    byte[] key = postgres.keyOf(ann);
    erasures.erase(ann, "R-1", "u");
    assertThat(erasures.sweep()).isEqualTo(1);
    assertThat(postgres.filesWith(key)).isEmpty();
    postgres.set("wal_recycle", "on");
    fails(INVALID, "wal_recycle = off", erasures::sweep);
    postgres.set("wal_recycle", "off");
    fails(UNAVAILABLE, "GRANT EXECUTE", erasures::sweep);
    postgres.admin(refusal().replaceAll(".*(GRANT)", "$1"));
    assertThat(erasures.sweep()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "S122: a role that may not list files does not see those that were recycled",
      withExceptions = AssertionError.class)
  void noSweepWithoutTheGrantsSucceedsBesideFilesThatWereRecycled() throws Exception {
    postgres.admin("REVOKE EXECUTE ON FUNCTION " + Postgres.LISTERS + " FROM varve");
    UUID ann = add("Ann");
    byte[] key = recycleLogWithKeyOf(ann);
    erasures.erase(ann, "R-1", "u");
    fails(UNAVAILABLE, "GRANT EXECUTE", erasures::sweep);
    assertThat(postgres.filesWith(key)).isNotEmpty();
  }

  @Test
  void theFiveMinutesCountFromWhenThePeerWasLastCurrent() {
    UUID ann = add("Ann");
    AtomicReference<Duration> age = new AtomicReference<>(Duration.ofMinutes(4));
    Connection behind = SealedStores.aged(varve, age::get);
    AtomicLong nowNs = new AtomicLong();
    Seal cutOff = Clocked.seal(behind, keys, MASTER, nowNs::get);
    assertThat(SealedStores.name(cutOff, varve.db(), ann)).isEqualTo(new Clear("Ann"));
    age.set(Duration.ofMinutes(5));
    nowNs.set(Duration.ofMinutes(1).toNanos());
    assertThat(SealedStores.name(cutOff, varve.db(), ann)).isInstanceOf(Opened.Unavailable.class);
    fails(UNAVAILABLE, "behind", () -> cutOff.find(varve.db(), "party/name", "Ann"));
    fails(UNAVAILABLE, "behind", () -> cutOff.seal(ann, "party/name", "Ann"));
  }

  @Test
  void aStepThatOnlyTheKeyStoreTookIsNoRefusal() {
    UUID ann = add("Ann");
    Connection refusing =
        SealedStores.watched(
            Connection.class,
            varve,
            (method, call) -> {
              if (method.equals("transact")) {
                throw VarveException.invalid("it needs a date");
              }
              return call.call();
            });
    fails(
        UNAVAILABLE,
        "run this again",
        () -> new Seal(refusing, keys, MASTER).erasures().erase(ann, "R-1", "u"));
    erasures.erase(ann, "R-1", "u");
    assertThat(SealTest.actions(varve, ann)).containsExactly("ERASE");
  }

  @Test
  void aValueThatWasSealedBeforeARestoreAndSavedAfterItIsFoundAfterASweep() throws Exception {
    UUID ann = add("Ann");
    postgres.backUp();
    List<Object> late = SealedStores.party(seal, ann, "Anna");
    postgres.restore();
    add("Bo");
    varve.transact(late);
    erasures.sweep();
    assertThat(seal.find(varve.db(), "party/name", "Anna")).hasSize(1);
  }

  @Test
  void aLostValueStopsFindsOfItsLengthUntilItIsReplaced() throws Exception {
    postgres.backUp();
    UUID lost = add("Ann");
    postgres.restore();
    fails(
        UNAVAILABLE,
        "lost the key of " + lost,
        () -> seal.seal(lost, "party/address", "Elm Street"));
    fails(UNAVAILABLE, "lost the key of " + lost, () -> seal.find(varve.db(), "party/name", "Bo"));
    assertThat(seal.find(varve.db(), "party/name", "Bo".repeat(16))).isEmpty();
    UUID again = UUID.randomUUID();
    Bytes name = seal.seal(again, "party/name", "Ann");
    varve.transact(
        List.of(
            Map.of(
                "db/id",
                List.of("party/person", lost),
                "party/person",
                again,
                "party/name",
                name)));
    assertThat(seal.find(varve.db(), "party/name", "Ann")).hasSize(1);
  }

  @Test
  void aDamagedKeyStopsFindsOfItsValue() throws Exception {
    UUID ann = add("Ann");
    add("Ann");
    add("Bo");
    // A value that the store has yet to be compared with could be any text of its length.
    erasures.sweep();
    damageKeyOf(ann);
    fails(UNAVAILABLE, "lost the key of " + ann, () -> seal.find(varve.db(), "party/name", "Ann"));
    assertThat(seal.find(varve.db(), "party/name", "Bo")).hasSize(1);
    varve.transact(List.of(List.of("db/retractEntity", List.of("party/person", ann))));
    assertThat(seal.find(varve.db(), "party/name", "Ann")).hasSize(1);
  }

  @Test
  void aKeyThatIsDamagedBeforeASweepStopsFindsOfItsValueToo() throws Exception {
    UUID ann = add("Ann");
    add("Ann");
    damageKeyOf(ann);
    fails(UNAVAILABLE, "lost the key of " + ann, () -> seal.find(varve.db(), "party/name", "Ann"));
    assertThat(seal.find(varve.db(), "party/name", "Bo".repeat(16))).isEmpty();
    varve.transact(List.of(List.of("db/retractEntity", List.of("party/person", ann))));
    assertThat(seal.find(varve.db(), "party/name", "Ann")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "C440: nothing tells such a value from one that was sealed before a restore",
      withExceptions = VarveException.class)
  void aKeyThatIsDamagedBeforeASweepStopsNoFindOfAnotherText() throws Exception {
    UUID ann = add("Ann");
    add("Bo");
    damageKeyOf(ann);
    assertThat(seal.find(varve.db(), "party/name", "Bo")).hasSize(1);
  }

  private void damageKeyOf(UUID subject) throws Exception {
    postgres.admin(
        "UPDATE varve_seal.keys SET wrapped = set_bit(wrapped, 400, 1 - get_bit(wrapped, 400)) WHERE subject = '%s'"
            .formatted(subject));
  }

  @Test
  void documentsAreReadOnlyToCompareAndByOneProcess() {
    UUID ann = add("Ann");
    for (int i = 0; i < 6; i++) {
      varve.transact(List.of(Map.of("party/address", Bytes.copyOf(new byte[1_000_000]))));
    }
    AtomicInteger read = new AtomicInteger();
    Connection counted = countingDocuments(Connection.class, varve, read);
    new Seal(counted, keys, MASTER).seal(ann, "party/name", "Anna");
    assertThat(new Seal(counted, keys, MASTER).find(varve.db(), "party/name", "Ann")).hasSize(1);
    assertThat(read).hasValue(0);

    new Seal(counted, keys, MASTER).seal(UUID.randomUUID(), "party/name", "Bo");
    assertThat(read.getAndSet(0)).isPositive();
    new Seal(counted, keys, MASTER).seal(UUID.randomUUID(), "party/name", "Cy");
    assertThat(read).hasValue(0);
  }

  private static <T> T countingDocuments(Class<T> type, Object target, AtomicInteger read) {
    return SealedStores.watched(
        type,
        target,
        (method, call) -> {
          Object result = call.call();
          if (method.equals("datoms")) {
            for (Object fact : (Iterable<?>) call.call()) {
              if (((Fact) fact).v() instanceof Bytes bytes && bytes.length() == 1_000_000) {
                read.incrementAndGet();
              }
            }
          }
          return result instanceof Database
              ? countingDocuments(Database.class, result, read)
              : result;
        });
  }

  @Test
  void aLostValueStopsFindsThoughItsSubjectHasASecondKey() throws Exception {
    UUID ann = UUID.randomUUID();
    postgres.backUp();
    List<Object> late = SealedStores.party(seal, ann, "Ann");
    postgres.restore();
    seal.seal(ann, "party/address", "Elm Street");
    varve.transact(late);
    erasures.sweep();
    fails(UNAVAILABLE, "lost the key of " + ann, () -> seal.find(varve.db(), "party/name", "Ann"));
  }

  @Test
  void aCopyOnTheSameServerCountsAsARestore() throws Exception {
    UUID ann = add("Ann");
    postgres.admin("CREATE DATABASE earlier TEMPLATE postgres");
    varve.transact(SealedStores.party(seal, ann, "Anna"));
    UUID lost = add("Bo".repeat(16));
    PGSimpleDataSource copy = postgres.source("varve");
    copy.setDatabaseName("earlier");
    Seal restored = new Seal(varve, copy, MASTER);
    assertThat(restored.find(varve.db(), "party/name", "Anna")).hasSize(1);
    fails(UNAVAILABLE, "lost the key of " + lost, () -> restored.seal(lost, "party/name", "Bo"));
  }

  @Test
  void aValueThatWasSealedBeforeARestoreAndSavedAfterItIsFoundAtOnce() throws Exception {
    UUID ann = add("Ann");
    postgres.backUp();
    List<Object> late = SealedStores.party(seal, ann, "Anna");
    postgres.restore();
    erasures.sweep();
    varve.transact(late);
    assertThat(seal.find(varve.db(), "party/name", "Anna")).hasSize(1);
  }

  @Test
  void aLateValueIsFoundAmongMoreThanASearchLeavesUncompared() throws Exception {
    UUID ann = add("Ann");
    UUID lost = UUID.randomUUID();
    postgres.backUp();
    Bytes anna = seal.seal(ann, "party/name", "Anna");
    Bytes street = seal.seal(lost, "party/address", "Elm Street");
    postgres.restore();
    erasures.sweep();
    varve.transact(List.of(Map.of("party/address", street)));
    fails(UNAVAILABLE, "lost the key of " + lost, () -> seal.seal(lost, "party/name", "Bo"));
    for (int copies : List.of(1, 200, 2_500)) {
      int before = seal.find(varve.db(), "party/name", "Anna").size();
      varve.transact(Collections.nCopies(copies, Map.of("party/name", anna)));
      assertThat(seal.find(varve.db(), "party/name", "Anna")).hasSize(before + copies);
    }
  }

  @Test
  void stepsGoOnIfTheirAttributesWereRenamedBeforeTheUpgrade(@TempDir Path dir) throws Exception {
    postgres.admin("DROP SCHEMA varve_seal CASCADE");
    try (Connection earlier = Embedded.open(dir)) {
      earlier.transact(SealedStores.SCHEMA);
      earlier.transact("[{:db/ident :seal/user :db/valueType \"string\" :db/cardinality \"one\"}]");
      earlier.transact(List.of(Map.of("db/id", ":seal/user", "db/ident", "step/user")));
      Seal upgraded = new Seal(earlier, keys, MASTER);
      upgraded.erasures().init(Duration.ZERO);
      UUID ann = UUID.randomUUID();
      earlier.transact(SealedStores.party(upgraded, ann, "Ann"));
      upgraded.erasures().erase(ann, "R-1", "u");
      upgraded.erasures().erase(ann, "R-1", "u");
      assertThat(upgraded.erasures().sweep()).isEqualTo(1);
    }
  }

  @Test
  void aStepThatVarveRefusesStopsNoOtherErasure() throws Exception {
    UUID held = add("Ann");
    erasures.hold(held, "M-1", "u");
    varve.transact(List.of(List.of("db/retractEntity", anyStep())));
    varve.transact(List.of(List.of("db/enableConstraints")));
    varve.transact(
        List.of(Map.of("db/id", ":seal/reference", "db.attr/oneOf", List.of("R-1", "sweep"))));
    UUID bo = add("Bo");
    byte[] key = postgres.keyOf(bo);
    erasures.erase(bo, "R-1", "u");
    fails(UNAVAILABLE, "went on without " + held, erasures::sweep);
    assertThat(postgres.filesWith(key)).isEmpty();
  }

  private Object anyStep() {
    return varve.db().query("[:find ?step . :where [?step :seal/subject]]");
  }

  @Test
  void noSweepWithoutTheGrantsSucceedsWhileTheServerKeepsItsLog() throws Exception {
    postgres.admin("REVOKE EXECUTE ON FUNCTION " + Postgres.LISTERS + " FROM varve");
    postgres.admin("SELECT pg_create_physical_replication_slot('behind', true)::text");
    UUID ann = add("Ann");
    byte[] key = postgres.keyOf(ann);
    erasures.erase(ann, "R-1", "u");
    assertThat(refusal()).contains("the replication slot behind");

    postgres.admin("ALTER SYSTEM SET archive_mode = on");
    postgres.kill();
    postgres.start();
    postgres.admin("SELECT pg_drop_replication_slot('behind')::text");
    assertThat(refusal()).contains("the archive");
    assertThat(postgres.filesWith(key)).isNotEmpty();

    postgres.set("archive_command", "true");
    assertThat(erasures.sweep()).isEqualTo(1);
    assertThat(postgres.filesWith(key)).isEmpty();
  }

  /** An erased subject takes a key's place in the cache, and is far quicker to make. */
  @Test
  void aResultOfMorePeopleThanTheCacheHoldsTakesOneCall() throws Exception {
    List<UUID> people =
        postgres
            .admin(
                """
                INSERT INTO varve_seal.keys (subject, state, steps)
                SELECT u, 'DISABLED', ARRAY[u || E'\\n2020-01-01T00:00:00Z\\nERASE\\nR\\nu']
                FROM (SELECT gen_random_uuid() u FROM generate_series(1, 12000)) s RETURNING subject\
                """)
            .stream()
            .map(UUID.class::cast)
            .toList();
    byte[] sealed = seal.seal(UUID.randomUUID(), "party/name", "Ann").toArray();
    List<Bytes> values =
        people.stream()
            .map(it -> {
              ByteBuffer.wrap(sealed)
                  .putLong(4, it.getMostSignificantBits())
                  .putLong(12, it.getLeastSignificantBits());
              return Bytes.copyOf(sealed);
            })
            .toList();
    AtomicInteger calls = new AtomicInteger();
    DataSource counted =
        SealedStores.watched(
            DataSource.class,
            keys,
            (method, call) -> {
              calls.addAndGet(method.equals("getConnection") ? 1 : 0);
              return call.call();
            });
    Opener opener = new Seal(varve, counted, MASTER).opener(varve.db(), values);
    for (int i = 0; i < people.size(); i++) {
      assertThat(opener.open(people.get(i), "party/name", values.get(i)))
          .isEqualTo(new Opened.Erased());
      assertThat(calls).hasValue(1);
    }
  }

  @Test
  void aStepThatADatedImportWouldRefuseIsNotTaken(@TempDir Path dir) throws Exception {
    Shell shell = new Shell(dir);
    shell.ok(
        "up", "--importing", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
    postgres.admin("DROP SCHEMA varve_seal CASCADE");
    try (Connection importing = Varve.connect(dir.resolve("db"))) {
      importing.transact(SealedStores.SCHEMA);
      Seal dated = new Seal(importing, keys, MASTER);
      importing.transact(
          List.of(List.of("db/add", "db/tx", "db/txInstant", "2019-03-01T09:00:00Z")));
      dated.erasures().init(Duration.ZERO);
      UUID ann = UUID.randomUUID();
      Bytes name = dated.seal(ann, "party/name", "Ann");
      fails(INVALID, "was not taken", () -> dated.erasures().erase(ann, "R-1", "u"));
      assertThat(dated.erasures().sweep()).isZero();
      assertThat(dated.opener(importing.db(), name).open(ann, "party/name", name))
          .isEqualTo(new Clear("Ann"));
      shell.ok("import", "--finish");
      dated.erasures().erase(ann, "R-1", "u");
      assertThat(dated.erasures().sweep()).isEqualTo(1);
    } finally {
      shell.ok("down");
    }
  }

  @Test
  void aMistakeIsNamed() throws Exception {
    UUID ann = add("Ann");
    Database db = varve.db();
    fails(INVALID, "subject", () -> seal.seal(null, "party/name", "Ann"));
    fails(INVALID, "attribute", () -> seal.seal(ann, null, "Ann"));
    fails(INVALID, "text", () -> seal.seal(ann, "party/name", null));
    fails(INVALID, "text", () -> seal.find(db, "party/name", null));
    fails(
        INVALID,
        "subject",
        () -> seal.opener(db, null).open(null, "party/name", Bytes.copyOf(MASTER)));
    fails(INVALID, "subject", () -> erasures.status(null));
    fails(INVALID, "user", () -> erasures.hold(ann, "M-1", null));
    postgres.admin("DROP SCHEMA varve_seal CASCADE");
    fails(UNAVAILABLE, "varve seal init", erasures::sweep);
    fails(UNAVAILABLE, "varve seal init", () -> seal.seal(ann, "party/name", "Ann"));
    fails(
        INVALID,
        "64 bytes",
        () -> new Seal(varve, keys, new byte[32]).erasures().init(Duration.ZERO));
  }

  private byte[] recycleLogWithKeyOf(UUID person) throws Exception {
    for (int i = 0; i < 6; i++) {
      seal.seal(person, "party/name", "Ann");
      postgres.admin("SELECT pg_switch_wal()");
    }
    postgres.set("wal_recycle", "on");
    postgres.admin("CHECKPOINT");
    fails(INVALID, "wal_recycle = off", () -> add("Bo"));
    postgres.set("wal_recycle", "off");
    return postgres.keyOf(person);
  }

  private String refusal() {
    try {
      return "destroyed " + erasures.sweep();
    } catch (VarveException e) {
      return e.getMessage();
    }
  }

  private UUID add(String name) {
    UUID person = UUID.randomUUID();
    varve.transact(SealedStores.party(seal, person, name));
    return person;
  }

  private Opened name(UUID person) {
    return SealedStores.name(new Seal(varve, keys, MASTER), varve.db(), person);
  }

  private static CompletableFuture<?> elsewhere(Runnable call) {
    return CompletableFuture.runAsync(call, task -> new Thread(task).start());
  }

  private static void join(CompletableFuture<?> call) {
    try {
      call.join();
    } catch (RuntimeException e) {
      throw VarveException.from(e);
    }
  }
}
