import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * How long one thread stands still while another allocates a table, whole or in pages.
 *
 * <pre>java -XX:+UseZGC -XX:ZCollectionIntervalMinor=1 -Xmx16g -Xlog:safepoint:file=log LargeArrays.java one|pages</pre>
 */
public class LargeArrays {
  static volatile Object sink;
  static volatile long worstNs;

  public static void main(String[] args) throws InterruptedException {
    Thread.ofPlatform().daemon().start(LargeArrays::work);
    Thread.sleep(5000);
    List<Object> kept = new ArrayList<>();
    for (int mb : new int[] {0, 128, 1000, 0, 1000}) {
      worstNs = 0;
      if (args[0].equals("one")) {
        kept.add(new long[mb << 17]);
      } else {
        for (int i = 0; i < mb / 8; i++) {
          kept.add(new long[(1 << 20) - 8]);
        }
      }
      Thread.sleep(2000);
      System.out.println(mb + " MB: the other thread stopped for " + worstNs / 1_000_000 + " ms");
    }
  }

  static void work() {
    while (true) {
      long startNs = System.nanoTime();
      for (int i = 0; i < 200; i++) {
        sink = new byte[1000];
      }
      LockSupport.parkNanos(500_000);
      worstNs = Math.max(worstNs, System.nanoTime() - startNs);
    }
  }
}
