import com.sun.management.OperatingSystemMXBean;
import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Connects, reads claims, and prints what that cost the process. The arguments are a cluster's
 * directory, a file of claim numbers, and how many reads follow the first.
 */
public class PeerStart {
  public static void main(String[] args) throws Exception {
    List<String> numbers = Files.readAllLines(Path.of(args[1]));
    Random random = new Random(1);
    try (Connection varve = Varve.connect(Path.of(args[0]))) {
      read(varve, numbers.get(0));
      print();
      for (int left = Integer.parseInt(args[2]); left > 0; left--) {
        read(varve, numbers.get((int) (numbers.size() * Math.pow(random.nextDouble(), 2))));
        if (left == 1) {
          print();
        }
      }
      Runtime.getRuntime().halt(0);
    }
  }

  private static void read(Connection varve, String number) {
    if (!varve.db().pull("[*]", List.of("claim/number", number)).containsValue(number)) {
      throw new AssertionError(number);
    }
  }

  /** Prints processor milliseconds, and classes loaded. */
  private static void print() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.print(system.getProcessCpuTime() / 1_000_000);
    System.out.print(" ms, classes ");
    System.out.println(ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount());
  }
}
