import dev.varve.api.*;
import dev.varve.peer.Varve;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** Plain CLUSTER READS_A_SECOND SECONDS: an application that only pulls claims, by Zipf's law. */
public class Plain {
  static final String CLAIM = "[* {:claim/adjuster [:adjuster/name] :claim/parties [:party/name]}]";

  public static void main(String[] args) throws Exception {
    Path file = Path.of(args[0], "numbers.txt");
    try (Connection connection = Varve.connect(Path.of(args[0]))) {
      if (!Files.exists(file)) {
        List<String> all = new ArrayList<>();
        for (Object each : (Collection<?>) connection.db().query("[:find [?n ...] :where [_ :claim/number ?n]]")) {
          all.add((String) each);
        }
        Collections.shuffle(all, new Random(1));
        Files.write(file, all);
        return;
      }
      byte[] numbers = Files.readAllBytes(file);
      int[] ends = java.util.stream.IntStream.range(-1, numbers.length).filter(i -> i < 0 || numbers[i] == '\n').toArray();
      Random random = new Random(2);
      long gapNs = 1_000_000_000L / Integer.parseInt(args[1]), start = System.nanoTime();
      long reads = Long.parseLong(args[1]) * Long.parseLong(args[2]), due = start;
      for (long i = 0; i < reads; i++) {
        LockSupport.parkNanos((due += (long) (gapNs * random.nextExponential())) - System.nanoTime());
        int rank = (int) Math.pow(ends.length - 1, random.nextDouble()) - 1;
        String number = new String(numbers, ends[rank] + 1, ends[rank + 1] - ends[rank] - 1);
        Map<?, ?> claim = connection.db().pull(CLAIM, List.of("claim/number", number));
        if (!claim.containsValue(number)) {
          throw new AssertionError(number);
        }
      }
      Map<String, ?> metrics = connection.metrics();
      System.out.println("bytes a read " + ((Number) metrics.get("varve_network_received_bytes_total")).longValue() / reads
          + "; " + Files.readAllLines(Path.of("/proc/self/status")).stream().filter(l -> l.startsWith("VmHWM")).toList()
          + "; processor " + ProcessHandle.current().info().totalCpuDuration().get());
    }
  }
}
