import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.VarveException;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Pauses storage, starts a read that needs it, and then times one that does not. Prints a line for each case. */
public class BesideAStuckRead {
  private static final String PATTERN = "[:claim/status]";

  public static void main(String[] args) throws Exception {
    Connection varve = Varve.connect(Path.of(args[0]));
    String storage = args[1];
    List<Long> cold = Stream.of(args[2].split(",")).map(Long::valueOf).toList();
    List<Long> open = Stream.of(args[3].split(",")).map(Long::valueOf).toList();
    Thread.sleep(3000);
    varve.db().pullMany(PATTERN, open.subList(18, 20));
    Database db = varve.db();
    Database patient = db.within(Duration.ofSeconds(8));
    signal("STOP", storage);
    try {
      var stuck = named("stuck", () -> patient.pullMany(PATTERN, List.of(open.get(0), cold.get(0))));
      Thread.sleep(300);
      var reads =
          List.of(
              named("control list", () -> db.pullMany(PATTERN, open.subList(1, 3))),
              named("list", () -> db.pullMany(PATTERN, List.of(open.get(0), open.get(4)))));
      reads.forEach(read -> System.out.println(read.join()));
      System.out.println(stuck.join());
    } finally {
      signal("CONT", storage);
    }
    Runtime.getRuntime().halt(0);
  }

  private static CompletableFuture<String> named(String name, Supplier<Object> read) {
    return CompletableFuture.supplyAsync(
        () -> {
          long startNs = System.nanoTime();
          String outcome;
          try {
            outcome = "answered " + read.get();
          } catch (VarveException e) {
            outcome = e.code().name();
          }
          return name + ": " + outcome + " in " + (System.nanoTime() - startNs) / 1_000_000 + " ms";
        },
        task -> Thread.ofPlatform().start(task));
  }

  private static void signal(String name, String pid) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + name + " " + pid).start().waitFor();
  }
}
