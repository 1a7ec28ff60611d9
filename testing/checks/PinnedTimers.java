import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sets timers from virtual threads, half of which hold a monitor. On Java 21 that can deadlock. */
public class PinnedTimers {
  public static void main(String[] args) throws InterruptedException {
    Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 0), null);
    Runnable setTimer = () -> host.schedule(Duration.ZERO, () -> {}).cancel();
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < 64; i++) {
      threads.add(
          Thread.startVirtualThread(() -> {
            for (int n = 0; n < 5000; n++) {
              setTimer.run();
              synchronized (threads) {
                setTimer.run();
              }
            }
          }));
    }
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofSeconds(60))) {
        throw new AssertionError("the virtual threads are stuck");
      }
    }
  }
}
