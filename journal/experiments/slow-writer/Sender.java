import dev.varve.api.Connection;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Sends transactions of 22 new facts at a steady rate. Arguments: a cluster's folder, and steps like 300:10 for a rate and its seconds. */
public class Sender {
  public static void main(String[] args) throws Exception {
    Connection connection = Varve.connect(Path.of(args[0]));
    List<Object> schema = new ArrayList<>();
    for (int a = 0; a < 22; a++) {
      schema.add(Map.of("db/ident", "f/a" + a, "db/valueType", "long", "db/cardinality", "one"));
    }
    connection.transact(TxRequest.of(schema));
    for (String step : List.of(args).subList(1, args.length)) {
      int rate = Integer.parseInt(step.split(":")[0]), seconds = Integer.parseInt(step.split(":")[1]);
      Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
      List<Long> waits = Collections.synchronizedList(new ArrayList<>());
      List<CompletableFuture<?>> calls = new ArrayList<>();
      long startNs = System.nanoTime();
      for (long n = 0; n < rate * seconds; n++) {
        long dueNs = startNs + n * 1_000_000_000 / rate;
        LockSupport.parkNanos(dueNs - System.nanoTime());
        Map<String, Object> entity = new HashMap<>();
        for (int a = 0; a < 22; a++) entity.put("f/a" + a, n + a);
        calls.add(connection.transactAsync(TxRequest.of(List.of(entity)).withKey(startNs + "-" + n)).handle((_, failure) -> {
          if (failure == null) waits.add((System.nanoTime() - dueNs) / 1_000_000);
          return outcomes.merge(failure == null ? "saved" : VarveException.from(failure).code().toString(), 1, Integer::sum);
        }));
      }
      calls.forEach(CompletableFuture::join);
      Collections.sort(waits);
      System.out.println(step + " " + outcomes + (waits.isEmpty() ? "" : " median " + waits.get(waits.size() / 2) + " ms, longest " + waits.getLast()));
      Thread.sleep(3000);
    }
    connection.close();
  }
}
