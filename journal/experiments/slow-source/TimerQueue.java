import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import java.time.Duration;
import java.util.concurrent.atomic.*;

/** 600 virtual threads compute and set timers for 30 s. Run it on one core, with two carriers. */
public class TimerQueue {
  public static void main(String[] arguments) throws Exception {
    Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
    AtomicLongArray sinceNs = new AtomicLongArray(600);
    for (int i = 0; i < 600; i++) {
      int own = i;
      Thread.startVirtualThread(() -> {
        while (true) {
          for (long until = System.nanoTime() + 500_000; System.nanoTime() < until; ) {}
          sinceNs.set(own, System.nanoTime());
          host.schedule(Duration.ofMillis(own % 2 * 1000), () -> {}).cancel();
          sinceNs.set(own, 0);
          Thread.yield();
        }
      });
    }
    long longestNs = 0;
    for (int look = 0; look < 300; look++) {
      Thread.sleep(100);
      for (int i = 0; i < 600; i++) {
        long since = sinceNs.get(i);
        longestNs = Math.max(longestNs, since == 0 ? 0 : System.nanoTime() - since);
      }
    }
    System.out.println("longest wait to set and cancel a timer: " + longestNs / 1_000_000 + " ms");
  }
}
