package dev.varve.bench;
import dev.varve.api.Basis;
import dev.varve.oracle.load.*;
import dev.varve.oracle.Dice;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;
/** Prints what each kind of the standard load's reads costs a busy relay. Arguments: PROGRAMS CLUSTER */
public final class Hot {
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    StandardLoad load = StandardLoad.of(new Scale(77, 8000, 80_000_000L / 22));
    Layout layout = new Layout();
    layout.relayDiskCache = "110m";
    try (Fleet fleet = new Fleet(new LocalCluster(Path.of(args[0], "bin/varve"), dir), layout, false)) {
      fleet.start(fleet.nodes().stream().filter(n -> n.group() != Layout.Group.INDEXERS).toList());
      Node relay = fleet.nodes(Layout.Group.RELAYS).getFirst();
      while (!fleet.isWarm(relay)) Thread.sleep(500);
      String pid = java.nio.file.Files.readString(dir.resolve("run/relay-1.pid")).trim().split("\\s")[0];
      long ticks = load.past().ticksAt(Math.round(fleet.metrics(relay).join().get("varve_t")));
      Readers readers = load.readers().uniformClosed();
      Target peer = new EmbeddedTarget(Varve.connect(dir.resolve("cluster.json"), dir.resolve("credentials/peer.pem")));
      AtomicLong seeds = new AtomicLong();
      for (int round = 0; round < 4; round++) {
        for (String kind : List.of(System.getenv().getOrDefault("KINDS", "WORKLIST TOTALS PARTY history").split(" "))) {
          if (round == 3) ap(pid, "start,event=itimer,interval=1ms");
          long before = fleet.processorTimes().get("relay-1").toNanos(), end = System.nanoTime() + (round == 3 ? 7 : 4) * 1_000_000_000L;
          double ranges = fleet.metrics(relay).join().get("varve_segment_client_ranges_total");
          LongAdder count = new LongAdder();
          List<Thread> threads = new ArrayList<>();
          for (int i = 0; i < 4; i++) threads.add(Thread.ofPlatform().start(() -> {
            for (Dice dice = new Dice(seeds.incrementAndGet()); System.nanoTime() < end; count.increment()) {
              Claim claim = readers.claim(dice, ticks);
              Basis basis = dice.percent(40) ? Basis.NEWEST.asOf(load.past().tOf(readers.tickInLife(dice, claim, ticks))) : Basis.NEWEST;
              try {
              if (kind.equals("history")) peer.history(claim, basis);
              else peer.query(Question.valueOf(kind).edn, Question.valueOf(kind).argument(load.people(), claim), basis);
              } catch (RuntimeException e) { System.out.println(e); System.exit(1); }
            }
          }));
          for (Thread t : threads) t.join();
          System.out.printf("%s %d us, %.3f ranges (%d); ", kind, (fleet.processorTimes().get("relay-1").toNanos() - before) / 1000 / count.sum(), (fleet.metrics(relay).join().get("varve_segment_client_ranges_total") - ranges) / count.sum(), count.sum());
          if (round == 3) ap(pid, "stop,collapsed,file=" + java.nio.file.Path.of(kind).toAbsolutePath() + ".prof");
        }
        System.out.println();
      }
    }
    System.exit(0);
  }
  static void ap(String pid, String what) throws Exception {
    new ProcessBuilder("jcmd", pid, "JVMTI.agent_load", System.getenv("ASYNC_PROFILER_LIBRARY"), '"' + what + '"').start().waitFor();
  }
}
