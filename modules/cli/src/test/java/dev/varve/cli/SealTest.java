package dev.varve.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.node.Embedded;
import dev.varve.peer.Varve;
import dev.varve.seal.Clocked;
import dev.varve.seal.Erasures;
import dev.varve.seal.Opened;
import dev.varve.seal.Opened.Clear;
import dev.varve.seal.Opened.Erased;
import dev.varve.seal.Opened.Unavailable;
import dev.varve.seal.Opener;
import dev.varve.seal.Seal;
import dev.varve.seal.Standing;
import dev.varve.seal.Standing.State;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** Holds docs/guide/personal-data.md to a cluster and a PostgreSQL. */
class SealTest {
  record Party(UUID person, Bytes name) {}

  record Claim(String number, List<Party> parties) {}

  private static SealedStores stores;
  private static Connection varve;

  private final Seal seal = stores.seal();
  private final Erasures erasures = seal.erasures();

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    stores = new SealedStores(home);
    varve = stores.varve;
  }

  @AfterAll
  static void stop() throws Exception {
    stores.stop();
  }

  @BeforeEach
  void leaveNothingToSweep() {
    erasures.init(Duration.ZERO);
    erasures.sweep();
  }

  @Test
  void theCommandsLeaveNoNameAndNoKeyInAnyFileAndAnOldExportStillChecks() throws Exception {
    Shell shell = stores.shell;
    UUID other = stores.addParty("Kept");
    UUID person = stores.addParty("Zebedee Quillfeather");
    String id = person.toString();
    varve.transact(List.of(Map.of("claim/number", "Xanthippe Vandersloot")));
    Database before = varve.db();
    Files.writeString(
        stores.home.resolve("export.json"), shell.ok("export", "party/person=" + id).out());
    String pulled = shell.ok("pull", "party/person=" + id, "[*]", "--as-of", "" + before.t()).out();
    String key = column("wrapped FROM varve_seal.keys", person);
    String hash = column("hash FROM varve_seal.hashes", person);
    stores.postgres.admin("ANALYZE");
    stores.postgres.admin("CHECKPOINT");
    assertThat(filesWith("Xanthippe Vandersloot")).as("a name that is not sealed").isNotEmpty();
    assertThat(filesWith("Quillfeather")).isEmpty();
    assertThat(filesWith(key)).as("the table and the write-ahead log").hasSizeGreaterThan(1);

    assertThat(shell.ok("seal hold", id, "M-1", "--user", "u-1").out()).contains("held for [M-1]");
    assertThat(shell.run("seal erase", id, "R-1", "--user", "u-2").err())
        .isEqualTo("varve: forbidden: the subject is held for [M-1]");
    shell.ok("seal lift", id, "M-1", "--user", "u-1");
    assertThat(shell.ok("seal erase", id, "R-1", "--user", "u-2").out()).contains("was erased");
    assertThat(shell.ok("seal sweep").out()).contains("destroyed 1 key");

    assertThat(Stream.of("Quillfeather", key, hash).flatMap(text -> filesWith(text).stream()))
        .isEmpty();
    assertThat(SealedStores.name(seal, before, person)).isEqualTo(new Erased());
    assertThat(stores.name(other)).isEqualTo(new Clear("Kept"));
    assertThat(shell.ok("seal status", id).out()).contains("was destroyed");
    assertThat(actions(varve, person)).containsExactly("HOLD", "LIFT", "ERASE", "DESTROY");
    assertThat(shell.ok("pull", "party/person=" + id, "[*]", "--as-of", "" + before.t()).out())
        .isEqualTo(pulled);
    shell.ok("check", "export.json", "--key", "db/credentials/checkpoint.pub");
  }

  @Test
  void aSweepFailsWhileAnOldTransactionKeepsTheKeyInTheFiles() throws Exception {
    UUID person = stores.addParty("Ann");
    String key = column("wrapped FROM varve_seal.keys", person);
    try (java.sql.Connection old = stores.keys.getConnection()) {
      old.createStatement().execute("BEGIN; SELECT 1");
      erasures.erase(person, "R-1", "u");
      fails(ErrorCode.UNAVAILABLE, "still in", erasures::sweep);
      assertThat(filesWith(key)).isNotEmpty();
    }
    assertThat(erasures.sweep()).isEqualTo(1);
    assertThat(filesWith(key)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "log_parameter_max_length, -1, 0",
    "log_parameter_max_length_on_error, -1, 0",
    "auto_explain.log_min_duration, 500, -1",
    "debug_print_plan, on, off"
  })
  void aServerThatWouldLogKeysIsRefused(String setting, String given, String wanted)
      throws Exception {
    stores.postgres.admin("ALTER ROLE varve SET session_preload_libraries = auto_explain");
    stores.postgres.admin("ALTER ROLE varve SET " + setting + " = " + given);
    try {
      fails(ErrorCode.INVALID, setting + " = " + wanted, () -> erasures.init(Duration.ZERO));
      fails(ErrorCode.INVALID, setting + " = " + wanted, erasures::sweep);
      fails(ErrorCode.INVALID, setting + " = " + wanted, () -> stores.addParty("Ann"));
      stores.postgres.admin("ALTER ROLE varve RESET " + setting);
      assertThat(stores.name(stores.addParty("Ann"))).isEqualTo(new Clear("Ann"));
    } finally {
      stores.postgres.admin("ALTER ROLE varve RESET ALL");
    }
  }

  @Test
  void aClientThatWouldWriteKeysIntoItsStatementsIsRefused() {
    PGSimpleDataSource source = stores.postgres.source("varve");
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    Seal simple = new Seal(varve, source, stores.master);
    String cause = "preferQueryMode=simple";
    fails(ErrorCode.INVALID, cause, () -> simple.seal(UUID.randomUUID(), "party/name", "Ann"));
    fails(ErrorCode.INVALID, cause, () -> simple.find(varve.db(), "party/name", "Ann"));
  }

  @Test
  void aClaimsKeysComeInOneRoundTripAndAreKeptForFiveMinutes() {
    List<UUID> people = Stream.of("Ann", "Bo", "Cy").map(stores::addParty).toList();
    varve.transact(
        List.of(
            Map.of(
                "claim/number",
                "C-1",
                "claim/parties",
                people.stream().map(one -> List.of("party/person", one)).toList())));
    AtomicInteger trips = new AtomicInteger();
    AtomicLong nowNs = new AtomicLong();
    DataSource counted =
        SealedStores.watched(
            DataSource.class,
            stores.keys,
            (method, call) -> {
              trips.addAndGet(method.matches("execute.*|commit") ? 1 : 0);
              return call.call();
            });
    Connection current = SealedStores.aged(varve, () -> Duration.ZERO);
    Seal reader = Clocked.seal(current, counted, stores.master, nowNs::get);
    assertThat(names(reader)).isEqualTo("[Ann, Bo, Cy]");
    erasures.erase(people.get(1), "R-1", "u");
    nowNs.set(Duration.ofMinutes(5).toNanos() - 1);
    assertThat(names(reader)).isEqualTo("[Ann, Bo, Cy]");
    assertThat(trips).hasValue(1);

    nowNs.incrementAndGet();
    Database db = varve.db();
    Map<?, ?> claim = db.pull("[{:claim/parties [*]}]", List.of("claim/number", "C-1"));
    Opener opener = reader.opener(db, claim);
    assertThat(
            ((List<?>) claim.get("claim/parties"))
                .stream()
                    .map(party -> (Map<?, ?>) party)
                    .map(party ->
                        opener.open(
                            (UUID) party.get("party/person"),
                            "party/name",
                            party.get("party/name"))))
        .containsExactly(new Clear("Ann"), new Erased(), new Clear("Cy"));
    assertThat(trips).hasValue(2);
  }

  @Test
  void aValueOpensOnlyAsItWasSealed() {
    UUID ann = stores.addParty("Ann");
    UUID bo = stores.addParty("Bo");
    Bytes name = seal.seal(ann, "party/name", "Ann");
    erasures.erase(bo, "R-1", "u");
    Opener opener = seal.opener(varve.db(), name);
    assertThat(opener.open(Seal.subjectOf(name), "party/name", name)).isEqualTo(new Clear("Ann"));
    assertThat(opener.open(ann, "party/name", null)).isNull();
    assertThat(opener.open(ann, "party/address", name)).isInstanceOf(Unavailable.class);
    assertThat(opener.open(bo, "party/name", name)).isInstanceOf(Unavailable.class);
    assertThat(opener.open(UUID.randomUUID(), "party/name", name)).isInstanceOf(Unavailable.class);
    for (int i = 0; i < name.length(); i++) {
      byte[] damaged = name.toArray();
      damaged[i] ^= 1;
      assertThat(opener.open(ann, "party/name", Bytes.copyOf(damaged)))
          .isInstanceOf(Unavailable.class);
    }
    Seal stranger = new Seal(varve, stores.keys, new byte[64]);
    assertThat(SealedStores.name(stranger, varve.db(), ann)).isInstanceOf(Unavailable.class);
    fails(ErrorCode.INVALID, "master key", () -> stranger.seal(ann, "party/name", "Ann"));
    fails(ErrorCode.INVALID, "master key", () -> stranger.erasures().init(Duration.ZERO));
    fails(ErrorCode.INVALID, "type bytes", () -> seal.seal(ann, "claim/number", "Ann"));
    fails(ErrorCode.FORBIDDEN, "is erased", () -> seal.seal(bo, "party/name", "Bo"));
  }

  @Test
  void aRenamedAttributeStillOpens() throws Exception {
    varve.transact("[{:db/ident :party/fone :db/valueType \"bytes\" :db/cardinality \"one\"}]");
    UUID ann = UUID.randomUUID();
    Bytes phone = seal.seal(ann, "party/fone", "555");
    Database before = varve.db();
    String token = Files.readString(stores.home.resolve("db/token")).strip();
    TxRequest rename =
        TxRequest.of(List.of(List.of("db/add", ":party/fone", "db/ident", "party/phone")));
    varve.transactAsAdmin(rename, null, token, Duration.ofSeconds(30)).join();
    assertThat(seal.opener(before, phone).open(ann, "party/phone", phone))
        .isEqualTo(new Clear("555"));
  }

  @Test
  void aWriteThatAnotherApplicationSendsAgainIsTheSame() {
    UUID person = UUID.randomUUID();
    long t = varve.transact(TxRequest.of(SealedStores.party(seal, person, "Ann")).withKey("k")).t();
    assertThat(
            varve
                .transact(
                    TxRequest.of(SealedStores.party(stores.seal(), person, "Ann")).withKey("k"))
                .t())
        .isEqualTo(t);
  }

  @Test
  void aValueIsFoundAtItsTimeUntilItIsErased() {
    UUID first = stores.addParty("Jo Smith");
    UUID second = stores.addParty("Jo Smith");
    Database before = varve.db();
    varve.transact(SealedStores.party(seal, second, "Jo Jones"));
    assertThat(found(before, "Jo Smith")).containsExactlyInAnyOrder(first, second);
    assertThat(found(varve.db(), "Jo Smith")).containsExactly(first);
    assertThat(found(varve.db(), "jo smith")).isEmpty();
    erasures.erase(first, "R-1", "u");
    assertThat(found(before, "Jo Smith")).containsExactly(second);
  }

  @Test
  void anErasureCanBeCancelledWithinTheGraceAndNoStepIsTakenTwice() {
    erasures.init(Duration.ofDays(7));
    UUID person = stores.addParty("Ann");
    assertThat(SealedStores.name(seal, varve.db(), person)).isEqualTo(new Clear("Ann"));
    assertThat(erasures.erase(person, "R-1", "u")).isEqualTo(erasures.erase(person, "R-1", "u"));
    assertThat(SealedStores.name(seal, varve.db(), person)).isEqualTo(new Erased());
    assertThat(erasures.sweep()).isZero();
    fails(ErrorCode.FORBIDDEN, "can still be cancelled", () -> erasures.hold(person, "M-1", "u"));
    erasures.cancel(person, "R-1", "u");
    assertThat(SealedStores.name(seal, varve.db(), person)).isEqualTo(new Clear("Ann"));
    List.of("M-1", "M-2", "M-2").forEach(matter -> erasures.hold(person, matter, "u"));
    assertThat(erasures.lift(person, "M-1", "u")).isEqualTo(erasures.lift(person, "M-1", "u"));
    fails(ErrorCode.FORBIDDEN, "held for [M-2]", () -> erasures.erase(person, "R-1", "u"));
    fails(ErrorCode.INVALID, "no subject", () -> erasures.erase(UUID.randomUUID(), "R-1", "u"));
    fails(ErrorCode.INVALID, "printable", () -> erasures.hold(person, "M\n3", "u"));
    assertThat(actions(varve, person)).containsExactly("ERASE", "CANCEL", "HOLD", "HOLD", "LIFT");
  }

  @Test
  void ofAHoldAndAnErasureThatRaceExactlyOneSucceeds() throws Exception {
    Set<State> outcomes = new HashSet<>();
    CyclicBarrier both = new CyclicBarrier(2);
    // They meet just before each asks for the subject's row, having read no step from Varve.
    DataSource meeting =
        SealedStores.watched(
            DataSource.class,
            stores.keys,
            (method, call) -> {
              if (method.equals("getConnection")) {
                Object connection = call.call();
                both.await();
                return connection;
              }
              return call.call();
            });
    Erasures racer = new Seal(varve, meeting, stores.master).erasures();
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 60; round++) {
        UUID person = stores.addParty("Ann");
        Future<Standing> hold = threads.submit(() -> racer.hold(person, "M-1", "u"));
        Future<Standing> erase = threads.submit(() -> racer.erase(person, "R-1", "u"));
        while (!hold.isDone() || !erase.isDone()) {
          Thread.sleep(1);
        }
        boolean held = hold.state() == Future.State.SUCCESS;
        assertThat((held ? erase : hold).exceptionNow())
            .extracting("code")
            .isEqualTo(ErrorCode.FORBIDDEN);
        outcomes.add((held ? hold : erase).resultNow().state());
        assertThat(stores.name(person)).isEqualTo(held ? new Clear("Ann") : new Erased());
        assertThat(actions(varve, person)).containsExactly(held ? "HOLD" : "ERASE");
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(State.LIVE, State.DISABLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ERASE", "DESTROY"})
  void aStepThatIsOnlyWrittenToVarveIsNotObeyed(String action) {
    UUID person = stores.addParty("Ann");
    varve.transact(
        List.of(
            Map.of(
                "seal/signature",
                "00" + action,
                "seal/subject",
                person,
                "seal/at",
                Instant.now(),
                "seal/action",
                action,
                "seal/reference",
                "R-1",
                "seal/user",
                "u")));
    assertThat(erasures.sweep()).isZero();
    assertThat(stores.name(person)).isEqualTo(new Clear("Ann"));
  }

  @Test
  void aRestoredKeyStoreIsBroughtUpToDateAndALostKeyIsNoErasure() throws Exception {
    UUID erased = stores.addParty("Ann");
    UUID held = stores.addParty("Bo");
    UUID reprieved = stores.addParty("Cy");
    String key = column("wrapped FROM varve_seal.keys", erased);
    erasures.erase(reprieved, "R-1", "u");
    stores.postgres.backUp();
    UUID lost = stores.addParty("Di");
    UUID lostAndErased = stores.addParty("Ed");
    erasures.cancel(reprieved, "R-1", "u");
    erasures.hold(held, "M-1", "u");
    erasures.erase(erased, "R-2", "u");
    erasures.erase(lostAndErased, "R-3", "u");
    erasures.sweep();

    stores.postgres.restore();
    fails(ErrorCode.FORBIDDEN, "held for [M-1]", () -> erasures.erase(held, "R-4", "u"));
    assertThat(erasures.sweep()).isEqualTo(2);
    assertThat(Stream.of(erased, held, reprieved, lost, lostAndErased).map(stores::name))
        .hasToString("[[erased], Bo, Cy, [unavailable], [erased]]");
    assertThat(filesWith(key)).isEmpty();
    fails(ErrorCode.UNAVAILABLE, "lost the key of " + lost, () -> found(varve.db(), "Di"));
    erasures.erase(lost, "R-5", "u");
    assertThat(found(varve.db(), "Di")).isEmpty();
  }

  @Test
  void aRestoredKeyStoreRevivesNothingBeforeItsSweep() throws Exception {
    List<UUID> people = Stream.generate(() -> stores.addParty("Flo")).limit(3).toList();
    stores.postgres.backUp();
    UUID newer = stores.addParty("Flo");
    erasures.erase(newer, "R-1", "u");
    erasures.erase(people.get(0), "R-2", "u");
    erasures.erase(people.get(1), "R-3", "u");
    erasures.cancel(people.get(1), "R-3", "u");
    erasures.sweep();
    erasures.erase(people.get(2), "R-4", "u");
    stores.postgres.restore();

    assertThat(people.stream().map(stores::name)).hasToString("[[erased], Flo, [erased]]");
    assertThat(found(varve.db(), "Flo")).containsExactly(people.get(1));
    for (UUID erased : List.of(people.get(0), people.get(2), newer)) {
      fails(ErrorCode.FORBIDDEN, "is erased", () -> seal.seal(erased, "party/name", "Flo"));
    }
  }

  @Test
  void aViewUnderAPolicyIsRefusedSinceItMayHideSteps(@TempDir Path dir) {
    try (Connection whole = Embedded.open(dir)) {
      whole.transact(SealedStores.SCHEMA);
      whole.transact("[[:db/enableRights]]");
      whole.transact("[[:db/setPolicy [{:group \"clerks\" :read [:party/name]}]]]");
      UUID ann = UUID.randomUUID();
      Seal viewed = new Seal(whole.as(Viewer.of("cy", "clerks")), stores.keys, stores.master);
      fails(ErrorCode.INVALID, "plain connection", () -> viewed.seal(ann, "party/name", "Ann"));
      Seal plain = new Seal(whole, stores.keys, stores.master);
      fails(ErrorCode.INVALID, "another master key", () -> plain.seal(ann, "party/name", "Ann"));
    }
  }

  @Test
  void restoringVarveRevivesNothing(@TempDir Path elsewhere) throws Exception {
    UUID erased = stores.addParty("Ann");
    UUID held = stores.addParty("Bo");
    String backup = elsewhere.resolve("backup").toString();
    stores.shell.ok("backup", "--to", backup);
    erasures.erase(erased, "R-1", "u");
    erasures.hold(held, "M-1", "u");
    erasures.sweep();

    Shell shell = stores.shellIn(elsewhere);
    String said = shell.ok("restore", "--from", backup, "--port", "0").err();
    UUID identity =
        UUID.fromString(
            Pattern.compile("VARVE_DB=(\\S+)").matcher(said).results().findFirst().get().group(1));
    shell.name(identity);
    shell.ok("up");
    try (Connection restored = Varve.connect(elsewhere.resolve("db"), identity)) {
      Seal after = new Seal(restored, stores.keys, stores.master);
      assertThat(actions(restored, erased)).isEmpty();
      assertThat(SealedStores.name(after, restored.db(), erased)).isEqualTo(new Erased());
      assertThat(SealedStores.name(after, restored.db(), held)).isEqualTo(new Clear("Bo"));
      fails(ErrorCode.FORBIDDEN, "held for [M-1]", () -> after.erasures().erase(held, "R-2", "u"));
      shell.ok("seal sweep");
      assertThat(actions(restored, erased)).containsExactly("ERASE", "DESTROY");
      assertThat(actions(restored, held)).containsExactly("HOLD");
    } finally {
      shell.ok("down");
    }
  }

  private static String names(Seal reader) {
    Database db = varve.db();
    Claim claim = db.pull(Claim.class, List.of("claim/number", "C-1"));
    Opener opener = reader.opener(db, claim);
    List<Opened> names =
        claim.parties().stream()
            .map(party -> opener.open(party.person(), "party/name", party.name()))
            .toList();
    return names.toString();
  }

  private List<UUID> found(Database db, String name) {
    return seal.find(db, "party/name", name).stream()
        .map(e -> db.pull(Party.class, e).person())
        .toList();
  }

  static List<String> actions(Connection database, UUID person) {
    record Taken(Instant at, String action) {}
    return database
        .db(Basis.NEWEST.synced())
        .query(
            Taken.class,
            "[:find ?at ?action :in $ ?who :where [?s :seal/subject ?who] [?s :seal/at ?at] [?s :seal/action ?action]]",
            person)
        .stream()
        .map(Taken::action)
        .toList();
  }

  private static String column(String from, UUID person) throws Exception {
    Object bytes =
        stores.postgres.admin("SELECT " + from + " WHERE subject = '" + person + "'").getFirst();
    return new String((byte[]) bytes, ISO_8859_1);
  }

  private static List<Path> filesWith(String bytes) {
    return Stream.of(stores.home, stores.postgres.data)
        .flatMap(folder -> SealedStores.filesWith(folder, bytes).stream())
        .toList();
  }

  static void fails(ErrorCode code, String words, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
