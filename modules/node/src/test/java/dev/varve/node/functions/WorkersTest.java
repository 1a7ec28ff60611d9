package dev.varve.node.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.Unordered;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.node.Embedded;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import dev.varve.tx.functions.Isolation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Its nested class is listed in META-INF/services. */
public class WorkersTest {
  /** Does what its first argument says. */
  public static final class Probe implements TxFunction, EntityPredicate, AttributePredicate {
    @Override
    public String name() {
      return "test/probe";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      String said =
          switch ((String) arguments.getFirst()) {
            case "array" -> "rows: " + new long[20_000_000].length;
            case "growth" ->
                "rows: " + Stream.generate(() -> new byte[1000]).limit(200_000).toList().size();
            case "creep" -> creep(Integer.parseInt((String) arguments.getLast()));
            case "nextDay" -> ((LocalDate) arguments.getLast()).plusDays(1).toString();
            case "names" ->
                new TreeSet<>(before.schema().names(before.resolve(":x/valid"))).toString();
            case "ever" -> before.asOf(0).attributeEver("x/number").ident().toString();
            case "set" -> String.valueOf(arguments.getLast() instanceof Unordered);
            case "coerce" ->
                "" + before.coerce(before.attribute("db/tupleTypes"), arguments.getLast());
            case "resolve" -> "" + before.resolve(arguments.getLast());
            case "lookup" ->
                "" + before.lookup(before.attribute("db/tupleTypes").id(), arguments.getLast());
            case "scan" ->
                ""
                    + before
                        .scan(
                            Scan.value(before.attribute("db/tupleTypes").id(), arguments.getLast()))
                        .hasNext();
            case "copy" ->
                (String)
                    before
                        .facts(before.resolve(":x/valid"), before.attribute("db/doc").id())
                        .getFirst()
                        .v();
            case "loop" -> loop(Path.of((String) arguments.getLast()));
            case "late" -> late(Path.of((String) arguments.getLast()));
            case "null" -> "" + before.coerce(before.attribute("x/number"), null);
            case "passing" -> throw new VarveException(ErrorCode.UNAVAILABLE, "no rate");
            case "memory" -> throw new OutOfMemoryError("no buffer");
            case "wordless" -> throw VarveException.invalid(new Exception().getMessage());
            case "unprintable" -> throw new Unprintable();
            case "wordy" -> throw new IllegalStateException("no".repeat(1 << 20));
            case "bare" -> Probe.<RuntimeException>bare();
            case "child" -> child();
            case "throw" -> throw new IllegalStateException("no");
            case "wait" -> waitOnce(Path.of((String) arguments.getLast()));
            default -> readAll(before);
          };
      return List.of(List.of("db/add", ":x/out", "db/doc", said));
    }

    @Override
    public boolean test(Db after, long entity) {
      return after.facts(entity).stream().allMatch(fact -> test(fact.v()));
    }

    @Override
    public boolean test(Object value) {
      if (value.equals("worse")) {
        throw new IllegalStateException();
      }
      return !value.equals("bad");
    }

    /** Keeps so many MiB, and drops much more on the way. Gives up if its JVM thrashes. */
    private static String creep(int mebibytes) {
      GarbageCollectorMXBean full =
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .filter(collector -> collector.getName().equals("MarkSweepCompact"))
              .findAny()
              .orElseThrow();
      long before = full.getCollectionCount();
      long seen = before;
      List<byte[]> kept = new ArrayList<>();
      while (kept.size() < mebibytes * 64) {
        kept.add(new byte[16 << 10]);
        for (int i = 0; i < 50; i++) {
          kept.set(kept.size() - 1, new byte[16 << 10]);
        }
        if (full.getCollectionCount() > seen) {
          seen = full.getCollectionCount();
          LockSupport.parkNanos(100_000_000);
        }
        if (seen - before > 30) {
          throw new IllegalStateException("it thrashes");
        }
      }
      return "kept";
    }

    /** Throws as code in a language without checked exceptions can. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> String bare() throws T {
      throw (T) new Throwable("no");
    }

    private static String child() {
      try {
        Process child = new ProcessBuilder("sh", "-c", "cat; echo noise").inheritIO().start();
        return "exit " + child.onExit().join().exitValue();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static String waitOnce(Path begun) {
      try {
        Files.createFile(begun);
      } catch (IOException _) {
        return "again";
      }
      while (true) {
        LockSupport.park();
      }
    }

    /** Fills its heap in each run but the second, which outlasts the test. */
    private static String late(Path folder) {
      if (folder.toFile().list().length == 1) {
        return loop(folder);
      }
      leaveFile(folder);
      return "rows: " + new long[20_000_000].length;
    }

