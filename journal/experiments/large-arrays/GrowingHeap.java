import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/** GrowingHeap MB PAGE_KB REST, with ZGC and a small first heap: what a thread that allocates waits while another makes a table. */
public class GrowingHeap {
  static volatile Object sink;
  static volatile boolean growing, done;

  public static void main(String[] args) throws Exception {
    int pageBytes = Integer.parseInt(args[1]) << 10, rest = Integer.parseInt(args[2]);
    long[][] pages = new long[(int) (Long.parseLong(args[0]) * (1 << 20) / pageBytes)][];
    long[] waits = new long[1 << 20];
    int[] count = {0};
    // A commit is due every third of a millisecond, and allocates 30 KB.
    Thread commits = Thread.ofPlatform().start(() -> {
      for (long due = System.nanoTime(); !done; due += 333_333) {
        LockSupport.parkNanos(due - System.nanoTime());
        for (int i = 0; i < 300; i++) sink = new byte[84];
        if (growing) waits[count[0]++] = System.nanoTime() - due;
      }
    });
    Thread.sleep(2500);
    growing = true;
    long start = System.nanoTime();
    for (int page = 0; page < pages.length; page++) {
      long began = System.nanoTime();
      pages[page] = new long[pageBytes / 8 - 8];
      LockSupport.parkNanos(rest * (System.nanoTime() - began));
    }
    long took = System.nanoTime() - start;
    Thread.sleep(200);
    done = true;
    commits.join();
    long[] all = Arrays.copyOf(waits, count[0]);
    Arrays.sort(all);
    System.out.printf("%s: made in %d ms; longest wait %d ms; over 25 ms %d, over 7 ms %d of %d%n", String.join(" ", args), took / 1_000_000, all[all.length - 1] / 1_000_000,
        Arrays.stream(all).filter(w -> w > 25e6).count(), Arrays.stream(all).filter(w -> w > 7e6).count(), all.length);
  }
}
