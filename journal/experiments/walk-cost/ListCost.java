import dev.varve.bench.StandardReads;
import dev.varve.db.*;
import dev.varve.model.*;
import dev.varve.oracle.Dice;
import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;

/** Times the load's three lists in memory. ListCost DATA CLASSPATH... gives builds rounds in turn. */
public final class ListCost implements IntFunction<double[]> {
  final List<List<StandardReads.Read>> reads = new ArrayList<>();
  final StandardReads standard;
  final Db db;

  public ListCost(String dir) throws Exception {
    Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
    TieredDb tiered = TieredDb.empty(host, DbConfig.defaults().withCacheBytes(1L << 30));
    ByteReader in = new ByteReader(Files.readAllBytes(Path.of(dir, "frames")));
    while (tiered.latest().t() < WalkCost.LOAD.past().lastT()) tiered.append(new Frame(in.readBytes()));
    db = tiered.latest();
    standard = new StandardReads(host, WalkCost.LOAD, db::allowance);
    for (var kind : StandardReads.Kind.values()) reads.add(new ArrayList<>());
    for (int i = 0; i < 9000; i++) {
      var read = standard.draw(new Dice(7, i), db.t());
      reads.get(read.kind().ordinal()).add(read);
    }
  }

  public double[] apply(int kind) {
    long bytes = -WalkCost.THREADS.getCurrentThreadAllocatedBytes(), ns = -WalkCost.THREADS.getCurrentThreadCpuTime();
    for (var read : reads.get(kind)) WalkCost.sink = standard.answer(read, db.asOf(read.t()));
    double n = reads.get(kind).size();
    return new double[] {(ns + WalkCost.THREADS.getCurrentThreadCpuTime()) / 1e3 / n, (bytes + WalkCost.THREADS.getCurrentThreadAllocatedBytes()) / n};
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    List<IntFunction<double[]>> builds = new ArrayList<>();
    for (String classPath : Arrays.copyOfRange(args, 1, args.length)) {
      List<java.net.URL> urls = new ArrayList<>();
      for (String part : classPath.split(":")) urls.add(Path.of(part).toUri().toURL());
      ClassLoader loader = new java.net.URLClassLoader(urls.toArray(new java.net.URL[0]), ClassLoader.getPlatformClassLoader());
      Thread.currentThread().setContextClassLoader(loader);
      builds.add((IntFunction<double[]>) loader.loadClass("ListCost").getConstructors()[0].newInstance(args[0]));
    }
    int rounds = Integer.getInteger("rounds", 80);
    double[][][] micros = new double[5][builds.size()][rounds];
    double[][] bytes = new double[5][builds.size()];
    for (int round = 0; round < rounds; round++)
      for (int kind = 2; kind < 5; kind++)
        for (int i = 0; i < builds.size(); i++) {
          double[] cost = builds.get(i).apply(kind);
          micros[kind][i][round] = cost[0];
          bytes[kind][i] = cost[1];
        }
    for (int kind = 2; kind < 5; kind++) {
      System.out.printf("%-8s", StandardReads.Kind.values()[kind]);
      for (int i = 0; i < builds.size(); i++) {
        Arrays.sort(micros[kind][i]);
        System.out.printf(" | %.1f us, %.0f B", micros[kind][i][rounds / 4], bytes[kind][i]);
      }
      System.out.println();
    }
    System.exit(0);
  }
}