    private static void leaveFile(Path folder) {
      try {
        Files.createTempFile(folder, "run", "");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Leaves a file for each run, and returns once there is one named "end". */
    private static String loop(Path folder) {
      leaveFile(folder);
      while (!Files.exists(folder.resolve("end"))) {
        LockSupport.parkNanos(10_000_000);
      }
      return "ended";
    }

    private static String readAll(Db db) {
      Attribute number = db.attribute("x/number");
      long first = db.resolve(List.of("x/number", 0));
      Schema schema = db.schema();
      // More scans than the node keeps open.
      List<Iterator<Datom>> scans =
          Stream.generate(() -> db.scan(Scan.attribute(number.id()))).limit(40).toList();
      List<Datom> inTurn = new ArrayList<>();
      while (scans.getFirst().hasNext()) {
        scans.forEach(scan -> inTurn.add(scan.next()));
      }
      Db past = db.asOf(2).asOf(1);
      return Arrays.asList(
              number,
              inTurn,
              inTurn.stream().distinct().map(fact -> db.facts(fact.e())).toList(),
              db.facts(first),
              db.facts(first, number.id()),
              db.lookup(number.id(), 7L),
              db.entity(Keyword.of("x/out")),
              db.attributesOf(first).next(),
              db.exists(first),
              past.exists(first),
              past.t(),
              db.history(Scan.entity(first, Scan.ANY), 0).next(),
              db.coerce(db.attribute("db/txInstant"), Instant.EPOCH.atOffset(ZoneOffset.UTC)),
              db.tAt(0).join(),
              schema.attribute(Keyword.of("x/number")),
              schema.attributes(),
              schema.ident(number.id()),
              schema.ident(first),
              schema.wasEverNamed(number.id()),
              schema.asOf(0).attribute(number.id()))
          .toString();
    }
  }

  private static final class Unprintable extends RuntimeException {
    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  private static final Workers WORKERS = new Workers(64 << 20, Duration.ofMinutes(1));

  @TempDir static Path dir;
  private static Connection apart;

  @BeforeAll
  static void start() {
    Isolation.use(WORKERS);
    apart = open("apart");
  }

  @AfterAll
  static void stop() {
    Isolation.use(null);
    apart.close();
    WORKERS.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"array", "growth"})
  void oneThatFillsTheHeapCostsOnlyItsOwnTransaction(String how) throws InterruptedException {
    Path begun = dir.resolve(how);
    CompletableFuture<String> bystander =
        CompletableFuture.supplyAsync(() -> call(apart, "wait", begun.toString()));
    while (!Files.exists(begun) && !bystander.isDone()) {
      Thread.sleep(10);
    }
    assertThatThrownBy(() -> call(apart, how))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE))
        .hasMessageContaining("test/probe needs more than the 64 MiB");
    assertThat(bystander.join()).isEqualTo("again");
  }

  @Test
  void aFunctionSeesNamesAndLaterAttributes() {
    assertThat(call(apart, "names")).isEqualTo("[:x/valid]");
    assertThat(call(apart, "ever")).isEqualTo(":x/number");
  }

  /** Any other would answer from the built-in schema. */
  @Test
  void aFunctionsSchemaInheritsOnlyWhatReadsNoNamesItself() {
    assertThat(RemoteSchema.class.getMethods())
        .filteredOn(method -> method.getDeclaringClass() == Schema.class)
        .filteredOn(method -> !Modifier.isStatic(method.getModifiers()))
        .extracting(Method::getName)
        .containsOnly("attributeOf", "sharing", "heapBytes");
  }

  @Test
  void aSetIsStillOneInAFunction() {
    transact(apart, List.of(List.of("test/probe", "set", Set.of(1, 2))));
    assertThat(apart.db().query("[:find ?d . :where [:x/out :db/doc ?d]]")).isEqualTo("true");
  }

  @Test
  void aFunctionsReadTakesNoSetForAList() {
    for (String read : List.of("coerce", "resolve", "lookup", "scan")) {
      assertThatThrownBy(() ->
              transact(
                  apart, List.of(List.of("test/probe", read, Set.of("db/ident", "x/longer-name")))))
          .as(read)
          .hasMessageContaining("a set has no order");
    }
  }

