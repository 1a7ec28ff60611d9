package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.cli.ErasureModel.Slot;
import dev.varve.model.Bytes;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.seal.Erasures;
import dev.varve.seal.Seal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds random values, late saves, steps, failed steps, edits, crashes, failovers and restores of
 * either store to {@link ErasureModel}. Each call is made by an application that has just started,
 * or by one that has run since Varve last did.
 */
class SealModelTest {
  private static final int MOVES = 250;
  private static final List<String> ATTRIBUTES = List.of("party/name", "party/address");
  private static final List<String> TEXTS = List.of("Ann", "Bo", "Cy", "Di");
  private static final List<String> ACTIONS =
      List.of("HOLD", "LIFT", "LIFT", "ERASE", "ERASE", "CANCEL", "CANCEL", "CANCEL");
  private static final Map<String, String> OPPOSITES =
      Map.of("HOLD", "LIFT", "LIFT", "HOLD", "ERASE", "CANCEL", "CANCEL", "ERASE");

  private record Call(String action, UUID person, String reference) {}

  private record Unsaved(Slot slot, String text, Bytes sealed) {}

  private final List<Unsaved> unsaved = new ArrayList<>();
  private final ErasureModel model = new ErasureModel();
  private final List<UUID> people = new ArrayList<>();
  private final Map<UUID, byte[]> keys = new HashMap<>();
  private final List<String> moves = new ArrayList<>();
  private Random random;
  private Postgres postgres;
  private Connection varve;
  private Seal lasting;
  private UUID identity;
  private ErasureModel.KeyStore storeBackup;
  private ErasureModel.Varve varveBackup;
  private boolean isDump;
  private int folders;
  private Path home;
  private Path backup;

  @TempDir Path dir;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheManuals(int seed) throws Exception {
    random = new Random(seed);
    home = dir.resolve("first");
    varve = Embedded.open(home.resolve("db"));
    identity = varve.info().id();
    try (Postgres started = new Postgres()) {
      postgres = started;
      postgres.addStandby();
      lasting = started();
      varve.transact(SealedStores.SCHEMA);
      init();
      save(newPerson());
      backUpKeys();
      backUpVarve();
      while (moves.size() < MOVES) {
        move();
        // Otherwise a read would always be the first call after a restore.
        if (random.nextInt(3) == 0) {
          read();
        }
      }
      sweep();
      read();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("after\n" + String.join("\n", moves), e);
    } finally {
      varve.close();
    }
  }

  private void move() throws Exception {
    people.removeIf(person -> !model.knows(person));
    int draw = random.nextInt(100);
    if (draw < 8 || people.isEmpty()) {
      save(newPerson());
    } else if (draw < 19) {
      save(somebody());
    } else if (draw < 22) {
      sealForLater();
    } else if (draw < 26) {
      saveLate();
    } else if (draw < 28) {
      failStep();
    } else if (draw < 68) {
      step(anyCall());
    } else if (draw < 73) {
      init();
    } else if (draw < 79) {
      sweep();
    } else if (draw < 85) {
      edit();
    } else if (draw < 89) {
      backUpKeys();
    } else if (draw < 94) {
      restoreKeys();
    } else if (draw < 95) {
      backUpVarve();
    } else if (draw < 97) {
      restoreVarve();
    } else if (draw < 98) {
      moves.add("crash");
      postgres.kill();
      postgres.start();
      // Recovery may delete log that the standby has yet to get.
      postgres.addStandby();
    } else if (draw < 99) {
      failOver();
    } else {
      restoreVarve();
      restoreKeys();
    }
  }

  private void save(UUID person) throws Exception {
    seal(person).ifPresent(this::save);
  }

  private Optional<Unsaved> seal(UUID person) throws Exception {
    Slot slot = new Slot(person, any(ATTRIBUTES));
    String text = any(TEXTS);
    moves.add("seal " + slot + " " + text);
    List<Bytes> sealed = new ArrayList<>();
    assertThat(outcome(() -> sealed.add(seal().seal(person, slot.attribute(), text))))
        .isEqualTo(model.seal(person));
    if (!sealed.isEmpty()) {
      keys.put(person, postgres.keyOf(person));
    }
    return sealed.stream().findAny().map(bytes -> new Unsaved(slot, text, bytes));
  }

