import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.Varve;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** An application with a peer inside: java Application.java D load|threads|time. Checks every answer. */
public class Application {
  static final int CLAIMS = 30_000;

  public static void main(String[] args) throws Exception {
    try (Connection c = Varve.connect(Path.of(args[0]))) {
      switch (args[1]) {
        case "load" -> load(c);
        case "threads" -> threads(c);
        default -> time(c);
      }
    }
  }

  static void load(Connection c) {
    c.transact("""
        [{:db/ident :c/n :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
         {:db/ident :c/r :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one}
         {:db/ident :c/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
         {:db/ident :c/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}]""");
    for (int i = 0; i < CLAIMS; ) {
      List<Object> data = new ArrayList<>();
      for (int end = i + 500; i < end; i++) {
        data.add(Map.of("c/n", "C-" + i, "c/r", BigDecimal.valueOf(i), "c/notes", List.of(Map.of("c/body", "a"), Map.of("c/body", "b"))));
      }
      c.transact(TxRequest.of(data));
    }
  }

  static void read(Database db, int i) {
    if (!BigDecimal.valueOf(i).equals(db.pull("[*]", List.of("c/n", "C-" + i)).get("c/r"))) {
      throw new AssertionError("wrong answer for " + i);
    }
  }

  static void threads(Connection c) throws Exception {
    List<Future<?>> tasks = new ArrayList<>();
    Semaphore atOnce = new Semaphore(300);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int n = 0; n < 6000; n++) {
        int i = n * 5;
        atOnce.acquire();
        tasks.add(threads.submit(() -> {
          try {
            TxResult saved = c.transact(TxRequest.of(List.of(Map.of("c/n", "C-" + i, "c/body", "" + System.nanoTime()))));
            Database db = c.db(Basis.NEWEST.asOf(saved.instant())).within(Duration.ofSeconds(60));
            read(db, i);
            Object found = db.query("[:find ?r . :in $ ?n :where [?c :c/n ?n] [?c :c/r ?r]]", "C-" + i);
            if (!BigDecimal.valueOf(i).equals(found) || c.log(saved.t(), saved.t()).iterator().next().t() != saved.t()
                || db.diff(List.of("c/n", "C-" + i), db.asOf(saved.t() - 1)).isEmpty()) {
              throw new AssertionError("wrong answer for " + i);
            }
          } finally {
            atOnce.release();
          }
        }));
      }
    }
    Map<String, Integer> outcomes = new TreeMap<>();
    tasks.forEach(t -> outcomes.merge(t.state() == Future.State.SUCCESS ? "right" : t.exceptionNow().toString().replaceAll("[-0-9a-f]{8,}|\\d+", ""), 1, Integer::sum));
    System.out.println(outcomes);
  }

  static void time(Connection c) throws Exception {
    Thread.sleep(3000);
    var clock = java.lang.management.ManagementFactory.getThreadMXBean();
    double[] rounds = new double[300];
    for (int round = 0; round < rounds.length; round++) {
      int reads = round == 0 ? CLAIMS : 5000;
      long start = clock.getCurrentThreadCpuTime();
      for (int i = 0; i < reads; i++) {
        read(c.db(), round == 0 ? i : i % 1000);
      }
      rounds[round] = (clock.getCurrentThreadCpuTime() - start) / 1e3 / reads;
    }
    Arrays.sort(rounds, 1, rounds.length);
    System.out.printf("us a read: first %.1f, cached best %.2f, median %.2f%n", rounds[0], rounds[1], rounds[150]);
  }
}