  @Test
  void aDateReachesAFunctionAsALocalDate() {
    transact(apart, List.of(List.of("test/probe", "nextDay", LocalDate.of(2024, 2, 28))));
    assertThat(apart.db().query("[:find ?d . :where [:x/out :db/doc ?d]]")).isEqualTo("2024-02-29");
  }

  @Test
  void oneThatFillsTheHeapBitByBitIsRefusedBeforeItThrashes() {
    assertThatThrownBy(() -> call(apart, "creep", "1000"))
        .hasMessageContaining("test/probe needs more than the 64 MiB");
  }

  @Test
  void oneThatNearlyFillsTheHeapIsNotRefused() {
    for (int i = 0; i < 2; i++) {
      assertThat(call(apart, "creep", "54")).isEqualTo("kept");
    }
  }

  @Test
  void afterARunAloneThatBeganLateTheNextTryBeginsAlone(@TempDir Path runs) throws Exception {
    try (Workers workers = new Workers(64 << 20, Duration.ZERO)) {
      Runnable call =
          () -> workers.function("test/probe").apply(unread(), List.of("late", runs.toString()));
      CompletableFuture<Void> first = CompletableFuture.runAsync(call, Thread::startVirtualThread);
      awaitRuns(runs, 2);
      assertThatThrownBy(call::run).isInstanceOf(Isolation.OutOfHeap.class);
      assertThat(runs.toFile().list()).hasSize(3);
      Files.createFile(runs.resolve("end"));
      first.join();
    }
  }

  @Test
  void theOldestCallsOfAProcessThatEndsRunAgain(@TempDir Path runs) throws Exception {
    List<CompletableFuture<List<?>>> calls = new ArrayList<>();
    try (Workers workers = new Workers(64 << 20, Duration.ofMinutes(1))) {
      TxFunction probe = workers.function("test/probe");
      for (int i = 1; i <= 12; i++) {
        calls.add(
            CompletableFuture.supplyAsync(
                () -> probe.apply(unread(), List.of("loop", runs.toString())),
                task -> Thread.ofPlatform().start(task)));
        awaitRuns(runs, i);
      }
    }
    awaitRuns(runs, 14);
    Files.createFile(runs.resolve("end"));
    assertThat(calls.subList(0, 2)).allSatisfy(call -> assertThat(call.join()).hasSize(1));
    assertThat(calls.subList(2, 12))
        .allSatisfy(call -> assertThatThrownBy(call::join).hasMessageContaining("has ended"));
  }

  @Test
  void noCallWaitsForALoopThatRunsAgain(@TempDir Path runs) throws Exception {
    CompletableFuture<String> looping = loop(runs);
    awaitRuns(runs, 1);
    assertThatThrownBy(() -> call(apart, "array")).hasMessageContaining("needs more than");
    awaitRuns(runs, 2);

    assertThatThrownBy(() -> call(apart, "array")).hasMessageContaining("needs more than");
    assertThat(looping).isNotDone();
    assertThat(WORKERS.wasDisturbed()).isTrue();
    Files.createFile(runs.resolve("end"));
    assertThat(looping.join()).isEqualTo("ended");
  }

  @Test
  void aCallThatIsGivenUpLeavesItsNeighboursRunning(@TempDir Path stuck, @TempDir Path sound)
      throws Exception {
    WorkerProcess worker = WorkerProcess.start(64 << 20, Duration.ofSeconds(5), () -> {});
    try {
      Db db = unread();
      CompletableFuture<Wire.Body> neighbour =
          CompletableFuture.supplyAsync(
              () -> worker.call(looping(sound), db, System.nanoTime() + 60_000_000_000L),
              Thread::startVirtualThread);
      awaitRuns(sound, 1);
      assertThatThrownBy(() -> worker.call(looping(stuck), db, System.nanoTime() + 100_000_000))
          .hasMessageContaining("given up");
      assertThat(worker.takesCalls()).isFalse();
      Thread.sleep(3 * Wire.BEAT.toMillis());
      Files.createFile(sound.resolve("end"));
      assertThat(neighbour.join()).isInstanceOf(Wire.Value.class);
    } finally {
      worker.kill();
    }
  }

