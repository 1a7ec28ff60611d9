package dev.varve.audit;

import dev.varve.db.rights.RightsSchema;
import dev.varve.model.BuiltIns;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a log does to rights after some transaction. Policies and withholdings are facts, so a
 * restore that ends there undoes it. Thread-safe.
 */
final class LaterRights {
  private record Fact(long e, int a, Object v) {}

  private final long forkT;
  private final Map<Keyword, Long> ids = new ConcurrentHashMap<>();

  /** Assertions less retractions, of facts that have the shape of rules or of a withholding. */
  private final Map<Fact, Integer> balances = new ConcurrentHashMap<>();

  LaterRights(long forkT) {
    this.forkT = forkT;
  }

  /** Takes each transaction, on any thread and in any order. */
  void see(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (Ids.isOrdinary(at.e()) || Ids.isTransaction(at.e())) {
        continue;
      }
      Object v = at.value();
      if (at.a() == BuiltIns.IDENT && v instanceof Keyword ident && RightsSchema.defines(ident)) {
        ids.put(ident, at.e());
      } else if (frame.t() > forkT && (at.a() == at.e() || v instanceof List<?>)) {
        balances.merge(
            new Fact(at.e(), at.a(), v), at.added() ? 1 : -1, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }

  boolean wereEverEnabled() {
    return ids.containsKey(RightsSchema.RULES);
  }

  /** Returns the operations, in EDN, that hide at the fork what the log's end hides. */
  List<String> undone() {
    long rules = ids.getOrDefault(RightsSchema.RULES, Ids.NONE);
    long withheld = ids.getOrDefault(RightsSchema.WITHHELD, Ids.NONE);
    List<String> operations = new ArrayList<>();
    balances.forEach((fact, balance) -> {
      if (balance > 0 && fact.a == rules) {
        operations.add("[:db/setPolicy " + fact.v + "]");
      } else if (balance > 0
          && fact.a == withheld
          && fact.v instanceof List<?> mark
          && (Long) mark.get(2) <= forkT) {
        operations.add("[:db/withhold %s %s %s]".formatted(mark.get(0), mark.get(1), mark.get(2)));
      }
    });
    return operations.stream().sorted().toList();
  }
}
