import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.peer.Varve;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/**
 * Reads open claims through a relay while writes go on, as nobody and three viewers in turn, and prints the
 * thread's processor time for each. Takes the benchmark's cluster. The first run gives its claims
 * a region: then enable rights, and transact policy.json.
 */
public class PolicyCost {
  public static void main(String[] args) throws Exception {
    try (Connection varve = Varve.connect(Path.of(args[0]))) {
      List<Object> numbers = new ArrayList<>();
      varve.db().query(Query.of("[:find [?n ...] :where [?c :claim/status :status/open] [?c :claim/number ?n]]")).forEach(numbers::add);
      if (varve.db().schema().attribute(Keyword.of("claim/region")) == null) {
        varve.transact("""
            [{:db/ident :claim/region :db/valueType :string :db/cardinality :one}
             {:db/ident :claim/touch :db/valueType :long :db/cardinality :one}
             {:db/ident :claim/medical :db/valueType :ref :db/cardinality :many :db/isComponent true}]""");
        varve.transact(numbers.stream().map(n -> Map.of("claim/number", n, "claim/region", "north")).toList());
        return;
      }
      Thread.sleep(40_000); // The peer stops following the feed, if the query made it start.
      Thread.ofPlatform().daemon().start(() -> {
        for (long i = 0; ; i++) {
          varve.transact(List.of(Map.of("claim/number", numbers.getFirst(), "claim/touch", i)));
          java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        }
      });
      List<Connection> views = List.of(varve, varve.as(Viewer.of("a", "auditors")), varve.as(Viewer.of("r", "regional", "north")), varve.as(Viewer.of("e", "excepting")));
      var threads = ManagementFactory.getThreadMXBean();
      Random random = new Random(1);
      for (int round = 0; round < 8; round++) {
        long[] used = new long[views.size()];
        for (int i = 0; i < 4000 * used.length; i++) {
          used[i % used.length] -= threads.getCurrentThreadCpuTime();
          Objects.requireNonNull(views.get(i % used.length).db().pull(ClaimsSchema.WHOLE_CLAIM, List.of("claim/number", numbers.get(random.nextInt(numbers.size())))));
          used[i % used.length] += threads.getCurrentThreadCpuTime();
        }
        System.out.println("none, auditors, regional, excepting: " + Arrays.toString(Arrays.stream(used).map(ns -> ns / 4_000_000).toArray()) + " us");
      }
      System.exit(0);
    }
  }
}
