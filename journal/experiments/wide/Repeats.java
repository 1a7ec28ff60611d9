package dev.varve.bench.wide;

import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.Arrays;

/** Repeats some cases until they are compiled. Takes a cluster that holds a book of 30,000 claims. */
final class Repeats {
  public static void main(String[] args) throws Exception {
    try (Connection connection = Varve.connect(Path.of(args[0]))) {
      Way way = new JavaWay(connection);
      for (Cases.Case one : Cases.of(new Book(30_000))) {
        if (one.label().matches("pull.*|datoms|index range|query, streamed")) {
          ms(way, one.large().get());
        } else if (one.label().matches("query, totals|timeline|diff")) {
          System.out.printf("%n%s, small, medians of 300:", one.label());
          for (int round = 0; round < 8; round++) {
            double[] times = new double[300];
            for (int i = 0; i < times.length; i++) {
              times[i] = ms(way, one.small().apply((round * times.length + i) * 7919 % 30_000));
            }
            Arrays.sort(times);
            System.out.printf(" %.2f", times[times.length / 2]);
          }
          System.out.printf("%n  large:");
          for (int i = 0; i < 24; i++) {
            System.out.printf(" %.0f", ms(way, one.large().get()));
          }
        }
      }
    }
  }

  private static double ms(Way way, Cases.Call call) throws Exception {
    long startNs = System.nanoTime();
    Object answer = way.call(call.name(), call.fields());
    double ms = (System.nanoTime() - startNs) / 1e6;
    WideBench.check(call.name(), call.marks(), Marks.in(answer));
    return ms;
  }
}