  private void save(Unsaved it) {
    moves.add("save " + it.slot + " " + it.text);
    UUID person = it.slot.subject();
    varve.transact(List.of(Map.of("party/person", person, it.slot.attribute(), it.sealed)));
    model.varve.values().put(it.slot, it.text);
    if (!people.contains(person)) {
      people.add(person);
    }
  }

  private void sealForLater() throws Exception {
    seal(random.nextInt(4) == 0 ? newPerson() : somebody()).ifPresent(unsaved::add);
    if (random.nextBoolean()) {
      restoreKeys();
      read();
    }
  }

  private void saveLate() throws Exception {
    if (!unsaved.isEmpty()) {
      Unsaved late = unsaved.removeFirst();
      save(late);
      if (random.nextBoolean()) {
        seal(late.slot.subject());
      }
      read(late.slot.attribute(), late.text);
    }
  }

  private Call anyCall() {
    return new Call(any(ACTIONS), somebody(), any(List.of("one", "two")));
  }

  private void step(Call call) {
    moves.add(call.toString());
    assertThat(make(call)).isEqualTo(model.step(call.action, call.person, call.reference));
  }

  /** A step is undone on a primary whose standby is down, and only its backup outlives it. */
  private void failStep() throws Exception {
    Call kept = anyCall();
    Call undoing = new Call(OPPOSITES.get(kept.action), kept.person, kept.reference);
    init();
    step(undoing);
    step(kept);
    moves.add("without a standby, " + undoing);
    ErasureModel.KeyStore onStandby = model.store.copy();
    postgres.killStandby();
    CompletableFuture<String> outcome = CompletableFuture.supplyAsync(() -> make(undoing));
    while (!outcome.isDone()) {
      postgres.admin(
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
      Thread.sleep(10);
    }
    String expected = model.stepInKeyStore(undoing.action, undoing.person, undoing.reference);
    assertThat(outcome.get())
        .isEqualTo(expected.equals(ErasureModel.OK) ? "UNAVAILABLE" : expected);
    copyKeys();
    failOver();
    model.store = onStandby;
    if (random.nextInt(4) > 0) {
      step(kept);
    }
    if (random.nextInt(4) == 0) {
      restoreVarve();
      sweep();
    }
    if (random.nextBoolean()) {
      restoreKeys();
      sweep();
      read();
    }
  }

  private String make(Call call) {
    Erasures erasures = seal().erasures();
    return outcome(
        switch (call.action) {
          case "HOLD" -> () -> erasures.hold(call.person, call.reference, "u");
          case "LIFT" -> () -> erasures.lift(call.person, call.reference, "u");
          case "ERASE" -> () -> erasures.erase(call.person, call.reference, "u");
          default -> () -> erasures.cancel(call.person, call.reference, "u");
        });
  }

  private void failOver() throws Exception {
    moves.add("fail over");
    postgres.failOver();
    postgres.addStandby();
  }

  private void init() {
    boolean isLong = random.nextBoolean();
    moves.add("init " + isLong);
    seal().erasures().init(Duration.ofDays(isLong ? 30 : 0));
    model.init(isLong);
  }

  private void sweep() throws Exception {
    moves.add("sweep");
    seal().erasures().sweep();
    model.sweep();
    for (UUID person : people) {
      assertThat(SealTest.actions(varve, person))
          .containsExactlyElementsOf(
              model.of(person).stream()
                  .filter(it -> !it.isRepeat())
                  .map(it -> it.action())
                  .toList());
      if (model.store.keys().contains(person)) {
        assertThat(postgres.keyOf(person))
            .isEqualTo(model.isDestroyed(person) ? null : keys.get(person));
      }
    }
    List<UUID> destroyed = people.stream().filter(model::isDestroyed).toList();
    if (!destroyed.isEmpty()) {
      assertThat(postgres.filesWith(keys.get(any(destroyed)))).isEmpty();
    }
  }

  /** Any writer can do this, and it changes nothing. */
  private void edit() {
    String query = "[:find [?s ...] :where [?s :seal/signature] [?s :seal/at]]";
    List<?> all = (List<?>) varve.db().query(query);
    if (all.isEmpty()) {
      return;
    }
    Object entity = all.get(all.size() - 1 - random.nextInt(Math.min(all.size(), 4)));
    List<Object> edit =
        any(
            List.of(
                List.of("db/retractEntity", entity),
                List.of("db/add", entity, "seal/reference", "other"),
                List.of("db/add", entity, "seal/at", "2001-01-01T00:00:00Z")));
    moves.add("edit " + edit);
    varve.transact(List.of(edit));
  }

  private void read() {
    read(any(ATTRIBUTES), any(TEXTS));
  }

  private void read(String attribute, String text) {
    Seal seal = seal();
    Database db = varve.db();
    Object all = db.query("[:find [?v ...] :where (or [_ :party/name ?v] [_ :party/address ?v])]");
    // One that has cached keys may be five minutes behind.
    var opener = started().opener(db, all);
    for (Slot slot : model.varve.values().keySet()) {
      Object value =
          db.pull("[*]", List.of("party/person", slot.subject())).get(Keyword.of(slot.attribute()));
      assertThat(opener.open(slot.subject(), slot.attribute(), value))
          .as("%s", slot)
          .hasToString(model.open(slot));
    }
    List<UUID> expected = model.find(attribute, text);
    Supplier<List<UUID>> find =
        () ->
            seal.find(db, attribute, text).stream()
                .map(e -> (UUID) db.pull("[:party/person]", e).get(Keyword.of("party/person")))
                .sorted()
                .toList();
    if (expected == null) {
      assertThat(outcome(() -> seal.find(db, attribute, text)))
          .as("find %s", attribute)
          .isEqualTo("UNAVAILABLE");
    } else {
      assertThat(find.get()).as("find %s %s", attribute, text).isEqualTo(expected);
    }
  }

  private void backUpKeys() throws Exception {
    copyKeys();
    if (!isDump) {
      postgres.addStandby();
    }
  }

  private void copyKeys() throws Exception {
    isDump = random.nextBoolean();
    moves.add(isDump ? "dump the keys" : "copy the keys' files");
    if (isDump) {
      postgres.dump(dir.resolve("keys.dump"));
    } else {
      postgres.backUp();
    }
    storeBackup = model.store.copy();
  }

  private void restoreKeys() throws Exception {
    moves.add("restore the keys");
    if (isDump) {
      postgres.load(dir.resolve("keys.dump"));
    } else {
      postgres.killStandby();
      postgres.restore();
      postgres.addStandby();
    }
    model.store = storeBackup.copy();
  }

  private void backUpVarve() throws Exception {
    moves.add("back up Varve");
    varve.close();
    backup = dir.resolve("backup-" + folders++);
    Shell shell = new Shell(home);
    shell.name(identity);
    shell.ok("backup", "--to", backup.toString());
    varve = Embedded.open(home.resolve("db"), identity);
    lasting = started();
    varveBackup = model.varve.copy();
  }

  private void restoreVarve() throws Exception {
    moves.add("restore Varve");
    varve.close();
    home = dir.resolve("restored-" + folders++);
    identity = Embedded.restore(backup, home.resolve("db")).id();
    varve = Embedded.open(home.resolve("db"), identity);
    lasting = started();
    model.varve = varveBackup.copy();
  }

  private Seal seal() {
    return random.nextBoolean() ? lasting : started();
  }

  private Seal started() {
    return new Seal(varve, postgres.pool(), SealFixtureTest.MASTER);
  }

  private UUID newPerson() {
    people.add(new UUID(random.nextLong(), random.nextLong()));
    return people.getLast();
  }

  /** Prefers the newest, so that each gets many steps. */
  private UUID somebody() {
    return any(
        people.subList(
            Math.max(0, people.size() - (random.nextInt(4) == 0 ? 99 : 3)), people.size()));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String outcome(Runnable call) {
    try {
      call.run();
      return ErasureModel.OK;
    } catch (VarveException e) {
      return e.code().name();
    }
  }
}
