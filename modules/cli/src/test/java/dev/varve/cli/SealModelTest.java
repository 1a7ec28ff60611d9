package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.cli.ErasureModel.Slot;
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
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds random values, steps, edits, crashes, failovers and restores of either store to {@link
 * ErasureModel}. Each call is made by an application that has just started.
 */
class SealModelTest {
  private static final int MOVES = 250;
  private static final List<String> ATTRIBUTES = List.of("party/name", "party/address");
  private static final List<String> TEXTS = List.of("Ann", "Bo", "Cy", "Di");
  private static final List<String> ACTIONS =
      List.of("HOLD", "LIFT", "LIFT", "ERASE", "ERASE", "CANCEL", "CANCEL", "CANCEL");

  private final ErasureModel model = new ErasureModel();
  private final List<UUID> people = new ArrayList<>();
  private final Map<UUID, byte[]> keys = new HashMap<>();
  private final List<String> moves = new ArrayList<>();
  private Random random;
  private Postgres postgres;
  private Connection varve;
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
    } else if (draw < 24) {
      save(somebody());
    } else if (draw < 68) {
      step();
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
      moves.add("fail over");
      postgres.failOver();
      postgres.addStandby();
    } else {
      restoreVarve();
      restoreKeys();
    }
  }

  private void save(UUID person) throws Exception {
    Slot slot = new Slot(person, any(ATTRIBUTES));
    String text = any(TEXTS);
    moves.add("save " + slot + " " + text);
    Runnable save =
        () ->
            varve.transact(
                List.of(
                    Map.of(
                        "party/person",
                        person,
                        slot.attribute(),
                        seal().seal(person, slot.attribute(), text))));
    String expected = model.save(slot, text);
    assertThat(outcome(save)).isEqualTo(expected);
    if (expected.equals(ErasureModel.OK)) {
      keys.put(person, postgres.keyOf(person));
    }
  }

  private void step() {
    UUID person = somebody();
    String action = any(ACTIONS);
    String reference = any(List.of("one", "two"));
    moves.add(action + " " + person + " " + reference);
    Erasures erasures = seal().erasures();
    Runnable step =
        switch (action) {
          case "HOLD" -> () -> erasures.hold(person, reference, "u");
          case "LIFT" -> () -> erasures.lift(person, reference, "u");
          case "ERASE" -> () -> erasures.erase(person, reference, "u");
          default -> () -> erasures.cancel(person, reference, "u");
        };
    assertThat(outcome(step)).isEqualTo(model.step(action, person, reference));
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
          .containsExactlyElementsOf(model.of(person).stream().map(it -> it.action()).toList());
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
    Seal seal = seal();
    Database db = varve.db();
    Object all = db.query("[:find [?v ...] :where (or [_ :party/name ?v] [_ :party/address ?v])]");
    var opener = seal.opener(db, all);
    for (Slot slot : model.varve.values().keySet()) {
      Object value =
          db.pull("[*]", List.of("party/person", slot.subject())).get(Keyword.of(slot.attribute()));
      assertThat(opener.open(slot.subject(), slot.attribute(), value))
          .as("%s", slot)
          .hasToString(model.open(slot));
    }
    String attribute = any(ATTRIBUTES);
    String text = any(TEXTS);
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
    isDump = random.nextBoolean();
    moves.add(isDump ? "dump the keys" : "copy the keys' files");
    if (isDump) {
      postgres.dump(dir.resolve("keys.dump"));
    } else {
      postgres.backUp();
      postgres.addStandby();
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
    varveBackup = model.varve.copy();
  }

  private void restoreVarve() throws Exception {
    moves.add("restore Varve");
    varve.close();
    home = dir.resolve("restored-" + folders++);
    identity = Embedded.restore(backup, home.resolve("db")).id();
    varve = Embedded.open(home.resolve("db"), identity);
    model.varve = varveBackup.copy();
  }

  private Seal seal() {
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