  @ParameterizedTest
  @CsvSource({"null, INVALID", "memory, OVERLOADED", "wordless, INVALID"})
  void aFailureHasTheCodeThatItWouldInTheNode(String how, ErrorCode code) {
    assertThatThrownBy(() -> call(apart, how))
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void aFailureThatCannotBePrintedStillRefusesItsTransaction() {
    assertThatThrownBy(() -> call(apart, "unprintable"))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("Unprintable");
  }

  @Test
  void aFunctionReadsWhatItWouldInTheNode() {
    Isolation.use(null);
    try (Connection within = open("within")) {
      assertThat(call(apart, "read")).isEqualTo(call(within, "read"));
    } finally {
      Isolation.use(WORKERS);
    }
  }

  @Test
  void aRepeatedCallSeesWhatHasChangedSince() {
    for (int i = 1; i <= 3; i++) {
      transact(apart, List.of(Map.of("db/id", ":x/valid", "db/doc", "version " + i)));
      assertThat(call(apart, "copy")).isEqualTo("version " + i);
    }
  }

  @ParameterizedTest
  @CsvSource({"bad, fails test/probe", "worse, refused: java.lang.IllegalStateException"})
  void ofManyValuesTheOneAtFaultIsNamed(String value, String message) {
    List<?> data = Stream.of("a", "b", value, "c").map(text -> Map.of("x/text", text)).toList();
    assertThatThrownBy(() -> transact(apart, data))
        .hasMessageStartingWith("data[2]")
        .hasMessageContaining(message);
  }

  @Test
  void aProgramThatAFunctionStartsMayPrintAndRead() {
    assertThat(call(apart, "child")).contains("exit 0");
  }

  @Test
  void aHugeMessageIsCutAndSaysSo() {
    assertThatThrownBy(() -> call(apart, "wordy"))
        .isInstanceOf(ConflictException.class)
        .message()
        .hasSizeLessThan(2000)
        .contains("IllegalStateException: nono")
        .endsWith("the rest is cut)");
  }

  @Test
  void aCodeForAPassingFaultRefusesItsTransactionToo() {
    assertThatThrownBy(() -> call(apart, "passing"))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("no rate");
  }

  @Test
  void aBareThrowableRefusesItsTransaction() {
    assertThatThrownBy(() -> call(apart, "bare"))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("java.lang.Throwable: no");
  }

  @Test
  void refusalsComeThrough() {
    assertThatThrownBy(() -> call(apart, "throw"))
        .isInstanceOf(ConflictException.class)
        .hasMessage("data[0]: test/probe refused: java.lang.IllegalStateException: no");
    for (String request : List.of("{:x/text \"%s\"}", "{:db/doc \"%s\" :db/ensure :x/valid}")) {
      transact(apart, Edn.parseAll(request.formatted("good")));
      assertThatThrownBy(() -> transact(apart, Edn.parseAll(request.formatted("bad"))))
          .hasMessageContaining("fails test/probe");
    }
  }

  private static CompletableFuture<String> loop(Path runs) {
    return CompletableFuture.supplyAsync(
        () -> call(apart, "loop", runs.toString()), Thread::startVirtualThread);
  }

  private static Db unread() {
    return (Db)
        Proxy.newProxyInstance(
            Db.class.getClassLoader(), new Class<?>[] {Db.class}, (_, _, _) -> 0L);
  }

  private static Wire.Request looping(Path runs) {
    return new Wire.Request(
        Wire.Kind.FUNCTION, "test/probe", Workers.pack(List.of("loop", runs.toString())));
  }

  private static void awaitRuns(Path runs, int count) throws InterruptedException {
    for (int tries = 0; runs.toFile().list().length < count; tries++) {
      assertThat(tries).isLessThan(3000);
      Thread.sleep(10);
    }
  }

  private static Connection open(String name) {
    Connection varve = Embedded.open(dir.resolve(name));
    varve.transact(
        """
        [{:db/ident :x/number :db/valueType :long :db/cardinality :one :db/unique :identity}
         {:db/ident :x/text :db/valueType :string :db/cardinality :one :db.attr/preds test/probe}
         {:db/ident :x/valid :db.entity/preds test/probe}
         {:db/ident :x/out}]
        """);
    varve.transact(IntStream.range(0, 30).mapToObj(i -> Map.of("x/number", i)).toList());
    return varve;
  }

  /** Processes start slowly on a busy machine. */
  private static void transact(Connection varve, List<?> data) {
    try {
      varve.transactAsync(TxRequest.of(data), null, Duration.ofMinutes(1)).join();
    } catch (CompletionException e) {
      throw VarveException.from(e);
    }
  }

  private static String call(Connection varve, String... arguments) {
    transact(varve, List.of(Stream.concat(Stream.of("test/probe"), Stream.of(arguments)).toList()));
    return String.valueOf(varve.db().query("[:find ?d . :where [:x/out :db/doc ?d]]"));
  }
}
