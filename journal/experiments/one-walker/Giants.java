import dev.varve.db.*;
import dev.varve.db.pull.*;
import dev.varve.index.run.RunConfig;
import dev.varve.model.*;
import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.Supplier;

/** Times pulls of long lists over real runs. It needs the test classes of modules/db. */
public class Giants {
  public static void main(String[] args) {
    Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
    Ledger ledger = new Ledger();
    long giant = Ids.of(1, 0), large = Ids.of(2, 0), party = Ids.of(3, 0);
    ledger.set(party, Ledger.NAME, "carrier");
    for (int i = 1; i <= 200_000; i++) {
      ledger.set(giant, Ledger.NOTES, giant + i).set(giant + i, Ledger.BODY, "note " + i);
      ledger.set(Ids.of(3 + i, 0), Ledger.PARTY, party).set(Ids.of(3 + i, 0), Ledger.BODY, "claim " + i);
      if (i <= 30_000) ledger.set(large, Ledger.NOTES, large + i).set(large + i, Ledger.BODY, "note " + i);
      if (i % 20_000 == 0) ledger.commit();
    }
    RealStorage storage = new RealStorage(host, RunConfig.defaults());
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
    Db db = storage.open(DbConfig.defaults()).latest();
    long[] many = new long[20_000];
    Arrays.setAll(many, i -> Ids.of(4 + i, 0));
    PullPattern all = PullPattern.parse("[*]"), page = PullPattern.parse("[{[:claim/notes :limit 20] [*]}]");
    PullPattern back = PullPattern.parse("[{:claim/_party [:note/body]}]"), one = PullPattern.parse("[:note/body]");
    time("200,000 notes", () -> Pull.pull(db, all, giant));
    time("30,000 notes", () -> Pull.pull(db, all, large));
    time("20 of 200,000", () -> Pull.pull(db, page, giant));
    time("20 of 30,000", () -> Pull.pull(db, page, large));
    time("200,000 backwards", () -> Pull.pull(db, back, party));
    time("20,000 by value", () -> Pull.pullMany(db, one, many));
    time("20,000 whole", () -> Pull.pullMany(db, all, many));
    System.out.println();
    System.exit(0);
  }

  static void time(String name, Supplier<Object> read) {
    double[] ms = new double[15];
    for (int i = 0; i < ms.length; i++) {
      long ns = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      read.get();
      ms[i] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - ns) / 1e6;
    }
    Arrays.sort(ms);
    System.out.printf("%s %.2f | ", name, ms[4]);
  }
}
