import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.node.Embedded;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.Supplier;

/**
 * Scans and sums a million payments of 200,000 claims, with no viewer and for one who sees a quarter.
 * Takes a folder, which it fills the first time, and a count of rounds.
 */
public class ScanCost {
  public static void main(String[] args) throws Exception {
    boolean isNew = !Files.exists(Path.of(args[0]));
    try (Connection varve = Embedded.open(Path.of(args[0]))) {
      if (isNew) load(varve);
      for (int round = 0; round < Integer.parseInt(args[1]); round++) {
        Database all = varve.db().within(Duration.ofMinutes(4));
        for (Database db : List.of(all, all.as(Viewer.of("ann", "adjusters", "north")))) {
          time("scan", () -> scan(db));
          time("sum", () -> sum(db));
        }
        System.out.println();
      }
    }
  }

  static Object scan(Database db) {
    long count = 0;
    for (Fact fact : db.datoms(Index.AEVT, "payment/amount")) count++;
    return count;
  }

  static Object sum(Database db) {
    return db.query(Query.of("[:find (sum ?a) . :with ?p :where [?p :payment/amount ?a]]").within(Duration.ofMinutes(4))).value();
  }

  static void time(String name, Supplier<Object> work) {
    var process = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long start = System.nanoTime(), used = process.getProcessCpuTime();
    Object answer = work.get();
    System.out.printf("%s %s: %d ms, %d of processor | ", name, answer, (System.nanoTime() - start) / 1_000_000, (process.getProcessCpuTime() - used) / 1_000_000);
  }

  static void load(Connection varve) throws InterruptedException {
    varve.transact("""
        [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
         {:db/ident :claim/region :db/valueType :string :db/cardinality :one :db/index true}
         {:db/ident :claim/payments :db/valueType :ref :db/cardinality :many :db/isComponent true}
         {:db/ident :payment/ref :db/valueType :long :db/cardinality :one :db/unique :identity}
         {:db/ident :payment/amount :db/valueType :bigdec :db/cardinality :one}
         {:db/ident :payment/kind :db/valueType :string :db/cardinality :one}]""");
    Random random = new Random(1);
    for (int batch = 0; batch < 400; batch++) {
      List<Object> claims = new ArrayList<>();
      for (int n = batch * 500; n < batch * 500 + 500; n++) {
        List<Object> payments = new ArrayList<>();
        for (int p = 0; p < 5; p++) {
          payments.add(Map.of("payment/ref", n * 5L + p, "payment/amount", BigDecimal.valueOf(random.nextInt(5_000_000), 2), "payment/kind", "kind " + p));
        }
        claims.add(Map.of("claim/number", "C-" + n, "claim/region", List.of("north", "south", "east", "west").get(n % 4), "claim/payments", payments));
      }
      varve.transact(claims);
    }
    varve.transact("[[:db/enableRights]]");
    varve.transact("[[:db/setPolicy [{:group \"adjusters\" :read [\"claim/*\" \"payment/*\"] :except [\"payment/kind\"] :whereGroup [\"claim/region\"]}]]]");
    Thread.sleep(15_000);
  }
}
