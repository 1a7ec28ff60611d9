import dev.varve.api.*;
import dev.varve.oracle.load.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/** Prints the processor time of a new peer's first reads. Run it in a benchmark's cluster folder. */
public final class FirstReads {
  static final com.sun.management.OperatingSystemMXBean OS = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  static final java.lang.management.ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  static final StringBuilder OUT = new StringBuilder();
  static long ns, classes;

  static void lap(String what) {
    long now = THREADS.getCurrentThreadCpuTime(), loaded = ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
    OUT.append(what).append(' ').append((now - ns) / 100_000 / 10.0).append(" ms/").append(loaded - classes).append("; ");
    if (Boolean.getBoolean("mark")) System.out.println("=== ".concat(what));
    ns = THREADS.getCurrentThreadCpuTime();
    classes = loaded;
  }

  static List<Object> claim(int i) {
    return List.of("claim/number", "C".concat(Integer.toString(i)).concat("-0"));
  }

  public static void main(String[] args) {
    Object pattern = ClaimsSchema.WHOLE_CLAIM;
    lap("jvm");
    Connection varve = dev.varve.peer.Varve.connect(Path.of("cluster.json"), Path.of("credentials/peer.pem"));
    lap("connect");
    varve.db().pull(pattern, claim(1));
    lap("claim");
    varve.db(Basis.NEWEST.asOf(java.time.Instant.now().minusSeconds(600))).pull(pattern, claim(2));
    lap("by date");
    varve.db().history(HistoryRequest.of(claim(3)).withComponents());
    lap("history");
    varve.db().query(Reports.TOTALS_QUERY, "C4-0");
    lap("totals");
    varve.db().query(Reports.WORKLIST_QUERY, "A1");
    lap("worklist");
    for (int i = 0; i < 1000; i++) {
      varve.db().pull(pattern, claim(5 + i));
      if (i == 9 || i == 99 || i == 999) lap("to ".concat(Integer.toString(i + 1)));
    }
    System.out.println(OUT.append("process ").append(OS.getProcessCpuTime() / 1_000_000));
    Runtime.getRuntime().halt(0);
  }
}
