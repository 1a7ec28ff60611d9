import dev.varve.db.history.*;
import dev.varve.db.lists.Spans;
import dev.varve.model.*;
import java.util.*;

/** Times the pass over an adjuster's claims, at the full size: 9 million families and 4,000 lists. */
public class Pass {
  public static void main(String[] args) throws Exception {
    int families = 9_000_000, lists = 4000;
    long t = 227_000_000;
    var constructor = Spans.class.getConstructors()[0];
    Spans spans = (Spans) (constructor.getParameterCount() == 1 ? constructor.newInstance(t) : constructor.newInstance(t, 75L << 20));
    Random random = new Random(1);
    List<List<Datom>> members = new ArrayList<>();
    for (int i = 0; i < lists; i++) members.add(new ArrayList<>());
    List<Datom> status = new ArrayList<>();
    for (int family = 1; family <= families; family++) {
      long e = Ids.of(family, 0), born = family * 25L, closed = born + 1 + (long) (random.nextExponential() * 12_500_000);
      status.add(new Datom(e, 130, "open", born, true));
      if (closed <= t) status.add(new Datom(e, 130, "open", closed, false));
      members.get(random.nextInt(lists)).add(new Datom(e, BuiltIns.DOC, "x", born, true));
    }
    spans.fill(status.iterator(), t);
    status = null;
    List<History> all = members.stream().map(History.EMPTY::plus).toList();
    members = null;
    System.gc();
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 5; round++) {
      long start = threads.getCurrentThreadCpuTime(), rows = 0;
      for (int i = 0; i < 10_000; i++) {
        long at = random.nextInt(10) < 6 ? t : t - random.nextInt(10_000_000);
        for (var facts = all.get(random.nextInt(lists)).facts(Scan.attribute(BuiltIns.DOC), spans.at(at), at, Schema.BUILT_IN); facts.hasNext(); facts.next()) rows++;
      }
      System.out.printf("%d us for %d rows; ", (threads.getCurrentThreadCpuTime() - start) / 10_000_000, rows / 10_000);
    }
    System.out.println();
  }
}
