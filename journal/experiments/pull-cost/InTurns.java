import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Loads several builds into one JVM, and gives them rounds in turn, so that they share its noise. */
public final class InTurns {
  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    long[] junk = new long[48 << 17];
    List<Function<Boolean, double[]>> builds = new ArrayList<>();
    for (String classPath : Arrays.copyOfRange(args, 4, args.length)) {
      List<URL> urls = new ArrayList<>();
      for (String part : classPath.split(":")) {
        urls.add(Path.of(part).toUri().toURL());
      }
      ClassLoader loader =
          new URLClassLoader(urls.toArray(new URL[0]), ClassLoader.getPlatformClassLoader());
      Thread.currentThread().setContextClassLoader(loader);
      builds.add(
          (Function<Boolean, double[]>)
              loader
                  .loadClass("dev.varve.bench.PullCost")
                  .getConstructors()[0]
                  .newInstance(args[0], args[1], junk));
    }
    for (boolean cold : new boolean[] {false, true}) {
      int rounds = Integer.parseInt(args[cold ? 3 : 2]);
      double[][] micros = new double[builds.size()][rounds];
      double[] bytes = new double[builds.size()];
      for (int round = 0; round < rounds; round++) {
        for (int i = 0; i < builds.size(); i++) {
          double[] cost = builds.get(i).apply(cold);
          micros[i][round] = cost[0];
          bytes[i] = cost[1];
        }
      }
      System.out.print(args[1] + (cold ? ", cold:" : ", hot:"));
      for (int i = 0; i < builds.size() && rounds > 0; i++) {
        Arrays.sort(micros[i]);
        System.out.printf(" | %.1f us, %.0f B", micros[i][rounds / 2], bytes[i]);
      }
      System.out.println();
    }
    System.exit(0);
  }
}
