package dev.varve.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Connection;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Sender;
import dev.varve.cli.data.Transact.Item;
import dev.varve.model.ConflictException;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs edited inputs again. A payment is a number, which is negative if it has its own key. */
class RunKeysTest {
  private static Connection varve;

  @BeforeAll
  static void open(@TempDir Path folder) {
    varve = Embedded.open(folder);
  }

  @AfterAll
  static void close() {
    varve.close();
  }

  @Test
  void anEditedInputSavesEachPaymentOnceOrIsRefused() {
    int accepted = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      String name = (seed % 2 == 0 ? RunKeys.DRAWN : "own-") + seed;
      List<Integer> input = new ArrayList<>();
      int payments = 0;
      for (int run = 0; run < 4; run++) {
        for (int edit = random.nextInt(3); edit >= 0; edit--) {
          int at = random.nextInt(Math.max(1, input.size()));
          switch (input.size() < 2 ? 0 : random.nextInt(5)) {
            case 1 -> input.subList(at, at + 1).clear();
            case 2 -> input.set(at, -Math.abs(input.get(at)));
            case 3 -> Collections.shuffle(input, random);
            default ->
                input.add(
                    random.nextInt(input.size() + 1),
                    ++payments * (random.nextInt(3) == 0 ? -1 : 1));
          }
        }
        try {
          run(name, input, random.nextInt(3) == 0 ? 1 : input.size());
          accepted++;
        } catch (ConflictException e) {
          assertThat(e.detail().reason()).isEqualTo(ConflictException.Reason.KEY_REUSED);
          assertThat(run).isPositive();
        }
        assertThat(saved(name))
            .as("seed %d, run %d of %s", seed, run, input)
            .doesNotHaveDuplicates();
      }
    }
    assertThat(accepted).isGreaterThan(80);
  }

  @Test
  void soDoesAnEditedImport() {
    int accepted = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      String name = "import-" + seed;
      List<Integer> input = new ArrayList<>(List.of(1, seed % 3 == 0 ? -2 : 2));
      for (int run = 0; run < 4; run++) {
        List<String> before = saved(name);
        Import job = Import.of(name, input.stream().map(payment -> item(name, payment)).toList());
        try {
          varve.importAll(seed % 2 == 0 ? job : job.inAnyOrder());
          input.forEach(
              payment -> assertThat(saved(name)).contains(name + " " + Math.abs(payment)));
          accepted++;
        } catch (VarveException e) {
          assertThat(e.code().label()).isIn("conflict", "invalid");
        }
        assertThat(saved(name))
            .as("seed %d: %s after %s", seed, input, before)
            .doesNotHaveDuplicates();
        int at = random.nextInt(input.size());
        switch (input.size() < 2 ? 0 : random.nextInt(6)) {
          case 1 -> input.subList(at, at + 1).clear();
          case 2 -> input.set(at, -Math.abs(input.get(at)));
          case 3 -> Collections.shuffle(input, random);
          case 4 -> input.add(at, run + 3);
          default -> input.add(random.nextBoolean() ? run + 3 : -run - 3);
        }
      }
    }
    assertThat(accepted).isGreaterThan(80);
  }

  private static ImportItem item(String name, int payment) {
    return () ->
        TxRequest.of(List.of(Map.of("db/doc", name + " " + Math.abs(payment))))
            .withKey(payment < 0 ? name + payment : null);
  }

  /** Runs are parted by commas. A payment's own key follows its colon, and K is the name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 2 | 1:K/1 2:Kpay",
        "1 2 3 | 1 2:K/2 3:Kpay",
        "1, 1 2 | 1:K 2:Kpay",
        "1 | 1 2:K",
        "1, 1 2 3 | 3 1:K 2:K/2"
      })
  void givingOneItsSavedKeyHidesNoChangeOfAnother(String earlier, String last) {
    String name = "rekeyed" + (earlier + last).hashCode();
    Stream.of(earlier.split(", ")).forEach(input -> run(name, input));
    List<String> before = saved(name);
    Throwable refusal = catchThrowable(() -> run(name, last));
    assertThat(saved(name)).isEqualTo(before);
    assertThat(refusal).isInstanceOf(ConflictException.class);
  }

  @Test
  void butAnInputThatAccountsForAllThatIsSavedGoesOn() {
    for (String input : List.of("1", "1 2", "1:K", "1:K 2:K/2 3:Kpay", "1 2:K/2 3:Kpay 4:Kmore")) {
      run("accounted", input);
    }
    assertThat(saved("accounted")).hasSize(4).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 2 | 1:K 2:Kpay",
        "1 2 | 1:K 2:K/1",
        "1 2 3 | 1:K 2:K/2 3:Kpay",
        "1 2 3 | 2:K/2 3:Kpay"
      })
  void norDoesItInAnImport(String grown, String last) {
    String name = "reimported" + (grown + last).hashCode();
    run(name, "1");
    run(name, grown);
    List<String> before = saved(name);
    for (Import job : List.of(job(name, last), job(name, last).inAnyOrder())) {
      Throwable refusal = catchThrowable(() -> varve.importAll(job));
      assertThat(saved(name)).isEqualTo(before);
      assertThat(refusal).isInstanceOf(ConflictException.class);
    }
    varve.importAll(job(name, "1:K 2:K/2 3:K/3 4:Kmore").inAnyOrder());
    assertThat(saved(name)).hasSize(4).doesNotHaveDuplicates();
  }

  private static Import job(String name, String input) {
    return Import.of(
        name,
        items(name, input).stream().<ImportItem>map(item -> () -> request(item.fields())).toList());
  }

  private static void run(String name, String input) {
    List<Item> items = items(name, input);
    RunKeys keys = new RunKeys(name, items, false, RunKeysTest::transact);
    keys.giveAgain();
    items.forEach(item -> send(keys, item));
  }

  /** Sends a refused one anew, as the command does. */
  private static void send(RunKeys keys, Item item) {
    try {
      transact(item.fields());
    } catch (ConflictException e) {
      if (e.detail().reason() != ConflictException.Reason.REFUSED_BEFORE) {
        throw e;
      }
      item.fields().put("attempt", keys.attemptAfter(item, (Long) e.detail().actual()));
      transact(item.fields());
    }
  }

  private static List<Item> items(String name, String input) {
    List<Item> items = new ArrayList<>();
    for (String word : input.split(" ", -1)) {
      String key = word.length() == 1 ? null : word.substring(2).replace("K", name);
      int payment = Integer.parseInt(word.substring(0, 1));
      items.add(new Item("here", null, items.size() + 1, key == null, payment(name, payment, key)));
    }
    return items;
  }

  @Test
  void aPaymentMayMoveAmongThoseWithKeys() {
    run("moved", List.of(-1, 2), 2);
    run("moved", List.of(2), 1);
    run("moved", List.of(-3, -1, 2, 4), 4);
    assertThat(saved("moved"))
        .containsExactlyInAnyOrder("moved 1", "moved 2", "moved 3", "moved 4");
  }

  @Test
  void anEarlierRunsRequestThatIsHeldUpUnderTheOtherFormSavesNothing() {
    run("held", List.of(1, 2), 2);
    assertThatThrownBy(() -> transact(payment("held", 1, "held")))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void aLonePaymentIsNotTakenForAnEqualOneWhoseKeyOnlyLooksNumbered() {
    transact(payment("invoice", 1, "invoice/1"));
    assertThatThrownBy(() -> run("invoice", List.of(1), 1)).hasMessageContaining("invoice/1");
    run("other", List.of(1), 1);
    transact(payment("other", 1, "other/1"));
    assertThat(saved("other")).hasSize(2);
  }

  @Test
  void aPaymentThatWasImportedAfterALoneOneIsNotSavedAgain() {
    run("both", List.of(1), 1);
    varve.importAll(Import.of("both", List.of(item("both", 2))));
    for (List<Integer> input : List.of(List.of(1, 2), List.of(1, -2), List.of(-2, 1))) {
      Throwable refusal = catchThrowable(() -> run("both", input, 2));
      assertThat(saved("both")).containsExactlyInAnyOrder("both 1", "both 2");
      assertThat(refusal).isInstanceOf(ConflictException.class).hasMessageContaining("both/1");
    }
    run("both", List.of(1), 1);
    assertThat(saved("both")).hasSize(2);
  }

  @Test
  void aPaymentThatFollowedALoneOneIsNotImportedAgain() {
    run("gap", List.of(1), 1);
    run("gap", List.of(1, 2), 2);
    for (int payment : List.of(2, -2)) {
      Import job = Import.of("gap", List.of(item("gap", payment)));
      for (Import each : List.of(job, job.inAnyOrder())) {
        Throwable refusal = catchThrowable(() -> varve.importAll(each));
        assertThat(saved("gap")).containsExactlyInAnyOrder("gap 1", "gap 2");
        assertThat(refusal).isInstanceOf(ConflictException.class).hasMessageContaining("gap/2");
      }
    }
    ImportItem asAdvised = () -> item("gap", 2).request().withKey("gap/2");
    varve.importAll(Import.of("gap", List.of(asAdvised)));
    assertThat(saved("gap")).hasSize(2);
  }

  @Test
  void aLonePaymentIsNotImportedAgainOnceItHasMovedOrHasAKey() {
    int names = 0;
    for (List<Integer> input : List.of(List.of(2, 1), List.of(-1), List.of(2, -1))) {
      for (boolean ordered : List.of(true, false)) {
        String name = "lone" + names++;
        run(name, List.of(1), 1);
        Import job = Import.of(name, input.stream().map(payment -> item(name, payment)).toList());
        Throwable refusal = catchThrowable(() -> varve.importAll(ordered ? job : job.inAnyOrder()));
        assertThat(saved(name)).doesNotHaveDuplicates();
        assertThat(refusal).isInstanceOf(ConflictException.class).hasMessageContaining("itself");
      }
    }
  }

  @Test
  void norIfTheCommandGaveItAUserOrAReason() {
    varve.transact(
        "[{:db/ident :pay/tags :db/valueType :keyword :db/cardinality :many} {:db/ident :pay/sum :db/valueType :bigdec :db/cardinality :one}]");
    Set<Keyword> tags = Set.of(Keyword.of("late"), Keyword.of("large"));
    TxRequest payment =
        TxRequest.of(
            List.of(
                Map.of(
                    "db/doc", "optioned 1", "pay/tags", tags, "pay/sum", new BigDecimal("7.50"))));
    List<TxRequest> inFiles = List.of(payment, payment.withUser("ann"), payment.withReason("due"));
    int names = 0;
    for (TxRequest inFile : inFiles) {
      String name = "optioned" + names++;
      varve.transact(payment.withUser("ann").withReason("due").withKey(name));
      Import job = Import.of(name, List.<ImportItem>of(() -> inFile));
      for (Import each : List.of(job, job.inAnyOrder())) {
        assertThatThrownBy(() -> varve.importAll(each)).hasMessageContaining("itself");
      }
    }
    assertThat(saved("optioned")).hasSize(3);
    varve.importAll(Import.of("optioned0", List.<ImportItem>of(() -> payment.withUser("bob"))));
    assertThat(saved("optioned")).hasSize(4);
  }

  @Test
  void anEqualPaymentMayFollowOneThatHasTheBareNameAsItsKey() {
    run("named", List.of(1), 1);
    ImportItem lone = () -> item("named", 1).request().withKey("named");
    varve.importAll(Import.of("named", List.of(lone, item("named", -1))));
    assertThat(saved("named")).hasSize(2);
  }

  @Test
  void aLonePaymentThatIsHeldUpDuringItsImportSavesNothing() {
    for (long attempt = 0; attempt < 2; attempt++) {
      String name = "late" + attempt;
      Map<String, Object> held = payment(name, 1, name);
      held.put("attempt", attempt);
      varve.importAll(Import.of(name, List.of(item(name, 1))));
      var _ = catchThrowable(() -> transact(held));
      assertThat(saved(name)).hasSize(1);
    }
  }

  @Test
  void norDoesOneThatFollowsALoneOne() {
    for (boolean ordered : List.of(true, false)) {
      String name = "second-" + ordered;
      run(name, List.of(1), 1);
      Import job = Import.of(name, List.of(item(name, 2)));
      varve.importAll(ordered ? job : job.inAnyOrder());
      assertThatThrownBy(() -> transact(payment(name, 2, name + "/2")))
          .isInstanceOf(ConflictException.class);

      varve.importAll(Import.of(name, List.of(item(name, 2), item(name, 3))));
      assertThat(saved(name)).containsExactlyInAnyOrder(name + " 1", name + " 2", name + " 3");
    }
  }

  @Test
  void aLonePaymentThatOvertakesItsImportIsSavedOnce() {
    String name = "overtaken";
    run("another", List.of(1), 1);
    AtomicInteger passes = new AtomicInteger();
    Iterable<ImportItem> items =
        () -> {
          // The import has been checked, and has sent nothing.
          if (passes.incrementAndGet() == 2) {
            run(name, List.of(1), 1);
          }
          return List.of(item(name, 1)).iterator();
        };
    varve.importAll(Import.of(name, items));
    assertThat(passes).hasValue(2);
    assertThat(saved(name)).hasSize(1);
  }

  @Test
  void aRunDoesNotSendAnewWhatAnotherHasShutOut() {
    Item lone = new Item("here", null, 1, true, payment("raced", 1, null));
    RunKeys keys = new RunKeys("raced", List.of(lone), false, RunKeysTest::transact);
    keys.giveAgain();
    assertThat(keys.attemptAfter(lone, 0)).isOne();
    run("raced", List.of(1, 2), 2);
    long refused = highestRefused(lone);
    assertThatThrownBy(() -> keys.attemptAfter(lone, refused)).hasMessageContaining("another run");
    assertThatThrownBy(
            () -> varve.transact(TxRequest.of(List.of(Map.of("no/such", 1))).withKey("raced")))
        .hasMessageContaining("no/such");
    assertThatThrownBy(() -> keys.attemptAfter(lone, highestRefused(lone)))
        .hasMessageContaining("another run");
  }

  @Test
  void butGoesOnAfterAnImportThatItNames() {
    run("after", List.of(1), 1);
    varve.importAll(Import.of("after", List.of(item("after", 2))));
    Item third = new Item("here", null, 3, true, payment("after", 3, null));
    List<Item> items =
        List.of(
            new Item("here", null, 1, true, payment("after", 1, null)),
            new Item("here", null, 2, false, payment("after", 2, "after/1")),
            third);
    RunKeys keys = new RunKeys("after", items, false, RunKeysTest::transact);
    keys.giveAgain();
    third.fields().put("attempt", keys.attemptAfter(third, highestRefused(third)));
    transact(third.fields());
    assertThat(saved("after")).containsExactlyInAnyOrder("after 1", "after 2", "after 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfItWasHeldUpWhileAnotherSavedThatKey(boolean markIsPassed) {
    String name = "held-" + markIsPassed;
    run(name, "1");
    List<Item> items = items(name, "1 2");
    RunKeys held = new RunKeys(name, items, false, RunKeysTest::transact);
    held.giveAgain();
    if (markIsPassed) {
      varve.importAll(job(name, "2"));
      Map<String, Object> bad = payment(name, 9, name + "/2");
      bad.put("attempt", highestRefused(new Item("here", null, 9, true, bad)) + 5000);
      bad.put("data", List.of(Map.of("no/such", 1)));
      assertThatThrownBy(() -> transact(bad)).hasMessageContaining("no/such");
    } else {
      run(name, "1:K 2");
    }
    assertThatThrownBy(() -> send(held, items.getLast())).isInstanceOf(ConflictException.class);
    run(name, "1:K 2 3");
    assertThat(saved(name)).containsExactlyInAnyOrder(name + " 1", name + " 2", name + " 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 2|1 2 3|1:K 2:K/2 3", "1|1 2|1:K 2:K/1"})
  void whicheverKeyItWasAboutToSend(String steps) {
    String[] inputs = steps.split("\\|", -1);
    String name = "about-" + inputs[0].length();
    run(name, "1");
    run(name, inputs[0]);
    List<Item> items = items(name, inputs[1]);
    RunKeys held = new RunKeys(name, items, false, RunKeysTest::transact);
    held.giveAgain();
    run(name, inputs[2]);
    assertThatThrownBy(() -> send(held, items.getLast())).isInstanceOf(ConflictException.class);
    assertThat(saved(name)).hasSameSizeAs(items).doesNotHaveDuplicates();
  }

  @Test
  void orWhoseFirstKeyItDraws() {
    run("draws", "1");
    varve.importAll(job("draws", "2"));
    run("draws", "1:K 2 3");
    assertThat(saved("draws")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void orThatItsCheckRefused() {
    run("checked", "1");
    for (Import job :
        List.of(
            job("checked", "1 2 3"), job("checked", "2 1"), job("checked", "1 2").inAnyOrder())) {
      assertThatThrownBy(() -> varve.importAll(job)).hasMessageContaining("itself");
    }
    run("checked", "1 2 3");
    assertThat(saved("checked")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void afterAnImportThatMayStillSaveItsFirstTheAdvisedKeyGoesOn() {
    run("advised", "1");
    ImportItem unknown = () -> TxRequest.of(List.of(Map.of("no/such", 1)));
    assertThatThrownBy(() -> varve.importAll(Import.of("advised", List.of(unknown))))
        .hasMessageContaining("no/such");
    for (String input : List.of("1 2 3", "1 2 3:K/1")) {
      assertThatThrownBy(() -> run("advised", input)).hasMessageEndingWith("\"advised/1\"");
    }
    run("advised", "1 2:K/1 3");
    varve.importAll(job("advised", "2 3"));
    assertThat(saved("advised")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void aPaymentThatFollowsALoneOneWhileItsImportIsCheckedIsSavedOnce() {
    String name = "during";
    run(name, "1");
    // The input is read ahead, but not this far before its first has been checked.
    int count = 20_000;
    Iterable<ImportItem> items =
        () ->
            Stream.iterate(2, payment -> payment <= count, payment -> payment + 1)
                .map(payment -> {
                  if (payment == count) {
                    run(name, "1 2");
                  }
                  return item(name, payment);
                })
                .iterator();
    assertThatThrownBy(() -> varve.importAll(Import.of(name, items)))
        .hasMessageContaining("during/2");
    assertThat(saved(name)).containsExactlyInAnyOrder("during 1", "during 2");
  }

  private static long highestRefused(Item item) {
    return (Long)
        catchThrowableOfType(ConflictException.class, () -> transact(item.fields()))
            .detail()
            .actual();
  }

  @Test
  void aPaymentThatTheLastReleaseNumberedAmongAllIsNotSavedAgain() {
    transact(payment("former", 2, "former/2"));
    assertThatThrownBy(() -> run("former", List.of(-1, 2), 2))
        .hasMessageContaining("give it the key \"former/2\"");
  }

  @Test
  void aPaymentDoesNotDrawTheKeyThatAnEqualOneWasGiven() {
    List<Item> items =
        List.of(
            new Item("first", null, 1, false, payment("given", 1, "given/1")),
            new Item("second", null, 2, true, payment("given", 1, null)));
    assertThatThrownBy(new RunKeys("given", items, false, RunKeysTest::transact)::giveAgain)
        .hasMessageStartingWith("second: this would get the key");
  }

  /** Sends the first so many, and requires them to be saved. */
  private static void run(String name, List<Integer> input, int sent) {
    List<Item> items = new ArrayList<>();
    for (int payment : input) {
      String key = payment < 0 ? name + payment : null;
      items.add(new Item("here", null, items.size() + 1, key == null, payment(name, payment, key)));
    }
    new RunKeys(name, items, false, RunKeysTest::transact).giveAgain();
    for (int i = 0; i < sent; i++) {
      // The command sends a refused key anew.
      items.get(i).fields().put("attempt", 99L);
      transact(items.get(i).fields());
      assertThat(saved(name)).contains(name + " " + Math.abs(input.get(i)));
    }
  }

  private static Map<String, Object> payment(String name, int payment, String key) {
    Map<String, Object> fields = new HashMap<>();
    fields.put("data", List.of(Map.of("db/doc", name + " " + Math.abs(payment))));
    fields.put("key", key);
    return fields;
  }

  private static TxRequest request(Map<String, Object> fields) {
    return TxRequest.of((List<?>) fields.get("data")).withKey((String) fields.get("key"));
  }

  private static long transact(Map<String, Object> fields) {
    Sender sender =
        new Sender(null, null, null, Duration.ZERO, (Long) fields.getOrDefault("attempt", 0L));
    try {
      return varve.transactFor(sender, request(fields), Duration.ofMinutes(1)).join().t();
    } catch (CompletionException e) {
      throw VarveException.from(e);
    }
  }

  private static List<String> saved(String name) {
    return StreamSupport.stream(varve.db().datoms(Index.AEVT, "db/doc").spliterator(), false)
        .map(fact -> (String) fact.v())
        .filter(text -> text.startsWith(name + " "))
        .toList();
  }
}
