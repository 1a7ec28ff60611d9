import com.sun.management.ThreadMXBean;
import dev.varve.db.*;
import dev.varve.db.scan.NoRuns;
import dev.varve.model.*;
import dev.varve.oracle.load.*;
import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.tx.Author;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * The processor time that a writer's rules take for the standard load, on one thread. It uses only
 * what 0.6.0 has too. The argument is "drafted", or "judged" to run the rules twice.
 */
public class RulesCost {
  public static void main(String[] args) throws Exception {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    StandardLoad load = StandardLoad.of(new Scale(1, 6_000, 60_000));
    List<EncodedRequest> requests = new ArrayList<>();
    for (long t = 1; t <= load.past().lastT(); t++) {
      Tx tx = load.past().transaction(t);
      tx.data().removeLast();
      requests.add(EncodedRequest.of(new TxRequest(tx.data(), tx.key(), tx.user(), null)));
    }
    boolean drafted = args[0].equals("drafted");
    double best = Double.MAX_VALUE;
    long bytes = 0;
    for (int round = 0; round < 5; round++) {
      try (Host host = new LocalNetwork().host("t", Role.TRANSACTOR, new Address("t", 1), null)) {
        CurrentValueCache live =
            new CurrentValueCache(
                TieredDb.empty(host, DbConfig.defaults()), new NoRuns(), 512 << 20, host);
        TxRules rules = new TxRules(live);
        RecentChanges recent = new RecentChanges(18);
        Author author = new Author("peer", true);
        Position position = Position.start(true);
        long startNs = threads.getCurrentThreadCpuTime();
        bytes = threads.getCurrentThreadAllocatedBytes();
        for (EncodedRequest request : requests) {
          Db db = live.latest();
          Plan plan = rules.plan(db, request);
          rules.readsOnlyMemory(db, plan);
          rules.savedAs(db, plan);
          rules.rehearse(db, plan, recent, author, true);
          Stamp stamp = new Stamp(author, position, host.wallMicros());
          Draft draft = plan.draft();
          Frame frame =
              (drafted && draft != null
                      ? draft.apply(db.t() + 1, db.nextFamily(), db.schema(), stamp, recent)
                      : rules.apply(db, rules.plan(db, request), stamp, recent))
                  .frame();
          live.append(frame);
          position = new Position(frame.t(), frame.instantMicros(), true);
        }
        best = Math.min(best, (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / requests.size());
        bytes = (threads.getCurrentThreadAllocatedBytes() - bytes) / requests.size();
      }
    }
    System.out.printf("%s: %.1f us and %d bytes a transaction%n", args[0], best, bytes);
  }
}
